"""An attempt needs both servers, and fails only with its session."""

import re

from harness.json_lines import Json
from harness.record.checker.history import History
from harness.record.checker.limits import SHORT_FAULT_S
from harness.record.checker.model_changes import get_retirement


def keeps_session(fault: Json) -> bool:
    if re.match("drain_server|.*_(pacs|hl7|viewer|dealers|server_operator)$", fault["fault"]):
        return True
    is_short = fault["release_s"] - fault["effect_s"] < SHORT_FAULT_S
    return bool(is_short and re.match("(pause|cut|stalled_disk|full_disk|failing_disk)_", fault["fault"]))


def check_attempts(history: History) -> None:
    for request in history.requests.values():
        view: Json = next((view for _, view in reversed(request["views"]) if "attempts" in view), {"attempts": []})
        for attempt in view["attempts"]:
            history.counts["attempts checked"] += 1
            start_s, end_s, pair = (
                request["accepted_s"] + attempt["start_s"],
                request["accepted_s"] + attempt["end_s"],
                f"pair{attempt['pair_id']}",
            )
            faults = [
                fault
                for fault in history.list_faults(start_s - 1, end_s + 0.5, margin_s=1)
                if any(pair in name or "gateway" in name for name in fault["targets"])
            ]
            for fault in faults if attempt["error"] is None else []:
                if (
                    re.match("(kill|pause)_(server|pair|operator)|(cut|reset)_(pair_link|regions)", fault["fault"])
                    and fault["effect_s"] + 0.2 < start_s
                    and end_s < fault["release_s"] - 0.2
                ):
                    history.add_violation(
                        "B5 C4", "an attempt succeeds without its partner", request["id"], start_s, end_s
                    )
            has_failed = (
                attempt["acceptance_s"] is not None
                and attempt["error"] not in (None, "another attempt ended first")
                and "raised" not in attempt["error"]
            )
            if (
                has_failed
                and all(map(keeps_session, faults))
                and get_retirement(history, request["version"], True)[0] > end_s
                and not request["is_restored"]
            ):
                history.add_violation(
                    "C5 C20",
                    "an accepted attempt fails without a fault that ends its session",
                    f"{request['id']} on {pair}: {attempt['error']}",
                    start_s,
                    end_s,
                )
