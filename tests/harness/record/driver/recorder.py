"""The record of a run, and the state that the run's threads share."""

import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

from harness.json_lines import append_line
from harness.record.deployment.models import MODEL_NAMES
from harness.record.deployment.nodes import Deployment


class Recorder:
    def __init__(self, deployment: Deployment) -> None:
        self.deployment, self.options = deployment, deployment.options
        self.versions: dict[str, list[str]] = {name: [] for name in MODEL_NAMES}  # The published ones.
        self.has_load_ended, self.has_given_up, self.has_ended = threading.Event(), threading.Event(), threading.Event()

    def record_event(self, kind: str, **fields: Any) -> None:
        append_line(self.deployment.directory / "record.jsonl", {"kind": kind, "time_s": time.time()} | fields)

    def start_thread(self, function: Callable[..., Any], *arguments: Any) -> threading.Thread:
        def run_function() -> None:
            try:
                function(*arguments)
            except TimeoutError as error:
                self.record_event("hang", command=str(error))
            except Exception:
                self.record_event("harness_error", error=traceback.format_exc())

        (thread := threading.Thread(target=run_function, daemon=True)).start()
        return thread
