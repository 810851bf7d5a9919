"""Each result equals the reference, and no outcome changes."""

import struct

from harness.record.checker.expectations import compute_findings
from harness.record.checker.history import History, Request
from harness.record.checker.limits import EXCHANGE_DELAY_S, INFINITY
from harness.record.checker.pacs_states import may_be_wrong


def has_submission(history: History, request: Request) -> bool:
    """A recheck resubmits only an image for which it may have retracted a result."""
    return any(
        source["operation"] != "resubmission"
        or any(
            other.get("sop_instance_uid") == request["sop_instance_uid"]
            and other["accepted_s"] < source["start_s"]
            and may_be_wrong(history, other, source["start_s"])
            for other in history.story_requests[request["story"]]
        )
        for source in request["sources"]
    )


def check_results(history: History) -> None:
    for request in history.requests.values():
        if not has_submission(history, request):
            history.add_violation(
                "B3 G5",
                "a request has no submission",
                f"{request['id']} of story {request['story']}",
                request["accepted_s"],
            )
        outcomes: set[tuple[str, str | None]] = set()
        end_view_s = INFINITY
        for exchange, view in request["views"]:
            # A success that was pending in the backup is evaluated again, and a failure is not.
            is_repeated = history.is_restored(request["story"], request["accepted_s"], end_view_s) and any(
                end_view_s - EXCHANGE_DELAY_S < event["time_s"] < exchange["time_s"]
                for event in history.events["restore"]
            )
            if (
                view["status"] == "pending"
                and exchange["start_s"] > end_view_s
                and exchange["operation"] not in ("cancel", "erase")
                and (not is_repeated or any(status == "failed" for status, _ in outcomes))
            ):
                history.add_violation(
                    "G6",
                    "an ended request is pending again",
                    request["id"],
                    exchange["start_s"],
                    exchange["time_s"],
                )
            if view["status"] != "pending":
                end_view_s = min(end_view_s, exchange["time_s"])
                # Only a search or a command describes a success that answers 410.
                is_lost_success = (
                    view["status"] == "failed"
                    and is_repeated
                    and "report" in view
                    and (request["loss_answers"] or history.get_erasure_start_s(request) < INFINITY)
                )
                if not is_lost_success:
                    outcomes.add(
                        (view["status"], None if request["is_restored"] else view.get("error") or view.get("cause"))
                    )
            if "is_out_of_range" in view or (view["status"] == "succeeded" and "report" not in view):
                history.counts["results checked"] += 1
                if not any(history.is_exact(view, request["version"], seed) for seed in request["seeds"]):
                    history.add_violation(
                        "B1 C1 G1 G23",
                        "a result differs from the reference",
                        request["id"],
                        request["accepted_s"],
                        exchange["time_s"],
                    )
                elif not view["is_out_of_range"] and view["findings"] != compute_findings(
                    request["model"], view["scores"]
                ):
                    history.add_violation("V18 L3", "findings contradict the thresholds", request["id"])
                if (
                    abs(request["end_s"] - request["accepted_s"] - view["latency_s"]) > 0.002
                    and not request["is_restored"]
                ):
                    history.add_violation("S23", "the stages do not add up to latency_s", request["id"])
        if len(outcomes) > 1:
            history.add_violation(
                "G6", "an outcome changes", f"{request['id']}: {outcomes}", request["accepted_s"], end_view_s
            )
    for exchange in history.events["exchange"]:
        if exchange["status"] == 200 and "outputs" in exchange["body"]:
            body, history.counts["results checked"] = exchange["body"], history.counts["results checked"] + 1
            expected = history.references.get(body["model_version"], {}).get(
                exchange["scan"]["pixel_seed"], {"scores": {"": INFINITY}}
            )
            scores = [
                struct.unpack("f", struct.pack("f", value))[0]
                for value in (body["outputs"][0]["data"] if body["outputs"] else [])
            ]
            if scores != [
                struct.unpack("f", struct.pack("f", value))[0] for value in (expected["scores"] or {}).values()
            ]:
                history.add_violation(
                    "B1 G13",
                    "a V2 result differs from the reference",
                    f"story {exchange['story']}",
                    exchange["start_s"],
                    exchange["time_s"],
                )
