"""The summary of a run: times, the runners' closing lines and failures."""

import json
import re
import statistics
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from xml.etree import ElementTree

from jobs.graph import JobResult, Phase, Runner, read_durations

LONGEST_JOB_COUNT = 15


def group_by_stage(phase: Phase) -> dict[str, list[JobResult]]:
    stages = defaultdict(list)
    for result in phase.results:
        stages[result.name.split("/")[0]].append(result)
    return dict(sorted(stages.items()))


def print_row(name: str, results: Sequence[JobResult], duration_s: float) -> None:
    failure_count = sum(not result.has_passed for result in results)
    cpu_time_s = sum(result.cpu_time_s for result in results)
    max_rss_mib = max(result.max_rss_mib for result in results)
    print(f"{name[:50]:<50}{len(results):>6}{failure_count:>8}{duration_s:>9.0f}{cpu_time_s:>9.0f}{max_rss_mib:>13}")


def print_times(phases: Sequence[Phase]) -> None:
    print(f"\n{'Step':<50}{'Jobs':>6}{'Failed':>8}{'Wall s':>9}{'CPU s':>9}{'Max RSS MiB':>13}")
    for phase in phases:
        print_row(f"Phase {phase.name}", phase.results, phase.duration_s)
        for stage, results in group_by_stage(phase).items():
            print_row(f"  {stage} (sum of its jobs)", results, sum(result.duration_s for result in results))
    results = [result for phase in phases for result in phase.results]
    print_row("Total", results, sum(phase.duration_s for phase in phases))
    print("Longest jobs")
    for result in sorted(results, key=lambda result: -result.duration_s)[:LONGEST_JOB_COUNT]:
        print_row(f"  {result.name}", [result], result.duration_s)


def print_pytest_summary(result: JobResult) -> None:
    """CTest hides the output of a job that passes."""
    lines = result.log_file.read_text(errors="replace").splitlines()
    print(f"\n{result.name}:", *filter(re.compile("(FAILED|ERROR|SKIPPED) ").match, lines), *lines[-1:], sep="\n")


def read_pytest_durations(junit_file: Path) -> dict[str, float]:
    """Returns the mean duration of each test function's cases, by the key that tests/harness/scheduling.py uses."""
    case_durations = defaultdict(list)
    for case in ElementTree.parse(junit_file).iter("testcase"):
        module, function = case.attrib["classname"].split(".")[-1], re.split(r"[\[@]", case.attrib["name"])[0]
        case_durations[f"{module}::{function}"].append(float(case.attrib["time"]))
    return {key: statistics.mean(durations) for key, durations in case_durations.items()}


def write_durations(runner: Runner) -> None:
    """Writes a replacement for tests/durations.json with this run's measurements."""
    durations = read_durations()
    durations |= {result.name: result.duration_s for phase in runner.phases for result in phase.results}
    for junit_file in runner.report_directory.glob("pytest_*.xml"):
        if junit_file.stem != "pytest_asan":
            durations |= read_pytest_durations(junit_file)
    rounded_durations = {key: round(duration_s, 1) for key, duration_s in sorted(durations.items())}
    (runner.report_directory / "durations.json").write_text(json.dumps(rounded_durations, indent=0) + "\n")


def report_run(runner: Runner) -> int:
    """Prints the summary and returns the run's exit code."""
    print_times(runner.phases)
    results = [result for phase in runner.phases for result in phase.results]
    for result in results:
        if result.name.endswith("/pytest") and result.log_file.exists():
            print_pytest_summary(result)
    for result in results:
        if not result.has_passed:
            print(f"FAILED {result.name}: see {result.log_file}")
    write_durations(runner)
    return int(any(phase.exit_code != 0 for phase in runner.phases))
