"""After a restore, every confirmed request has its outcome or answers 410."""

import contextlib
import json
import signal
import sqlite3

import pytest
from conftest import get_release_binary, wait_until
from gateway_client import Gateway
from harness.cluster import Cluster
from harness.programs import Program
from small_models import compile_linear_model, write_scans
from spool_operations import is_ready, restart_with_library, run_spool_command
from test_gateway_resends import take_snapshot
from test_spool_disk import run_unready_gateway
from test_tombstones import set_tombstone_file

SERVER = "pair0-party0"


@pytest.fixture
def gateway(run_twinfer, start_cluster_on_each_spool, tmp_path):
    settings = ["canary_fraction=0", "backfill_timeout_s=5"]
    with start_cluster_on_each_spool(gateways=1, dealers=2, round_trip_ms=0, gateway_set=settings) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "chest"))
        gateway = Gateway(cluster)
        gateway.scan = write_scans(tmp_path / "scans", 1) / "000.png"
        gateway.wait_for_result(submit_scan(gateway))
        yield gateway


def submit_scan(gateway, query="", patient_id="4711"):
    response = gateway.send_request(
        f"/v1/models/chest/requests{query}", gateway.scan.read_bytes(), {"Patient-ID": patient_id}
    )
    assert response.status == 202, response.body
    return response.json["request_id"]


def read_status(gateway, request_id):
    response = gateway.send_request(f"/v1/requests/{request_id}")
    return response.json.get("status", response.status)


def list_lost_requests(gateway, query=""):
    requests = gateway.send_request(f"/v1/requests/lost{query}").json["requests"]
    return {request["request_id"]: request["last_status"] for request in requests}


def back_up_spool(gateway):
    gateway.cluster.kill_node("gateway0")
    restore_snapshot = take_snapshot(gateway)
    gateway.cluster.restart_node("gateway0")
    return restore_snapshot


@pytest.mark.parametrize("is_declared", [True, False], ids=["declared", "undeclared"])
def test_lost_request_answers_410_and_is_listed(gateway, is_declared):
    kept_id = submit_scan(gateway)
    restore_snapshot = back_up_spool(gateway)
    erased_id, *succeeded_ids = [submit_scan(gateway, patient_id=name) for name in ["ERASED", *["4711"] * 300]]
    for request_id in [kept_id, *succeeded_ids]:
        assert gateway.wait_for_result(request_id)["status"] == "succeeded"
    assert gateway.send_request("/v1/requests/erase", json.dumps({"patient_id": "ERASED"})).status == 200
    assert list_lost_requests(gateway) == {}
    gateway.cluster.send_signal([SERVER], signal.SIGSTOP)
    pending_id = submit_scan(gateway)
    gateway.cluster.kill_node("gateway0")
    gateway.cluster.send_signal([SERVER], signal.SIGCONT)
    restore_snapshot(includes_watermark=True)
    if is_declared:
        run_spool_command(gateway, "mark-restored")
    for _ in range(2):
        gateway.cluster.restart_node("gateway0")
        assert list_lost_requests(gateway) == dict.fromkeys(succeeded_ids, "succeeded") | {pending_id: "pending"}
        assert (
            list(list_lost_requests(gateway, f"?after={min(pending_id, *succeeded_ids)}"))
            == sorted([pending_id, *succeeded_ids])[1:]
        )
        assert [read_status(gateway, request_id) for request_id in [pending_id, succeeded_ids[0], erased_id]] == [
            410,
            410,
            404,
        ]
        assert gateway.wait_for_result(kept_id)["status"] == "succeeded"
        gateway.cluster.kill_node("gateway0")


def test_request_that_release_0_3_0_confirmed_after_the_backup_answers_410(twinfer_binary, tmp_path):
    def is_logged():
        with contextlib.closing(sqlite3.connect(f"{gateway.tombstone_file}.requests", timeout=60)) as log:
            return log.execute("SELECT 1 FROM entries WHERE id = ?", [bytes.fromhex(request_id)]).fetchone()

    release = Program(get_release_binary("0.3.0"))
    with Cluster(release, tmp_path / "cluster").run_nodes("--dealers", 2, "--gateways", 1) as cluster:
        cluster.publish_model(compile_linear_model(release.run_process, tmp_path, "chest"))
        cluster.database_url, gateway = None, Gateway(cluster)
        gateway.scan = write_scans(tmp_path / "scans", 1) / "000.png"
        restore_snapshot = back_up_spool(gateway)
        gateway.wait_for_result(request_id := submit_scan(gateway))
        cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        gateway.cluster = Cluster(Program(twinfer_binary), cluster.directory)
        gateway.cluster.restart_node("gateway0")
        wait_until(is_logged, 60)
        cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        restore_snapshot(includes_watermark=True)
        run_spool_command(gateway, "mark-restored")
        gateway.cluster.restart_node("gateway0")
        assert (read_status(gateway, request_id), list_lost_requests(gateway)) == (410, {request_id: "succeeded"})


def test_restored_pending_request_keeps_its_failure(gateway):
    gateway.cluster.kill_node(SERVER)
    request_id = submit_scan(gateway, "?priority=backfill")
    gateway.cluster.kill_node("gateway0")
    restore_snapshot = take_snapshot(gateway)
    with run_unready_gateway(gateway):
        assert gateway.wait_for_result(request_id)["status"] == "failed"
    restore_snapshot(includes_watermark=True)
    run_spool_command(gateway, "mark-restored")
    gateway.cluster.restart_nodes([SERVER, "gateway0"])
    assert gateway.wait_for_result(request_id)["status"] == "failed"


def test_expired_request_is_not_lost_after_the_retention_is_raised(gateway):
    original_text = gateway.config_file.read_text()
    gateway.cluster.kill_node("gateway0")
    gateway.config_file.write_text(f"result_retention_hours = 0.0003\n{original_text}")
    gateway.cluster.restart_node("gateway0")
    request_id = submit_scan(gateway)
    wait_until(lambda: read_status(gateway, request_id) == 404, 60)
    gateway.cluster.kill_node("gateway0")
    gateway.config_file.write_text(original_text)
    gateway.cluster.restart_node("gateway0")
    assert (read_status(gateway, request_id), list_lost_requests(gateway)) == (404, {})


def test_gateway_confirms_no_scan_while_its_request_log_cannot_be_written(gateway):
    request_id = submit_scan(gateway)
    gateway.wait_for_result(request_id)
    with contextlib.closing(sqlite3.connect(f"{gateway.tombstone_file}.requests", timeout=60)) as database:
        database.execute("BEGIN IMMEDIATE")
        response = gateway.submit_scan(gateway.scan)
        assert (response.status, b"request log" in response.body) == (503, True)
        wait_until(lambda: gateway.send_request("/v2/health/ready").status == 503, 60)
        assert read_status(gateway, request_id) == "succeeded"
    wait_until(lambda: gateway.submit_scan(gateway.scan).status == 202, 60)


def test_stall_of_the_tombstone_file_and_the_request_log_stops_no_confirmed_scan(gateway, tmp_path):
    (directory := tmp_path / "volume/data").mkdir(parents=True)
    set_tombstone_file(gateway, directory / "tombstones")
    restart_with_library(gateway, "disk_fault_shim")
    gateway.wait_for_result(erased_id := submit_scan(gateway, patient_id="ERASED"))
    gateway.cluster.send_signal([SERVER], signal.SIGSTOP)
    request_ids = [submit_scan(gateway) for _ in range(3)]
    (fault_file := tmp_path / "volume/disk_fault").write_text("stalled")
    try:
        erasure = gateway.send_request("/v1/requests/erase", json.dumps({"patient_id": "ERASED"}))
        assert (erasure.status, b"tombstone_file" in erasure.body) == (503, True)
        upload = gateway.submit_scan(gateway.scan)
        assert (upload.status, b"request log" in upload.body) == (503, True)
        wait_until(lambda: "request log" in gateway.send_request("/v2/health/ready").body.decode(), 60)
        gateway.cluster.send_signal([SERVER], signal.SIGCONT)
        assert [gateway.wait_for_result(request_id)["status"] for request_id in request_ids] == ["succeeded"] * 3
    finally:
        fault_file.unlink()
        gateway.cluster.send_signal([SERVER], signal.SIGCONT)
    wait_until(lambda: is_ready(gateway), 60)
    gateway.run_requests_command("erase", "--patient-id", "ERASED")
    assert read_status(gateway, erased_id) == 404
    assert gateway.wait_for_result(submit_scan(gateway))["status"] == "succeeded"
