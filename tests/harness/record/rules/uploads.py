"""An upload and its resends have one current request."""

from collections import Counter

from harness.record.checker.expectations import PRIORITIES
from harness.record.checker.history import History


def check_uploads(history: History) -> None:
    for story in history.stories:
        previous_id = ""
        attempts = [
            item for item in history.stories[story] if item["operation_number"] == 1 and item["operation"] == "upload"
        ]
        if (
            attempts
            and attempts[-1].get("is_replayed")
            and all(item["status"] == 507 or item.get("error") == "ConnectionRefusedError" for item in attempts[:-1])
        ):
            history.add_violation(
                "G5",
                "a refusal with 507 creates a request",
                f"story {story}",
                attempts[0]["start_s"],
                attempts[-1]["time_s"],
            )
        for operation in history.list_operations(story, "upload", "erase"):
            body = operation["body"]
            request = history.requests.get(body.get("request_id") or body.get("parameters", {}).get("request_id"))
            if (
                request
                and operation["operation"] == "upload"
                and any(
                    item["status"] == 200 and item["body"]["requests"] and item["time_s"] < operation["start_s"]
                    for item in history.list_operations(story, "erase")
                )
            ):
                history.add_violation(
                    "S32",
                    "an erased upload is accepted",
                    f"story {story}",
                    operation["start_s"],
                    operation["time_s"],
                )
            if operation["operation"] == "erase":
                previous_id = ""
            elif request:
                previous = history.requests.get(previous_id)
                if (
                    previous
                    and previous is not request
                    and previous.get("status") != "failed"
                    and not previous["is_lost"]
                ):
                    history.add_violation(
                        "G11",
                        "an equal resend creates a second request",
                        f"story {story}",
                        operation["first_start_s"],
                        operation["time_s"],
                    )
                if previous is request and not operation["is_replayed"]:
                    history.add_violation("G11", "a replay lacks Idempotent-Replayed", f"story {story}")
                if (
                    previous is request
                    and request.get("status") == "failed"
                    and any(
                        view["status"] == "failed" and item["time_s"] < operation["first_start_s"]
                        for item, view in request["views"]
                    )
                ):
                    history.add_violation(
                        "G12",
                        "a resend returns the failed request",
                        f"story {story}",
                        operation["first_start_s"],
                        operation["time_s"],
                    )
                if body.get("status") == "pending" and PRIORITIES.index(body["priority"]) > PRIORITIES.index(
                    operation["scan"]["priority"]
                ):
                    history.add_violation("G11 G16", "a pending request keeps a lower priority", f"story {story}")
                previous_id = request["id"]
        current = [
            request
            for request in history.story_requests[story]
            if not request.get("superseded_by") and not history.is_erased(request) and not request["is_lost"]
        ]
        for key, count in Counter(
            (
                request["model"],
                request.get("sop_instance_uid"),
                request.get("patient_id") if "sop_instance_uid" in request else None,
            )
            for request in current
        ).items():
            if count > 1:
                history.add_violation(
                    "G11 G12 D9",
                    "a scan has two current requests",
                    f"story {story}, {key}",
                    current[0]["accepted_s"],
                    current[-1]["accepted_s"],
                )
