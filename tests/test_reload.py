"""Reloading the cluster file and the credentials, under load."""

import contextlib
import fcntl
import json
import os
import re
import signal
import socket
import subprocess
import time

import pytest
from conftest import edit_file, wait_until
from harness.cluster import get_server_names
from small_models import compile_linear_model, write_scans

SUCCEEDED = "twinfer_succeeded_attempts_total"
SUPPLIED = "twinfer_dealer_completed_bundles_total"


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return compile_linear_model(run_twinfer, tmp_path_factory.mktemp("model"), "linear")


@pytest.fixture
def cluster(start_cluster, run_twinfer, model):
    with start_cluster(dealers=2, pairs=2, round_trip_ms=4) as running_cluster:
        running_cluster.publish_model(model)
        yield running_cluster


@pytest.fixture
def run_load(twinfer_binary, cluster, model, tmp_path):
    """`with run_load() as process:` fails unless every request succeeds with the reference's result.

    The load lasts as long as the block: a client avoids a pair for up to 20 s after one slow scan.
    """

    @contextlib.contextmanager
    def run_process(cluster_file=cluster.file):
        command = [twinfer_binary, "load", "--cluster", cluster_file, "--scans", write_scans(tmp_path / "scans", 4)]
        command += ["--verify", model, "--model", "linear", "--rate", "30", "--duration-s", "900", "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            assert "submitting" in process.stderr.readline()
            try:
                yield process
                wait_for_increase(cluster, "pair0-party0", SUCCEEDED, 30)
            finally:
                process.send_signal(signal.SIGINT)
                output, errors = process.communicate()
        assert process.returncode == 0, errors
        assert json.loads(output)["succeeded_count"] == json.loads(output)["submitted_count"] >= 30

    return run_process


def wait_for_increase(cluster, node_name, metric_name, amount=5):
    initial_value = cluster.get_metric(node_name, metric_name)
    wait_until(lambda: cluster.get_metric(node_name, metric_name) >= initial_value + amount)


def query_status(run_twinfer, cluster):
    result = run_twinfer("status", "--cluster", cluster.file, "--json", check=False)
    return {node["name"]: node for node in json.loads(result.stdout)["nodes"]}


def test_dealers_are_added_drained_and_removed_without_a_failure(cluster, run_load):
    with run_load():
        assert cluster.run_command("add-dealer").stdout == "dealer2\n"
        edit_file(cluster.file, r"name = 'dealer0'", r"\g<0>\ndraining = true")
        edit_file(cluster.file, r"name = 'dealer1'", r"\g<0>\ndraining = true")
        cluster.run_command("reload")
        wait_for_increase(cluster, "dealer2", SUPPLIED)
        wait_until(lambda: cluster.get_metric("dealer0", "twinfer_dealer_pending_bundle_count") == 0)
        supplied_count = cluster.get_metric("dealer0", SUPPLIED)
        wait_for_increase(cluster, "dealer2", SUPPLIED)
        assert cluster.get_metric("dealer0", SUPPLIED) == supplied_count

        edit_file(cluster.file, r"\[\[dealers\]\][^\[]*'dealer0'[^\[]*", "")
        assert "dealer0 refused the reload" in cluster.run_command("reload", check=False).stderr
        wait_until(lambda: cluster.get_metric("dealer0", "twinfer_dealer_connected_server_count") == 0)
    assert cluster.get_metric("pair0-party0", "twinfer_sessions_total") == 1


def test_another_link_profile_needs_a_restart_of_the_servers_but_not_of_the_dealers(cluster, run_load):
    edit_file(cluster.file, r"round_trip_ms = .*", "round_trip_ms = 500")
    assert "refused the reload" in cluster.run_command("reload", check=False).stderr
    assert "a change of [link]" in (cluster.get_node_directory("pair0-party0") / "log").read_text()
    with run_load():
        names = ["pair0-party0", "pair0-party1"]
        cluster.stop_nodes(names, signal.SIGTERM)
        cluster.restart_nodes(names)
        for leader in ("pair0-party0", "pair1-party0"):
            wait_for_increase(cluster, leader, SUCCEEDED)


def test_a_reload_that_gives_a_server_another_partner_is_refused(cluster):
    text = re.sub(r"pair(\d)-party1", lambda match: f"pair{1 - int(match[1])}-party1", cluster.file.read_text())
    cluster.file.write_text(text)
    assert "partner needs a restart" in cluster.run_command("reload", check=False).stderr


def test_a_pair_drains_and_returns_without_a_failure(cluster, run_load, run_twinfer):
    with run_load():
        wait_for_increase(cluster, "pair1-party0", SUCCEEDED)
        edit_file(cluster.file, r"\nid = 1\n", r"\g<0>draining = true\n")
        cluster.run_command("reload")
        wait_until(lambda: query_status(run_twinfer, cluster)["pair1-party0"]["running_scan_count"] == 0)
        wait_for_increase(cluster, "pair0-party0", SUCCEEDED)
        succeeded_count = cluster.get_metric("pair1-party0", SUCCEEDED)
        wait_for_increase(cluster, "pair0-party0", SUCCEEDED, 20)
        assert cluster.get_metric("pair1-party0", SUCCEEDED) == succeeded_count
        assert "the pair is draining" in run_twinfer("status", "--cluster", cluster.file).stdout

        edit_file(cluster.file, "draining = true", "draining = false")
        cluster.run_command("reload")
        wait_for_increase(cluster, "pair1-party0", SUCCEEDED)


def test_an_interrupted_load_completes_a_slow_verification(twinfer_binary, cluster, model, tmp_path):
    command = [twinfer_binary, "load", "--cluster", cluster.file, "--scans", write_scans(tmp_path / "scans", 4)]
    command += ["--verify", model, "--model", "linear", "--rate", "30", "--duration-s", "900", "--json"]
    read_descriptor, write_descriptor = os.pipe()
    pipe_size = fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 1)
    with (
        open(read_descriptor) as errors,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=write_descriptor, text=True) as process,
    ):
        try:
            assert "submitting" in errors.readline()
            wait_for_increase(cluster, "pair0-party0", SUCCEEDED)
            # The pipe has space only for the next message, so the verification blocks on its own.
            next_message = "waiting for the submitted requests; another SIGINT ends the command\n"
            os.write(write_descriptor, b" " * (pipe_size - len(next_message)))
        finally:
            os.close(write_descriptor)
            process.send_signal(signal.SIGINT)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(2)
        assert "verifying" in errors.read()
        summary = json.load(process.stdout)
    assert process.returncode == 0
    assert summary["succeeded_count"] == summary["submitted_count"] >= 5


def test_a_running_client_uses_a_pair_that_a_reload_adds(cluster, run_load):
    client_file = cluster.directory / "client.toml"
    client_file.write_text(cluster.file.read_text())
    edit_file(client_file, r"(?s)\[\[pairs\]\]\nid = 1\n.*?(?=\n\[|\Z)", "")
    with run_load(client_file) as process:
        wait_for_increase(cluster, "pair0-party0", SUCCEEDED)
        assert cluster.get_metric("pair1-party0", SUCCEEDED) == 0
        client_file.write_text("pairs = ")
        process.send_signal(signal.SIGHUP)
        assert "reload refused" in process.stderr.readline()
        client_file.write_text(cluster.file.read_text())
        process.send_signal(signal.SIGHUP)
        wait_for_increase(cluster, "pair1-party0", SUCCEEDED)


@pytest.mark.parametrize(
    ("pattern", "replacement", "expected"),
    [
        (r"\nid = 1\n", r"\nid = 0\n", "key 'pairs[1].id': another pair has the id 0"),
        (r"(?s)\[\[pairs\]\].*", "[[pai", "cluster.toml:"),
        (r"region = 'party1'", "region = 'party0'", "moves it to another party or region"),
    ],
)
def test_a_bad_file_is_refused_and_the_previous_one_stays(cluster, run_twinfer, pattern, replacement, expected):
    original_text = cluster.file.read_text()
    edit_file(cluster.file, pattern, replacement)
    assert expected in cluster.run_command("reload", check=False).stderr
    cluster.file.write_text(original_text)
    dealer = query_status(run_twinfer, cluster)["dealer0"]
    assert dealer["ready"]
    assert dealer["state"].startswith("ready; refused its last reload")
    assert cluster.get_metric("dealer0", "twinfer_last_reload_refused") == 1


def test_a_revocation_ends_an_open_session_until_the_certificate_is_replaced(cluster, run_twinfer, tmp_path):
    directory = cluster.directory / "credentials"
    certificate = directory / "pair0-party1.crt"
    serial_number = json.loads(run_twinfer("certificate", "show", certificate, "--json").stdout)["serial_number"]
    edit_file(cluster.file, "name = 'operator1'", rf"\g<0>\nrevoked_serial_numbers = ['{serial_number.lower()}']")
    assert "revokes certificate" in cluster.run_command("reload", check=False).stderr
    wait_until(lambda: "revokes certificate" in query_status(run_twinfer, cluster)["pair0-party0"]["state"])
    assert cluster.get_metric("pair1-party0", "twinfer_sessions_total") == 1

    subject = ["--role", "server", "--name", "pair0-party1"]
    (directory / "pair0-party1.key").unlink()
    request = tmp_path / "request.csr"
    run_twinfer(
        "certificate", "request", *subject, "--private-key", directory / "pair0-party1.key", "--output", request
    )
    authority = ["--ca-certificate", directory / "operator1-ca.crt", "--ca-private-key", directory / "operator1-ca.key"]
    run_twinfer("certificate", "issue", request, *subject, *authority, "--output", certificate)
    cluster.run_command("reload")
    wait_until(lambda: all(node["ready"] for node in query_status(run_twinfer, cluster).values()))


def test_a_revocation_at_either_server_drops_the_dealers_pooled_bundles(cluster, run_twinfer):
    def count_bundles():
        return [cluster.get_metric(f"pair{pair}-party0", "twinfer_pool_bundle_count") for pair in (0, 1)]

    wait_until(lambda: all(count_bundles()))
    certificates = [cluster.directory / f"credentials/{name}.crt" for name in cluster.get_dealer_names()]
    outputs = [run_twinfer("certificate", "show", certificate, "--json").stdout for certificate in certificates]
    serial_numbers = [json.loads(output)["serial_number"] for output in outputs]
    edit_file(cluster.file, "name = 'dealer-operator'", rf"\g<0>\nrevoked_serial_numbers = {serial_numbers}")
    cluster.send_signal(["pair0-party0", "pair1-party1"], signal.SIGHUP)
    wait_until(lambda: not any(count_bundles()))


def test_the_port_of_a_stopped_node_stays_reserved_and_restart_waits_for_readiness(cluster, run_twinfer):
    port = int(query_status(run_twinfer, cluster)["pair0-party1"]["address"].split(":")[1])
    cluster.kill_node("pair0-party1")
    with socket.socket() as other_socket, pytest.raises(OSError, match="in use"):
        other_socket.bind(("127.0.0.1", port))
    cluster.restart_node("pair0-party1")
    assert cluster.get_node("pair0-party1")["ready"]


def test_config_reload_reports_a_refusal_that_config_check_cannot_predict(cluster, run_twinfer):
    arguments = ["dealer", cluster.directory / "nodes/dealer0/node.toml"]
    reload_command = ["config", "reload", *arguments, "--pid", cluster.get_node("dealer0")["pid"]]
    run_twinfer(*reload_command)
    assert cluster.get_metric("dealer0", "twinfer_reloads_total") == 1
    edit_file(cluster.file, "region = 'party1'", "region = 'party0'")
    run_twinfer("config", "check", *arguments)
    result = run_twinfer(*reload_command, check=False)
    assert result.returncode == 1
    assert "dealer0 refused the reload" in result.stderr


def test_config_reload_waits_for_a_stalled_node(cluster, twinfer_binary):
    node_file = cluster.directory / "nodes/dealer0/node.toml"
    command = [
        twinfer_binary,
        "config",
        "reload",
        "dealer",
        node_file,
        "--pid",
        str(cluster.get_node("dealer0")["pid"]),
    ]
    cluster.send_signal(["dealer0"], signal.SIGSTOP)
    with subprocess.Popen(command) as process:
        time.sleep(3)
        cluster.send_signal(["dealer0"], signal.SIGCONT)
    assert process.returncode == 0
    assert cluster.get_metric("dealer0", "twinfer_reloads_total") == 1


def test_a_node_shows_each_reload_that_config_reload_refuses(cluster, run_twinfer):
    node_file = cluster.directory / "nodes/dealer0/node.toml"
    reload_command = ["config", "reload", "dealer", node_file, "--pid", cluster.get_node("dealer0")["pid"]]
    assert run_twinfer(*reload_command[:3], f"{node_file}.absent", *reload_command[4:], check=False).returncode != 0
    run_twinfer(*reload_command)
    assert cluster.get_metric("dealer0", "twinfer_reloads_total") == 1
    for path, pattern, replacement, expected in [
        (cluster.file, "name = 'hospital0'", r"\g<0>\nrevoked_serial_numbers = [X]", "cluster.toml:"),
        (cluster.file, "name = 'hospital0'", r"\g<0>\nrevokd_serial_numbers = ['12']", "meant as a revocation"),
        (cluster.file, "name = 'hospital0'", r"\g<0>\nRevoked = ['12']", "meant as a revocation"),
        (cluster.file, r"\nid = 1\n", r"\g<0>revoked_serial_numbers = ['12']\n", "meant as a revocation"),
        (node_file, "^", "memory_limit = 1\n", "key 'memory_limit': is unknown"),
    ]:
        original_text = path.read_text()
        edit_file(path, pattern, replacement)
        assert expected in run_twinfer(*reload_command, check=False).stderr
        wait_until(lambda: cluster.get_metric("dealer0", "twinfer_last_reload_refused") == 1)
        path.write_text(original_text)
        assert expected in query_status(run_twinfer, cluster)["dealer0"]["reload_error"]
        run_twinfer(*reload_command)
        assert cluster.get_metric("dealer0", "twinfer_last_reload_refused") == 0


@pytest.mark.parametrize("prefix", ["", "@"])
def test_a_node_notifies_systemd_only_once_it_listens(cluster, twinfer_binary, tmp_path, prefix):
    command = [twinfer_binary, "dealer", "--config", cluster.directory / "nodes/dealer0/node.toml"]
    socket_name = f"{prefix}{tmp_path}/notify"
    environment = os.environ | {"NOTIFY_SOCKET": socket_name}
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(re.sub("^@", "\0", socket_name))
        assert b"cannot listen" in subprocess.run(command, env=environment, capture_output=True).stderr
        with pytest.raises(BlockingIOError):
            manager.recv(64, socket.MSG_DONTWAIT)

        cluster.kill_node("dealer0")
        with subprocess.Popen(command, env=environment) as process:
            try:
                manager.settimeout(30)
                assert manager.recv(64) == b"READY=1"
                assert cluster.get_metric("dealer0", "twinfer_ready") == 1
            finally:
                process.kill()


def add_revocation(cluster, organisation, name):
    output = cluster.run_twinfer("certificate", "show", cluster.directory / f"credentials/{name}.crt", "--json").stdout
    serial_number = json.loads(output)["serial_number"]
    edit_file(cluster.file, f"name = '{organisation}'", rf"\g<0>\nrevoked_serial_numbers = ['{serial_number}']")


def test_a_server_whose_certificate_is_revoked_applies_the_other_revocations(cluster, run_twinfer):
    former_file = cluster.directory / "former.toml"
    former_file.write_text(cluster.file.read_text())
    add_revocation(cluster, "monitor", "monitor")
    add_revocation(cluster, "operator0", "pair0-party0")
    cluster.send_signal([*get_server_names(0), *get_server_names(1)], signal.SIGHUP)
    command = ["usage", "--cluster", former_file, "--json"]
    wait_until(lambda: json.loads(run_twinfer(*command, check=False).stdout)["failed_server_count"] == 4)


def test_a_refused_reload_applies_the_added_revocations(cluster, run_twinfer, tmp_path):
    former_file = cluster.directory / "former.toml"
    former_file.write_text(cluster.file.read_text())
    prefix = cluster.directory / "credentials/hospital0"
    add_revocation(cluster, "hospital0", "hospital0")
    edit_file(cluster.file, r"round_trip_ms = .*", "round_trip_ms = 500")
    assert "refused the reload" in cluster.run_command("reload", check=False).stderr
    flags = ["--cluster", former_file, "--certificate", f"{prefix}.crt", "--private-key", f"{prefix}.key"]
    scans = write_scans(tmp_path / "scans", 1)
    assert run_twinfer("infer", scans, "--model", "linear", "--deadline-s", 5, *flags, check=False).returncode != 0
    prefix = prefix.with_name("hospital1")
    flags = ["--cluster", former_file, "--certificate", f"{prefix}.crt", "--private-key", f"{prefix}.key"]
    run_twinfer("infer", scans, "--model", "linear", *flags)
