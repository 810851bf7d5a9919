#!/usr/bin/env python3
"""Checks a record of bench/promise_record.py against each promise. The exit code is 1 if one is violated.

Example: bench/promise_check.py --record record --scans scans --model-directory models --node-outputs outputs
"""

import argparse
import dataclasses
import json
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np

REPOSITORY = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(REPOSITORY / "tests/faults"))

from checker import Checker, find_duplicates  # noqa: E402
from evidence import FINGERPRINT_TYPE, Evidence  # noqa: E402
from fault_cluster import Json, get_server_names  # noqa: E402
from promise_evidence import (  # noqa: E402
    ACKNOWLEDGEMENT_STATUSES,
    RETRY_STATUSES,
    Ledgers,
    Record,
    compute_references,
    read_ledgers,
    read_record,
)
from promise_scans import TEXT_PREFIX, UID_PREFIX, ScanSource, get_interface, get_study_attributes  # noqa: E402

RECOVERY_TIMEOUT_S = 10
FINAL_STATUSES = {"submit": ACKNOWLEDGEMENT_STATUSES, "poll": (200,), "conflict": (409,)}


@dataclasses.dataclass
class PromiseChecker:
    """Each `check_` method yields one message per violation."""

    record: Record
    references: dict[tuple[str, int], Json]
    ledgers: Ledgers
    pair_count: int
    logs: dict[str, str]  # By path.
    outages: list[tuple[float, float]]  # Unix times between which no pair could serve.

    def check_exact(self) -> Iterator[str]:
        for scan in self.record.scans:
            keys = ["scores"] if get_interface(scan.index) == "dicom" else ["logits_fixed_point", "logits", "scores"]
            for body in (result["body"] for result in scan.list_results()):
                expected = self.references.get((body["model_version"], scan.index))
                if expected is None or any(body.get(key) != expected[key] for key in keys):
                    yield f"scan {scan.index} has the result {body}, expected {expected}"

    def check_answered(self) -> Iterator[str]:
        """Each scan succeeds without being sent again: no version is retired, and no outage lasts `live_timeout_s`."""
        for scan in self.record.scans:
            if not any(result["end_time_s"] < self.record.repetition_time_s for result in scan.list_results()):
                count = len(scan.list_acknowledgements())
                yield f"scan {scan.index} has {count} acknowledgements and no result: {scan.list_outcomes()[:1]}"

    def check_statuses(self) -> Iterator[str]:
        """A valid scan gets no permanent refusal, an accepted request stays known, and other contents get 409."""
        for scan in self.record.scans:
            for exchange in scan.exchanges:
                if exchange["status"] not in (*FINAL_STATUSES[exchange["operation"]], *RETRY_STATUSES):
                    yield f"unexpected status: {exchange}"

    def check_stable_outcome(self) -> Iterator[str]:
        for scan in self.record.scans:
            for first in scan.list_outcomes()[:1]:
                for response in scan.list_responses():
                    if response["end_time_s"] >= first["end_time_s"] and response["body"] != first["body"]:
                        yield f"the outcome of scan {scan.index} changed from {first['body']} to {response['body']}"

    def check_idempotency(self) -> Iterator[str]:
        all_request_ids: list[str] = []
        for scan in self.record.scans:
            request_ids = {response["body"]["request_id"] for response in scan.list_responses()}
            all_request_ids += request_ids
            if len(request_ids) > 1:
                yield f"scan {scan.index} has the requests {sorted(request_ids)}"
            if any(exchange.get("is_replayed") is False for exchange in scan.list_acknowledgements()[1:]):
                yield f"a repeated submission of scan {scan.index} lacks Idempotent-Replayed"
        for request_id in find_duplicates(all_request_ids):
            yield f"request {request_id} belongs to two scans"

    def check_report_study(self) -> Iterator[str]:
        for report in self.record.unmatched_reports:
            yield f"a report refers to an instance that was not sent: {report}"
        for scan in self.record.scans:
            for report in scan.reports:
                if report["study"] != (expected := get_study_attributes(scan.index)):
                    yield f"the report of scan {scan.index} has {report['study']}, expected {expected}"

    def check_one_version(self) -> Iterator[str]:
        for scan in self.record.scans:
            if len(versions := {response["body"]["model_version"] for response in scan.list_responses()}) > 1:
                yield f"scan {scan.index} has the versions {sorted(versions)}"

    def check_active_version(self) -> Iterator[str]:
        """A request has a version that was active before its acknowledgement, so no confirmed publish was lost."""
        history = [
            result["body"]
            | {"scan_index": scan.index, "submission_unix_time_s": scan.arrival_time_s}
            | {"completion_unix_time_s": acknowledgement["end_time_s"]}
            for scan in self.record.scans
            for result, acknowledgement in zip(scan.list_results()[:1], scan.list_acknowledgements(), strict=False)
        ]
        evidence = Evidence([], history, {}, {}, [], self.record.activations, {}, [], [], np.empty(0, FINGERPRINT_TYPE))
        return Checker(evidence).check_active_version()

    def check_single_use(self) -> Iterator[str]:
        audit = self.ledgers.audit
        for key in ("reused_bundle_count", "reused_weight_mask_count", "refused_reuse_count"):
            if audit[key] != 0:
                yield f"the audit has {key} = {audit[key]}"
        if audit["consumed_bundle_count"] < (result_count := len(self.list_result_times())):
            yield f"the ledgers hold {audit['consumed_bundle_count']} bundles for {result_count} results"

    def check_durable_ledgers(self) -> Iterator[str]:
        """Both ledgers of a pair end equal, and hold every record that either held earlier."""
        final_rows = self.ledgers.final_rows
        for leader, follower in map(get_server_names, range(self.pair_count)):
            if leader not in final_rows or final_rows[leader] != final_rows.get(follower):
                yield f"the exports of {leader} and {follower} are missing or differ"
        for name, rows in self.ledgers.earlier_rows.items():
            if lost_rows := rows - final_rows.get(name, set()):
                yield f"the ledger of {name} lost {len(lost_rows)} rows"

    def check_fail_closed(self) -> Iterator[str]:
        for arrival_time_s, result_time_s in self.list_result_times():
            if any(start_s < arrival_time_s and result_time_s < end_s for start_s, end_s in self.outages):
                yield f"a scan arrived at {arrival_time_s} and succeeded at {result_time_s}, within one outage"

    def check_recovery(self) -> Iterator[str]:
        for outage, duration_s in zip(self.outages, self.compute_recovery_durations_s(), strict=True):
            if duration_s > RECOVERY_TIMEOUT_S:
                yield f"the first result after the outage {outage} took {duration_s} s, limit {RECOVERY_TIMEOUT_S} s"

    def check_private_logs(self) -> Iterator[str]:
        for path, text in self.logs.items():
            if TEXT_PREFIX in text or UID_PREFIX in text:
                yield f"{path} contains a patient identifier, a UID or an idempotency key"

    def check_coverage(self) -> Iterator[str]:
        """The run could expose a swapped result, a lost version and a leak."""
        for logits in find_duplicates(tuple(each["logits_fixed_point"]) for each in self.references.values()):
            yield f"two scans have the expected logits {logits}"
        for version in {each["version"] for each in self.record.activations} - {key[0] for key in self.references}:
            yield f"version {version} has no result"
        if not self.logs:
            yield "no log was collected"

    def list_result_times(self) -> list[tuple[float, float]]:
        """Returns the times of the arrival and of the first result, for each scan that has a result."""
        scans = self.record.scans
        return [(scan.arrival_time_s, result["end_time_s"]) for scan in scans for result in scan.list_results()[:1]]

    def compute_recovery_durations_s(self) -> list[float]:
        """Returns the time from each outage's end to the first result of a scan that arrived after its start."""
        times = self.list_result_times()
        return [
            round(min((result_s for arrival_s, result_s in times if arrival_s > start_s), default=np.inf) - end_s, 2)
            for start_s, end_s in self.outages
        ]

    def find_violations(self) -> dict[str, list[str]]:
        names = [name.removeprefix("check_") for name in vars(PromiseChecker) if name.startswith("check_")]
        return {name: messages for name in names if (messages := list(getattr(self, "check_" + name)()))}

    def summarize_run(self) -> Json:
        scans = self.record.scans
        latencies_s = [result_s - arrival_s for arrival_s, result_s in self.list_result_times()]
        return {
            "scan_counts": Counter(get_interface(scan.index) for scan in scans),
            "result_counts": Counter(version for version, _ in self.references),
            "exchange_counts": Counter(
                f"{exchange['operation']} {exchange['status']}" for scan in scans for exchange in scan.exchanges
            ),
            "repeated_report_count": sum(len(scan.reports[1:]) for scan in scans),
            "latency_p50_p99_max_s": np.percentile(latencies_s or [np.nan], [50, 99, 100]).round(2).tolist(),
            "recovery_durations_s": self.compute_recovery_durations_s(),
            "audit": self.ledgers.audit,
        }


def create_checker(arguments: list[str]) -> PromiseChecker:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--record", type=Path, required=True)
    parser.add_argument("--scans", type=Path, required=True, help="the directory that the recorder used")
    parser.add_argument("--model-directory", type=Path, required=True, help="holds the published model files")
    parser.add_argument("--pairs", type=int, default=16, help="the size of the fleet")
    parser.add_argument(
        "--node-outputs",
        type=Path,
        required=True,
        help="a directory tree with the nodes' *.log and *.metrics, each server's ledger as NAME.export, and "
        "any exports from just before faults as NAME.LABEL.export",
    )
    parser.add_argument(
        "--outage",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix times between which no pair could serve; repeatable",
    )
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build/release/bin/twinfer")
    options = parser.parse_args(arguments)
    record = read_record(options.record)
    references = compute_references(options.binary, record, ScanSource(options.scans), options.model_directory)
    ledgers = read_ledgers(options.binary, options.node_outputs)
    log_paths = [path for pattern in ("*.log", "*.metrics") for path in options.node_outputs.rglob(pattern)]
    logs = {str(path): path.read_text(errors="replace") for path in log_paths}
    return PromiseChecker(record, references, ledgers, options.pairs, logs, options.outage)


def main() -> None:
    checker = create_checker(sys.argv[1:])
    violations = checker.find_violations()
    excerpts = {name: {"count": len(messages), "first": messages[:5]} for name, messages in violations.items()}
    print(json.dumps(checker.summarize_run() | {"violations": excerpts}, indent=2))
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
