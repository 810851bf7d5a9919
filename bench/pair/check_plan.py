"""Compares the predictions of `twinfer plan` with one pair and two dealers on this machine.

Example:
  twinfer model compile models/chest_small.onnx --name bench --calibration scans/ --output bench.twm
  scripts/bench pair/check_plan.py --model bench.twm --scans scans/ --bandwidth-mbit-s 1000 --server-cores 4
"""

import argparse
import json
import math
import os
from dataclasses import replace
from pathlib import Path

from harness.programs import DEFAULT_BINARY, Program
from measurements import measure_row
from rows import Row

HARDWARE_DEFAULTS = {
    "round-trip-ms": 30,
    "bandwidth-mbit-s": 1000,
    "server-cores": 4,
    "dealer-cores": 1,
    "scans-per-weight-mask": 4096,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--scans", type=Path, required=True, help="a directory of PNG files")
    parser.add_argument("--duration-s", type=float, default=180, help="of the load at the planned rate")
    parser.add_argument("--latency-target-s", type=float, default=3)
    parser.add_argument("--seed", type=int, default=1, help="seeds the arrivals")
    for name, default in HARDWARE_DEFAULTS.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser.parse_args()


def compare_plan(arguments: argparse.Namespace) -> None:
    program = Program(arguments.binary, sorted(os.sched_getaffinity(0)))
    target_s = arguments.latency_target_s
    flags = [f"--{name}={getattr(arguments, name.replace('-', '_'))}" for name in HARDWARE_DEFAULTS]
    command = ["plan", arguments.model, *flags, f"--latency-target-s={target_s}", "--json"]
    max_rate = json.loads(program.run_command(*command, "--peak-rate=1"))["pair_rate_scans_per_s"]
    rate = math.floor(1000 * max_rate) / 1000
    plan = json.loads(program.run_command(*command, f"--peak-rate={rate}", "--pairs=1")) | {"latency_p99_s": target_s}
    row = Row(
        server_core_count=arguments.server_cores,
        dealer_core_count=arguments.dealer_cores,
        round_trip_ms=arguments.round_trip_ms,
        bandwidth_mbit_s=arguments.bandwidth_mbit_s,
    ).add_settings(
        f"scans_per_weight_mask={arguments.scans_per_weight_mask}",
        f"memory_limit_mib={plan['server_memory_limit_mib']}",
    )
    planned_row = replace(
        row, measures_idle_latency=True, rate_scans_per_s=rate, duration_s=arguments.duration_s
    ).add_settings(f"latency_target_s={target_s}")
    saturated_row = replace(row, rate_scans_per_s=1.5 * plan["pair_capacity_scans_per_s"], duration_s=60).add_settings(
        f"latency_target_s={3 * target_s}"
    )
    planned, saturated = (
        measure_row(program, each_row, arguments.model, arguments.scans, arguments.seed)
        for each_row in (planned_row, saturated_row)
    )
    measured = {
        "idle_latency_s": planned["idle_s"],
        "latency_p99_s": planned["p99_s"],
        "pair_capacity_scans_per_s": saturated["served_per_s"],
        "server_cpu_s_per_scan": planned["leader_cpu_s"],
        "dealer_cpu_s_per_scan": planned["dealer_cpu_s"],
    }
    print(f"at {rate:.2f} scans/s and memory_limit_mib={plan['server_memory_limit_mib']}")
    print(f"{'':<28}{'predicted':>10}{'measured':>10}{'error':>8}")
    for key, value in measured.items():
        outcome = f"{'misses':>10}" if value is None else f"{value:>10.3f}{plan[key] / value - 1:>+8.0%}"
        print(f"{key:<28}{plan[key]:>10.3f}{outcome}")
    if server_cpu_s := measured["server_cpu_s_per_scan"]:
        print(f"this machine has --core-speed {plan['server_cpu_s_per_scan'] / server_cpu_s:.2f}")


if __name__ == "__main__":
    compare_plan(parse_arguments())
