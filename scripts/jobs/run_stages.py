"""Builds what the given stages need, runs them, and prints each step's time. A failure ends no other job."""

import argparse
import os
import sys

from jobs.graph import REPOSITORY, Job, Runner
from jobs.report import report_run
from jobs.stages import Stages, create_configure_job, list_earlier_release_jobs

# The preset and the description of each stage.
STAGES = {
    "unit": ("release", "the modules' C++ tests"),
    "throughput": ("release", "the multi-process tests that need idle cores"),
    "system": ("release", "the other multi-process tests"),
    "simulation": ("release", "the simulator's tests and the mutants"),
    "asan": ("asan", "the C++ tests and the gateway's tests under ASan and UBSan"),
    "tsan": ("tsan", "the multi-threaded C++ tests under TSan"),
    "fuzz": ("fuzz", "each fuzz target for FUZZ_SECONDS (default: 20)"),
    "known_issues": ("release", "the slow expected failures, which no group includes"),
    "lint": ("incremental", "clang-format, clang-tidy, ruff, mypy and shellcheck"),
}
GROUPED_STAGES = [stage for stage in STAGES if stage != "known_issues"]
STAGE_GROUPS = {
    "release": [stage for stage in GROUPED_STAGES if STAGES[stage][0] == "release"],
    "all": GROUPED_STAGES,
}
PHASES = ("throughput", "processes", "tests")


def select_phase(job: Job) -> str:
    if job.name == "throughput/pytest":
        return "throughput"
    return "processes" if job.name.endswith("/pytest") else "tests"


def parse_arguments() -> argparse.Namespace:
    lines = [f"  {stage:<12}{description}" for stage, (_, description) in STAGES.items()]
    lines += [f"  {group:<12}{' '.join(stages)}" for group, stages in STAGE_GROUPS.items()]
    parser = argparse.ArgumentParser(
        "scripts/test",
        description=__doc__,
        epilog="\n".join(["stages:", *lines]),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument(
        "stages",
        nargs="*",
        metavar="STAGE",
        choices=[*STAGES, *STAGE_GROUPS],
        default="release",
        help="default: release",
    )
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="default: all available cores")
    parser.add_argument("--build-only", action="store_true", help="run no test")
    arguments = parser.parse_args()
    if arguments.cores < 1:
        parser.error(f"--cores must be positive, but is {arguments.cores}")
    names = [arguments.stages] if isinstance(arguments.stages, str) else arguments.stages
    arguments.stages = list(dict.fromkeys(stage for name in names for stage in STAGE_GROUPS.get(name, [name])))
    return arguments


def main() -> int:
    arguments = parse_arguments()
    runner = Runner(REPOSITORY / "build/reports", arguments.cores)
    factory = Stages(runner.report_directory, runner.core_count)
    presets = list(dict.fromkeys(STAGES[stage][0] for stage in arguments.stages))
    passed_jobs = runner.run_phase("configure", [create_configure_job(preset) for preset in presets])
    presets = [preset for preset in presets if f"configure/{preset}" in passed_jobs]
    release_jobs = (
        list_earlier_release_jobs() if {"known_issues", "system", "throughput"} & set(arguments.stages) else []
    )
    passed_jobs = runner.run_phase("build", [*factory.list_build_jobs(presets), *release_jobs])
    if not arguments.build_only:
        # After a failed build, a preset's executables may be missing or outdated.
        stages = [stage for stage in arguments.stages if f"build/{STAGES[stage][0]}" in passed_jobs]
        jobs = [job for stage in stages for job in factory.list_test_jobs(stage)]
        # Multi-process tests have timeouts in real time. Even at the lowest priority, other jobs delay them on a
        # virtual machine with a CPU time limit.
        for phase in PHASES:
            runner.run_phase(phase, [job for job in jobs if select_phase(job) == phase])
    return report_run(runner)


if __name__ == "__main__":
    sys.exit(main())
