"""A wrong HL7 result is retracted, and no other is."""

import re

from harness.json_lines import Json
from harness.record.checker.expectations import LABELS
from harness.record.checker.history import History, Request
from harness.record.checker.limits import CLOCK_TOLERANCE_S, INFINITY
from harness.record.checker.pacs_states import is_finally_wrong, list_pacs_states, may_be_wrong
from harness.record.checker.transmissions import get_delivery_end_s, may_be_interrupted


def check_retraction(history: History, request: Request, retraction: Json) -> None:
    history.counts["retractions checked"] += 1
    time_s, detail = (
        retraction["time_s"],
        f"{request['id']} of story {request['story']}, order {retraction['accession']}",
    )
    originals = [item for item in request["documents"] if item["type"] == "message"]
    if (
        not re.fullmatch(f"[W-Z]{request['id'][:19]}", retraction["control_id"])
        or retraction["scores"]
        or sorted(retraction["retracted_labels"]) != LABELS
    ):
        history.add_violation("L6", "a retraction has a wrong control ID or score", detail)
    expected = request["patient_id"], request["sop_instance_uid"], request["model"], request["version"]
    # A restored spool cannot know whether a report that was undelivered in its backup has left since.
    if not (
        history.list_transmissions(request["id"], "hl7")
        or history.is_restored(
            request["story"], request["accepted_s"], min(get_delivery_end_s(history, request), time_s)
        )
        or may_be_interrupted(history, request, time_s)
    ):
        history.add_violation("L6", "a result that was never sent is retracted", detail, time_s)
    # A transmission that never arrived may have had any order of the PACS.
    is_each_received = 0 < len(history.list_transmissions(request["id"], "hl7")) <= len(
        originals
    ) and not history.is_restored(request["story"], request["accepted_s"], time_s)
    if tuple(retraction[key] for key in ("patient", "source_uid", "model", "version")) != expected or (
        is_each_received and retraction["accession"] not in {item["accession"] for item in originals}
    ):
        history.add_violation("L6", "a retraction lacks its original's identifiers", detail, time_s)
    # It is queued once the PACS has confirmed the successor, before that one's message starts.
    orders = {
        state["accession"]
        for state in list_pacs_states(
            history, retraction["study"], request["sop_instance_uid"], request["accepted_s"], time_s
        )
        if state
    }
    # A correction that was refused, or lost in a restore, also shows that the PACS's other order is no merge.
    if not any(other["accepted_s"] < time_s for other in history.list_successors(request)):
        orders &= {
            item["image"]["accession"]
            for item in history.stories[request["story"]]
            if item["operation"] == "store"
            and (item["status"] == "B006" or history.is_restored(request["story"], item["start_s"], item["time_s"]))
            and item["image"]["uid"] == request["sop_instance_uid"]
            and request["accepted_s"] < item["time_s"]
            and item["start_s"] < time_s
        }
    if not orders - {retraction["accession"]} and not may_be_wrong(history, request, time_s):
        history.add_violation("L6", "a right message is retracted", detail, time_s)
    if any(
        item["is_stored"]
        and item["time_s"] < retraction["arrival_s"]
        and (item["patient"], item["accession"]) == (retraction["patient"], retraction["accession"])
        for item in history.list_replacing_messages(request)
    ):
        history.add_violation("L6", "a retraction follows its correction's message", detail, time_s - 15, time_s)
    if retraction["is_stored"] and any(
        item["is_stored"] and item["time_s"] > time_s and item["accession"] == retraction["accession"]
        for item in originals
    ):
        history.add_violation("L2 L6", "a result follows its retraction", detail, time_s - 15, time_s + 15)
    if not any(
        entry["time_s"] <= time_s + CLOCK_TOLERANCE_S
        for entry in history.list_transmissions(request["id"], "hl7", "retract_report")
    ):
        history.add_violation("S28", "a retraction has no access entry", detail, time_s)


def check_retractions(history: History) -> None:
    for request in history.requests.values():
        retractions = [item for item in request["documents"] if item["type"] == "retraction"]
        for retraction in retractions:
            check_retraction(history, request, retraction)
        # No recheck finds an erased request, a drop ends its retraction, and lost_results.py has the lost ones.
        if (
            request["is_lost"]
            or history.get_erasure_start_s(request) < INFINITY
            or any(item["target_id"] == request["id"] for item in history.list_operations(request["story"], "drop"))
        ):
            continue
        replacements = history.list_replacing_messages(request)
        for message in {
            item["accession"]: item for item in request["documents"] if item["type"] == "message" and item["is_stored"]
        }.values():
            is_replaced = any(
                item["is_stored"] and (item["patient"], item["accession"]) == (message["patient"], message["accession"])
                for item in replacements
            )
            # A later correction of the first replacement retracts only that one.
            has_other_order = any(
                item["accession"] != message["accession"]
                for item in replacements
                if item["request_id"] == replacements[0]["request_id"]
            )
            is_retracted = any(
                item["is_stored"] and item["accession"] == message["accession"] and item["time_s"] > message["time_s"]
                for item in retractions
            )
            if (
                (has_other_order or is_finally_wrong(history, request, message["study"]))
                and not is_replaced
                and not is_retracted
            ):
                history.add_violation(
                    "L6",
                    "a wrong message is not retracted",
                    f"{request['id']} of story {request['story']}, order {message['accession']}",
                    message["time_s"],
                )
