"""The build, test and lint jobs."""

import json
import math
import re
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from jobs.graph import REPOSITORY, Job

PYTHON_TOOLS = REPOSITORY / "build/python/bin"
LOW_PRIORITY = ["nice", "-n", "19"]
# TSan of GCC 12 cannot map its shadow memory under the address randomization of recent kernels.
SANITIZER_PREFIX = [
    *["setarch", "--addr-no-randomize", "env", "UBSAN_OPTIONS=print_stacktrace=1"],
    f"LSAN_OPTIONS=suppressions={REPOSITORY}/tests/leak_suppressions.txt:print_suppressions=0",
    f"TSAN_OPTIONS=suppressions={REPOSITORY}/tests/race_suppressions.txt",
]
# These tests share no object of the product between threads, and take minutes under TSan.
SINGLE_THREADED_TESTS = [
    "(ring|lattice|ot)_test",  # Kernels, which run on the caller's thread.
    "(model|protocol)_test",  # Evaluators that step both parties on one thread.
    "supply_test",  # Generation, on a simulated event loop and executor.
    "(simulation|memory_bound)_test",  # The simulator, likewise.
    "simulation_seeds",  # One independent simulation per thread.
]
TSAN_EXCLUDED_TESTS = f"^({'|'.join(SINGLE_THREADED_TESTS)})(_[0-9]+)?$"
ASAN_PYTEST_TARGETS = ["twinfer", "render_image", "write_test_model"]
ASAN_PYTEST_FILES = [f"tests/test_{name}.py" for name in ("gateway_http", "gateway_dicom", "dicom_images")]
# A throughput test runs up to eight generating servers, and expects them to keep up with a fixed load.
CORES_PER_THROUGHPUT_WORKER = 10
CORES_PER_KNOWN_ISSUE = 4
MAX_PYTEST_WORKER_COUNT = 20
MAX_CLANG_TIDY_JOB_COUNT = 64
PYTEST_DURATION_S = 1000
DURATION_PER_COST_S = 100  # The CMake files give slow tests a COST of 1 to 3.
FUZZ_CORPUS = REPOSITORY / "build/fuzz/corpus"
# The releases that the upgrade tests run.
RELEASE_COMMITS = {
    "0.1.0": "422826b4f8df9886367841512139e7209953037e",
    "0.2.0": "c8690a84190b45872485dee502bdc0752b608535",
    "0.3.0": "3829d1923717d608b49bdca75c219bb22be2ef2c",
}
RELEASE_BUILD_PROCESS_COUNT = 4


def call_shell_function(name: str, *arguments: object) -> list[object]:
    """Returns the command that calls a function of scripts/common.sh."""
    return ["bash", "-c", 'source scripts/common.sh && "$@"', "bash", name, *arguments]


def list_files(*patterns: str) -> list[str]:
    """Returns the files that match Git's pathspecs `patterns`, including new files that are not ignored."""
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "--deduplicate", "-z", *patterns]
    names = subprocess.check_output(command, cwd=REPOSITORY, text=True).split("\0")
    return [name for name in names if (REPOSITORY / name).is_file()]


def read_test_targets(preset: str) -> dict[str, str]:
    """Returns the executable target of each test of the configured `preset`. CTest lists it only after the build."""
    text = "".join(path.read_text() for path in (REPOSITORY / "build" / preset).rglob("CTestTestfile.cmake"))
    return dict(re.findall(r'^add_test\(\[=\[(.+?)\]=\] .*?/bin/(\w+)"', text, re.MULTILINE))


def list_targets(preset: str) -> list[str]:
    """Returns the targets that the stages of `preset` need."""
    match preset:
        case "release":
            return ["all", "mutants"]
        case "asan":
            return sorted({*read_test_targets(preset).values(), *ASAN_PYTEST_TARGETS})
        case "tsan":
            test_targets = read_test_targets(preset).items()
            return sorted({target for test, target in test_targets if not re.match(TSAN_EXCLUDED_TESTS, test)})
        case "fuzz":
            return ["fuzz"]
        case "incremental":
            return ["twinfer_proto"]  # clang-tidy reads the generated headers.
    raise ValueError(f"unknown preset {preset!r}")


def create_configure_job(preset: str) -> Job:
    return Job(f"configure/{preset}", ["cmake", "--preset", preset])


def create_build_job(preset: str, targets: Sequence[str], process_count: int, core_count: int) -> Job:
    command = ["ninja", "-C", f"build/{preset}", "-k", 0, "-j", process_count, *targets]
    return Job(f"build/{preset}", command, core_count, memory_gib=2 * process_count)


def list_earlier_release_jobs() -> list[Job]:
    """Omits a release that the clone's history lacks, whose tests are then skipped."""
    count = RELEASE_BUILD_PROCESS_COUNT
    return [
        Job(f"build/{version}", call_shell_function("build_release", version, commit, count), 1, 2 * count, 300)
        for version, commit in RELEASE_COMMITS.items()
        if subprocess.run(["git", "cat-file", "-e", commit], cwd=REPOSITORY).returncode == 0
    ]


def list_ctest_jobs(preset: str, *ctest_filter: str, stage: str = "") -> list[Job]:
    """Returns a job for each CTest test of the built `preset` that the options `ctest_filter` select."""
    command = ["ctest", "--test-dir", f"build/{preset}", "--show-only=json-v1", *ctest_filter]
    jobs = []
    for test in json.loads(subprocess.check_output(command, cwd=REPOSITORY))["tests"]:
        properties = {entry["name"]: entry["value"] for entry in test["properties"]}
        properties.setdefault("TIMEOUT", 1800)
        # CTest lists no command if the executable is missing. Such a job fails.
        test_command = test.get("command", [f"build/{preset}/bin/{test['name']}"])
        prefix = f"{stage or preset}/"
        properties["DEPENDS"] = [prefix + name for name in properties.get("DEPENDS", [])]
        job = Job(prefix + test["name"], test_command, properties.get("PROCESSORS", 1), properties=properties)
        duration_s = job.default_duration_s + properties.get("COST", 0) * DURATION_PER_COST_S
        jobs.append(replace(job, default_duration_s=duration_s))
    return jobs


def list_sanitizer_jobs(preset: str, *ctest_filter: str) -> list[Job]:
    jobs = list_ctest_jobs(preset, *ctest_filter)
    return [replace(job, command=[*SANITIZER_PREFIX, *job.command], memory_gib=2) for job in jobs]


def list_cpp_lint_jobs(directory: str) -> list[Job]:
    sources = list_files(f"{directory}/*.cc")
    job_count = min(len(sources), MAX_CLANG_TIDY_JOB_COUNT)
    clang_tidy = [*LOW_PRIORITY, sys.executable, Path(__file__).with_name("clang_tidy.py")]
    return [
        Job("lint/clang_format", ["clang-format", "--dry-run", "--Werror", *sources, *list_files(f"{directory}/*.h")]),
        *(
            Job(f"lint/clang_tidy_{index}", [*clang_tidy, *sources[index::job_count]], default_duration_s=90)
            for index in range(job_count)
        ),
    ]


def list_script_lint_jobs() -> list[Job]:
    shell_scripts = subprocess.check_output(["git", "grep", "-l", "^#!.*bash"], cwd=REPOSITORY, text=True).splitlines()
    typed_files = list_files("bench/*.py", "scripts/*.py", "tools/*.py", "tests/harness/*.py")
    return [
        Job("lint/ruff_format", [PYTHON_TOOLS / "ruff", "format", "--check", "."]),
        Job("lint/ruff_check", [PYTHON_TOOLS / "ruff", "check", "."]),
        Job("lint/mypy", [PYTHON_TOOLS / "mypy", *typed_files]),
        Job("lint/shellcheck", ["shellcheck", "--external-sources", "--source-path=SCRIPTDIR", *shell_scripts]),
    ]


@dataclass(frozen=True)
class Stages:
    """Creates the jobs of each stage for a machine with `core_count` cores."""

    report_directory: Path
    core_count: int

    def list_build_jobs(self, presets: Sequence[str]) -> list[Job]:
        # The builds overlap, with 1.5 compiler processes per core, so that no core idles while one build ends.
        build_count = max(1, len(set(presets) - {"incremental"}))
        process_count = min(self.core_count, math.ceil(1.5 * self.core_count / build_count))
        core_count = max(1, self.core_count // (build_count + 1))
        jobs = [Job("build/test_tools", call_shell_function("install_test_tools"))]
        for preset in presets:
            counts = (1, 1) if preset == "incremental" else (process_count, core_count)
            jobs.append(create_build_job(preset, list_targets(preset), *counts))
        if "fuzz" in presets:
            command = [*SANITIZER_PREFIX, *call_shell_function("write_fuzz_seeds", FUZZ_CORPUS)]
            jobs.append(Job("build/fuzz_seeds", command, properties={"DEPENDS": ["build/test_tools", "build/fuzz"]}))
        return jobs

    def create_pytest_job(self, stage: str, worker_count: int, *arguments: str) -> Job:
        command: list[object] = [PYTHON_TOOLS / "pytest", "-ra", "--numprocesses", worker_count, "--dist", "loadgroup"]
        command += ["--no-loadscope-reorder", f"--junitxml={self.report_directory}/pytest_{stage}.xml", *arguments]
        return Job(f"{stage}/pytest", command, worker_count, worker_count, PYTEST_DURATION_S)

    def list_test_jobs(self, stage: str) -> list[Job]:
        match stage:
            case "unit":
                return list_ctest_jobs("release", "--label-exclude", "untimed", stage=stage)
            case "simulation":
                jobs = list_ctest_jobs("release", "--label-regex", "untimed", stage=stage)
                return [replace(job, command=[*LOW_PRIORITY, *job.command]) for job in jobs]
            case "throughput":
                worker_count = max(1, self.core_count // CORES_PER_THROUGHPUT_WORKER)
                job = self.create_pytest_job(stage, worker_count, "--disjoint-cores", "-m", "needs_free_cores", "tests")
                return [job]
            case "system":
                worker_count = min(math.ceil(self.core_count * 2 / 3), MAX_PYTEST_WORKER_COUNT)
                return [
                    self.create_pytest_job(
                        stage, worker_count, "-m", "not (needs_free_cores or slow_known_issue)", "tests"
                    )
                ]
            case "known_issues":
                worker_count = max(1, self.core_count // CORES_PER_KNOWN_ISSUE)
                return [
                    self.create_pytest_job(stage, worker_count, "--disjoint-cores", "-m", "slow_known_issue", "tests")
                ]
            case "asan":
                job = self.create_pytest_job(stage, min(self.core_count, len(ASAN_PYTEST_FILES)), *ASAN_PYTEST_FILES)
                command = [*SANITIZER_PREFIX, f"TWINFER_BINARY={REPOSITORY}/build/asan/bin/twinfer", *job.command]
                return [replace(job, command=command, memory_gib=4 * job.core_count), *list_sanitizer_jobs(stage)]
            case "tsan":
                return list_sanitizer_jobs(stage, "--exclude-regex", TSAN_EXCLUDED_TESTS)
            case "fuzz":
                command = [*SANITIZER_PREFIX, *call_shell_function("run_fuzz_target")]
                return [Job(f"fuzz/{path.name}", [*command, path], memory_gib=4) for path in FUZZ_CORPUS.glob("*")]
            case "lint":
                return [*list_cpp_lint_jobs("."), *list_script_lint_jobs()]
        raise ValueError(f"unknown stage {stage!r}")
