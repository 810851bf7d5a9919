"""Builds one module of src/ with the preset `incremental`, runs its C++ tests, and lints its files."""

import argparse
import os
import sys

from jobs.graph import REPOSITORY, Runner
from jobs.report import report_run
from jobs.stages import (
    create_build_job,
    create_configure_job,
    list_cpp_lint_jobs,
    list_ctest_jobs,
    list_files,
    list_targets,
)


def main() -> int:
    parser = argparse.ArgumentParser("scripts/check", description=__doc__)
    parser.add_argument("module", choices=sorted(path.name for path in (REPOSITORY / "src").iterdir() if path.is_dir()))
    module = parser.parse_args().module
    core_count = len(os.sched_getaffinity(0))
    runner = Runner(REPOSITORY / "build/check_reports", core_count)
    target = f"{module}_test" if list_files(f"src/{module}/*_test.cc") else f"twinfer_{module}"
    build_job = create_build_job("incremental", [target, *list_targets("incremental")], core_count, core_count)
    if runner.run_phase("configure", [create_configure_job("incremental")]) and runner.run_phase("build", [build_job]):
        executable = str(REPOSITORY / "build/incremental/bin" / target)
        test_jobs = [job for job in list_ctest_jobs("incremental", stage="unit") if executable in job.command]
        runner.run_phase("tests", [*test_jobs, *list_cpp_lint_jobs(f"src/{module}")])
    return report_run(runner)


if __name__ == "__main__":
    sys.exit(main())
