"""The versions and hospitals that the vendor's commands allow at each time."""

from harness.record.checker.history import History
from harness.record.checker.limits import INFINITY, SWITCH_DELAY_S


def list_allowed_versions(history: History, model: str, start_s: float, end_s: float) -> set[str]:
    activations = [event for event in history.changes if event["action"] == "activate" and event["model"] == model]
    allowed = set()
    for index, activation in enumerate(activations):
        replacement_s = min(
            [later["time_s"] for later in activations[index + 1 :] if later["exit_code"] == 0], default=INFINITY
        )
        if activation["start_s"] <= end_s and replacement_s + SWITCH_DELAY_S >= start_s:
            allowed.add(activation["version"])
    return allowed


def get_retirement(history: History, version: str | None, is_forced: bool = False) -> tuple[float, float]:
    """Returns the start of the first attempt and the time of the confirmation."""
    attempts = [
        event
        for event in history.changes
        if event["action"] == "retire" and event["version"] == version and event["is_forced"] >= is_forced
    ]
    return min([event["start_s"] for event in attempts], default=INFINITY), min(
        [event["time_s"] for event in attempts if event["exit_code"] == 0], default=INFINITY
    )


def list_exclusions(history: History, model: str, hospital: str) -> list[tuple[float, float, float, float]]:
    """Returns the start and the confirmation of each restriction that excludes `hospital`, and those of its end."""
    events, exclusions = (
        [event for event in history.changes if event["action"] == "restrict" and event["model"] == model],
        [],
    )
    for index, event in enumerate(events):
        if event["excluded"] == hospital:
            ends = [later for later in events[index + 1 :] if later["excluded"] is None]
            exclusions.append(
                (
                    event["start_s"],
                    event["time_s"] if event["exit_code"] == 0 else INFINITY,
                    min([end["start_s"] for end in ends], default=INFINITY),
                    min([end["time_s"] for end in ends if end["exit_code"] == 0], default=INFINITY),
                )
            )
    return exclusions


def may_be_excluded(history: History, model: str, hospital: str, start_s: float, end_s: float) -> bool:
    return any(
        first_s <= end_s and start_s <= last_s + SWITCH_DELAY_S
        for first_s, _, _, last_s in list_exclusions(history, model, hospital)
    )


def is_excluded(history: History, model: str, hospital: str, start_s: float, end_s: float) -> bool:
    return any(
        confirmation_s + SWITCH_DELAY_S <= start_s and end_s <= lift_s
        for _, confirmation_s, lift_s, _ in list_exclusions(history, model, hospital)
    )
