"""Prints where the time of an idle scan and of a restart goes, from the traces of both servers of a pair.

Example: scripts/bench pair/timeline.py --model chest.twm --scan scan.png --server-cores 14 --bandwidth-mbit-s 5000
Other flags go to `twinfer cluster up`. Both servers share this machine's monotonic clock. Exits with 1 if a result
differs from `twinfer reference`.
"""

import argparse
import bisect
import json
import signal
import time
from collections import Counter, defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import get_server_names
from harness.json_lines import Json
from harness.loopback import fetch_text
from harness.programs import DEFAULT_BINARY, Program
from sampled_cluster import SampledCluster, start_cluster

SERVER_NAMES = get_server_names(0)
DEADLINE_S = 300


@dataclass(frozen=True)
class Event:
    party: int
    category: str
    flow: str
    stage: str
    tile_index: int
    begin_s: float
    end_s: float
    byte_count: int


def fetch_trace(cluster: SampledCluster, party: int, duration_s: float) -> list[Event]:
    """Waits for a server that is starting."""
    deadline_s = time.monotonic() + DEADLINE_S
    while True:
        try:
            text = fetch_text(cluster.get_page_url(SERVER_NAMES[party], f"/trace?duration_s={duration_s}"), DEADLINE_S)
            break
        except OSError:
            if time.monotonic() > deadline_s:
                raise
            time.sleep(0.01)
    return [
        Event(
            party,
            event["cat"],
            event["args"]["flow"],
            event["name"],
            event["args"]["tile"],
            event["ts"] / 1e6,
            (event["ts"] + event.get("dur", 0)) / 1e6,
            event["args"]["bytes"],
        )
        for event in json.loads(text)["traceEvents"]
        if "ts" in event
    ]


def start_traces(executor: ThreadPoolExecutor, cluster: SampledCluster, duration_s: int) -> list[Future[list[Event]]]:
    return [executor.submit(fetch_trace, cluster, party, duration_s) for party in (0, 1)]


def get_end_time_s(event: Event) -> float:
    return event.end_s


def measure_critical_path(events: list[Event], one_way_s: float) -> Json:
    """Walks back from a scan's last task, and assumes that a task has waited for the last event before its start."""
    events = sorted(events, key=get_end_time_s)
    inputs = [[event for event in events if event.party == party and event.category != "sent"] for party in (0, 1)]
    writers = defaultdict(list)
    for event in events:
        if event.category == "task" and event.byte_count > 0:
            writers[event.party, event.stage, event.tile_index].append(event)
    durations_s: defaultdict[str, float] = defaultdict(float)
    counts: Counter[str] = Counter()
    task = next(event for event in reversed(events) if event.category == "task")
    while True:
        kind = "gates" if " round " in task.stage else "convolutions" if task.stage.endswith("multiply") else "other"
        durations_s[kind] += task.end_s - task.begin_s
        counts["tasks"] += 1
        index = bisect.bisect_left(inputs[task.party], task.begin_s, key=get_end_time_s)
        if index == 0:
            return {**counts, **{f"{name}_s": round(duration_s, 3) for name, duration_s in durations_s.items()}}
        previous = inputs[task.party][index - 1]
        durations_s["dispatch"] += task.begin_s - previous.end_s
        task = previous
        if previous.category == "received":
            candidates = writers[1 - previous.party, previous.stage, previous.tile_index]
            task = candidates[
                max(bisect.bisect_left(candidates, previous.end_s - one_way_s, key=get_end_time_s) - 1, 0)
            ]
            counts["flights"] += 1
            durations_s["propagation"] += one_way_s
            durations_s["transmission"] += previous.end_s - task.end_s - one_way_s


def trace_idle_scan(cluster: SampledCluster, scan: Path, duration_s: int, one_way_s: float) -> Json:
    with ThreadPoolExecutor() as executor:
        traces = start_traces(executor, cluster, duration_s)
        time.sleep(0.2)
        latency_s = cluster.classify_scan(scan)
        events = [event for trace in traces for event in trace.result() if event.flow.startswith("batch")]
    return {"latency_s": round(latency_s, 2), **measure_critical_path(events, one_way_s)}


def summarize_flows(events: list[Event], start_time_s: float) -> dict[str, str]:
    """For the first flow of each kind at the leader: its first and last task, and its tasks' total time."""
    flows = defaultdict(list)
    for event in sorted(events, key=get_end_time_s):
        if event.category == "task":
            flows[event.flow].append(event)
    summaries: dict[str, str] = {}
    for name, tasks in sorted(flows.items(), key=lambda flow: flow[1][-1].end_s):
        begin_s, end_s = min(task.begin_s for task in tasks) - start_time_s, tasks[-1].end_s - start_time_s
        busy_s = sum(task.end_s - task.begin_s for task in tasks)
        summaries.setdefault(name.split()[0], f"{begin_s:.2f}-{end_s:.2f} ({busy_s:.1f} core-s)")
    return summaries


def trace_restart(cluster: SampledCluster, scan: Path, duration_s: int) -> Json:
    cluster.stop_nodes(SERVER_NAMES, signal.SIGKILL)
    start_time_s = time.monotonic()
    with ThreadPoolExecutor(4) as executor:
        trace = executor.submit(fetch_trace, cluster, 0, duration_s)
        list(executor.map(cluster.restart_node, SERVER_NAMES))
        started_s = time.monotonic() - start_time_s
        arguments = ["--cluster", cluster.file, "--model", cluster.model_name, "--deadline-s", DEADLINE_S]
        result = cluster.program.run_json_command("infer", scan, *arguments)
        result_s = time.monotonic() - start_time_s
    cluster.compare_with_reference(scan, result)
    flows = summarize_flows(trace.result(), start_time_s)
    return {"result_s": round(result_s, 2), "started_s": round(started_s, 2), **flows}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--scan", type=Path, required=True)
    parser.add_argument("--scan-trace-s", type=int, default=10, help="at most 10")
    parser.add_argument("--restart-trace-s", type=int, default=10, help="at most 10; 0 skips the restart")
    parser.add_argument("--round-trip-ms", type=float, default=30)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments, cluster_flags = parser.parse_known_args()

    cluster_flags += ["--round-trip-ms", str(arguments.round_trip_ms)]
    with start_cluster(Program(arguments.binary), cluster_flags) as cluster:
        cluster.time_publication(arguments.model)
        cluster.wait_until_idle()
        one_way_s = arguments.round_trip_ms / 2000
        print(json.dumps(trace_idle_scan(cluster, arguments.scan, arguments.scan_trace_s, one_way_s)), flush=True)
        if arguments.restart_trace_s > 0:
            print(json.dumps(trace_restart(cluster, arguments.scan, arguments.restart_trace_s)))


if __name__ == "__main__":
    main()
