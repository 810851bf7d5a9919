"""Times the recovery of a pair whose follower restarts, while a second pair runs scans.

Example: scripts/bench pair/recovery.py --model chest.twm --scans SCANS --server-cores 4
The cases are a restart with the server's disk, with an empty disk, and with an empty disk during a publication, each
with one stored version and with --version-count. Other flags go to `twinfer cluster up`. Exits with 1 if a first result
takes over 10 s from the restart, or differs from `twinfer reference`.
"""

import argparse
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from harness.polling import wait_until
from harness.programs import DEFAULT_BINARY, Program
from sampled_cluster import SampledCluster, start_cluster

MAX_RECOVERY_S = 10
TIMEOUT_S = 300
SOURCE_NAME, RESTARTED_NAME = "pair0-party1", "pair1-party1"
# By name: whether the disk is empty, and whether a publication runs.
CASES = {"own disk": (False, False), "empty disk": (True, False), "empty disk, publication": (True, True)}


def write_pair_file(cluster: SampledCluster, pair_index: int) -> Path:
    """Returns a cluster file that lists only one pair."""
    tables = re.split(r"(?m)^(?=\[\[)", cluster.file.read_text())
    other_name = f"pair{1 - pair_index}-party0"
    path = cluster.directory / f"pair{pair_index}.toml"
    path.write_text("".join(table for table in tables if other_name not in table))
    return path


@contextmanager
def run_load(cluster: SampledCluster, scans: Path, rate: float) -> Iterator[None]:
    arguments = ["--cluster", write_pair_file(cluster, 0), "--scans", scans, "--verify", cluster.model]
    arguments += ["--model", cluster.model_name, "--rate", str(rate), "--duration-s", "86400"]
    with subprocess.Popen(cluster.program.build_command("load", *arguments), stdout=subprocess.DEVNULL) as load:
        try:
            yield
        finally:
            load.send_signal(signal.SIGINT)


@contextmanager
def run_publication(cluster: SampledCluster) -> Iterator[None]:
    """Enters once the source has a part of a new version, and exits after the command."""
    command = cluster.program.build_command(
        "model", "publish", cluster.model, "--new-version", "--cluster", cluster.file
    )
    directory = cluster.get_node_directory(SOURCE_NAME) / "data/models"
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as publication:
        wait_until(lambda: any(directory.glob("*.partial")) or publication.poll() is not None, TIMEOUT_S)
        yield


def time_recovery(cluster: SampledCluster, scan: Path, version: str, case: str) -> float:
    is_empty, has_publication = CASES[case]
    data_directory = cluster.get_node_directory(RESTARTED_NAME) / "data"
    cluster.kill_node(RESTARTED_NAME)
    if is_empty:
        shutil.rmtree(data_directory)
    with run_publication(cluster) if has_publication else nullcontext():
        start_time_s = time.time()
        cluster.restart_node(RESTARTED_NAME)
        arguments = ["--cluster", write_pair_file(cluster, 1), "--model", cluster.model_name, "--deadline-s", TIMEOUT_S]
        result = cluster.program.run_json_command("infer", scan, *arguments)
        recovery_s = time.time() - start_time_s
    cluster.compare_with_reference(scan, result)
    copy_s = (data_directory / f"models/{version}.share").stat().st_ctime - start_time_s
    print(f"  {case}: first result after {recovery_s:.2f} s" + f", share after {copy_s:.2f} s" * is_empty, flush=True)
    return recovery_s


def list_shares(cluster: SampledCluster, name: str) -> set[str]:
    return {path.name for path in (cluster.get_node_directory(name) / "data/models").glob("*.share")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--scans", type=Path, required=True, help="a directory")
    parser.add_argument("--rate", type=float, default=1.5, help="scans per second on the other pair")
    parser.add_argument("--version-count", type=int, default=40)
    parser.add_argument("--restart-count", type=int, default=3, help="of each case")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments, cluster_flags = parser.parse_known_args()

    scan = min(arguments.scans.glob("*.*"))
    durations_s = []
    with start_cluster(Program(arguments.binary), ["--pairs", 2, *cluster_flags]) as cluster:
        cluster.time_publication(arguments.model)
        (share_name,) = list_shares(cluster, SOURCE_NAME)
        for version_count in sorted({1, arguments.version_count}):
            while len(list_shares(cluster, SOURCE_NAME)) < version_count:
                cluster.run_twinfer("model", "publish", cluster.model, "--new-version", "--cluster", cluster.file)
            print(f"at least {version_count} stored versions", flush=True)
            with run_load(cluster, arguments.scans, arguments.rate):
                for case in [*CASES] * arguments.restart_count:
                    wait_until(lambda: list_shares(cluster, RESTARTED_NAME) == list_shares(cluster, SOURCE_NAME), 600)
                    wait_until(lambda: cluster.read_metrics(SOURCE_NAME)["running_scan_count"] > 0, TIMEOUT_S)
                    durations_s.append(time_recovery(cluster, scan, Path(share_name).stem, case))
    print(f"longest recovery: {max(durations_s):.2f} s")
    sys.exit(0 if max(durations_s) <= MAX_RECOVERY_S else 1)


if __name__ == "__main__":
    main()
