"""A report is stored only if the PACS, queried for that attempt, has its image under only its patient."""

import threading

import pytest
from conftest import edit_file, wait_until
from harness import pacs_index
from harness.pacs_index import QUERY_CONTEXT, PacsIndex
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan, start_reporting_gateway
from pydicom import uid
from test_gateway_corrections import drop_reports, list_reports, run_command
from test_gateway_resends import change_scan

ABSENT = "does not have the image"
ALERT_DELAY_S = 1
BIRTH_DATE = {"PatientBirthDate": "19500101"}
OTHER_PERSON = {"PatientName": "Birch^Bob", "PatientBirthDate": "19800202"}


@pytest.fixture(scope="module")
def shared_gateway(run_twinfer, start_cluster, tmp_path_factory):
    settings = ["dicom.reports.overlays=true", f"dicom.reports.unverified_alert_delay_s={ALERT_DELAY_S}"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path_factory.mktemp("model"), settings) as gateway:
        gateway.pacs.index.receives_sent_images = False
        yield gateway


@pytest.fixture
def gateway(shared_gateway):
    yield shared_gateway
    drop_reports(shared_gateway)


def wait_for_instances(gateway, scan):
    """Returns the report and the overlay, after a retry that ends the present delay."""
    gateway.send_request("/v1/reports/retry", b"")
    wait_until(lambda: len(gateway.pacs.find_reports(scan)) == 2, 60)
    return gateway.pacs.find_reports(scan)


def test_late_image_gets_its_report_without_a_person(gateway):
    gateway.store_scans([late := create_scan()])
    assert ABSENT in gateway.wait_for_deferral(late)
    gateway.pacs.index.add_instances(prompt := create_scan(1))
    gateway.store_scans([prompt])
    gateway.pacs.wait_for_report(prompt)
    assert gateway.pacs.find_reports(late) == []
    gateway.pacs.index.add_instances(late)
    wait_until(lambda: len(gateway.pacs.find_reports(late)) == 2, 120)


@pytest.mark.parametrize(
    ("attributes", "correction", "cause"),
    [
        ({}, {"StudyInstanceUID": "2.25.1"}, ABSENT),
        ({}, {"SeriesInstanceUID": "2.25.2"}, ABSENT),
        ({}, {"SOPInstanceUID": "2.25.3"}, ABSENT),
        ({}, {"PatientID": "RIGHT"}, "another Patient ID"),
        ({"PatientID": "abc"}, {"PatientID": "ABC"}, "another Patient ID"),
        ({"PatientID": "?4711"}, {}, "question mark"),  # The answer for "Ж4711" can be the same.
        ({"PatientID": ""}, {"PatientID": "ASSIGNED"}, "another Patient ID"),
        ({"IssuerOfPatientID": "EAST"}, {"IssuerOfPatientID": "WEST"}, "another Issuer"),
        ({"PatientID": ""}, {"PatientName": "Birch^Bob"}, "another name or birth date"),
        ({"PatientID": ""}, {"PatientBirthDate": "19800202"}, "another name or birth date"),
        (BIRTH_DATE, OTHER_PERSON, "another name and birth date"),
        (
            BIRTH_DATE | {"IssuerOfPatientID": "EAST"},
            OTHER_PERSON | {"IssuerOfPatientID": ""},
            "another name and birth",
        ),
        (BIRTH_DATE, OTHER_PERSON | {"IssuerOfPatientID": "WEST"}, "another name and birth date"),
        ({}, {"ViewPosition": "LL"}, "View Position that the model excludes"),
        ({"ViewPosition": "", "SeriesDescription": "CHEST PA"}, {"ViewPosition": "RLD"}, "View Position"),
    ],
)
def test_correction_that_only_the_pacs_knows_stops_the_report(gateway, attributes, correction, cause):
    scan = create_scan(**attributes)
    gateway.pacs.index.add_instances(change_scan(scan, **correction))
    gateway.store_scans([scan])
    assert cause in gateway.wait_for_deferral(scan)


@pytest.mark.parametrize("view_position", ["AP", "PA", "", "UNKNOWN"])
def test_view_that_the_pacs_does_not_exclude_gets_its_report(gateway, view_position):
    gateway.pacs.index.add_instances(change_scan(scan := create_scan(), ViewPosition=view_position))
    gateway.store_scans([scan])
    gateway.pacs.wait_for_report(scan)


def test_study_under_two_patients_gets_its_report_once_it_has_one(gateway):
    scan = create_scan()
    other = change_scan(scan, PatientID="OTHER", SOPInstanceUID=uid.generate_uid())
    gateway.pacs.index.add_instances(scan, other)
    gateway.store_scans([scan])
    assert "under 2 patients" in gateway.wait_for_deferral(scan)
    gateway.pacs.index.remove_instances(other)
    assert [instance.PatientID for instance in wait_for_instances(gateway, scan)] == [scan.PatientID] * 2


def test_match_for_another_instance_confirms_nothing(gateway, monkeypatch):
    """The PACS ignores the query's SOP Instance UID."""
    scan, index = create_scan(), gateway.pacs.index
    index.add_instances(change_scan(scan, SOPInstanceUID=uid.generate_uid()))
    monkeypatch.setattr(
        index, "find_matches", lambda query: PacsIndex.find_matches(index, change_scan(query, SOPInstanceUID=""))
    )
    gateway.store_scans([scan])
    assert ABSENT in gateway.wait_for_deferral(scan)


LATIN, UTF8 = {"SpecificCharacterSet": "ISO_IR 100"}, {"SpecificCharacterSet": "ISO_IR 192"}
DEMOGRAPHICS = {"PatientName": "Birch^Bob", "PatientBirthDate": "19800202", "PatientSex": "M", "AccessionNumber": "A2"}


@pytest.mark.parametrize(
    ("attributes", "update", "is_adopted"),
    [
        ({"PatientSex": "F", "AccessionNumber": "A1"}, DEMOGRAPHICS, True),
        ({"PatientBirthDate": "19500101"}, {"PatientBirthDate": ""}, False),
        ({"PatientName": "Ash^Ann", "AccessionNumber": "A1"}, {"PatientName": "", "AccessionNumber": ""}, False),
        ({"PatientName": "Ash^Ann"}, LATIN | {"PatientName": "??????^Bob"}, False),
        (LATIN | {"PatientID": "BÄR1", "StudyDescription": "Röntgen"}, UTF8 | {"PatientName": "Иванов^Иван"}, True),
        (LATIN | {"PatientName": "Müller"}, {"PatientName": "Möller"}, True),
        (UTF8 | {"PatientName": "Müller^Иван"}, LATIN | {"PatientName": "Müller^????"}, False),
        (UTF8 | {"PatientName": "Иванов^Иван"}, LATIN | {"PatientName": "^"}, False),
        ({"IssuerOfPatientID": ""}, {"IssuerOfPatientID": "PACS"}, False),
        ({"IssuerOfPatientID": "EAST"}, {"IssuerOfPatientID": ""}, False),
        ({"IssuerOfPatientID": ""}, {"IssuerOfPatientID": "PACS", "PatientName": "Doe^Jane"}, True),
        (BIRTH_DATE | {"IssuerOfPatientID": "EAST"}, OTHER_PERSON, True),
        ({"PatientID": "  4711"}, {"PatientID": "4711"}, True),
        ({"PatientID": ""}, {}, False),
    ],
)
def test_report_has_the_current_attributes_of_the_same_patient(gateway, attributes, update, is_adopted):
    scan = create_scan(**attributes)
    gateway.pacs.index.add_instances(change_scan(scan, **update))
    gateway.store_scans([scan])
    expected = attributes | (update if is_adopted else {})
    for instance in wait_for_instances(gateway, scan):
        assert {keyword: instance.get(keyword) for keyword in expected} == expected


def test_empty_patient_id_that_matches_every_key_confirms_no_id(gateway, monkeypatch):
    is_match = pacs_index.is_match
    monkeypatch.setattr(pacs_index, "is_match", lambda key, value: value == "" or is_match(key, value))
    scan = create_scan(**UTF8, PatientID="ЖБ")
    gateway.pacs.index.add_instances(change_scan(scan, **LATIN, PatientID="", PatientName="Birch^Bob"))
    gateway.store_scans([scan])
    assert "another Patient ID" in gateway.wait_for_deferral(scan)
    assert gateway.pacs.find_reports(scan) == []


def repeat_match(match):
    return [match, match]


def omit_character_set(match):
    for keyword in {"PatientID", "PatientName"} & set(match.dir()):
        setattr(match, keyword, str(match.get(keyword)).encode("iso8859-5").decode("latin-1"))
    del match.SpecificCharacterSet
    return [match]


@pytest.mark.parametrize("patient_id", ["P1", "Ж1"])
@pytest.mark.parametrize("rewrite_match", [repeat_match, omit_character_set])
def test_form_of_the_answer_changes_no_report(gateway, monkeypatch, rewrite_match, patient_id):
    def find_rewritten_matches(query):
        matches = PacsIndex.find_matches(gateway.pacs.index, query)
        if (query.QueryRetrieveLevel, query.StudyInstanceUID) != ("STUDY", scan.StudyInstanceUID):
            return matches
        return [rewritten for match in matches for rewritten in rewrite_match(match)]

    scan = create_scan(SpecificCharacterSet="ISO_IR 144", PatientID=patient_id, PatientName="Иванов^Иван")
    gateway.pacs.index.add_instances(scan)
    monkeypatch.setattr(gateway.pacs.index, "find_matches", find_rewritten_matches)
    gateway.store_scans([scan])
    for instance in wait_for_instances(gateway, scan):
        assert (instance.PatientID, instance.PatientName) == (patient_id, "Иванов^Иван")


@pytest.mark.parametrize("level", ["IMAGE", "STUDY"])
@pytest.mark.parametrize("status", [0xA700, 0xC000, 0xFE00, 0xB001])
def test_matches_of_a_failed_query_confirm_nothing(gateway, monkeypatch, level, status):
    index = gateway.pacs.index
    index.add_instances(scan := create_scan())
    monkeypatch.setattr(index, "select_query_status", lambda query: status * (query.QueryRetrieveLevel == level))
    gateway.store_scans([scan])
    # pynetdicom sends a further response after a warning, which fails the association's next query.
    wait_until(lambda: f"C-FIND with status {status:04X}" in gateway.wait_for_deferral(scan), 120)
    monkeypatch.undo()
    wait_for_instances(gateway, scan)
    wait_until(lambda: not gateway.pacs.server.active_associations, 60)


@pytest.mark.parametrize(("match_count", "comment_length"), [(1025, 0), (1, 20_000)])
def test_oversized_answer_fails_only_its_query(gateway, monkeypatch, match_count, comment_length):
    gateway.pacs.index.add_instances(scan := create_scan())
    monkeypatch.setattr(
        gateway.pacs.index,
        "find_matches",
        lambda query: [change_scan(query, TextValue="x" * comment_length)] * match_count,
    )
    gateway.store_scans([scan])
    assert "C-FIND failed" in gateway.wait_for_deferral(scan)
    monkeypatch.undo()
    wait_for_instances(gateway, scan)


@pytest.mark.parametrize(("refused_modality", "stored_modalities"), [("SR", []), ("OT", ["SR"])])
def test_each_retry_queries_again(gateway, monkeypatch, refused_modality, stored_modalities):
    def correct_and_refuse(instance):
        if instance.Modality != refused_modality or instance.StudyInstanceUID != scan.StudyInstanceUID:
            return SUCCESS
        gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientID="RIGHT")
        return OUT_OF_RESOURCES

    gateway.pacs.index.add_instances(scan := create_scan())
    monkeypatch.setattr(gateway.pacs, "select_status", correct_and_refuse)
    gateway.store_scans([scan])
    wait_until(
        lambda: any("another Patient ID" in (report["last_error"] or "") for report in list_reports(gateway)), 60
    )
    offers = [item.Modality for item in gateway.pacs.offered_reports if item.StudyInstanceUID == scan.StudyInstanceUID]
    assert offers == [*stored_modalities, refused_modality]


def test_cancellation_during_the_query_stops_the_report(gateway, monkeypatch):
    index, is_queried, is_cancelled = gateway.pacs.index, threading.Event(), threading.Event()

    def block_query(query):
        if query.StudyInstanceUID == scan.StudyInstanceUID and query.QueryRetrieveLevel == "STUDY":
            is_queried.set()
            is_cancelled.wait(120)
        return SUCCESS

    index.add_instances(scan := create_scan())
    monkeypatch.setattr(index, "select_query_status", block_query)
    gateway.store_scans([scan])
    assert is_queried.wait(60)
    run_command(gateway, "cancel", study_instance_uid=scan.StudyInstanceUID)
    is_cancelled.set()
    wait_until(lambda: not gateway.pacs.server.active_associations, 60)
    assert gateway.pacs.find_reports(scan) == []


def test_failure_report_needs_the_image_too(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, ["live_timeout_s=2"]) as gateway:
        gateway.pacs.index.receives_sent_images = False
        wait_until(lambda: gateway.send_request("/v2/models/chest").status == 200)
        gateway.cluster.kill_node("pair0-party1")
        gateway.store_scans([scan := create_scan()])
        assert ABSENT in gateway.wait_for_deferral(scan)
        gateway.pacs.index.add_instances(scan)
        assert gateway.pacs.wait_for_report(scan).SeriesDescription == "Model failure: no scores"


def test_overdue_report_is_listed_and_leaves_only_by_its_own_release(
    run_twinfer, start_cluster_on_each_spool, tmp_path
):
    settings = [f"dicom.reports.unverified_alert_delay_s={ALERT_DELAY_S}"]
    with start_reporting_gateway(run_twinfer, start_cluster_on_each_spool, tmp_path, settings) as gateway:
        gateway.pacs.index.receives_sent_images = False
        gateway.store_scans(scans := [create_scan(seed) for seed in range(2)])
        wait_until(lambda: gateway.get_metric("overdue_report_count") == 2, 60)
        assert gateway.send_request("/v1/status").json["spool"]["overdue_count"] == 2
        assert [
            (report["is_overdue"], report["refusal_count"]) for report in list_reports(gateway, "?overdue=true")
        ] == [(True, 0)] * 2
        (request,) = run_command(gateway, "find", study_instance_uid=scans[0].StudyInstanceUID)
        path = f"/v1/reports/{request['request_id']}/release"
        paths = ["/v1/reports/release", "/v1/reports/release?skip_query=true", path, f"{path}?skip_query=yes"]
        assert [gateway.send_request(item, b"").status for item in paths] == [200, 400, 404, 400]
        assert gateway.pacs.offered_reports == []

        assert gateway.send_request(f"{path}?skip_query=true", b"").status == 200
        gateway.pacs.wait_for_report(scans[0])
        wait_until(lambda: gateway.get_metric("overdue_report_count") == 1, 60)
        assert gateway.pacs.find_reports(scans[1]) == []
        assert "release_unverified_report" in [entry["action"] for entry in gateway.read_access_entries()]


def test_site_without_query_access_fails_the_check_until_it_names_a_query_peer(
    run_twinfer, start_cluster, tmp_path, request
):
    def check_configuration():
        return run_twinfer("config", "check", "gateway", gateway.config_file, check=False)

    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        router, archive = gateway.pacs, PacsIndex()
        assert check_configuration().returncode == 0
        router.index.select_query_status = lambda _: 0xC000
        assert "status C000" in check_configuration().stderr
        contexts = router.server.contexts
        contexts[:] = [context for context in contexts if context.abstract_syntax != QUERY_CONTEXT.abstract_syntax]
        result = check_configuration()
        assert (result.returncode, "does not accept Study Root C-FIND from TWINFER" in result.stderr) == (1, True)
        gateway.store_scans([scan := create_scan()])
        assert "does not accept Study Root C-FIND" in gateway.wait_for_deferral(scan)
        assert run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)[0]["status"] == "succeeded"

        server = archive.start_server(("127.0.0.1", 0), lambda _: OUT_OF_RESOURCES)
        request.addfinalizer(server.shutdown)
        archive.add_instances(scan)
        gateway.cluster.kill_node("gateway0")
        table = f"[dicom.query]\nae_title = 'PACS'\naddress = '127.0.0.1:{server.server_address[1]}'\n"
        edit_file(gateway.config_file, r"\[dicom.reports\]", rf"{table}\g<0>")
        assert check_configuration().returncode == 0
        gateway.cluster.restart_node("gateway0")
        router.wait_for_report(scan, 120)
