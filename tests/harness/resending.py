"""A sender's part of "Delayed messages" in docs/reference/corrections.md.

A gateway that a busy machine has stalled for 2 s refuses each message that may precede a later change, and changes
nothing. The sender repeats such a message only if the stall is measured: either the message has taken over 1 s, or a
gateway has logged over 1 s without a transaction, by another clock than the one that decides the refusal.
"""

import datetime
import json
import re
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from pydicom import Dataset

from harness.cluster import CLUSTER_DIRECTORIES

Response = TypeVar("Response")

DELAY_REFUSAL = re.compile("instance may be newer|since this message began|accepted after this command was sent")
STALL_MESSAGE = "the gateway or its spool has stalled for"
MIN_STALL_S = 1  # The message's time and the age of the gateway's last transaction add up to 2 s.
RETRY_DELAY_S = 1  # The gateway's Retry-After.
MAX_ATTEMPT_COUNT = 8
BACKLOG_DURATION_S = 5  # A gateway refuses such messages for this time after a stall.


def get_error_comment(store_response: Dataset) -> str:
    return str(store_response.get("ErrorComment", ""))


def has_logged_stall(log_file: Path, earliest_time_s: float) -> bool:
    if log_file.stat().st_mtime < earliest_time_s:
        return False
    lines = [line for line in log_file.read_text(errors="replace").splitlines() if STALL_MESSAGE in line]
    return any(
        datetime.datetime.fromisoformat(json.loads(line)["time"]).timestamp() > earliest_time_s for line in lines
    )


def may_have_stalled(start_time_s: float, end_time_s: float) -> bool:
    """For a message that was sent and answered at these Unix times. Waits for a gateway to log a stall."""
    time.sleep(RETRY_DELAY_S)
    if end_time_s - start_time_s > MIN_STALL_S or time.time() - end_time_s > RETRY_DELAY_S + MIN_STALL_S:
        return True
    log_files = [path for directory in CLUSTER_DIRECTORIES for path in directory.glob("nodes/gateway*/log")]
    return any(has_logged_stall(path, start_time_s - BACKLOG_DURATION_S - MIN_STALL_S) for path in log_files)


def resend_delayed_message(send_message: Callable[[], Response], get_error: Callable[[Response], str]) -> Response:
    """Returns the first response that is not the refusal of a message after a stall, or the last one."""
    for _ in range(MAX_ATTEMPT_COUNT - 1):
        start_time_s, response = time.time(), send_message()
        if not DELAY_REFUSAL.search(get_error(response)) or not may_have_stalled(start_time_s, time.time()):
            return response
    return send_message()
