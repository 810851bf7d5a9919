"""What the PACS held at each time, and whether that contradicts a request's result."""

from harness.json_lines import Json
from harness.record.checker.expectations import is_eligible
from harness.record.checker.history import History, Request


def list_pacs_states(history: History, study: str, uid: str, start_s: float, end_s: float) -> list[Json | None]:
    """Returns each entry of the image in the PACS during the interval, or None while it is absent."""
    states: list[Json | None] = [None]
    for event in history.indexes[study]:
        if event["time_s"] <= end_s:
            states = (states if event["time_s"] > start_s else []) + [event["images"].get(uid)]
    return states


def is_contradicted(history: History, request: Request, state: Json | None) -> bool:
    """Whether the PACS's entry `state` is absent, excluded, or has other pixels that the gateway can retrieve."""
    return (
        state is None
        or not is_eligible(state)
        or (history.options["allows_retrieval"] and state["pixel_seed"] not in request["seeds"])
    )


def list_listing_notes(history: History, request: Request) -> list[Json]:
    return [
        item
        for item in history.list_operations(request["story"], "note")
        if request["sop_instance_uid"] in item["image"]["listed_uids"]
    ]


def may_be_wrong(history: History, request: Request, end_s: float) -> bool:
    """Whether a recheck before `end_s` may have found the result wrong. Another Patient ID alone does not count."""
    study = history.list_operations(request["story"], "store")[0]["image"]["study"]
    states = list_pacs_states(history, study, request["sop_instance_uid"], request["accepted_s"], end_s)
    while states and states[0] is None and len(states) > 1:  # The image reached the PACS after the gateway.
        states.pop(0)
    return any(
        is_contradicted(history, request, state) or (state and len(request["seeds"]) > 1) for state in states
    ) or any(note["first_start_s"] < end_s for note in list_listing_notes(history, request))


def is_finally_wrong(history: History, request: Request, study: str) -> bool:
    """Whether the last rechecks must have found the result wrong."""
    images = history.indexes[study][-1]["images"]
    if any(
        note["status"] == "B006" and note["image"]["patient"] == request["patient_id"]
        for note in list_listing_notes(history, request)
    ):
        return True
    state = images.get(request["sop_instance_uid"])
    return is_contradicted(history, request, state) and (
        state["patient"] == request["patient_id"] if state else bool(images)
    )
