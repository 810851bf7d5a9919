"""The gateway's promises while it, or the cluster behind it, fails."""

import collections
import contextlib
import http.client
import itertools
import os
import random
import signal
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until
from gateway_client import Gateway, compile_chest_model, compute_references, select_result
from harness.postgres import query_database
from small_models import compile_deep_model, compile_linear_model, write_scans

KILL_COUNT = 20
CLIENT_COUNT = 6


@pytest.fixture(scope="module")
def compiled(run_twinfer, tmp_path_factory):
    return compile_chest_model(run_twinfer, tmp_path_factory.mktemp("model"), 24)


@pytest.fixture(scope="module")
def references(run_twinfer, compiled):
    return compute_references(run_twinfer, *compiled)


def signal_node(cluster, name, signal_number=signal.SIGKILL):
    os.kill(cluster.get_node(name)["pid"], signal_number)
    wait_until(lambda: cluster.get_node(name)["pid"] is None)


class RecordingClients:
    """Clients that retry through crashes, and record everything that the gateway tells them."""

    def __init__(self, gateway, scans):
        self.gateway = gateway
        self.scans = scans
        self.is_stopping = threading.Event()
        self.accepted_scans = {}  # By request id.
        self.request_ids = collections.defaultdict(set)  # By idempotency key.
        self.answers = collections.defaultdict(list)  # By request id.
        self.interruption_count = 0

    def send_until_answered(self, path, body=None, headers=None):
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            try:
                response = self.gateway.send_request(path, body, headers)
                if response.status != 503 and "Content-Length" in response.headers:
                    assert response.status in (200, 202), response.body
                    if response.json["status"] != "pending":
                        self.answers[response.json["request_id"]].append(response.json)
                    return response.json
            except (OSError, http.client.HTTPException):
                self.interruption_count += 1
            time.sleep(0.02)
        raise AssertionError(f"{path} has no answer after 120 s")

    def submit_scan(self, endpoint, scan, key):
        headers = {"Idempotency-Key": key} if key else {}
        request = self.send_until_answered(f"/v1/models/chest/{endpoint}", scan.read_bytes(), headers)
        assert self.accepted_scans.setdefault(request["request_id"], scan) == scan
        if key:
            self.request_ids[key].add(request["request_id"])
        return request

    def run_client(self, client_index):
        generator = random.Random(client_index)
        for index in itertools.takewhile(lambda _: not self.is_stopping.is_set(), itertools.count()):
            scan, key = generator.choice(self.scans), f"{client_index}-{index}"
            self.submit_scan("requests?priority=backfill", generator.choice(self.scans), None)
            request = self.submit_scan(generator.choice(["requests", "infer"]), scan, key)
            while request["status"] == "pending":
                request = self.send_until_answered(f"/v1/requests/{request['request_id']}?wait_s=30")
            self.submit_scan("requests", scan, key)


def test_killing_the_gateway_under_load_loses_and_changes_nothing(
    run_twinfer, start_cluster_on_each_spool, compiled, references
):
    with start_cluster_on_each_spool(gateways=1, round_trip_ms=10) as cluster:
        cluster.publish_model(compiled[0])
        gateway = Gateway(cluster)
        clients = RecordingClients(gateway, list(references))
        generator = random.Random(1)
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            futures = [pool.submit(clients.run_client, index) for index in range(CLIENT_COUNT)]
            try:
                for _ in range(KILL_COUNT):
                    target_count = len(clients.accepted_scans) + generator.randint(1, 12)
                    wait_until(lambda count=target_count: len(clients.accepted_scans) >= count, 120)
                    time.sleep(generator.uniform(0, 0.5))
                    signal_node(cluster, "gateway0")
                    cluster.restart_node("gateway0")
            finally:
                clients.is_stopping.set()
            for future in futures:
                future.result()

        for request_id, scan in clients.accepted_scans.items():
            answer = gateway.wait_for_result(request_id)
            assert select_result(answer) == references[scan]
            assert all(earlier_answer == answer for earlier_answer in clients.answers[request_id])
        assert all(len(request_ids) == 1 for request_ids in clients.request_ids.values())
        assert clients.interruption_count >= KILL_COUNT
        log = (gateway.data_directory.parent / "log").read_text()
        assert log.count("resuming ") - log.count("resuming 0 ") >= KILL_COUNT // 2
        print(f"{len(clients.accepted_scans)} accepted requests")

        wait_until(lambda: cluster.get_metric("gateway0", "twinfer_gateway_pending_request_count") == 0, 120)
        signal_node(cluster, "gateway0", signal.SIGTERM)
        if cluster.database_url:
            assert query_database(cluster.database_url, "SELECT count(*) FROM inputs") == "0"
            return
        with contextlib.closing(sqlite3.connect(gateway.data_directory / "spool.sqlite")) as spool:
            assert spool.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
            assert spool.execute("SELECT count(*) FROM inputs").fetchall() == [(0,)]


def test_full_spool_refuses_and_accepted_requests_outlast_an_outage(
    run_twinfer, start_cluster_on_each_spool, compiled, references
):
    with start_cluster_on_each_spool(gateways=1, round_trip_ms=0, gateway_set="spool_limit_mib=1") as cluster:
        cluster.publish_model(compiled[0])
        gateway = Gateway(cluster)
        signal_node(cluster, "pair0-party1")
        wait_until(lambda: gateway.send_request("/v2/health/ready").status == 503)
        assert gateway.send_request("/v2/health/live").status == 200
        accepted_scans = {}
        for priority in ["backfill", "live"]:
            previous_count = len(accepted_scans)
            for scan in itertools.islice(itertools.cycle(references), 100):
                response = gateway.submit_scan(scan, f"?priority={priority}")
                if response.status != 202:
                    break
                accepted_scans[response.json["request_id"]] = scan
            assert (response.status, response.headers["Retry-After"]) == (507, "1")
            assert "the spool is full" in response.json["error"]
            assert len(accepted_scans) > previous_count
        cluster.restart_node("pair0-party1")
        for request_id, scan in accepted_scans.items():
            assert select_result(gateway.wait_for_result(request_id)) == references[scan]
        assert gateway.submit_scan(scan, "?priority=backfill").status == 202


def test_request_keeps_its_version_across_an_activation_and_a_restart(
    run_twinfer, start_cluster_on_each_spool, tmp_path
):
    old_model, new_model = (compile_linear_model(run_twinfer, tmp_path, "linear", seed=seed) for seed in (1, 2))
    scan = write_scans(tmp_path / "scans", 1) / "000.png"
    with start_cluster_on_each_spool(gateways=1, round_trip_ms=0) as cluster:
        old_version = cluster.publish_model(old_model)
        gateway = Gateway(cluster)
        signal_node(cluster, "pair0-party1")
        request_id = gateway.submit_scan(scan, model="linear", key="first").json["request_id"]
        signal_node(cluster, "gateway0")
        cluster.restart_node("pair0-party1")
        new_version = cluster.publish_model(new_model)
        cluster.restart_node("gateway0")
        assert gateway.submit_scan(scan, model="linear", key="first").json["request_id"] == request_id
        new_request_id = gateway.submit_scan(scan, model="linear").json["request_id"]
        for identifier, model, version in [
            (request_id, old_model, old_version),
            (new_request_id, new_model, new_version),
        ]:
            result = gateway.wait_for_result(identifier)
            assert result["model_version"] == version
            assert select_result(result) == compute_references(run_twinfer, model, [scan])[scan]


def test_scans_wait_while_the_servers_lack_the_active_share(
    run_twinfer, start_cluster_on_each_spool, compiled, references
):
    model, (scan, *_) = compiled
    with start_cluster_on_each_spool(gateways=1, round_trip_ms=0) as cluster, ThreadPoolExecutor() as executor:
        version = cluster.publish_model(model)
        signal_node(cluster, "gateway0")
        for name in ("pair0-party0", "pair0-party1"):
            signal_node(cluster, name)
            os.remove(f"{cluster.get_node(name)['data_directory']}/models/{version}.share")
            cluster.restart_node(name)
        cluster.restart_node("gateway0")
        gateway = Gateway(cluster)
        assert gateway.submit_scan(scan).status == 503
        submission = executor.submit(gateway.submit_scan, scan)
        with pytest.raises(TimeoutError):
            submission.result(timeout=1)
        cluster.publish_model(model)
        assert select_result(gateway.wait_for_result(submission.result().json["request_id"])) == references[scan]


def test_timeout_is_an_explicit_and_final_failure(run_twinfer, start_cluster_on_each_spool, compiled):
    model, (scan, *_) = compiled
    settings = ["live_timeout_s=2", "http.synchronous_timeout_s=0.2"]
    with start_cluster_on_each_spool(gateways=1, round_trip_ms=0, gateway_set=settings) as cluster:
        cluster.publish_model(model)
        gateway = Gateway(cluster)
        signal_node(cluster, "pair0-party1")
        response = gateway.send_request("/v1/models/chest/infer?priority=backfill", scan.read_bytes())
        assert (response.status, response.json["status"]) == (202, "pending")
        response = gateway.send_request("/v1/models/chest/infer", scan.read_bytes(), {"Idempotency-Key": "late"})
        failure = gateway.wait_for_result(response.json["request_id"])
        assert (failure["status"], "no result within 2 s" in failure["error"]) == ("failed", True)
        cluster.restart_node("pair0-party1")
        signal_node(cluster, "gateway0")
        cluster.restart_node("gateway0")
        response = gateway.send_request("/v1/models/chest/infer", scan.read_bytes(), {"Idempotency-Key": "late"})
        assert gateway.wait_for_result(response.json["request_id"])["request_id"] != failure["request_id"]
        assert gateway.wait_for_result(failure["request_id"]).items() >= failure.items()


def test_sigterm_answers_waiting_clients_and_refuses_new_ones(
    run_twinfer, start_cluster_on_each_spool, compiled, references
):
    model, scans = compiled
    with start_cluster_on_each_spool(gateways=1, round_trip_ms=200, gateway_set="drain_timeout_s=120") as cluster:
        cluster.publish_model(model)
        cluster.run_command("reload")
        gateway = Gateway(cluster)
        with ThreadPoolExecutor() as pool:
            futures = [pool.submit(gateway.send_request, "/v1/models/chest/infer", s.read_bytes()) for s in scans[:2]]
            wait_until(lambda: len(gateway.send_request("/v1/status").json["recent_requests"]) == 2)
            os.kill(cluster.get_node("gateway0")["pid"], signal.SIGTERM)
            wait_until(lambda: gateway.send_request("/v2/health/ready").status == 503)
            assert "shutting down" in gateway.submit_scan(scans[0]).json["error"]
            assert [select_result(future.result().json) for future in futures] == [references[s] for s in scans[:2]]
        wait_until(lambda: cluster.get_node("gateway0")["pid"] is None)


def retire_during_a_backlog(run_twinfer, cluster, directory, *retire_flags):
    """Returns the outcomes of scans that were accepted before the update."""
    old_model = compile_deep_model(run_twinfer, directory, "chest", 3)
    new_model = compile_linear_model(run_twinfer, directory, "chest", seed=1)
    scan = write_scans(directory / "scans", 1) / "000.png"
    old_version = cluster.publish_model(old_model)
    gateway = Gateway(cluster)
    request_ids = [gateway.submit_scan(scan, "?priority=backfill").json["request_id"] for _ in range(200)]
    cluster.publish_model(new_model)
    run_twinfer("model", "retire", old_version, "--cluster", cluster.file, *retire_flags)
    assert cluster.get_metric("gateway0", "twinfer_gateway_pending_request_count") > 50
    return [gateway.wait_for_result(request_id) for request_id in request_ids]


@pytest.mark.needs_free_cores
def test_retirement_during_a_backlog_fails_no_accepted_scan(run_twinfer, start_cluster_on_each_spool, tmp_path):
    with start_cluster_on_each_spool(gateways=1, dealers=2, round_trip_ms=150) as cluster:
        outcomes = retire_during_a_backlog(run_twinfer, cluster, tmp_path)
    assert {outcome["status"] for outcome in outcomes} == {"succeeded"}
    assert len({outcome["model_version"] for outcome in outcomes}) == 1


@pytest.mark.needs_free_cores
def test_forced_retirement_fails_accepted_scans_explicitly(run_twinfer, start_cluster_on_each_spool, tmp_path):
    with start_cluster_on_each_spool(gateways=1, dealers=2, round_trip_ms=150) as cluster:
        outcomes = retire_during_a_backlog(run_twinfer, cluster, tmp_path, "--force")
    assert (outcomes[-1]["status"], "retired" in outcomes[-1]["error"]) == ("failed", True)


def test_model_that_cannot_run_stops_no_other(run_twinfer, start_cluster_on_each_spool, tmp_path):
    broken_model, model = (compile_linear_model(run_twinfer, tmp_path, name) for name in ("broken", "chest"))
    scan = write_scans(tmp_path / "scans", 1) / "000.png"
    with start_cluster_on_each_spool(gateways=1, dealers=2, round_trip_ms=0) as cluster:
        version = cluster.publish_model(broken_model)
        cluster.publish_model(model)
        gateway = Gateway(cluster)
        assert gateway.send_request("/v2/models/broken").status == 200
        for name in ("pair0-party0", "pair0-party1"):
            signal_node(cluster, name)
            os.remove(f"{cluster.get_node(name)['data_directory']}/models/{version}.share")
            cluster.restart_node(name)
        for _ in range(100):
            assert gateway.submit_scan(scan, model="broken").status == 202
        for _ in range(20):
            assert gateway.send_request("/v1/models/chest/infer", scan.read_bytes()).status == 200
        assert cluster.get_metric("gateway0", "twinfer_gateway_pending_request_count") >= 100


def test_full_disk_keeps_the_gateway_unready(run_twinfer, twinfer_binary, start_cluster, tmp_path, monkeypatch):
    model, scan = compile_linear_model(run_twinfer, tmp_path, "chest"), write_scans(tmp_path / "scans", 1) / "000.png"
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        signal_node(cluster, "gateway0")
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(twinfer_binary.parent / "libdisk_fault_shim.so"))
            patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
            cluster.restart_node("gateway0")
        gateway = Gateway(cluster)
        result = gateway.wait_for_result(gateway.submit_scan(scan).json["request_id"])
        fault_file = gateway.data_directory.parent / "disk_fault"
        fault_file.write_text("full")
        assert gateway.submit_scan(scan).status == 503
        wait_until(lambda: gateway.send_request("/v2/health/ready").status == 503, 5)
        for index in range(40):  # In every third second, small writes succeed.
            fault_file.write_text("full" if index // 5 % 3 else "")
            assert gateway.send_request("/v2/health/ready").status == 503
            assert gateway.wait_for_result(result["request_id"]) == result
            time.sleep(0.2)
        fault_file.unlink()
        wait_until(lambda: gateway.send_request("/v2/health/ready").status == 200)
        assert gateway.submit_scan(scan).status == 202
