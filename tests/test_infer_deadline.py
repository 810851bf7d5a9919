"""`infer` on a link on which a scan takes longer than its deadline, and with a pause that does."""

import signal
import subprocess
import time

from conftest import parse_json_lines
from harness.cluster import get_server_names
from small_models import compile_deep_model, write_scans


def test_scans_behind_running_scans_are_submitted_again(run_twinfer, start_cluster, tmp_path):
    scans = write_scans(tmp_path / "scans", 12)
    with start_cluster(dealers=1, round_trip_ms=1000, bandwidth_mbit_s=0) as cluster:
        cluster.publish_model(compile_deep_model(run_twinfer, tmp_path, "chest", 2))
        flags = ["--cluster", cluster.file, "--model", "chest", "--json"]
        run_twinfer("infer", scans / "000.png", *flags)
        results = parse_json_lines(run_twinfer("infer", scans, *flags, "--deadline-s", 4, check=False).stdout)
    assert [result["status"] for result in results] == ["succeeded"] * 12, str(results)


def test_scans_of_a_suspended_process_are_submitted_again(run_twinfer, twinfer_binary, start_cluster, tmp_path):
    scans = write_scans(tmp_path / "scans", 40)
    with start_cluster(dealers=1, round_trip_ms=30) as cluster:
        cluster.publish_model(compile_deep_model(run_twinfer, tmp_path, "chest", 2))
        command = [twinfer_binary, "infer", scans, "--cluster", cluster.file, "--model", "chest", "--json"]
        with subprocess.Popen([*command, "--deadline-s", "8"], stdout=subprocess.PIPE, text=True) as process:
            output = process.stdout.readline()
            process.send_signal(signal.SIGSTOP)
            time.sleep(11)  # The servers close a connection after 10 s of silence.
            process.send_signal(signal.SIGCONT)
            output += process.stdout.read()
    assert [result["status"] for result in parse_json_lines(output)] == ["succeeded"] * 40


def test_a_suspension_during_the_resolution_of_the_model_fails_no_scan(
    run_twinfer, twinfer_binary, start_cluster, tmp_path
):
    with start_cluster(dealers=1, round_trip_ms=0) as cluster:
        cluster.publish_model(compile_deep_model(run_twinfer, tmp_path, "chest", 2))
        scans, server_names = write_scans(tmp_path / "scans", 1), get_server_names(0)
        cluster.send_signal(server_names, signal.SIGSTOP)
        with subprocess.Popen(
            [twinfer_binary, "infer", scans, "--cluster", cluster.file, "--model", "chest"]
        ) as process:
            time.sleep(1.5)
            process.send_signal(signal.SIGSTOP)
            cluster.send_signal(server_names, signal.SIGCONT)
            time.sleep(6.5)  # A resolution ends after 6 s.
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 0
