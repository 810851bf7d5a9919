"""The vendor's commands during outages, on real processes."""

import fcntl
import json
import re
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
from harness.cluster import get_server_names
from harness.polling import wait_until
from onnx import TensorProto, helper, numpy_helper
from small_models import IMAGE_SIZE, LOGIT_COUNT, compile_graph, compile_linear_model

CLUSTER_FLAGS = {"pairs": 3, "dealers": 1, "round_trip_ms": 0, "bandwidth_mbit_s": 0}
MAJORITY_NAMES = get_server_names(0) + get_server_names(1)
MINORITY_NAMES = get_server_names(2)


@pytest.fixture
def models(run_twinfer, tmp_path):
    return [compile_linear_model(run_twinfer, tmp_path, "chest", seed=seed) for seed in (0, 1)]


def compile_wide_model(run_twinfer, directory, hidden_count):
    generator = np.random.default_rng(0)
    shapes = {"first": (IMAGE_SIZE**2, hidden_count), "second": (hidden_count, LOGIT_COUNT)}
    weights = {name: generator.uniform(-0.01, 0.01, shape).astype(np.float32) for name, shape in shapes.items()}
    graph = helper.make_graph(
        [
            helper.make_node("Flatten", ["image"], ["flat"]),
            helper.make_node("Gemm", ["flat", "first"], ["sum"]),
            helper.make_node("Relu", ["sum"], ["hidden"]),
            helper.make_node("Gemm", ["hidden", "second"], ["logits"]),
        ],
        "chest",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, IMAGE_SIZE, IMAGE_SIZE])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, LOGIT_COUNT])],
        [numpy_helper.from_array(values, name) for name, values in weights.items()],
    )
    return compile_graph(run_twinfer, directory, graph, hidden_count)


def run_model_command(cluster, *arguments, check=True):
    return cluster.run_twinfer("model", *arguments, "--cluster", cluster.file, check=check)


def list_active_versions(cluster):
    versions = json.loads(run_model_command(cluster, "list", "--json").stdout)["versions"]
    return [entry["model_version"] for entry in versions if entry["state"] == "active"]


def has_caught_up(cluster, model):
    """Only a server that has caught up takes a publication."""
    result = run_model_command(cluster, "publish", model, "--json", check=False)
    return result.returncode == 0 and json.loads(result.stdout)["failed_server_count"] == 0


def test_publication_with_activation_yields_to_a_change_during_its_upload(start_cluster, models):
    with start_cluster(dealers=1, round_trip_ms=0) as cluster, open(models[1]) as model_file:
        version = cluster.publish_model(models[0])
        fcntl.flock(model_file, fcntl.LOCK_EX)  # The command takes this lock after its first listing.
        command = cluster.program.build_command("model", "publish", models[1], "--activate", "--cluster", cluster.file)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as publication:
            try:
                wait_until(lambda: re.search(rf"-> FLOCK .* {publication.pid} ", Path("/proc/locks").read_text()))
                run_model_command(cluster, "activate", version)
            finally:
                fcntl.flock(model_file, fcntl.LOCK_UN)
            assert "another record supersedes" in publication.communicate()[1]
        assert (publication.returncode, list_active_versions(cluster)) == (1, [version])


def test_activation_on_a_stale_minority_yields_to_a_confirmed_retirement(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        old_version, new_version = map(cluster.publish_model, models)
        cluster.stop_nodes(MINORITY_NAMES, signal.SIGKILL)
        run_model_command(cluster, "retire", old_version)
        cluster.stop_nodes(MAJORITY_NAMES, signal.SIGKILL)
        cluster.restart_nodes(MINORITY_NAMES)
        run_model_command(cluster, "activate", old_version, check=False)
        cluster.restart_nodes(MAJORITY_NAMES)
        assert list_active_versions(cluster) == [new_version]


def test_later_of_two_activations_without_a_majority_stays(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        smaller_version, greater_version = sorted(map(cluster.publish_model, models))
        run_model_command(cluster, "activate", smaller_version)
        cluster.stop_nodes(MAJORITY_NAMES, signal.SIGKILL)
        assert "nothing is changed" in run_model_command(cluster, "activate", greater_version, check=False).stderr
        cluster.stop_nodes(MINORITY_NAMES, signal.SIGKILL)
        cluster.restart_nodes(get_server_names(1))
        run_model_command(cluster, "activate", smaller_version, check=False)
        cluster.restart_nodes(MINORITY_NAMES)
        assert list_active_versions(cluster) == [smaller_version]


def test_restriction_without_a_majority_yields_to_a_confirmed_renewal(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        cluster.publish_model(models[0])
        run_model_command(cluster, "restrict", "chest", "--hospitals", "hospital0")
        cluster.stop_nodes(MAJORITY_NAMES, signal.SIGKILL)
        run_model_command(cluster, "restrict", "chest", "--hospitals", "hospital0,hospital1", check=False)
        cluster.restart_nodes(MAJORITY_NAMES)
        wait_until(lambda: has_caught_up(cluster, models[0]))
        cluster.stop_nodes(MINORITY_NAMES, signal.SIGKILL)
        run_model_command(cluster, "renew-records")
        cluster.restart_nodes(MINORITY_NAMES)
        (entry,) = json.loads(run_model_command(cluster, "list", "--json").stdout)["versions"]
        assert entry["hospitals"] == ["hospital0"]


def test_outage_during_the_whole_preparation_confirms_no_activation(start_cluster, run_twinfer, tmp_path):
    wide_model = compile_wide_model(run_twinfer, tmp_path, 8192)
    with start_cluster(dealers=1, round_trip_ms=4, dealer_set="memory_limit_mib=16") as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "chest"))
        version = json.loads(run_model_command(cluster, "publish", wide_model, "--json").stdout)["model_version"]
        cluster.kill_node("pair0-shaper")
        assert run_model_command(cluster, "activate", version, check=False).returncode == 1
