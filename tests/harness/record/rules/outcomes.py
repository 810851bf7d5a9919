"""Each confirmed request ends, and fails or disappears only for a documented cause."""

import re

from harness.record.checker.history import History, Request
from harness.record.checker.limits import CLOCK_TOLERANCE_S, EXCHANGE_DELAY_S, INFINITY, STALL_LIMIT_S
from harness.record.checker.model_changes import get_retirement, may_be_excluded
from harness.record.deployment.clients import RETRY_STATUSES
from harness.record.options import SYNCHRONOUS_TIMEOUT_S


def has_failure_cause(history: History, request: Request) -> bool:
    error, end_s = request["error"], request["end_s"] + CLOCK_TOLERANCE_S
    if "had failed before a restore" in error:
        causes = ["cancelled by", "retired", "excluded"]
        is_tensor = any(item.get("scan", {}).get("interface") == "tensor" for item in request["sources"])
        timeout_s = min(history.options["live_timeout_s"], SYNCHRONOUS_TIMEOUT_S if is_tensor else INFINITY)
        may_have_timed_out = any(
            request["accepted_s"] + timeout_s < event["time_s"] for event in history.events["restore"]
        )
        return request["is_restored"] and (
            may_have_timed_out or any(has_failure_cause(history, Request(request, error=cause)) for cause in causes)
        )
    if "cancelled by" in error:
        return any(
            other["id"] == request["id"]
            for operation in history.list_operations(request["story"], "cancel")
            for other in history.list_selected_requests(operation, False)
        )
    if match := re.match(r"no result within ([\d.]+) s", error):
        return request["end_s"] - request["accepted_s"] >= float(match[1]) - CLOCK_TOLERANCE_S and float(match[1]) in (
            SYNCHRONOUS_TIMEOUT_S,
            history.options["live_timeout_s"],
        )
    return (
        get_retirement(history, request["version"], True)[0] <= end_s
        if "retired" in error
        else may_be_excluded(history, request["model"], request["hospital"], request["accepted_s"], end_s)
    )


def check_outcomes(history: History) -> None:
    for request in history.requests.values():
        final = [
            item
            for item in history.stories[request["story"]]
            if item["operation"] == "final_poll" and item["polled_id"] == request["id"]
        ]
        if final and final[-1]["body"].get("status") == "pending":
            history.add_violation("B3 C2", "a request never ends", request["id"], request["accepted_s"])
        if request.get("status") == "failed" and not has_failure_cause(history, request):
            history.add_violation(
                "G8 O48 O51 C62",
                "a request fails without a documented cause",
                f"{request['id']}: {request['error']}",
                request["accepted_s"],
                request["end_s"],
            )
        boundaries = [
            request["accepted_s"],
            *(
                time_s
                for fault in history.faults
                for time_s in (fault["time_s"],)
                if request["accepted_s"] < time_s < request.get("end_s", 0)
            ),
        ]
        for start_s in boundaries:
            is_stalled = request.get("end_s", 0) > start_s + STALL_LIMIT_S and not any(
                start_s < other.get("end_s", 0) < start_s + STALL_LIMIT_S
                and other["status"] == "succeeded"
                and other["model"] == request["model"]
                for other in history.requests.values()
            )
            if is_stalled and not history.list_faults(
                start_s + 0.001, start_s + STALL_LIMIT_S, r"^(?!pacs|hl7|viewer|cut_gateway_(pacs|hl7|viewer))"
            ):
                history.add_violation(
                    "C16 C61 S3",
                    "a request stalls without a fault",
                    f"{request['id']}: {request['end_s'] - start_s:.0f} s",
                    start_s,
                )
                break


def check_losses(history: History) -> None:
    """A confirmed request answers 404 only after its erasure, and 410 only after its loss in a restore."""
    page = next(event for event in history.events["page"] if event["path"] == "/v1/requests/lost")
    listed = {
        item["request_id"]: item for response in page["responses"].values() for item in response["body"]["requests"]
    }
    for exchange in history.events["exchange"]:
        if not (request_id := exchange.get("polled_id")):
            continue
        story, status, request = exchange["story"], exchange["status"], history.requests.get(request_id)
        detail, interval = (
            f"{request_id} of story {story}",
            (request["accepted_s"] if request else None, exchange["time_s"]),
        )
        erasure_s = (
            history.get_erasure_start_s(request)
            if request
            else min([item["first_start_s"] for item in history.list_operations(story, "erase")], default=INFINITY)
        )
        # A gateway lists what it has confirmed once it has started.
        is_starting = any(
            len(event["gateways"]) > 1
            and event["time_s"] - EXCHANGE_DELAY_S < exchange["time_s"]
            and exchange["start_s"] < event["last_start_s"]
            for event in history.events["restore"]
        )
        if (
            status == 404
            and erasure_s > exchange["time_s"]
            and not (is_starting and (not request or request["is_lost"]))
        ):
            history.add_violation("B3 G6 S1 S2 S14", "a confirmed request is lost", detail, *interval)
        if status == 410:
            history.counts["losses checked"] += 1
            statuses = (
                {
                    view["status"]
                    for item, view in request["views"]
                    if "report" not in view or not request["is_restored"] or view["status"] == "succeeded"
                }
                if request
                else set()
            )
            if not (request["is_restored"] if request else history.is_restored(story, 0, exchange["time_s"])):
                history.add_violation("B3 S1 S14", "410 without a restore that has lost the request", detail, *interval)
            elif request and not request["is_lost"] and request.get("status") == "failed" and "failed" in statuses:
                history.add_violation("G6 S14", "a failure in the spool answers 410", detail, *interval)
            if request and any(
                item["start_s"] > exchange["time_s"] and "report" not in view for item, view in request["views"]
            ):
                history.add_violation("G6 S14", "a lost request returns", detail, *interval)
            if request and any(
                item["status"] == 200
                and item["time_s"] < exchange["start_s"]
                and request["id"] in [view["request_id"] for view in item["body"]["requests"]]
                for item in history.list_operations(story, "erase")
            ):
                history.add_violation("S26", "an erased request answers 410", detail, *interval)
            if request and request_id in listed:
                shown = {view["status"] for _, view in request["views"] if "report" not in view} - {"pending"}
                if shown - {listed[request_id]["last_status"]}:
                    history.add_violation(
                        "G6 S14",
                        "a lost request is listed with another outcome",
                        f"{detail}: {listed[request_id]['last_status']} after {shown}",
                        *interval,
                    )
        if (
            exchange["operation"] == "final_poll"
            and status not in RETRY_STATUSES
            and (status == 410) != (request_id in listed)
        ):
            history.add_violation(
                "S14", "the list of lost requests contradicts a poll", f"{detail}: {status}", *interval
            )
