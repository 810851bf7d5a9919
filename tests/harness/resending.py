"""A sender's part of "Delayed messages" in docs/reference/corrections.md.

A gateway that a busy machine has stalled for 2 s refuses each message that may precede a later change, and changes
nothing. The sender must repeat such a message. No other refusal is repeated.
"""

import re
import time
from collections.abc import Callable
from typing import TypeVar

from pydicom import Dataset

Response = TypeVar("Response")

DELAY_REFUSAL = re.compile("instance may be newer|since this message began|accepted after this command was sent")
RETRY_DELAY_S = 1  # The gateway's Retry-After.
MAX_ATTEMPT_COUNT = 8  # A gateway refuses such messages for 5 s after a stall.


def get_error_comment(store_response: Dataset) -> str:
    return str(store_response.get("ErrorComment", ""))


def resend_delayed_message(send_message: Callable[[], Response], get_error: Callable[[Response], str]) -> Response:
    """Returns the first response that is not the refusal of a delayed message, or the last one."""
    for _ in range(MAX_ATTEMPT_COUNT - 1):
        response = send_message()
        if not DELAY_REFUSAL.search(get_error(response)):
            return response
        time.sleep(RETRY_DELAY_S)
    return send_message()
