"""Lifecycle records across clusters, outages and replaced CAs, on real processes."""

import contextlib
import fcntl
import json
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import edit_file, wait_until
from gateway_client import Gateway
from local_organisations import add_vendor, issue_certificate, revoke_certificate
from small_models import compile_linear_model, write_scans

CLUSTER_FLAGS = {"dealers": 1, "round_trip_ms": 0}
SERVER_NAMES = ["pair0-party0", "pair0-party1"]


@pytest.fixture
def models(run_twinfer, tmp_path):
    return [compile_linear_model(run_twinfer, tmp_path, "chest", seed=seed) for seed in (0, 1)]


@pytest.fixture
def scan(tmp_path):
    return write_scans(tmp_path / "scans", 1) / "000.png"


def run_model_command(cluster, *arguments, check=True):
    return cluster.run_twinfer("model", *arguments, "--cluster", cluster.file, check=check)


def classify_scan(cluster, scan):
    return Gateway(cluster).send_request("/v1/models/chest/infer", scan.read_bytes()).json


def add_vendor_authority(cluster):
    """Returns the previous CA's certificate, and the flags that select credentials of the new CA."""
    path = cluster.directory / "credentials/vendor-ca.crt"
    previous_authority = path.read_text().strip()
    path.unlink()
    path.with_suffix(".key").unlink()
    files = ["--certificate", path, "--private-key", path.with_suffix(".key")]
    cluster.run_twinfer("certificate", "create-authority", "--organisation", "vendor", *files)
    edit_file(cluster.file, re.escape(previous_authority), f"{previous_authority}\n{path.read_text().strip()}")
    cluster.run_command("reload")
    return previous_authority, issue_certificate(cluster, "vendor", "renewed")


@contextlib.contextmanager
def start_trial_cluster(production, directory):
    """A cluster with a gateway and with the CAs of `production`."""
    (directory / "credentials").mkdir(parents=True)
    for path in production.directory.glob("credentials/*-ca.*"):
        shutil.copy(path, directory / "credentials")
    cluster = type(production)(production.program, directory)
    with cluster.run_nodes("--dealers", 1, "--gateways", 1, "--round-trip-ms", 0):
        yield cluster


@pytest.mark.parametrize("restarts", [True, False])
def test_a_gateway_carries_no_record_to_another_cluster(start_cluster, models, scan, tmp_path, restarts):
    with start_cluster(**CLUSTER_FLAGS) as production, start_trial_cluster(production, tmp_path / "trial") as trial:
        version = production.publish_model(models[0])
        assert trial.publish_model(models[0]) == version
        trial_version = trial.publish_model(models[1])
        run_model_command(trial, "retire", version, "--force")
        assert classify_scan(trial, scan)["model_version"] == trial_version
        Gateway(trial).wait_for_stored_document(f"{version}.retirement")

        edit_file(Gateway(trial).config_file, r"cluster_file = .*", f"cluster_file = '{production.file}'")
        if restarts:
            trial.kill_node("gateway0")
            trial.restart_node("gateway0")
        else:
            trial.send_signal(["gateway0"], signal.SIGHUP)
        wait_until(lambda: classify_scan(trial, scan).get("model_version") == version)
        (entry,) = json.loads(run_model_command(production, "list", "--json").stdout)["versions"]
        assert (entry["state"], entry["ready_pair_count"]) == ("active", 1)


def test_scans_that_were_accepted_during_an_outage_outlive_a_retirement(start_cluster, models, scan):
    with start_cluster(gateways=1, **CLUSTER_FLAGS) as cluster:
        old_version = cluster.publish_model(models[0])
        expected_logits = classify_scan(cluster, scan)["logits_fixed_point"]
        cluster.stop_nodes(SERVER_NAMES, signal.SIGKILL)
        request_id = Gateway(cluster).submit_scan(scan).json["request_id"]
        cluster.kill_node("gateway0")
        cluster.restart_nodes(SERVER_NAMES)
        cluster.publish_model(models[1])
        run_model_command(cluster, "retire", old_version)
        time.sleep(6)  # Release 0.2.0 deleted an unreported share after 5 s.
        cluster.restart_node("gateway0")
        assert Gateway(cluster).wait_for_result(request_id).get("logits_fixed_point") == expected_logits


def test_accepted_scans_wait_while_their_restriction_is_revoked(start_cluster, models, scan):
    restriction = ["restrict", "chest", "--hospitals", "hospital0"]
    with start_cluster(gateways=1, **CLUSTER_FLAGS) as cluster:
        run_model_command(cluster, *restriction)
        version = cluster.publish_model(models[0])
        gateway, expected_logits = Gateway(cluster), classify_scan(cluster, scan)["logits_fixed_point"]
        cluster.kill_node("dealer0")
        request_ids = [gateway.submit_scan(scan).json["request_id"] for _ in range(60)]
        credentials = issue_certificate(cluster, "vendor", "renewed")
        revoke_certificate(cluster, "vendor", "vendor")
        run_model_command(cluster, "activate", version, *credentials)
        cluster.restart_node("dealer0")
        time.sleep(5)  # Enough for the ten refusals that end a request whose error is final.
        run_model_command(cluster, *restriction, *credentials)
        results = map(gateway.wait_for_result, request_ids)
        assert [result.get("logits_fixed_point") for result in results] == [expected_logits] * 60


def test_a_version_scores_no_scan_while_its_activation_is_revoked(start_cluster, models, scan):
    with start_cluster(gateways=1, **CLUSTER_FLAGS) as cluster:
        cluster.publish_model(models[0])
        gateway, expected_logits = Gateway(cluster), classify_scan(cluster, scan)["logits_fixed_point"]
        cluster.stop_nodes(SERVER_NAMES, signal.SIGKILL)
        request_id = gateway.submit_scan(scan).json["request_id"]
        cluster.kill_node("dealer0")
        cluster.restart_nodes(SERVER_NAMES)
        credentials = issue_certificate(cluster, "vendor", "renewed")
        revoke_certificate(cluster, "vendor", "vendor")
        for name in SERVER_NAMES:
            wait_until(lambda name=name: cluster.get_metric(name, "twinfer_unserved_model_count") == 1)
        cluster.restart_node("dealer0")
        assert gateway.send_request(f"/v1/requests/{request_id}?wait_s=8").json["status"] == "pending"
        run_model_command(cluster, "renew-records", "--include-revoked", *credentials)
        assert gateway.wait_for_result(request_id).get("logits_fixed_point") == expected_logits


def test_no_activation_releases_an_unreviewed_version_after_a_revocation(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        own_version, stolen_version = (cluster.publish_model(model) for model in models)
        credentials = issue_certificate(cluster, "vendor", "renewed")
        revoke_certificate(cluster, "vendor", "vendor")
        for name in SERVER_NAMES:
            wait_until(lambda name=name: cluster.get_metric(name, "twinfer_unserved_model_count") == 1)
        for arguments in (["activate", own_version], ["publish", models[0], "--activate"]):
            result = run_model_command(cluster, *arguments, *credentials, check=False)
            assert (result.returncode, stolen_version in result.stderr) == (1, True)
        run_model_command(cluster, "retire", stolen_version, "--force", *credentials)
        run_model_command(cluster, "activate", own_version, *credentials)


def test_no_renewal_releases_an_unreviewed_version_after_a_rollback_and_a_revocation(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        own_version, stolen_version = (cluster.publish_model(model) for model in models)
        run_model_command(cluster, "activate", own_version, "--force")
        renewal = ["renew-records", "--include-revoked", *issue_certificate(cluster, "vendor", "renewed")]
        revoke_certificate(cluster, "vendor", "vendor")

        def wait_for_unserved_count(expected):
            for name in SERVER_NAMES:
                wait_until(lambda name=name: cluster.get_metric(name, "twinfer_unserved_model_count") == expected)

        wait_for_unserved_count(1)
        result = run_model_command(cluster, *renewal, check=False)
        assert (result.returncode, stolen_version in result.stderr) == (1, True)
        wait_for_unserved_count(1)
        run_model_command(cluster, *renewal, "--keep-other-versions")
        wait_for_unserved_count(0)


@pytest.mark.parametrize("is_endorsed", [True, False])
def test_a_sharing_goes_to_a_further_ca_only_if_its_operator_lists_that_ca(
    start_cluster, models, tmp_path, is_endorsed
):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        version = cluster.publish_model(models[0])
        files = ["--certificate", tmp_path / "ca.crt", "--private-key", tmp_path / "ca.key"]
        cluster.run_twinfer("certificate", "create-authority", "--organisation", "operator0", *files)
        authority = (cluster.directory / "credentials/operator0-ca.crt").read_text().strip()
        vendor_file = cluster.directory / "vendor.toml"
        vendor_file.write_text(
            cluster.file.read_text().replace(authority, f"{authority}\n{files[1].read_text().strip()}")
        )
        if is_endorsed:
            cluster.stop_nodes(SERVER_NAMES, signal.SIGTERM)
            shutil.copy(vendor_file, cluster.file)
            cluster.restart_nodes(SERVER_NAMES)
        output = cluster.run_twinfer("model", "publish", models[0], "--cluster", vendor_file, "--json").stdout
        assert (json.loads(output)["model_version"] == version) == is_endorsed


def test_a_revoked_retirement_can_be_repeated(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        retirement = ["retire", cluster.publish_model(models[0]), "--force"]
        run_model_command(cluster, *retirement)
        credentials = issue_certificate(cluster, "vendor", "renewed")
        revoke_certificate(cluster, "vendor", "vendor")
        assert "is retired on 2 of 2 servers" in run_model_command(cluster, *retirement, *credentials).stdout


def test_a_name_keeps_its_owner_without_the_ca_of_its_records(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        rival = add_vendor(cluster, "rival")
        version = cluster.publish_model(models[0])
        previous_authority, owner = add_vendor_authority(cluster)
        cluster.stop_nodes(SERVER_NAMES, signal.SIGKILL)
        edit_file(cluster.file, re.escape(previous_authority), "")
        cluster.restart_nodes(SERVER_NAMES)
        result = run_model_command(cluster, "activate", version, *rival, check=False)
        assert "belongs to organisation vendor" in result.stderr
        run_model_command(cluster, "activate", version, *owner)


def test_a_gateway_without_the_vendors_new_ca_stops_using_a_rolled_back_version(start_cluster, models, scan):
    with start_cluster(gateways=1, **CLUSTER_FLAGS) as cluster:
        good_version, bad_version = (cluster.publish_model(model) for model in models)
        hospital_file = shutil.copy(cluster.file, cluster.directory / "hospital.toml")
        edit_file(Gateway(cluster).config_file, r"cluster\.toml", "hospital.toml")
        assert classify_scan(cluster, scan)["model_version"] == bad_version
        run_model_command(cluster, "activate", good_version, *add_vendor_authority(cluster)[1])
        wait_until(lambda: "get the current cluster file" in classify_scan(cluster, scan).get("error", ""))
        shutil.copy(cluster.file, hospital_file)
        cluster.run_command("reload")
        assert classify_scan(cluster, scan)["model_version"] == good_version


def test_publications_of_one_file_update_its_record_in_turn(start_cluster, models):
    with start_cluster(**CLUSTER_FLAGS) as cluster, ThreadPoolExecutor() as executor:
        with models[0].open() as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            outputs = executor.map(lambda _: run_model_command(cluster, "publish", models[0]).stdout, range(2))
            time.sleep(1)
            assert not models[0].with_suffix(".twm.publication").exists()
        assert len(set(outputs)) == 1
