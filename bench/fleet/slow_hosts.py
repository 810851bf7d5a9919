"""Measures the latency at the customer's rate per pair while the servers' hosts are slow now and then.

A slow host is emulated by stopping its server for some milliseconds at a time, in random episodes. The model is a
narrow ResNet-18, so that one machine holds the fleet, and a longer round trip gives it the real one's latency of 2 s.
The patterns run one after the other on one cluster. Exits with 1 if a result is missing or wrong.
Example: scripts/bench fleet/slow_hosts.py --scans SCANS --calibration SCANS --pattern default none
"""

import argparse
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from harness.cluster import Cluster, get_server_names
from harness.json_lines import Json, parse_json_lines
from harness.programs import DEFAULT_BINARY, Program
from onnx import helper, numpy_helper

TARGET_S = 3


@dataclass(frozen=True)
class Pattern:
    """Episodes and stalls have exponential lengths with these means."""

    slow_fraction: float = 0.2  # Of each server's time.
    episode_s: float = 10
    stall_s: float = 0.1  # A stall lasts for at most 2.5 times this.
    stopped_fractions: tuple[float, float] = (0.4, 0.8)  # Each episode draws one from this range.
    parties: tuple[int, ...] = (0, 1)


PATTERNS = {
    "default": Pattern(),
    "none": Pattern(parties=()),
    "short_episodes": Pattern(episode_s=3),
    "constant": Pattern(episode_s=1e6),
    "short_stalls": Pattern(stall_s=0.02, stopped_fractions=(0.6, 0.9)),
    "long_stalls": Pattern(stall_s=0.4),
    "rare_stalls": Pattern(episode_s=60, stall_s=0.4, stopped_fractions=(0.2, 0.4)),
    "followers": Pattern(slow_fraction=0.35, parties=(1,)),
    "whole_fleet": Pattern(slow_fraction=0.9, stall_s=0.03, stopped_fractions=(0.1, 0.5)),
}


def compile_narrow_resnet(program: Program, scans: Path, directory: Path) -> Path:
    generator = np.random.default_rng(0)
    nodes: list[onnx.NodeProto] = []
    weights: list[onnx.TensorProto] = []

    def add_node(operator: str, *inputs: str, **attributes: Any) -> str:
        nodes.append(helper.make_node(operator, inputs, [f"node{len(nodes)}"], **attributes))
        return str(nodes[-1].output[0])

    def add_convolution(
        source: str, input_count: int, output_count: int, size: int, stride: int = 1, gain: float = 1
    ) -> str:
        values = generator.normal(0, gain * (2 / input_count) ** 0.5 / size, (output_count, input_count, size, size))
        weights.append(numpy_helper.from_array(values.astype(np.float32), f"weights{len(weights)}"))
        return add_node("Conv", source, weights[-1].name, strides=[stride] * 2, pads=[size // 2] * 4)

    stem = add_node("Relu", add_convolution("image", 1, 8, 7, 2))
    tensor, channel_count = add_node("MaxPool", stem, kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4), 8
    for width in (8, 8, 16, 16, 32, 32, 64, 64):
        stride = width // channel_count
        branch = add_convolution(
            add_node("Relu", add_convolution(tensor, channel_count, width, 3, stride)), width, width, 3, gain=0.3
        )
        shortcut = tensor if stride == 1 else add_convolution(tensor, channel_count, width, 1, stride)
        tensor, channel_count = add_node("Relu", add_node("Add", branch, shortcut)), width
    logits = add_node("Flatten", add_convolution(add_node("GlobalAveragePool", tensor), channel_count, 3, 1, gain=0.3))
    graph = helper.make_graph(
        nodes,
        "narrow",
        [helper.make_tensor_value_info("image", onnx.TensorProto.FLOAT, [1, 1, 64, 64])],
        [helper.make_tensor_value_info(logits, onnx.TensorProto.FLOAT, [1, 3])],
        weights,
    )
    onnx.save(
        helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8), directory / "narrow.onnx"
    )
    program.run_process(
        "model",
        "compile",
        directory / "narrow.onnx",
        "--name",
        "chest",
        "--calibration",
        scans,
        "--input-range",
        "0,1",
        "--output-activation",
        "softmax",
        "--output",
        directory / "narrow.twm",
    )
    return directory / "narrow.twm"


def emulate_slow_host(process_id: int, seed: str, pattern: Pattern, duration_s: float) -> None:
    schedule, stalls = random.Random(seed), random.Random(seed + "stalls")
    mean_gap_s = pattern.episode_s * (1 / pattern.slow_fraction - 1)
    phase_end_s, end_s = time.monotonic(), time.monotonic() + duration_s
    is_slow = schedule.random() < pattern.slow_fraction
    while phase_end_s < end_s:
        phase_end_s = min(phase_end_s + schedule.expovariate(1 / (pattern.episode_s if is_slow else mean_gap_s)), end_s)
        stopped_fraction = schedule.uniform(*pattern.stopped_fractions)
        while is_slow and time.monotonic() < phase_end_s:
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(min(stalls.expovariate(1 / pattern.stall_s), 2.5 * pattern.stall_s))
            os.kill(process_id, signal.SIGCONT)
            time.sleep(stalls.expovariate(stopped_fraction / (1 - stopped_fraction) / pattern.stall_s))
        time.sleep(max(phase_end_s - time.monotonic(), 0))
        is_slow = not is_slow


def wait_for_full_pools(cluster: Cluster, pair_count: int) -> None:
    previous_count = -1.0
    for _ in range(60):
        time.sleep(5)
        metrics = [cluster.read_metrics(get_server_names(pair)[0]) for pair in range(pair_count)]
        count = sum(entry["pool_bundle_count"] + entry["pool_triple_count"] for entry in metrics)
        if count == previous_count > 0:
            return
        previous_count = count
    raise TimeoutError("the pools still grow after 300 s")


def run_load(cluster: Cluster, model: Path, pattern: Pattern, history: Path, options: argparse.Namespace) -> list[Json]:
    trace = model.with_name("trace.jsonl")
    flags = [
        "--rate",
        options.pair_count * options.rate_per_pair,
        "--duration-s",
        options.duration_s,
        "--seed",
        options.seed,
    ]
    trace.write_bytes(
        subprocess.check_output([sys.executable, Path(__file__).with_name("create_trace.py"), *map(str, flags)])
    )
    names = [get_server_names(pair)[party] for pair in range(options.pair_count) for party in pattern.parties]
    processes = cluster.read_processes()
    emulators = [
        multiprocessing.Process(
            target=emulate_slow_host,
            args=(processes[name]["pid"], f"{options.seed} {name}", pattern, options.duration_s),
        )
        for name in names
    ]
    try:
        for emulator in emulators:
            emulator.start()
        command = [options.binary, "load", "--cluster", cluster.file, "--scans", options.scans, "--verify", model]
        subprocess.run([*command, "--trace", trace, "--history", history], capture_output=True, check=False)
    finally:
        for emulator in emulators:
            emulator.terminate()
            emulator.join()
        cluster.send_signal(names, signal.SIGCONT)
    return parse_json_lines(history.read_text())


def summarize_history(history: list[Json]) -> str:
    latencies_s = sorted(line["latency_s"] if line.get("matches_reference") else float("inf") for line in history)
    p50_s, p99_s = (latencies_s[int(fraction * len(latencies_s))] for fraction in (0.5, 0.99))
    attempt_count = sum(
        attempt.get("acceptance_s") is not None for line in history for attempt in line.get("attempts", [])
    )
    return (
        f"{len(history)} scans: p50 {p50_s:.2f} s, p99 {p99_s:.2f} s, slowest {latencies_s[-1]:.2f} s, "
        f"{sum(latency_s > TARGET_S for latency_s in latencies_s)} late, "
        f"{attempt_count / len(history):.3f} accepted attempts per scan"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--scans", type=Path, required=True)
    parser.add_argument("--calibration", type=Path, required=True, help="a directory of scans")
    parser.add_argument("--pattern", nargs="+", choices=PATTERNS, default=["default"])
    parser.add_argument("--pair-count", type=int, default=24)
    parser.add_argument("--round-trip-ms", type=float, default=58)
    parser.add_argument("--rate-per-pair", type=float, default=0.31)
    parser.add_argument("--duration-s", type=float, default=200, help="of each pattern")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--output-directory", type=Path, help="keeps each pattern's history")
    options = parser.parse_args()
    program = Program(options.binary)
    flags = ["--pairs", options.pair_count, "--round-trip-ms", options.round_trip_ms]
    for setting in ("memory_limit_mib=512", "worker_thread_count=2", "lpn_table_mib=4"):
        flags += ["--server-set", setting]
    is_correct = True
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        model = compile_narrow_resnet(program, options.calibration, directory)
        with Cluster(program, directory / "cluster").run_nodes(*flags) as cluster:
            cluster.publish_model(model)
            for name in options.pattern:
                wait_for_full_pools(cluster, options.pair_count)
                history = run_load(
                    cluster, model, PATTERNS[name], (options.output_directory or directory) / f"{name}.jsonl", options
                )
                print(f"{name}: {summarize_history(history)}", flush=True)
                is_correct &= all(line.get("matches_reference") for line in history)
    return int(not is_correct)


if __name__ == "__main__":
    sys.exit(main())
