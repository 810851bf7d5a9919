"""`erase` and `cancel` with a stalled tombstone volume, a crash, or a note of another patient."""

import contextlib
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import edit_file, wait_until
from mock_pacs import create_scan
from pydicom import Dataset
from spool_operations import (
    SKIPPED,
    deliver_reports,
    read_start_error,
    restart_with_library,
    run_spool_command,
    send_scan,
    set_database_url,
    store_scan,
)
from test_delayed_messages import MAX_RECEIPT_AGE_S, assign_new_uids, open_connection
from test_gateway_corrections import create_note, run_command
from test_gateway_resends import change_scan, take_snapshot
from test_spool_disk import gateway, stop_gateway, submit_scan
from test_spool_restore import back_up_spool
from test_tombstones import count_matches

__all__ = ["gateway"]


class IncompleteErasureError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


def move_tombstone_file(gateway, directory, library_name):
    """Returns the directory whose files select its faults. The request log stays beside the symbolic link."""
    (directory / "volume/data").mkdir(parents=True)
    gateway.tombstone_file.symlink_to(gateway.tombstone_file.rename(directory / "volume/data/tombstones"))
    restart_with_library(gateway, library_name)
    return directory / "volume"


@contextlib.contextmanager
def stall_volume(fault_file):
    fault_file.write_text("stalled")
    try:
        yield
    finally:
        fault_file.unlink()


def list_outcomes(gateway, action):
    return [entry["outcome"] for entry in gateway.read_access_entries() if entry["action"] == action]


@pytest.mark.parametrize("action", ["cancel", "erase"])
@pytest.mark.parametrize("is_abandoned", [False, True])
def test_stalled_command_undoes_no_later_resend(gateway, tmp_path, action, is_abandoned):
    gateway.store_scans([scan := create_scan(PatientID="RESENT")])
    fault_file = move_tombstone_file(gateway, tmp_path, "disk_fault_shim") / "disk_fault"
    response_count = gateway.get_metric("http_responses_total")
    with open_connection(gateway) as connection:
        with stall_volume(fault_file):
            connection.request("POST", f"/v1/requests/{action}", json.dumps({"patient_id": "RESENT"}))
            wait_until(lambda: list_outcomes(gateway, action))
            if is_abandoned:
                connection.close()
            else:
                time.sleep(MAX_RECEIPT_AGE_S + 1)
            gateway.store_scans([scan])
        wait_until(lambda: gateway.get_metric("http_responses_total") > response_count)
    assert deliver_reports(gateway) == ["RESENT"]
    assert list_outcomes(gateway, action) == ["ok", "failed"]
    assert send_scan(gateway, scan) == 0


def test_stalled_tombstone_volume_stops_no_evaluation(gateway, tmp_path):
    gateway.store_scans([scan := create_scan(PatientID="FORMER")])
    fault_file = move_tombstone_file(gateway, tmp_path, "disk_fault_shim") / "disk_fault"
    with ThreadPoolExecutor() as executor, stall_volume(fault_file):
        correction = executor.submit(store_scan, gateway, change_scan(scan, PatientID="RIGHT"))
        wait_until(lambda: count_matches(gateway, "RIGHT") > 0)
        time.sleep(2)  # The spool's maintenance has then run with an unwritten tombstone.
        assert gateway.wait_for_result(submit_scan(gateway))["status"] == "succeeded"
        assert correction.result() == 503
        erasure = gateway.send_request("/v1/requests/erase", json.dumps({"patient_id": "RIGHT"}))
        assert (erasure.status, "cannot write tombstone_file" in erasure.json["error"]) == (503, True)
    wait_until(lambda: store_scan(gateway, change_scan(scan, PatientID="RIGHT")) == 200)


def test_erasure_that_loses_its_response_lists_the_delivered_reports(gateway, tmp_path):
    gateway.store_scans([create_scan(PatientID="ERASED")])
    assert deliver_reports(gateway) == ["ERASED"]
    (request,) = run_command(gateway, "find", patient_id="ERASED")
    volume = move_tombstone_file(gateway, tmp_path, "spool_fault_shim")
    (volume / "fatal_sync_number").write_text("3")  # The first one after the commit.
    failure = gateway.run_requests_command("erase", "--patient-id", "ERASED", check=False)
    assert failure.returncode == 1
    assert request["request_id"] in failure.stdout
    assert "may be in the PACS" in failure.stdout
    assert "may have erased 1 requests" in failure.stdout


def test_error_of_an_erasure_lists_its_matches(gateway, tmp_path):
    gateway.store_scans([create_scan(PatientID="ERASED")])
    assert deliver_reports(gateway) == ["ERASED"]
    (move_tombstone_file(gateway, tmp_path, "disk_fault_shim") / "disk_fault").write_text("failing")
    response = gateway.send_request("/v1/requests/erase", json.dumps({"patient_id": "ERASED"}))
    assert response.status == 503
    assert [request["report"]["may_be_in_pacs"] for request in response.json["requests"]] == [True]


def test_erasure_is_refused_if_it_selects_another_patients_note(gateway):
    gateway.store_scans([create_scan(PatientID="ERASED", AccessionNumber="SHARED")])
    rejected = create_scan(1, PatientID="OTHER", AccessionNumber="SHARED")
    store_scan(gateway, create_note(rejected, "113037", [rejected.SOPInstanceUID]))
    refusal = gateway.run_requests_command("erase", "--accession-number", "SHARED", check=False)
    assert "matches 2 patients" in refusal.stderr
    assert [count_matches(gateway, name) for name in ("ERASED", "OTHER")] == [1, 1]


@pytest.mark.parametrize("difference", ["issuer", "person"])
def test_erasure_refuses_two_people_with_one_id_and_no_local_issuer(gateway, difference):
    scans = [create_scan(index, PatientID="4711", PatientBirthDate="19500101") for index in range(2)]
    if difference == "person":
        scans[1].PatientName, scans[1].PatientBirthDate = "Birch^Ben", "19881231"
    else:
        for index, scan in enumerate(scans):
            issuer = change_scan(Dataset(), UniversalEntityID=f"2.25.{index}", UniversalEntityIDType="ISO")
            scan.IssuerOfPatientIDQualifiersSequence = [issuer]
    gateway.store_scans(scans)
    assert "matches 2 patients" in gateway.run_requests_command("erase", "--patient-id", "4711", check=False).stderr
    gateway.run_requests_command("erase", "--study-uid", scans[0].StudyInstanceUID)
    assert count_matches(gateway, "4711") == 1


@pytest.mark.parametrize("command", ["start", "move"])
def test_spool_in_a_new_directory_needs_its_tombstone_file(gateway, request, command):
    gateway.store_scans([create_scan(PatientID="ERASED")])
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    stop_gateway(gateway)
    edit_file(gateway.config_file, r"(?m)^data_directory = .*$", f"data_directory = '{backup_directory}'")
    run_spool_command(gateway, "mark-restored")
    if command == "move":
        set_database_url(gateway, request.getfixturevalue("replicated_postgres").create_database())
    error = run_spool_command(gateway, "move", check=False).stderr if command == "move" else read_start_error(gateway)
    assert f"this spool was used with {gateway.tombstone_file}" in error
    gateway.tombstone_file.rename(f"{backup_directory}.tombstones")
    if command == "move":
        run_spool_command(gateway, "move")
    gateway.cluster.restart_node("gateway0")
    assert count_matches(gateway, "ERASED") == 0


def test_erased_picture_is_refused_under_its_patient_id_until_its_lift(gateway):
    def upload_picture(patient_id):
        return gateway.send_request("/v1/models/chest/requests", gateway.scan.read_bytes(), {"Patient-ID": patient_id})

    assert upload_picture("ERASED").status == 202
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    refusal = upload_picture("ERASED")
    assert (refusal.status, count_matches(gateway, "ERASED"), upload_picture("OTHER").status) == (400, 0, 202)
    checksum = re.search(r"ineligible \(erased\).* with (\w+) as the UID", refusal.json["error"])[1]
    gateway.run_requests_command("lift", "--patient-id", "ERASED", "--instance-uid", checksum)
    assert upload_picture("ERASED").status == 202


def test_erasure_includes_the_image_under_a_former_patient_and_other_uids(gateway):
    gateway.store_scans([former := create_scan(PatientID="FORMER")])
    assert deliver_reports(gateway) == ["FORMER"]
    gateway.pacs.index.replace_instance(former, correction := assign_new_uids(former, PatientID="ERASED"))
    gateway.store_scans([correction])
    assert len(run_command(gateway, "erase", patient_id="ERASED")) >= 1
    assert count_matches(gateway, "FORMER") == 0


@pytest.mark.parametrize("kind", ["kept_source", "unconfirmed_copy", "undelivered_original", "merged_original"])
def test_erasure_keeps_a_copy_that_may_be_another_patients(gateway, kind):
    index = gateway.pacs.index
    index.receives_sent_images = kind != "undelivered_original"
    gateway.store_scans([other := create_scan(PatientID="OTHER")])
    if index.receives_sent_images:
        assert deliver_reports(gateway) == ["OTHER"]
    if kind == "unconfirmed_copy":
        index.remove_instances(other)
    elif kind == "merged_original":
        index.move_study(other.StudyInstanceUID, PatientID="MERGED")
    index.receives_sent_images = kind != "unconfirmed_copy"
    gateway.store_scans([assign_new_uids(other, PatientID="ERASED")])
    assert len(run_command(gateway, "erase", patient_id="ERASED")) == 1
    assert count_matches(gateway, "OTHER") == 1


@pytest.mark.xfail(strict=True, raises=IncompleteErasureError, reason="no copy of the tombstone is left")
def test_erasure_outlasts_a_snapshot_that_includes_the_only_tombstone_file(gateway):
    gateway.store_scans([create_scan(PatientID="ERASED")])
    gateway.cluster.kill_node("gateway0")
    gateway.cluster.database_url = None
    restore_snapshot, tombstones = take_snapshot(gateway), gateway.tombstone_file.read_bytes()
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    gateway.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    gateway.tombstone_file.write_bytes(tombstones)
    gateway.cluster.restart_node("gateway0")
    if count_matches(gateway, "ERASED") > 0:
        raise IncompleteErasureError


def test_erasure_clears_the_descriptions_of_the_status_page(gateway):
    def list_descriptions():
        return list(gateway.send_request("/v1/status").json["unapproved_descriptions"])

    scan = create_scan(PatientID="ERASED", SeriesDescription="Thorax Alder Ann 19700102", ViewPosition="")
    assert send_scan(gateway, scan) == SKIPPED
    assert "Alder" in list_descriptions()[0]
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    wait_until(lambda: not list_descriptions())


@pytest.mark.parametrize(
    ("sequence", "keyword"),
    [
        ("RequestAttributesSequence", "PlacerOrderNumberImagingServiceRequest"),
        ("RequestAttributesSequence", "RequestedProcedureID"),
        ("IssuerOfAccessionNumberSequence", "LocalNamespaceEntityID"),
        ("IssuerOfPatientIDQualifiersSequence", "UniversalEntityID"),
    ],
)
def test_resend_that_corrects_only_the_order_or_an_issuer_supersedes_its_request(gateway, sequence, keyword):
    scan = create_scan(PatientID="PATIENT")
    versions = [change_scan(scan, **{sequence: [change_scan(Dataset(), **{keyword: value})]}) for value in "122"]
    gateway.store_scans(versions)
    statuses = [request["report"]["status"] for request in run_command(gateway, "find", patient_id="PATIENT")]
    assert (len(statuses), statuses.count("superseded")) == (2, 1)
