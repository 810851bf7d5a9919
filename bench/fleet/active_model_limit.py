"""Measures one pair with the largest number of active models: its idle CPU time, its latency, and its recovery.

Example: scripts/bench fleet/active_model_limit.py --scans SCANS --work-directory WORK
The models are copies of a classifier with one hidden layer. Exits with 1 if an idle server takes a tenth of a core, or
if a model has no result within 30 s of a server's restart.
"""

import argparse
import json
import shutil
import sys
import time
from pathlib import Path

import numpy as np
import onnx
from harness.cluster import Cluster, get_server_names
from harness.polling import wait_until
from harness.processes import read_cpu_time_s
from harness.programs import DEFAULT_BINARY, Program
from many_models import copy_model, describe_latencies, get_model_name, run_trace

MAX_IDLE_CORES = 0.1
MAX_RECOVERY_S = 30
IDLE_DURATION_S = 10
CLASSIFIER = """
<ir_version: 8, opset_import: ["" : 17]>
classifier (float[1, 1, 32, 32] image) => (float[1, 3] logits) {
    sums = Conv <strides = [8, 8]> (image, kernels)
    features = Relu (sums)
    means = GlobalAveragePool (features)
    vector = Flatten (means)
    logits = Gemm (vector, weights)
}
"""


def compile_classifier(options: argparse.Namespace) -> Path:
    graph = onnx.parser.parse_model(CLASSIFIER)
    generator = np.random.default_rng(1)
    for name, shape in {"kernels": (8, 1, 8, 8), "weights": (8, 3)}.items():
        values = generator.uniform(-0.2, 0.3, shape).astype(np.float32)
        graph.graph.initializer.append(onnx.numpy_helper.from_array(values, name))
    source = options.work_directory / "classifier.onnx"
    onnx.save(graph, source)
    flags = ["--name", get_model_name(0), "--calibration", options.scans, "--input-range", "0,1"]
    flags += ["--output-activation", "softmax"]
    model: Path = options.work_directory / "classifier.twm"
    Program(options.binary).run_process("model", "compile", source, *flags, "--output", model)
    return model


def read_server_cpu_times_s(cluster: Cluster) -> list[float]:
    return [read_cpu_time_s(cluster.read_processes()[name]["pid"]) for name in get_server_names(0)]


def measure_idle_cores(cluster: Cluster) -> list[float]:
    """Waits until the pool is full. Returns the leader's and the follower's value."""

    def is_generation_idle() -> bool:
        initial_bytes = cluster.read_metrics(get_server_names(0)[0])["generation_sent_bytes_total"]
        time.sleep(3)
        return cluster.read_metrics(get_server_names(0)[0])["generation_sent_bytes_total"] == initial_bytes

    wait_until(is_generation_idle, 300, "the pool is full")
    initial_times_s = read_server_cpu_times_s(cluster)
    time.sleep(IDLE_DURATION_S)
    times_s = zip(initial_times_s, read_server_cpu_times_s(cluster), strict=True)
    return [(end_s - start_s) / IDLE_DURATION_S for start_s, end_s in times_s]


def write_trace(models: list[Path], start_time_s: float, rate: float, directory: Path) -> Path:
    lines = [
        {"time_s": start_time_s + index / rate, "hospital": index % 4, "scan_index": 0, "model": model.stem}
        for index, model in enumerate(models)
    ]
    trace = directory / "trace.jsonl"
    trace.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return trace


def time_recovery(cluster: Cluster, name: str, models: list[Path], directory: Path) -> float:
    """From the start of the killed server `name` until each model has a result."""
    restart_times_s = []

    def restart_server() -> None:
        cluster.kill_node(name)
        restart_times_s.append(time.time())
        cluster.restart_node(name)

    history = run_trace(cluster, write_trace(models, 2, 1000, directory), models, directory / "scans", restart_server)
    recovery_s = float(max(line["completion_unix_time_s"] for line in history)) - restart_times_s[0]
    print(f"restart of {name}: {recovery_s:.1f} s; {describe_latencies(history)}", flush=True)
    return recovery_s if all(line["status"] == "succeeded" for line in history) else float("inf")


def measure_pair(cluster: Cluster, models: list[Path], options: argparse.Namespace) -> bool:
    """Returns whether the limits hold."""
    idle_cores = measure_idle_cores(cluster)
    print(f"idle: {idle_cores[0]:.3f} cores at the leader, {idle_cores[1]:.3f} at the follower", flush=True)
    directory = options.work_directory
    history = run_trace(cluster, write_trace(models, 0, options.rate, directory), models, directory / "scans")
    print(f"{options.rate} scans/s:", describe_latencies(history), flush=True)
    recovery_times_s = [time_recovery(cluster, name, models, directory) for name in get_server_names(0)]
    return max(idle_cores) < MAX_IDLE_CORES and max(recovery_times_s) <= MAX_RECOVERY_S


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scans", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, required=True, help="a new directory")
    parser.add_argument("--model-count", type=int, default=256)
    parser.add_argument("--dealer-count", type=int, default=0)
    parser.add_argument("--rate", type=float, default=10, help="scans per second, of all models")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    options = parser.parse_args()

    # `twinfer load` prepares each scan for each model before its first request.
    (options.work_directory / "scans").mkdir(parents=True)
    shutil.copy(min(options.scans.glob("*.*")), options.work_directory / "scans")
    source = compile_classifier(options)
    models = [copy_model(source, index, options.work_directory) for index in range(options.model_count)]
    cluster = Cluster(Program(options.binary), options.work_directory / "cluster")
    flags = ["--server-set", "memory_limit_mib=6144", "--server-set", "worker_thread_count=4"]
    with cluster.run_nodes("--dealers", options.dealer_count, *flags):
        for model in models:
            cluster.publish_model(model)
        has_held = measure_pair(cluster, models, options)
    sys.exit(0 if has_held else 1)


if __name__ == "__main__":
    main()
