"""Nodes that restart with an earlier state or smaller limits than the rest of their cluster."""

import json
import os
import shutil
import signal
import time

import numpy as np
import pytest
from conftest import edit_file, parse_json_lines, wait_until
from gateway_client import Gateway
from harness.cluster import get_server_names
from local_organisations import add_vendor
from onnx import TensorProto, helper, numpy_helper
from small_models import LOGIT_COUNT, compile_graph, compile_linear_model, write_scans
from test_gateway_resends import take_snapshot

NAME_CACHE_TIMEOUT_S = 2


@pytest.fixture(scope="module")
def models(run_twinfer, tmp_path_factory):
    directory = tmp_path_factory.mktemp("models")
    return [compile_linear_model(run_twinfer, directory, "chest", seed=seed) for seed in range(2)]


@pytest.fixture
def scan(tmp_path):
    return next(write_scans(tmp_path / "scans", 1).iterdir())


def run_command(cluster, *arguments, check=True):
    return cluster.run_twinfer(*arguments, "--cluster", cluster.file, check=check)


def publish_version(cluster, model, *flags):
    result = run_command(cluster, "model", "publish", model, "--new-version", "--activate", "--json", *flags)
    return json.loads(result.stdout)["model_version"]


def get_model_directory(cluster, server_name):
    return cluster.get_node_directory(server_name) / "data/models"


def transfer_name(cluster, model):
    """Returns the new owner's flags and version."""
    flags = add_vendor(cluster, "successor")
    edit_file(cluster.file, "name = 'successor'\n", r"\g<0>model_names = ['chest']\n")
    cluster.run_command("reload")
    return flags, publish_version(cluster, model, *flags)


def remove_assignment(cluster):
    edit_file(cluster.file, r"model_names = .*\n", "")
    cluster.run_command("reload")


def restore_pair_after_transfer(cluster, models, backup_directory, *, is_recorded):
    """Restores pair 1 to the former owner's state. Returns the new owner's version, which only hospital0 may use.

    Without `is_recorded`, pair 0 has no record of the assignment, as after a transfer under release 0.3.0.
    """
    server_names = get_server_names(1)
    publish_version(cluster, models[0])
    for name in server_names:
        shutil.copytree(get_model_directory(cluster, name), backup_directory / name)
    flags, version = transfer_name(cluster, models[1])
    run_command(cluster, "model", "restrict", "chest", "--hospitals", "hospital0", *flags)
    remove_assignment(cluster)
    cluster.stop_nodes(server_names, signal.SIGTERM)
    for name in server_names:
        shutil.rmtree(get_model_directory(cluster, name))
        shutil.copytree(backup_directory / name, get_model_directory(cluster, name))
    if not is_recorded:
        cluster.stop_nodes(get_server_names(0), signal.SIGTERM)
        for name in get_server_names(0):
            (get_model_directory(cluster, name) / "chest.owner").write_text("successor")
        cluster.restart_nodes(get_server_names(0))
    cluster.restart_nodes(server_names)
    return version


def infer_scan(cluster, scan, hospital, *flags):
    prefix = cluster.directory / "credentials" / hospital
    credentials = ["--certificate", f"{prefix}.crt", "--private-key", f"{prefix}.key"]
    return run_command(cluster, "infer", scan, "--model", "chest", "--json", *credentials, *flags, check=False)


def infer_version(cluster, scan, *flags):
    """Returns the version of hospital0's result."""
    line = json.loads(infer_scan(cluster, scan, "hospital0", "--deadline-s", 60, *flags).stdout)
    assert line["status"] == "succeeded", line
    return line["model_version"]


def test_a_restored_pair_copies_no_share_of_an_owner_that_it_rejects(start_cluster, models, scan, tmp_path):
    with start_cluster(pairs=2, dealers=2, round_trip_ms=0) as cluster:
        version = restore_pair_after_transfer(cluster, models, tmp_path, is_recorded=False)

        # A round rejects the new owner's 2 or 3 records before it copies shares, so 4 rejections imply a whole round.
        def count_rejections(name):
            return (cluster.get_node_directory(name) / "log").read_text().count("ignoring a lifecycle record of")

        wait_until(lambda: all(count_rejections(name) > 3 for name in get_server_names(1)), 120)
        paths = [get_model_directory(cluster, name) / f"{version}.share" for name in get_server_names(1)]
        assert not any(path.exists() for path in paths)
        assert infer_scan(cluster, scan, "hospital1", "--version", version, "--deadline-s", 5).returncode != 0
        assert run_command(cluster, "status", check=False).returncode == 1

        edit_file(cluster.file, "name = 'successor'\n", r"\g<0>model_names = ['chest']\n")
        cluster.run_command("reload")
        wait_until(lambda: all(path.exists() for path in paths), 120)
        assert infer_scan(cluster, scan, "hospital1", "--version", version, "--deadline-s", 5).returncode != 0


def test_a_restored_pair_adopts_the_new_owner(start_cluster, models, scan, tmp_path):
    with start_cluster(pairs=2, dealers=2, round_trip_ms=0) as cluster:
        version = restore_pair_after_transfer(cluster, models, tmp_path, is_recorded=True)
        paths = [get_model_directory(cluster, name) / f"{version}.share" for name in get_server_names(1)]
        wait_until(lambda: all(path.exists() for path in paths), 120)
        assert b"successor" in (get_model_directory(cluster, "pair1-party0") / "chest.owner").read_bytes()
        cluster.stop_nodes(get_server_names(0), signal.SIGTERM)
        assert infer_version(cluster, scan) == version
        assert infer_scan(cluster, scan, "hospital1", "--deadline-s", 5).returncode != 0


def test_a_gateway_shows_restored_servers_that_they_lack_a_restriction(start_cluster, models, scan, tmp_path):
    with start_cluster(dealers=2, gateways=1, round_trip_ms=0) as cluster:
        gateway = Gateway(cluster)
        server_names = get_server_names(0)
        publish_version(cluster, models[0])
        for name in server_names:
            shutil.copytree(get_model_directory(cluster, name), tmp_path / name)
        version = publish_version(cluster, models[1])
        run_command(cluster, "model", "restrict", "chest", "--hospitals", "hospital0")
        assert gateway.send_request("/v1/models/chest/infer", scan.read_bytes()).json["model_version"] == version
        gateway.wait_for_stored_document("chest.claim")
        cluster.stop_nodes(["gateway0", *server_names], signal.SIGTERM)
        for name in server_names:
            shutil.rmtree(get_model_directory(cluster, name))
            shutil.copytree(tmp_path / name, get_model_directory(cluster, name))
        cluster.restart_nodes([*server_names, "gateway0"])
        wait_until(lambda: "lost its last restriction" in run_command(cluster, "model", "list").stderr, 60)
        run_command(cluster, "model", "publish", models[1])
        assert infer_scan(cluster, scan, "hospital1", "--version", version, "--deadline-s", 5).returncode != 0

        run_command(cluster, "model", "restrict", "chest", "--hospitals", "hospital0")
        assert infer_version(cluster, scan) == version
        denial = infer_scan(cluster, scan, "hospital1")
        assert "does not allow hospital" in denial.stdout + denial.stderr


def test_a_scan_of_an_outage_gets_the_version_that_the_gateway_has_missed(
    start_cluster_on_each_spool, models, scan, run_twinfer
):
    with start_cluster_on_each_spool(dealers=2, gateways=1, round_trip_ms=0) as cluster:
        gateway = Gateway(cluster)
        former_version = publish_version(cluster, models[0])
        assert gateway.send_request("/v1/models/chest/infer", scan.read_bytes()).json["model_version"] == former_version
        gateway_pid = cluster.read_processes()["gateway0"]["pid"]
        os.kill(gateway_pid, signal.SIGSTOP)
        try:
            cluster.stop_nodes(get_server_names(0), signal.SIGKILL)  # No later answer waits in the gateway's sockets.
            cluster.restart_nodes(get_server_names(0))
            version = publish_version(cluster, models[1])
            cluster.stop_nodes(get_server_names(0), signal.SIGKILL)
        finally:
            os.kill(gateway_pid, signal.SIGCONT)
        time.sleep(NAME_CACHE_TIMEOUT_S)
        confirmation = gateway.submit_scan(scan).json
        assert (confirmation["status"], confirmation["model_version"]) == ("pending", None)
        cluster.restart_nodes(get_server_names(0))
        result = gateway.wait_for_result(confirmation["request_id"])
        expected_logits = json.loads(run_twinfer("reference", models[1], scan, "--json").stdout)["logits_fixed_point"]
        assert (result["model_version"], result["logits_fixed_point"]) == (version, expected_logits)


class ReboundRequestError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=ReboundRequestError, reason="the request log has no version")
def test_restored_request_keeps_the_version_that_a_client_has_seen(start_cluster, models, scan):
    with start_cluster(dealers=2, gateways=1, round_trip_ms=0) as cluster:
        gateway = Gateway(cluster)
        former_version = publish_version(cluster, models[0])
        assert gateway.send_request("/v1/models/chest/infer", scan.read_bytes()).json["model_version"] == former_version
        cluster.stop_nodes([*get_server_names(0), *cluster.get_dealer_names()], signal.SIGKILL)

        def submit_unbound_scan():
            time.sleep(NAME_CACHE_TIMEOUT_S)
            confirmation = gateway.submit_scan(scan).json
            return confirmation["model_version"] is None and confirmation["request_id"]

        request_id = wait_until(submit_unbound_scan, 120)
        cluster.kill_node("gateway0")
        cluster.database_url = None
        restore_snapshot = take_snapshot(gateway)
        cluster.restart_nodes([*get_server_names(0), "gateway0"])
        wait_until(
            lambda: gateway.send_request(f"/v1/requests/{request_id}").json["model_version"] == former_version, 120
        )
        cluster.kill_node("gateway0")
        cluster.restart_nodes(cluster.get_dealer_names())
        version = publish_version(cluster, models[1])
        restore_snapshot(includes_watermark=False)
        cluster.restart_node("gateway0")
        result = gateway.wait_for_result(request_id)
    if result["model_version"] == version:
        raise ReboundRequestError
    assert result["model_version"] == former_version


def test_a_restarted_gateway_keeps_the_new_owner(start_cluster, models, scan):
    with start_cluster(dealers=2, gateways=1, round_trip_ms=0) as cluster:
        gateway = Gateway(cluster)

        def wait_for_version(version):
            def get_served_version():
                return gateway.send_request("/v1/models/chest/infer", scan.read_bytes()).json.get("model_version")

            wait_until(lambda: get_served_version() == version, 60)

        # The key of this version's retirement must sort before that of the activation.
        while not (retired_version := publish_version(cluster, models[0]))[0].isdigit():
            pass
        former_version = publish_version(cluster, models[0])
        run_command(cluster, "model", "retire", retired_version, "--force")
        wait_for_version(former_version)
        gateway.wait_for_stored_document(f"{retired_version}.retirement")
        flags, version = transfer_name(cluster, models[1])
        while version < "b":  # The key of its retirement must sort after that of the activation.
            version = publish_version(cluster, models[1], *flags)
        wait_for_version(version)
        # A later record of the new owner shows that the spool has its activation.
        later_version = publish_version(cluster, models[1], *flags)
        run_command(cluster, "model", "retire", version, "--force", *flags)
        gateway.wait_for_stored_document(f"{version}.retirement")
        remove_assignment(cluster)
        cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        cluster.restart_node("gateway0")
        wait_for_version(later_version)


def test_publication_restores_each_lost_version_of_the_file(start_cluster, models, scan):
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        versions = [publish_version(cluster, models[0]) for _ in range(3)]
        run_command(cluster, "model", "activate", versions[0])
        cluster.kill_node("pair0-party1")
        shutil.rmtree(get_model_directory(cluster, "pair0-party1"))
        cluster.restart_node("pair0-party1")
        run_command(cluster, "model", "publish", models[0])
        for flags, version in [((), versions[0]), (("--version", versions[1]), versions[1])]:
            assert infer_version(cluster, scan, *flags) == version


def test_publication_restores_no_version_that_a_former_owner_has_retired(start_cluster, models, scan):
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        retired_version = publish_version(cluster, models[0])
        flags = add_vendor(cluster, "successor")
        version = publish_version(cluster, models[0])
        run_command(cluster, "model", "retire", retired_version)
        edit_file(cluster.file, "name = 'successor'\n", r"\g<0>model_names = ['chest']\n")
        cluster.run_command("reload")
        run_command(cluster, "model", "activate", version, *flags)
        cluster.kill_node("pair0-party1")
        shutil.rmtree(get_model_directory(cluster, "pair0-party1"))
        cluster.restart_node("pair0-party1")
        assert retired_version not in run_command(cluster, "model", "publish", models[0], *flags).stderr
        assert infer_version(cluster, scan) == version


def test_status_fails_if_no_server_has_the_active_share(start_cluster, models):
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        version = publish_version(cluster, models[0])
        server_names = get_server_names(0)
        cluster.stop_nodes(server_names, signal.SIGTERM)
        for name in server_names:
            (get_model_directory(cluster, name) / f"{version}.share").unlink()
        cluster.restart_nodes(server_names)
        wait_until(lambda: "share of an active version" in run_command(cluster, "status", check=False).stderr, 30)


def test_another_pair_takes_the_scans_that_exceed_a_servers_memory_limit(start_cluster, run_twinfer, tmp_path):
    graph = helper.make_graph(
        [
            helper.make_node("AveragePool", ["image"], ["pooled"], kernel_shape=[32, 32], strides=[32, 32]),
            helper.make_node("Flatten", ["pooled"], ["flat"]),
            helper.make_node("Gemm", ["flat", "weights"], ["logits"]),
        ],
        "chest",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, 512, 512])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, LOGIT_COUNT])],
        [numpy_helper.from_array(np.full((256, LOGIT_COUNT), 0.01, np.float32), "weights")],
    )
    model = compile_graph(run_twinfer, tmp_path, graph, 0)
    scans = write_scans(tmp_path / "scans", 24)
    with start_cluster(pairs=2, dealers=2, round_trip_ms=0) as cluster:
        publish_version(cluster, model)
        cluster.stop_nodes(["pair1-party1"], signal.SIGTERM)
        (node_file,) = cluster.get_node_directory("pair1-party1").glob("*.toml")
        lines = [line for line in node_file.read_text().splitlines() if not line.startswith("memory_limit_mib")]
        node_file.write_text("\n".join(["memory_limit_mib = 30", *lines]))
        cluster.restart_node("pair1-party1")
        result = run_command(cluster, "infer", scans, "--model", "chest", "--concurrency", 4, "--json", check=False)
        assert [line.get("error") for line in parse_json_lines(result.stdout)] == [None] * 24
