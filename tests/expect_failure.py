#!/usr/bin/python3
"""Runs a GoogleTest command that shows a known issue. Succeeds only if it fails, and each failure matches PATTERN.

Usage: expect_failure.py PATTERN COMMAND...
"""

import re
import subprocess
import sys


def list_failures(output: str) -> list[str]:
    """Returns the text of each failed assertion, with its whitespace collapsed."""
    parts = re.split(r"(?m)^(?:\S+|unknown file): Failure$", output)[1:]
    return [" ".join(part.partition("\n[  FAILED  ]")[0].split()) for part in parts]


def check_failure(pattern: str, command: list[str]) -> str | None:
    """Returns an error message unless `command` fails as expected."""
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    print(result.stdout)
    failures = list_failures(result.stdout)
    if result.returncode != 1 or not failures:
        return f"the exit code is {result.returncode}, expected 1 after a failed assertion"
    if other_failures := [failure for failure in failures if not re.search(pattern, failure)]:
        return f"a failure does not match {pattern!r}: {other_failures[0]}"
    return None


if __name__ == "__main__":
    sys.exit(check_failure(sys.argv[1], sys.argv[2:]))
