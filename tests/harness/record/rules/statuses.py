"""Each exchange has a status that its operation and the faults explain."""

import re

from harness.record.checker.history import History
from harness.record.checker.limits import RECOVERY_LIMIT_S
from harness.record.checker.model_changes import get_retirement, may_be_excluded
from harness.record.deployment.clients import RETRY_STATUSES
from harness.record.deployment.models import DICOM_MODEL_NAMES


def check_statuses(history: History) -> None:
    loss_statuses = (410,) if history.events["restore"] else ()
    expected_statuses = {
        "upload": (200, 202, 502, 504, 403, 404, *loss_statuses),
        "conflict": (409, 403, 404),
        "store": ("0000", "B006"),
        "note": ("B006",),
        "poll": (200, 404, 410),
        "final_poll": (200, 404, 410),
        "find": (200,),
        "final_find": (200,),
        "cancel": (200, 409),
        "erase": (200, 409),
        "lift": (200, 404),
        "drop": (200, 404),
    }
    for exchange in history.events["exchange"]:
        status, start_s, end_s = exchange["status"], exchange["start_s"], exchange["time_s"]
        error = exchange.get("error") or exchange["body"].get("error")
        detail = f"story {exchange['story']}, {exchange['operation']}: {status} {error}"
        hospital, scan = history.options["hospitals"][exchange["gateway"]], exchange.get("scan", {})
        if status in RETRY_STATUSES:
            is_restricted = any(
                may_be_excluded(history, model, hospital, start_s, end_s) for model in DICOM_MODEL_NAMES
            )
            is_delayed = end_s - start_s > 1 and re.search(
                "may be newer|since this|after this command", detail
            )  # D11, by a clock that advances each second.
            if (
                not history.list_faults(start_s, end_s, margin_s=RECOVERY_LIMIT_S)
                and not is_restricted
                and not is_delayed
            ):
                history.add_violation("G5 D2 O48", "a temporary refusal without a fault", detail, start_s, end_s)
            if exchange.get("error") == "TimeoutError" and not [
                fault
                for fault in history.list_faults(start_s, end_s, "^pause")
                if exchange["gateway"] in fault["targets"]
            ]:
                history.add_violation(
                    "S5 S9",
                    "a running gateway gives no answer in time",
                    f"{detail} after {end_s - start_s:.0f} s",
                    start_s,
                    end_s,
                )
        elif scan and status == 400 and "ineligible (erased)" in detail:
            if not any(item["first_start_s"] < end_s for item in history.list_operations(exchange["story"], "erase")):
                history.add_violation("S32", "a scan is refused as erased without an erasure", detail, start_s, end_s)
        elif (
            scan
            and status in (200, 202, 409)
            and any(request["is_lost"] for request in history.story_requests[exchange["story"]])
        ):
            pass  # A restore has lost the key, so either of the story's two scans may have taken it.
        elif status not in expected_statuses[exchange["operation"]]:
            history.add_violation("G2 G5 G11 D2", "an unexpected status", detail, start_s, end_s)
        elif scan and status == 403 and not may_be_excluded(history, scan["model"], hospital, start_s, end_s):
            history.add_violation("V15", "403 without a restriction", detail, start_s - 2, end_s)
        elif (
            scan
            and status == 404
            and get_retirement(history, scan.get("version"))[0] > end_s
            and not history.list_operations(exchange["story"], "erase")
        ):
            history.add_violation("G5 O48", "a permanent refusal of a valid scan", detail, start_s - 2, end_s)
        elif (
            status == 409
            and "selector" in exchange
            and len({request.get("patient_id") for request in history.story_requests[exchange["story"]]}) < 2
        ):
            history.add_violation("S24", "one patient's selection is refused", detail, start_s, end_s)
        for fault in history.list_faults(start_s, end_s, "^(kill|pause)_(primary|standby)|cut_replication"):
            is_confirmation = status == "0000" or (
                exchange["operation"] == "upload" and status == 202 and not exchange["is_replayed"]
            )
            if is_confirmation and fault["effect_s"] + 0.1 < start_s and end_s < fault["release_s"]:
                history.add_violation("S4", "a confirmation without the standby", detail, start_s, end_s)
