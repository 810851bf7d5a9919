"""Serves many copies of one model, each with a rollback version, under Zipf demand on a local cluster.

Example: scripts/bench fleet/many_models.py --model m00000.twm --scans SCANS --work-directory WORK
The model must be compiled with `--name m00000`. Each seed is one run of --duration-s on the same cluster, whose
results `twinfer load` verifies. The defaults need 100 GiB of memory.
"""

import argparse
import hashlib
import json
import random
import statistics
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from create_trace import HOSPITAL_COUNT, draw_arrivals
from harness.cluster import Cluster, get_server_names
from harness.json_lines import Json, parse_json_lines
from harness.polling import wait_until
from harness.processes import read_cpu_time_s
from harness.programs import DEFAULT_BINARY, Program, check_exit_code

DIGEST_BYTES = 32


def get_model_name(index: int) -> str:
    return f"m{index:05}"


def copy_model(source: Path, index: int, directory: Path) -> Path:
    """Replaces the name, and the checksum of docs/reference/formats.md."""
    contents = source.read_bytes()[:-DIGEST_BYTES]
    contents = contents.replace(get_model_name(0).encode(), get_model_name(index).encode(), 1)
    path = directory / f"{get_model_name(index)}.twm"
    path.write_bytes(contents + hashlib.sha256(contents).digest())
    return path


def link_equal_shares(cluster: Cluster, pair_count: int) -> None:
    """All servers of a party store the same files, so the machine's disk needs only one copy."""
    for party in (0, 1):
        first, *others = (cluster.get_node_directory(get_server_names(pair)[party]) for pair in range(pair_count))
        for share in first.glob("data/models/*.share"):
            for path in (other / share.relative_to(first) for other in others):
                if not path.samefile(share):
                    path.with_suffix(".link").hardlink_to(share)
                    path.with_suffix(".link").replace(path)


def write_trace(path: Path, seed: int, options: argparse.Namespace) -> None:
    generator = random.Random(seed)
    arrivals = list(draw_arrivals(generator, options.rate, 0, options, list(range(HOSPITAL_COUNT))))
    weights = [1 / (index + 1) for index in range(options.model_count)]
    study_models = {study: generator.choices(range(options.model_count), weights)[0] for study in arrivals}
    lines = [
        {"time_s": study[0], "hospital": study[1], "scan_index": index, "model": get_model_name(study_models[study])}
        for index, study in enumerate(arrivals)
    ]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


def describe_latencies(history: list[Json]) -> str:
    latencies = sorted(line["latency_s"] for line in history if line["status"] == "succeeded")
    if not latencies:
        return f"0 of {len(history)} results"
    return (
        f"{len(latencies)} of {len(history)} results, median {statistics.median(latencies):.2f} s, "
        f"p99 {latencies[int(0.99 * len(latencies))]:.2f} s, slowest {latencies[-1]:.2f} s, "
        f"{sum(latency > 3 for latency in latencies)} over 3 s"
    )


def describe_leaders(cluster: Cluster, pair_count: int) -> str:
    leaders = [cluster.read_metrics(get_server_names(pair)[0]) for pair in range(pair_count)]
    counts = ["placed_model_count", "weight_masks_total", "pool_bundle_count", "pool_triple_count"]
    columns = {**dict.fromkeys(counts, 1), "reserved_memory_bytes": 2**20}
    return "; ".join(
        f"{name} {[round(metrics.get(name, 0) / unit) for metrics in leaders]}" for name, unit in columns.items()
    )


def read_costs(cluster: Cluster, pair_count: int) -> dict[str, float]:
    """Returns totals since the start, as the mean of the two parties."""
    names = [name for pair in range(pair_count) for name in get_server_names(pair)]
    processes, metrics = cluster.read_processes(), [cluster.read_metrics(name) for name in names]
    return {
        "core-s": sum(read_cpu_time_s(processes[name]["pid"]) for name in names) / 2,
        "generated bundles": sum(entry["received_bundles_total"] for entry in metrics) / 2,
        "MB of generation": sum(entry["generation_sent_bytes_total"] for entry in metrics) / 2e6,
        "accepted attempts": sum(entry["accepted_attempts_total"] for entry in metrics) / 2,
    }


def run_trace(
    cluster: Cluster, trace: Path, models: list[Path], scans: Path, on_started: Callable[[], None] = lambda: None
) -> list[Json]:
    """Calls `on_started` at the trace's time 0. Returns the history, and leaves it beside the trace."""
    history_path = trace.with_name("history.jsonl")
    flags = ["--scans", scans, "--trace", trace, "--history", history_path, "--deadline-s", 60]
    command = cluster.program.build_command("load", "--cluster", cluster.file, *flags, "--verify", *models)
    messages = []
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        for message in process.stderr or []:
            messages.append(message)
            if message.startswith("submitting"):
                on_started()
    check_exit_code(subprocess.CompletedProcess(command, process.returncode, "", "".join(messages)))
    return parse_json_lines(history_path.read_text())


def run_loads(cluster: Cluster, models: list[Path], options: argparse.Namespace) -> None:
    trace = options.work_directory / "trace.jsonl"
    history: list[Json] = []
    for seed in options.seeds:
        write_trace(trace, seed, options)
        initial_costs = read_costs(cluster, options.pair_count)
        lines = run_trace(cluster, trace, models, options.scans)
        history += lines
        costs = read_costs(cluster, options.pair_count)
        print(f"seed {seed}: {describe_latencies(lines)}\n  {describe_leaders(cluster, options.pair_count)}")
        figures = (f"{(value - initial_costs[name]) / len(lines):.2f} {name}" for name, value in costs.items())
        print("  per scan and party:", ", ".join(figures), flush=True)
    print("all:", describe_latencies(history))
    rare_names = {model.stem for model in models[len(models) * 3 // 4 :]}
    print("the rarest quarter:", describe_latencies([line for line in history if line["model"] in rare_names]))
    print("the busiest model:", describe_latencies([line for line in history if line["model"] == models[0].stem]))


def time_restart(cluster: Cluster) -> None:
    name = get_server_names(0)[0]
    cluster.kill_node(name)
    start_time_s = time.monotonic()
    cluster.restart_node(name)
    wait_until(lambda: cluster.read_metrics(name)["placed_model_count"], 120, f"{name} has planned its versions")
    planning_time_s = time.monotonic() - start_time_s
    wait_until(lambda: cluster.read_metrics(name)["pool_bundle_count"], 120, f"{name} has a bundle")
    print(f"restart: its plans after {planning_time_s:.1f} s, a bundle after {time.monotonic() - start_time_s:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", type=Path, required=True)
    parser.add_argument("--scans", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, required=True, help="a new directory")
    parser.add_argument("--model-count", type=int, default=20)
    parser.add_argument("--pair-count", type=int, default=8)
    parser.add_argument("--memory-limit-mib", type=int, default=6144)
    parser.add_argument("--worker-thread-count", type=int, default=4)
    parser.add_argument("--rate", type=float, default=3, help="scans per second, of all models")
    parser.add_argument("--duration-s", type=float, default=100)
    parser.add_argument("--warm-up-s", type=float, default=45)
    parser.add_argument("--max-study-scan-count", type=int, default=3)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    options = parser.parse_args()

    options.work_directory.mkdir(parents=True)
    models = [copy_model(options.model, index, options.work_directory) for index in range(options.model_count)]
    cluster = Cluster(Program(options.binary), options.work_directory / "cluster")
    flags = ["--pairs", options.pair_count, "--server-set", f"memory_limit_mib={options.memory_limit_mib}"]
    with cluster.run_nodes(*flags, "--server-set", f"worker_thread_count={options.worker_thread_count}"):
        start_time_s = time.monotonic()
        for model in models:
            for publication_flags in ([], ["--new-version", "--activate"]):
                result = cluster.run_twinfer("model", "publish", model, "--cluster", cluster.file, *publication_flags)
                link_equal_shares(cluster, options.pair_count)
        print(f"{2 * len(models)} publications: {time.monotonic() - start_time_s:.0f} s")
        print(*(line for line in result.stderr.splitlines() if line.startswith("warning")))
        time.sleep(options.warm_up_s)
        print("idle:", describe_leaders(cluster, options.pair_count), flush=True)
        run_loads(cluster, models, options)
        time_restart(cluster)


if __name__ == "__main__":
    main()
