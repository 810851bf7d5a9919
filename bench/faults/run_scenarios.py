"""Runs fault scenarios on a local cluster, checks every promise, and compares the measurements with their targets.

Prints one JSON object per scenario. The exit code is 1 if a promise is violated or a target is missed.

Example:
  scripts/bench faults/run_scenarios.py random pause --onnx chest.onnx --calibration scans/ --output-directory faults/
"""

import argparse
import json
import shutil
import signal
import sys
from pathlib import Path

from harness.faults.evidence import prepare_inputs
from harness.programs import DEFAULT_BINARY
from scenarios import SCENARIOS, Settings


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+", choices=list(SCENARIOS))
    parser.add_argument("--onnx", type=Path, required=True)
    parser.add_argument("--calibration", type=Path, required=True, help="a directory of PNG scans")
    parser.add_argument("--output-directory", type=Path, required=True, help="a new directory, for logs and histories")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--scans-per-weight-mask", type=int, default=4096)
    parser.add_argument("--capacity", type=float, default=4.5, help="scans/s of one pair at p99 <= 3 s (default: 4.5)")
    parser.add_argument("--deadline-s", type=float, default=10, help="of each request (default: 10)")
    parser.add_argument("--demand", type=float, default=20, help="scans/s offered in `supply` (default: 20)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-taps", action="store_true", help="skip the wire checks and their CPU cost in `random`")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster on the way out.
    has_passed = True
    for name in arguments.scenarios:
        directory = arguments.output_directory.resolve() / name
        binary = arguments.binary.resolve()
        inputs = prepare_inputs(binary, arguments.onnx, arguments.calibration, directory / "inputs")
        settings = Settings(
            binary,
            directory,
            inputs,
            arguments.scans_per_weight_mask,
            arguments.capacity,
            arguments.deadline_s,
            arguments.demand,
            arguments.seed,
            not arguments.no_taps,
        )
        report = SCENARIOS[name](settings)
        has_passed &= not report["violations"] and all(report["targets"].values())
        print(json.dumps({"scenario": name} | report), flush=True)
        for path in [*directory.glob("nodes/*/backup"), *directory.glob("nodes/*/data/models")]:
            shutil.rmtree(path)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
