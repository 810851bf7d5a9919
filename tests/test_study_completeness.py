"""`twinfer study` has a current row for every image that it selects, or fails."""

import contextlib
import json
import threading
import types

import pynetdicom
import pytest
from conftest import edit_file, wait_until
from gateway_client import Gateway
from harness.dicom_files import encode_dataset, write_dataset
from harness.dicom_peers import reserve_port
from harness.pacs_index import QUERY_CONTEXT
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan, request_association
from pydicom import Dataset, uid
from pynetdicom.sop_class import StudyRootQueryRetrieveInformationModelGet, StudyRootQueryRetrieveInformationModelMove
from small_models import ACCEPT_EVERY_IMAGE, compile_linear_model
from spot_model import FINDING_FLAGS, compile_spot_model
from test_compiler_limits import KNOWN_ISSUE, check_promise
from test_study import list_arguments, read_rows
from test_study_from_pacs import is_in_range

DATE = "20240501"
LEVEL_UIDS = {"STUDY": "StudyInstanceUID", "SERIES": "SeriesInstanceUID", "IMAGE": "SOPInstanceUID"}
COUNTED_UIDS = {
    "NumberOfStudyRelatedSeries": ("StudyInstanceUID", "SeriesInstanceUID"),
    "NumberOfSeriesRelatedInstances": ("SeriesInstanceUID", "SOPInstanceUID"),
}


class ScriptedPacs:
    """Silently truncates each answer to `limit` matches. Ends a C-MOVE at once, and leaves the C-STORE to the test."""

    def __init__(self, scans, limit=None, returns_counts=False, image_limit=None):
        self.scans, self.limit, self.returns_counts = scans, limit, returns_counts
        self.image_limit, self.moved_uids = image_limit, []

    def handle_find(self, event):
        query, matches = event.identifier, {}
        for scan in self.scans:
            if all(is_in_range(scan.get(key, ""), query.get(key)) for key in ["StudyDate", "StudyTime"]) and all(
                query.get(key) in (None, "", scan.get(key))
                for key in [*LEVEL_UIDS.values(), "AccessionNumber", "Modality"]
            ):
                matches[scan.get(LEVEL_UIDS[query.QueryRetrieveLevel])] = scan
        limit = (query.QueryRetrieveLevel == "IMAGE" and self.image_limit) or self.limit
        for scan in list(matches.values())[:limit]:
            match = Dataset()
            match.update({element.tag: scan.get(element.tag, element) for element in query})
            for keyword, (parent, child) in COUNTED_UIDS.items():
                if self.returns_counts and keyword in query:
                    uids = {other.get(child) for other in self.scans if other.get(parent) == scan.get(parent)}
                    match.add_new(keyword, "IS", len(uids))
            yield 0xFF00, match

    def handle_get(self, event):
        keyword = LEVEL_UIDS[event.identifier.QueryRetrieveLevel]
        scans = [scan for scan in self.scans if scan.get(keyword) == event.identifier.get(keyword)]
        yield len(scans)
        yield from ((0xFF00, scan) for scan in scans)

    def handle_move(self, event):
        self.moved_uids.append(event.identifier.get(LEVEL_UIDS[event.identifier.QueryRetrieveLevel]))
        yield "127.0.0.1", 1
        yield 0

    @contextlib.contextmanager
    def serve_queries(self):
        entity = pynetdicom.AE("PACS")
        entity.supported_contexts = [QUERY_CONTEXT]
        entity.add_supported_context(StudyRootQueryRetrieveInformationModelGet)
        entity.add_supported_context(StudyRootQueryRetrieveInformationModelMove)
        entity.add_supported_context(self.scans[0].SOPClassUID, scu_role=True, scp_role=True)
        events = pynetdicom.evt
        handlers = [(events.EVT_C_FIND, self.handle_find), (events.EVT_C_GET, self.handle_get)]
        server = entity.start_server(
            ("127.0.0.1", 0), block=False, evt_handlers=[*handlers, (events.EVT_C_MOVE, self.handle_move)]
        )
        try:
            yield ["--pacs", f"PACS@127.0.0.1:{server.server_address[1]}", "--max-rate", "1000"]
        finally:
            server.shutdown()


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("models")
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0) as cluster:
        cluster.publish_model(compile_spot_model(run_twinfer, directory, *FINDING_FLAGS))
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "wide", flags=["--modalities", "CR,RG"]))
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "any", flags=ACCEPT_EVERY_IMAGE))
        yield Gateway(cluster)


@pytest.fixture
def run_pacs_study(run_twinfer, gateway, tmp_path):
    def run_command(pacs, *flags, model="chest"):
        output = tmp_path / f"{model}.csv"
        with pacs.serve_queries() as pacs_flags:
            arguments = ["study", "--model", model, "--gateway-url", gateway.url, "--output", output]
            process = run_twinfer(*arguments, *pacs_flags, *flags, check=False)
        return types.SimpleNamespace(**vars(process), rows=read_rows(output))

    return run_command


def test_modalities_default_to_those_of_the_model_and_the_others_are_counted(run_pacs_study):
    pacs = ScriptedPacs([create_scan(StudyDate=DATE, Modality=modality) for modality in ["CR", "RG", "CT", "CT"]])
    result = run_pacs_study(pacs, "--study-dates", DATE, model="wide")
    assert (result.returncode, [row["status"] for row in result.rows]) == (0, ["succeeded"] * 2), result.stderr
    assert "2 series of the modality CT not retrieved" in result.stdout
    result = run_pacs_study(pacs, "--study-dates", DATE, model="any")
    assert result.returncode == 1 and "select the series to retrieve with --modalities" in result.stderr


@pytest.mark.parametrize(
    ("shared_uids", "returns_counts", "expected"),
    [
        ([], False, "further studies may be missing"),
        (["StudyInstanceUID"], False, "further series may be missing"),
        (["StudyInstanceUID"], True, "counts 4 series, but lists only 3"),
        (["StudyInstanceUID", "SeriesInstanceUID"], False, "further images of a series may be missing"),
        (["StudyInstanceUID", "SeriesInstanceUID"], True, "counts 4 images of a series, but lists only 3"),
    ],
)
def test_truncated_listing_fails_and_its_images_get_rows(
    run_pacs_study, tmp_path, shared_uids, returns_counts, expected
):
    attributes = {keyword: f"2.25.{index + 1}" for index, keyword in enumerate(shared_uids)}
    scans = [create_scan(index, StudyDate=DATE, AccessionNumber="A1", **attributes) for index in range(4)]
    scans += [create_scan(StudyDate=f"2023010{day}") for day in range(1, 0 if returns_counts else 6)]
    (numbers := tmp_path / "numbers.txt").write_text("A1")
    result = run_pacs_study(ScriptedPacs(scans, 3, returns_counts), "--accession-numbers", numbers)
    assert (result.returncode, len(result.rows)) == (1, 3) and expected in result.stderr
    result = run_pacs_study(ScriptedPacs(scans, None, returns_counts), "--accession-numbers", numbers)
    assert (result.returncode, len(result.rows)) == (0, 4), result.stderr


@pytest.mark.parametrize(("limit_name", "other_date"), [("limit", DATE), ("image_limit", "20240502")])
def test_truncated_images_fail_without_counts_or_a_known_limit(run_pacs_study, limit_name, other_date):
    """The archive has too few studies to reach its limit, or another limit for images."""
    uids = {"StudyInstanceUID": "2.25.1", "SeriesInstanceUID": "2.25.2"}
    scans = [create_scan(index, StudyDate=DATE, **uids) for index in range(4)]
    scans += [create_scan(StudyDate=other_date) for _ in range(0 if other_date == DATE else 5)]
    result = run_pacs_study(ScriptedPacs(scans, **{limit_name: 3}), "--study-dates", DATE)
    assert (result.returncode, len(result.rows)) == (1, 3)
    assert "sends 4 images of a series, but lists only 3" in result.stderr
    result = run_pacs_study(ScriptedPacs(scans), "--study-dates", DATE)
    assert (result.returncode, len(result.rows)) == (0, 4), result.stderr


def create_series_of_one_study(series_count):
    return [create_scan(StudyDate=DATE, StudyTime="080000", StudyInstanceUID="2.25.1") for _ in range(series_count)]


def test_limit_that_a_split_day_shows_applies_to_series(run_pacs_study):
    scans = create_series_of_one_study(5) + [create_scan(StudyDate=DATE, StudyTime=f"1{hour}0000") for hour in range(4)]
    result = run_pacs_study(ScriptedPacs(scans, 4), "--study-dates", DATE, "--assume-study-times")
    assert (result.returncode, len(result.rows)) == (1, 8)
    assert "further series may be missing" in result.stderr


@KNOWN_ISSUE
def test_truncated_series_fail_in_an_archive_with_fewer_studies_than_its_limit(run_pacs_study):
    result = run_pacs_study(ScriptedPacs(create_series_of_one_study(4), 3), "--study-dates", DATE)
    assert len(result.rows) == 3
    check_promise(result.returncode == 1, "the fourth series has no row")


@pytest.mark.parametrize("modalities", [["CR", "CR", "SR", "CR"], ["CT", "CT", "CT", "CR"]])
def test_query_by_modality_shows_a_truncated_listing_of_series(run_pacs_study, modalities):
    class RadiographPacs(ScriptedPacs):
        def handle_get(self, event):
            assert event.identifier.QueryRetrieveLevel == "IMAGE"
            yield from super().handle_get(event)

    scans = create_series_of_one_study(4)
    for scan, modality in zip(scans, modalities, strict=True):
        scan.Modality = modality
    result = run_pacs_study(RadiographPacs(scans, 3), "--study-dates", DATE)
    assert (result.returncode, len(result.rows)) == (1, modalities.count("CR"))
    assert "has at least 4 series of a study, but lists only 3" in result.stderr
    result = run_pacs_study(RadiographPacs(scans), "--study-dates", DATE)
    assert (result.returncode, len(result.rows)) == (0, modalities.count("CR")), result.stderr


def test_instance_may_follow_its_move_and_come_from_another_title(run_pacs_study):
    pacs, port = ScriptedPacs([create_scan(index, StudyDate=DATE) for index in range(2)]), reserve_port()
    statuses = []

    def store_instances():
        entity = pynetdicom.AE("STORAGE_NODE")
        entity.add_requested_context(pacs.scans[0].SOPClassUID, pacs.scans[0].file_meta.TransferSyntaxUID)
        for index in range(2):
            wait_until(lambda index=index: len(pacs.moved_uids) > index)
            association = request_association(entity, port, ae_title="TWINFER_STUDY")
            # The instance that is not requested comes first.
            for scan in sorted(pacs.scans, key=lambda scan, index=index: scan.SOPInstanceUID == pacs.moved_uids[index]):
                statuses.append(association.send_c_store(scan).Status)
            association.release()

    (thread := threading.Thread(target=store_instances)).start()
    result = run_pacs_study(pacs, "--study-dates", DATE, "--move-address", f"127.0.0.1:{port}")
    thread.join()
    assert (result.returncode, [row["status"] for row in result.rows]) == (0, ["succeeded"] * 2), result.stderr
    assert statuses == [OUT_OF_RESOURCES, SUCCESS] * 2


@pytest.mark.parametrize("image_limit", [None, 2])
def test_queued_transfers_of_a_series_show_its_truncation_and_are_not_refused(run_pacs_study, image_limit):
    """Without the PACS's counts, the study moves the whole series first. This PACS would stop at a refusal."""
    uids = {"StudyInstanceUID": "2.25.10001", "SeriesInstanceUID": "2.25.20002"}
    scans = [create_scan(index, StudyDate=DATE, **uids) for index in range(3)]
    scans[-1].SourceImageSequence = [reference := Dataset()]
    reference.ReferencedSOPInstanceUID = scans[0].SOPInstanceUID
    pacs, port, listed_scans = ScriptedPacs(scans, image_limit=image_limit), reserve_port(), scans[:image_limit]
    statuses = []

    def store_instances():
        entity = pynetdicom.AE("STORAGE_NODE")
        entity.add_requested_context(scans[0].SOPClassUID, scans[0].file_meta.TransferSyntaxUID)
        wait_until(lambda: len(pacs.moved_uids) == 2)
        association = request_association(entity, port, ae_title="TWINFER_STUDY")
        statuses.extend(association.send_c_store(scan).Status for scan in [*scans[::-1], scans[0]])
        for move_count, scan in enumerate(listed_scans[1:], 3):
            wait_until(lambda move_count=move_count: len(pacs.moved_uids) == move_count)
            association.send_c_store(scan)
        association.release()

    (thread := threading.Thread(target=store_instances)).start()
    result = run_pacs_study(pacs, "--study-dates", DATE, "--move-address", f"127.0.0.1:{port}")
    thread.join()
    assert [row["status"] for row in result.rows] == ["succeeded"] * len(listed_scans), result.stderr
    assert (result.returncode, "but lists only 2" in result.stderr) == ((1, True) if image_limit else (0, False))
    assert statuses == [SUCCESS] * 4


def test_complete_series_of_another_class_is_confirmed(run_pacs_study):
    uids = {
        "StudyInstanceUID": "2.25.1",
        "SeriesInstanceUID": "2.25.2",
        "SOPClassUID": uid.XRayRadiofluoroscopicImageStorage,
    }
    result = run_pacs_study(
        ScriptedPacs([create_scan(StudyDate=DATE, **uids) for _ in range(2)]), "--study-dates", DATE
    )
    assert (result.returncode, len(result.rows)) == (0, 2), result.stderr


def test_failed_retrieval_of_a_series_confirms_no_listing(run_pacs_study):
    class RefusingPacs(ScriptedPacs):
        def handle_get(self, event):
            is_series = event.identifier.QueryRetrieveLevel == "SERIES"
            yield from (1, (0xA702, None)) if is_series else super().handle_get(event)

    scans = [create_scan(StudyDate=DATE, StudyInstanceUID="2.25.1", SeriesInstanceUID="2.25.2") for _ in range(3)]
    result = run_pacs_study(RefusingPacs(scans, image_limit=2), "--study-dates", DATE)
    assert (result.returncode, len(result.rows)) == (1, 2)
    assert "status A702, so its listing may be truncated" in result.stderr


def test_partial_retrieval_of_a_series_confirms_no_listing(run_pacs_study):
    class AbortingPacs(ScriptedPacs):
        def handle_get(self, event):
            is_series = event.identifier.QueryRetrieveLevel == "SERIES"
            yield from (1, (0xFF00, self.scans[0])) if is_series else super().handle_get(event)

    scans = [create_scan(StudyDate=DATE, StudyInstanceUID="2.25.1", SeriesInstanceUID="2.25.2") for _ in range(3)]
    result = run_pacs_study(AbortingPacs(scans, image_limit=2), "--study-dates", DATE)
    assert (result.returncode, len(result.rows)) == (1, 2)
    assert "their retrieval lacks 1 of the 2" in result.stderr


@pytest.mark.parametrize("image_limit", [None, 2])
def test_deflated_instances_show_the_completeness_of_a_series(run_pacs_study, image_limit):
    scans = [create_scan(StudyDate=DATE, StudyInstanceUID="2.25.1", SeriesInstanceUID="2.25.2") for _ in range(3)]
    for scan in scans:
        scan.file_meta.TransferSyntaxUID = uid.DeflatedExplicitVRLittleEndian
    result = run_pacs_study(ScriptedPacs(scans, image_limit=image_limit), "--study-dates", DATE)
    assert (result.returncode, len(result.rows)) == ((1, 2) if image_limit else (0, 3)), result.stderr
    assert ("sends 3 images of a series" in result.stderr) == bool(image_limit)


def test_minimal_result_has_the_scores_without_the_maps(gateway):
    body = encode_dataset(create_scan())
    result = gateway.send_request("/v1/models/chest/infer", body).json
    headers = {"Prefer": "return=minimal"}
    for path, request_body in [("/v1/models/chest/infer", body), (f"/v1/requests/{result['request_id']}", None)]:
        minimal = gateway.send_request(path, request_body, headers).json
        assert minimal["scores"] == result["scores"] and "heat_maps" in result and "heat_maps" not in minimal


def test_issuer_of_a_header_does_not_qualify_the_id_of_a_file(gateway):
    headers = {"Patient-ID": "FROM_HEADER", "Issuer-Of-Patient-ID": "OTHER_SITE"}
    body = encode_dataset(create_scan(PatientID="FROM_FILE"))
    request_id = gateway.send_request("/v1/models/chest/infer", body, headers).json["request_id"]
    (request,) = gateway.send_request("/v1/requests/find", json.dumps({"request_id": request_id})).json["requests"]
    assert (request["patient_id"], request.get("issuer_of_patient_id") or "") == ("FROM_FILE", "")


def test_rows_follow_the_current_filter_and_approvals(run_twinfer, start_cluster, tmp_path):
    (scans := tmp_path / "scans").mkdir()
    write_dataset(create_scan(ViewPosition="", SeriesDescription="Kifua"), scans / "approved.dcm")
    write_dataset(create_scan(BodyPartExamined=""), scans / "no_body_part.dcm")
    settings = ['dicom.approved_descriptions=[{view_position="", series_description="Kifua", protocol_name=""}]']
    settings.append('dicom.body_parts=["CHEST", "PLACEHOLDER"]')
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "chest"))
        gateway = Gateway(cluster)

        def list_statuses(name):
            run_twinfer(*list_arguments(gateway, scans, tmp_path / name))
            return [row["status"] for row in sorted(read_rows(tmp_path / name), key=lambda row: row["scan"])]

        assert list_statuses("first.csv") == ["succeeded", "excluded"]
        edit_file(gateway.config_file, "Kifua", "Other")
        edit_file(gateway.config_file, "PLACEHOLDER", "")
        cluster.kill_node("gateway0")
        cluster.restart_node("gateway0")
        wait_until(lambda: gateway.send_request("/v1/status").json["ready"])
        assert (list_statuses("first.csv")[1], list_statuses("second.csv")) == ("succeeded", ["excluded", "succeeded"])
