"""The options of a run. bench/faults/run_record.py has a flag for each."""

import dataclasses
import json
from collections.abc import Sequence

from harness.json_lines import Json

SYNCHRONOUS_TIMEOUT_S = 20
RECHECK_INTERVAL_S = 15


@dataclasses.dataclass
class RunOptions:
    seed: int
    duration_s: float
    spool: str
    dealers: int
    retrieval: bool  # Whether the PACS allows C-GET.
    restores: bool = False
    pairs: int = 3
    rate: float = 2
    story_weights: Sequence[float] = (3, 3, 1)
    fault_pattern: str = "."
    fault_durations_s: Sequence[float] = (0.3, 1, 2.5, 4, 7, 9, 14)
    fault_gap_s: float = 4
    simultaneous_fault_count: int = 2
    vendor_gap_s: float = 5
    live_timeout_s: float = 3600
    memory_limit_mib: int = 512
    gateway_set: Sequence[str] = ()
    server_set: Sequence[str] = ()

    def get_gateway_settings(self) -> Json:
        return {
            "http.synchronous_timeout_s": SYNCHRONOUS_TIMEOUT_S,
            "live_timeout_s": self.live_timeout_s,
            "dicom.reports.recheck_interval_s": RECHECK_INTERVAL_S,
        } | parse_settings(self.gateway_set)

    def get_server_settings(self) -> Json:
        return {"memory_limit_mib": self.memory_limit_mib} | parse_settings(self.server_set)


def parse_settings(texts: Sequence[str]) -> Json:
    return {text.split("=")[0]: json.loads(text.split("=")[1]) for text in texts}
