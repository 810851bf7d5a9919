"""Plants violations in the order and the priorities of HL7 messages."""

from harness.json_lines import Json
from harness.record.checker.history import History
from harness.record.planters.registry import find_document, is_plain_study, register_planter


def set_priority(message: Json, code: str) -> None:
    stated = "S" if code == "S" else ""
    message.update(
        priority=stated, quantity_priority=stated, timing_priority=stated or None, min_priority=None if stated else code
    )


def find_routine_study(history: History) -> Json:
    return find_document(
        history,
        "message",
        lambda item: (
            is_plain_study(history, item)
            and all(other.get("min_priority", "R") == "R" for other in history.documents[item["study"]])
        ),
    )


@register_planter("a message has neither only S nor only min-priority")
def state_routine(history: History) -> None:
    find_routine_study(history).update(priority="R", quantity_priority="R", timing_priority="R", min_priority=None)


@register_planter("a message has neither only S nor only min-priority")
def omit_min_priority(history: History) -> None:
    find_routine_study(history).update(min_priority=None)


@register_planter("a message understates its own result's priority")
def omit_own_stat(history: History) -> None:
    set_priority(
        find_document(history, "message", lambda item: item["model"] == "chest" and item["findings"].get("bacterial")),
        "A",
    )


@register_planter("a message understates its own result's priority")
def omit_own_asap(history: History) -> None:
    set_priority(find_document(history, "message", lambda item: item["findings"].get("viral")), "R")


@register_planter("a message omits an acknowledged priority")
def omit_acknowledged_stat(history: History) -> None:
    set_priority(
        find_document(
            history,
            "message",
            lambda item: (
                item["priority"] == "S"
                and item["model"] == "lung"
                and is_plain_study(history, item)
                and not history.list_faults(item["time_s"] - 20, item["time_s"], "gateway|hl7")
            ),
        ),
        "A",
    )


@register_planter("a message states a priority that no uncorrected result has")
def raise_priority(history: History) -> None:
    set_priority(find_routine_study(history), "S")


@register_planter("a message states a priority that no uncorrected result has")
def raise_min_priority(history: History) -> None:
    set_priority(find_routine_study(history), "A")


@register_planter("a message states a priority that no uncorrected result has")
def repeat_corrected_priority(history: History) -> None:
    set_priority(
        next(
            other
            for request in history.requests.values()
            for message in request["documents"]
            if message.get("priority") == "S" and message["model"] == "chest" and message["findings"].get("bacterial")
            for other in history.list_replacing_messages(request)
            if other["priority"] != "S"
            and not history.list_faults(other["time_s"] - 20, other["time_s"], "gateway|hl7")
        ),
        "S",
    )


def refuse_repeated_priority(history: History) -> Json:
    """Removes all faults, and returns a message whose `S` repeats results that the receiver now has refused."""
    repetition = find_document(
        history,
        "message",
        lambda item: item["priority"] == "S" and item["model"] == "lung" and is_plain_study(history, item),
    )
    for document in history.documents[repetition["study"]]:
        document["is_stored"] &= document["type"] != "message" or document["model"] != "chest"
    history.record["events"] = [event for event in history.record["events"] if event["kind"] != "fault"]
    return repetition


@register_planter("a message states a priority that no uncorrected result has")
def repeat_refused_priority(history: History) -> None:
    refuse_repeated_priority(history)


@register_planter("a message states a priority that no uncorrected result has")
def repeat_refused_priority_beside_other_spool(history: History) -> None:
    """The crash of a gateway with another spool loses no outcome."""
    if history.options["spool"] != "sqlite":
        raise StopIteration
    repetition = refuse_repeated_priority(history)
    own_gateway = history.stories[history.requests[repetition["request_id"]]["story"]][0]["gateway"]
    times_s = dict.fromkeys(("start_s", "effect_s", "release_s", "time_s"), repetition["arrival_s"] - 0.001)
    targets = sorted(history.options["hospitals"].keys() - {own_gateway})
    history.record["events"].append({"kind": "fault", "fault": "kill_gateway", "targets": targets} | times_s)


@register_planter("two messages of a study are unacknowledged at once")
def overlap_messages(history: History) -> None:
    first, second = next(
        messages
        for documents in history.documents.values()
        if len(messages := [item for item in documents if item["type"] == "message"]) == 2
        and messages[0]["request_id"] != messages[1]["request_id"]
        and 0.05 < messages[1]["time_s"] - messages[0]["time_s"] < 5
    )
    first["time_s"] = second["time_s"] + 0.5
