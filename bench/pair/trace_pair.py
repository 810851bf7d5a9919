"""Prints where the link's and the cores' time of one pair goes under load, from a trace of both servers.

--output-directory gets the load's history and the servers' logs, from which fleet/tabulate_phases.py prints the phases.
Example: scripts/bench pair/trace_pair.py --model chest.twm --scans test/ --rate 2.2 --output-directory outputs
"""

import argparse
import json
import os
import shutil
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import get_server_names
from harness.json_lines import Json
from harness.loopback import fetch_text
from harness.programs import DEFAULT_BINARY, Program
from measurements import open_cluster, run_load, summarize_latencies, summarize_window
from rows import Row
from run import report_figures
from sampled_cluster import SampledCluster

Shares = dict[str, float]

TRACE_DURATION_S = 10  # The longest that a server records.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--scans", type=Path, required=True, help="a directory of PNG files")
    parser.add_argument("--server-cores", type=int, default=Row.server_core_count)
    parser.add_argument("--bandwidth-mbit-s", type=float, default=Row.bandwidth_mbit_s)
    parser.add_argument("--rate", type=float, required=True, help="the offered scans/s")
    parser.add_argument("--duration-s", type=float, default=60, help="the trace starts at half of it")
    parser.add_argument("--empty-pool", action="store_true", help="starts the load before the pool fills")
    parser.add_argument("--seed", type=int, default=1, help="seeds the arrivals")
    parser.add_argument("--output-directory", type=Path, required=True)
    return parser.parse_args()


def get_flow_kind(event: Json) -> str:
    kind = event["args"]["flow"].split()[0]
    return {"batch": "scans", "pads": "OTs", "triples": "triples"}.get(kind, "other")


def divide_link_time(events: list[Json], bandwidth_mbit_s: float) -> Shares:
    """Replays the sent frames at the link's rate."""
    frames = sorted((event for event in events if event.get("cat") == "sent"), key=lambda event: event["ts"])
    times_us: Shares = defaultdict(float)
    gaps_us = []  # Before each frame: when the link became free, and when the frame was sent.
    free_time_us = frames[0]["ts"]
    for frame in frames:
        gaps_us.append((min(free_time_us, frame["ts"]), frame["ts"]))
        transmission_us = 8 * frame["args"]["bytes"] / bandwidth_mbit_s
        times_us[f"link: sending {get_flow_kind(frame)}"] += transmission_us
        free_time_us = max(free_time_us, frame["ts"]) + transmission_us
    # By whether the frame belongs to a scan, the earliest time at which this or a later frame was ready.
    ready_times_us = {True: free_time_us, False: free_time_us}
    for frame, (begin_us, end_us) in zip(reversed(frames), reversed(gaps_us), strict=True):
        is_scan = get_flow_kind(frame) == "scans"
        ready_times_us[is_scan] = min(ready_times_us[is_scan], frame["ts"] - frame["args"]["queued_us"])
        scan_us = max(end_us - max(ready_times_us[True], begin_us), 0)
        any_us = max(end_us - max(min(ready_times_us.values()), begin_us), 0)
        times_us["link: idle, with a scan's frame ready"] += scan_us
        times_us["link: idle, with only generation's frames ready"] += any_us - scan_us
        times_us["link: idle, without a frame"] += end_us - begin_us - any_us
    return {name: time_us / (free_time_us - frames[0]["ts"]) for name, time_us in times_us.items()}


def trace_server(cluster: SampledCluster, name: str, row: Row) -> Shares:
    start_time_s, first = time.monotonic(), cluster.read_metrics(name)
    text = fetch_text(cluster.get_page_url(name, f"/trace?duration_s={TRACE_DURATION_S}"))
    core_s, last = (time.monotonic() - start_time_s) * row.server_core_count, cluster.read_metrics(name)
    process, generation, disk = (
        (last[metric] - first[metric]) / core_s
        for metric in ("process_cpu_seconds_total", "generation_seconds_total", "ledger_commit_seconds_sum")
    )
    events = json.loads(text)["traceEvents"]
    tasks: Shares = defaultdict(float)
    for event in events:
        if event.get("cat") == "task":
            tasks[get_flow_kind(event)] += event["dur"] / 1e6 / (TRACE_DURATION_S * row.server_core_count)
    scans = tasks.pop("scans")
    # A job's traced task includes the time for which it yielded, and the metric does not.
    jobs = {f"cores: generating {kind}": generation * share / sum(tasks.values()) for kind, share in tasks.items()}
    return {
        **divide_link_time(events, row.bandwidth_mbit_s),
        **jobs,
        "cores: scans": scans,
        "cores: TLS, kernel, event loop and tracing": process - generation - scans,
        "cores: idle": 1 - process,
        "disk: ledger commits": disk * row.server_core_count,
    }


def main() -> None:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    row = Row(
        server_core_count=arguments.server_cores,
        dealer_count=0,
        other_core_count=len(cores) - 2 * arguments.server_cores,
        bandwidth_mbit_s=arguments.bandwidth_mbit_s,
        server_settings=("log_level=debug",),
        rate_scans_per_s=arguments.rate,
        duration_s=arguments.duration_s,
    )
    names = get_server_names(0)
    program = Program(arguments.binary.resolve(), cores)
    with open_cluster(program, row, arguments.seed) as (cluster, _), ThreadPoolExecutor() as executor:
        cluster.time_publication(arguments.model)
        if not arguments.empty_pool:
            cluster.wait_until_idle()
        running_load = executor.submit(run_load, cluster, row, arguments.scans, arguments.seed)
        time.sleep(row.duration_s / 2)
        leader, follower = executor.map(lambda name: trace_server(cluster, name, row), names)
        load = running_load.result()
        arguments.output_directory.mkdir(parents=True, exist_ok=True)
        shutil.copy(cluster.directory / "history.jsonl", arguments.output_directory)
        for name in names:
            shutil.copy(cluster.get_node_directory(name) / "log", arguments.output_directory / f"{name}.log")
    figures = summarize_window(row, load.samples[len(load.samples) // 4 :]) | summarize_latencies(row, load)
    report_figures("load", figures, None)
    print("\n| Percent of the trace | Leader | Follower |\n|---|---|---|")
    for name in sorted(leader | follower):
        print(f"| {name} | {100 * leader.get(name, 0):.1f} | {100 * follower.get(name, 0):.1f} |")


if __name__ == "__main__":
    main()
