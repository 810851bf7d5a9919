"""A report that its image has left is retracted or alerted by the next recheck."""

import contextlib
import io
import json
import os
import shutil
import signal
import subprocess
import threading
import time

import pydicom
import pytest
from conftest import edit_file, wait_until
from harness import pacs_index
from harness.dicom_files import encode_dataset
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, MockPacs, ReportingGateway, create_scan, start_reporting_gateway
from openapi_schema_validator import OAS30Validator
from pydicom import uid
from small_models import compile_linear_model
from spool_operations import list_hold_causes, store_scan
from test_former_requests import DATA_DIRECTORY, MISFILED_SCANS
from test_gateway_corrections import create_note, erase_named_request, reject_associations
from test_gateway_page import read_texts
from test_gateway_resends import INELIGIBLE, change_scan
from test_pacs_overlays import assert_conformance
from test_spool_format3 import prepare_gateway

SETTINGS = ["dicom.reports.overlays=true", "dicom.reports.recheck_interval_s=0.5"]
NOTE_CLASS = uid.KeyObjectSelectionDocumentStorage
each_kind_of_pacs = pytest.mark.parametrize("obeys_notes", [True, False], ids=["obeys_notes", "ignores_notes"])


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return compile_linear_model(run_twinfer, tmp_path_factory.mktemp("model"), "chest")


@pytest.fixture(scope="module")
def shared_gateway(run_twinfer, start_cluster, model):
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, SETTINGS, model=model) as gateway:
        yield gateway


@pytest.fixture
def gateway(shared_gateway):
    """Rechecks each request twice a second. Each test starts without requests."""
    yield shared_gateway
    pacs = shared_gateway.pacs
    pacs.select_status = pacs.index.select_query_status = pacs.index.select_note_status = lambda _: SUCCESS
    pacs.index.obeys_rejection_notes, pacs.index.coerces_documents = False, True
    for request in shared_gateway.send_request("/v1/status").json["recent_requests"]:
        send_command(shared_gateway, "erase", request_id=request["request_id"])


@pytest.fixture
def start_gateway(run_twinfer, start_cluster, model):
    """With the default schedule."""
    return lambda **options: start_reporting_gateway(
        run_twinfer, start_cluster, model.parent, SETTINGS[:1], model=model, **options
    )


def create_patient_scan(**attributes):
    """No two have one patient or picture."""
    seed = int.from_bytes(os.urandom(3))
    return create_scan(seed, **{"PatientID": f"FORMER{seed}"} | attributes)


def send_command(gateway, action, **selector):
    response = gateway.send_request(f"/v1/requests/{action}", json.dumps(selector))
    assert response.status == 200, response.body
    return response.json


def find_request(gateway, scan):
    requests = send_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)["requests"]
    return [request for request in requests if request["sop_instance_uid"] == scan.SOPInstanceUID][-1]


def submit_scan(gateway, scan):
    assert store_scan(gateway, scan) == 200


def wait_for_delivery(gateway, scan):
    wait_until(lambda: find_request(gateway, scan)["report"]["status"] == "delivered", 120)


def deliver_scan(gateway, **attributes):
    submit_scan(gateway, scan := create_patient_scan(**attributes))
    wait_for_delivery(gateway, scan)
    return scan


def move_series(gateway, scan):
    correction = change_scan(scan, PatientID=f"RIGHT-{scan.PatientID}", StudyInstanceUID=uid.generate_uid())
    gateway.pacs.index.replace_instance(scan, correction)
    return correction


def correct_during_last_store(gateway, scan):
    def select_status(instance):
        if instance.Modality == "OT":
            move_series(gateway, scan)
        return SUCCESS

    gateway.pacs.select_status = select_status


def list_result_uids(gateway, scan):
    return sorted({instance.SOPInstanceUID for instance in gateway.pacs.find_reports(scan)})


def list_notes(gateway, scan):
    return [note for note in gateway.pacs.index.stored_notes if note.StudyInstanceUID == scan.StudyInstanceUID]


def list_alerts(gateway, name="misfiled"):
    return gateway.send_request(f"/v1/reports/{name}").json["reports"]


def wait_for_recheck(gateway, scan, is_expected):
    def read_expected_state():
        state = find_request(gateway, scan).get("recheck")
        return state if state and is_expected(state) else None

    return wait_until(read_expected_state, 120)


def wait_for_further_rechecks(gateway, scan):
    """Returns once a whole recheck has started after this call, if a recheck has at most two IMAGE queries for it."""

    def count_queries():
        return sum(query.get("SOPInstanceUID") == scan.SOPInstanceUID for query in gateway.pacs.index.queries[:])

    expected_count = count_queries() + 2 * (2 + len(gateway.pacs.index.list_instances(scan.StudyInstanceUID)))
    wait_until(lambda: count_queries() >= expected_count, 120)


def assert_retracted_or_alerted(gateway, scan, obeys_notes):
    state = wait_for_recheck(gateway, scan, lambda state: len(state["rejected_instance_uids"]) == 2)
    result_uids = list_result_uids(gateway, scan)
    assert (state["is_orphaned"], sorted(state["rejected_instance_uids"])) == (True, result_uids)
    assert set(result_uids) <= gateway.pacs.index.rejected_uids
    assert scan.SOPInstanceUID not in gateway.pacs.index.rejected_uids
    assert {note.PatientID for note in list_notes(gateway, scan)} == {scan.PatientID}
    alerts = [alert for alert in list_alerts(gateway) if alert["study_instance_uid"] == scan.StudyInstanceUID]
    if obeys_notes:
        assert (state["alert"], alerts) == (None, [])
    else:
        (alert,) = alerts
        assert (alert["sop_instance_uid"], alert["recheck"]["alert"]) == (scan.SOPInstanceUID, "image_absent")
        assert sorted(alert["recheck"]["misfiled_instance_uids"]) == result_uids
    wait_until(lambda: gateway.get_metric("misfiled_report_count") == len(alerts))


@each_kind_of_pacs
def test_report_of_a_moved_series_is_retracted_or_alerted(gateway, obeys_notes):
    gateway.pacs.index.obeys_rejection_notes = obeys_notes
    move_series(gateway, scan := deliver_scan(gateway))
    assert_retracted_or_alerted(gateway, scan, obeys_notes)
    wait_for_further_rechecks(gateway, scan)
    assert len(list_notes(gateway, scan)) == 1
    gateway.pacs.index.remove_instances(*gateway.pacs.find_reports(scan))
    wait_until(lambda: not list_alerts(gateway) and gateway.get_metric("misfiled_report_count") == 0, 60)


def assert_alerted_without_a_note(gateway, scan):
    state = wait_for_recheck(gateway, scan, lambda state: state["alert"])
    assert (state["alert"], sorted(state["misfiled_instance_uids"])) == (
        "image_absent",
        list_result_uids(gateway, scan),
    )
    assert (state["is_orphaned"], state["rejected_instance_uids"], list_notes(gateway, scan)) == (True, [], [])


def restart_with_frequent_rechecks(gateway):
    gateway.cluster.kill_node("gateway0")
    edit_file(gateway.config_file, r"(?m)^ *overlays =.*", r"\g<0>\nrecheck_interval_s = 0.5")
    gateway.cluster.restart_node("gateway0")


def test_briefly_absent_image_keeps_its_report(start_gateway):
    with start_gateway() as gateway:
        correct_during_last_store(gateway, scan := create_patient_scan())
        submit_scan(gateway, scan)
        assert_alerted_without_a_note(gateway, scan)
        gateway.pacs.index.add_instances(scan)
        restart_with_frequent_rechecks(gateway)
        wait_until(lambda: not list_alerts(gateway), 120)
        assert list_notes(gateway, scan) == []


@pytest.mark.parametrize("kind", ["moved_series", "new_uids", "no_time", "moved_study", "resend"])
def test_correction_after_the_expiry_is_alerted(run_twinfer, start_cluster, model, kind):
    def has_requests():
        return gateway.send_request("/v1/status").json["recent_requests"]

    settings = [*SETTINGS, "result_retention_hours=0.0001"]
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, settings, model=model) as gateway:
        times = {"AcquisitionDateTime": "" if kind == "no_time" else "20240301101533"}
        submit_scan(gateway, scan := create_patient_scan(**times))
        report = gateway.pacs.wait_for_report(scan)
        wait_until(lambda: not has_requests(), 120)
        changes = {} if kind == "resend" else {"PatientID": "RIGHT", "StudyInstanceUID": uid.generate_uid()}
        correction = change_scan(
            scan, **changes, **({"SOPInstanceUID": uid.generate_uid()} if kind == "new_uids" else {})
        )
        if kind == "moved_study":
            gateway.pacs.index.move_study(scan.StudyInstanceUID, **changes)
        gateway.pacs.index.replace_instance(scan, correction)
        submit_scan(gateway, correction)
        gateway.pacs.wait_for_report(correction)
        wait_until(lambda: list_alerts(gateway) or not has_requests(), 120)
        expected_uids = [] if kind in ("moved_study", "resend") else [[report.SOPInstanceUID]]
        assert [alert["recheck"]["misfiled_instance_uids"] for alert in list_alerts(gateway)] == expected_uids
        for alert in list_alerts(gateway):
            assert gateway.send_request(f"/v1/reports/{alert['request_id']}/acknowledge", b"").status == 200
        wait_until(lambda: not has_requests(), 120)


def test_misfiled_report_with_changed_uids_is_alerted(gateway, monkeypatch):
    monkeypatch.setattr(pacs_index, "IMAGE_KEYWORDS", [*pacs_index.IMAGE_KEYWORDS, "SeriesDescription"])
    scan = deliver_scan(gateway)
    for result in gateway.pacs.find_reports(scan):
        uids = {"SeriesInstanceUID": uid.generate_uid(prefix=None), "SOPInstanceUID": uid.generate_uid()}
        gateway.pacs.index.replace_instance(result, change_scan(result, **uids))
    move_series(gateway, scan)
    wait_for_recheck(gateway, scan, lambda state: "changed UIDs" in state["alert_detail"])


def test_body_part_that_the_pacs_corrects_after_a_merge_is_alerted_without_a_retrieval(gateway, monkeypatch):
    monkeypatch.setattr(pacs_index, "IMAGE_KEYWORDS", [*pacs_index.IMAGE_KEYWORDS, "BodyPartExamined"])
    scan = deliver_scan(gateway)
    gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientID="MERGED")
    gateway.pacs.index.add_instances(change_scan(scan, PatientID="MERGED", BodyPartExamined="KNEE"))
    wait_for_recheck(gateway, scan, lambda state: state["alert"] == "image_absent")


def test_body_part_that_only_the_pacs_corrects_is_retracted_without_a_retrieval(gateway, monkeypatch):
    monkeypatch.setattr(pacs_index, "IMAGE_KEYWORDS", [*pacs_index.IMAGE_KEYWORDS, "BodyPartExamined"])
    scan = deliver_scan(gateway)
    gateway.pacs.index.replace_instance(scan, change_scan(scan, BodyPartExamined="KNEE"))
    wait_until(lambda: list_notes(gateway, scan), 120)


def test_local_body_part_beside_a_coded_region_retracts_nothing(gateway, monkeypatch):
    keywords = [*pacs_index.IMAGE_KEYWORDS, "BodyPartExamined", "SeriesDescription"]
    monkeypatch.setattr(pacs_index, "IMAGE_KEYWORDS", keywords)
    region = change_scan(pydicom.Dataset(), CodeValue="51185008", CodingSchemeDesignator="SCT", CodeMeaning="Chest")
    scan = deliver_scan(gateway, BodyPartExamined="PORTABLE", AnatomicRegionSequence=[region])
    gateway.pacs.index.replace_instance(scan, change_scan(scan, SeriesDescription="Chest PA erect"))
    wait_for_further_rechecks(gateway, scan)
    wait_for_further_rechecks(gateway, scan)
    assert list_notes(gateway, scan) == []


@pytest.mark.parametrize("kind", ["pixels", "note"])
def test_correction_after_a_merge_is_alerted(run_twinfer, start_cluster, model, kind):
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, SETTINGS, model=model) as gateway:
        gateway.pacs.allow_retrieval()
        gateway.store_scans([scan := create_patient_scan()])
        wait_for_delivery(gateway, scan)
        with gateway.pacs.index.lock:
            gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientID="MERGED")
            gateway.pacs.index.add_instances(merged := change_scan(scan, PatientID="MERGED"))
        assert wait_for_recheck(gateway, scan, lambda state: state["is_orphaned"])["alert"] is None
        request_id = find_request(gateway, scan)["request_id"]
        if kind == "pixels":
            gateway.store_scans([change_scan(merged, PixelData=create_patient_scan().PixelData)])
        else:
            note = encode_dataset(create_note(merged, "113037", [scan.SOPInstanceUID]))
            gateway.send_request("/dicomweb/studies", note, {"Content-Type": "application/dicom"})
        (alert,) = wait_until(lambda: list_alerts(gateway), 120)
        assert (alert["request_id"], alert["recheck"]["alert"]) == (request_id, "image_absent")


def test_study_with_a_match_for_each_location_gets_its_note(gateway, monkeypatch):
    find_matches = gateway.pacs.index.find_matches
    monkeypatch.setattr(gateway.pacs.index, "find_matches", lambda query: 2 * find_matches(query))
    move_series(gateway, scan := deliver_scan(gateway))
    wait_for_further_rechecks(gateway, scan)
    wait_for_further_rechecks(gateway, scan)
    assert "several_patients" not in [alert["recheck"]["alert"] for alert in list_alerts(gateway)]
    assert_retracted_or_alerted(gateway, scan, obeys_notes=False)


def test_note_has_the_issuer_that_the_pacs_has_supplemented(gateway):
    scan = deliver_scan(gateway)
    gateway.pacs.index.move_study(scan.StudyInstanceUID, IssuerOfPatientID="ARCHIVE")
    move_series(gateway, scan)
    assert wait_until(lambda: list_notes(gateway, scan), 60)[0].IssuerOfPatientID == "ARCHIVE"


def test_resend_of_an_image_whose_report_the_pacs_has_lost_is_alerted_until_it_has_one(gateway):
    scan = deliver_scan(gateway)
    gateway.pacs.index.remove_instances(*gateway.pacs.find_reports(scan))
    submit_scan(gateway, scan)
    wait_for_recheck(gateway, scan, lambda state: state["alert"] == "report_missing")
    submit_scan(gateway, scan)
    wait_until(lambda: len(list_result_uids(gateway, scan)) == 4 and not list_alerts(gateway), 120)


@each_kind_of_pacs
def test_correction_between_query_and_store_is_found_directly_after_the_store(start_gateway, obeys_notes):
    with start_gateway() as gateway:
        gateway.pacs.index.obeys_rejection_notes = obeys_notes
        correct_during_last_store(gateway, scan := create_patient_scan())
        submit_scan(gateway, scan)
        assert_alerted_without_a_note(gateway, scan)
        restart_with_frequent_rechecks(gateway)
        assert_retracted_or_alerted(gateway, scan, obeys_notes)


@pytest.mark.parametrize("keeps_uids", [True, False])
def test_whole_study_that_moves_gets_no_note(gateway, keeps_uids):
    scan = deliver_scan(gateway)
    study_uid = scan.StudyInstanceUID if keeps_uids else uid.generate_uid()
    gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientID="RIGHT", StudyInstanceUID=study_uid)
    assert wait_for_recheck(gateway, scan, lambda state: state["is_orphaned"])["alert"] is None
    wait_for_further_rechecks(gateway, scan)
    assert (list_notes(gateway, scan), list_alerts(gateway)) == ([], [])


def test_image_in_another_series_of_its_study_keeps_its_report(gateway):
    scan = deliver_scan(gateway)
    gateway.pacs.index.replace_instance(scan, change_scan(scan, SeriesInstanceUID=uid.generate_uid()))
    wait_for_further_rechecks(gateway, scan)
    assert (list_notes(gateway, scan), "recheck" in find_request(gateway, scan)) == ([], False)


@each_kind_of_pacs
@pytest.mark.parametrize(("view_position", "correction"), [("PA", "LL"), ("FRONTAL", "SWIMMERS")])
def test_report_of_a_view_that_only_the_pacs_corrects_is_retracted(gateway, obeys_notes, view_position, correction):
    gateway.pacs.index.obeys_rejection_notes = obeys_notes
    scan = deliver_scan(gateway, ViewPosition=view_position)
    gateway.pacs.index.add_instances(change_scan(scan, ViewPosition=correction))
    assert_retracted_or_alerted(gateway, scan, obeys_notes)
    wait_for_further_rechecks(gateway, scan)
    assert_retracted_or_alerted(gateway, scan, obeys_notes)
    gateway.pacs.index.add_instances(scan)
    wait_for_recheck(gateway, scan, lambda state: state["alert"] == "report_rejected")


@pytest.mark.parametrize("correction", ["AP", "", "UNKNOWN"])
def test_view_that_the_pacs_does_not_exclude_keeps_its_report(gateway, correction):
    gateway.pacs.index.add_instances(change_scan(scan := deliver_scan(gateway), ViewPosition=correction))
    wait_for_further_rechecks(gateway, scan)
    assert (list_notes(gateway, scan), "recheck" in find_request(gateway, scan)) == ([], False)


def test_study_under_two_patients_is_alerted_without_a_note_until_that_ends(gateway):
    gateway.pacs.index.coerces_documents = False
    scan = deliver_scan(gateway)
    gateway.pacs.index.replace_instance(scan, change_scan(scan, PatientID="RIGHT"))
    state = wait_for_recheck(gateway, scan, lambda state: state["alert"] == "several_patients")
    assert sorted(state["misfiled_instance_uids"]) == list_result_uids(gateway, scan)
    gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientID="RIGHT")
    wait_until(lambda: not list_alerts(gateway), 60)
    assert not list_notes(gateway, scan)


def test_note_conforms_and_lists_exactly_the_report_and_the_overlay(gateway, tmp_path):
    patient = {"SpecificCharacterSet": "ISO_IR 192", "PatientName": "山田^太郎", "IssuerOfPatientID": "EAST"}
    move_series(gateway, scan := deliver_scan(gateway, **patient))
    (note,) = wait_until(lambda: list_notes(gateway, scan), 120)
    assert_conformance(note, tmp_path)
    assert all(note.get(keyword) == value for keyword, value in patient.items())
    assert note.ConceptNameCodeSequence[0].CodeValue == "113037"
    expected = {
        (item.SeriesInstanceUID, item.SOPClassUID, item.SOPInstanceUID) for item in gateway.pacs.find_reports(scan)
    }
    (study,) = note.CurrentRequestedProcedureEvidenceSequence
    assert expected == {
        (series.SeriesInstanceUID, reference.ReferencedSOPClassUID, reference.ReferencedSOPInstanceUID)
        for series in study.ReferencedSeriesSequence
        for reference in series.ReferencedSOPSequence
    }
    references = [item.ReferencedSOPSequence[0] for item in note.ContentSequence if item.ValueType != "TEXT"]
    assert sorted(item.ReferencedSOPInstanceUID for item in references) == list_result_uids(gateway, scan)
    assert "retract_report" in [entry["action"] for entry in gateway.read_access_entries()]


def test_refused_note_is_alerted_and_repeated(gateway):
    scan = deliver_scan(gateway)
    gateway.pacs.index.obeys_rejection_notes = True
    gateway.pacs.index.select_note_status = lambda _: OUT_OF_RESOURCES
    move_series(gateway, scan)
    wait_for_recheck(gateway, scan, lambda state: state["alert"] and "A700" in state["alert_detail"])
    gateway.pacs.index.select_note_status = lambda _: SUCCESS
    assert_retracted_or_alerted(gateway, scan, obeys_notes=True)


def test_failed_query_is_no_evidence_and_blocks_no_other_recheck(gateway):
    failing_scan, other_scan = deliver_scan(gateway), deliver_scan(gateway)
    move_series(gateway, failing_scan)
    wait_for_recheck(gateway, failing_scan, lambda state: state["rejected_instance_uids"])
    right_scan = deliver_scan(gateway)
    failing_uids = {failing_scan.StudyInstanceUID, right_scan.StudyInstanceUID}
    gateway.pacs.index.select_query_status = lambda query: 0xC000 if query.StudyInstanceUID in failing_uids else SUCCESS
    assert wait_for_recheck(gateway, failing_scan, lambda state: state["error"])["alert"] == "image_absent"
    assert not wait_for_recheck(gateway, right_scan, lambda state: state["error"])["is_orphaned"]
    assert {report["study_instance_uid"] for report in list_alerts(gateway, "unchecked")} == failing_uids
    wait_until(lambda: gateway.get_metric("unchecked_report_count") == 2)
    move_series(gateway, other_scan)
    wait_until(lambda: list_notes(gateway, other_scan), 120)
    gateway.pacs.index.select_query_status = lambda _: SUCCESS
    wait_until(lambda: not list_alerts(gateway, "unchecked"), 120)
    assert not list_notes(gateway, right_scan)


def test_correction_during_an_outage_is_found_after_it(gateway):
    scan = deliver_scan(gateway)
    with reject_associations(gateway.pacs):
        move_series(gateway, scan)
        wait_until(lambda: gateway.get_metric("recheck_lag_seconds") > 1, 60)
    assert_retracted_or_alerted(gateway, scan, obeys_notes=False)


def test_report_whose_overlay_is_refused_is_retracted(gateway):
    gateway.pacs.select_status = lambda instance: OUT_OF_RESOURCES if instance.Modality == "OT" else SUCCESS
    submit_scan(gateway, scan := create_patient_scan())
    report = gateway.pacs.wait_for_report(scan)
    move_series(gateway, scan)
    state = wait_for_recheck(gateway, scan, lambda state: state["rejected_instance_uids"])
    assert state["rejected_instance_uids"] == [report.SOPInstanceUID]


def test_image_that_returns_gets_a_new_report_when_it_is_sent_again(gateway):
    gateway.pacs.index.obeys_rejection_notes = True
    move_series(gateway, scan := deliver_scan(gateway))
    assert_retracted_or_alerted(gateway, scan, obeys_notes=True)
    submit_scan(gateway, scan)
    wait_until(lambda: len(list_result_uids(gateway, scan)) == 4, 120)
    modalities = sorted(instance.Modality for instance in gateway.pacs.index.list_instances(scan.StudyInstanceUID))
    assert modalities == ["CR", "KO", "OT", "SR"]


@each_kind_of_pacs
@pytest.mark.parametrize("is_note_confirmed", [True, False], ids=["confirmed_note", "unconfirmed_note"])
def test_image_that_returns_after_a_note_is_alerted_until_it_is_sent_again(gateway, obeys_notes, is_note_confirmed):
    index, scan = gateway.pacs.index, deliver_scan(gateway)
    index.obeys_rejection_notes = obeys_notes

    def store_note_and_restore_image(note):
        index.add_instances(note, scan)
        return SUCCESS if is_note_confirmed else OUT_OF_RESOURCES

    index.select_note_status = store_note_and_restore_image
    index.remove_instances(scan)
    wait_until(lambda: index.rejected_uids >= set(list_result_uids(gateway, scan)), 120)
    wait_for_further_rechecks(gateway, scan)
    assert [report["recheck"]["alert"] for report in list_alerts(gateway)] == ["report_rejected"]
    assert "send it again" in gateway.run_requests_command("find", "--patient-id", scan.PatientID).stdout
    submit_scan(gateway, scan)
    wait_until(lambda: len(list_result_uids(gateway, scan)) == 4 and not list_alerts(gateway), 120)


@pytest.mark.parametrize(
    "answer", [{"PatientID": "4712"}, {"IssuerOfPatientID": "ST"}, {"PatientName": "ukasz^ó"}], ids="".join
)
def test_lossy_answer_about_the_patient_gives_an_alert_and_no_note(gateway, answer):
    patient = {"PatientID": f"Ж4712{next(iter(answer))}", "IssuerOfPatientID": "ŐST", "PatientName": "Łukasz^Żółć"}
    scan = deliver_scan(gateway, SpecificCharacterSet="ISO_IR 192", **patient)
    with gateway.pacs.index.lock:
        move_series(gateway, scan)
        gateway.pacs.index.move_study(scan.StudyInstanceUID, **answer)
    wait_for_recheck(gateway, scan, lambda state: state["alert"] == "image_absent")
    wait_for_further_rechecks(gateway, scan)
    assert not list_notes(gateway, scan)
    assert "could add a patient" in find_request(gateway, scan)["recheck"]["alert_detail"]


def test_note_has_no_unconfirmed_text_of_the_answer(gateway):
    scan = deliver_scan(gateway, SpecificCharacterSet="ISO_IR 192", AccessionNumber="Ж17")
    gateway.pacs.index.move_study(scan.StudyInstanceUID, AccessionNumber="17")
    move_series(gateway, scan)
    (note,) = wait_until(lambda: list_notes(gateway, scan), 120)
    assert (note.PatientID, note.AccessionNumber) == (scan.PatientID, "")


def test_report_that_an_administrator_has_released_without_its_image_gets_an_alert_and_no_note(gateway):
    with reject_associations(gateway.pacs):
        submit_scan(gateway, scan := create_patient_scan())
        gateway.pacs.index.remove_instances(scan)
    wait_until(lambda: find_request(gateway, scan)["status"] == "succeeded", 120)
    path = f"/v1/reports/{find_request(gateway, scan)['request_id']}/release?skip_query=true"
    assert gateway.send_request(path, method="POST").status == 200
    assert "administrator" in wait_for_recheck(gateway, scan, lambda state: state["alert"])["alert_detail"]
    wait_for_further_rechecks(gateway, scan)
    assert not list_notes(gateway, scan)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_report_of_an_earlier_release_is_rechecked_without_a_series_uid(start_cluster, release):
    scan = MISFILED_SCANS[1]
    with start_cluster(dealers=2, gateways=1, round_trip_ms=0) as cluster, prepare_gateway(cluster, None) as gateway:
        shutil.copytree(DATA_DIRECTORY / release, gateway.data_directory, dirs_exist_ok=True)
        edit_file(gateway.config_file, r"(?m)^ae_title = 'PACS'", "ae_title = 'PACS'\nrecheck_interval_s = 0.5")
        gateway.pacs.select_status = lambda _: SUCCESS
        gateway.pacs.index.add_instances(scan)
        cluster.restart_node("gateway0")
        gateway.send_request("/v1/reports/release", method="POST")
        wait_for_delivery(gateway, scan)
        wait_for_further_rechecks(gateway, scan)
        assert not find_request(gateway, scan).get("recheck")
        move_series(gateway, scan)
        state = wait_for_recheck(gateway, scan, lambda state: state["alert"])
        assert (state["misfiled_instance_uids"], list_notes(gateway, scan)) == (list_result_uids(gateway, scan), [])


def test_forwarded_note_holds_no_report_and_leaves_no_exclusion(gateway):
    move_series(gateway, scan := deliver_scan(gateway))
    (note,) = wait_until(lambda: list_notes(gateway, scan), 120)
    note = pydicom.dcmread(io.BytesIO(encode_dataset(note)))
    sibling = create_patient_scan(PatientID=scan.PatientID, StudyInstanceUID=scan.StudyInstanceUID)
    with reject_associations(gateway.pacs):
        submit_scan(gateway, sibling)
        with gateway.open_association(sop_class=NOTE_CLASS) as association:
            for copy in (note, change_scan(note, SOPInstanceUID=uid.generate_uid())):
                assert association.send_c_store(copy).Status == INELIGIBLE
        assert not list_hold_causes(gateway)
    wait_for_delivery(gateway, sibling)
    assert not send_command(gateway, "find", patient_id=scan.PatientID)["exclusions"]


def test_erasure_names_the_delivered_original_of_a_secondary_capture(gateway):
    scan, unrelated_scan = deliver_scan(gateway), deliver_scan(gateway)
    uids = {"SOPClassUID": uid.SecondaryCaptureImageStorage, "SOPInstanceUID": uid.generate_uid()}
    capture = change_scan(scan, PatientID="CAPTURED", Modality="OT", StudyInstanceUID=uid.generate_uid(), **uids)
    gateway.pacs.index.replace_instance(scan, capture)
    store_scan(gateway, capture)
    assert_retracted_or_alerted(gateway, scan, obeys_notes=False)
    request_id = find_request(gateway, scan)["request_id"]
    result = gateway.run_requests_command("erase", "--patient-id", "CAPTURED", "--json")
    assert (json.loads(result.stdout)["orphaned_request_ids"], request_id in result.stderr) == ([request_id], True)
    assert [find_request(gateway, kept_scan)["status"] for kept_scan in (scan, unrelated_scan)] == ["succeeded"] * 2
    erase_named_request(gateway, request_id)
    assert not send_command(gateway, "find", patient_id=scan.PatientID)["requests"]
    assert find_request(gateway, unrelated_scan)["status"] == "succeeded"


def test_erasure_compares_the_view_and_the_notes(start_gateway):
    with start_gateway() as gateway:
        lateral_scan, rejected_scan = deliver_scan(gateway), deliver_scan(gateway)
        wait_until(lambda: gateway.get_metric('dicom_rechecks_total{outcome="confirmed"}') >= 2, 60)
        gateway.pacs.index.replace_instance(lateral_scan, change_scan(lateral_scan, ViewPosition="LL"))
        note = encode_dataset(create_note(rejected_scan, "113037", [rejected_scan.SOPInstanceUID]))
        gateway.send_request("/dicomweb/studies", note, {"Content-Type": "application/dicom"})
        for scan in (lateral_scan, rejected_scan):
            (request,) = send_command(gateway, "erase", patient_id=scan.PatientID)["requests"]
            assert request["recheck"]["alert"] == "image_absent"


def test_erasure_rechecks_its_requests_or_says_that_it_could_not(start_gateway):
    with start_gateway() as gateway:
        moved_scan, unchecked_scan = deliver_scan(gateway), deliver_scan(gateway)
        wait_until(lambda: gateway.get_metric('dicom_rechecks_total{outcome="confirmed"}') >= 2, 60)
        move_series(gateway, moved_scan)
        output = gateway.run_requests_command("erase", "--patient-id", moved_scan.PatientID).stdout
        (line,) = (line for line in output.splitlines() if "misfiled" in line)
        assert all(result_uid in line for result_uid in list_result_uids(gateway, moved_scan))
        assert len(list_notes(gateway, moved_scan)) == 1
        with reject_associations(gateway.pacs):
            (request,) = send_command(gateway, "erase", patient_id=unchecked_scan.PatientID)["requests"]
        assert "no association" in request["recheck"]["error"]
        assert not gateway.send_request("/v1/status").json["recent_requests"]
        assert not list_alerts(gateway) + list_alerts(gateway, "unchecked")


def test_only_an_administrator_sees_the_uids_of_an_alert(start_gateway, browser):
    with start_gateway() as gateway:
        scan = create_patient_scan()
        correct_during_last_store(gateway, scan)
        submit_scan(gateway, scan)
        assert_alerted_without_a_note(gateway, scan)
        restart_with_frequent_rechecks(gateway)
        assert_retracted_or_alerted(gateway, scan, obeys_notes=False)
        document = gateway.send_request("/openapi.json").json
        validator = OAS30Validator({"$ref": "#/components/schemas/RecheckedReports"} | document)
        validator.validate(gateway.send_request("/v1/reports/misfiled").json)
        browser.get(gateway.url)
        (text,) = wait_until(lambda: read_texts(browser, "#misfiled-reports:not([hidden]) li"))
        assert all(value in text for value in [scan.StudyInstanceUID, *list_result_uids(gateway, scan)])

        gateway.cluster.kill_node("gateway0")
        edit_file(gateway.config_file, r"(?m)^ *administrators =.*", "administrators = []")
        gateway.cluster.restart_node("gateway0")
        assert [gateway.send_request(f"/v1/reports/{name}").status for name in ("misfiled", "unchecked")] == [403] * 2
        status = gateway.send_request("/v1/status")
        assert status.json["spool"]["misfiled_count"] == 1
        for contents in (status.body, (gateway.config_file.parent / "log").read_bytes()):
            assert not any(value.encode() in contents for value in (scan.StudyInstanceUID, scan.PatientID))


def test_kill_during_the_note_loses_neither_the_alert_nor_the_note(gateway):
    scan = deliver_scan(gateway)
    is_offered, is_killed = threading.Event(), threading.Event()

    def block_note(_):
        is_offered.set()
        is_killed.wait(120)
        return OUT_OF_RESOURCES

    gateway.pacs.index.select_note_status = block_note
    move_series(gateway, scan)
    assert is_offered.wait(120)
    gateway.cluster.kill_node("gateway0")
    is_killed.set()
    gateway.pacs.index.select_note_status = lambda _: SUCCESS
    with reject_associations(gateway.pacs):
        gateway.cluster.restart_node("gateway0")
        assert len(list_alerts(gateway)) == 1
    assert_retracted_or_alerted(gateway, scan, obeys_notes=False)


def test_restored_spool_retracts_a_report_whose_delivery_it_has_lost(start_gateway, tmp_path):
    with start_gateway() as gateway:
        with reject_associations(gateway.pacs):
            submit_scan(gateway, scan := create_patient_scan())
            wait_until(lambda: find_request(gateway, scan)["status"] == "succeeded", 120)
            gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        shutil.copytree(gateway.data_directory, tmp_path / "backup")
        gateway.cluster.restart_node("gateway0")
        wait_for_delivery(gateway, scan)
        gateway.cluster.kill_node("gateway0")
        move_series(gateway, scan)
        shutil.rmtree(gateway.data_directory)
        shutil.copytree(tmp_path / "backup", gateway.data_directory)
        gateway.cluster.restart_node("gateway0")
        assert_alerted_without_a_note(gateway, scan)
        restart_with_frequent_rechecks(gateway)
        assert_retracted_or_alerted(gateway, scan, obeys_notes=False)


def test_unanswered_recheck_yields_the_only_association_to_a_report(start_gateway):
    """A recheck that kept the association until its timeout would count as failed."""
    with start_gateway(pacs_association_count=1) as gateway:
        blocked_scan, later_scan, is_blocked = create_patient_scan(), create_patient_scan(), threading.Event()
        gateway.pacs.index.receives_sent_images = False
        submit_scan(gateway, later_scan)
        gateway.wait_for_deferral(later_scan)

        def block_first_recheck(query):
            is_delivered = len(gateway.pacs.find_reports(blocked_scan)) == 2
            is_recheck = is_delivered and query.StudyInstanceUID == blocked_scan.StudyInstanceUID
            if is_recheck and not is_blocked.is_set():
                is_blocked.set()
                wait_until(threading.current_thread().acse.is_aborted, 120)
            return SUCCESS

        gateway.pacs.index.select_query_status = block_first_recheck
        gateway.pacs.index.add_instances(blocked_scan)
        submit_scan(gateway, blocked_scan)
        assert is_blocked.wait(120)
        gateway.pacs.index.add_instances(later_scan)
        gateway.send_request(f"/v1/reports/{find_request(gateway, later_scan)['request_id']}/retry", method="POST")
        wait_for_delivery(gateway, later_scan)
        wait_until(lambda: gateway.get_metric('dicom_rechecks_total{outcome="confirmed"}') >= 2, 120)
        assert gateway.get_metric('dicom_rechecks_total{outcome="failed"}') == 0


def test_another_gateway_of_a_shared_spool_continues_the_rechecks(start_cluster, replicated_postgres, model):
    pacs = MockPacs(64)
    settings = [*SETTINGS, f"database_url={replicated_postgres.create_database()}", "dicom.reports.ae_title=PACS"]
    settings.append(f"dicom.reports.address=127.0.0.1:{pacs.server.server_address[1]}")
    with contextlib.ExitStack() as stack:
        stack.callback(pacs.server.shutdown)
        cluster = stack.enter_context(start_cluster(gateways=2, dealers=2, round_trip_ms=0, gateway_set=settings))
        cluster.publish_model(model)
        first, second = (ReportingGateway(cluster, pacs, f"gateway{index}") for index in range(2))
        scan = deliver_scan(first)
        cluster.kill_node("gateway0")
        move_series(second, scan)
        assert_retracted_or_alerted(second, scan, obeys_notes=False)
        cluster.restart_node("gateway0")
        assert list_alerts(first) == list_alerts(second)
        wait_for_further_rechecks(first, scan)
        assert len(list_notes(first, scan)) == 1


def test_schedule_on_postgres(twinfer_binary, replicated_postgres):
    environment = os.environ | {"TWINFER_TEST_DATABASE_URL": replicated_postgres.create_database()}
    command = [twinfer_binary.parent / "gateway_test", "--gtest_filter=RecheckScheduleTest.*"]
    subprocess.run(command, env=environment, check=True)


class MisfiledWithoutAlertError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=MisfiledWithoutAlertError, reason="the expiry deletes the image's identifiers")
def test_correction_without_a_request_after_the_expiry_is_alerted(run_twinfer, start_cluster, model):
    settings = [*SETTINGS, "result_retention_hours=0.0001"]
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, settings, model=model) as gateway:
        submit_scan(gateway, scan := create_patient_scan())
        gateway.pacs.wait_for_report(scan)
        wait_until(lambda: not gateway.send_request("/v1/status").json["recent_requests"], 120)
        move_series(gateway, scan)
        time.sleep(2)  # Four recheck intervals.
        if not list_alerts(gateway):
            raise MisfiledWithoutAlertError
