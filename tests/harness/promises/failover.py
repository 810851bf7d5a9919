"""The promises of gateways that share a spool, while a gateway or a database server fails."""

import dataclasses
import math
from collections.abc import Iterator
from typing import Any

from harness.promises.evidence import Record, Scan, is_acknowledgement
from harness.promises.scans import DICOM_INTERFACES, get_interface
from harness.promises.timeline import Interval

RECOVERY_TIMEOUT_S = 10
# A response or a report that was committed just before an outage may arrive this much after its start.
TRANSIT_TIME_S = 1
# A scan that ends this long after a gateway's fault has waited for a lease, and not only for its evaluation.
MIN_LEASE_WAIT_S = 4


def get_completion_time_s(scan: Scan) -> float:
    """Returns when the PACS got the scan's first report or, if none is due, when a client got its first result.

    A correction withdraws an undelivered report, so the report is due only until the correction is first sent.
    """
    responses = scan.reports if get_interface(scan.index) in DICOM_INTERFACES else scan.list_results()
    correction_time_s = scan.correction.arrival_time_s if scan.correction else math.inf
    return min([correction_time_s, *(float(response["end_time_s"]) for response in responses)])


@dataclasses.dataclass
class FailoverChecker:
    """Each `check_` method yields one message per violation. The faults must not overlap."""

    record: Record
    gateway_fault_times_s: list[float]
    database_outages: list[Interval]

    def check_takeover(self) -> Iterator[str]:
        for time_s in self.gateway_fault_times_s:
            for index, delay_s in self.compute_completion_delays_s(time_s, time_s).items():
                if delay_s > RECOVERY_TIMEOUT_S:
                    yield f"scan {index} ended {delay_s} s after the fault at {time_s}, limit {RECOVERY_TIMEOUT_S} s"

    def check_replicated_first(self) -> Iterator[str]:
        """Nothing is confirmed, shown or reported while the database cannot commit."""
        for start_s, end_s in self.database_outages:
            for scan in self.record.scans:
                for response in scan.exchanges + scan.reports:
                    body = response["body"]
                    is_shown = "request_id" in body or body.get("shown_request_count") or is_acknowledgement(response)
                    is_late = max(response.get("start_time_s", 0), response["end_time_s"] - TRANSIT_TIME_S) > start_s
                    if is_shown and is_late and response["end_time_s"] < end_s:
                        yield f"scan {scan.index} has a response during the outage from {start_s}: {response}"

    def check_prompt_refusal(self) -> Iterator[str]:
        """During a database outage, a submission is refused before its sender's timeout."""
        for outage in self.database_outages:
            for exchange in self.list_submissions(outage):
                if exchange["status"] is None:
                    yield f"a submission during the outage from {outage[0]} got no response: {exchange}"

    def check_database_recovery(self) -> Iterator[str]:
        for _, end_s in self.database_outages:
            for index, delay_s in self.compute_confirmation_delays_s(end_s).items():
                if delay_s > RECOVERY_TIMEOUT_S:
                    yield f"gateway{index} first confirmed a scan {delay_s} s after the outage that ended at {end_s}"

    def compute_completion_delays_s(self, start_s: float, end_s: float) -> dict[int, float]:
        """Returns the time from `end_s` to the completion of each scan that was confirmed and pending at `start_s`."""
        return {
            scan.index: round(get_completion_time_s(scan) - end_s, 2)
            for scan in self.record.scans
            if any(each["end_time_s"] < start_s for each in scan.list_acknowledgements())
            and get_completion_time_s(scan) > start_s
            and get_interface(scan.index) != "tensor"  # Its confirmation is its result.
        }

    def compute_confirmation_delays_s(self, time_s: float) -> dict[int, float]:
        """Returns the time from `time_s` to each gateway's next confirmation."""
        delays_s = dict.fromkeys(sorted({scan.gateway_index for scan in self.record.scans}), math.inf)
        for exchange in (each for scan in self.record.scans for each in scan.list_acknowledgements()):
            if (delay_s := round(exchange["end_time_s"] - time_s, 2)) >= 0:
                delays_s[exchange["gateway_index"]] = min(delays_s[exchange["gateway_index"]], delay_s)
        return delays_s

    def list_submissions(self, interval: Interval) -> list[dict[str, Any]]:
        exchanges = (each for scan in self.record.scans for each in scan.exchanges if each["operation"] == "submit")
        return [each for each in exchanges if interval[0] < each["start_time_s"] < interval[1]]

    def summarize_faults(self) -> dict[str, Any]:
        takeovers, outages = [], []
        for time_s in self.gateway_fault_times_s:
            delays_s = self.compute_completion_delays_s(time_s, time_s).values()
            takeovers.append(
                {
                    "pending_count": len(delays_s),
                    "taken_over_count": sum(delay_s > MIN_LEASE_WAIT_S for delay_s in delays_s),
                    "last_completion_s": max(delays_s, default=None),
                }
            )
        for start_s, end_s in self.database_outages:
            delays_s = self.compute_completion_delays_s(start_s, end_s).values()
            refusals = [each for each in self.list_submissions((start_s, end_s)) if not is_acknowledgement(each)]
            durations_s = [round(each["end_time_s"] - each["start_time_s"], 2) for each in refusals]
            outages.append(
                {
                    "duration_s": round(end_s - start_s, 1),
                    "refusal_count": len(refusals),
                    "slowest_refusal_s": max(durations_s, default=None),
                    "first_confirmations_s": list(self.compute_confirmation_delays_s(end_s).values()),
                    "pending_count": len(delays_s),
                    "last_completion_s": max(delays_s, default=None),
                }
            )
        return {"takeovers": takeovers, "database_outages": outages}
