"""Plants violations in submissions, resends and erasures."""

from harness.record.checker.history import History
from harness.record.planters.registry import find_exchange, find_final_result, find_view, register_planter
from harness.record.rules.stores import get_following_find


@register_planter("a confirmed request is lost")
def lose_request(history: History) -> None:
    find_view(
        history,
        lambda request, exchange, _: (
            exchange["operation"] == "final_poll" and not history.list_operations(request["story"], "erase")
        ),
    )[1].update(status=404, body={})


@register_planter("a confirmed image has no current request")
def lose_image(history: History) -> None:
    store = find_exchange(history, "store", lambda item: item["status"] == "0000" and item["operation_number"] == 1)
    find_exchange(history, "find", lambda item: item is get_following_find(history, store))["body"]["requests"] = []


@register_planter("an equal resend creates a second request")
def change_replayed_id(history: History) -> None:
    exchange = find_exchange(
        history,
        "upload",
        lambda item: (
            item.get("is_replayed") and item["body"].get("status") == "succeeded" and item["operation_number"] == 2
        ),
    )
    exchange["body"]["request_id"] = "0" * 32


@register_planter("an erased request is returned")
def revive_request(history: History) -> None:
    erasure = find_exchange(history, "erase", lambda item: item["status"] == 200 and item["body"]["requests"])
    find_exchange(history, "final_find", lambda item: item["story"] == erasure["story"])["body"]["requests"] += erasure[
        "body"
    ]["requests"]


@register_planter("an erased or ineligible image is accepted")
def accept_skipped_image(history: History) -> None:
    find_exchange(history, "store", lambda item: item["status"] == "B006" and item["image"]["view"] != "PA")[
        "status"
    ] = "0000"


@register_planter("a scan is refused as erased without an erasure")
def refuse_new_upload(history: History) -> None:
    find_exchange(history, "upload", lambda item: item["operation_number"] == 1 and item["status"] == 202).update(
        status=400, body={"error": "ineligible (erased)"}
    )


@register_planter("an erased upload is accepted")
def accept_erased_upload(history: History) -> None:
    refusal = find_exchange(history, "upload", lambda item: item["status"] == 400)
    refusal.update(
        status=202,
        body=history.story_requests[refusal["story"]][0]["views"][0][1] | {"request_id": "0" * 32},
        is_replayed=False,
    )


@register_planter("a confirmation without the standby")
def add_database_fault(history: History) -> None:
    exchange = find_exchange(history, "store", lambda item: item["status"] == "0000")
    times = {
        "start_s": exchange["start_s"] - 1,
        "effect_s": exchange["start_s"] - 1,
        "release_s": exchange["time_s"] + 1,
        "time_s": exchange["time_s"] + 1,
    }
    history.record["events"].append({"kind": "fault", "fault": "pause_standby", "targets": []} | times)


@register_planter("an image or its exclusion survives a concurrent erasure")
def add_race(history: History) -> None:
    history.record["events"].append(
        {"kind": "race", "race": "erase", "story": find_final_result(history)[0]["story"], "time_s": 5}
    )
