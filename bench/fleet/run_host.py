"""Runs the nodes that tools/create_fleet.py assigned to one host, until all have exited.

It appends each node's log to NAME.log, and its metrics and the host's CPU times to NAME.samples, for summarize_run.py
and tabulate_phases.py.
Example: scripts/bench fleet/run_host.py --fleet fleet --host a0 --output-directory outputs
"""

import argparse
import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

from harness.json_lines import Json, append_line
from harness.metrics import read_metrics
from harness.programs import DEFAULT_BINARY

SAMPLE_INTERVAL_S = 2
METRIC_NAMES = (
    "pool_bundle_count",
    "pool_triple_count",
    "running_scan_count",
    "succeeded_attempts_total",
    "refused_attempts_total",
    "backlog_seconds",
    "penalty_seconds",
    "process_cpu_seconds_total",
    "process_resident_memory_bytes",
    "peer_sent_bytes_total",
    "link_round_trip_seconds",
    "link_retransmitted_segments_total",
    "link_pacing_bytes_per_second",
    "generation_seconds_total",
    "ledger_commit_seconds_sum",
    "ledger_commit_seconds_count",
    "placed_model_count",
)


def start_node(options: argparse.Namespace, node: Json) -> subprocess.Popen[bytes]:
    command = [options.binary, node["role"], "--config", options.fleet / "nodes" / node["name"] / "node.toml"]
    with (options.output_directory / f"{node['name']}.log").open("a") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def read_host_times() -> dict[str, float]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    tick_rate = os.sysconf("SC_CLK_TCK")
    busy = user + nice + system + irq + softirq
    ticks = {"host_cpu_s": busy, "host_steal_s": steal, "host_idle_s": idle, "host_disk_wait_s": iowait}
    return {name: count / tick_rate for name, count in ticks.items()}


def read_run_queue_delay_s(process_id: int) -> float:
    """The time for which the process's threads were runnable and had no core."""
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[1]) for path in paths) / 1e9


def append_sample(options: argparse.Namespace, node: Json, process_id: int) -> None:
    metrics = read_metrics(f"http://127.0.0.1:{node['metrics_port']}/metrics")
    sample = {name: round(metrics[name], 3) for name in METRIC_NAMES if name in metrics}
    sample |= read_host_times() | {"run_queue_s": read_run_queue_delay_s(process_id), "time_s": round(time.time(), 1)}
    append_line(options.output_directory / f"{node['name']}.samples", sample)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--fleet", type=Path, required=True)
    parser.add_argument("--host", required=True)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--output-directory", type=Path, default=Path())
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    nodes = [node for node in json.loads((options.fleet / "nodes.json").read_text()) if node["host"] == options.host]
    processes = [start_node(options, node) for node in nodes]
    while any(process.poll() is None for process in processes):
        time.sleep(SAMPLE_INTERVAL_S)
        for node, process in zip(nodes, processes, strict=True):
            with contextlib.suppress(OSError):  # The node is starting, paused or stopped.
                append_sample(options, node, process.pid)


if __name__ == "__main__":
    main()
