"""The cluster commands, and the configuration files that they write."""

import json
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until


def test_a_killed_server_restarts_and_down_stops_a_paused_one(start_cluster):
    with start_cluster(dealers=2, dealer_bandwidth_mbit_s=1000) as cluster:
        assert [node["ready"] for node in cluster.get_status()["nodes"]] == [True] * 4
        assert "already running" in cluster.run_command("up", check=False).stderr
        os.kill(cluster.get_node("pair0-party1")["pid"], signal.SIGKILL)
        cluster.restart_node("pair0-party1")
        wait_until(lambda: cluster.get_node("pair0-party1")["ready"])
        os.kill(cluster.get_node("pair0-party0")["pid"], signal.SIGSTOP)
    status = cluster.get_status()
    assert [process["pid"] for process in status["nodes"] + status["shapers"]] == [None] * 7


def test_concurrent_clusters_pin_their_servers_to_separate_cores(start_cluster):
    def get_server_cores(_):
        with start_cluster(server_cores=1) as cluster:
            return [os.sched_getaffinity(cluster.get_node(f"pair0-party{party}")["pid"]) for party in (0, 1)]

    expected = [{core} for core in sorted(os.sched_getaffinity(0))[:2]]
    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(get_server_cores, range(4))) == [expected] * 4


def test_the_servers_share_the_memory_limit_that_one_server_has_by_default(start_cluster):
    with start_cluster(pairs=2, round_trip_ms=0) as cluster:
        share_mib = cluster.get_metric("pair1-party1", "twinfer_memory_limit_bytes") / 2**20
        path = cluster.get_node_directory("pair0-party0") / "node.toml"
        path.write_text(re.sub(r"memory_limit_mib = \d+", "", path.read_text()))
        cluster.kill_node("pair0-party0")
        cluster.restart_node("pair0-party0")
        default_mib = cluster.get_metric("pair0-party0", "twinfer_memory_limit_bytes") / 2**20
    assert default_mib <= 2 / 3 * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") / 2**20
    assert share_mib == max(default_mib // 4, 1536)


@pytest.mark.parametrize(
    ("setting", "expected"),
    [("pool_size=4", "key 'pool_size': is unknown"), ("pool_bundle_count=0", "expected an integer from 1")],
)
def test_up_reports_why_a_node_exits(run_twinfer, tmp_path, setting, expected):
    result = run_twinfer("cluster", "up", "--directory", tmp_path, "--server-set", setting, check=False)
    assert result.returncode == 1
    assert expected in result.stderr
    status = json.loads(run_twinfer("cluster", "status", "--directory", tmp_path, "--json").stdout)
    assert not any(node["pid"] for node in status["nodes"])


def test_down_ignores_another_process_with_a_recorded_pid(start_cluster):
    with start_cluster() as cluster:
        path = cluster.directory / "processes.json"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other_process:
        state = json.loads(path.read_text())
        state["processes"][0]["pid"] = other_process.pid
        path.write_text(json.dumps(state))
        cluster.run_command("down")
        assert other_process.poll() is None
