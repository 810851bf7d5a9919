"""An empty disk beside a large ledger, and a second copy of a server."""

import contextlib
import json
import os
import re
import shutil
import sqlite3
import subprocess
import time
import tomllib
from pathlib import Path

import pytest
from conftest import fetch_text, parse_logits, reserve_address, wait_until
from harness.dicom_peers import is_listening
from harness.loopback import parse_port
from small_models import compile_linear_model, write_scans

# One pair's ledger has about 1,140,000 records after a year. `pytest -s` prints the time and the written bytes.
RECORD_COUNT = int(os.environ.get("TWINFER_LEDGER_RECORD_COUNT", 300_000))


def fill_ledger(path):
    with contextlib.closing(sqlite3.connect(path)) as ledger:
        ledger.executescript(f"""
            PRAGMA cache_size = -200000;
            CREATE TEMP TABLE numbers AS WITH RECURSIVE n(value) AS
              (SELECT 0 UNION ALL SELECT value + 1 FROM n LIMIT {RECORD_COUNT}) SELECT value FROM n;
            BEGIN;
            INSERT INTO sessions VALUES (zeroblob(16), {RECORD_COUNT});
            INSERT INTO records SELECT zeroblob(16), value, 2, zeroblob(16), zeroblob(16) FROM numbers;
            INSERT INTO consumed_bundles SELECT zeroblob(16), value, 0, randomblob(16), randomblob(16) FROM numbers;
            COMMIT;""")


def test_an_empty_disk_copies_a_large_ledger_in_few_writes(start_cluster, run_twinfer):
    with start_cluster(dealers=2) as cluster:
        leader, follower = (Path(cluster.get_node(f"pair0-party{party}")["data_directory"]) for party in (0, 1))
        for party in (0, 1):
            cluster.kill_node(f"pair0-party{party}")
        fill_ledger(leader / "ledger.sqlite")
        shutil.rmtree(follower)
        cluster.restart_node("pair0-party0")
        start_time = time.monotonic()
        cluster.run_command("restart", "--node", "pair0-party1", check=False)
        wait_until(lambda: cluster.get_node("pair0-party1")["ready"], timeout_s=600)
        duration_s = time.monotonic() - start_time
        counters = Path(f"/proc/{cluster.get_node('pair0-party1')['pid']}/io").read_text()
        written_bytes, ledger_bytes = (
            int(re.search(r"wchar: (\d+)", counters)[1]),
            (leader / "ledger.sqlite").stat().st_size,
        )
        print(f"copied {ledger_bytes / 1e6:.0f} MB in {duration_s:.1f} s, and wrote {written_bytes / 1e6:.0f} MB")
        report = json.loads(run_twinfer("audit", leader, follower, "--json").stdout)
        assert (report["consumed_bundle_count"], report["unmatched_record_count"]) == (RECORD_COUNT, 0)
        assert written_bytes < 6 * ledger_bytes


@contextlib.contextmanager
def write_copy_config(cluster, name):
    """Yields the server's node file with other ports, in a directory beside the original's, and its metrics address."""
    text = (cluster.directory / f"nodes/{name}/node.toml").read_text()
    path = cluster.directory / "nodes/copy/node.toml"
    path.parent.mkdir()
    with reserve_address() as listen_address, reserve_address() as metrics_address:
        for key, address in (("listen_address", listen_address), ("metrics_address", metrics_address)):
            text = re.sub(f"{key} = .*", f"{key} = '{address}'", text)
        path.write_text(text)
        yield path, metrics_address


def test_a_second_server_cannot_open_a_data_directory(start_cluster, run_twinfer):
    with start_cluster(dealers=2) as cluster, write_copy_config(cluster, "pair0-party0") as (config, _):
        (config.parent / "data").symlink_to(cluster.get_node("pair0-party0")["data_directory"])
        result = run_twinfer("server", "--config", config, check=False, timeout_s=20)
        assert "another process uses the data directory" in result.stderr


def test_a_leader_gets_its_session_back_from_a_copy(start_cluster, twinfer_binary):
    name = "pair0-party0"
    with start_cluster(dealers=1, round_trip_ms=0) as cluster, write_copy_config(cluster, name) as (config, _):
        cluster.kill_node(name)
        with contextlib.ExitStack() as exit_stack:
            for session_count, path in [(2, config), (3, cluster.get_node_directory(name) / "node.toml")]:
                process = exit_stack.enter_context(subprocess.Popen([twinfer_binary, "server", "--config", path]))
                exit_stack.callback(process.kill)
                metrics_port = parse_port(tomllib.loads(path.read_text())["metrics_address"])
                wait_until(lambda port=metrics_port: is_listening(port), 60)
                wait_until(
                    lambda count=session_count: cluster.get_metric("pair0-party1", "twinfer_sessions_total") >= count, 5
                )


@pytest.mark.parametrize(("name", "dealer_count"), [("pair0-party0", 2), ("pair0-party1", 2), ("pair0-party0", 0)])
def test_a_second_copy_of_a_server_leaves_its_pair_in_service(
    start_cluster, run_twinfer, twinfer_binary, tmp_path, name, dealer_count
):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 4)
    expected = parse_logits(run_twinfer("reference", model, scans, "--json").stdout)
    with (
        start_cluster(dealers=dealer_count, round_trip_ms=0) as cluster,
        write_copy_config(cluster, name) as (config, metrics_address),
    ):
        cluster.publish_model(model)
        session_count = cluster.get_metric(name, "twinfer_sessions_total")

        def check_inference():
            output = run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear", "--json").stdout
            assert parse_logits(output) == expected

        def check_inference_and_poll_copy():
            check_inference()
            with contextlib.suppress(OSError):
                return fetch_text(f"http://{metrics_address}/status")

        copy = subprocess.Popen([twinfer_binary, "server", "--config", config])
        try:
            wait_until(check_inference_and_poll_copy, 120, "the copy listens")
            end_time = time.monotonic() + 5
            while time.monotonic() < end_time:
                check_inference()
            reason = json.loads(fetch_text(f"http://{metrics_address}/status"))["unready_reason"]
            assert ("holds the session" if name == "pair0-party0" else "has not connected") in reason
        finally:
            copy.kill()
            copy.wait()
        assert cluster.get_metric(name, "twinfer_sessions_total") == session_count
        assert cluster.get_metric("pair0-party0", "twinfer_failed_bundles_total") == 0
