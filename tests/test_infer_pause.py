"""`infer` gives each scan one final answer, also across a suspension of its process."""

import signal
import subprocess
import time

from conftest import parse_json_lines, wait_until
from small_models import compile_linear_model, write_scans

DEADLINE_S = 4


def test_infer_exits_if_a_resubmission_after_a_pause_fails(start_cluster, run_twinfer, twinfer_binary, tmp_path):
    scans = sorted(write_scans(tmp_path / "scans", 3).iterdir())
    with start_cluster(dealers=1, round_trip_ms=300, server_set=["pool_bundle_count=1"]) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "linear"))
        wait_until(lambda: cluster.read_metrics("pair0-party0")["pool_bundle_count"] >= 1, 60)
        cluster.kill_node("dealer0")
        # One scan succeeds. The third starts after that, and is refused while the other one is submitted again.
        command = [twinfer_binary, "infer", *scans, "--cluster", cluster.file, "--model", "linear", "--json"]
        command += ["--deadline-s", str(DEADLINE_S), "--concurrency", "2"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                time.sleep(1.8 * DEADLINE_S)
                for scan in scans[:2]:
                    scan.unlink()
                process.send_signal(signal.SIGSTOP)
                time.sleep(2)
                process.send_signal(signal.SIGCONT)
                output, _ = process.communicate(timeout=60)
            finally:
                process.kill()
    assert len(parse_json_lines(output)) == len(scans)
