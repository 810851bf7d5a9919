"""More models than one pair holds, on real processes. tests/simulation/simulated_placement_test.cc has the faults."""

import json
import re
import signal

from conftest import parse_json_lines
from harness.cluster import get_server_names
from small_models import compile_linear_model, write_scans


def test_the_first_of_forty_versions_is_served_after_a_restart(start_cluster, run_twinfer, tmp_path):
    model = compile_linear_model(run_twinfer, tmp_path, "linear")
    scans = write_scans(tmp_path / "scans", 1)
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        flags = ["--cluster", cluster.file, "--json"]
        versions = [
            json.loads(run_twinfer("model", "publish", model, "--new-version", *flags).stdout)["model_version"]
            for _ in range(40)
        ]
        cluster.stop_nodes(get_server_names(0), signal.SIGTERM)
        cluster.restart_nodes(get_server_names(0))
        assert run_twinfer("model", "activate", versions[0], *flags).stderr == ""
        served = run_twinfer("infer", scans, "--model", "linear", "--deadline-s", 120, *flags).stdout
        expected = run_twinfer("reference", model, scans, "--json").stdout
        assert parse_json_lines(served)[0]["logits"] == parse_json_lines(expected)[0]["logits"]


def test_an_activation_names_the_models_that_do_not_fit(start_cluster, run_twinfer, write_model):
    def publish_model(cluster, kind):
        arguments = ["model", "publish", write_model(kind, 1), "--cluster", cluster.file, "--activate"]
        return run_twinfer(*arguments, check=False)

    with start_cluster(round_trip_ms=0, server_set="memory_limit_mib=32") as cluster:
        needed_mib = int(re.search(r"needs memory_limit_mib = (\d+)", publish_model(cluster, "residual").stderr)[1])
    with start_cluster(round_trip_ms=0, server_set=f"memory_limit_mib={needed_mib + 1}") as cluster:
        first, second = (publish_model(cluster, kind) for kind in ("residual", "tiny"))
        assert (first.returncode, "do not fit" in first.stderr) == (0, False)
        assert (second.returncode, "can be late: residual, tiny; add pairs" in second.stderr) == (0, True)
        assert cluster.get_metric("pair0-party0", "twinfer_unfitting_model_count") == 2
