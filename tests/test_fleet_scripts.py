"""The benchmark scripts, above all those that create a fleet's workload and compute its published figures."""

import json
import os
import subprocess
import sys
from collections import Counter

import pytest
from harness.json_lines import parse_json_lines
from harness.programs import REPOSITORY


def run_script(name, *arguments):
    command = [sys.executable, REPOSITORY / "bench" / name, *map(str, arguments)]
    return subprocess.check_output(command, text=True, env=os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")})


def test_every_script_starts_with_the_packages_that_scripts_bench_installs():
    paths = [path for path in REPOSITORY.glob("bench/*/*.py") if '"__main__"' in path.read_text()]
    assert paths
    for path in paths:
        assert run_script(path, "--help").startswith(f"usage: {path.name}")


@pytest.mark.parametrize("seed", range(5))
def test_trace_has_the_rates_and_studies_of_one_to_three_scans(seed):
    flood = ["--flood-rate", 30, "--flood-hospital", 5]
    requests = parse_json_lines(
        run_script("fleet/create_trace.py", "--rate", 20, "--duration-s", 1000, "--seed", seed, *flood)
    )
    flood_count = sum(request["hospital"] == 5 for request in requests)
    assert flood_count == pytest.approx(30_000, rel=0.05)
    assert len(requests) - flood_count == pytest.approx(20_000, rel=0.05)
    assert set(Counter((request["time_s"], request["hospital"]) for request in requests).values()) == {1, 2, 3}
    assert [request["scan_index"] for request in requests] == list(range(len(requests)))


def test_summary_ranks_refusals_and_wrong_results_last_and_omits_the_flood(tmp_path):
    requests = [{"hospital": 1, "latency_s": index / 100, "matches_reference": True} for index in range(1, 999)]
    requests += [{"hospital": 2, "latency_s": 0.1, "matches_reference": False}, {"hospital": 3, "latency_s": 0.1}]
    requests += [{"hospital": 0, "latency_s": 50, "matches_reference": True}] * 500
    (tmp_path / "history").write_text("".join(json.dumps(request) + "\n" for request in requests))
    summary = run_script("fleet/summarize_run.py", tmp_path / "history", "--flood-hospital", 0)
    assert "998 of 1000 exact; p50 5.00, p99 9.90, p99.9 inf, max inf s; 700 late" in summary
