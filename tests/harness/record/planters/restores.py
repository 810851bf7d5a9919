"""Plants violations in the answers about requests that a restore has lost."""

from collections.abc import Callable

from harness.json_lines import Json
from harness.record.checker.history import History
from harness.record.checker.loading import RESULT_KEYS
from harness.record.planters.registry import find_document, find_exchange, find_final_result, register_planter


def find_loss(history: History, predicate: Callable[..., object] = lambda request: True) -> Json:
    return find_exchange(
        history,
        "final_poll",
        lambda item: (
            item["status"] == 410
            and item["polled_id"] in history.requests
            and predicate(history.requests[item["polled_id"]])
        ),
    )


def list_lost_pages(history: History) -> list[list[Json]]:
    page = next(event for event in history.events["page"] if event["path"] == "/v1/requests/lost")
    return [response["body"]["requests"] for response in page["responses"].values()]


@register_planter("a confirmed request is lost")
def hide_loss(history: History) -> None:
    find_loss(history, lambda request: not history.list_operations(request["story"], "erase")).update(status=404)


@register_planter("410 without a restore that has lost the request")
def invent_loss(history: History) -> None:
    find_final_result(history)[1].update(status=410, body={})


@register_planter("the list of lost requests contradicts a poll")
def omit_listed_loss(history: History) -> None:
    find_loss(history)
    for requests in list_lost_pages(history):
        requests.clear()


@register_planter("the list of lost requests contradicts a poll")
def list_existing_request(history: History) -> None:
    list_lost_pages(history)[0].append({"request_id": find_final_result(history)[0]["id"], "last_status": "succeeded"})


@register_planter("a lost request is listed with another outcome")
def list_success_as_pending(history: History) -> None:
    request_id = find_loss(history, lambda request: any("scores" in view for _, view in request["views"]))["polled_id"]
    next(item for requests in list_lost_pages(history) for item in requests if item["request_id"] == request_id)[
        "last_status"
    ] = "pending"


@register_planter("an outcome changes")
def fail_lost_success(history: History) -> None:
    exchange = find_loss(history, lambda request: any("scores" in view for _, view in request["views"]))
    view = next(view for _, view in history.requests[exchange["polled_id"]]["views"] if "scores" in view)
    exchange.update(
        status=200,
        body={key: value for key, value in view.items() if key not in RESULT_KEYS}
        | {"status": "failed", "error": "planted"},
    )


@register_planter("a document's scores or findings differ from the reference")
def report_failure_of_lost_success(history: History) -> None:
    def has_lost_success(document: Json) -> bool:
        request = history.requests[document["request_id"]]
        return bool(request["loss_answers"] and not request["is_lost"] and document.get("scores"))

    find_document(history, "report", has_lost_success).update(scores={}, findings={})


@register_planter("an erased request answers 410")
def list_erased_request(history: History) -> None:
    erasure = find_exchange(history, "erase", lambda item: item["status"] == 200 and item["body"]["requests"])
    find_exchange(
        history, "final_poll", lambda item: item["polled_id"] == erasure["body"]["requests"][0]["request_id"]
    )["status"] = 410


@register_planter("a lost request's wrong result gets no alert beside its repetition")
def exclude_image_of_lost_request(history: History) -> None:
    """The image of a lost request that the replay has repeated becomes ineligible, and no alert follows."""

    def is_repeated(report: Json) -> bool:
        request = history.requests[report["request_id"]]
        stores = history.list_operations(request["story"], "store", "note", "erase")
        return (
            request["is_lost"]
            and report["is_stored"]
            and all(item.get("image") == stores[0]["image"] for item in stores)
        )

    index = history.indexes[find_document(history, "report", is_repeated)["study"]][-1]
    images = {uid: image | {"view": "LL"} for uid, image in index["images"].items()}
    history.record["peers"].append(index | {"images": images, "time_s": history.events["settled"][0]["time_s"]})
