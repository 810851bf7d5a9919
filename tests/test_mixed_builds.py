"""Clusters with one node from a mutant build. CMakeLists.txt defines the mutants."""

import json
import subprocess

import numpy as np
import pytest
from conftest import parse_json_lines, parse_logits, wait_until
from gateway_client import compile_chest_model
from onnx import TensorProto, helper, numpy_helper
from small_models import IMAGE_SIZE, LOGIT_COUNT, compile_graph, write_scans


@pytest.fixture(scope="module")
def chest_model(run_twinfer, tmp_path_factory):
    return compile_chest_model(run_twinfer, tmp_path_factory.mktemp("chest"), 12)


@pytest.fixture
def replace_build(twinfer_binary):
    def restart_as_mutant(cluster, name, mutant):
        cluster.kill_node(name)
        command = [f"{twinfer_binary}_{mutant}", "cluster", "restart", "--directory", cluster.directory, "--node", name]
        subprocess.run(command, capture_output=True, check=False)
        assert cluster.get_node(name)["pid"] is not None

    return restart_as_mutant


def infer_scans(run_twinfer, cluster, model, scans, deadline_s):
    """Returns the number of results, after it has compared each with the reference."""
    flags = ["--cluster", cluster.file, "--model", "chest", "--deadline-s", deadline_s, "--json"]
    lines = parse_json_lines(run_twinfer("infer", *scans, *flags, check=False).stdout)
    results = {line["scan"]: line["logits_fixed_point"] for line in lines if line["status"] == "succeeded"}
    expected = parse_logits(run_twinfer("reference", model, *scans, "--json").stdout)
    assert results.items() <= dict(zip(map(str, scans), expected, strict=True)).items()
    return len(results)


def list_differing_nodes(run_twinfer, cluster):
    result = run_twinfer("status", "--cluster", cluster.file, "--json", check=False)
    names = [node["name"] for node in json.loads(result.stdout)["nodes"] if node["build_differs"]]
    assert not names or (result.returncode == 1 and f"the build of {', '.join(names)} computes" in result.stderr)
    return names


@pytest.mark.parametrize(
    ("mutant", "name", "pair_count", "dealer_count"),
    [
        ("reversed_digits", "dealer0", 1, 2),
        ("reversed_digits", "pair0-party0", 2, 2),
        ("reversed_digits", "pair0-party1", 1, 2),
        ("reversed_ot_digits", "pair0-party1", 1, 0),
    ],
)
def test_a_node_with_another_gate_gives_no_result_and_is_named(
    start_cluster, run_twinfer, replace_build, chest_model, mutant, name, pair_count, dealer_count
):
    model, scans = chest_model
    with start_cluster(pairs=pair_count, dealers=dealer_count, round_trip_ms=0) as cluster:
        assert list_differing_nodes(run_twinfer, cluster) == []
        replace_build(cluster, name, mutant)
        cluster.publish_model(model)
        has_spare = name.startswith("dealer") or pair_count > 1
        result_count = infer_scans(run_twinfer, cluster, model, scans, 60 if has_spare else 2)
        assert result_count == (len(scans) if has_spare else 0)
        assert list_differing_nodes(run_twinfer, cluster) == [name]


def compile_model_with_seven_rows(run_twinfer, directory):
    random = np.random.default_rng(0)
    weights = {"kernel": random.uniform(-1, 1, (2, 1, 4, 4)), "matrix": random.uniform(-0.1, 0.1, (98, LOGIT_COUNT))}
    graph = helper.make_graph(
        [
            helper.make_node("Conv", ["image", "kernel"], ["sum"], strides=[2, 2]),
            helper.make_node("Relu", ["sum"], ["rectified"]),
            helper.make_node("Flatten", ["rectified"], ["flat"]),
            helper.make_node("Gemm", ["flat", "matrix"], ["logits"]),
        ],
        "chest",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, IMAGE_SIZE, IMAGE_SIZE])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, LOGIT_COUNT])],
        [numpy_helper.from_array(values.astype(np.float32), name) for name, values in weights.items()],
    )
    return compile_graph(run_twinfer, directory, graph, 0)


@pytest.mark.parametrize(("name", "pair_count"), [("dealer0", 1), ("pair0-party1", 2)])
@pytest.mark.parametrize("mutant", ["rare_gate", "rare_kernel"])
def test_a_gate_that_differs_only_for_one_model_is_found_by_its_plan(
    start_cluster, run_twinfer, replace_build, tmp_path, name, pair_count, mutant
):
    model = compile_model_with_seven_rows(run_twinfer, tmp_path)
    scans = sorted(write_scans(tmp_path / "scans", 12).iterdir())
    with start_cluster(pairs=pair_count, dealers=2, round_trip_ms=0) as cluster:
        replace_build(cluster, name, mutant)
        assert list_differing_nodes(run_twinfer, cluster) == []
        cluster.publish_model(model)
        assert infer_scans(run_twinfer, cluster, model, scans, 60) == len(scans)
        assert wait_until(lambda: list_differing_nodes(run_twinfer, cluster)) == [name]


def test_the_audit_finds_a_dealer_that_repeats_its_seeds(start_cluster, run_twinfer, replace_build, chest_model):
    model, scans = chest_model
    with start_cluster(dealers=1, round_trip_ms=0) as cluster:
        replace_build(cluster, "dealer0", "constant_seed")
        cluster.publish_model(model)
        assert infer_scans(run_twinfer, cluster, model, scans, 60) == len(scans)
        result = run_twinfer("audit", "--directory", cluster.directory, check=False)
        assert "0 reused bundles, 0 reused weight masks, 0 refused reuses and 2 repeated seeds" in result.stderr


def test_the_audit_finds_a_generating_server_whose_random_source_repeats(
    start_cluster, run_twinfer, replace_build, chest_model
):
    model, scans = chest_model
    audit = ["audit", "--json", "--directory"]
    with start_cluster(dealers=0, round_trip_ms=0, server_set="pool_bundle_count=2") as cluster:
        cluster.publish_model(model)
        for expects_repetition in (False, True):
            replace_build(cluster, "pair0-party1", "fixed_random")
            assert infer_scans(run_twinfer, cluster, model, scans[:2], 60) == 2
            result = run_twinfer(*audit, cluster.directory, check=False)
            assert (json.loads(result.stdout)["repeated_seed_count"] > 0) == expects_repetition
            assert result.returncode == expects_repetition
