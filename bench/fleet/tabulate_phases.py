"""Prints, as Markdown tables, where the time of the requests and of the machines went in a run of `twinfer load`.

The servers need `log_level = "debug"`, at which they log each scan's phases.
Example: scripts/bench fleet/tabulate_phases.py history.jsonl --outputs outputs
"""

import argparse
import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from harness.json_lines import Json, parse_json_lines
from summarize_run import format_requests, sum_increases

Values = dict[str, float]

PHASE_LINE = re.compile(r'"node":"pair\d+-party(\d)","message":"phases of bundle (\w+): ([^"]+)"')
SLOW_PAIR_COUNT = 3


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print()
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def read_server_phases(directory: Path) -> dict[tuple[str, int], Values]:
    """By bundle id and party."""
    phases = {}
    for path in directory.rglob("pair*.log"):
        for party, bundle_id, fields in PHASE_LINE.findall(path.read_text()):
            phases[bundle_id, int(party)] = {name: float(value) for name, value in re.findall(r"(\w+)=(\S+)", fields)}
    return phases


def divide_latency(request: Json, leader: Values, follower: Values) -> Values:
    """The entries before `latency` add up to it. It follows the attempt that gave the result, at its leader."""
    (attempt,) = (attempt for attempt in request["attempts"] if "error" not in attempt)
    first_start_s = request["attempts"][0]["start_s"]
    phases = {
        "wait in the client": first_start_s,
        "earlier attempts": attempt["start_s"] - first_start_s,
        **{name: duration_s for name, duration_s in leader.items() if name != "task_time"},
    }
    phases["upload and reply"] = request["latency_s"] - sum(phases.values())
    return phases | {
        "latency": request["latency_s"],
        **{f"follower's {name}": follower[name] for name in ("compute", "loop_wait", "worker_wait", "send_wait")},
        "a server's task time": (leader["task_time"] + follower["task_time"]) / 2,
    }


def count_overlapping_scans(request: Json, pair_requests: list[Json]) -> float:
    """The mean number of other requests that the pair had during `request`."""
    start_s, end_s = request["submission_unix_time_s"], request["completion_unix_time_s"]
    overlap_s = sum(
        max(min(end_s, other["completion_unix_time_s"]) - max(start_s, other["submission_unix_time_s"]), 0)
        for other in pair_requests
    )
    return float(overlap_s / (end_s - start_s) - 1)


def print_phases(phases_by_pair: dict[int, list[Values]]) -> None:
    ordered = sorted((phases for pair in phases_by_pair.values() for phases in pair), key=lambda row: row["latency"])
    count = len(ordered)
    groups = ordered[count * 45 // 100 : math.ceil(count * 0.55)], ordered[count * 99 // 100 :]
    rows = []
    for name in ordered[0]:
        pair_means = [statistics.mean(phases[name] for phases in pair) for pair in phases_by_pair.values()]
        values = [statistics.mean(phases[name] for phases in group) for group in groups]
        values += [get_percentile(pair_means, fraction) for fraction in (0.5, 0.9, 1)]
        rows.append([name, *(f"{value:.3f}" for value in values)])
    print_table(["Phase, s", "Typical request", "Slowest 1%", "Pairs' means: 50%", "90%", "Last"], rows)


def describe_machine(samples: list[Json], task_time_s: float) -> Values:
    """Percentages are of the machine's cores. A task's time includes that for which its thread was preempted."""

    def get_increase(name: str) -> float:
        return sum_increases([samples], name)

    elapsed_s = samples[-1]["time_s"] - samples[0]["time_s"]
    scan_count = max(get_increase("succeeded_attempts_total"), 1)
    server_s = get_increase("process_cpu_seconds_total")
    times_s = {
        "server": server_s,
        "its generation tasks": get_increase("generation_seconds_total"),
        "its scan tasks": task_time_s * scan_count,
        "other processes and interrupts": get_increase("host_cpu_s") - server_s,
        "stolen by the host": get_increase("host_steal_s"),
        "waiting for the disk": get_increase("host_disk_wait_s"),
        "idle": get_increase("host_idle_s"),
        "server's threads in the run queue": get_increase("run_queue_s"),
    }
    core_s = sum(get_increase(f"host_{name}_s") for name in ("cpu", "steal", "idle", "disk_wait"))
    sync_count = max(get_increase("ledger_commit_seconds_count"), 1)
    return {f"{name}, %": 100 * time_s / core_s for name, time_s in times_s.items()} | {
        "scans/s": scan_count / elapsed_s,
        "server's core-s per scan": server_s / scan_count,
        "sent Mbit/s": get_increase("peer_sent_bytes_total") * 8e-6 / elapsed_s,
        "TCP round trip, ms": 1e3 * statistics.mean(sample["link_round_trip_seconds"] for sample in samples),
        "retransmissions/s": get_increase("link_retransmitted_segments_total") / elapsed_s,
        "ledger sync, ms": 1e3 * get_increase("ledger_commit_seconds_sum") / sync_count,
    }


def describe_machines(directory: Path, requests: list[Json], phases: dict[int, list[Values]]) -> dict[str, Values]:
    start_s = min(request["submission_unix_time_s"] for request in requests)
    end_s = max(request["submission_unix_time_s"] for request in requests)
    machines = {}
    for pair, pair_phases in phases.items():
        task_time_s = statistics.mean(row["a server's task time"] for row in pair_phases)
        for path in directory.rglob(f"pair{pair}-party?.samples"):
            samples = [sample for sample in parse_json_lines(path.read_text()) if start_s <= sample["time_s"] <= end_s]
            machines[path.stem] = describe_machine(samples, task_time_s)
    return machines


def print_machines(machines: dict[str, Values], phases_by_pair: dict[int, list[Values]]) -> None:
    latencies_s = {pair: statistics.mean(row["latency"] for row in rows) for pair, rows in phases_by_pair.items()}
    slow_pairs = sorted(latencies_s, key=lambda pair: -latencies_s[pair])[:SLOW_PAIR_COUNT]
    rows = []
    for name in next(iter(machines.values())):
        values = [machine[name] for machine in machines.values()]
        row = [name, *(f"{get_percentile(values, fraction):.3g}" for fraction in (0.5, 0.9, 1))]
        row += [
            "; ".join(f"{machines[f'pair{pair}-party{party}'][name]:.3g}" for party in (0, 1)) for pair in slow_pairs
        ]
        rows.append(row)
    slow_titles = [f"Pair {pair} (mean {latencies_s[pair]:.2f} s)" for pair in slow_pairs]
    print_table(["Machines", "50%", "90%", "Highest", *slow_titles], rows)


def print_attempt_errors(requests: list[Json]) -> None:
    errors = (attempt.get("error") for request in requests for attempt in request.get("attempts", []))
    counts = Counter(re.sub(r"[\d.]+", "N", error) for error in errors if error)
    print_table(["Attempts without a result", "Count"], counts.most_common())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("history", type=Path, nargs="+", help="of loads that ran at the same time")
    parser.add_argument("--outputs", type=Path, required=True, help="a directory tree with the outputs of run_host.py")
    options = parser.parse_args()
    requests = [request for path in options.history for request in parse_json_lines(path.read_text())]
    server_phases = read_server_phases(options.outputs)
    requests_by_pair: dict[int, list[Json]] = defaultdict(list)
    for request in requests:
        if all((request.get("bundle_id"), party) in server_phases for party in (0, 1)):
            requests_by_pair[request["pair"]].append(request)
    phases_by_pair = {
        pair: [
            divide_latency(request, *(server_phases[request["bundle_id"], party] for party in (0, 1)))
            | {"other scans on the pair (count)": count_overlapping_scans(request, pair_requests)}
            for request in pair_requests
        ]
        for pair, pair_requests in requests_by_pair.items()
    }
    print(f"{format_requests(requests)}; {sum(map(len, phases_by_pair.values()))} have both servers' phases")
    print_phases(phases_by_pair)
    if machines := describe_machines(options.outputs, requests, phases_by_pair):
        print_machines(machines, phases_by_pair)
    print_attempt_errors(requests)


if __name__ == "__main__":
    main()
