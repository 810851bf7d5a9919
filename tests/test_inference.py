"""`twinfer infer` and `twinfer load` on local clusters."""

import json
import signal
import subprocess

import numpy as np
import onnxruntime
import pytest
from conftest import parse_json_lines, wait_until
from gateway_client import Gateway
from PIL import Image
from small_models import compile_linear_model, write_scans


def get_logits(results):
    return [(result["scan"], result["logits_fixed_point"]) for result in results]


def run_load(run_twinfer, cluster, scans, history, *arguments):
    """Returns the summary and the history."""
    result = run_twinfer(
        "load", "--cluster", cluster.file, "--scans", scans, "--history", history, "--json", *arguments
    )
    assert history.stat().st_mode & 0o077 == 0
    return json.loads(result.stdout), parse_json_lines(history.read_text())


@pytest.fixture(scope="module")
def scans(tmp_path_factory):
    return write_scans(tmp_path_factory.mktemp("input") / "scans", 50)


@pytest.fixture(scope="module")
def cluster(start_cluster):
    with start_cluster(pairs=2, has_default_pool=True) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def model(run_twinfer, cluster, tmp_path_factory):
    path = compile_linear_model(run_twinfer, tmp_path_factory.mktemp("model"), "linear")
    cluster.publish_model(path)
    return path


@pytest.mark.parametrize("command", ["infer", "reference", "inspect"])
def test_full_output_device_fails_the_command(twinfer_binary, cluster, model, scans, command):
    arguments = {
        "infer": ["infer", scans, "--cluster", cluster.file, "--model", "linear", "--priority", "backfill"],
        "reference": ["reference", model, scans],
        "inspect": ["model", "inspect", model],
    }[command]
    with open("/dev/full", "wb") as device:
        result = subprocess.run([twinfer_binary, *arguments], stdout=device, stderr=subprocess.PIPE, check=False)
    assert (result.returncode, b"cannot write to stdout" in result.stderr) == (1, True)


def test_skipped_entry_with_a_leading_dot_is_named(run_twinfer, model, tmp_path):
    write_scans(tmp_path / "AP chest", 1)
    write_scans(tmp_path / ".PA chest", 1)
    (tmp_path / ".DS_Store").write_text("metadata")
    result = run_twinfer("reference", model, tmp_path)
    assert (len(result.stdout.splitlines()), ".PA chest" in result.stderr, "DS_Store" in result.stderr) == (
        1,
        True,
        False,
    )


def test_infer_equals_reference_and_reports_a_bad_file(run_twinfer, cluster, model, scans, tmp_path):
    arguments = ["--cluster", cluster.file, "--model", "linear", "--json"]
    result = run_twinfer("infer", tmp_path / "missing.png", scans, *arguments, check=False)
    failure, *results = parse_json_lines(result.stdout)
    assert result.returncode == 1
    assert failure["status"] == "failed"
    assert "1 of 51 scans" in result.stderr
    assert get_logits(results) == get_logits(parse_json_lines(run_twinfer("reference", model, scans, "--json").stdout))
    assert len({result["request_id"] for result in results}) == 50


def test_infer_names_an_unknown_model(run_twinfer, cluster, scans):
    result = run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "absent", check=False)
    assert result.returncode == 1
    assert "absent" in result.stderr


@pytest.mark.needs_free_cores
def test_load_verifies_distinct_inputs_and_replays_its_history(run_twinfer, cluster, model, scans, tmp_path):
    arguments = ["--verify", model, "--model", "linear", "--rate", 20, "--duration-s", 4]
    summary, history = run_load(run_twinfer, cluster, scans, tmp_path / "first.jsonl", *arguments)
    assert summary["succeeded_count"] == summary["submitted_count"] == len(history) > 50
    assert summary["latency_p99_s"] >= summary["latency_p50_s"] > 0
    assert len({tuple(line["logits_fixed_point"]) for line in history}) == len(history)
    assert len({line["bundle_id"] for line in history}) == len(history)
    assert {line["pair"] for line in history} == {0, 1}

    trace = tmp_path / "trace.jsonl"
    trace.write_text('{"event": "start"}\nnot JSON\n' + "\r\n".join(map(json.dumps, reversed(history[:10]))))
    _, replay = run_load(run_twinfer, cluster, scans, tmp_path / "second.jsonl", "--verify", model, "--trace", trace)
    assert get_logits(replay) == get_logits(history[:10])


@pytest.mark.needs_free_cores
def test_load_sends_the_first_hospital_through_a_gateway(run_twinfer, start_cluster, scans, tmp_path):
    model = compile_linear_model(run_twinfer, tmp_path, "linear")
    arguments = ["--verify", model, "--model", "linear", "--rate", 20, "--duration-s", 4, "--deadline-s", 30]
    with start_cluster(gateways=1) as cluster:
        cluster.publish_model(model)
        gateway = Gateway(cluster)
        history_path = tmp_path / "history.jsonl"
        summary, history = run_load(run_twinfer, cluster, scans, history_path, *arguments, "--gateway-url", gateway.url)
        assert (summary["succeeded_count"], summary["mismatch_count"]) == (len(history), 0)
        assert len({tuple(line["logits_fixed_point"]) for line in history}) == len(history)
        assert {line["hospital"] == 0 for line in history} == {True, False}
        for line in history:
            status = gateway.send_request(f"/v1/requests/{line['request_id']}").status
            assert status == (200 if line["hospital"] == 0 else 404)


@pytest.mark.needs_free_cores
def test_load_survives_an_activation_and_a_server_crash(run_twinfer, start_cluster, scans, tmp_path):
    def count_results(*pairs):
        return sum(cluster.get_metric(f"pair{pair}-party0", "twinfer_succeeded_attempts_total") for pair in pairs)

    models = [compile_linear_model(run_twinfer, tmp_path, "linear", seed=seed) for seed in (1, 2)]
    with start_cluster(pairs=2) as cluster:
        versions = [cluster.publish_model(models[0])]
        flags = ["--cluster", cluster.file, "--model", "linear", "--json"]
        workload = ["--scans", scans, "--verify", *models, "--rate", 10, "--duration-s", 900]
        command = cluster.program.build_command("load", *flags, *workload, "--history", tmp_path / "history.jsonl")
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
            try:
                wait_until(lambda: count_results(0, 1) >= 30, 120)
                versions.append(cluster.publish_model(models[1]))
                cluster.kill_node("pair0-party1")
                expected_count = count_results(1) + 60
                wait_until(lambda: count_results(1) >= expected_count, 120)
            finally:
                load.send_signal(signal.SIGINT)
                output = load.communicate()[0]
        pinned = run_twinfer("infer", scans / "000.png", *flags, "--version", versions[0])
    assert load.returncode == 0, output
    summary, history = json.loads(output), parse_json_lines((tmp_path / "history.jsonl").read_text())
    assert summary["succeeded_count"] == summary["submitted_count"]
    assert [history[0]["model_version"], history[-1]["model_version"]] == versions
    assert json.loads(pinned.stdout)["model_version"] == versions[0]


def test_infer_finishes_a_backlog_that_outlasts_the_deadline(run_twinfer, start_cluster, scans, tmp_path):
    model = compile_linear_model(run_twinfer, tmp_path, "linear")
    with start_cluster(pairs=1, dealers=2, round_trip_ms=200, server_set="pool_bundle_count=1") as cluster:
        cluster.publish_model(model)
        arguments = ["--cluster", cluster.file, "--model", "linear", "--json", "--deadline-s", 5, "--concurrency", 50]
        results = parse_json_lines(run_twinfer("infer", scans, *arguments).stdout)
    assert get_logits(results) == get_logits(parse_json_lines(run_twinfer("reference", model, scans, "--json").stdout))
    assert max(result["latency_s"] for result in results) > 6


def test_resnet18_on_all_test_scans(run_twinfer, start_cluster, shared_data, tmp_path):
    onnx_path, scans, model = shared_data / "models/chest_resnet18.onnx", shared_data / "scans", tmp_path / "chest.twm"
    compile_arguments = ["--name", "chest", "--calibration", scans / "calibration", "--output-activation", "softmax"]
    run_twinfer("model", "compile", onnx_path, *compile_arguments, "--input-range", "0,1", "--output", model)
    with start_cluster(dealers=2) as cluster:
        cluster.publish_model(model)
        arguments = ["--cluster", cluster.file, "--model", "chest", "--json"]
        results = parse_json_lines(run_twinfer("infer", scans / "test", *arguments, timeout_s=1800).stdout)
    expected = parse_json_lines(run_twinfer("reference", model, scans / "test", "--json").stdout)
    assert len(results) == 310
    assert get_logits(results) == get_logits(expected)

    session = onnxruntime.InferenceSession(onnx_path)
    for result in results:
        pixels = np.asarray(Image.open(result["scan"]).convert("L"), np.float32)[None, None] / 255
        exponentials = np.exp(session.run(None, {"image": pixels})[0][0])
        assert list(result["scores"].values()) == pytest.approx(exponentials / exponentials.sum(), abs=0.01)
