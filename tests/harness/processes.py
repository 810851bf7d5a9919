"""Reads the counters of processes from /proc."""

import contextlib
import os
import re
from pathlib import Path


def read_stat_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat that follow the command's name."""
    return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()


def is_stopped(pid: int) -> bool:
    """Whether SIGSTOP has reached every thread. A thread first completes a write or a sync that it has begun."""
    try:
        return all(read_stat_fields(int(name))[0] in "TZ" for name in os.listdir(f"/proc/{pid}/task"))
    except OSError:  # A thread has ended.
        return False


def read_status_integer(pid: int, key: str) -> int:
    """Raises ProcessLookupError if /proc/PID/status lacks `key`, as it lacks the memory of an exited process."""
    match = re.search(rf"^{key}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text(), re.MULTILINE)
    if match is None:
        raise ProcessLookupError(f"/proc/{pid}/status has no {key}")
    return int(match[1])


def read_cpu_time_s(pid: int) -> float:
    """Returns the sum of user and system time, including that of the children that have exited."""
    return sum(map(int, read_stat_fields(pid)[11:15])) / os.sysconf("SC_CLK_TCK")


def read_peak_resident_bytes(pid: int) -> int:
    return 1024 * read_status_integer(pid, "VmHWM")


def list_child_pids(parent_pid: int) -> list[int]:
    pids = []
    for pid in (int(path.name) for path in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(OSError):  # An unrelated process may have ended.
            if read_status_integer(pid, "PPid") == parent_pid:
                pids.append(pid)
    return pids
