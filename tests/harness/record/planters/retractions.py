"""Plants wrong and missing HL7 retractions."""

from collections.abc import Callable

from harness.json_lines import Json
from harness.record.checker.expectations import LABELS
from harness.record.checker.history import History
from harness.record.checker.limits import INFINITY
from harness.record.checker.pacs_states import is_finally_wrong, may_be_wrong
from harness.record.checker.transmissions import get_delivery_end_s, may_be_interrupted
from harness.record.planters.priorities import find_routine_study
from harness.record.planters.registry import find_document, register_planter


def add_retraction(history: History, message: Json, time_s: float) -> None:
    changes = {
        "type": "retraction",
        "control_id": f"W{message['request_id'][:19]}",
        "scores": {},
        "findings": {},
        "retracted_labels": LABELS,
    }
    history.record["peers"].append(message | changes | {"time_s": time_s, "arrival_s": time_s})


def find_replaced_message(history: History) -> tuple[Json, Json]:
    """Returns a message, and its correction's message for the same patient and order."""
    return next(
        (message, other)
        for request in history.requests.values()
        for message in request["documents"]
        if message["type"] == "message" and message["is_stored"]
        for other in history.list_replacing_messages(request)
        if other["is_stored"] and (other["patient"], other["accession"]) == (message["patient"], message["accession"])
    )


def remove_retractions(history: History, predicate: Callable[..., object]) -> None:
    request = next(
        request
        for request in history.requests.values()
        if {"message", "retraction"} <= {item["type"] for item in request["documents"] if item["is_stored"]}
        and not request["is_lost"]
        and not history.list_operations(request["story"], "erase", "drop")
        and predicate(request)
    )
    history.record["peers"] = [
        event
        for event in history.record["peers"]
        if (event.get("type"), event.get("request_id")) != ("retraction", request["id"])
    ]


@register_planter("a right message is retracted")
def retract_right_message(history: History) -> None:
    message = find_routine_study(history)
    add_retraction(history, message, message["time_s"] + 5)


@register_planter("a right message is retracted")
def retract_merged_patient(history: History) -> None:
    def has_only_other_patient(message: Json) -> bool:
        request = history.requests[message["request_id"]]
        images = [item["image"] for item in history.list_operations(request["story"], "store")]
        has_one_order = len({image["accession"] for image in images}) == 1
        return (
            has_one_order
            and images[-1]["patient"] != message["patient"]
            and not may_be_wrong(history, request, INFINITY)
        )

    add_retraction(
        history, find_document(history, "message", has_only_other_patient), history.events["settled"][0]["time_s"]
    )


@register_planter("a right message is retracted")
def retract_merged_order(history: History) -> None:
    """Only the PACS has the other order, and the refused resend has the former one."""
    message = find_routine_study(history)
    index, time_s = history.indexes[message["study"]][-1], history.events["settled"][0]["time_s"]
    images = {uid: image | {"accession": "ACCN0"} for uid, image in index["images"].items()}
    history.record["peers"].append(index | {"images": images, "time_s": time_s})
    for store in history.list_operations(history.requests[message["request_id"]]["story"], "store"):
        history.record["events"].append(
            store | {"status": "B006", "start_s": time_s, "time_s": time_s, "operation_number": -1}
        )
    add_retraction(history, message, time_s + 1)


@register_planter("a retraction follows its correction's message")
def retract_replaced_message(history: History) -> None:
    message, replacement = find_replaced_message(history)
    add_retraction(history, message, replacement["time_s"] + 5)


@register_planter("a result that was never sent is retracted")
def remove_transmissions(history: History) -> None:
    retraction = find_document(
        history,
        "retraction",
        lambda item: (
            history.list_transmissions(item["request_id"], "hl7")
            and not may_be_interrupted(history, history.requests[item["request_id"]], item["time_s"])
            and not history.is_restored(
                history.requests[item["request_id"]]["story"],
                history.requests[item["request_id"]]["accepted_s"],
                item["time_s"],
            )
        ),
    )
    history.record["access"] = [
        entry
        for entry in history.record["access"]
        if entry["action"] != "send_report" or retraction["request_id"] not in entry["request_ids"]
    ]


@register_planter("a result that was never sent is retracted")
def retract_message_that_ended_before_backup(history: History) -> None:
    time_s = history.events["settled"][0]["time_s"]
    request = next(
        request
        for request in history.requests.values()
        if "sop_instance_uid" in request
        and not history.list_transmissions(request["id"], "hl7")
        and history.is_restored(request["story"], request["accepted_s"], time_s)
        and not history.is_restored(request["story"], request["accepted_s"], get_delivery_end_s(history, request))
        and not may_be_interrupted(history, request, time_s)
    )
    message = find_document(history, "message") | {"request_id": request["id"]}
    add_retraction(history, message, time_s)


@register_planter("a result follows its retraction")
def repeat_retracted_message(history: History) -> None:
    retraction = find_document(
        history,
        "retraction",
        lambda item: (
            item["is_stored"]
            and any(
                other["type"] == "message" and other["is_stored"]
                for other in history.requests[item["request_id"]]["documents"]
            )
        ),
    )
    message = next(
        item
        for item in history.requests[retraction["request_id"]]["documents"]
        if item["type"] == "message" and item["is_stored"]
    )
    history.record["peers"].append(
        message
        | {
            "accession": retraction["accession"],
            "time_s": retraction["time_s"] + 5,
            "arrival_s": retraction["time_s"] + 5,
        }
    )


@register_planter("a wrong message is not retracted")
def omit_retraction_of_former_order(history: History) -> None:
    remove_retractions(
        history,
        lambda request: any(
            item["accession"] != request["accession_number"] for item in history.list_replacing_messages(request)[:1]
        ),
    )


@register_planter("a wrong message is not retracted")
def omit_retraction_of_wrong_image(history: History) -> None:
    remove_retractions(
        history,
        lambda request: (
            not history.list_replacing_messages(request)
            and is_finally_wrong(history, request, request["documents"][0]["study"])
        ),
    )
