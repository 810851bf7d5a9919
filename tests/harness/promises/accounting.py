"""The promises about what is recorded of a request, and what is not: erasure, the access log and the usage counts."""

import dataclasses
import json
from collections import Counter, defaultdict
from collections.abc import Iterator

from harness.promises.evidence import NodeOutputs, Record, find_request_id

ACCESS_PREFIX = "access "


@dataclasses.dataclass
class AccountingChecker:
    """Each `check_` method yields one message per violation."""

    record: Record
    nodes: NodeOutputs

    def check_erasure(self) -> Iterator[str]:
        """An erased request is unknown to each gateway, also after the faults."""
        for scan in self.record.scans:
            polls = [each for each in scan.exchanges if each["operation"] == "poll_erased"]
            if any(each["status"] == 200 for each in polls):
                yield f"the erased copy of scan {scan.index} is still readable"
            final_statuses = [each["status"] for each in polls if each["start_time_s"] > self.record.repetition_time_s]
            if scan.find_copy_request_id() and 404 not in final_statuses:
                yield f"the copy of scan {scan.index} has the statuses {final_statuses} after the load, expected 404"

    def check_access_log(self) -> Iterator[str]:
        """Each acknowledgement, outcome, report and erasure that a client saw has an entry."""
        logged_ids = self.read_logged_request_ids()
        for scan in self.record.scans:
            expected_ids = {
                "submit": set(map(find_request_id, scan.list_acknowledgements() + scan.reports)),
                "read": {find_request_id(each) for each in scan.list_outcomes() if "operation" in each},
                "send_report": set(map(find_request_id, scan.reports)),
                # A gateway can crash before the entry. Only a report that is not withdrawn is then delivered again.
                "deliver_report": set() if scan.correction else set(map(find_request_id, scan.reports)),
                "erase": {scan.find_copy_request_id()},
            }
            for action, request_ids in expected_ids.items():
                for request_id in request_ids - logged_ids[action] - {None}:
                    yield f"the access log has no `{action}` of request {request_id} (scan {scan.index})"

    def check_usage(self) -> Iterator[str]:
        """Each result is counted. Canaries and crashes add to a gateway's count, so only the flood's is exact."""
        request_counts = self.count_requests_by_hospital()
        flood_counts = Counter(
            f"hospital{line['hospital']}" for line in self.record.flood if line["status"] == "succeeded"
        )
        for hospital, result_count in flood_counts.items():
            if (request_count := request_counts.pop(hospital, 0)) != result_count:
                yield f"{hospital} has the usage {request_count}, expected {result_count}"
        if request_counts.total() < (result_count := sum(bool(scan.list_results()) for scan in self.record.scans)):
            yield f"the gateways have the usage {request_counts.total()}, expected at least {result_count}"

    def count_requests_by_hospital(self) -> Counter[str]:
        counts: Counter[str] = Counter()
        for row in self.record.usage:
            counts[row["hospital"]] += row["request_count"]
        return counts

    def read_logged_request_ids(self) -> dict[str, set[str]]:
        """Returns the ids by `action`. The gateways must have no `access_log_file`."""
        request_ids = defaultdict(set)
        for text in self.nodes.logs.values():
            for line in (each for each in text.splitlines() if f'"message":"{ACCESS_PREFIX}' in each):
                entry = json.loads(json.loads(line)["message"].removeprefix(ACCESS_PREFIX))
                request_ids[entry["action"]].update(entry.get("request_ids", []))
        return request_ids
