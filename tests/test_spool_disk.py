"""A SQLite spool whose disk stalls, fails or fills, or whose files are lost or damaged."""

import contextlib
import os
import signal
import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until
from gateway_client import compile_chest_model
from mock_pacs import create_scan, start_reporting_gateway
from small_models import compile_linear_model, write_scans
from spool_operations import (
    create_rejection_note,
    deliver_reports,
    inject_fault,
    is_ready,
    iterate_distinct_interruptions,
    kill_at_each_sync,
    list_hold_causes,
    read_start_error,
    refuse_all_reports,
    restart_with_library,
    run_spool_command,
    store_scan,
)
from test_gateway_resends import change_scan, take_snapshot

PAGE_BYTES = 4096
LOG_HEADER_BYTES = 32


@pytest.fixture
def gateway(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        gateway.scan = write_scans(tmp_path / "uploads", 1) / "000.png"
        gateway.spool_file = gateway.data_directory / "spool.sqlite"
        refuse_all_reports(gateway)
        yield gateway


@pytest.fixture
def gateway_without_pair(run_twinfer, start_cluster, tmp_path):
    """Its inputs have 16 kB."""
    model, scans = compile_chest_model(run_twinfer, tmp_path, 12)
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, ["live_timeout_s=3"], model=model) as gateway:
        gateway.scan = scans[0]
        restart_with_library(gateway, "spool_fault_shim")
        gateway.wait_for_result(submit_scan(gateway, "?priority=backfill"))
        gateway.cluster.kill_node("pair0-party0")
        yield gateway


def submit_scan(gateway, query=""):
    return gateway.submit_scan(gateway.scan, query).json["request_id"]


def stop_gateway(gateway):
    gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)


def list_requests(gateway):
    requests = gateway.send_request("/v1/status").json["recent_requests"]
    return [gateway.wait_for_result(request["request_id"]) for request in requests]


def test_stalled_disk_makes_the_gateway_unready_until_it_syncs_again(gateway):
    restart_with_library(gateway, "disk_fault_shim")
    with inject_fault(gateway, "disk_fault", "stalled"):
        wait_until(lambda: not is_ready(gateway), 20)
        wait_until(lambda: gateway.get_metric("spool_healthy") == 0)
        assert gateway.submit_scan(gateway.scan).status == 503
    wait_until(lambda: is_ready(gateway))
    assert gateway.wait_for_result(submit_scan(gateway))["status"] == "succeeded"


def test_poll_that_starts_early_in_a_stall_is_answered_during_it(gateway):
    restart_with_library(gateway, "disk_fault_shim")
    path = f"/v1/requests/{submit_scan(gateway)}"
    with ThreadPoolExecutor() as pool, inject_fault(gateway, "disk_fault", "stalled"):
        pool.submit(wait_until, lambda: gateway.send_request(path).status == 503, 20).result(25)


def test_failed_read_is_no_lasting_damage(gateway_without_pair):
    gateway = gateway_without_pair
    for _ in range(200):  # More than SQLite's cache holds.
        submit_scan(gateway, "?priority=backfill")
    with inject_fault(gateway, "fail_reads", 1):
        gateway.cluster.restart_node("pair0-party0")
        wait_until(lambda: gateway.get_metric("spool_healthy") == 0)
        time.sleep(2)  # The first verification of the file fails too.
    wait_until(lambda: is_ready(gateway))
    assert gateway.get_metric("spool_damaged") == 0
    wait_until(lambda: gateway.get_metric("pending_request_count") < 200, 60)


def test_backlog_leaves_its_volume_the_space_to_end_it(gateway_without_pair):
    gateway, request_ids = gateway_without_pair, []

    def fill_spool(_):
        while (response := gateway.submit_scan(gateway.scan, "?priority=backfill")).status == 202:
            request_ids.append(response.json["request_id"])
        return response

    with inject_fault(gateway, "volume_bytes", 10 << 20):
        with ThreadPoolExecutor(4) as pool:
            refusals = list(pool.map(fill_spool, range(4)))
        assert all("volume" in refusal.json["error"] for refusal in refusals)
        assert gateway.wait_for_result(submit_scan(gateway))["status"] == "failed"
        gateway.run_requests_command("erase", "--request-id", request_ids.pop())
        gateway.cluster.restart_node("pair0-party0")
        assert gateway.wait_for_result(request_ids[0])["status"] == "succeeded"
        wait_until(lambda: gateway.submit_scan(gateway.scan, "?priority=backfill").status == 202, 60)


def test_lost_spool_file_is_not_replaced_by_an_empty_spool(gateway):
    submit_scan(gateway)
    stop_gateway(gateway)
    os.truncate(gateway.spool_file, 0)
    for _ in range(2):
        assert "missing or empty" in read_start_error(gateway)
    gateway.spool_file.unlink()
    assert "spool.watermark" in read_start_error(gateway)
    (gateway.data_directory / "spool.watermark").unlink()
    assert "missing or empty" in run_spool_command(gateway, "mark-restored", check=False).stderr
    assert not gateway.spool_file.exists()
    gateway.cluster.restart_node("gateway0")
    assert list_requests(gateway) == []


def move_changes_to_the_log(spool_file, old_contents):
    """Leaves the files of a crash: `old_contents`, and a log with the later changes and then one more commit."""
    new_file, log_file = spool_file.rename(spool_file.with_name("new")), spool_file.with_name("spool.sqlite-wal")
    spool_file.write_bytes(old_contents)
    with contextlib.closing(sqlite3.connect(spool_file)) as spool:
        spool.execute("PRAGMA secure_delete = ON")
        spool.execute("ATTACH ? AS new", (str(new_file),))
        with spool:
            for (table,) in spool.execute("SELECT name FROM sqlite_schema WHERE type = 'table'").fetchall():
                spool.execute(f"DELETE FROM main.{table}")
                spool.execute(f"INSERT INTO main.{table} SELECT * FROM new.{table}")
        with spool:
            spool.execute("UPDATE main.reports SET due_us = due_us + 1 WHERE rowid = (SELECT min(rowid) FROM reports)")
        log = bytearray(log_file.read_bytes())
    spool_file.write_bytes(old_contents)
    new_file.unlink()
    return log_file, log


@pytest.mark.parametrize("damage", ["log_header", "frame", "page_size"])
def test_recovery_keeps_a_correction_that_only_the_log_has(gateway, damage):
    scan = create_scan(PatientID="WRONG")
    gateway.store_scans([scan])
    stop_gateway(gateway)
    old_contents = gateway.spool_file.read_bytes()
    gateway.cluster.restart_node("gateway0")
    gateway.store_scans([change_scan(scan, PatientID="RIGHT")])
    requests = list_requests(gateway)
    stop_gateway(gateway)
    if damage == "page_size":  # With a log that has no copy of the header.
        with contextlib.closing(sqlite3.connect(gateway.spool_file, isolation_level=None)) as spool:
            spool.execute("UPDATE reports SET due_us = due_us + 1")
            log_file = gateway.spool_file.with_name("spool.sqlite-wal")
            log = log_file.read_bytes()
        write_bytes_at(gateway.spool_file, 16, (2 * PAGE_BYTES).to_bytes(2))
    else:
        log_file, log = move_changes_to_the_log(gateway.spool_file, old_contents)
        log[16 if damage == "log_header" else LOG_HEADER_BYTES + 2000] ^= 1
    log_file.write_bytes(log)

    assert "twinfer spool recover" in read_start_error(gateway)
    if damage == "frame":
        assert kill_at_each_sync(gateway, "recover")[0] == 0
    else:
        run_spool_command(gateway, "recover")
    gateway.cluster.restart_node("gateway0")
    assert list_requests(gateway) == requests
    gateway.send_request("/v1/reports/release", method="POST")
    assert deliver_reports(gateway) == ["RIGHT"]


@pytest.mark.parametrize("size", [0, 1])
def test_refused_start_on_an_emptied_file_keeps_the_log_for_the_recovery(gateway, size):
    stop_gateway(gateway)
    old_contents = gateway.spool_file.read_bytes()
    gateway.cluster.restart_node("gateway0")
    gateway.store_scans([create_scan()])
    requests = list_requests(gateway)
    stop_gateway(gateway)
    log_file, log = move_changes_to_the_log(gateway.spool_file, old_contents)
    log_file.write_bytes(log)
    os.truncate(gateway.spool_file, size)
    start_error = read_start_error(gateway)
    assert log_file.exists()
    assert "twinfer spool recover" in start_error
    run_spool_command(gateway, "recover")
    gateway.cluster.restart_node("gateway0")
    assert list_requests(gateway) == requests


@pytest.mark.parametrize("change", ["correction", "erasure", "drop", "rejection_note"])
def test_loss_of_the_last_commit_holds_the_reports(gateway, change):
    scan = create_scan(PatientID="WRONG")
    gateway.store_scans([scan])
    (request,) = list_requests(gateway)
    stop_gateway(gateway)
    old_contents = gateway.spool_file.read_bytes()
    gateway.cluster.restart_node("gateway0")
    if change == "correction":
        gateway.store_scans([change_scan(scan, PatientID="RIGHT")])
    elif change == "erasure":
        gateway.run_requests_command("erase", "--patient-id", "WRONG")
    elif change == "rejection_note":
        store_scan(gateway, create_rejection_note(scan))
    else:
        assert gateway.send_request(f"/v1/reports/{request['request_id']}/drop", method="POST").status == 200
    gateway.cluster.kill_node("gateway0")
    gateway.spool_file.write_bytes(old_contents)
    gateway.spool_file.with_name("spool.sqlite-wal").unlink()
    gateway.tombstone_file.unlink()  # It would repeat the erasure and the drop.
    gateway.cluster.restart_node("gateway0")
    assert list_hold_causes(gateway) == ["restored_spool"]


def write_bytes_at(path, offset, contents):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(contents)


def find_root_offset(gateway, name):
    with contextlib.closing(sqlite3.connect(gateway.spool_file)) as spool:
        return (
            spool.execute("SELECT rootpage FROM sqlite_schema WHERE name = ?", (name,)).fetchone()[0] - 1
        ) * PAGE_BYTES


class StoppedByDamageError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=StoppedByDamageError, reason="a write could overwrite intact rows")
def test_damaged_page_stops_no_new_scan(gateway):
    gateway.wait_for_result(submit_scan(gateway))
    stop_gateway(gateway)
    write_bytes_at(gateway.spool_file, find_root_offset(gateway, "requests"), bytes(PAGE_BYTES))
    if gateway.cluster.run_command("restart", "--node", "gateway0", check=False).returncode != 0:
        assert "twinfer spool recover" in read_start_error(gateway)
        raise StoppedByDamageError
    assert gateway.wait_for_result(submit_scan(gateway))["status"] == "succeeded"


def test_recovery_finds_the_rows_that_a_damaged_cell_count_hides(gateway):
    erased_id = submit_scan(gateway)
    results = [gateway.wait_for_result(submit_scan(gateway)) for _ in range(3)]
    gateway.run_requests_command("erase", "--request-id", erased_id)
    stop_gateway(gateway)
    write_bytes_at(gateway.spool_file, find_root_offset(gateway, "requests") + 3, (1).to_bytes(2))
    run_spool_command(gateway, "recover")
    gateway.cluster.restart_node("gateway0")
    assert list_requests(gateway) == results[::-1]


@pytest.mark.parametrize("has_index", [True, False])
def test_recovery_reports_lost_results_also_when_it_is_repeated(gateway, has_index):
    request_id = gateway.wait_for_result(submit_scan(gateway))["request_id"]
    stop_gateway(gateway)
    names = ["requests"] if has_index else ["requests", "sqlite_autoindex_requests_1"]
    for offset in [find_root_offset(gateway, name) for name in names]:
        write_bytes_at(gateway.spool_file, offset, bytes(PAGE_BYTES))
    for _ in range(2):
        recovery = run_spool_command(gateway, "recover", check=False)
        assert recovery.returncode == 1
        assert (request_id in recovery.stdout, "further ones" in recovery.stderr) == (has_index, not has_index)
    gateway.cluster.restart_node("gateway0")
    assert ("is damaged" in gateway.send_request(f"/v1/requests/{request_id}").json["error"]) == has_index


@pytest.mark.parametrize("name", ["documents", "sqlite_autoindex_documents_1"])
def test_recovery_reports_lost_documents(gateway, name):
    gateway.wait_for_result(submit_scan(gateway))
    wait_until(lambda: b"lifecycle" in gateway.spool_file.read_bytes())
    stop_gateway(gateway)
    write_bytes_at(gateway.spool_file, find_root_offset(gateway, name), bytes(PAGE_BYTES))
    recovery = run_spool_command(gateway, "recover", check=False)
    assert (recovery.returncode, "pair update" in recovery.stdout) == ((1, True) if name == "documents" else (0, False))


def test_recovery_lists_no_loss_for_a_pending_request_without_a_destination(run_twinfer, start_cluster, tmp_path):
    settings = ['dicom.models=["chest", "shadow"]', 'dicom.reports.models=["chest"]']
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings) as gateway:
        gateway.cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "shadow"))
        gateway.store_scans([create_scan()])
        gateway.cluster.kill_node("pair0-party0")
        gateway.store_scans([create_scan(1)])
        stop_gateway(gateway)
        recovery = run_spool_command(gateway, "recover", check=False)
    assert (recovery.returncode, "has lost" in recovery.stdout) == (0, False), recovery.stdout
    assert "recovered 4 requests" in recovery.stdout


def test_recovery_can_be_killed_at_each_sync_and_repeated_after_a_correction_and_an_erasure(gateway):
    wrong, erased, kept = (create_scan(index, PatientID=name) for index, name in enumerate(["WRONG", "ERASED", "KEPT"]))
    gateway.store_scans([wrong, erased, kept])
    kept_request = list_requests(gateway)[0]
    stop_gateway(gateway)
    for _ in iterate_distinct_interruptions(gateway, "recover"):
        gateway.cluster.restart_node("gateway0")
        gateway.store_scans([change_scan(wrong, PatientID="RIGHT")])
        gateway.run_requests_command("erase", "--patient-id", "ERASED")
        assert not (gateway.data_directory / "recovery").exists()
        gateway.cluster.kill_node("gateway0")
        assert "recovered 3 requests" in run_spool_command(gateway, "recover").stdout
        gateway.cluster.restart_node("gateway0")
        assert gateway.wait_for_result(kept_request["request_id"]) == kept_request
        assert gateway.send_request("/v1/reports/release", method="POST").json == {"report_count": 2}
        assert deliver_reports(gateway) == ["KEPT", "RIGHT"]
        gateway.cluster.kill_node("gateway0")
        refuse_all_reports(gateway)
        gateway.pacs.stored_reports.clear()


def stop_with_expiring_request(gateway):
    stop_gateway(gateway)
    gateway.config_file.write_text("backfill_timeout_s = 5\n" + gateway.config_file.read_text())
    gateway.cluster.restart_node("gateway0")
    gateway.wait_for_result(submit_scan(gateway))
    gateway.cluster.kill_node("pair0-party0")
    request_id = submit_scan(gateway, "?priority=backfill")
    gateway.cluster.kill_node("gateway0")
    return request_id


def test_failure_stays_explicit_after_a_change_of_the_files_owner(gateway):
    request_id = stop_with_expiring_request(gateway)
    for path in gateway.data_directory.iterdir():
        os.chown(path, os.getuid(), os.getgid())
    with run_unready_gateway(gateway):
        assert gateway.wait_for_result(request_id)["status"] == "failed"


def test_restored_request_that_had_succeeded_never_shows_failed(gateway):
    request_id, gateway.cluster.database_url = stop_with_expiring_request(gateway), None
    restore_snapshot = take_snapshot(gateway)
    gateway.cluster.restart_nodes(["pair0-party0", "gateway0"])
    gateway.wait_for_result(request_id)
    gateway.cluster.stop_nodes(["gateway0", "pair0-party0"], signal.SIGKILL)
    restore_snapshot(includes_watermark=True)
    run_spool_command(gateway, "mark-restored")
    with run_unready_gateway(gateway):
        wait_until(lambda: gateway.send_request(f"/v1/requests/{request_id}").json.get("status") != "pending", 120)
        response = gateway.send_request(f"/v1/requests/{request_id}")
        assert (response.status, "was succeeded" in response.json["error"]) == (410, True)
        assert [item["request_id"] for item in gateway.send_request("/v1/requests/lost").json["requests"]] == [
            request_id
        ]


@contextlib.contextmanager
def run_unready_gateway(gateway):
    def is_listening():
        with contextlib.suppress(OSError):
            return gateway.send_request("/v2/health/live")
        return None

    with subprocess.Popen(gateway.cluster.program.build_command("gateway", "--config", gateway.config_file)) as process:
        try:
            wait_until(is_listening)
            yield
        finally:
            process.kill()


@pytest.mark.parametrize("correction", [{"PatientID": "RIGHT"}, {"ViewPosition": "LL"}], ids=["patient", "view"])
def test_recent_snapshot_of_the_volume_sends_no_withdrawn_report(gateway, correction):
    scan, gateway.cluster.database_url = create_scan(PatientID="WRONG"), None
    gateway.store_scans([scan])
    gateway.cluster.kill_node("gateway0")
    restore_snapshot = take_snapshot(gateway)
    gateway.cluster.restart_node("gateway0")
    assert store_scan(gateway, change_scan(scan, **correction)) == (200 if "PatientID" in correction else 202)
    gateway.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    gateway.tombstone_file.unlink()  # It then equals a restart, so only the PACS knows the correction.
    gateway.cluster.restart_node("gateway0")
    assert deliver_reports(gateway, deferred_count=1) == []


def test_reports_leave_by_themselves_after_a_long_outage(gateway):
    gateway.store_scans([create_scan(PatientID="WAITING")])
    gateway.cluster.kill_node("gateway0")
    gateway.config_file.write_text("max_spool_downtime_s = 1\n" + gateway.config_file.read_text())
    time.sleep(1.5)
    gateway.cluster.restart_node("gateway0")
    assert deliver_reports(gateway) == ["WAITING"]
