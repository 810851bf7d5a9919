"""Owners of names and sharings, revocations, stale pairs and retirements, on real processes."""

import json
import os
import re
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest
from conftest import edit_file, parse_logits, wait_until
from gateway_client import Gateway
from local_organisations import add_vendor, issue_certificate, revoke_certificate
from small_models import compile_linear_model, write_scans

SIGNATURE_MAGIC = b"twinfer signature 1\n"
CLUSTER_FLAGS = {"dealers": 2, "round_trip_ms": 0}


@pytest.fixture
def models(run_twinfer, tmp_path):
    """Two models with the name "linear" and different weights."""
    return [compile_linear_model(run_twinfer, tmp_path, "linear", seed=seed) for seed in (0, 1)]


@pytest.fixture
def scan(tmp_path):
    return write_scans(tmp_path / "scans", 1) / "000.png"


@pytest.fixture
def logits(run_twinfer, models, scan):
    """The reference result of each model."""
    return [parse_logits(run_twinfer("reference", model, scan, "--json").stdout)[0] for model in models]


def run_model_command(cluster, *arguments, **options):
    return cluster.run_twinfer("model", *arguments, "--cluster", cluster.file, **options)


def infer_logits(cluster, scan):
    result = cluster.run_twinfer("infer", scan, "--cluster", cluster.file, "--model", "linear", "--json", check=False)
    return (parse_logits(result.stdout) or [None])[0]


def infer_through_gateway(cluster, scan):
    return Gateway(cluster).send_request("/v1/models/linear/infer", scan.read_bytes()).json


def get_model_directory(cluster, server_name):
    return Path(cluster.get_node(server_name)["data_directory"]) / "models"


def list_share_files(cluster, version):
    return list(cluster.directory.glob(f"nodes/*/**/{version}.share"))


def install_activation(cluster, model_name, version, sequence):
    """Gives the pair a record that the cluster's vendor signed, as on a machine with a wrong clock."""
    groups = [sequence >> shift & 0x7F for shift in range(0, sequence.bit_length(), 7)]
    varint = bytes([group | 0x80 for group in groups[:-1]] + groups[-1:])
    header = bytes([8, 1, 18, len(model_name)]) + model_name.encode() + bytes([26, 16]) + bytes.fromhex(version)
    header += bytes([32]) + varint
    record = b"TWINLIFE" + struct.pack("<II", 1, len(header)) + header
    key = cluster.directory / "credentials/vendor.key"
    command = ["openssl", "dgst", "-sha256", "-sign", key]
    digest_signature = subprocess.run(command, input=SIGNATURE_MAGIC + record, capture_output=True, check=True).stdout
    signature = SIGNATURE_MAGIC + key.with_suffix(".crt").read_bytes() + b"\0" + digest_signature
    contents = bytes([10, len(record)]) + record + bytes([18, len(signature) & 0x7F | 0x80, len(signature) >> 7])
    for server_name in ("pair0-party0", "pair0-party1"):
        cluster.kill_node(server_name)
        (get_model_directory(cluster, server_name) / f"{model_name}.activation").write_bytes(contents + signature)
        cluster.restart_node(server_name)


def test_two_clusters_get_independent_sharings_of_one_file(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as first, start_cluster(**CLUSTER_FLAGS) as second:
        versions = [cluster.publish_model(models[0]) for cluster in (first, second, first, second)]
        assert versions[0] != versions[1]
        assert versions[2:] == versions[:2]
        share_files = list_share_files(first, versions[0]) + list_share_files(second, versions[1])
        assert len({path.read_bytes()[-64:] for path in share_files}) == 4


def test_config_check_refuses_an_operator_that_is_a_hospital_and_finds_a_key_that_nodes_ignore(
    start_cluster, models, scan, logits
):
    with start_cluster(gateways=1, **CLUSTER_FLAGS) as cluster:
        cluster.publish_model(models[0])
        check_command = ["config", "check", "cluster", cluster.file]
        original_text = cluster.file.read_text()
        edit_file(cluster.file, r"\nid = 0\n", r"\g<0>later_key = true\n")
        cluster.run_command("reload")
        cluster.kill_node("gateway0")
        cluster.restart_node("gateway0")
        assert infer_logits(cluster, scan) == infer_through_gateway(cluster, scan)["logits_fixed_point"] == logits[0]
        assert "key 'pairs[0].later_key': is unknown" in cluster.run_twinfer(*check_command, check=False).stderr
        cluster.run_twinfer(*check_command, "--allow-unknown-keys")

        for role in ("server", "dealer"):
            cluster.file.write_text(original_text)
            edit_file(cluster.file, rf"roles = \[ '{role}'", r"\g<0>, 'hospital'")
            assert f"both the {role} and the hospital role" in cluster.run_twinfer(*check_command, check=False).stderr


def test_another_vendor_cannot_replace_or_retire_a_model(start_cluster, run_twinfer, models, scan, logits, tmp_path):
    with start_cluster(pairs=2, **CLUSTER_FLAGS) as cluster:
        version = cluster.publish_model(models[0])
        other_vendor = add_vendor(cluster, "rival")
        for arguments in (["publish", models[1], "--activate"], ["activate", version], ["retire", version, "--force"]):
            result = run_model_command(cluster, *arguments, *other_vendor, check=False)
            assert result.returncode == 1
            assert "model name linear belongs to organisation vendor, not to rival" in result.stderr
        assert infer_logits(cluster, scan) == logits[0]

        run_model_command(cluster, "publish", compile_linear_model(run_twinfer, tmp_path, "own"), *other_vendor)
        listing = json.loads(run_model_command(cluster, "list", "--json").stdout)["versions"]
        assert {entry["name"]: entry["owner"] for entry in listing} == {"linear": "vendor", "own": "rival"}
        log = (cluster.directory / "nodes/pair1-party1/log").read_text()
        assert re.search(f"activation of model linear version {version}.* signed by vendor vendor of vendor", log)


def test_a_gateway_serves_only_its_pinned_version(start_cluster, models, scan, logits):
    with start_cluster(gateways=1, **CLUSTER_FLAGS) as cluster:
        pinned_version, other_version = (cluster.publish_model(model) for model in models)
        gateway = Gateway(cluster)
        cluster.kill_node("gateway0")
        gateway.config_file.write_text(
            f"pinned_versions.linear = '{pinned_version}'\n{gateway.config_file.read_text()}"
        )
        cluster.restart_node("gateway0")
        assert infer_through_gateway(cluster, scan)["logits_fixed_point"] == logits[0]
        assert b"is pinned" in gateway.submit_scan(scan, f"?version={other_version}", model="linear").body


@pytest.mark.parametrize("has_stale_file", [False, True])
def test_a_rollback_takes_effect_after_the_revocation_of_a_record_from_the_future(
    start_cluster, run_twinfer, models, scan, logits, has_stale_file
):
    with start_cluster(gateways=1, **CLUSTER_FLAGS) as cluster:
        good_version, bad_version = (cluster.publish_model(model) for model in models)
        install_activation(cluster, "linear", bad_version, int(time.time() + 86400) * 1000)
        install_activation(cluster, "absent", "00" * 16, 2**62)
        assert infer_through_gateway(cluster, scan)["logits_fixed_point"] == logits[1]
        stale_file = cluster.directory / "stale.toml"
        stale_file.write_text(cluster.file.read_text())
        credentials = issue_certificate(cluster, "vendor", "renewed")
        revoke_certificate(cluster, "vendor", "vendor")
        vendor_file = stale_file if has_stale_file else cluster.file
        flags = ["--keep-other-versions", "--cluster", vendor_file, *credentials]
        output = run_twinfer("model", "activate", good_version, *flags).stdout
        assert "is active on 2 of 2 servers" in output
        assert infer_logits(cluster, scan) == logits[0]
        wait_until(lambda: infer_through_gateway(cluster, scan).get("logits_fixed_point") == logits[0])


def test_a_record_with_a_huge_sequence_blocks_no_name(start_cluster, models, scan, logits):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        version = cluster.publish_model(models[0])
        for name in ("absent", "linear"):
            install_activation(cluster, name, version, 2**62)
        cluster.publish_model(models[1])
        assert infer_logits(cluster, scan) == logits[1]


def test_a_renewal_after_a_revocation_reports_the_outage_and_can_end_it(start_cluster, models, scan, logits):
    with start_cluster(gateways=1, **CLUSTER_FLAGS) as cluster:
        version = cluster.publish_model(models[0])
        credentials = issue_certificate(cluster, "vendor", "renewed")
        revoke_certificate(cluster, "vendor", "vendor")
        result = run_model_command(cluster, "renew-records", *credentials, check=False)
        assert result.returncode == 1
        assert f"the activation of model linear version {version}" in result.stderr

        assert "no active version" in infer_through_gateway(cluster, scan)["error"]
        assert cluster.get_metric("gateway0", "twinfer_gateway_submissions_total", 'outcome="unknown_model"') == 1
        assert cluster.get_metric("pair0-party0", "twinfer_unserved_model_count") == 1
        status = cluster.run_twinfer("status", "--cluster", cluster.file, check=False)
        assert status.returncode == 1
        assert "does not serve model linear" in status.stdout

        run_model_command(cluster, "renew-records", "--include-revoked", *credentials)
        for name in ("pair0-party0", "pair0-party1"):
            cluster.kill_node(name)
            cluster.restart_node(name)
        assert infer_through_gateway(cluster, scan)["logits_fixed_point"] == logits[0]
        assert cluster.get_metric("pair0-party0", "twinfer_unserved_model_count") == 0


def test_a_serial_number_under_the_wrong_organisation_is_revoked(start_cluster, run_twinfer):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        stale_file = cluster.directory / "stale.toml"
        stale_file.write_text(cluster.file.read_text())
        revoke_certificate(cluster, "vendor", "operator0")
        result = run_twinfer("model", "list", "--cluster", stale_file, check=False)
        assert "rejected the local certificate" in result.stderr
        certificate = cluster.directory / "credentials/vendor.crt"
        output = run_twinfer("certificate", "show", certificate, "--cluster", cluster.file, "--json").stdout
        assert "the cluster file revokes" in json.loads(output)["state"]


def test_a_stale_pair_neither_fails_accepted_scans_nor_serves_a_retired_version(
    start_cluster_on_each_spool, models, scan, logits
):
    """With a shared spool, the gateway that returns is another one, which also missed the rollout."""
    with start_cluster_on_each_spool(pairs=3, gateways=2, **CLUSTER_FLAGS) as cluster:
        returning_name = "gateway1" if cluster.database_url else "gateway0"
        old_version = cluster.publish_model(models[0])
        stale_names, current_names = (
            [f"pair{pair}-party{party}" for pair in pairs for party in (0, 1)] for pairs in ([0], [1, 2])
        )
        for name in [*stale_names, "gateway1"]:
            cluster.kill_node(name)
        new_version = cluster.publish_model(models[1])
        run_model_command(cluster, "retire", old_version)
        assert infer_through_gateway(cluster, scan)["model_version"] == new_version
        Gateway(cluster).wait_for_stored_document(f"{old_version}.retirement")
        for name in current_names:
            cluster.kill_node(name)
        request_id = Gateway(cluster).submit_scan(scan, model="linear").json["request_id"]

        cluster.kill_node("gateway0")
        for name in [*stale_names, returning_name]:
            cluster.restart_node(name)
        gateway = Gateway(cluster, returning_name)
        assert gateway.submit_scan(scan, model="linear").status == 503
        assert gateway.submit_scan(scan, f"?version={old_version}", model="linear").status == 404
        wait_until(lambda: len(list(cluster.directory.glob(f"nodes/pair0-*/**/*{old_version}.retirement"))) == 2)
        assert gateway.send_request(f"/v1/requests/{request_id}?wait_s=10").json["status"] == "pending"

        for name in current_names[:2]:
            cluster.restart_node(name)
        assert gateway.wait_for_result(request_id)["logits_fixed_point"] == logits[1]


def test_a_shared_spool_keeps_a_retired_share_for_the_scans_of_a_lost_gateway(
    start_cluster, replicated_postgres, models, scan, logits
):
    setting = f"database_url={replicated_postgres.create_database()}"
    with start_cluster(gateways=2, gateway_set=setting, **CLUSTER_FLAGS) as cluster:
        old_version = cluster.publish_model(models[0])
        gateway = Gateway(cluster)
        for name in ("dealer0", "dealer1"):
            cluster.kill_node(name)
        request_ids = [gateway.submit_scan(scan, model="linear").json["request_id"] for _ in range(60)]
        cluster.kill_node("gateway0")
        cluster.force_model_update(models[1])
        run_model_command(cluster, "retire", old_version)
        time.sleep(8)
        cluster.restart_node("dealer0")
        results = map(Gateway(cluster, "gateway1").wait_for_result, request_ids)
        assert [result.get("logits_fixed_point") for result in results] == [logits[0]] * 60


def test_a_publication_that_every_server_refuses_claims_no_effect(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        run_model_command(cluster, "retire", cluster.publish_model(models[0]), "--force")
        message = run_model_command(cluster, "publish", models[0], check=False).stderr
    assert "is retired" in message
    assert "in force" not in message


@pytest.mark.parametrize("is_forced", [False, True])
def test_accepted_scans_outlive_a_retirement_unless_it_is_forced(start_cluster, models, scan, logits, is_forced):
    with start_cluster(gateways=1, **CLUSTER_FLAGS) as cluster:
        old_version = cluster.publish_model(models[0])
        gateway = Gateway(cluster)
        dealer_pids = [node["pid"] for node in cluster.get_status()["nodes"] if node["role"] == "dealer"]
        try:
            for pid in dealer_pids:
                os.kill(pid, signal.SIGSTOP)
            request_ids = [gateway.submit_scan(scan, model="linear").json["request_id"] for _ in range(60)]
            cluster.force_model_update(models[1])
            run_model_command(cluster, "retire", old_version, *(["--force"] if is_forced else []))
            time.sleep(0 if is_forced else 8)
            assert len(list_share_files(cluster, old_version)) == (0 if is_forced else 2)
        finally:
            for pid in dealer_pids:
                os.kill(pid, signal.SIGCONT)
        results = [gateway.wait_for_result(request_id) for request_id in request_ids]
        failures = [result for result in results if result.get("logits_fixed_point") != logits[0]]
        assert bool(failures) == is_forced
        assert all(f"the vendor retired version {old_version}" in result["error"] for result in failures)
        assert infer_through_gateway(cluster, scan)["logits_fixed_point"] == logits[1]
        run_model_command(cluster, "retire", old_version, "--force")
        assert not list_share_files(cluster, old_version)


def test_a_server_that_cannot_write_deletes_a_retired_share(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS, pairs=2) as cluster:
        old_version, _ = (cluster.publish_model(model) for model in models)
        directory = get_model_directory(cluster, "pair0-party0")
        (directory / "record.tmp").mkdir()  # Every write of a record now fails.
        assert "not confirmed" in run_model_command(cluster, "retire", old_version, "--force", check=False).stderr
        assert not (directory / f"{old_version}.share").exists()
        (directory / "record.tmp").rmdir()
        wait_until(lambda: list(directory.glob(f"*{old_version}.retirement")))
