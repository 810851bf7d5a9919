"""Servers find a flipped bit in F, and canaries find one in a scan's messages. A tap on the pair's link flips it."""

import contextlib
import os
import re
import shutil
import signal
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import parse_json_lines, parse_logits
from gateway_client import Gateway
from harness.cluster import get_server_names
from harness.faults.cluster import start_fault_cluster
from harness.loopback import fetch_text
from harness.metrics import select_samples
from harness.polling import wait_until
from small_models import compile_linear_model, write_scans

FAULTY_PAIR = 1
AT_ENTRY = 9


def test_the_flipped_scan_bit_changes_every_result_with_the_bundles_of_either_dealer(
    twinfer_binary, run_twinfer, tmp_path
):
    """The tests of canaries need a lasting fault, since a canary can miss an intermittent one."""
    model, scan = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 1) / "000.png"
    (expected_logits,) = parse_logits(run_twinfer("reference", model, scan, "--json").stdout)
    flags = ["--dealers", 2, "--round-trip-ms", 2]
    with start_fault_cluster(twinfer_binary, tmp_path / "cluster", model, 1, flags, tap_arguments=None) as cluster:
        cluster.stop_nodes(get_server_names(0), signal.SIGKILL)
        cluster.insert_tap(0, ["--flip-scan-bits"])
        cluster.restart_nodes(get_server_names(0))
        for index in range(1, 64):
            shutil.copy(scan, scan.with_stem(f"{index:03}"))
        output = run_twinfer("infer", scan.parent, "--cluster", cluster.file, "--model", "linear", "--json").stdout
        assert [logits != expected_logits for logits in parse_logits(output)] == [True] * 64


@pytest.mark.parametrize("shares_spool", [False, True])
def test_a_gateway_drops_a_pair_with_a_flipped_bit_until_a_person_readmits_it(
    request, twinfer_binary, run_twinfer, tmp_path, shares_spool
):
    model, scan = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 1) / "000.png"
    (expected_logits,) = parse_logits(run_twinfer("reference", model, scan, "--json").stdout)
    flags = ["--dealers", 2, "--gateways", 2, "--round-trip-ms", 2]
    if shares_spool:
        flags += ["--gateway-set", f"database_url={request.getfixturevalue('replicated_postgres').create_database()}"]
    with start_fault_cluster(twinfer_binary, tmp_path / "cluster", model, 3, flags, tap_arguments=None) as cluster:
        gateway, other_gateway = Gateway(cluster), Gateway(cluster, "gateway1")
        server_names = get_server_names(FAULTY_PAIR)
        node_files = [cluster.get_node_directory(name) / "node.toml" for name in server_names]
        original_texts = [path.read_text() for path in node_files]

        def count_wrong_results(scan_count):
            responses = [gateway.send_request("/v1/models/linear/infer", scan.read_bytes()) for _ in range(scan_count)]
            return sum(response.json["logits_fixed_point"] != expected_logits for response in responses)

        def count_attempts():
            return cluster.get_metric(server_names[0], "twinfer_accepted_attempts_total")

        def list_alert_series(name="gateway0"):
            samples = select_samples(fetch_text(cluster.get_page_url(name)), "twinfer_gateway_canary_verdict")
            return [(sample.labels, sample.value) for sample in samples]

        assert count_wrong_results(10) == 0
        cluster.stop_nodes(server_names, signal.SIGKILL)
        cluster.insert_tap(FAULTY_PAIR, ["--flip-scan-bits"])
        cluster.restart_nodes(server_names)
        wait_until(lambda: cluster.can_serve(FAULTY_PAIR))
        count_wrong_results(150)
        assert count_wrong_results(30) == 0

        (version,) = cluster.model_files
        verdicts = [{"pair_id": FAULTY_PAIR, "verdict": "dropped", "model_version": version}]
        wait_until(lambda: gateway.send_request("/v1/canaries").json == {"verdicts": verdicts})
        series = [({"pair": str(FAULTY_PAIR), "verdict": "dropped", "version": version}, 1)]
        wait_until(lambda: list_alert_series() == series)
        assert other_gateway.send_request("/v1/status").json["canary_verdicts"] == (verdicts if shares_spool else [])
        wait_until(lambda: list_alert_series("gateway1") == (series if shares_spool else []))
        wait_until(lambda: other_gateway.send_request("/v1/status").json["fleet_size"] == (2 if shares_spool else 3))

        # Neither a repair nor a restart readmits the pair.
        cluster.stop_nodes([*server_names, "gateway0"], signal.SIGKILL)
        for path, text in zip(node_files, original_texts, strict=True):
            path.write_text(text)
        cluster.restart_nodes([*server_names, "gateway0"])
        assert count_wrong_results(30) == 0
        assert count_attempts() == 0
        assert list_alert_series() == series

        assert gateway.send_request("/v1/canaries/0/readmit", b"").status == 404
        readmitting_gateway = other_gateway if shares_spool else gateway
        assert readmitting_gateway.send_request(f"/v1/canaries/{FAULTY_PAIR}/readmit", b"").status == 200
        wait_until(lambda: not list_alert_series() and not list_alert_series("gateway1"))
        wait_until(lambda: count_wrong_results(1) == 0 and count_attempts() >= 3)
        assert count_wrong_results(10) == 0
        assert gateway.send_request("/v1/canaries").json == {"verdicts": []}


@pytest.mark.parametrize("dealer_count", [1, 0])
def test_a_pair_with_a_flipped_bit_in_its_masked_weights_returns_no_result(
    twinfer_binary, run_twinfer, tmp_path, dealer_count
):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 4)
    flags = ["--dealers", dealer_count, "--round-trip-ms", 2]
    with start_fault_cluster(twinfer_binary, tmp_path / "cluster", model, 1, flags, tap_arguments=None) as cluster:
        cluster.stop_nodes(get_server_names(0), signal.SIGKILL)
        cluster.insert_tap(0, ["--flip-masked-weight-bit"])
        cluster.restart_nodes(get_server_names(0))
        arguments = ["--cluster", cluster.file, "--model", "linear", "--deadline-s", 4, "--json"]
        results = parse_json_lines(run_twinfer("infer", scans, *arguments, check=False).stdout)
        assert [result["status"] in ("failed", "refused") for result in results] == [True] * 4
        log = cluster.get_node_directory("pair0-party0") / "log"
        wait_until(lambda: "masked weights differ" in log.read_text())


def test_a_gateway_finds_a_single_pair_that_changed_during_its_restart(twinfer_binary, run_twinfer, tmp_path):
    model, scan = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 1) / "000.png"
    flags = ["--dealers", 1, "--gateways", 1, "--round-trip-ms", 2]
    with start_fault_cluster(twinfer_binary, tmp_path / "cluster", model, 1, flags, tap_arguments=None) as cluster:
        gateway, names = Gateway(cluster), [*get_server_names(0), "gateway0"]

        def classify_scan():
            return gateway.send_request("/v1/models/linear/infer", scan.read_bytes()).status == 200

        # A pair's second canary follows the result of its first.
        wait_until(lambda: classify_scan() and cluster.get_metric("gateway0", "twinfer_gateway_canaries_total") >= 2)
        gateway.wait_for_stored_document("canary baseline")
        cluster.stop_nodes(names, signal.SIGKILL)
        cluster.insert_tap(0, ["--flip-scan-bits"])
        cluster.restart_nodes(names)
        assert classify_scan()
        wait_until(lambda: gateway.send_request("/v1/canaries").json["verdicts"])


@pytest.mark.parametrize("is_faulty", [False, True])
def test_a_gateway_judges_a_single_pair_by_its_first_canary(twinfer_binary, run_twinfer, tmp_path, is_faulty):
    model, scan = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 1) / "000.png"
    flags = ["--dealers", 1, "--gateways", 1, "--round-trip-ms", 2]
    with start_fault_cluster(twinfer_binary, tmp_path / "cluster", model, 1, flags, tap_arguments=None) as cluster:
        gateway = Gateway(cluster)
        if is_faulty:
            cluster.stop_nodes(get_server_names(0), signal.SIGKILL)
            cluster.insert_tap(0, ["--flip-scan-bits"])
            cluster.restart_nodes(get_server_names(0))

        def count_canaries():
            return cluster.get_metric("gateway0", "twinfer_gateway_canaries_total")

        def classify_scan():
            return gateway.send_request("/v1/models/linear/infer", scan.read_bytes()).status == 200

        if is_faulty:
            assert classify_scan()
            wait_until(lambda: gateway.send_request("/v1/canaries").json["verdicts"])
        else:  # A pair's second canary follows the result of its first.
            wait_until(lambda: classify_scan() and count_canaries() >= 2)
            assert gateway.send_request("/v1/canaries").json["verdicts"] == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write the memory of an undumpable process")
def test_a_node_stops_after_a_bit_flip_in_its_machine_code(start_cluster):
    with start_cluster(dealers=1) as cluster:
        process = Path(f"/proc/{cluster.read_processes()['dealer0']['pid']}")
        auxiliary_vector = dict(struct.iter_unpack("QQ", (process / "auxv").read_bytes()))
        with (process / "mem").open("r+b", buffering=0) as memory:
            memory.seek(auxiliary_vector[AT_ENTRY])  # This code never runs again.
            value = memory.read(1)[0]
            memory.seek(-1, os.SEEK_CUR)
            memory.write(bytes([value ^ 1]))
        log = cluster.get_node_directory("dealer0") / "log"
        wait_until(lambda: "the executable has changed in memory" in log.read_text())


def test_a_gateway_drops_a_faulty_pair_during_the_backlog_of_a_retired_version(twinfer_binary, run_twinfer, tmp_path):
    models = [compile_linear_model(run_twinfer, tmp_path, "linear", seed=seed) for seed in (0, 1)]
    scan = write_scans(tmp_path / "scans", 1) / "000.png"
    flags = ["--dealers", 1, "--gateways", 1, "--round-trip-ms", 30]
    with start_fault_cluster(twinfer_binary, tmp_path / "cluster", models[0], 3, flags, tap_arguments=None) as cluster:
        gateway, (version,) = Gateway(cluster), cluster.model_files
        assert gateway.send_request("/v1/models/linear/infer", scan.read_bytes()).status == 200
        server_names = [name for pair in range(3) for name in get_server_names(pair)]
        cluster.stop_nodes(server_names, signal.SIGKILL)
        for _ in range(100):
            assert gateway.submit_scan(scan, model="linear").status == 202
        cluster.kill_node("gateway0")
        cluster.insert_tap(FAULTY_PAIR, ["--flip-scan-bits"])
        cluster.restart_nodes(server_names)
        run_twinfer("model", "publish", models[1], "--activate", "--cluster", cluster.file)
        run_twinfer("model", "retire", version, "--cluster", cluster.file)
        cluster.kill_node("dealer0")  # The backlog waits until the gateway has the retirement.
        cluster.restart_node("gateway0")
        wait_until(lambda: gateway.submit_scan(scan, f"?version={version}", model="linear").status == 404)
        cluster.restart_node("dealer0")
        verdicts = [{"pair_id": FAULTY_PAIR, "verdict": "dropped", "model_version": version}]
        wait_until(lambda: gateway.send_request("/v1/canaries").json == {"verdicts": verdicts})


def test_a_restored_spool_gives_a_dropped_pair_no_scan(twinfer_binary, run_twinfer, tmp_path):
    model, scan = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 1) / "000.png"
    (expected_logits,) = parse_logits(run_twinfer("reference", model, scan, "--json").stdout)
    flags = ["--dealers", 1, "--gateways", 1, "--round-trip-ms", 30]
    with start_fault_cluster(twinfer_binary, tmp_path / "cluster", model, 3, flags, tap_arguments=None) as cluster:
        gateway, (version,) = Gateway(cluster), cluster.model_files
        # The spool has no verdict, like a backup that precedes the fault.
        cluster.stop_nodes([*get_server_names(FAULTY_PAIR), "gateway0"], signal.SIGKILL)
        cluster.insert_tap(FAULTY_PAIR, ["--flip-scan-bits"])
        cluster.restart_nodes(get_server_names(FAULTY_PAIR))
        wait_until(lambda: cluster.can_serve(FAULTY_PAIR))
        run_twinfer("spool", "mark-restored", "--config", gateway.config_file)
        cluster.restart_node("gateway0")

        with ThreadPoolExecutor(32) as executor:
            responses = executor.map(gateway.send_request, ["/v1/models/linear/infer"] * 64, [scan.read_bytes()] * 64)
            assert [response.json["logits_fixed_point"] for response in responses] == [expected_logits] * 64
        verdicts = [{"pair_id": FAULTY_PAIR, "verdict": "dropped", "model_version": version}]
        wait_until(lambda: gateway.send_request("/v1/canaries").json == {"verdicts": verdicts})


def test_a_verdict_outlasts_a_restore_without_a_cache_directory(twinfer_binary, run_twinfer, tmp_path, monkeypatch):
    """The pair is right again after the restore, as with an intermittent fault, so no canary would drop it."""
    monkeypatch.delenv("CACHE_DIRECTORY", raising=False)
    model, scan = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 1) / "000.png"
    flags = ["--dealers", 1, "--gateways", 1, "--round-trip-ms", 2]
    with start_fault_cluster(twinfer_binary, tmp_path / "cluster", model, 3, flags, tap_arguments=None) as cluster:
        gateway, (version,) = Gateway(cluster), cluster.model_files
        server_names = get_server_names(FAULTY_PAIR)
        node_files = [cluster.get_node_directory(name) / "node.toml" for name in server_names]
        original_texts = [path.read_text() for path in node_files]
        cluster.stop_nodes([*server_names, "gateway0"], signal.SIGKILL)
        shutil.copytree(gateway.data_directory, tmp_path / "backup")
        cluster.insert_tap(FAULTY_PAIR, ["--flip-scan-bits"])
        cluster.restart_nodes([*server_names, "gateway0"])

        def has_stored_verdict():
            gateway.send_request("/v1/models/linear/infer", scan.read_bytes())
            return gateway.send_request("/v1/canaries").json == {"verdicts": verdicts}

        verdicts = [{"pair_id": FAULTY_PAIR, "verdict": "dropped", "model_version": version}]
        wait_until(has_stored_verdict, 120)
        cluster.stop_nodes([*server_names, "gateway0"], signal.SIGKILL)
        for path, text in zip(node_files, original_texts, strict=True):
            path.write_text(text)
        shutil.rmtree(gateway.data_directory)
        shutil.copytree(tmp_path / "backup", gateway.data_directory)
        cluster.restart_nodes([*server_names, "gateway0"])
        wait_until(
            lambda: FAULTY_PAIR in [item["pair_id"] for item in gateway.send_request("/v1/canaries").json["verdicts"]]
        )


def test_a_gateway_takes_no_verdict_from_its_working_directory(
    start_cluster, twinfer_binary, replicated_postgres, tmp_path, monkeypatch
):
    monkeypatch.delenv("CACHE_DIRECTORY", raising=False)
    (tmp_path / "canary.verdicts").write_text(f"0 0 dropped {'1' * 32}\n")
    database_setting = f"database_url={replicated_postgres.create_database()}"
    with start_cluster(dealers=1, gateways=1, gateway_set=database_setting) as cluster:
        gateway = Gateway(cluster)
        cluster.kill_node("gateway0")
        gateway.config_file.write_text(re.sub(r"(?m)^data_directory.*\n", "", gateway.config_file.read_text()))

        def read_status():
            with contextlib.suppress(OSError):
                return gateway.send_request("/v1/status").json
            return None

        with subprocess.Popen([twinfer_binary, "gateway", "--config", gateway.config_file], cwd=tmp_path) as process:
            try:
                wait_until(read_status)
                assert read_status()["fleet_size"] == 1
            finally:
                process.kill()
