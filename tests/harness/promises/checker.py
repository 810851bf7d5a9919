"""One check for each promise."""

import dataclasses
import itertools
import re
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from harness.cluster import get_server_names
from harness.faults.checker import Checker, find_duplicates
from harness.faults.evidence import FINGERPRINT_TYPE, Evidence
from harness.json_lines import Json
from harness.promises.accounting import AccountingChecker
from harness.promises.evidence import (
    ACKNOWLEDGEMENT_STATUSES,
    RETRY_STATUSES,
    Ledgers,
    NodeOutputs,
    Record,
    Scan,
    compute_references,
    find_request_id,
    read_ledgers,
    read_node_outputs,
    read_record,
)
from harness.promises.failover import RECOVERY_TIMEOUT_S, FailoverChecker
from harness.promises.identifiers import count_identifiers, get_instance_uid, get_pixel_index, get_study_attributes
from harness.promises.scans import (
    DICOM_INTERFACES,
    PINNED_INTERFACES,
    UPLOAD_INTERFACES,
    ScanSource,
    compute_thumbnail_distance,
    get_interface,
    get_priority,
)
from harness.promises.timeline import Interval, Timeline

TENSOR_TIMEOUT_S = 50  # The default of `http.synchronous_timeout_s`.
RESIDENT_MEMORY_FACTOR = 4 / 3  # Relative to `memory_limit_mib`; see docs/internals/sessions.md.
REPORT_KEYS = ("scores", "findings")
RESULT_KEYS = (*REPORT_KEYS, "logits", "logits_fixed_point", "heat_maps", "heat_maps_fixed_point", "heat_map_regions")
OPTIONAL_RESULT_KEYS = ("empty_heat_maps",)
MAX_THUMBNAIL_DISTANCE = 2  # The spool stores the scan as near-lossless JPEG-LS.
FINAL_STATUSES = {
    "submit": ACKNOWLEDGEMENT_STATUSES,
    "poll": (200,),
    "status": (200,),
    "conflict": (409,),
    "truncated": (400,),
    "wrong_token": (401,),
    "filtered": ("B006",),
    "submit_copy": (200, 202),
    "erase": (200,),
    "overlay": (200,),
    "poll_erased": (404,),
}


def is_unbound(body: Json) -> bool:
    return body.get("status") in ("pending", "failed") and body["model_version"] is None


def is_tensor_timeout(scan: Scan, exchange: Json) -> bool:
    """The Open Inference Protocol has no polling, so a request that waits for `TENSOR_TIMEOUT_S` fails explicitly."""
    is_late = exchange["end_time_s"] >= scan.arrival_time_s + TENSOR_TIMEOUT_S
    return bool(get_interface(scan.index) == "tensor" and exchange["status"] == 504 and is_late)


def has_tensor_timeout(scan: Scan) -> bool:
    return any(is_tensor_timeout(scan, exchange) for exchange in scan.exchanges)


def matches_reference(body: Json, expected: Json) -> bool:
    """`body` is a report's or an HTTP result's."""
    keys, optional_keys = (REPORT_KEYS, ()) if "report_uid" in body else (RESULT_KEYS, OPTIONAL_RESULT_KEYS)
    if body.get("is_out_of_range") is not expected["is_out_of_range"]:
        return False
    if expected["is_out_of_range"]:
        return not any(body.get(key) for key in (*keys, *optional_keys))
    has_equal_values = all(body.get(key) == expected[key] for key in keys)
    return has_equal_values and all(body.get(key) == expected.get(key) for key in optional_keys)


def list_overlay_lines(result: Json) -> set[str]:
    """Returns lines that the overlay of `result` has in Image Comments."""
    calls = {label: "positive  " if is_positive else "negative  " for label, is_positive in result["findings"].items()}
    lines = {f"{label}: {calls.get(label, '')}{score:.3f}" for label, score in result["scores"].items()}
    return lines | {f"Version: {result['model_version']}"}


@dataclasses.dataclass
class PromiseChecker:
    """Each `check_` method yields one message per violation."""

    record: Record
    references: dict[tuple[str, int], Json]
    ledgers: Ledgers
    nodes: NodeOutputs
    pairs: list[list[str]]  # The names of each pair's servers.
    outages: list[Interval]  # Unix times between which no pair could serve.
    failover: FailoverChecker

    def check_exact(self) -> Iterator[str]:
        for scan in self.record.scans:
            tensor_bodies = [exchange["body"] for exchange in scan.exchanges if "outputs" in exchange["body"]]
            tensors = [tensor for body in tensor_bodies for tensor in body["outputs"]]
            tensor_bits = {body["parameters"].get("is_out_of_range") for body in tensor_bodies}
            for body in (result["body"] for result in scan.list_results()):
                expected = self.references.get((body["model_version"], scan.index))
                if expected is None or not matches_reference(body, expected):
                    yield f"scan {scan.index} has the result {body}, expected {expected}"
                    continue
                if tensor_bits - {expected["is_out_of_range"]}:
                    yield f"scan {scan.index} has tensor responses with is_out_of_range in {tensor_bits}"
                if expected["is_out_of_range"]:
                    yield from (f"scan {scan.index} is out of range, and has the tensor {each}" for each in tensors)
                    continue
                values = {"logits": expected["logits"], "scores": list(expected["scores"].values())}
                values["findings"] = [expected["findings"].get(label, False) for label in expected["scores"]]
                values["heat_maps"] = np.ravel(list(expected["heat_maps"].values()))
                for tensor in tensors:
                    if not np.array_equal(np.float32(tensor["data"]), np.float32(values[tensor["name"]])):
                        yield f"scan {scan.index} has the output tensor {tensor}, expected {values}"

    def check_answered(self) -> Iterator[str]:
        """Each scan succeeds without being sent again: no version is retired, and no outage lasts `live_timeout_s`."""
        for scan in self.record.scans:
            results = [each for each in scan.list_results() if each["end_time_s"] < self.record.repetition_time_s]
            if scan.correction and scan.list_results():
                continue  # It is never sent again, and its report may be withdrawn.
            if not results and not has_tensor_timeout(scan):
                count = len(scan.list_acknowledgements())
                yield f"scan {scan.index} has {count} acknowledgements and no result: {scan.list_responses()[-1:]}"
            elif get_interface(scan.index) in DICOM_INTERFACES and not any(each in results for each in scan.reports):
                yield f"scan {scan.index} has a result and no report"

    def check_statuses(self) -> Iterator[str]:
        """A valid scan gets no permanent refusal, an accepted request stays known, and an invalid one is refused."""
        for scan in self.record.scans:
            for exchange in scan.exchanges:
                expected_statuses = (*FINAL_STATUSES[exchange["operation"]], *RETRY_STATUSES)
                if exchange["status"] not in expected_statuses and not is_tensor_timeout(scan, exchange):
                    yield f"unexpected status: {exchange}"

    def check_stable_outcome(self) -> Iterator[str]:
        for scan in self.record.scans:
            for responses in (scan.exchanges, scan.reports):
                bodies = [(each, each["body"] | {"superseded_by": None}) for each in responses]
                bodies = [(response, body) for response, body in bodies if "request_id" in body]
                for first, outcome in [each for each in bodies if each[1]["status"] != "pending"][:1]:
                    for response, body in bodies:
                        is_concurrent = response.get("start_time_s", np.inf) < first["end_time_s"]
                        if body != outcome and not (body["status"] == "pending" and is_concurrent):
                            yield f"the outcome of scan {scan.index} changed from {outcome} to {body}"
            has_failure = len(scan.list_outcomes()) > len(scan.list_results())
            if has_failure and scan.list_results():
                yield f"scan {scan.index} has both a result and a failure"

    def check_idempotency(self) -> Iterator[str]:
        all_request_ids: list[str] = []
        for scan in self.record.scans:
            request_ids = set(filter(None, map(find_request_id, scan.exchanges + scan.reports)))
            all_request_ids += request_ids
            if len(request_ids) > 1:
                yield f"scan {scan.index} has the requests {sorted(request_ids)}"
            is_upload = get_interface(scan.index) in UPLOAD_INTERFACES
            if is_upload and not all(exchange["is_replayed"] for exchange in scan.list_acknowledgements()[1:]):
                yield f"a repeated submission of scan {scan.index} lacks Idempotent-Replayed"
            if any(report["end_time_s"] > self.record.repetition_time_s for report in scan.reports[1:]):
                yield f"the repeated submission of scan {scan.index} caused a second report"
        for request_id in find_duplicates(all_request_ids):
            yield f"request {request_id} belongs to two scans"

    def check_corrections(self) -> Iterator[str]:
        """Only a correction supersedes. It stays current, and its report names any report of its original."""
        scans = self.record.scans
        ids = {scan.index: sorted({each["body"]["request_id"] for each in scan.list_responses()}) for scan in scans}
        superseded_ids = {scan.correction.index: ids[scan.index] for scan in scans if scan.correction}
        for scan in scans:
            expected = (superseded_ids.get(scan.index, []), ids[scan.correction.index] if scan.correction else [])
            for exchange in scan.exchanges:
                if exchange["start_time_s"] > self.record.repetition_time_s and "request_id" in exchange["body"]:
                    body = exchange["body"]
                    links = (body.get("supersedes", []), [body["superseded_by"]] if "superseded_by" in body else [])
                    if links != expected:
                        yield f"scan {scan.index} has (supersedes, superseded_by) = {links}, expected {expected}"
            uids = {report["body"]["report_uid"] for report in scan.reports}
            for body in (report["body"] for report in (scan.correction.reports if scan.correction else [])):
                if body["report_uid"] in uids or not uids <= set(body["predecessor_uids"]):
                    yield f"the correction of scan {scan.index} has the report {body}, after the reports {uids}"

    def check_priorities(self) -> Iterator[str]:
        """A request has its first priority until a resend raises it. That succeeds while the request is pending."""
        for scan in self.record.scans:
            priority = get_priority(scan.index)
            resends = [
                each for each in scan.exchanges if each["operation"] == "submit" and each["priority"] != priority
            ]
            raise_start_s = min((each["start_time_s"] for each in resends), default=np.inf)
            raises = [each for each in resends if each["body"].get("status") == "pending"]
            for exchange in (each for each in scan.exchanges if "priority" in each["body"]):
                expected = {priority, "urgent"} if exchange["end_time_s"] > raise_start_s else {priority}
                if any(exchange is each or exchange["start_time_s"] > each["end_time_s"] for each in raises):
                    expected = {"urgent"}
                if exchange["body"]["priority"] not in expected:
                    yield f"scan {scan.index} has the priority {exchange['body']['priority']}, expected {expected}"

    def check_report_study(self) -> Iterator[str]:
        for report in self.record.unmatched_reports:
            yield f"a report refers to an instance that was not sent: {report}"
        for scan in self.record.scans:
            for report in scan.reports:
                if report["study"] != (expected := get_study_attributes(scan.index)):
                    yield f"the report of scan {scan.index} has {report['study']}, expected {expected}"

    def check_queried_first(self) -> Iterator[str]:
        """Each copy of a report or an overlay follows a query of its own, in which the PACS has found the image."""
        for scan in self.record.scans:
            for document in scan.reports + scan.overlays:
                if not document["has_image_query"]:
                    yield f"a document of scan {scan.index} was stored at {document['end_time_s']} without a query"

    def check_overlays(self) -> Iterator[str]:
        """A report comes with one overlay, which belongs to the scan and states its result."""
        for scan in self.record.scans:
            count = len({(overlay["overlay_uid"], overlay["pixel_digest"]) for overlay in scan.overlays})
            if count > len(scan.reports[:1]) or (scan.reports and not count and not scan.correction):
                yield f"scan {scan.index} has {len(scan.reports)} reports and {count} different overlays"
            # The gateway has drawn these from the client's file, and the PACS's overlays from its spool.
            thumbnails = [each["body"]["thumbnail"] for each in scan.exchanges if "thumbnail" in each["body"]]
            for overlay in [] if scan.correction else scan.overlays:
                distances = [compute_thumbnail_distance(overlay["thumbnail"], each) for each in thumbnails]
                if not distances or max(distances) > MAX_THUMBNAIL_DISTANCE:
                    yield f"the overlay of scan {scan.index} differs by {distances} from those of its file"
            for overlay, report in itertools.product(scan.overlays, scan.reports[:1]):
                source = (get_instance_uid(scan.index), get_study_attributes(scan.index))
                missing_lines = list_overlay_lines(report["body"]) - set(overlay["comments"].splitlines())
                if (overlay["source_uid"], overlay["study"]) != source or missing_lines:
                    yield f"scan {scan.index} has the overlay {overlay}, and the report {report}"

    def check_flood(self) -> Iterator[str]:
        """Each scan has a result that `twinfer load` has verified, or an explicit refusal."""
        for line in self.record.flood:
            if line["status"] != "refused" and not line.get("matches_reference"):
                yield f"a scan of the flood has the outcome {line}"

    def check_one_version(self) -> Iterator[str]:
        for scan in self.record.scans:
            # A request that was accepted in an outage names no version until it is bound. If it fails earlier, only
            # its report names one.
            responses = scan.list_responses()
            if any(is_unbound(response["body"]) for response in scan.list_outcomes()):
                responses = [each for each in responses if each not in scan.reports or each in scan.list_results()]
            bodies = itertools.dropwhile(is_unbound, (response["body"] for response in responses))
            if len(versions := {str(body["model_version"]) for body in bodies}) > 1:
                yield f"scan {scan.index} has the versions {sorted(versions)}"

    def check_request_options(self) -> Iterator[str]:
        pinned_version = self.record.activations[0]["version"]
        for scan in self.record.scans:
            interface = get_interface(scan.index)
            for body in (response["body"] for response in scan.list_responses()):
                if interface in PINNED_INTERFACES and body["model_version"] != pinned_version:
                    yield f"scan {scan.index} has the version {body['model_version']}, expected {pinned_version}"

    def check_active_version(self) -> Iterator[str]:
        """A request has a version that was active before its acknowledgement, so no confirmed publish was lost."""
        history = [
            result["body"]
            | {"scan_index": scan.index, "submission_unix_time_s": scan.arrival_time_s}
            | {
                "completion_unix_time_s": (result if is_unbound(acknowledgement["body"]) else acknowledgement)[
                    "end_time_s"
                ]
            }
            for scan in self.record.scans
            if get_interface(scan.index) not in PINNED_INTERFACES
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
        for leader, follower in self.pairs:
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

    def check_node_recovery(self) -> Iterator[str]:
        for duration_s, name, start_s in self.list_unready_periods():
            if duration_s > RECOVERY_TIMEOUT_S:
                yield f"{name} was unready for {duration_s} s from {start_s} without a fault"

    def check_no_crash(self) -> Iterator[str]:
        for name, exits in self.nodes.exits.items():
            yield from (f"{name} exited: {line}" for line in exits if line["exit_code"] != 0)

    def check_bounded_memory(self) -> Iterator[str]:
        for path, text in self.nodes.logs.items():
            if match := re.search(r"^twinfer_memory_limit_bytes (\S+)", text, re.MULTILINE):
                peak_bytes = self.get_peak_resident_bytes(name := Path(path).stem)
                if peak_bytes > RESIDENT_MEMORY_FACTOR * float(match[1]):
                    yield f"{name} had {peak_bytes} resident bytes, with memory_limit_bytes = {match[1]}"

    def check_private_logs(self) -> Iterator[str]:
        for path, text in self.nodes.logs.items():
            if count_identifiers(text.encode()):
                yield f"{path} contains a patient identifier, a UID or an idempotency key"

    def check_private_storage(self) -> Iterator[str]:
        """After the last report, no file holds an identifier or an input. Only its owner can read a secret file."""
        for name in self.nodes.storage.keys() & self.nodes.samples.keys():
            if input_count := self.nodes.storage[name].get("input_count"):
                yield f"the spool of {name} holds {input_count} inputs"
            for path, file in self.nodes.storage[name]["files"].items():
                if file["identifier_count"]:
                    yield f"{path} of {name} contains {file['identifier_count']} identifiers"
                if file["mode"] & 0o077 and (path.startswith("spool.") or path.endswith(".share")):
                    yield f"{path} of {name} has the mode {file['mode']:o}"

    def check_coverage(self) -> Iterator[str]:
        """The run could expose a swapped result, a lost version, a lost idempotency key and a leak."""
        references = {(version, get_pixel_index(index)): line for (version, index), line in self.references.items()}
        references = {key: line for key, line in references.items() if not line["is_out_of_range"]}
        for logits in find_duplicates(tuple(each["logits_fixed_point"]) for each in references.values()):
            yield f"two scans have the expected logits {logits}"
        for version in {each["version"] for each in self.record.activations} - {key[0] for key in references}:
            yield f"version {version} has no result within range"
        if not self.outages and not self.failover.database_outages:
            yield "the run has no outage, so fail_closed and recovery are unchecked"
        file_names = {Path(path).name for path in self.nodes.logs}
        file_names |= {f"{name}.storage" for name in self.nodes.storage}
        file_names |= {f"{name}.samples" for name in self.nodes.samples}
        for name in sorted({f"gateway{scan.gateway_index}" for scan in self.record.scans}.union(*self.pairs)):
            if missing_names := {f"{name}.{each}" for each in ("log", "metrics", "storage", "samples")} - file_names:
                yield f"{sorted(missing_names)} were not collected"
        for scan in itertools.filterfalse(has_tensor_timeout, self.record.scans):
            exchanges = (scan.correction or scan).list_acknowledgements()
            if not any(each["start_time_s"] > self.record.repetition_time_s for each in exchanges):
                yield f"scan {scan.index} was not submitted again after the load"

    def create_timeline(self) -> Timeline:
        end_time_s = max(exchange["end_time_s"] for scan in self.record.scans for exchange in scan.exchanges)
        return Timeline(self.nodes.samples, self.pairs, (self.record.scans[0].arrival_time_s, end_time_s))

    def list_unready_periods(self) -> list[tuple[float, str, float]]:
        """Returns the duration, the node's name and the start time of each, with the longest first."""
        timeline = self.create_timeline()
        periods = [
            (name, *interval)
            for name in self.nodes.samples
            for interval in timeline.list_unready_intervals(
                name, self.failover.database_outages if name.startswith("gateway") else ()
            )
        ]
        return sorted(((round(end_s - start_s, 2), name, start_s) for name, start_s, end_s in periods), reverse=True)

    def get_peak_resident_bytes(self, name: str) -> int:
        return max((sample["peak_resident_bytes"] for sample in self.nodes.samples.get(name, [])), default=0)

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
        checks = {
            name.removeprefix("check_"): getattr(checker, name)
            for checker in (self, self.failover, AccountingChecker(self.record, self.nodes))
            for name in vars(type(checker))
            if name.startswith("check_")
        }
        return {name: messages for name, run_check in checks.items() if (messages := list(run_check()))}

    def summarize_run(self) -> Json:
        scans = self.record.scans
        # A C-STORE whose report a correction has withdrawn has no result until the repetition polls it.
        times = [each for each in self.list_result_times() if each[1] < self.record.repetition_time_s]
        latencies_s = [result_s - arrival_s for arrival_s, result_s in times]
        lags_s = [each["start_time_s"] - scan.arrival_time_s for scan in scans for each in scan.exchanges[:1]]
        timeline = self.create_timeline()
        fault_counts = {name: len(timeline.list_intervals(mask)) for name, mask in sorted(timeline.is_faulty.items())}
        return {
            "load_duration_s": round(max(scan.arrival_time_s for scan in scans) - scans[0].arrival_time_s, 1),
            "max_submission_lag_s": round(max(lags_s), 2),
            "scan_counts": Counter(get_interface(scan.index) for scan in scans),
            "result_counts": Counter(version for version, _ in self.references),
            "exchange_counts": Counter(
                f"{exchange['operation']} {exchange['status']}" for scan in scans for exchange in scan.exchanges
            ),
            "correction_count": sum(scan.correction is not None for scan in scans),
            "withdrawn_report_count": sum(scan.correction is not None and not scan.reports for scan in scans),
            "report_count": sum(len(scan.reports[:1]) for scan in scans),
            "overlay_count": sum(len(scan.overlays[:1]) for scan in scans),
            "flood_outcome_counts": Counter(line["status"] for line in self.record.flood),
            "usage_request_counts": AccountingChecker(self.record, self.nodes).count_requests_by_hospital(),
            "tensor_timeout_count": sum(map(has_tensor_timeout, scans)),
            "repeated_report_count": sum(len(scan.reports[1:]) for scan in scans),
            "latency_p50_p99_max_s": np.percentile(latencies_s or [np.nan], [50, 99, 100]).round(2).tolist(),
            "fault_counts": {name: count for name, count in fault_counts.items() if count},
            "outages": self.outages,
            "recovery_durations_s": self.compute_recovery_durations_s(),
            "longest_unready_periods": self.list_unready_periods()[:3],
            "peak_resident_mib": max(map(self.get_peak_resident_bytes, self.nodes.samples), default=0) >> 20,
            # Positive if a spool was searched while reports were undelivered, which shows that the search works.
            "stored_identifier_count": sum(
                file["identifier_count"] for each in self.nodes.storage.values() for file in each["files"].values()
            ),
            "audit": self.ledgers.audit,
        } | self.failover.summarize_faults()


def create_checker(
    *,
    binary: Path,
    record_directory: Path,
    scan_directory: Path,
    model_directory: Path,
    node_output_directory: Path,
    pair_count: int,
    outages: Sequence[Interval] = (),
    gateway_fault_times_s: Sequence[float] = (),
    database_outages: Sequence[Interval] = (),
) -> PromiseChecker:
    """Times are Unix times. If `outages` is empty, they are derived from the nodes' samples."""
    record = read_record(record_directory)
    references = compute_references(binary, record, ScanSource(scan_directory), model_directory)
    ledgers, nodes = read_ledgers(binary, node_output_directory), read_node_outputs(node_output_directory)
    pairs = list(map(get_server_names, range(pair_count)))
    failover = FailoverChecker(record, list(gateway_fault_times_s), list(database_outages))
    checker = PromiseChecker(record, references, ledgers, nodes, pairs, [], failover)
    checker.outages = list(outages) or checker.create_timeline().list_outages()
    return checker
