"""The vendor's commands against real servers."""

import json
import shutil
from pathlib import Path

from conftest import wait_until
from small_models import compile_deep_model, compile_linear_model, write_scans


def test_publish_roll_back_and_retire(run_twinfer, start_cluster, write_model):
    with start_cluster(pairs=2, round_trip_ms=0) as cluster:

        def run_command(*arguments, **options):
            return run_twinfer("model", *arguments, "--cluster", cluster.file, "--json", **options)

        def publish_model(path, *flags):
            return json.loads(run_command("publish", path, *flags).stdout)["model_version"]

        def get_states():
            versions = json.loads(run_command("list").stdout)["versions"]
            return {version["model_version"]: (version["state"], version["ready_pair_count"]) for version in versions}

        first = publish_model(write_model("tiny", 1), "--activate")
        path = write_model("tiny", 2)
        second = publish_model(path)
        assert get_states() == {first: ("active", 2), second: ("published", 2)}
        assert publish_model(path, "--activate") == second
        assert "is active" in run_command("retire", second, check=False).stderr

        run_command("activate", first)
        run_command("retire", second)
        assert get_states() == {first: ("active", 2), second: ("retired", 0)}
        assert "is retired" in run_command("publish", path, check=False).stderr
        assert publish_model(path, "--new-version") not in (first, second)


def test_publication_and_activation_report_other_labels(run_twinfer, start_cluster, tmp_path):
    first, retrained, renamed = (
        compile_linear_model(run_twinfer, tmp_path, "linear", seed=seed, logit_count=count)
        for seed, count in enumerate((3, 3, 4))
    )
    with start_cluster(round_trip_ms=0) as cluster:

        def run_command(*arguments):
            result = run_twinfer("model", *arguments, "--cluster", cluster.file, "--json")
            return json.loads(result.stdout)["model_version"], "the labels or their order differ" in result.stderr

        first_version, has_warning = run_command("publish", first, "--activate")
        assert not has_warning
        assert not run_command("publish", retrained)[1]
        renamed_version, has_warning = run_command("publish", renamed)
        assert has_warning
        assert run_command("activate", renamed_version, "--force")[1]
        assert not run_command("activate", renamed_version, "--force")[1]
        assert run_command("activate", first_version, "--force")[1]


def test_lost_and_corrupt_shares_are_copied_from_the_other_pair(run_twinfer, start_cluster, tmp_path):
    model = compile_linear_model(run_twinfer, tmp_path, "linear")
    scans = write_scans(tmp_path / "scans", 4)
    with start_cluster(pairs=2, round_trip_ms=0) as cluster:
        version = cluster.publish_model(model)

        def kill_server(name):
            cluster.kill_node(name)
            return Path(cluster.get_node(name)["data_directory"])

        shutil.rmtree(kill_server("pair0-party0"))
        share = kill_server("pair0-party1") / "models" / f"{version}.share"
        share.write_bytes(share.read_bytes()[:-4] + bytes(4))
        cluster.restart_node("pair0-party0")
        cluster.restart_node("pair0-party1")
        wait_until(lambda: cluster.get_node("pair0-party0")["pool_bundle_count"])
        kill_server("pair1-party0")
        results = run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear", "--json").stdout
    expected = run_twinfer("reference", model, scans, "--json").stdout
    for result, reference in zip(results.splitlines(), expected.splitlines(), strict=True):
        assert json.loads(result)["logits_fixed_point"] == json.loads(reference)["logits_fixed_point"]


def test_backlog_of_a_slow_model_does_not_delay_a_fast_one(run_twinfer, start_cluster, tmp_path):
    models = [
        compile_deep_model(run_twinfer, tmp_path, "slow", 40),
        compile_linear_model(run_twinfer, tmp_path, "fast"),
    ]
    requests = [{"time_s": 0, "hospital": index % 8, "model": "slow"} for index in range(24)]
    requests += [{"time_s": 0.5 + index / 10, "hospital": 9, "model": "fast"} for index in range(5)]
    trace, history = tmp_path / "trace.jsonl", tmp_path / "history.jsonl"
    trace.write_text("\n".join(json.dumps(line | {"scan_index": index}) for index, line in enumerate(requests)))
    arguments = ["--scans", write_scans(tmp_path / "scans", 4), "--trace", trace, "--history", history]
    with start_cluster() as cluster:
        for model in models:
            cluster.publish_model(model)
        run_twinfer("load", "--cluster", cluster.file, "--verify", *models, *arguments, "--deadline-s", 30)
    results = [json.loads(line) for line in history.read_text().splitlines()]
    assert [result["status"] for result in results] == ["succeeded"] * len(requests)
    results.sort(key=lambda result: result["time_s"] + result["latency_s"])
    assert [result["model"] for result in results[:5]] == ["fast"] * 5
