"""Compares the predictions of `twinfer plan` with one pair on this machine, without dealers or with them.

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

from harness.json_lines import Json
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
    parser.add_argument("--dealers", type=int, default=0, help="0 checks the plan without dealers")
    parser.add_argument("--core-speed", type=float, default=1, help="as a run with dealers printed it")
    parser.add_argument("--instruction-set", choices=("avx2", "avx512"), default="avx2", help="of this machine")
    parser.add_argument("--ot-ns", type=float, help="as a run without dealers printed it")
    parser.add_argument("--seed", type=int, default=1, help="seeds the arrivals")
    for name, default in HARDWARE_DEFAULTS.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    return parser.parse_args()


def compare_plan(arguments: argparse.Namespace) -> None:
    program = Program(arguments.binary, sorted(os.sched_getaffinity(0)))
    target_s = arguments.latency_target_s
    flags = [f"--{name}={getattr(arguments, name.replace('-', '_'))}" for name in HARDWARE_DEFAULTS]
    flags += [f"--core-speed={arguments.core_speed}", f"--latency-target-s={target_s}"]
    flags += [f"--instruction-set={arguments.instruction_set}"]
    flags += [f"--ot-ns={arguments.ot_ns}"] if arguments.ot_ns else []

    def compute_plan(*further_flags: str) -> Json:
        plans = json.loads(program.run_command("plan", arguments.model, "--json", *flags, *further_flags))
        return dict(plans if arguments.dealers else plans["two_party"])

    rate = math.floor(1000 * compute_plan("--peak-rate=1")["pair_rate_scans_per_s"]) / 1000
    plan = compute_plan(f"--peak-rate={rate}", "--pairs=1") | {"latency_p99_s": target_s}
    row = Row(
        server_core_count=arguments.server_cores,
        dealer_count=arguments.dealers,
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
    saturated_row = replace(
        row, rate_scans_per_s=1.5 * plan["pair_capacity_scans_per_s"], duration_s=min(60, arguments.duration_s)
    ).add_settings(f"latency_target_s={3 * target_s}")
    planned, saturated = (
        measure_row(program, each_row, arguments.model, arguments.scans, arguments.seed)
        for each_row in (planned_row, saturated_row)
    )
    measured = {
        "idle_latency_s": planned["idle_s"],
        "latency_p99_s": planned["p99_s"],
        "pair_capacity_scans_per_s": saturated["served_per_s"],
        "server_cpu_s_per_scan": planned["leader_cpu_s"],
        "peer_mb_per_scan": planned["peer_mb"],
    }
    if arguments.dealers:
        measured["dealer_cpu_s_per_scan"] = planned["dealer_cpu_s"]
    print(f"at {rate:.2f} scans/s and memory_limit_mib={plan['server_memory_limit_mib']}")
    print(f"{'':<28}{'predicted':>10}{'measured':>10}{'error':>8}")
    for key, value in measured.items():
        outcome = f"{'misses':>10}" if value is None else f"{value:>10.3f}{plan[key] / value - 1:>+8.0%}"
        print(f"{key:<28}{plan[key]:>10.3f}{outcome}")
    key = "server_cpu_s_per_scan"
    server_cpu_s = measured[key]
    if server_cpu_s and arguments.dealers:
        print(f"this machine has --core-speed {arguments.core_speed * plan[key] / server_cpu_s:.2f}")
    elif server_cpu_s:
        low_s, high_s = (compute_plan(f"--peak-rate={rate}", f"--ot-ns={ot_ns}", "--pairs=1")[key] for ot_ns in (0, 1))
        print(f"this machine has --ot-ns {(server_cpu_s - low_s) / (high_s - low_s):.1f}")


if __name__ == "__main__":
    compare_plan(parse_arguments())
