"""Finds the saturated rate of pairs without dealers, and their highest steady rate with a p99 of at most 3 s.

Arrivals are Poisson, and every result is compared with the reference. The rate is bisected between half of the
saturated rate and all of it. A rate holds if no scan is refused, the p99 is met, and neither the pool's bundles nor its
triples fall from the run's middle to its end. --binary may be an earlier release, with a model that it has compiled.

Example: scripts/bench pair/capacity.py --model chest.twm --scans test/ --pairs 3 --server-cores 4
"""

import argparse
import os
import statistics
import sys
from dataclasses import replace
from pathlib import Path

from harness.programs import DEFAULT_BINARY, Program
from measurements import LATENCY_TARGET_S, Figures, open_cluster, run_load, summarize_latencies, summarize_window
from rows import Row
from run import report_figures
from sampled_cluster import Sample, SampledCluster

POOL_LEVELS = {"bundles": "pool_bundle_count", "triples": "pool_triple_count"}
# More than any core serves of ResNet-18.
OVERLOAD_SCANS_PER_CORE_S = 1.5
# The fraction of the scans that may come from a falling pool. At a steady rate, its level is a random walk.
MAX_POOL_LOSS_FRACTION = 0.02


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--scans", type=Path, required=True, help="a directory of PNG files")
    parser.add_argument("--pairs", type=int, default=1)
    parser.add_argument("--server-cores", type=int, default=4, help="the remaining cores run the links and the load")
    parser.add_argument("--bandwidth-mbit-s", type=float, default=Row.bandwidth_mbit_s)
    parser.add_argument("--round-trip-ms", type=float, default=Row.round_trip_ms)
    parser.add_argument("--loss-percent", type=float, help="uses a link of packets with this loss, each way")
    parser.add_argument("--server-set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--seed", type=int, default=1, help="of the first run's arrivals; each run takes the next")
    parser.add_argument("--saturated-s", type=float, default=60, help="the overload's duration; 0 skips it")
    parser.add_argument("--overload-rate", type=float, help=f"default: {OVERLOAD_SCANS_PER_CORE_S} scans/s per core")
    parser.add_argument("--duration-s", type=float, default=300, help="of each further run")
    parser.add_argument("--steps", type=int, default=4, help="of the bisection")
    parser.add_argument("--rates", type=float, nargs="+", help="the fleet's scans/s, instead of the bisection")
    parser.add_argument("--output", type=Path, help="appends one line of JSON per run to this file")
    arguments = parser.parse_args()
    if arguments.saturated_s == 0 and not arguments.rates:
        parser.error("--saturated-s 0 needs --rates")
    return arguments


def create_row(arguments: argparse.Namespace, core_count: int) -> Row:
    return Row(
        pair_count=arguments.pairs,
        server_core_count=arguments.server_cores,
        dealer_count=0,
        other_core_count=core_count - 2 * arguments.pairs * arguments.server_cores,
        round_trip_ms=arguments.round_trip_ms,
        bandwidth_mbit_s=arguments.bandwidth_mbit_s,
        has_packet_link=arguments.loss_percent is not None,
        loss_percent=arguments.loss_percent or 0,
        server_settings=tuple(arguments.server_set),
    )


def summarize_pools(row: Row, samples: list[Sample]) -> Figures:
    """The mean levels per pair in the first and in the last quarter of `samples`."""
    count = max(len(samples) // 4, 1)
    return {
        f"{level}_{period}": statistics.mean(sample.sum_counter("leader", name) for sample in window) / row.pair_count
        for level, name in POOL_LEVELS.items()
        for period, window in (("early", samples[:count]), ("late", samples[-count:]))
    }


def measure_saturation(cluster: SampledCluster, row: Row, arguments: argparse.Namespace) -> float:
    """Starts before the pools fill, and counts only the time after they have drained."""
    rate = arguments.overload_rate or OVERLOAD_SCANS_PER_CORE_S * row.pair_count * row.server_core_count
    row = replace(row, rate_scans_per_s=rate, duration_s=arguments.saturated_s)
    samples = run_load(cluster, row, arguments.scans, arguments.seed).samples
    levels = [sum(sample.sum_counter("leader", name) for name in POOL_LEVELS.values()) for sample in samples]
    drained_level = max(levels[-len(levels) // 4 :])
    drained_index = next(index for index, level in enumerate(levels) if level <= drained_level)
    window = samples[max(drained_index, len(samples) // 5) :]
    figures = summarize_window(row, window) | summarize_pools(row, window)
    report_figures("saturated", {"window_s": window[-1].time_s - window[0].time_s} | figures, arguments.output)
    served_per_s = figures["served_per_s"] or 0
    if served_per_s > 0.9 * rate:
        sys.exit(f"{rate:g} scans/s did not saturate the pairs; raise --overload-rate")
    return served_per_s


def try_rate(cluster: SampledCluster, row: Row, arguments: argparse.Namespace, seed: int) -> bool:
    """Starts with full pools. The first third of the run counts toward the latencies only."""
    cluster.wait_until_idle()
    load = run_load(cluster, row, arguments.scans, seed)
    window = load.samples[len(load.samples) // 3 :]
    pools = summarize_pools(row, window)
    latencies = summarize_latencies(row, load)
    # The middles of the first and the last quarter are half of the run apart.
    max_loss = MAX_POOL_LOSS_FRACTION * load.submitted_count / 2 / row.pair_count
    is_steady = all((pools[f"{level}_early"] or 0) - (pools[f"{level}_late"] or 0) <= max_loss for level in POOL_LEVELS)
    is_timely = latencies["miss_count"] == 0 and (latencies["p99_s"] or 0) <= LATENCY_TARGET_S
    figures = {key: latencies[key] for key in ("offered_per_s", "p50_s", "p99_s", "miss_count")}
    figures |= summarize_window(row, window) | pools | {"is_timely": is_timely, "is_steady": is_steady}
    report_figures(f"rate@{row.rate_scans_per_s:.3g}", figures, arguments.output)
    return is_timely and is_steady


def main() -> None:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))
    row = replace(create_row(arguments, len(cores)), duration_s=arguments.duration_s)
    with open_cluster(Program(arguments.binary.resolve(), cores), row, arguments.seed) as (cluster, _):
        cluster.time_publication(arguments.model)
        high_rate = measure_saturation(cluster, row, arguments) if arguments.saturated_s > 0 else 0
        low_rate = high_rate / 2
        held_rates = []
        for index in range(len(arguments.rates) if arguments.rates else arguments.steps):
            rate = arguments.rates[index] if arguments.rates else (low_rate + high_rate) / 2
            if try_rate(cluster, replace(row, rate_scans_per_s=rate), arguments, arguments.seed + 1 + index):
                held_rates.append(rate)
                low_rate = rate
            else:
                high_rate = rate
    if arguments.rates or arguments.steps > 0:
        report_figures("capacity", {"held_per_s": max(held_rates, default=None)}, arguments.output)


if __name__ == "__main__":
    main()
