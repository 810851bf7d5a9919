"""Usage counts, restrictions of models, and their readiness, on real processes."""

import contextlib
import json
import os
import re
import shutil
import signal
import sqlite3
from collections import Counter

import pytest
from conftest import REPOSITORY, edit_file, parse_json_lines, wait_until
from gateway_client import Gateway
from harness.cluster import Cluster, get_server_names
from harness.programs import Program
from local_organisations import add_vendor, grant_monitor_role, issue_certificate, revoke_certificate
from small_models import compile_deep_model, compile_linear_model, write_scans

CLUSTER_FLAGS = {"dealers": 2, "round_trip_ms": 0, "gateways": 1}


@pytest.fixture
def model(run_twinfer, tmp_path):
    return compile_linear_model(run_twinfer, tmp_path, "linear")


@pytest.fixture
def scans(tmp_path):
    return sorted(write_scans(tmp_path / "scans", 6).iterdir())


def run_command(cluster, *arguments, **options):
    return cluster.run_twinfer(*arguments, "--cluster", cluster.file, **options)


def infer_scans(cluster, scans, hospital, model_name="linear", **options):
    prefix = cluster.directory / "credentials" / hospital
    flags = ["--model", model_name, "--json", "--certificate", f"{prefix}.crt", "--private-key", f"{prefix}.key"]
    return run_command(cluster, "infer", *scans, *flags, **options)


def read_usage(cluster, *flags, key="request_count", **options):
    """Returns the counts by hospital and model, added over the days, since a test can span midnight."""
    counts = Counter()
    for row in json.loads(run_command(cluster, "usage", "--json", *flags, **options).stdout)["usage"]:
        counts[row["hospital"], row["model"]] += row[key]
    return dict(counts)


def test_usage_is_counted_per_hospital_and_model_and_survives_restarts(start_cluster, model, scans, tmp_path):
    with start_cluster(pairs=2, dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        other_model = compile_linear_model(cluster.run_twinfer, tmp_path, "other")
        run_command(cluster, "model", "publish", other_model, "--activate", *add_vendor(cluster, "rival"))
        infer_scans(cluster, scans, "hospital1")
        infer_scans(cluster, scans[:1], "hospital1")
        infer_scans(cluster, scans[:2], "hospital2")
        infer_scans(cluster, scans[:3], "hospital2", "other")
        expected = {("hospital1", "linear"): 7, ("hospital2", "linear"): 2, ("hospital2", "other"): 3}
        server_names = get_server_names(0) + get_server_names(1)
        cluster.stop_nodes(server_names, signal.SIGTERM)
        cluster.restart_nodes(server_names)
        assert read_usage(cluster) == expected

        day = json.loads(run_command(cluster, "usage", "--json").stdout)["usage"][0]["day"]
        assert read_usage(cluster, "--from", day) == expected
        assert read_usage(cluster, "--to", "2020-02-29") == {}
        assert f"{day}  hospital1" in run_command(cluster, "usage").stdout
        assert "--from is '2027-02-30'" in run_command(cluster, "usage", "--from", "2027-02-30", check=False).stderr

        assert read_usage(cluster, *grant_monitor_role(cluster, "hospital1")) == {("hospital1", "linear"): 7}
        assert read_usage(cluster, *grant_monitor_role(cluster, "rival")) == {("hospital2", "other"): 3}

        archive_flags = ["--archive", tmp_path / "usage.sqlite"]
        assert [read_usage(cluster, *archive_flags) for _ in range(2)] == [expected] * 2
        cluster.stop_nodes(server_names, signal.SIGKILL)
        assert "4 of 4 servers gave no counts" in run_command(cluster, "usage", check=False).stderr
        assert read_usage(cluster, *archive_flags, check=False) == expected


def test_usage_names_each_version(start_cluster, model, scans):
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        expected = {}
        for scan_count in (2, 3):
            output = run_command(cluster, "model", "publish", model, "--new-version", "--activate", "--json").stdout
            expected[json.loads(output)["model_version"]] = scan_count
            infer_scans(cluster, scans[:scan_count], "hospital1")
        counts = Counter()
        for row in json.loads(run_command(cluster, "usage", "--json", "--by-version").stdout)["usage"]:
            counts[row["model_version"]] += row["request_count"]
        assert counts == expected
        assert all(version in run_command(cluster, "usage", "--by-version").stdout for version in expected)


def test_the_attempts_survive_the_loss_of_one_disk_per_pair(start_cluster, model, scans):
    with start_cluster(pairs=2, dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        for pair in (0, 1):
            cluster.stop_nodes(get_server_names(pair), signal.SIGTERM)
            infer_scans(cluster, scans, "hospital1")
            cluster.restart_nodes(get_server_names(pair))
        expected = read_usage(cluster, key="attempt_count")
        assert expected["hospital1", "linear"] >= 2 * len(scans)
        for name in ("pair0-party0", "pair1-party1"):
            cluster.kill_node(name)
            for path in cluster.get_node_directory(name).glob("data/usage.sqlite*"):
                path.unlink()
            cluster.restart_node(name)
        assert read_usage(cluster, key="attempt_count") == expected


@pytest.mark.parametrize("pair_count", [1, 2])
def test_usage_survives_the_loss_of_one_disk_after_another(start_cluster, model, scans, pair_count):
    names = [name for pair in range(pair_count) for name in get_server_names(pair)]
    with start_cluster(pairs=pair_count, dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        infer_scans(cluster, scans, "hospital1")
        vendor_flags = grant_monitor_role(cluster, "vendor")

        def read_rows(name):
            with contextlib.closing(
                sqlite3.connect(cluster.get_node_directory(name) / "data/usage.sqlite")
            ) as database:
                return set(database.execute("SELECT id, source, count FROM counters"))

        for name in names:
            wait_until(lambda: all(read_rows(other) == read_rows(names[0]) for other in names), 20)
            cluster.kill_node(name)
            for path in cluster.get_node_directory(name).glob("data/usage.sqlite*"):
                path.unlink()
            cluster.restart_node(name)
        assert read_usage(cluster) == read_usage(cluster, *vendor_flags) == {("hospital1", "linear"): len(scans)}
        assert read_usage(cluster, key="attempt_count")["hospital1", "linear"] >= len(scans)


def test_the_counts_of_infer_are_durable_at_its_exit(start_cluster, model, scans):
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        assert "warning" not in infer_scans(cluster, scans, "hospital1").stderr
        cluster.stop_nodes(get_server_names(0), signal.SIGKILL)
        cluster.restart_nodes(get_server_names(0))
        for key in ("request_count", "attempt_count"):
            assert read_usage(cluster, key=key) == {("hospital1", "linear"): len(scans)}


def test_a_restarted_gateway_reports_the_counts_of_its_spool(start_cluster, model, scans):
    with start_cluster(gateway_set="canary_fraction=0", **CLUSTER_FLAGS) as cluster:
        cluster.publish_model(model)
        for scan in scans:
            assert Gateway(cluster).send_request("/v1/models/linear/infer", scan.read_bytes()).status == 200
        names = [*get_server_names(0), "gateway0"]
        cluster.stop_nodes(names, signal.SIGKILL)
        for path in cluster.directory.glob("nodes/*/data/usage.sqlite*"):
            path.unlink()
        cluster.restart_nodes(names)
        assert wait_until(lambda: read_usage(cluster), 20) == {("hospital0", "linear"): len(scans)}


def test_a_damaged_count_is_reported_and_never_archived(start_cluster, model, scans, tmp_path):
    name, archive_flags = "pair0-party0", ["--archive", tmp_path / "archive.sqlite"]
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        infer_scans(cluster, scans, "hospital1")
        keys = ("request_count", "attempt_count")
        expected = [read_usage(cluster, key=key) for key in keys]
        path = cluster.get_node_directory(name) / "data/usage.sqlite"
        cluster.stop_nodes([name], signal.SIGTERM)
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as database:
            database.execute("UPDATE counters SET count = count | 0x4000")
        cluster.restart_node(name)
        result = run_command(cluster, "usage", *archive_flags, check=False)
        assert (result.returncode, "does not match its checksum" in result.stderr) == (1, True)

        cluster.stop_nodes([name], signal.SIGTERM)
        path.unlink()
        cluster.restart_node(name)
        assert [read_usage(cluster, *archive_flags, key=key) for key in keys] == expected
        assert expected[0] == {("hospital1", "linear"): len(scans)}


def test_attempts_count_once_after_a_change_of_the_pairs_id(start_cluster, model, scans):
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        edit_file(cluster.file, "\nid = 0\n", "\nid = 7\n")
        cluster.run_command("reload")
        cluster.stop_nodes(["pair0-party0"], signal.SIGTERM)
        cluster.restart_node("pair0-party0")
        infer_scans(cluster, scans, "hospital1")
        accepted_count = cluster.get_metric("pair0-party0", "twinfer_accepted_attempts_total")
        assert len(scans) <= read_usage(cluster, key="attempt_count")["hospital1", "linear"] <= accepted_count


def test_usage_fails_with_a_cluster_file_that_lacks_an_unsigned_pair(start_cluster, run_twinfer):
    with start_cluster(pairs=2, dealers=2, round_trip_ms=0) as cluster:
        former_file = cluster.directory / "former.toml"
        tables = re.split(r"(?m)^(?=\[\[(?!pairs\.))", cluster.file.read_text())
        former_file.write_text("".join(table for table in tables if "pair1-party0" not in table))
        assert read_usage(cluster) == {}
        assert "lists pair1-party0" in run_twinfer("usage", "--cluster", former_file, check=False).stderr


def test_a_transfer_of_a_name_leaves_its_former_usage_with_the_former_vendor(start_cluster, model, scans):
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        rival_flags = add_vendor(cluster, "rival")
        monitor_flags = [grant_monitor_role(cluster, name) for name in ("vendor", "rival")]
        infer_scans(cluster, scans, "hospital1")
        expected = [{("hospital1", "linear"): len(scans)}, {}]
        assert [read_usage(cluster, *flags) for flags in monitor_flags] == expected

        edit_file(cluster.file, "\nname = ['\"]rival['\"]", r"\g<0>\nmodel_names = ['linear']")
        cluster.run_command("reload")
        run_command(cluster, "model", "publish", model, "--activate", *rival_flags)
        infer_scans(cluster, scans[:2], "hospital2")
        assert read_usage(cluster, *monitor_flags[0]) == expected[0]
        assert ("hospital1", "linear") not in read_usage(cluster, *monitor_flags[1])
        assert read_usage(cluster) == {**expected[0], ("hospital2", "linear"): 2}


def test_the_usage_files_of_the_previous_release_open_whole(start_cluster, run_twinfer, tmp_path):
    """Release 0.2.0 wrote both files, after 6 scans of hospital1 on model linear."""
    data_directory = REPOSITORY / "tests/data/usage_format1"
    expected = {("hospital1", "linear"): 6}
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        archive = shutil.copy(data_directory / "archive.sqlite", tmp_path)
        assert read_usage(cluster, "--archive", archive) == expected
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "linear"))
        cluster.stop_nodes(["pair0-party0"], signal.SIGTERM)
        shutil.copy(data_directory / "usage.sqlite", cluster.get_node_directory("pair0-party0") / "data")
        cluster.restart_node("pair0-party0")
        monitor_flags = grant_monitor_role(cluster, "vendor")
        for key in ("request_count", "attempt_count"):
            assert read_usage(cluster, *monitor_flags, key=key) == expected


def test_a_request_that_two_pairs_evaluate_counts_once(start_cluster, run_twinfer, scans, tmp_path):
    model = compile_deep_model(run_twinfer, tmp_path, "deep", 16)
    with start_cluster(pairs=2, dealers=2, round_trip_ms=40, gateways=1, gateway_set="canary_fraction=0") as cluster:
        cluster.publish_model(model)
        gateway = Gateway(cluster)
        request_ids = []

        def find_busy_pair():
            return [pair for pair in (0, 1) if cluster.get_metric(f"pair{pair}-party1", "twinfer_running_scan_count")]

        def count_accepted_attempts(pair):
            return cluster.get_metric(f"pair{pair}-party0", "twinfer_accepted_attempts_total")

        def has_request_ended():
            return gateway.send_request(f"/v1/requests/{request_ids[-1]}").json["status"] != "pending"

        def cause_second_attempt():
            """Pauses the pair that runs a request, until the other pair has accepted that request too."""
            earlier_counts = [count_accepted_attempts(pair) for pair in (0, 1)]
            request_ids.append(
                gateway.submit_scan(scans[0], model="deep", key=str(len(request_ids))).json["request_id"]
            )
            wait_until(lambda: find_busy_pair() or has_request_ended())
            for pair in find_busy_pair()[:1]:
                cluster.send_signal(get_server_names(pair), signal.SIGSTOP)
                wait_until(
                    lambda other=1 - pair: count_accepted_attempts(other) > earlier_counts[other] or has_request_ended()
                )
                cluster.send_signal(get_server_names(pair), signal.SIGCONT)
            assert gateway.wait_for_result(request_ids[-1])["status"] == "succeeded"
            wait_until(lambda: not find_busy_pair())
            return read_usage(cluster, key="attempt_count")["hospital0", "deep"] > len(request_ids)

        wait_until(cause_second_attempt, 120)
        cluster.stop_nodes(["gateway0"], signal.SIGTERM)  # It reports its last counts before it exits.
        assert read_usage(cluster) == {("hospital0", "deep"): len(request_ids)}


def test_canaries_count_as_requests_and_a_gateway_restores_lost_counts(start_cluster, model, scans):
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        cluster.publish_model(model)
        for scan in scans:
            assert Gateway(cluster).send_request("/v1/models/linear/infer", scan.read_bytes()).status == 200

        def has_expected_usage():
            canary_count = cluster.get_metric("gateway0", "twinfer_gateway_canaries_total")
            return canary_count > 0 and read_usage(cluster) == {("hospital0", "linear"): len(scans) + canary_count}

        # The server writes without a query or a shutdown.
        database = sqlite3.connect(cluster.get_node_directory("pair0-party0") / "data/usage.sqlite")
        wait_until(lambda: database.execute("SELECT 1 FROM counters WHERE source = 0 AND count > 6").fetchall())
        database.close()
        wait_until(has_expected_usage)
        cluster.stop_nodes(get_server_names(0), signal.SIGKILL)
        for path in cluster.directory.glob("nodes/*/data/usage.sqlite*"):
            os.remove(path)
        cluster.restart_nodes(get_server_names(0))
        wait_until(has_expected_usage)


def test_a_restricted_model_serves_only_the_named_hospitals(start_cluster, model, scans):
    refusal = "vendor vendor does not allow hospital hospital0 to use model linear"
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        gateway = Gateway(cluster)

        def restrict_model(*flags, **options):
            return run_command(cluster, "model", "restrict", "linear", *flags, **options)

        def list_hospitals(*flags):
            return json.loads(run_command(cluster, "model", "list", "--json", *flags).stdout)["versions"][0][
                "hospitals"
            ]

        restrict_model("--hospitals", "hospital1,hospital2")
        version = cluster.publish_model(model)
        assert parse_json_lines(infer_scans(cluster, scans[:1], "hospital2").stdout)[0]["status"] == "succeeded"
        assert refusal in infer_scans(cluster, scans, "hospital0", check=False).stderr
        response = gateway.submit_scan(scans[0], model="linear")
        assert (response.status, response.json["error"]) == (403, refusal)

        rival_flags = add_vendor(cluster, "rival")
        assert "belongs to organisation vendor" in restrict_model("--all-hospitals", *rival_flags, check=False).stderr
        assert (list_hospitals(), list_hospitals(*rival_flags)) == (["hospital1", "hospital2"], None)
        assert "no organisation hospitl1" in restrict_model("--hospitals", "hospitl1", check=False).stderr
        assert "expected either" in restrict_model(check=False).stderr

        # An accepted request has its version, so it is the servers that refuse its attempts, after their restart.
        restrict_model("--all-hospitals")
        assert gateway.send_request("/v1/models/linear/infer", scans[0].read_bytes()).status == 200
        cluster.kill_node("pair0-shaper")
        request_id = gateway.submit_scan(scans[1], model="linear").json["request_id"]
        restrict_model("--hospitals", "hospital1")
        cluster.stop_nodes(get_server_names(0), signal.SIGKILL)
        cluster.restart_nodes(["pair0-shaper", *get_server_names(0)])
        assert refusal in gateway.wait_for_result(request_id)["error"]
        for name in get_server_names(0):
            assert cluster.get_metric(name, 'twinfer_refused_attempts_total{cause="restricted"}') > 0
        wait_until(lambda: gateway.send_request("/v2/models/linear/ready").status == 403)

        # The revocation of the vendor's certificate does not end the restriction.
        new_flags = issue_certificate(cluster, "vendor", "renewed")
        revoke_certificate(cluster, "vendor", "vendor")
        run_command(cluster, "model", "activate", version, *new_flags)
        assert "until its vendor renews its restriction" in infer_scans(cluster, scans, "hospital0", check=False).stderr
        run_command(cluster, "model", "renew-records", "--include-revoked", *new_flags)
        infer_scans(cluster, scans[:1], "hospital1")
        assert refusal in infer_scans(cluster, scans, "hospital0", check=False).stderr


def test_a_model_is_ready_only_with_both_shares_and_supply_and_a_node_needs_no_model(start_cluster, model, scans):
    with start_cluster(server_set="pool_bundle_count=2", **CLUSTER_FLAGS) as cluster:
        gateway = Gateway(cluster)

        def wait_for_model_state(expected_status, expected_metrics):
            def read_metrics():
                return [cluster.get_metric(name, "twinfer_model_servable") for name in get_server_names(0)]

            wait_until(lambda: gateway.send_request("/v2/health/ready").status == 200)
            wait_until(lambda: read_metrics() == expected_metrics, 60)
            wait_until(lambda: gateway.send_request("/v2/models/linear/ready").status == expected_status)
            return run_command(cluster, "status", check=False).stdout

        wait_for_model_state(404, [0, 0])
        version = cluster.publish_model(model)
        wait_for_model_state(200, [1, 1])

        cluster.stop_nodes(cluster.get_dealer_names(), signal.SIGKILL)
        run_command(cluster, "infer", *scans, "--model", "linear", "--deadline-s", 5, check=False)
        assert "lacks the share or the supply for linear" in wait_for_model_state(503, [0, 1])
        assert "supply of bundles" in gateway.send_request("/v2/models/linear/ready").json["error"]
        cluster.restart_nodes(cluster.get_dealer_names())
        wait_for_model_state(200, [1, 1])

        cluster.kill_node("pair0-party1")
        (cluster.get_node_directory("pair0-party1") / f"data/models/{version}.share").unlink()
        cluster.restart_node("pair0-party1")
        wait_for_model_state(503, [0, 0])


def test_models_that_a_pair_loads_only_on_demand_are_ready(start_cluster, run_twinfer, tmp_path):
    names = [f"linear{index}" for index in range(6)]
    with start_cluster(**CLUSTER_FLAGS) as cluster:
        for name in names:
            cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, name))
        gateway = Gateway(cluster)
        wait_until(lambda: all(gateway.send_request(f"/v2/models/{name}/ready").status == 200 for name in names))


def test_a_deleted_vendors_model_blocks_no_restart_and_can_be_retired(start_cluster, model, tmp_path):
    with start_cluster(pairs=2, dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        original_text = cluster.file.read_text()
        other_model = compile_linear_model(cluster.run_twinfer, tmp_path, "other")
        flags = ["--activate", "--json", *add_vendor(cluster, "rival")]
        version = json.loads(run_command(cluster, "model", "publish", other_model, *flags).stdout)["model_version"]
        cluster.file.write_text(original_text)
        cluster.run_command("reload")
        wait_until(lambda: run_command(cluster, "status", check=False).stdout.count("does not serve model other") == 4)
        guard = ["status", "--min-serving-pairs", 1, "--without-server", "pair0-party0"]
        wait_until(lambda: run_command(cluster, *guard, check=False).returncode == 0, 20)

        cluster.stop_nodes(["pair1-party1"], signal.SIGTERM)
        shutil.rmtree(cluster.get_node_directory("pair1-party1") / "data")
        cluster.restart_node("pair1-party1")
        wait_until(lambda: run_command(cluster, *guard, check=False).returncode == 0)

        edit_file(cluster.file, "\nname = 'vendor'", r"\g<0>\nmodel_names = ['other']")
        cluster.run_command("reload")
        run_command(cluster, "model", "retire", version, "--force")
        wait_until(lambda: run_command(cluster, "status", check=False).returncode == 0)


def test_a_gateway_reports_no_usage_to_another_cluster(start_cluster, twinfer_binary, model, scans, tmp_path):
    production = Cluster(Program(twinfer_binary), tmp_path / "production")
    with start_cluster(gateway_set="canary_fraction=0", **CLUSTER_FLAGS) as trial:
        shutil.copytree(trial.directory / "credentials", production.directory / "credentials")
        with production.run_nodes("--dealers", 2, "--round-trip-ms", 0):
            for cluster in (trial, production):
                cluster.publish_model(model)

            def classify_scan(scan):
                return Gateway(trial).send_request("/v1/models/linear/infer", scan.read_bytes()).status == 200

            assert all(map(classify_scan, scans))
            config_file = trial.get_node_directory("gateway0") / "node.toml"
            edit_file(config_file, "cluster_file = .*", f"cluster_file = '{production.file}'")
            trial.send_signal(["gateway0"], signal.SIGHUP)
            wait_until(lambda: "gateway0" in run_command(production, "status").stdout)
            wait_until(lambda: classify_scan(scans[0]))
            wait_until(lambda: read_usage(production) == {("hospital0", "linear"): 1})
            trial.stop_nodes(["gateway0"], signal.SIGTERM)
            assert read_usage(production) == {("hospital0", "linear"): 1}
