"""The jobs of scripts/test hide no failure."""

import json
import os
import subprocess
import sys

import pytest
from conftest import REPOSITORY
from jobs.graph import Job, Runner
from jobs.report import report_run

HEADER = "typedef int* Pointer;\nint* null = 0;  // NOLINT\n#ifdef EXTRA\nint* extra = 0;\n#endif\n"
CONFIG = "Checks: '-*,modernize-use-nullptr'\nWarningsAsErrors: '*'\nHeaderFilterRegex: '.*'\n"


def test_each_job_keeps_its_verdict_and_a_failure_ends_no_other(tmp_path, capsys):
    expected_failure, pattern = {"WILL_FAIL": True}, {"PASS_REGULAR_EXPRESSION": [r"a, \[b\]"]}
    jobs = [
        Job("fail/exit_code", ["false"], default_duration_s=100),
        Job("fail/signal", ["sh", "-c", "kill -TERM $$"], properties=expected_failure),
        Job("fail/signal_after_match", ["sh", "-c", "echo 'a, [b]'; kill -TERM $$"], properties=pattern),
        Job("fail/missing_program", [tmp_path / "missing"], properties=expected_failure),
        Job("fail/timeout", ["sleep", 600], properties={"TIMEOUT": 1}),
        Job("pass/expected_failure", ["false"], properties=expected_failure),
        Job("pass/match", ["sh", "-c", "echo 'a, [b]'; false"], properties=pattern),
        Job("pass/oversized", ["true"], core_count=64, memory_gib=64),
    ]
    runner = Runner(tmp_path / "reports", core_count=2, memory_gib=4)
    assert runner.run_phase("first", jobs) == {job.name for job in jobs if job.name.startswith("pass/")}
    assert runner.run_phase("second", [Job("pass/later", ["true"])]) == {"pass/later"}
    assert report_run(runner) == 1
    assert capsys.readouterr().out.count("FAILED fail/") == 5


def lint_project(directory, header=HEADER, config=CONFIG, flags=""):
    """Writes a project with one source. Returns the exit code and the output of its lint."""
    (directory / "build/incremental").mkdir(parents=True)
    source = directory / "main.cc"
    entry = {"directory": str(directory), "file": str(source), "command": f"c++ {flags} -o main.o -c {source}"}
    (directory / "build/incremental/compile_commands.json").write_text(json.dumps([entry]))
    source.write_text('#include "null.h"\n')
    (directory / "null.h").write_text(header)
    (directory / ".clang-tidy").write_text(config)
    command = [sys.executable, REPOSITORY / "scripts/jobs/clang_tidy.py", "main.cc"]
    environment = os.environ | {"XDG_CACHE_HOME": str(directory.parent / "cache")}
    result = subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True, check=False)
    return result.returncode, result.stdout


@pytest.mark.parametrize(
    "change",
    [
        {"header": HEADER.replace("NOLINT", "")},
        {"config": CONFIG.replace("-*,", "-*,modernize-use-using,")},
        {"flags": "-DEXTRA"},
    ],
    ids=["comment", "config", "flags"],
)
def test_a_cached_lint_pass_applies_to_another_clone_but_to_no_other_input(tmp_path, change):
    assert lint_project(tmp_path / "first") == (0, "main.cc: pass\n")
    assert lint_project(tmp_path / "second") == (0, "main.cc: cached pass\n")
    for name in ("changed", "changed_again"):
        exit_code, output = lint_project(tmp_path / name, **change)
        assert exit_code == 1 and "-warnings-as-errors]" in output


@pytest.mark.parametrize(
    ("failures", "exit_code", "is_accepted"),
    [
        (["own"], 1, True),
        (["own", "own"], 1, True),
        (["set-up", "own"], 1, False),
        (["own"], 134, False),
        ([], 0, False),
    ],
)
def test_an_expected_failure_accepts_only_its_own_failure(failures, exit_code, is_accepted):
    output = "".join(f"a_test.cc:1: Failure\nValue of:\n  {failure}\n" for failure in failures) + "[  FAILED  ] own"
    command = [sys.executable, "-c", f"print({output!r}); raise SystemExit({exit_code})"]
    result = subprocess.run([REPOSITORY / "tests/expect_failure.py", "of: own", *command])
    assert (result.returncode == 0) == is_accepted
