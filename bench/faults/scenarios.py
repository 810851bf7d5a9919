"""The scenarios of run_scenarios.py. Each returns its measurements, its `violations` and its `targets`."""

import contextlib
import dataclasses
import json
import math
import random
import statistics
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster, start_fault_cluster
from harness.faults.evidence import Evidence, Inputs, LoadRun, generate_trace
from harness.faults.injection import FAULT_KINDS, Injector, draw_faults
from harness.json_lines import Json

LATENCY_TARGET_S = 3


@dataclasses.dataclass
class Settings:
    binary: Path
    directory: Path
    inputs: Inputs
    scans_per_weight_mask: int
    capacity_scans_per_s: float  # Of one pair.
    deadline_s: float
    demand_scans_per_s: float
    seed: int
    has_taps: bool  # In the scenarios with a schedule of faults.

    def start_cluster(
        self, pair_count: int, *flags: object, has_taps: bool
    ) -> contextlib.AbstractContextManager[FaultCluster]:
        flags += ("--scans-per-weight-mask", self.scans_per_weight_mask)
        model = self.inputs.models[0]
        return start_fault_cluster(self.binary, self.directory, model, pair_count, flags, () if has_taps else None)

    def start_load(self, cluster: FaultCluster, trace: list[Json]) -> LoadRun:
        time.sleep(10)  # The pools fill.
        return LoadRun(cluster, self.inputs, trace, self.deadline_s)


def summarize_requests(lines: Sequence[Json]) -> Json:
    """A request without a result ranks last, and a percentile that reaches one is None."""
    latencies_s = sorted(line["latency_s"] for line in lines if line["status"] == "succeeded")
    summary: Json = {"submitted": len(lines), **Counter(line["status"] for line in lines)}
    for percent in (50, 99):
        rank = math.ceil(len(lines) * percent / 100)
        summary[f"p{percent}_s"] = round(latencies_s[rank - 1], 2) if 0 < rank <= len(latencies_s) else None
    return summary | {"max_s": round(max(latencies_s, default=0), 2)}


def summarize_evidence(evidence: Evidence) -> Json:
    return {
        "violations": {name: [len(lines), lines[0]] for name, lines in find_violations(evidence).items()},
        "requests": summarize_requests(evidence.history),
        "fingerprint_count": len(evidence.fingerprints),
    }


def select_period(evidence: Evidence, start_s: float, end_s: float) -> list[Json]:
    return [line for line in evidence.history if start_s <= line["time_s"] < end_s]


def compute_goodput(evidence: Evidence, start_s: float, end_s: float, max_latency_s: float = math.inf) -> float:
    results = [
        line for line in evidence.history if line["status"] == "succeeded" and line["latency_s"] <= max_latency_s
    ]
    return round(sum(start_s <= line["time_s"] + line["latency_s"] < end_s for line in results) / (end_s - start_s), 2)


def have_retry_delays(lines: Sequence[Json]) -> bool:
    return all(line["status"] == "succeeded" or line.get("retry_delay_s", 0) > 0 for line in lines)


def measure_peak_memory(load: LoadRun, end_s: float) -> list[int]:
    """Returns the largest resident size of each server in MiB, sampled until `end_s`."""
    names = load.cluster.server_names
    peaks_mib = [0] * len(names)
    while load.get_elapsed_s() < end_s:
        peaks_mib = [
            max(peak, round(load.cluster.read_memory_mib(name))) for peak, name in zip(peaks_mib, names, strict=True)
        ]
        time.sleep(0.02)
    return peaks_mib


def run_capacity(settings: Settings) -> Json:
    """One pair, for 60 s each at 70% to 120% of the assumed capacity."""
    rates = [round(settings.capacity_scans_per_s * percent / 100, 2) for percent in range(70, 130, 10)]
    trace: list[Json] = []
    for index, rate in enumerate(rates):
        trace += generate_trace(rate, 60, settings.seed + index, start_s=65 * index)
    with settings.start_cluster(1, has_taps=False) as cluster:
        evidence = settings.start_load(cluster, trace).collect_evidence()
    steps = {
        rate: summarize_requests(select_period(evidence, 65 * index, 65 * index + 60))
        for index, rate in enumerate(rates)
    }
    return summarize_evidence(evidence) | {"steps": steps, "targets": {}}


def run_supply(settings: Settings) -> Json:
    """Two dealers supply half of the demand for 60 s. Then four more are added."""
    demand = settings.demand_scans_per_s
    pair_count = math.ceil(demand / (0.75 * settings.capacity_scans_per_s))
    with settings.start_cluster(
        pair_count, "--dealer-set", f"supply_limit_bundles_per_s={demand / 4}", has_taps=False
    ) as cluster:
        load = settings.start_load(cluster, generate_trace(demand, 120, settings.seed))
        pool_counts = {}
        for time_s in (0, 59, 119):
            load.sleep_until(time_s)
            pool_counts[time_s] = sum(
                cluster.read_metrics(name)["pool_bundle_count"] for name in cluster.server_names[::2]
            )
            for _ in range(4 if time_s == 59 else 0):
                cluster.run_command("add-dealer")
        evidence = load.collect_evidence()
    goodput = compute_goodput(evidence, 29, 59)
    unsuccessful = [line for line in evidence.history if line["status"] != "succeeded"]
    last_refusal_s = max((line["time_s"] + line["latency_s"] for line in unsuccessful), default=0)
    return summarize_evidence(evidence) | {
        "pair_count": pair_count,
        "pool_bundle_counts": pool_counts,
        "shortage": summarize_requests(select_period(evidence, 20, 50)) | {"goodput_scans_per_s": goodput},
        "last_refusal_after_addition_s": round(last_refusal_s - 59, 1),
        "afterwards": summarize_requests(select_period(evidence, 90, 120)),
        "targets": {
            "pools_drain": pool_counts[59] <= 0.1 * pool_counts[0],
            "excess_is_refused": {line["status"] for line in unsuccessful} == {"refused"},
            "goodput_equals_supply": abs(goodput / (demand / 2) - 1) <= 0.05,
            "refusals_end": last_refusal_s < 90,
        },
    }


def run_pause(settings: Settings) -> Json:
    """One pair at its capacity: 60 s without faults, then pauses of each server."""
    pauses = [(duration_s, party) for duration_s in (1.5, 4, 8) for party in (0, 1)]
    trace = generate_trace(settings.capacity_scans_per_s, 60 + 20 * len(pauses), settings.seed)
    with settings.start_cluster(1, has_taps=False) as cluster:
        injector = Injector(cluster, settings.inputs)
        load = settings.start_load(cluster, trace)
        limit_mib = cluster.read_metrics(cluster.server_names[0])["memory_limit_bytes"] / 2**20
        fault_free_mib = measure_peak_memory(load, 60)
        records: list[Json] = []
        for index, (duration_s, party) in enumerate(pauses):
            partner = cluster.server_names[1 - party]
            before = cluster.read_metrics(partner)
            with injector.pause_processes([cluster.server_names[party]]):
                paused_mib = measure_peak_memory(load, load.get_elapsed_s() + duration_s)[1 - party]
            resumed_mib = measure_peak_memory(load, 80 + 20 * index)[1 - party]
            records.append(
                {
                    "duration_s": duration_s,
                    "paused_party": party,
                    "running_scan_count": before["running_scan_count"],
                    "partner_peaks_mib": [paused_mib, resumed_mib],
                    "ratio": round(max(paused_mib, resumed_mib) / fault_free_mib[1 - party], 2),
                    "ended_session": cluster.read_metrics(partner)["sessions_total"] > before["sessions_total"],
                }
            )
        evidence = load.collect_evidence()
    return summarize_evidence(evidence) | {
        "fault_free_peaks_mib": fault_free_mib,
        "pauses": records,
        "targets": {
            "within_limit": all(max(record["partner_peaks_mib"]) <= limit_mib for record in records),
            "within_1.25_of_fault_free": all(record["ratio"] <= 1.25 for record in records),
            "only_long_pauses_end_session": all(
                record["ended_session"] == (record["duration_s"] > 5) for record in records
            ),
        },
    }


def run_overload(settings: Settings) -> Json:
    """One pair at three times its capacity: for 90 s one hospital sends five sixths of that, then for 90 s all do."""
    capacity = settings.capacity_scans_per_s
    trace = generate_trace(2.5 * capacity, 90, settings.seed, hospitals=[0])
    trace += generate_trace(0.5 * capacity, 90, settings.seed + 1, hospitals=range(1, 39))
    trace += generate_trace(3 * capacity, 90, settings.seed + 2, start_s=90)
    with settings.start_cluster(1, has_taps=False) as cluster:
        load = settings.start_load(cluster, trace)
        peaks_mib = [max(measure_peak_memory(load, end_s)) for end_s in range(30, 210, 30)]
        evidence = load.collect_evidence()
    others = summarize_requests([line for line in select_period(evidence, 0, 87) if line["hospital"] != 0])
    periods = [(15, 90), (105, 180)]
    goodputs = [compute_goodput(evidence, *period) for period in periods]
    timely_goodputs = [compute_goodput(evidence, *period, LATENCY_TARGET_S) for period in periods]
    refusal_latencies_s = [line["latency_s"] for line in evidence.history if line["status"] == "refused"]
    refusal_p90_s = round(statistics.quantiles(refusal_latencies_s, n=10)[-1], 2)
    return summarize_evidence(evidence) | {
        "goodput_scans_per_s": goodputs,
        "goodput_within_3_s": timely_goodputs,
        "refusal_p90_s": refusal_p90_s,
        "quietest_hospitals": summarize_requests(
            [line for line in select_period(evidence, *periods[1]) if line["hospital"] >= 30]
        ),
        "other_hospitals": others,
        "peaks_mib": peaks_mib,
        "targets": {
            "goodput": min(timely_goodputs) >= 0.9 * capacity,
            "refusals_meet_deadline": all(
                -0.1 <= latency_s - settings.deadline_s <= 0.2 for latency_s in refusal_latencies_s
            ),
            "errors_have_retry_delay": have_retry_delays(evidence.history),
            "memory_is_flat": max(peaks_mib[3:]) <= 1.1 * max(peaks_mib[:3]),
            "others_p99": others["p99_s"] is not None and others["p99_s"] <= LATENCY_TARGET_S,
        },
    }


def run_cut(settings: Settings) -> Json:
    """Two pairs at 50% of their capacity. Both links are cut from 10 s to 30 s, which the deadline outlasts."""
    settings = dataclasses.replace(settings, deadline_s=max(settings.deadline_s, 30))
    with settings.start_cluster(2, has_taps=False) as cluster:
        injector = Injector(cluster, settings.inputs)
        load = settings.start_load(cluster, generate_trace(settings.capacity_scans_per_s, 75, settings.seed))
        load.sleep_until(10)
        with injector.pause_processes(["pair0-shaper", "pair1-shaper"]):
            load.sleep_until(30)
        evidence = load.collect_evidence()
    afterwards = summarize_requests(select_period(evidence, 45, 75))
    last_late_time_s = max(line["time_s"] for line in evidence.history if line["latency_s"] > LATENCY_TARGET_S)
    return summarize_evidence(evidence) | {
        "last_late_submission_after_cut_s": round(last_late_time_s - 30, 1),
        "afterwards": afterwards,
        "targets": {
            "only_delays": all(line["status"] == "succeeded" for line in evidence.history),
            "full_service_within_15_s": afterwards["p99_s"] is not None and afterwards["p99_s"] <= LATENCY_TARGET_S,
        },
    }


def run_schedules(settings: Settings, pair_count: int, load_fraction: float, schedules: list[list[Json]]) -> Json:
    """Runs the schedules at the same time. Each starts a fault about every 16 s."""
    duration_s = 24 + 16 * len(schedules[0])
    trace = generate_trace(load_fraction * pair_count * settings.capacity_scans_per_s, duration_s, settings.seed)
    with (
        settings.start_cluster(pair_count, "--dealers", 4, has_taps=settings.has_taps) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        injector = Injector(cluster, settings.inputs)
        load = settings.start_load(cluster, trace)

        def run_schedule(schedule_index: int) -> None:
            generator = random.Random(settings.seed + schedule_index)
            for index, fault in enumerate(schedules[schedule_index]):
                load.sleep_until(5 + 16 * index + generator.uniform(0, 8))
                print(json.dumps(injector.run_fault(**fault)), file=sys.stderr, flush=True)

        # A schedule that fails, or outlasts the load on a slow machine, must not discard the evidence.
        futures = [executor.submit(run_schedule, index) for index in range(len(schedules))]
        errors = [repr(error) for future in futures if (error := future.exception())]
        evidence = load.collect_evidence()
    (settings.directory / "faults.json").write_text(json.dumps(injector.records))
    recovery_s = {
        record["kind"]: round(record["recovery_s"], 1)
        for record in sorted(injector.records, key=lambda record: record["recovery_s"])
    }
    retried = [line for line in evidence.history if line.get("attempt_count", 0) > 1]
    return summarize_evidence(evidence) | {
        "fault_count": len(injector.records),
        "longest_readiness_s": round(max(record["readiness_s"] for record in injector.records), 1),
        "longest_recovery_s": recovery_s,
        "failed_over": summarize_requests(retried) | {"over_5_s": sum(line["latency_s"] > 5 for line in retried)},
        "schedule_errors": errors,
        "targets": {"schedules_complete": not errors, "recovery_within_10_s": max(recovery_s.values()) <= 10},
    }


def run_recovery(settings: Settings) -> Json:
    """Every kind of fault once, on two pairs at 35% of their capacity. The seed's parity selects the parties."""
    schedule = [
        {"kind": kind, "pair": 0, "party": (index + settings.seed) % 2} for index, kind in enumerate(FAULT_KINDS)
    ]
    return run_schedules(settings, 2, 0.35, [schedule])


def run_random(settings: Settings) -> Json:
    """Eight pairs at 60% of their capacity for 600 s, with 72 faults. Up to two pairs have a fault at a time."""
    generator = random.Random(settings.seed)
    other_kinds = [kind for kind in FAULT_KINDS if kind != "activation"]
    schedules = [
        draw_faults(generator, 36, FAULT_KINDS, range(0, 8, 2)),
        draw_faults(generator, 36, other_kinds, range(1, 8, 2)),
    ]
    report = run_schedules(settings, 8, 0.6, schedules)
    report["targets"]["99.9_percent_succeed"] = (
        report["requests"]["succeeded"] >= 0.999 * report["requests"]["submitted"]
    )
    report["targets"]["failover_within_5_s"] = report["failed_over"]["over_5_s"] == 0
    return report


SCENARIOS: dict[str, Callable[[Settings], Json]] = {
    "capacity": run_capacity,
    "supply": run_supply,
    "pause": run_pause,
    "overload": run_overload,
    "cut": run_cut,
    "recovery": run_recovery,
    "random": run_random,
}
