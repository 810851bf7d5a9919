"""Jobs, and their execution by CTest, which schedules them by cores, memory, dependencies and expected duration."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

REPOSITORY = Path(__file__).resolve().parents[2]
DURATIONS_FILE = REPOSITORY / "tests/durations.json"


@dataclass(frozen=True)
class Job:
    name: str  # STAGE/NAME
    command: Sequence[object]
    core_count: int = 1
    memory_gib: int = 1
    default_duration_s: float = 30  # Applies if DURATIONS_FILE lacks `name`.
    properties: Mapping[str, object] = field(default_factory=dict)  # CTest's test properties.


@dataclass(frozen=True)
class JobResult:
    name: str
    has_passed: bool
    duration_s: float
    cpu_time_s: float
    max_rss_mib: int  # Of the job's largest process.
    log_file: Path


@dataclass(frozen=True)
class Phase:
    name: str
    duration_s: float
    exit_code: int
    results: Sequence[JobResult]


def read_durations() -> dict[str, float]:
    return dict(json.loads(DURATIONS_FILE.read_text()))


def quote_argument(value: object) -> str:
    """Returns a CMake bracket argument. A list becomes a CMake list."""
    text = ";".join(value) if isinstance(value, list) else str(value)
    return f"[====[{text}]====]"


@dataclass
class Runner:
    report_directory: Path
    core_count: int
    memory_gib: int = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2**30
    phases: list[Phase] = field(default_factory=list)

    def __post_init__(self) -> None:
        shutil.rmtree(self.report_directory, ignore_errors=True)

    def run_phase(self, name: str, jobs: Sequence[Job]) -> set[str]:
        """Runs all `jobs`, also after a failure, and returns the names of those that passed."""
        if not jobs:
            return set()
        print(f"== {name}: {len(jobs)} jobs, with logs in {self.report_directory / 'logs'}", flush=True)
        directory = self.report_directory / "ctest" / name
        directory.mkdir(parents=True)
        durations = read_durations()
        definitions = [self.format_job(job, durations.get(job.name, job.default_duration_s)) for job in jobs]
        (directory / "CTestTestfile.cmake").write_text("".join(definitions))
        resources = {
            "version": {"major": 1, "minor": 0},
            "local": [{"memory": [{"id": "0", "slots": self.memory_gib}]}],
        }
        resource_file = directory / "resources.json"
        resource_file.write_text(json.dumps(resources))
        junit_file = self.report_directory / f"ctest_{name}.xml"
        command = ["ctest", "--parallel", str(self.core_count), "--output-on-failure", "--no-tests=error"]
        command += ["--resource-spec-file", str(resource_file), "--output-junit", str(junit_file)]
        start_time_s = time.monotonic()
        exit_code = subprocess.run(command, cwd=directory, check=False).returncode
        results = [self.read_result(case) for case in ElementTree.parse(junit_file).iter("testcase")]
        self.phases.append(Phase(name, time.monotonic() - start_time_s, exit_code, results))
        return {result.name for result in results if result.has_passed}

    def get_log_file(self, job_name: str) -> Path:
        return self.report_directory / "logs" / f"{job_name}.log"

    def format_job(self, job: Job, duration_s: float) -> str:
        wrapper = [sys.executable, Path(__file__).with_name("measure.py"), self.get_log_file(job.name)]
        properties = {
            "WORKING_DIRECTORY": REPOSITORY,
            **job.properties,
            "LABELS": job.name.split("/")[0],
            "COST": duration_s,
            "PROCESSORS": job.core_count,
            "RESOURCE_GROUPS": f"memory:{min(job.memory_gib, self.memory_gib)}",
        }
        command = " ".join(map(quote_argument, [*wrapper, *job.command]))
        settings = " ".join(f"{key} {quote_argument(value)}" for key, value in properties.items())
        return f"add_test({job.name} {command})\nset_tests_properties({job.name} PROPERTIES {settings})\n"

    def read_result(self, case: ElementTree.Element) -> JobResult:
        name = case.attrib["name"]
        log_file = self.get_log_file(name)
        usage_file = log_file.with_suffix(".json")
        # A job that timed out or did not start has no usage file.
        usage = json.loads(usage_file.read_text()) if usage_file.exists() else {"cpu_time_s": 0, "max_rss_mib": 0}
        return JobResult(name, case.attrib["status"] == "run", float(case.attrib["time"]), log_file=log_file, **usage)
