"""Erasures, cancellations and drops outlast restores, crashes, moves and the loss of a gateway."""

import json
import shutil
import signal

import pytest
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import encode_dataset
from harness.postgres import query_database
from mock_pacs import create_scan
from small_models import compile_linear_model
from spool_operations import (
    SKIPPED,
    deliver_reports,
    end_restore,
    list_hold_causes,
    read_start_error,
    restart_with_library,
    run_spool_command,
    send_scan,
    set_database_url,
    store_scan,
)
from test_gateway_resends import change_scan, take_snapshot
from test_spool_disk import gateway, list_requests, stop_gateway, submit_scan
from test_spool_restore import back_up_spool, restart_on_new_database, restore_spool, set_access_log_file

__all__ = ["gateway"]


def count_matches(gateway, patient_id):
    matches = gateway.send_request("/v1/requests/find", json.dumps({"patient_id": patient_id})).json
    return matches["request_count"] + matches["exclusion_count"]


def set_tombstone_file(gateway, path):
    """For the next start."""
    gateway.config_file.write_text(f"tombstone_file = '{path}'\n{gateway.config_file.read_text()}")


def test_erased_image_is_refused_until_its_lift_also_after_a_restore(gateway):
    scan, lateral = create_scan(PatientID="ERASED"), create_scan(PatientID="ERASED", ViewPosition="LL")
    lift = ["lift", "--patient-id", "ERASED", "--instance-uid", scan.SOPInstanceUID]
    assert "no erasure refuses" in gateway.run_requests_command(*lift, check=False).stderr
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    assert [send_scan(gateway, image) for image in (scan, lateral)] == [0, SKIPPED]
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    for _ in range(2):
        assert [send_scan(gateway, image) for image in (scan, lateral)] == [SKIPPED] * 2
        upload = gateway.send_request("/v1/models/chest/requests", encode_dataset(scan))
        assert (upload.status, "ineligible (erased)" in upload.json["error"]) == (400, True)
        assert count_matches(gateway, "ERASED") == 0
        restore_spool(gateway, backup_directory)
    assert scan.SOPInstanceUID.encode() not in gateway.tombstone_file.read_bytes()
    assert b"ERASED" not in gateway.tombstone_file.read_bytes()
    gateway.store_scans([change_scan(scan, PatientID="RIGHT"), create_scan(1, PatientID="ERASED")])

    for body in ["[]", '{"patient_id": "ERASED"}', '{"patient_id": "ERASED", "sop_instance_uid": 1}']:
        assert gateway.send_request("/v1/requests/lift", body).status == 400
    gateway.run_requests_command(*lift)
    lift_entries = [entry for entry in gateway.read_access_entries() if entry["action"] == "lift"]
    assert [entry["outcome"] for entry in lift_entries] == ["refused", "ok"]
    restore_spool(gateway, backup_directory)
    assert send_scan(gateway, scan) == 0
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    assert send_scan(gateway, scan) == SKIPPED


def test_all_images_of_a_large_excluded_study_stay_erased(gateway):
    first_scan = create_scan(PatientID="ERASED", BodyPartExamined="KNEE")
    scans = [change_scan(first_scan, SOPInstanceUID=f"1.2.3.{number}") for number in range(1, 35)]
    for scan in scans:
        send_scan(gateway, scan)
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    send_scan(gateway, scans[0])
    assert count_matches(gateway, "ERASED") == 0

    eligible_scans = [change_scan(scans[index], BodyPartExamined="CHEST") for index in (0, -1)]
    for scan, uid in zip(eligible_scans[::-1], [scans[-1].SOPInstanceUID, first_scan.StudyInstanceUID], strict=True):
        assert send_scan(gateway, scan) == SKIPPED
        gateway.run_requests_command("lift", "--patient-id", "ERASED", "--instance-uid", uid)
        assert send_scan(gateway, scan) == 0


def test_erased_copy_holds_the_report_of_its_correction_and_does_not_withdraw_it(gateway):
    gateway.store_scans([wrong := create_scan(PatientID="WRONG")])
    gateway.run_requests_command("erase", "--patient-id", "WRONG")
    gateway.store_scans([right := change_scan(wrong, PatientID="RIGHT")])
    assert send_scan(gateway, wrong) == SKIPPED
    assert (deliver_reports(gateway), list_hold_causes(gateway)) == ([], ["possible_correction"])
    gateway.store_scans([right])
    assert deliver_reports(gateway) == ["RIGHT"]


@pytest.mark.parametrize(
    ("selector", "expected_status"),
    [("--patient-id", 0), ("--accession-number", SKIPPED)],
    ids=["patient", "accession"],
)
def test_erasure_refuses_an_image_only_under_the_patients_that_it_selects(gateway, selector, expected_status):
    right = create_scan(PatientID="RIGHT", AccessionNumber="WRONG")
    gateway.store_scans([right, wrong := change_scan(right, PatientID="WRONG")])
    gateway.run_requests_command("erase", selector, "WRONG")
    assert count_matches(gateway, "RIGHT") == 0
    assert [send_scan(gateway, scan) for scan in (wrong, right)] == [SKIPPED, expected_status]
    assert deliver_reports(gateway) == ([] if expected_status == SKIPPED else ["RIGHT"])


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_replay_of_a_cancelled_or_dropped_image_gets_a_report_only_by_a_later_action(gateway, is_in_backup):
    scans = [create_scan(index, PatientID=name) for index, name in enumerate(["CANCELLED", "KEPT", "DROPPED"])]
    gateway.store_scans(scans if is_in_backup else [])
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.store_scans(scans)
    gateway.send_request(f"/v1/reports/{list_requests(gateway)[0]['request_id']}/drop", method="POST")
    gateway.run_requests_command("cancel", "--patient-id", "CANCELLED")
    restore_spool(gateway, backup_directory)
    gateway.store_scans(scans * 2)
    end_restore(gateway, 1)
    assert gateway.send_request("/v1/reports/release", method="POST").json["report_count"] == 0
    assert (deliver_reports(gateway), list_hold_causes(gateway)) == (["KEPT"], ["cancelled_image"] * 2)
    gateway.store_scans(scans[:1])
    assert deliver_reports(gateway) == ["CANCELLED", "KEPT"]
    (held_report,) = gateway.send_request("/v1/reports/held").json["reports"]
    gateway.send_request(f"/v1/reports/{held_report['request_id']}/release", method="POST")
    assert deliver_reports(gateway) == ["CANCELLED", "DROPPED", "KEPT"]


def test_restore_repeats_no_report_that_had_left_before_its_cancellation(gateway):
    gateway.store_scans([scan := create_scan(PatientID="CANCELLED")])
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    assert deliver_reports(gateway) == ["CANCELLED"]
    assert gateway.send_request("/v1/requests/cancel", json.dumps({"patient_id": "CANCELLED"})).status == 200
    restore_spool(gateway, backup_directory)
    assert gateway.send_request("/v1/reports/release", method="POST").json == {"report_count": 0}
    assert (deliver_reports(gateway), len(gateway.pacs.find_reports(scan))) == (["CANCELLED"], 1)


def test_later_exclusion_of_an_erased_study_outlasts_a_restart(gateway):
    store_scan(gateway, lateral := create_scan(PatientID="ERASED", ViewPosition="LL"))
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    store_scan(gateway, change_scan(lateral, SOPInstanceUID="2.25.1"))
    stop_gateway(gateway)
    gateway.cluster.restart_node("gateway0")
    assert count_matches(gateway, "ERASED") == 1


@pytest.mark.parametrize(
    ("sync_number", "expected_patients"),
    [(1, ["ERASED", "KEPT"]), (2, ["ERASED", "KEPT"]), (3, ["KEPT"]), (4, ["KEPT"])],
)
def test_kill_at_each_sync_of_the_file(gateway, tmp_path, sync_number, expected_patients):
    """A write syncs the file and then its directory. The first write precedes the commit, and only tests the volume."""
    (directory := tmp_path / "volume/data").mkdir(parents=True)
    gateway.store_scans(create_scan(index, PatientID=name) for index, name in enumerate(["ERASED", "KEPT"]))
    set_tombstone_file(gateway, directory / "tombstones")
    restart_with_library(gateway, "spool_fault_shim")
    (tmp_path / "volume/fatal_sync_number").write_text(str(sync_number))
    gateway.wait_for_result(submit_scan(gateway))  # The request log shares the volume, and syncs at any time.
    assert gateway.run_requests_command("erase", "--patient-id", "ERASED", check=False).returncode == 1
    wait_until(lambda: not gateway.cluster.is_running("gateway0"))
    gateway.cluster.restart_node("gateway0")
    assert count_matches(gateway, "ERASED") == expected_patients.count("ERASED")
    assert deliver_reports(gateway) == expected_patients


def test_erasure_through_a_lost_gateway_outlasts_a_restore(start_cluster, replicated_postgres, run_twinfer, tmp_path):
    url = replicated_postgres.create_database()
    with start_cluster(gateways=2, dealers=2, round_trip_ms=0, gateway_set=[f"database_url={url}"]) as cluster:
        cluster.database_url = url
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "chest"))
        lost, remaining = Gateway(cluster, "gateway0"), Gateway(cluster, "gateway1")
        erased, kept = (create_scan(index, PatientID=name) for index, name in enumerate(["ERASED", "KEPT"]))
        assert [store_scan(lost, scan) for scan in (erased, kept)] == [200, 200]
        restore_snapshot, empty_file = take_snapshot(remaining), remaining.tombstone_file.read_bytes()
        lost.run_requests_command("erase", "--patient-id", "ERASED")
        cluster.kill_node("gateway0")
        lost.tombstone_file.unlink()
        store_scan(remaining, erased)
        assert count_matches(remaining, "ERASED") == 0
        wait_until(lambda: remaining.tombstone_file.read_bytes() != empty_file)
        cluster.kill_node("gateway1")
        restore_snapshot(includes_watermark=True)
        cluster.restart_node("gateway1")
        cluster.restart_node("gateway0")
        for node in (remaining, lost):
            store_scan(node, erased)
            assert [count_matches(node, name) for name in ("ERASED", "KEPT")] == [0, 1]
        assert lost.tombstone_file.read_bytes() == remaining.tombstone_file.read_bytes()


def test_unrecognised_restore_sends_no_cancelled_or_dropped_report(gateway):
    names = ["ERASED", "CANCELLED", "KEPT", "DROPPED"]
    gateway.store_scans(create_scan(index, PatientID=name) for index, name in enumerate(names))
    dropped_id = list_requests(gateway)[0]["request_id"]
    gateway.cluster.kill_node("gateway0")
    gateway.cluster.database_url = None
    restore_snapshot = take_snapshot(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    gateway.run_requests_command("cancel", "--patient-id", "CANCELLED")
    assert gateway.send_request(f"/v1/reports/{dropped_id}/drop", method="POST").status == 200
    gateway.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    gateway.cluster.restart_node("gateway0")
    assert deliver_reports(gateway) == ["KEPT"]
    assert count_matches(gateway, "ERASED") == 0


def test_first_read_after_a_restore_under_a_running_gateway_lacks_the_erased_request(gateway, replicated_postgres):
    restart_on_new_database(gateway, replicated_postgres)
    gateway.store_scans([create_scan(PatientID="ERASED")])
    path = f"/v1/requests/{list_requests(gateway)[0]['request_id']}"
    restore_snapshot = take_snapshot(gateway)
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    for _ in range(2):
        gateway.cluster.send_signal(["gateway0"], signal.SIGSTOP)
        restore_snapshot(includes_watermark=False)
        assert query_database(gateway.cluster.database_url, "SELECT count(*) FROM requests") == "1"
        gateway.cluster.send_signal(["gateway0"], signal.SIGCONT)
        while (status := gateway.send_request(path).status) == 503:  # The pause may have ended its connection.
            pass
        assert status == 404


def test_damaged_file_is_refused_unchanged_and_its_replacement_is_complete(gateway):
    gateway.store_scans([create_scan(PatientID="ERASED")])
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    stop_gateway(gateway)
    contents = gateway.tombstone_file.read_bytes()
    for damaged in (b"", contents[:-1], contents[:30] + bytes([contents[30] ^ 1]) + contents[31:]):
        gateway.tombstone_file.write_bytes(damaged)
        assert f"tombstone_file {gateway.tombstone_file}: its checksum is wrong" in read_start_error(gateway)
        assert gateway.tombstone_file.read_bytes() == damaged
    gateway.tombstone_file.unlink()
    gateway.cluster.restart_node("gateway0")
    assert gateway.tombstone_file.read_bytes() == contents
    restore_spool(gateway, backup_directory)
    assert count_matches(gateway, "ERASED") == 0


def test_unwritable_file_refuses_the_command_and_changes_nothing(gateway, tmp_path):
    (directory := tmp_path / "volume").mkdir()
    gateway.store_scans([create_scan(PatientID="PATIENT")])
    set_tombstone_file(gateway, directory / "tombstones")
    stop_gateway(gateway)
    gateway.cluster.restart_node("gateway0")
    shutil.rmtree(directory)
    failure = gateway.run_requests_command("erase", "--patient-id", "PATIENT", check=False)
    assert "cannot write tombstone_file" in failure.stderr
    assert [entry["outcome"] for entry in gateway.read_access_entries() if entry["action"] == "erase"] == [
        "ok",
        "failed",
    ]
    assert count_matches(gateway, "PATIENT") == 1
    directory.mkdir()
    gateway.run_requests_command("erase", "--patient-id", "PATIENT")
    stop_gateway(gateway)
    shutil.rmtree(directory)
    assert "cannot write tombstone_file" in read_start_error(gateway)
    text = gateway.config_file.read_text().replace(str(directory), str(gateway.data_directory))
    gateway.config_file.write_text(text)
    assert "outside data_directory" in read_start_error(gateway)


@pytest.mark.parametrize("command", ["move", "recover"])
def test_spool_keeps_its_tombstones_through_a_command_without_the_file(gateway, request, command):
    gateway.store_scans([scan := create_scan(PatientID="ERASED")])
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    stop_gateway(gateway)
    if command == "move":  # To another key.
        set_database_url(gateway, request.getfixturevalue("replicated_postgres").create_database())
    run_spool_command(gateway, command)
    gateway.tombstone_file.unlink()
    gateway.cluster.restart_node("gateway0")
    assert send_scan(gateway, scan) == SKIPPED
    gateway.run_requests_command("lift", "--patient-id", "ERASED", "--instance-uid", scan.SOPInstanceUID)
    assert send_scan(gateway, scan) == 0


def test_erased_image_is_refused_by_either_spool_of_a_move_as_it_was_before(gateway, replicated_postgres):
    first_scan, second_scan = (create_scan(index, PatientID=name) for index, name in enumerate(["FIRST", "SECOND"]))
    gateway.store_scans([first_scan])
    gateway.run_requests_command("erase", "--patient-id", "FIRST")
    backup_directory = back_up_spool(gateway)
    sqlite_text = set_database_url(gateway, replicated_postgres.create_database())
    run_spool_command(gateway, "move")
    gateway.config_file.write_text(sqlite_text)
    shutil.rmtree(gateway.data_directory)
    set_database_url(gateway, replicated_postgres.create_database())  # Has the target's key, and none of its rows.
    gateway.cluster.restart_node("gateway0")
    assert send_scan(gateway, first_scan) == SKIPPED
    gateway.store_scans([second_scan])
    gateway.run_requests_command("erase", "--patient-id", "SECOND")
    gateway.config_file.write_text(sqlite_text)
    gateway.data_directory.mkdir(exist_ok=True)
    restore_spool(gateway, backup_directory)
    assert [send_scan(gateway, scan) for scan in (first_scan, second_scan)] == [SKIPPED] * 2


def test_symbolic_link_stays_and_its_target_gets_the_tombstones(gateway, tmp_path):
    gateway.store_scans([create_scan(PatientID="ERASED")])
    backup_directory = back_up_spool(gateway)
    saved_file = gateway.tombstone_file.rename(tmp_path / "saved")
    gateway.tombstone_file.symlink_to(target := tmp_path / "target")
    assert "cannot resolve the symbolic link" in read_start_error(gateway)
    saved_file.rename(target)
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    assert gateway.tombstone_file.is_symlink()
    restore_spool(gateway, backup_directory)
    assert count_matches(gateway, "ERASED") == 0


def test_new_file_imports_the_access_log_once(gateway, tmp_path):
    set_access_log_file(gateway, log_file := tmp_path / "access.log")
    names = ["ERASED", "CANCELLED", "KEPT", "DROPPED"]
    gateway.store_scans(scans := [create_scan(index, PatientID=name) for index, name in enumerate(names)])
    store_scan(gateway, lateral := create_scan(PatientID="ERASED", ViewPosition="LL"))
    dropped_id, kept_id = (request["request_id"] for request in list_requests(gateway)[:2])
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    gateway.run_requests_command("cancel", "--patient-id", "CANCELLED")
    gateway.send_request(f"/v1/reports/{dropped_id}/drop", method="POST")

    def log_erasure(outcome):
        entry = {"time": "2100-01-01T00:00:00.000Z", "client": "a", "action": "erase", "request_ids": [kept_id]}
        with log_file.open("a") as file:
            print(json.dumps(entry | {"outcome": outcome}), '{"action": "erase", "ti', sep="\n", file=file)

    log_erasure("ok")
    log_erasure("incomplete")
    gateway.tombstone_file.unlink()  # Release 0.2.1 has none.
    restore_spool(gateway, backup_directory)
    log_erasure("ok")
    restore_spool(gateway, backup_directory)
    assert [send_scan(gateway, scan) for scan in (*scans, lateral)] == [SKIPPED, 0, 0, 0, SKIPPED]
    gateway.send_request("/v1/reports/release", method="POST")
    assert (deliver_reports(gateway), list_hold_causes(gateway)) == (["KEPT"], ["cancelled_image"] * 2)
    assert count_matches(gateway, "ERASED") == 0
    gateway.run_requests_command("lift", "--patient-id", "ERASED", "--instance-uid", scans[0].SOPInstanceUID)
    restore_spool(gateway, backup_directory)
    assert send_scan(gateway, scans[0]) == 0


@pytest.mark.parametrize("fault", ["restored", "damaged", "deleted"])
def test_copy_in_the_cache_directory_replaces_the_file(gateway, tmp_path, monkeypatch, fault):
    (cache_directory := tmp_path / "cache").mkdir()
    monkeypatch.setenv("CACHE_DIRECTORY", str(cache_directory))
    gateway.store_scans([create_scan(PatientID="ERASED")])
    backup_directory, contents = back_up_spool(gateway), gateway.tombstone_file.read_bytes()
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    gateway.tombstone_file.unlink()
    if fault != "deleted":
        gateway.tombstone_file.write_bytes(contents if fault == "restored" else contents[:-1])
    restore_spool(gateway, backup_directory)
    assert count_matches(gateway, "ERASED") == 0
    assert gateway.tombstone_file.read_bytes() == (cache_directory / "tombstones").read_bytes() != contents

    shutil.rmtree(cache_directory)
    gateway.store_scans([create_scan(1, PatientID="LATER")])
    gateway.run_requests_command("erase", "--patient-id", "LATER")
    assert count_matches(gateway, "LATER") == 0
