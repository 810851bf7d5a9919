"""Each request has one version, which was active and allowed for its hospital when the request was bound."""

from harness.record.checker.history import History, Request
from harness.record.checker.limits import INFINITY, RECOVERY_LIMIT_S, SWITCH_DELAY_S
from harness.record.checker.model_changes import get_retirement, is_excluded, list_allowed_versions


def may_be_unbound(history: History, request: Request, start_s: float) -> bool:
    """Whether a fault may have kept the accepting gateway from every server. `start_s` is the submission's start."""
    gateways = {item["gateway"] for item in request["sources"]}
    pattern = "_gateway_servers$|^pause_(all_)?gateway"
    faults = history.list_faults(start_s, request["accepted_s"], pattern, RECOVERY_LIMIT_S)
    return any(gateway in target for fault in faults for target in fault["targets"] for gateway in gateways)


def get_submission_start_s(request: Request) -> float:
    return float(min([item["start_s"] for item in request["sources"]], default=request["accepted_s"]))


def get_first_binding_view_s(request: Request) -> float:
    return float(min([item["time_s"] for item, view in request["views"] if view["model_version"]], default=INFINITY))


def check_bindings(history: History) -> None:
    """Only a request without a result that was accepted in an outage has no version, until a client has seen one."""
    for request in history.requests.values():
        for exchange, view in request["views"]:
            version, time_s = view["model_version"], exchange["time_s"]
            is_bound = view["status"] == "succeeded" or (
                exchange["start_s"] > get_first_binding_view_s(request) and not request["is_restored"]
            )
            if view["model"] != request["model"] or (version != request["version"] if version else is_bound):
                history.add_violation("B4 G6", "a request's version changes", request["id"], time_s)
            elif not version and not may_be_unbound(history, request, get_submission_start_s(request)):
                title = "a request has no version without an outage"
                history.add_violation("B4", title, request["id"], request["accepted_s"])


def check_versions(history: History) -> None:
    for request in history.requests.values():
        start_s = get_submission_start_s(request)
        binding_s = request["accepted_s"]
        if may_be_unbound(history, request, start_s):
            binding_s = min(get_first_binding_view_s(request), request.get("end_s", INFINITY))
        pinned_version = request["sources"] and request["sources"][0].get("scan", {}).get("version")
        if request["version"] and request["version"] not in (
            {pinned_version} if pinned_version else list_allowed_versions(history, request["model"], start_s, binding_s)
        ):
            history.add_violation(
                "B4 C3 G7 V11 O49",
                "a request has a replaced version",
                f"{request['id']} of story {request['story']}",
                start_s - 2,
                request["accepted_s"],
            )
        elif get_retirement(history, request["version"])[1] + SWITCH_DELAY_S < start_s:
            delay_s = start_s - get_retirement(history, request["version"])[1]
            history.add_violation(
                "V13 O51",
                "a new request gets a retired version",
                f"{request['id']} of story {request['story']}, {delay_s:.1f} s after the retirement",
                start_s - 2,
                request["accepted_s"],
            )
        if is_excluded(history, request["model"], request["hospital"], start_s, request["accepted_s"]):
            history.add_violation(
                "V15",
                "a gateway accepts an excluded hospital's scan",
                f"{request['id']} of story {request['story']}",
                start_s - 2,
                request["accepted_s"],
            )
        if request.get("status") == "succeeded" and is_excluded(
            history, request["model"], request["hospital"], start_s, request["end_s"]
        ):
            history.add_violation(
                "C54 V15", "an excluded hospital gets a result", request["id"], start_s - 2, request["end_s"]
            )
