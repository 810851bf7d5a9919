"""The steps of "Restore a backup" in docs/guides/spool.md, and what a restored spool assumes about the PACS."""

import contextlib
import json
import re
import shutil
import signal
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until
from harness.postgres import query_database, start_postgres
from mock_pacs import SUCCESS, create_scan
from spool_operations import (
    SKIPPED,
    create_rejection_note,
    deliver_reports,
    end_restore,
    is_ready,
    list_hold_causes,
    read_start_error,
    refuse_all_reports,
    restart_with_library,
    run_spool_command,
    send_scan,
    set_database_url,
    store_scan,
)
from test_gateway_corrections import create_note
from test_gateway_resends import change_scan, take_snapshot
from test_spool_disk import (
    gateway,
    list_requests,
    run_unready_gateway,
    stop_gateway,
    submit_scan,
)

__all__ = ["gateway"]


class OutdatedReportError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


def back_up_spool(gateway):
    stop_gateway(gateway)
    return shutil.copytree(gateway.data_directory, gateway.data_directory.with_name("backup"))


def restore_spool(gateway, backup_directory):
    stop_gateway(gateway)
    shutil.rmtree(gateway.data_directory)
    shutil.copytree(backup_directory, gateway.data_directory)
    run_spool_command(gateway, "mark-restored")
    gateway.cluster.restart_node("gateway0")


def test_restored_spool_allows_for_the_deliveries_and_corrections_after_its_backup(gateway):
    names = ["REVERTED", "WRONG", "ERASED", "TWICE"]
    reverted, wrong, erased, twice = (create_scan(index, PatientID=name) for index, name in enumerate(names))
    gateway.store_scans([reverted])
    deliver_reports(gateway)
    gateway.cluster.kill_node("pair0-party0")
    gateway.store_scans([wrong, erased, twice])
    gateway.cluster.kill_node("gateway0")
    backup_directory = shutil.copytree(gateway.data_directory, gateway.data_directory.with_name("backup"))
    gateway.cluster.restart_nodes(["pair0-party0", "gateway0"])
    gateway.store_scans([change_scan(reverted, PatientID="MISTAKE")])
    deliver_reports(gateway)
    restore_spool(gateway, backup_directory)

    erasure = json.loads(gateway.run_requests_command("erase", "--patient-id", "ERASED", "--json").stdout)
    assert erasure["requests"][0]["report"]["may_be_in_pacs"]
    last_version = change_scan(twice, PatientID="LAST", PixelData=create_scan(9).PixelData)
    gateway.store_scans([reverted, change_scan(wrong, PatientID="RIGHT"), last_version])
    end_restore(gateway, 3)
    deliver_reports(gateway)
    assert [report.PatientID for report in gateway.pacs.find_reports(reverted)] == ["REVERTED", "MISTAKE", "REVERTED"]
    first_report, second_report = gateway.pacs.find_reports(wrong)
    predecessor = second_report.PredecessorDocumentsSequence[0].ReferencedSeriesSequence[0].ReferencedSOPSequence[0]
    assert predecessor.ReferencedSOPInstanceUID == first_report.SOPInstanceUID
    gateway.send_request("/v1/reports/release", method="POST")
    deliver_reports(gateway, deferred_count=1)
    assert [report.PatientID for report in gateway.pacs.find_reports(twice)] == ["TWICE", "LAST"]


def test_documented_steps_send_no_corrected_erased_or_cancelled_report(gateway):
    gateway.store_scans(create_scan(PatientID=name) for name in ("ERASED", "CANCELLED", "KEPT"))
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    wrong = create_scan(PatientID="WRONG")
    correction = change_scan(wrong, PatientID="RIGHT")
    gateway.store_scans([wrong, correction])
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    gateway.run_requests_command("cancel", "--patient-id", "CANCELLED")
    restore_spool(gateway, backup_directory)
    assert deliver_reports(gateway) == []
    gateway.store_scans([correction])
    gateway.send_request("/v1/reports/release", method="POST")
    assert deliver_reports(gateway) == ["KEPT", "RIGHT"]


@pytest.mark.parametrize("command", ["cancel", "erase"])
def test_documented_steps_keep_a_scan_that_followed_the_repeated_command(gateway, command):
    gateway.store_scans([first_scan := create_scan(1, PatientID="PATIENT")])
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command(command, "--patient-id", "PATIENT")
    restore_spool(gateway, backup_directory)
    assert send_scan(gateway, first_scan) == (SKIPPED if command == "erase" else SUCCESS)
    gateway.store_scans([later_scan := create_scan(2, PatientID="PATIENT")])
    end_restore(gateway, 1)
    deliver_reports(gateway)
    assert list_hold_causes(gateway) == ([] if command == "erase" else ["cancelled_image"])
    assert [len(gateway.pacs.find_reports(scan)) for scan in (first_scan, later_scan)] == [0, 1]


@pytest.mark.parametrize("evidence", ["command", "copy", "move"])
def test_replayed_history_sends_no_corrected_or_erased_report(gateway, request, evidence):
    history = [create_scan(index, PatientID=name) for index, name in enumerate(["WRONG", "ERASED", "KEPT"] * 2)]
    history += [change_scan(scan, PatientID="RIGHT") for scan in history[::3]]
    gateway.store_scans([*history[:3], create_scan(9, PatientID="UNCHECKED")])
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.store_scans(history[3:])
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    stop_gateway(gateway)
    shutil.rmtree(gateway.data_directory)
    shutil.copytree(backup_directory, gateway.data_directory)
    if evidence != "copy":
        run_spool_command(gateway, "mark-restored")
    if evidence == "move":
        set_database_url(gateway, request.getfixturevalue("replicated_postgres").create_database())
        run_spool_command(gateway, "move")
    gateway.cluster.restart_node("gateway0")

    gateway.pacs.index.receives_sent_images = False  # The sender replays its history only to the gateway.
    is_declared = evidence != "copy"
    for scans, deferred_count, patient_ids in [(history[:6], 2, ["KEPT"]), (history[6:], 0, ["KEPT", "RIGHT"])]:
        expected_statuses = [SKIPPED if scan.PatientID == "ERASED" else SUCCESS for scan in scans]
        assert [send_scan(gateway, scan) for scan in scans] == expected_statuses
        assert deliver_reports(gateway, 0 if is_declared else deferred_count) == ([] if is_declared else patient_ids)
    assert gateway.run_requests_command("find", "--patient-id", "ERASED", check=False).returncode == 1
    assert gateway.send_request("/v1/reports/release?cause=lost_outcome", method="POST").status == 400
    end_restore(gateway, 4 if is_declared else 0)
    assert (deliver_reports(gateway), list_hold_causes(gateway)) == (["KEPT", "RIGHT"], ["restored_spool"])


@pytest.mark.parametrize("is_in_backup", [False, True])
@pytest.mark.parametrize("kind", ["lateral", "note"])
def test_replayed_history_sends_no_report_that_its_correction_withdrew(gateway, kind, is_in_backup):
    """The PACS confirms the image throughout."""
    scan = create_scan(PatientID="SAME")
    correction = create_rejection_note(scan) if kind == "note" else change_scan(scan, ViewPosition="LL")
    gateway.store_scans([scan] if is_in_backup else [])
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    for instance in (scan, correction):
        store_scan(gateway, instance)
    restore_spool(gateway, backup_directory)
    for instance in (scan, correction):
        store_scan(gateway, instance)
        assert deliver_reports(gateway) == []
    end_restore(gateway)
    assert deliver_reports(gateway) == []


SAME_ANSWER = pytest.mark.xfail(strict=True, raises=OutdatedReportError, reason="C-FIND shows no note and no pixels")


@pytest.mark.parametrize(
    ("kind", "includes_tombstones", "allows_retrieval", "cause"),
    [
        ("ignored_note", False, False, ""),
        ("pixels", False, False, ""),
        ("obeyed_note", True, False, "does not have the image"),
        ("ignored_note", True, True, "note for the image"),
        ("pixels", True, True, "other pixels"),
        pytest.param("ignored_note", True, False, "", marks=SAME_ANSWER),
        pytest.param("pixels", True, False, "", marks=SAME_ANSWER),
    ],
)
def test_undeclared_snapshot_sends_no_report_that_a_later_correction_stopped(
    gateway, kind, includes_tombstones, allows_retrieval, cause
):
    if allows_retrieval:
        gateway.pacs.allow_retrieval()
    gateway.store_scans([scan := create_scan(PatientID="SAME")])
    (request,) = list_requests(gateway)
    gateway.cluster.kill_node("gateway0")
    gateway.cluster.database_url = None
    restore_snapshot, tombstones = take_snapshot(gateway), gateway.tombstone_file.read_bytes()
    gateway.cluster.restart_node("gateway0")
    if kind == "pixels":
        gateway.store_scans([change_scan(scan, PixelData=create_scan(9).PixelData)])
    else:
        gateway.pacs.index.obeys_rejection_notes = kind == "obeyed_note"
        gateway.pacs.index.add_instances(note := create_note(scan, "113037", [scan.SOPInstanceUID]))
        store_scan(gateway, note)
    gateway.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    if includes_tombstones:
        gateway.tombstone_file.write_bytes(tombstones)
    gateway.cluster.restart_node("gateway0")
    assert [item["request_id"] for item in list_requests(gateway)] == [request["request_id"]]
    if deliver_reports(gateway, deferred_count=int(bool(cause)), cause_pattern=cause):
        raise OutdatedReportError


@pytest.mark.parametrize("correction", [{"PatientID": "RIGHT"}, {"ViewPosition": "LL"}], ids=["patient", "view"])
@pytest.mark.parametrize("command", [None, "recover", "move", "rename"])
def test_recent_copy_of_a_running_spool_sends_no_replayed_report(gateway, tmp_path, request, command, correction):
    gateway.cluster.send_signal(["gateway0"], signal.SIGSTOP)
    time.sleep(0.5)
    backup_directory = shutil.copytree(gateway.data_directory, tmp_path / "backup")
    gateway.cluster.send_signal(["gateway0"], signal.SIGCONT)
    gateway.store_scans([wrong := create_scan(PatientID="WRONG")])
    assert send_scan(gateway, change_scan(wrong, **correction)) == (SUCCESS if "PatientID" in correction else SKIPPED)
    stop_gateway(gateway)
    shutil.rmtree(gateway.data_directory)
    backup_directory.rename(gateway.data_directory)
    if command == "move":
        set_database_url(gateway, request.getfixturevalue("replicated_postgres").create_database())
        run_spool_command(gateway, "move")
    elif command == "rename":  # To another certificate of gateway0's hospital.
        gateway.config_file.write_text(gateway.config_file.read_text().replace("gateway0", "hospital0"))
    elif command:
        run_spool_command(gateway, command)
    gateway.cluster.restart_node("gateway0")
    gateway.pacs.index.receives_sent_images = False  # The sender replays its history only to the gateway.
    gateway.store_scans([wrong])
    assert deliver_reports(gateway, deferred_count=1) == []


def test_copy_that_lacks_no_commit_holds_no_new_report(gateway):
    backup_directory = back_up_spool(gateway)
    shutil.rmtree(gateway.data_directory)
    backup_directory.rename(gateway.data_directory)
    for patient_id in ("FIRST", "SECOND"):
        gateway.cluster.restart_node("gateway0")
        gateway.store_scans([create_scan(PatientID=patient_id)])
        assert patient_id in deliver_reports(gateway)
        gateway.cluster.kill_node("gateway0")


def grant_group_access(gateway):
    """As Kubernetes does for `fsGroup` before each start."""
    paths = [gateway.data_directory, *gateway.tombstone_file.parent.glob(f"{gateway.tombstone_file.name}*")]
    subprocess.run(["chmod", "-R", "g+rw", *paths], check=True)


def test_permission_change_holds_no_report(gateway):
    gateway.store_scans([create_scan()])
    for index, signal_number in enumerate([signal.SIGTERM, signal.SIGKILL] * 6):
        time.sleep(1 + index / 12)  # Stops at each phase of the idle gateway's periodic transactions.
        gateway.cluster.stop_nodes(["gateway0"], signal_number)
        grant_group_access(gateway)
        gateway.cluster.restart_node("gateway0")
        assert list_hold_causes(gateway) == []


class NeedlessHoldError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=NeedlessHoldError, reason="`cp -a` over the files leaves the same evidence")
def test_owner_change_holds_no_report(gateway):
    gateway.store_scans([create_scan()])
    stop_gateway(gateway)
    subprocess.run(["chown", "-R", str(gateway.data_directory.stat().st_uid), gateway.data_directory], check=True)
    gateway.cluster.restart_node("gateway0")
    causes = list_hold_causes(gateway)
    if causes == ["restored_spool"]:
        raise NeedlessHoldError
    assert causes == []


@pytest.mark.parametrize("clock_file_fault", [None, "deleted", "restored"])
def test_permission_change_hides_no_copy_over_the_files(gateway, clock_file_fault):
    """Only a copy that preserves the mtime can restore the clock file unnoticed."""
    clock_file = gateway.tombstone_file.with_name(f"{gateway.tombstone_file.name}.clock")
    gateway.store_scans([create_scan()])
    backup_directory, former_clock = back_up_spool(gateway), clock_file.read_bytes()
    gateway.cluster.restart_node("gateway0")
    deliver_reports(gateway)
    wait_until(lambda: clock_file.read_bytes() > former_clock)
    stop_gateway(gateway)
    refuse_all_reports(gateway)
    copy_file = shutil.copyfile if clock_file_fault == "restored" else shutil.copy2
    shutil.copytree(backup_directory, gateway.data_directory, copy_function=copy_file, dirs_exist_ok=True)
    if clock_file_fault == "restored":
        clock_file.write_bytes(former_clock)
    elif clock_file_fault:
        clock_file.unlink()
    grant_group_access(gateway)
    gateway.cluster.restart_node("gateway0")
    assert list_hold_causes(gateway) == ["restored_spool"]


def set_access_log_file(gateway, path):
    stop_gateway(gateway)
    gateway.config_file.write_text(f"access_log_file = '{path}'\n{gateway.config_file.read_text()}")
    gateway.cluster.restart_node("gateway0")


@pytest.mark.parametrize("evidence", ["command", "none", "move"])
def test_restored_spool_repeats_the_erasures_cancellations_and_drops(gateway, request, evidence):
    gateway.store_scans(create_scan(PatientID=name) for name in ("ERASED", "CANCELLED", "KEPT", "DROPPED"))
    store_scan(gateway, create_scan(PatientID="ERASED", ViewPosition="LL"))
    dropped_id = list_requests(gateway)[0]["request_id"]
    gateway.cluster.kill_node("gateway0")
    gateway.cluster.database_url = None
    restore_snapshot = take_snapshot(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    gateway.run_requests_command("cancel", "--patient-id", "CANCELLED")
    gateway.send_request(f"/v1/reports/{dropped_id}/drop", method="POST")
    gateway.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    if evidence != "none":
        run_spool_command(gateway, "mark-restored")
    if evidence == "move":
        set_database_url(gateway, request.getfixturevalue("replicated_postgres").create_database())
        run_spool_command(gateway, "move")
    gateway.cluster.restart_node("gateway0")
    gateway.send_request("/v1/reports/release", method="POST")
    assert deliver_reports(gateway) == ["KEPT"]
    assert gateway.run_requests_command("find", "--patient-id", "ERASED", check=False).returncode == 1


class ChangedOutcomeError(Exception):
    pass


UNKNOWN_STATE = pytest.mark.xfail(strict=True, raises=ChangedOutcomeError, reason="0.2.0 logs no request's state")


@pytest.mark.parametrize("former_entry_index", [None, pytest.param(0, marks=UNKNOWN_STATE), 1])
def test_repeated_cancellation_changes_no_outcome(gateway, tmp_path, former_entry_index):
    """The cancellation with `former_entry_index` has only 0.2.0's log entry. Its index equals its ended_count."""
    set_access_log_file(gateway, log_file := tmp_path / "access.log")
    gateway.wait_for_result(submit_scan(gateway))
    gateway.cluster.kill_node("pair0-party0")
    gateway.store_scans(create_scan(index, PatientID=name) for index, name in enumerate(["PENDING", "ENDED"]))
    gateway.cluster.send_signal(["gateway0"], signal.SIGSTOP)
    time.sleep(0.5)
    backup_directory = shutil.copytree(gateway.data_directory, tmp_path / "backup")
    gateway.cluster.send_signal(["gateway0"], signal.SIGCONT)
    gateway.run_requests_command("cancel", "--patient-id", "PENDING")
    gateway.cluster.restart_node("pair0-party0")
    statuses = [request["status"] for request in list_requests(gateway)]
    assert statuses == ["succeeded", "failed", "succeeded"]
    gateway.run_requests_command("cancel", "--patient-id", "ENDED")
    if former_entry_index is not None:
        log_file.write_text(re.sub(f'"ended_count": ?{former_entry_index},', "", log_file.read_text()))
        for path in list(gateway.tombstone_file.parent.glob(f"{gateway.tombstone_file.name}*")):
            path.unlink()  # 0.2.0 had no request log either.
    restore_spool(gateway, backup_directory)
    restored_statuses = [request["status"] for request in list_requests(gateway)]
    assert restored_statuses[::2] == statuses[::2]
    assert list_hold_causes(gateway) == deliver_reports(gateway) == []
    if restored_statuses != statuses:
        raise ChangedOutcomeError(restored_statuses)


@pytest.mark.parametrize("has_tables", [False, True])
def test_mark_of_a_restore_reaches_a_spool_that_awaits_its_move(gateway, replicated_postgres, has_tables):
    gateway.store_scans([create_scan()])
    stop_gateway(gateway)
    set_database_url(gateway, replicated_postgres.create_database())
    if has_tables:
        unmoved_directory = gateway.data_directory.rename(gateway.data_directory.with_name("unmoved"))
        gateway.cluster.restart_node("gateway0")
        stop_gateway(gateway)
        shutil.rmtree(gateway.data_directory, ignore_errors=True)
        unmoved_directory.rename(gateway.data_directory)
    assert run_spool_command(gateway, "mark-restored").stdout == "1 reports are held\n"
    run_spool_command(gateway, "move")
    gateway.cluster.restart_node("gateway0")
    assert list_hold_causes(gateway) == ["restored_spool"]


def test_late_tombstone_undoes_only_a_resend_that_it_would_have_refused(gateway, tmp_path):
    gateway.store_scans([erased := create_scan(PatientID="ERASED"), cancelled := create_scan(1, PatientID="CANCELLED")])
    upload_id = gateway.wait_for_result(gateway.submit_scan(gateway.scan, key="key").json["request_id"])["request_id"]
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    gateway.run_requests_command("erase", "--request-id", upload_id)
    gateway.run_requests_command("cancel", "--patient-id", "CANCELLED")
    other_file = gateway.tombstone_file.rename(tmp_path / "other")  # As if another gateway had it.
    restore_spool(gateway, backup_directory)
    gateway.store_scans([erased, cancelled])
    assert gateway.submit_scan(gateway.scan, key="key").json["request_id"] == upload_id
    stop_gateway(gateway)
    other_file.rename(gateway.tombstone_file)
    gateway.cluster.restart_node("gateway0")
    end_restore(gateway)
    assert gateway.send_request(f"/v1/requests/{upload_id}").status == 200
    assert "nothing matches" in gateway.run_requests_command("find", "--patient-id", "ERASED", check=False).stderr
    assert (deliver_reports(gateway), list_hold_causes(gateway)) == ([], ["cancelled_image"])
    assert [send_scan(gateway, scan) for scan in (erased, cancelled)] == [SKIPPED, SUCCESS]
    assert deliver_reports(gateway) == ["CANCELLED"]


def restart_on_new_database(gateway, postgres):
    stop_gateway(gateway)
    shutil.rmtree(gateway.data_directory)
    gateway.cluster.database_url = postgres.create_database()
    set_database_url(gateway, gateway.cluster.database_url)
    gateway.cluster.restart_node("gateway0")


def test_restored_spool_repeats_an_erasure_that_needed_two_commands(gateway, replicated_postgres):
    restart_on_new_database(gateway, replicated_postgres)
    gateway.store_scans([create_scan(PatientID="ERASED")])
    store_scan(gateway, create_scan(PatientID="ERASED", ViewPosition="LL"))
    restore_snapshot, url = take_snapshot(gateway), gateway.cluster.database_url
    query_database(
        url, "CREATE TABLE fault (id BYTEA REFERENCES exclusions); INSERT INTO fault SELECT id FROM exclusions"
    )
    erasure = ["erase", "--patient-id", "ERASED"]
    failure = gateway.run_requests_command(*erasure, check=False)
    assert "cannot write to the spool" in failure.stderr
    assert "may have erased 1 requests and 1 exclusions" in failure.stdout
    query_database(url, "DROP TABLE fault")
    wait_until(lambda: is_ready(gateway))
    assert "erased 0 requests and 1 exclusions" in gateway.run_requests_command(*erasure).stdout
    stop_gateway(gateway)
    restore_snapshot(includes_watermark=True)
    run_spool_command(gateway, "mark-restored")
    gateway.cluster.restart_node("gateway0")
    assert list_requests(gateway) == []
    assert "nothing matches" in gateway.run_requests_command("find", "--patient-id", "ERASED", check=False).stderr


@pytest.mark.parametrize("command", ["recover", "move"])
def test_snapshot_from_before_a_command_sends_no_corrected_report(gateway, request, command):
    gateway.store_scans([scan := create_scan(PatientID="WRONG")])
    gateway.cluster.kill_node("gateway0")
    gateway.cluster.database_url, sqlite_text = None, gateway.config_file.read_text()
    restore_snapshot = take_snapshot(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.store_scans([change_scan(scan, PixelData=create_scan(1).PixelData)])  # The PACS confirms both.
    gateway.cluster.kill_node("gateway0")
    if command == "move":
        set_database_url(gateway, request.getfixturevalue("replicated_postgres").create_database())
    run_spool_command(gateway, command)
    gateway.cluster.restart_node("gateway0")
    gateway.wait_for_result(submit_scan(gateway))
    gateway.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    gateway.config_file.write_text(sqlite_text)
    gateway.cluster.restart_node("gateway0")
    assert "WRONG" not in deliver_reports(gateway)


@pytest.mark.parametrize(
    ("commands", "later_commands"), [(["mark-restored"], []), (["move"], []), (["recover", "move"], []), ([], ["move"])]
)
def test_snapshot_that_directly_precedes_a_command_sends_no_corrected_report(
    gateway, request, commands, later_commands
):
    def start_after_commands(names):
        for name in names:
            if name == "move":
                set_database_url(gateway, request.getfixturevalue("replicated_postgres").create_database())
            run_spool_command(gateway, name)
        gateway.cluster.restart_node("gateway0")

    gateway.store_scans([scan := create_scan(PatientID="WRONG")])
    gateway.cluster.kill_node("gateway0")
    gateway.cluster.database_url, sqlite_text = None, gateway.config_file.read_text()
    restore_snapshot = take_snapshot(gateway)
    start_after_commands(commands)
    gateway.store_scans([change_scan(scan, PixelData=create_scan(1).PixelData)])  # The PACS confirms both.
    gateway.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    gateway.config_file.write_text(sqlite_text)
    start_after_commands(later_commands)
    assert "WRONG" not in deliver_reports(gateway)


@pytest.mark.parametrize("is_within_restore", [False, True])
def test_moved_snapshot_of_a_running_gateway_sends_no_corrected_report(gateway, replicated_postgres, is_within_restore):
    if is_within_restore:
        stop_gateway(gateway)
        run_spool_command(gateway, "mark-restored")
        gateway.cluster.restart_node("gateway0")
    gateway.store_scans([scan := create_scan(PatientID="WRONG")])
    gateway.cluster.send_signal(["gateway0"], signal.SIGSTOP)
    time.sleep(0.5)
    gateway.cluster.database_url = None
    restore_snapshot = take_snapshot(gateway)
    gateway.cluster.send_signal(["gateway0"], signal.SIGCONT)
    gateway.store_scans([change_scan(scan, PixelData=create_scan(1).PixelData)])  # The PACS confirms both.
    gateway.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    set_database_url(gateway, replicated_postgres.create_database())
    run_spool_command(gateway, "move")
    gateway.cluster.restart_node("gateway0")
    assert "WRONG" not in deliver_reports(gateway)
    wait_until(lambda: list_hold_causes(gateway) == ["possible_correction"])
    end_restore(gateway)
    assert "WRONG" not in deliver_reports(gateway)


def test_access_log_that_a_restore_replaces_is_also_in_the_log_of_the_process(gateway):
    set_access_log_file(gateway, gateway.data_directory / "access.log")
    request_id = submit_scan(gateway)
    gateway.run_requests_command("erase", "--request-id", request_id)
    for path in (gateway.data_directory / "access.log", gateway.config_file.with_name("log")):
        assert any("erase" in line and request_id in line for line in path.read_text().splitlines())


def test_stalled_access_log_delays_no_scan_for_long_and_loses_no_entry(gateway, tmp_path):
    (log_directory := tmp_path / "logs/data").mkdir(parents=True)
    set_access_log_file(gateway, log_directory / "access.log")
    restart_with_library(gateway, "disk_fault_shim")
    erased_id = submit_scan(gateway)
    with ThreadPoolExecutor() as pool:
        (fault_file := tmp_path / "logs/disk_fault").write_text("stalled")
        try:
            pool.submit(gateway.run_requests_command, "erase", "--request-id", erased_id).result(20)
            request_id = pool.submit(submit_scan, gateway).result(20)
        finally:
            fault_file.unlink()
    lines = gateway.config_file.with_name("log").read_text().splitlines()
    assert any("erase" in line and erased_id in line for line in lines)
    assert any("submit" in line and request_id in line for line in lines)
    wait_until(lambda: submit_scan(gateway) in (log_directory / "access.log").read_text())


def test_backup_beside_a_later_write_ahead_log_is_refused(gateway):
    def pause_with_log():
        gateway.cluster.send_signal(["gateway0"], signal.SIGCONT)
        submit_scan(gateway)
        gateway.cluster.send_signal(["gateway0"], signal.SIGSTOP)
        time.sleep(0.1)
        frames = log_file.read_bytes()[32:]
        return any(any(frames[offset + 4 : offset + 8]) for offset in range(0, len(frames) - 4119, 4120))  # A commit.

    log_file = gateway.spool_file.with_name("spool.sqlite-wal")
    gateway.store_scans([create_scan()])
    requests = list_requests(gateway)
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    wait_until(pause_with_log)
    gateway.cluster.kill_node("gateway0")
    shutil.copy(backup_directory / "spool.sqlite", gateway.data_directory)
    assert "into an empty directory" in read_start_error(gateway)
    log_file.unlink()
    gateway.cluster.restart_node("gateway0")
    assert list_requests(gateway) == requests


def test_dump_of_a_restored_dump_is_recognised_on_a_new_server(gateway):
    sqlite_text, dump = gateway.config_file.read_text(), b""
    for server_index in range(3):
        with start_postgres() as postgres:
            url = postgres.create_database()
            subprocess.run(["psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", url], input=dump, check=True)
            gateway.cluster.kill_node("gateway0")
            shutil.rmtree(gateway.data_directory, ignore_errors=True)
            gateway.config_file.write_text(sqlite_text)
            set_database_url(gateway, url)
            gateway.cluster.restart_node("gateway0")
            assert gateway.send_request("/v1/reports/release", method="POST").json == {"report_count": server_index}
            gateway.store_scans([create_scan()])
            dump = subprocess.check_output(["pg_dump", url])


@pytest.mark.parametrize("is_moved", [False, True])
def test_move_keeps_the_mark_of_a_restore(gateway, request, is_moved):
    """The backup's request has a real timeout of 5 s. Only the history that the restore loses has a longer one."""
    stop_gateway(gateway)
    gateway.config_file.write_text("live_timeout_s = 5\n" + gateway.config_file.read_text())
    gateway.cluster.restart_node("gateway0")
    gateway.wait_for_result(submit_scan(gateway, "?priority=backfill"))
    gateway.cluster.kill_node("pair0-party0")
    gateway.store_scans([create_scan(PatientID="SCORED")])
    request_id = gateway.send_request("/v1/status").json["recent_requests"][0]["request_id"]
    gateway.cluster.kill_node("gateway0")
    backup_directory = shutil.copytree(gateway.data_directory, gateway.data_directory.with_name("backup"))
    with contextlib.closing(sqlite3.connect(gateway.spool_file)) as spool, spool:
        spool.execute("UPDATE pending SET deadline_us = deadline_us + 3600000000")
    gateway.cluster.restart_node("pair0-party0")
    gateway.cluster.restart_node("gateway0")
    assert deliver_reports(gateway) == ["SCORED"]
    assert gateway.wait_for_result(request_id)["status"] == "succeeded"
    gateway.cluster.stop_nodes(["gateway0", "pair0-party0"], signal.SIGKILL)
    offered_count = len(gateway.pacs.offered_reports)

    shutil.rmtree(gateway.data_directory)
    shutil.copytree(backup_directory, gateway.data_directory)
    run_spool_command(gateway, "mark-restored")
    if is_moved:
        set_database_url(gateway, request.getfixturevalue("replicated_postgres").create_database())
        run_spool_command(gateway, "move")
    with run_unready_gateway(gateway):
        gateway.send_request("/v1/reports/release", method="POST")
        wait_until(lambda: gateway.send_request(f"/v1/requests/{request_id}").json.get("status") != "pending", 120)
        response = gateway.send_request(f"/v1/requests/{request_id}")
        assert (response.status, "was succeeded" in response.json["error"]) == (410, True)
        for _ in range(2):
            held_reports = gateway.send_request("/v1/reports/held").json["reports"]
            assert [report["request_id"] for report in held_reports] == [request_id]
            gateway.send_request("/v1/reports/release", method="POST")
            deliver_reports(gateway)
        assert len(gateway.pacs.offered_reports) == offered_count
