"""Corrections in a real Orthanc, before and after the delivery of a report. Nobody tells the gateway of them."""

import contextlib
import json

import pytest
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import encode_dataset
from harness.dicom_peers import Orthanc, parse_report
from harness.pacs_index import UID_KEYWORDS
from mock_pacs import create_scan
from pydicom import uid
from small_models import compile_linear_model
from test_gateway_corrections import create_note, run_command

IMAGE, IMAGE_AND_RESULTS = ["CR"], ["CR", "OT", "SR"]


class Site:
    def __init__(self, gateway, orthanc):
        self.gateway, self.orthanc = gateway, orthanc

    def post_json(self, path, body):
        return json.loads(self.orthanc.send_request(path, json.dumps(body)))

    def archive_instance(self, instance):
        return json.loads(self.orthanc.send_request("/instances", encode_dataset(instance)))

    def send_to_gateway(self, scan):
        headers = {"Content-Type": "application/dicom"}
        assert self.gateway.send_request("/dicomweb/studies", encode_dataset(scan), headers).status == 200

    def wait_for_attempt(self, scan):
        """Returns "delivered", or the cause of the report's deferral."""

        def get_outcome():
            (request,) = run_command(self.gateway, "find", study_instance_uid=scan.StudyInstanceUID)
            status, cause = request["report"]["status"], request["report"]["cause"]
            return status if status == "delivered" else cause.startswith("the PACS") and cause

        return wait_until(get_outcome, 120)

    def list_modalities(self, patient_id):
        series = self.post_json("/tools/find", {"Level": "Series", "Query": {"PatientID": patient_id}, "Expand": True})
        return sorted(entry["MainDicomTags"]["Modality"] for entry in series)

    def correct_image(self, kind, scan, resources, patient_id):
        """`resources` is Orthanc's response to the upload of `scan`."""
        if kind == "moved_series":
            target = self.archive_instance(create_scan(99, PatientID=patient_id, Modality="DX"))
            self.post_json(f"/studies/{target['ParentStudy']}/merge", {"Resources": [resources["ParentSeries"]]})
        elif kind == "rejection_note":
            note = create_note(scan, "113037", [scan.SOPInstanceUID])
            note.SeriesInstanceUID = uid.generate_uid()
            self.archive_instance(note)
        elif kind != "none":
            kept_keywords = UID_KEYWORDS if kind.startswith("same_uids") else []
            modification = {"Replace": {"PatientID": patient_id}, "Keep": kept_keywords, "Force": True}
            self.post_json(f"/patients/{resources['ParentPatient']}/modify", modification)
            if not kind.endswith("kept_source"):
                self.orthanc.send_request(f"/studies/{resources['ParentStudy']}", method="DELETE")


@contextlib.contextmanager
def start_site(run_twinfer, start_cluster, directory, *report_keys, gateway_settings=(), **orthanc_settings):
    orthanc = Orthanc(directory)
    keys = [f"address=127.0.0.1:{orthanc.dicom_port}", "ae_title=ORTHANC", "overlays=true", *report_keys]
    settings = [f"dicom.reports.{key}" for key in keys] + list(gateway_settings)
    with (
        start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster,
        orthanc.run_process(cluster.get_node("gateway0")["dicom_port"], **orthanc_settings),
    ):
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
        yield Site(Gateway(cluster), orthanc)


@pytest.fixture(scope="module")
def site(run_twinfer, start_cluster, tmp_path_factory):
    with start_site(run_twinfer, start_cluster, tmp_path_factory.mktemp("orthanc")) as running_site:
        yield running_site


@pytest.mark.parametrize(
    ("kind", "outcome", "former_modalities", "right_modalities"),
    [
        ("none", "delivered", IMAGE_AND_RESULTS, []),
        ("new_uids", "does not have the image", [], IMAGE),
        ("same_uids", "another Patient ID", [], IMAGE),
        ("new_uids_kept_source", "delivered", IMAGE_AND_RESULTS, IMAGE),
        ("same_uids_kept_source", "under 2 patients", IMAGE, IMAGE),
        ("moved_series", "does not have the image", [], ["CR", "DX"]),
        ("rejection_note", "a rejection note", ["CR", "KO"], []),  # Orthanc ignores notes, and shows the image.
    ],
)
def test_report_after_a_correction_is_only_stored_beside_its_image(
    site, kind, outcome, former_modalities, right_modalities
):
    scan, patient_id = create_scan(PatientID=f"FORMER-1-{kind}"), f"RIGHT-1-{kind}"
    site.correct_image(kind, scan, site.archive_instance(scan), patient_id)
    site.send_to_gateway(scan)
    assert outcome in site.wait_for_attempt(scan)
    assert (site.list_modalities(scan.PatientID), site.list_modalities(patient_id)) == (
        former_modalities,
        right_modalities,
    )


class ReportUnderFormerPatientError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


NO_QUERY_KEY = pytest.mark.xfail(strict=True, raises=ReportUnderFormerPatientError, reason="no query finds the copy")


@pytest.mark.parametrize("study_time", ["101500", pytest.param("", marks=NO_QUERY_KEY)])
def test_original_beside_its_corrected_copy_gets_no_report(site, study_time):
    times = {"StudyDate": "20240301", "StudyTime": study_time, "ContentDate": "20240301", "ContentTime": "101533.25"}
    scan = create_scan(len(study_time), PatientID=f"FORMER-KEPT{study_time}", **times)
    site.correct_image("new_uids_kept_source", scan, site.archive_instance(scan), f"RIGHT-KEPT{study_time}")
    site.send_to_gateway(scan)
    site.wait_for_attempt(scan)
    if site.list_modalities(scan.PatientID) != IMAGE:
        raise ReportUnderFormerPatientError


@pytest.mark.parametrize(
    ("kind", "former_modalities", "right_modalities"),
    [
        ("none", IMAGE_AND_RESULTS, []),
        ("new_uids", [], IMAGE_AND_RESULTS),
        ("same_uids", [], IMAGE_AND_RESULTS),
        ("new_uids_kept_source", IMAGE_AND_RESULTS, IMAGE_AND_RESULTS),
        ("same_uids_kept_source", IMAGE_AND_RESULTS, IMAGE_AND_RESULTS),
        ("moved_series", ["OT", "SR"], ["CR", "DX"]),  # Only a recheck finds these.
        ("rejection_note", ["OT", "SR", "CR"], []),
    ],
)
def test_duplicate_after_a_delivery_and_a_correction_stores_nothing(site, kind, former_modalities, right_modalities):
    scan, patient_id = create_scan(PatientID=f"FORMER-2-{kind}"), f"RIGHT-2-{kind}"
    resources = site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    site.correct_image(kind, scan, resources, patient_id)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    assert [modality for modality in site.list_modalities(scan.PatientID) if modality != "KO"] == sorted(
        former_modalities
    )
    assert site.list_modalities(patient_id) == right_modalities


@pytest.mark.parametrize(
    ("character_set", "patient_id", "name"),
    [
        ("ISO_IR 100", "BÄR1", "Müller^Zoë"),
        ("ISO_IR 192", "BÄR2", "Иванов^Иван"),
        ("ISO_IR 144", "CYRILLIC", "Иванов^Иван"),
        ("ISO_IR 192", "JAPANESE", "Yamada^Tarou=山田^太郎"),
        ("ISO_IR 100", "", "Müller^Zoë"),
        ("ISO_IR 100", "  4711", "Alder^Ann"),
    ],
)
def test_answers_in_latin_1_keep_the_patient_of_the_report(site, character_set, patient_id, name):
    scan = create_scan(SpecificCharacterSet=character_set, PatientID=patient_id, PatientName=name)
    site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    report = parse_report(site.orthanc.wait_for_report(scan))[0]
    assert (report.SpecificCharacterSet, report.PatientID, report.PatientName) == (character_set, patient_id, name)


def test_configuration_check_passes(run_twinfer, site):
    assert run_twinfer("config", "check", "gateway", site.gateway.config_file, check=False).returncode == 0
