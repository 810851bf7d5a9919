"""`twinfer spool move` of gateway0's SQLite spool, into a database that gateway1 uses."""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from gateway_client import Gateway
from harness.postgres import query_database
from mock_pacs import create_scan, start_reporting_gateway
from small_models import write_scans
from spool_operations import (
    deliver_reports,
    list_hold_causes,
    read_start_error,
    refuse_all_reports,
    run_spool_command,
    run_until_sync,
    set_database_url,
    store_scan,
)
from test_gateway_resends import change_scan

BATCH_SIZE = 64


@pytest.fixture
def gateways(run_twinfer, start_cluster, replicated_postgres, tmp_path):
    def start_two_gateways(**flags):
        return start_cluster(**flags | {"gateways": 2})

    with start_reporting_gateway(run_twinfer, start_two_gateways, tmp_path) as moving:
        refuse_all_reports(moving)
        moving.scans = sorted(write_scans(tmp_path / "uploads", 2).iterdir())
        shared = Gateway(moving.cluster, "gateway1")
        shared.database_url = replicated_postgres.create_database()
        moving.cluster.kill_node("gateway1")
        shutil.rmtree(shared.data_directory)
        set_database_url(shared, shared.database_url)
        moving.cluster.restart_node("gateway1")
        yield moving, shared


def test_move_holds_the_reports_of_an_image_that_the_database_has_in_another_version(gateways):
    moving, shared = gateways
    wrong, lateral, copied, plain = (
        create_scan(index, PatientID=name) for index, name in enumerate(["WRONG", "LATERAL", "COPIED", "PLAIN"])
    )
    correction = change_scan(wrong, PatientID="RIGHT")
    moving.store_scans([wrong, lateral, copied, plain])
    moving.cluster.kill_node("gateway0")
    assert [store_scan(shared, scan) for scan in (correction, copied)] == [200, 200]
    store_scan(shared, change_scan(lateral, PatientID="OTHER", ViewPosition="LL"))
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving) == ["COPIED", "PLAIN"]
    assert list_hold_causes(moving) == ["possible_correction"] * 3
    moving.store_scans([correction])
    assert deliver_reports(moving) == ["COPIED", "PLAIN", "RIGHT"]


def interrupt_move(moving, shared):
    """After its first batch. Returns the text of the gateway's file for SQLite."""
    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(lambda _: moving.submit_scan(moving.scans[0]).status, range(BATCH_SIZE))) == {202}
    last_id = moving.submit_scan(moving.scans[0]).json["request_id"]
    moving.cluster.kill_node("gateway0")
    sqlite_text = set_database_url(moving, shared.database_url)
    query_database(shared.database_url, f"ALTER TABLE requests ADD CONSTRAINT fault CHECK (id <> '\\x{last_id}')")
    assert next(number for number in itertools.count(1) if not run_until_sync(moving, "move", number)) > 1
    assert "fault" in run_spool_command(moving, "move", check=False).stderr
    query_database(shared.database_url, "ALTER TABLE requests DROP CONSTRAINT fault")
    return sqlite_text


def test_repeated_move_keeps_the_corrections_and_erasures_since_its_interruption(gateways):
    moving, shared = gateways
    scans = [create_scan(index, PatientID=name) for index, name in enumerate(["WRONG", "ERASED", "CANCELLED", "KEPT"])]
    moving.store_scans(scans)
    interrupt_move(moving, shared)
    assert store_scan(shared, change_scan(scans[0], PatientID="RIGHT")) == 200
    shared.run_requests_command("erase", "--patient-id", "ERASED")
    shared.run_requests_command("cancel", "--patient-id", "CANCELLED")
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert moving.run_requests_command("find", "--patient-id", "ERASED", check=False).returncode == 1
    assert query_database(shared.database_url, "SELECT count(*) FROM requests") == str(BATCH_SIZE + 1 + len(scans))
    assert deliver_reports(moving) == ["KEPT", "RIGHT"]


def test_partly_moved_spool_serves_only_as_a_restored_copy_that_cannot_join_its_outdated_rows(gateways):
    moving, shared = gateways
    moving.store_scans([create_scan()])
    moving.config_file.write_text(interrupt_move(moving, shared))
    assert "twinfer spool move" in read_start_error(moving)
    run_spool_command(moving, "mark-restored")
    moving.cluster.restart_node("gateway0")
    assert list_hold_causes(moving) == ["restored_spool"]
    moving.cluster.kill_node("gateway0")
    sqlite_text = set_database_url(moving, shared.database_url)
    assert "abandoned move" in run_spool_command(moving, "move", check=False).stderr
    moving.config_file.write_text(sqlite_text)
    moving.cluster.restart_node("gateway0")


def test_move_names_the_path_for_the_sqlite_key_and_keeps_equal_idempotency_keys(gateways, tmp_path):
    moving, shared = gateways
    keys = [f"key{index}" for index in range(4)]
    request_ids = [
        gateway.submit_scan(scan, key=key).json["request_id"]
        for gateway, scan in zip(gateways, moving.scans, strict=True)
        for key in keys
    ]
    moving.cluster.kill_node("gateway0")
    key_file = moving.data_directory / "spool.key"
    own_key_file = key_file.rename(tmp_path / "own.key")
    set_database_url(moving, shared.database_url)
    assert f"copy the SQLite spool's key to {key_file}" in run_spool_command(moving, "move", check=False).stderr
    shutil.copy(own_key_file, key_file)
    run_spool_command(moving, "move")
    assert [
        shared.submit_scan(scan, key=key).json.get("request_id") for scan in moving.scans for key in keys
    ] == request_ids
