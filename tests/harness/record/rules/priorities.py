"""The order and the worklist priority of a study's HL7 messages."""

import itertools

from harness.json_lines import Json
from harness.record.checker.expectations import (
    WORKLIST_CODES,
    compute_findings,
    compute_priority,
    get_image_key,
    is_eligible,
)
from harness.record.checker.history import History, Request
from harness.record.checker.limits import CLOCK_TOLERANCE_S, EXCHANGE_DELAY_S, RECOVERY_LIMIT_S
from harness.record.checker.pacs_states import list_pacs_states, may_be_wrong
from harness.record.checker.transmissions import may_be_interrupted
from harness.record.deployment.models import SITE_FINDINGS

HL7_TYPES = ("message", "retraction")


def is_acknowledged(history: History, message: Json, end_s: float) -> bool:
    """Whether the gateway must have stored the acknowledgement of `message` by `end_s`."""
    request = history.requests[message["request_id"]]
    if (
        not message["is_stored"]
        or message["mode"] in ("abort", "silent")
        or history.is_restored(request["story"], message["time_s"], end_s)
    ):
        return False
    is_logged = any(
        entry["time_s"] < end_s for entry in history.list_transmissions(request["id"], "hl7", "deliver_report")
    )
    has_fault = history.list_faults(
        message["arrival_s"],
        message["time_s"] + 2,
        "gateway|hl7_(down|partition)|promote|primary|standby|replication",
        margin_s=RECOVERY_LIMIT_S,
    )
    return is_logged if has_fault else message["time_s"] < end_s


def describe_correction(history: History, request: Request, start_s: float, end_s: float) -> tuple[bool, bool]:
    """Returns whether the request may be corrected or orphaned by `end_s`, and whether it is by `start_s`."""
    operations = [
        item
        for item in history.list_operations(request["story"], "store", "note", "erase", "cancel", "drop")
        if item["time_s"] > request["accepted_s"] and item["first_start_s"] < end_s
    ]
    study = history.list_operations(request["story"], "store")[0]["image"]["study"]
    has_other_patient = any(
        state and state["patient"] != request["patient_id"]
        for state in list_pacs_states(history, study, request["sop_instance_uid"], request["accepted_s"], end_s)
    )
    successor = history.requests.get(request.get("superseded_by", ""))
    may_be_corrected = (
        has_other_patient
        or may_be_wrong(history, request, end_s)
        or history.get_erasure_start_s(request) < end_s
        or bool(successor and successor["accepted_s"] < end_s)
    )
    is_corrected = False
    for operation in operations:
        if operation["operation"] == "store" and operation["image"]["uid"] == request["sop_instance_uid"]:
            image = operation["image"]
            may_be_corrected |= not is_eligible(image) or get_image_key(image) not in {
                (request["patient_id"], request["accession_number"], seed) for seed in request["seeds"]
            }
    for stop_s, _, cause in history.list_stops(request):
        is_corrected |= cause in ("correction", "erase") and stop_s < start_s
        # A command that deletes the report during its transmission discards the acknowledgement.
        may_be_corrected |= not any(
            entry["time_s"] < stop_s - EXCHANGE_DELAY_S
            for entry in history.list_transmissions(request["id"], "hl7", "deliver_report")
        )
    return may_be_corrected, is_corrected and not history.is_restored(request["story"], request["accepted_s"], end_s)


def compute_interrupted_priority(history: History, message: Json, start_s: float) -> int:
    """The highest one of the order's uncorrected results whose transmission a fault may have left without an outcome.

    The spool is then the same whether the receiver has acknowledged that message or has never got it.
    """
    own_request, priorities = history.requests[message["request_id"]], [0]
    for request in history.story_requests[own_request["story"]]:
        if (
            request is own_request
            or request.get("patient_id") != message["patient"]
            or request["model"] not in SITE_FINDINGS
            or request.get("status") == "failed"
            or not request["version"]
            or own_request in history.list_successors(request)
        ):
            continue
        states = list_pacs_states(
            history, message["study"], request["sop_instance_uid"], request["accepted_s"], message["arrival_s"]
        )
        if (
            may_be_interrupted(history, request, message["arrival_s"])
            and message["accession"] in {state["accession"] for state in states if state}
            and not describe_correction(history, request, start_s - EXCHANGE_DELAY_S, message["arrival_s"])[1]
        ):
            priorities += [
                compute_priority(request["model"], compute_findings(request["model"], scores))
                for seed in request["seeds"]
                if (scores := history.references[request["version"]][seed]["scores"])
            ]
    return max(priorities)


def check_message_order(history: History, messages: list[Json]) -> None:
    for message, other in itertools.permutations(messages, 2):
        # The receiver had not acknowledged `other`, and the gateway's timeout of 10 s had not ended.
        end_s = min(other["time_s"] + {"slow": 1.5, "silent": 12}.get(other["mode"], 0), other["arrival_s"] + 9)
        if (
            other["arrival_s"] < message["arrival_s"] < end_s - CLOCK_TOLERANCE_S
            and other["control_id"] != message["control_id"]
        ):
            history.add_violation(
                "L2",
                "two messages of a study are unacknowledged at once",
                f"{other['control_id']} and {message['control_id']} in {message['study']}",
                other["time_s"],
                message["time_s"],
            )


def check_priorities(history: History) -> None:
    """`S` or `min-priority` is the highest of the own result and the order's acknowledged, uncorrected ones."""
    for study, documents in history.documents.items():
        messages = [item for item in documents if item["type"] in HL7_TYPES and item["request_id"] in history.requests]
        check_message_order(history, messages)
        for message in messages:
            history.counts["priorities checked"] += 1
            fields = (
                message["priority"],
                message["quantity_priority"],
                message["timing_priority"],
                message["min_priority"],
            )
            detail = f"{message['type']} of {message['request_id']} in {study} has {fields}"
            if fields not in (("S", "S", "S", None), ("", "", None, "A"), ("", "", None, "R")):
                history.add_violation("L4", "a message has neither only S nor only min-priority", detail)
                continue
            stated, own = (
                WORKLIST_CODES[message["priority"] or message["min_priority"]],
                compute_priority(message["model"], message["findings"]),
            )
            action = "retract_report" if message["type"] == "retraction" else "send_report"
            entry_times_s = [
                entry["time_s"]
                for entry in history.list_transmissions(message["request_id"], "hl7", action)
                if entry["time_s"] <= message["arrival_s"] + CLOCK_TOLERANCE_S
            ]
            start_s = max(entry_times_s, default=message["arrival_s"])
            has_fault = history.list_faults(
                start_s - 1, message["arrival_s"], "gateway|hl7|promote|primary|standby|replication", margin_s=3
            )
            start_s = min(entry_times_s, default=start_s) - 15 if has_fault else start_s
            lower_bound, upper_bound, source = own, own, message
            for other in messages:
                if (
                    other["type"] != "message"
                    or not other["is_stored"]
                    or other["time_s"] >= message["arrival_s"]
                    or other["request_id"] == message["request_id"]
                ):
                    continue
                if (other["patient"], other["accession"]) != (message["patient"], message["accession"]):
                    continue
                may_be_corrected, is_corrected = describe_correction(
                    history, history.requests[other["request_id"]], start_s - EXCHANGE_DELAY_S, message["arrival_s"]
                )
                priority = compute_priority(other["model"], other["findings"])
                if priority > lower_bound and not may_be_corrected and is_acknowledged(history, other, start_s):
                    lower_bound, source = priority, other
                successors = history.list_successors(history.requests[other["request_id"]])
                if not is_corrected and history.requests[message["request_id"]] not in successors:
                    upper_bound = max(upper_bound, priority)
            if stated < own:
                history.add_violation(
                    "L3 L4", "a message understates its own result's priority", detail, message["time_s"]
                )
            elif stated < lower_bound:
                history.add_violation(
                    "L4",
                    "a message omits an acknowledged priority",
                    f"{detail} after {'RAS'[lower_bound]} of {source['request_id']}",
                    source["time_s"] - 2,
                    message["time_s"],
                )
            elif stated > upper_bound and stated > compute_interrupted_priority(history, message, start_s):
                history.add_violation(
                    "L4",
                    "a message states a priority that no uncorrected result has",
                    f"{detail}, expected at most {'RAS'[upper_bound]}",
                    message["time_s"] - 15,
                    message["time_s"],
                )
