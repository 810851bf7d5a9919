"""Runs twinfer and other programs."""

import json
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.json_lines import Json

REPOSITORY = Path(__file__).resolve().parents[2]
DEFAULT_BINARY = REPOSITORY / "build/release/bin/twinfer"


def check_exit_code(result: subprocess.CompletedProcess[str]) -> subprocess.CompletedProcess[str]:
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(result.args)[:1000]} exited with {result.returncode}:\n{result.stderr}")
    return result


def run_process(
    *command: object, check: bool = True, timeout_s: float | None = None
) -> subprocess.CompletedProcess[str]:
    arguments = list(map(str, command))
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=timeout_s, check=False)
    return check_exit_code(result) if check else result


def run_program(*command: object) -> str:
    """Returns the standard output."""
    return run_process(*command).stdout


@dataclass(frozen=True)
class Program:
    """A twinfer binary. It runs on `cores` unless that is empty, and as the argument of the command `wrapper`."""

    binary: Path
    cores: Sequence[int] = ()
    wrapper: Sequence[str] = ()

    def build_command(self, *arguments: object) -> list[str]:
        affinity = ["taskset", "--cpu-list", ",".join(map(str, self.cores))] if self.cores else []
        return [*affinity, *self.wrapper, str(self.binary), *map(str, arguments)]

    def run_process(
        self, *arguments: object, check: bool = True, timeout_s: float = 600
    ) -> subprocess.CompletedProcess[str]:
        return run_process(*self.build_command(*arguments), check=check, timeout_s=timeout_s)

    def run_command(self, *arguments: object) -> str:
        """Returns the standard output."""
        return run_program(*self.build_command(*arguments))

    def run_json_command(self, *arguments: object) -> Json:
        return dict(json.loads(self.run_command(*arguments, "--json")))

    def time_command(self, *arguments: object) -> float:
        start_time_s = time.monotonic()
        self.run_command(*arguments)
        return time.monotonic() - start_time_s
