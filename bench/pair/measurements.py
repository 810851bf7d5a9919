"""Measures one row on a local cluster of its own."""

import contextlib
import itertools
import json
import os
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from harness.packet_link import WITHOUT_CAPABILITIES, PacketLink, enter_private_network, link_pairs
from harness.programs import DEFAULT_BINARY, Program
from rows import Row
from sampled_cluster import Sample, SampledCluster, start_cluster

Figures = dict[str, float | None]

LATENCY_TARGET_S = 3
IDLE_SCAN_COUNT = 9
SAMPLE_INTERVAL_S = 0.5
FORWARDER = DEFAULT_BINARY.with_name("packet_link")  # Of this build, whichever binary is measured.
# The fraction of a run in which queues fill. Rates, CPU time and bytes are taken after it.
WARM_UP_FRACTION = 0.2


@dataclass(frozen=True)
class LoadRun:
    samples: list[Sample]  # During the arrivals.
    submitted_count: int
    p50_s: float | None
    p99_s: float | None
    latencies_s: list[float]  # Of the results.


def measure_idle_latency(cluster: SampledCluster, scans: list[Path]) -> Figures:
    first_latency_s = cluster.classify_scan(scans[0])
    cluster.wait_until_idle()
    latencies_s = []
    for index in range(IDLE_SCAN_COUNT):
        latencies_s.append(cluster.classify_scan(scans[(index + 1) % len(scans)]))
        time.sleep(0.5)
    return {
        "first_scan_s": first_latency_s,
        "idle_s": statistics.median(latencies_s),
        "idle_max_s": max(latencies_s),
        "reference_s": cluster.program.time_command("reference", cluster.model, scans[0]),
    }


def get_increase(first: Sample, last: Sample, group: str, name: str) -> float:
    return last.sum_counter(group, name) - first.sum_counter(group, name)


def count_scans(first: Sample, last: Sample) -> float:
    return get_increase(first, last, "leader", "succeeded_attempts_total")


def summarize_window(row: Row, samples: list[Sample]) -> Figures:
    """The rate and the use of the resources under a steady load."""

    def sum_other_idle_time_s(sample: Sample) -> float:
        return sum(sample.core_idle_times_s[-row.other_core_count :])

    # From one completion to another, so that a window holds whole batches.
    completions = [last for first, last in itertools.pairwise(samples) if count_scans(first, last) > 0]
    first, last = completions[0], completions[-1]
    elapsed_s = last.time_s - first.time_s
    server_cpu_s = max(get_increase(first, last, group, "cpu_s") for group in ("leader", "follower"))
    server_core_s = elapsed_s * row.pair_count * row.server_core_count
    link_bits = 8 * max(get_increase(first, last, group, "peer_sent_bytes_total") for group in ("leader", "follower"))
    return {
        "served_per_s": count_scans(first, last) / elapsed_s,
        "server_cpu_s": server_cpu_s / count_scans(first, last),
        "cpu_idle": 1 - server_cpu_s / server_core_s if server_core_s else None,
        "other_cpu_idle": (sum_other_idle_time_s(last) - sum_other_idle_time_s(first))
        / (elapsed_s * (row.other_core_count or row.get_core_count())),
        "link_idle": 1 - link_bits / (elapsed_s * row.pair_count * row.bandwidth_mbit_s * 1e6),
        "peak_gib": max(node["peak_resident_bytes"] for node in last.groups["leader"] + last.groups["follower"])
        / 2**30,
    }


def summarize_samples(row: Row, samples: list[Sample]) -> Figures:
    # The last sample follows the last result, so per-scan figures cover whole scans.
    start, *running, end = samples
    scan_count = count_scans(start, end)
    steady = running[int(WARM_UP_FRACTION * len(running)) :]
    pool_levels = [sample.sum_counter("leader", "pool_bundle_count") / row.pair_count for sample in steady]
    half_count = len(pool_levels) // 2

    def get_mean(name: str) -> float:
        return statistics.mean(sample.sum_counter("leader", name) for sample in steady) / row.pair_count

    return summarize_window(row, steady) | {
        "leader_cpu_s": get_increase(start, end, "leader", "cpu_s") / scan_count,
        "follower_cpu_s": get_increase(start, end, "follower", "cpu_s") / scan_count,
        "dealer_cpu_s": get_increase(start, end, "dealer", "cpu_s") / scan_count,
        "peer_mb": get_increase(start, end, "follower", "written_bytes") / scan_count / 1e6,
        "dealer_mb": get_increase(start, end, "dealer", "written_bytes") / scan_count / 1e6,
        "running_scans": get_mean("running_scan_count"),
        "queued_scans": get_mean("queued_scan_count"),
        "reserved_gib": get_mean("reserved_memory_bytes") / 2**30,
        "pool_min": min(pool_levels),
        "pool_early": statistics.mean(pool_levels[:half_count]),
        "pool_late": statistics.mean(pool_levels[half_count:]),
    }


def run_load(cluster: SampledCluster, row: Row, scan_directory: Path, seed: int) -> LoadRun:
    history_path = cluster.directory / "history.jsonl"
    command = cluster.program.build_command(
        *("load", "--cluster", cluster.file, "--scans", scan_directory, "--verify", cluster.model, "--json"),
        *(
            "--model",
            cluster.model_name,
            "--rate",
            row.rate_scans_per_s,
            "--duration-s",
            row.duration_s,
            "--seed",
            seed,
        ),
        *("--history", history_path, *row.load_flags),
    )
    samples = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        assert load.stderr is not None
        any(line.startswith("submitting") for line in load.stderr)
        end_time_s = time.monotonic() + row.duration_s
        while time.monotonic() < end_time_s and load.poll() is None:
            samples.append(cluster.take_sample())
            time.sleep(SAMPLE_INTERVAL_S)
        output, errors = load.communicate()
    # The command fails on a result that differs from the reference, and on a request without an answer.
    if load.returncode != 0:
        raise RuntimeError(f"twinfer load failed: {errors[-500:]}")
    summary = json.loads(output)
    records = map(json.loads, history_path.read_text().splitlines())
    latencies_s = [record["latency_s"] for record in records if record["status"] == "succeeded"]
    return LoadRun(samples, summary["submitted_count"], summary["latency_p50_s"], summary["latency_p99_s"], latencies_s)


def summarize_latencies(row: Row, load: LoadRun) -> Figures:
    return {
        "offered_per_s": load.submitted_count / row.duration_s,
        "p50_s": load.p50_s,
        "p99_s": load.p99_s,
        "miss_count": load.submitted_count - len(load.latencies_s),
        "result_p50_s": statistics.median(load.latencies_s),
        "result_max_s": max(load.latencies_s),
        "timely_per_s": sum(latency_s <= LATENCY_TARGET_S for latency_s in load.latencies_s) / row.duration_s,
    }


def measure_load(cluster: SampledCluster, row: Row, scan_directory: Path, seed: int) -> Figures:
    cluster.wait_until_idle()
    start = cluster.take_sample()
    load = run_load(cluster, row, scan_directory, seed)
    cluster.wait_until_idle()
    return summarize_latencies(row, load) | summarize_samples(row, [start, *load.samples, cluster.take_sample()])


def summarize_links(links: list[PacketLink]) -> Figures:
    counts = sum((Counter(direction) for link in links for direction in link.counters), Counter[str]())
    kinds = ("lost", "overflow", "late") if links else ()
    return {f"{kind}_percent": 100 * counts[f"{kind}_count"] / counts["offered_count"] for kind in kinds}


@contextlib.contextmanager
def open_cluster(program: Program, row: Row, seed: int) -> Iterator[tuple[SampledCluster, list[PacketLink]]]:
    with contextlib.ExitStack() as stack:
        if row.has_packet_link:
            stack.enter_context(enter_private_network())
            program = replace(program, wrapper=(*program.wrapper, *WITHOUT_CAPABILITIES))
        cluster = stack.enter_context(start_cluster(program, row.build_cluster_flags()))
        links = []
        if row.has_packet_link:
            # The forwarders inherit this thread's cores, and their real-time priority would preempt the servers.
            stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
            os.sched_setaffinity(0, program.cores[-row.other_core_count :])
            links = stack.enter_context(link_pairs(cluster, FORWARDER, row.build_link_options(seed)))
        yield cluster, links


def measure_row(program: Program, row: Row, model: Path, scan_directory: Path, seed: int) -> Figures:
    start_time_s = time.monotonic()
    with open_cluster(program, row, seed) as (cluster, links):
        figures: Figures = {"start_s": time.monotonic() - start_time_s}
        figures["publish_s"] = cluster.time_publication(model)
        if row.measures_idle_latency:
            figures |= measure_idle_latency(cluster, sorted(scan_directory.rglob("*.png")))
        if row.rate_scans_per_s > 0:
            figures |= measure_load(cluster, row, scan_directory, seed)
    return figures | summarize_links(links)
