"""Runs the simulator's load, routing and placement tests on other seeds, and lists the seeds on which each one fails.

Repeat a failure with: build/release/bin/PROGRAM --gtest_filter=TEST --gtest_random_seed=SEED
Example: scripts/bench faults/run_test_seeds.py --filter 'Backlog|Flood'
"""

import argparse
import contextlib
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The tests of each program, as a --gtest_filter.
PROGRAM_FILTERS = {
    "fleet_model_test": "*",
    "simulated_load_test": "*",
    "simulated_routing_test": "*",
    "simulated_placement_test": "*",
    "simulation_test": "*Contention*:*Flood*:Slow*:*Timely*:*RecoveredPair*:*ShortDeadline*",
}


def list_tests(program: Path) -> list[str]:
    """Of the tests that differ only in their seed, returns the first."""
    command = [str(program), "--gtest_list_tests", f"--gtest_filter={PROGRAM_FILTERS[program.name]}"]
    tests: dict[str, str] = {}
    suite = ""
    for line in subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines():
        name = line.split()[0]
        if not line.startswith(" "):
            suite = name
        elif "DISABLED_" not in name:
            tests.setdefault(re.sub(r"Seed\d+$", "", suite + name), suite + name)
    return list(tests.values())


def run_test(program: Path, test: str, seed: int) -> bool:
    command = [str(program), f"--gtest_filter={test}", f"--gtest_random_seed={seed}"]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--filter", default="", help="a regular expression for PROGRAM:TEST")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=16)
    parser.add_argument("--worker-count", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    has_failed = False
    with ThreadPoolExecutor(options.worker_count) as executor, contextlib.ExitStack() as stack:
        stack.callback(executor.shutdown, cancel_futures=True)
        runs = {
            f"{program.name}:{test}": {seed: executor.submit(run_test, program, test, seed) for seed in seeds}
            for program in (options.program_directory / name for name in PROGRAM_FILTERS)
            for test in list_tests(program)
            if re.search(options.filter, f"{program.name}:{test}")
        }
        for name, results in runs.items():
            failed_seeds = [seed for seed, result in results.items() if not result.result()]
            print(f"{name}: {f'FAILED on {failed_seeds}' if failed_seeds else 'passed'}", flush=True)
            has_failed |= bool(failed_seeds)
    sys.exit(int(has_failed))


if __name__ == "__main__":
    main()
