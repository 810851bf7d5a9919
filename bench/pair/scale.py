"""Measures the cost of each node as a local cluster grows, at a constant load per pair and per dealer.

Example: scripts/bench pair/scale.py --model small.twm --scans scans --pairs 4 64 256
"""

import argparse
import json
import os
import statistics
import time
from pathlib import Path

from harness.processes import read_cpu_time_s, read_peak_resident_bytes
from harness.programs import DEFAULT_BINARY, Program
from sampled_cluster import start_cluster

PAIRS_PER_DEALER = 2
RATE_PER_PAIR_SCANS_PER_S = 0.2
THREAD_SETTINGS = ("worker_thread_count=1",)


def measure_fleet(program: Program, pair_count: int, arguments: argparse.Namespace) -> None:
    flags: list[object] = ["--pairs", pair_count, "--dealers", pair_count // PAIRS_PER_DEALER]
    for setting in THREAD_SETTINGS:
        flags += ["--server-set", setting, "--dealer-set", setting]
    with start_cluster(program, flags) as cluster:
        publish_s = cluster.time_publication(arguments.model)
        cluster.wait_until_idle()
        nodes = cluster.get_status()["nodes"]
        start_cpu_s, start_time_s = [read_cpu_time_s(node["pid"]) for node in nodes], time.monotonic()
        summary = program.run_command(
            *("load", "--cluster", cluster.file, "--scans", arguments.scans, "--verify", cluster.model, "--json"),
            *("--model", cluster.model_name, "--rate", RATE_PER_PAIR_SCANS_PER_S * pair_count),
            *("--duration-s", arguments.duration_s),
        )
        end_cpu_s, elapsed_s = [read_cpu_time_s(node["pid"]) for node in nodes], time.monotonic() - start_time_s
        figures = {"pair_count": pair_count, "publish_s": round(publish_s, 2)} | json.loads(summary)
        for role in ("server", "dealer"):
            indices = [index for index, node in enumerate(nodes) if node["role"] == role]
            pids = [nodes[index]["pid"] for index in indices]
            samples = {
                "cpu_ms_per_s": [1000 * (end_cpu_s[index] - start_cpu_s[index]) / elapsed_s for index in indices],
                "peak_mib": [read_peak_resident_bytes(pid) / 2**20 for pid in pids],
            }
            if os.geteuid() == 0:  # Nodes are not dumpable, so only root can list their descriptors.
                samples["descriptor_count"] = [len(os.listdir(f"/proc/{pid}/fd")) for pid in pids]
            for name, values in samples.items():
                figures[f"{role}_{name}"] = {"mean": round(statistics.mean(values), 1), "max": round(max(values), 1)}
        print(json.dumps(figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--scans", type=Path, required=True)
    parser.add_argument("--pairs", type=int, nargs="+", default=[4, 64, 256])
    parser.add_argument("--duration-s", type=float, default=30)
    arguments = parser.parse_args()
    program = Program(arguments.binary.resolve())
    for pair_count in arguments.pairs:
        measure_fleet(program, pair_count, arguments)


if __name__ == "__main__":
    main()
