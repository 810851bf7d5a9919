"""A child process that a run signals and restarts. Unlike a node of harness.cluster, it has an exit code."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.json_lines import Json
from harness.processes import read_peak_resident_bytes


class Process:
    """Owns one child process and its descendants."""

    def __init__(self, name: str, command: Sequence[object], log_path: Path, **options: Any) -> None:
        self.name, self.command, self.log_path, self.options = name, list(map(str, command)), log_path, options
        self.started_child: subprocess.Popen[Any] | None = None
        self.is_expected_to_run = False

    @property
    def child(self) -> subprocess.Popen[Any]:
        assert self.started_child is not None, f"{self.name} has never been started"
        return self.started_child

    def start_process(self) -> None:
        with self.log_path.open("a") as log:
            options: Json = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "start_new_session": True}
            self.started_child = subprocess.Popen(self.command, **options | self.options)
        self.is_expected_to_run = True

    def is_running(self) -> bool:
        return self.started_child is not None and self.child.poll() is None

    def list_descendants(self) -> list[int]:
        pids = [self.child.pid]
        for pid in pids:
            for path in Path(f"/proc/{pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    pids += map(int, path.read_text().split())
        return pids[1:]

    def send_signal(self, signal_number: int) -> None:
        """Signals the descendants too, as a fault of the machine does."""
        if self.is_running():
            if signal_number in (signal.SIGKILL, signal.SIGSTOP):
                self.child.send_signal(signal.SIGSTOP)
            for pid in [*self.list_descendants(), self.child.pid]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)

    def kill_process(self) -> None:
        self.is_expected_to_run = False
        if self.started_child:
            self.send_signal(signal.SIGKILL)
            self.child.wait()

    def terminate_process(self, timeout_s: float) -> int | None:
        """Returns the exit code, or None if the process had to be killed after `timeout_s`."""
        self.is_expected_to_run = False
        self.child.send_signal(signal.SIGTERM)
        try:
            return self.child.wait(timeout_s)
        except subprocess.TimeoutExpired:
            self.kill_process()
            return None

    def read_peak_memory_mib(self) -> float:
        with contextlib.suppress(OSError):
            return read_peak_resident_bytes(self.child.pid) / 2**20
        return 0
