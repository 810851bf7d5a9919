"""Prints the latency percentiles of `twinfer load --history` files, and the servers' use of resources in that time.

A request without an exact result ranks above every latency.
Example: scripts/bench fleet/summarize_run.py history.jsonl --interval-s 60 --samples outputs
"""

import argparse
import itertools
import math
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from harness.json_lines import Json, parse_json_lines

LATENCY_TARGET_S = 3
# Scans that arrive within this time of a loss of pairs may take longer than the target.
FAILOVER_S = 5
# From the end of a cut until every pair should have a result.
RECOVERY_S = 15


def get_latency_s(request: Json) -> float:
    return float(request["latency_s"]) if request.get("matches_reference") else math.inf


def format_requests(requests: list[Json], target_s: float = LATENCY_TARGET_S) -> str:
    if not requests:
        return "no request"
    latencies_s = sorted(map(get_latency_s, requests))
    percentiles = ", ".join(
        f"{name} {latencies_s[math.ceil(fraction * len(latencies_s)) - 1]:.2f}"
        for name, fraction in (("p50", 0.5), ("p99", 0.99), ("p99.9", 0.999), ("max", 1))
    )
    late_count = sum(latency_s > target_s for latency_s in latencies_s)
    retried_count = sum(request.get("attempt_count", 1) > 1 for request in requests)
    pair_count = len({request.get("pair") for request in requests} - {None})
    return (
        f"{sum(map(math.isfinite, latencies_s))} of {len(requests)} exact; {percentiles} s; "
        f"{late_count} late, {retried_count} retried, {pair_count} pairs"
    )


def select_period(requests: list[Json], start_s: float, end_s: float) -> list[Json]:
    return [request for request in requests if start_s <= request["submission_unix_time_s"] < end_s]


def print_loss(requests: list[Json], loss_time_s: float) -> None:
    """The failover includes the scans that were running at `loss_time_s`."""
    start_s, end_s = loss_time_s - LATENCY_TARGET_S, loss_time_s + FAILOVER_S
    for name, period in (("before", (0, start_s)), ("failover", (start_s, end_s)), ("after", (end_s, math.inf))):
        print(f"{name}: {format_requests(select_period(requests, *period))}")


def print_cut(requests: list[Json], start_s: float, end_s: float) -> None:
    first_results_s: dict[int, float] = {}
    for request in requests:
        if request.get("matches_reference") and (delay_s := request["completion_unix_time_s"] - end_s) > 0:
            first_results_s[request["pair"]] = min(first_results_s.get(request["pair"], math.inf), delay_s)
    backlog = select_period(requests, start_s - LATENCY_TARGET_S, end_s + RECOVERY_S)
    drain_time_s = max(request["submission_unix_time_s"] + get_latency_s(request) for request in backlog) - end_s
    new_requests = select_period(requests, end_s + RECOVERY_S, math.inf)
    print(f"before: {format_requests(select_period(requests, 0, start_s - LATENCY_TARGET_S))}")
    print(f"backlog: {format_requests(backlog)}; gone after {drain_time_s:.0f} s")
    print(f"{len(first_results_s)} pairs had a result after {max(first_results_s.values(), default=math.inf):.1f} s")
    print(f"from {RECOVERY_S} s after the cut: {format_requests(new_requests)}")


def print_intervals(requests: list[Json], interval_s: float, flood_hospital: int | None) -> None:
    start_s = min(request["submission_unix_time_s"] - request["time_s"] for request in requests)
    result_counts = Counter(
        (request["completion_unix_time_s"] - start_s) // interval_s
        for request in requests
        if request.get("matches_reference")
    )
    intervals: dict[float, list[Json]] = defaultdict(list)
    for request in requests:
        if request["hospital"] != flood_hospital:
            intervals[(request["submission_unix_time_s"] - start_s) // interval_s].append(request)
    for index, members in sorted(intervals.items()):
        result_rate = result_counts[index] / interval_s
        print(f"from {index * interval_s:.0f} s: {result_rate:.1f} results/s; {format_requests(members)}")


def sum_increases(servers: list[list[Json]], name: str) -> float:
    """Omits the interval in which a restart reset the counter."""
    intervals = (interval for samples in servers for interval in itertools.pairwise(samples))
    return float(sum(max(after[name] - before[name], 0) for before, after in intervals))


def print_resources(sample_directory: Path, start_s: float, end_s: float) -> None:
    servers = [
        [sample for sample in parse_json_lines(path.read_text()) if start_s <= sample["time_s"] <= end_s]
        for path in sample_directory.rglob("pair*.samples")
    ]
    samples = sorted(itertools.chain.from_iterable(servers), key=lambda sample: sample["time_s"])
    scan_count = sum_increases(servers, "succeeded_attempts_total")
    for name in ("process_cpu_seconds_total", "host_cpu_s", "host_steal_s", "peer_sent_bytes_total"):
        print(f"{name} per server and scan: {sum_increases(servers, name) / scan_count:.3g}")
    quarters = [samples[index * len(samples) // 4 : (index + 1) * len(samples) // 4] for index in range(4)]
    for name in ("pool_bundle_count", "pool_triple_count"):
        levels = [round(statistics.mean(sample.get(name, 0) for sample in part), 1) for part in quarters]
        print(f"mean {name} by quarter: {levels}")
    print(f"max resident MiB: {max(sample['process_resident_memory_bytes'] for sample in samples) / 2**20:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("history", type=Path, nargs="+", help="of loads that ran at the same time")
    parser.add_argument("--interval-s", type=float, help="also print each interval of this duration")
    parser.add_argument("--flood-hospital", type=int, help="its requests count only in the results/s")
    parser.add_argument("--samples", type=Path, help="a directory tree with the outputs of run_host.py")
    parser.add_argument("--loss-time", type=float, help="the Unix time at which some pairs were lost")
    parser.add_argument("--cut-times", type=float, nargs=2, help="the Unix times of a cut's start and end")
    options = parser.parse_args()
    requests = [request for path in options.history for request in parse_json_lines(path.read_text())]
    if options.interval_s:
        print_intervals(requests, options.interval_s, options.flood_hospital)
    print("all:", format_requests([request for request in requests if request["hospital"] != options.flood_hospital]))
    if options.loss_time:
        print_loss(requests, options.loss_time)
    if options.cut_times:
        print_cut(requests, *options.cut_times)
    if options.samples:
        start_s = min(request["submission_unix_time_s"] for request in requests)
        print_resources(options.samples, start_s, max(request.get("completion_unix_time_s", 0) for request in requests))


if __name__ == "__main__":
    main()
