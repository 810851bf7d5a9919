"""A cancellation or an erasure takes effect, and a search finds each other request."""

from harness.record.checker.history import History
from harness.record.checker.limits import CLOCK_TOLERANCE_S


def check_commands(history: History) -> None:
    for story, exchanges in history.stories.items():
        for operation in history.list_operations(story, "cancel", "erase"):
            for request in history.list_selected_requests(operation, True) if operation["status"] == 200 else []:
                later_views = [(item, view) for item, view in request["views"] if item["start_s"] > operation["time_s"]]
                detail, interval = (
                    f"{request['id']} of story {story}",
                    (operation["first_start_s"], operation["time_s"]),
                )
                if operation["operation"] == "erase" and later_views:
                    history.add_violation("S26", "an erased request is returned", detail, *interval)
                # A success that preceded the cancellation is evaluated again if it was pending in a restored backup.
                is_repeated = request["is_restored"] and any(
                    view["status"] == "succeeded" and item["time_s"] <= operation["time_s"]
                    for item, view in request["views"]
                )
                if operation["operation"] == "cancel" and (
                    (any(view["status"] == "pending" for _, view in later_views) and not is_repeated)
                    or (
                        request.get("end_s", 0) > operation["time_s"] + CLOCK_TOLERANCE_S and not request["is_restored"]
                    )
                ):
                    history.add_violation("S25", "a cancelled request continues", detail, *interval)
            for view in operation["body"].get("requests", []) if operation["operation"] == "erase" else []:
                if not view["report"]["may_be_in_pacs"] and history.requests[view["request_id"]]["documents"]:
                    history.add_violation(
                        "S27",
                        "an erasure omits a sent report",
                        view["request_id"],
                        operation["first_start_s"],
                        operation["time_s"],
                    )
        for exchange in exchanges:
            if exchange["operation"] in ("find", "final_find") and exchange["status"] == 200:
                found_ids = {view["request_id"] for view in exchange["body"]["requests"]}
                for request in history.story_requests[story]:
                    if (
                        request["id"] not in found_ids
                        and not request["is_lost"]
                        and request["views"][0][0]["time_s"] < exchange["start_s"]
                        and history.get_erasure_start_s(request) > exchange["time_s"]
                    ):
                        history.add_violation(
                            "S21 S1 B3",
                            "a search omits a confirmed request",
                            f"{request['id']} of story {story}",
                            request["accepted_s"],
                            exchange["time_s"],
                        )
