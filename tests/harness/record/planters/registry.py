"""The list of planters, and the searches that several of them use."""

from collections.abc import Callable

from harness.json_lines import Json
from harness.record.checker.history import History, Request

Planter = Callable[..., None]
PLANTERS: list[tuple[str, Planter]] = []


def register_planter(title: str) -> Callable[[Planter], Planter]:
    """A planter changes the record through a History's references. It raises StopIteration if it does not apply."""

    def add_planter(function: Planter) -> Planter:
        PLANTERS.append((title, function))
        return function

    return add_planter


def find_view(history: History, predicate: Callable[..., object]) -> tuple[Request, Json, Json]:
    return next(
        (request, exchange, view)
        for request in history.requests.values()
        for exchange, view in request["views"]
        if predicate(request, exchange, view)
    )


def find_document(
    history: History, document_type: str, predicate: Callable[..., object] = lambda document: True
) -> Json:
    return next(
        item
        for item in history.events["document"]
        if item["type"] == document_type and item.get("request_id") in history.requests and predicate(item)
    )


def find_exchange(history: History, operation: str, predicate: Callable[..., object] = lambda exchange: True) -> Json:
    return next(item for item in history.events["exchange"] if item["operation"] == operation and predicate(item))


def find_final_result(history: History) -> tuple[Request, Json, Json]:
    return find_view(
        history,
        lambda request, exchange, view: (
            exchange["operation"] == "final_poll"
            and "scores" in view
            and len(request["views"]) > 3
            and not request["is_restored"]
            and any(other["status"] == "succeeded" and item["operation"] == "poll" for item, other in request["views"])
        ),
    )


def get_command(history: History, name: str) -> Json:
    return next(event for event in history.events["command"] if event["name"] == name)


def is_plain_study(history: History, document: Json) -> bool:
    """Whether the study has only images that were sent once, and no restore has concerned it."""
    story = history.requests[document["request_id"]]["story"]
    stores = history.list_operations(story, "store")
    has_only_stores = {exchange["operation"] for exchange in history.stories[story]} <= {
        "store",
        "find",
        "final_find",
        "final_poll",
    }
    return (
        has_only_stores
        and len({item["image"]["uid"] for item in stores}) == len(stores)
        and not history.is_restored(story, stores[0]["start_s"], document["time_s"])
    )
