"""Plants violations in results, versions and attempts."""

from harness.record.checker.history import History
from harness.record.planters.registry import find_exchange, find_final_result, find_view, register_planter
from harness.record.rules.versions import get_submission_start_s, may_be_unbound

for planted_title, change in {
    "a result differs from the reference": lambda view: view["logits_fixed_point"].append(
        view["logits_fixed_point"].pop() ^ 1
    ),
    "findings contradict the thresholds": lambda view: view["findings"].update(viral=not view["findings"]["viral"]),
    "a request's version changes": lambda view: view.update(model_version="0" * 32),
    "a request never ends": lambda view: view.update(status="pending"),
    "an outcome changes": lambda view: view.update(status="failed", error="planted"),
    "a request fails without a documented cause": lambda view: view.update(status="failed", error="planted"),
}.items():
    register_planter(planted_title)(lambda history, change=change: change(find_final_result(history)[2]))


@register_planter("a V2 result differs from the reference")
def change_tensor(history: History) -> None:
    find_exchange(history, "upload", lambda item: item["body"].get("outputs"))["body"]["outputs"][0]["data"][0] += 1e-4


@register_planter("a request has a replaced version")
def advance_activations(history: History) -> None:
    next(
        event for event in history.events["vendor"][8:] if event["action"] == "activate" and event["exit_code"] == 0
    ).update(
        start_s=history.events["load_start"][0]["time_s"],
        time_s=history.events["load_start"][0]["time_s"],
        version="0" * 32,
    )


@register_planter("an excluded hospital gets a result")
def add_restriction(history: History) -> None:
    history.record["events"].append(
        {
            "kind": "vendor",
            "action": "restrict",
            "model": "chest",
            "excluded": "hospital0",
            "exit_code": 0,
            "start_s": 1,
            "time_s": 2,
        }
    )


@register_planter("a new request gets a retired version")
def add_retirement(history: History) -> None:
    history.record["events"].append(
        {
            "kind": "vendor",
            "action": "retire",
            "model": "chest",
            "version": find_final_result(history)[0]["version"],
            "is_forced": False,
            "exit_code": 0,
            "start_s": 1,
            "time_s": 2,
        }
    )


@register_planter("a result of infer differs from the reference")
def exchange_results(history: History) -> None:
    first, second = next(run for run in history.events["infer"] if run["exit_code"] == 0 and len(run["lines"]) > 1)[
        "lines"
    ][:2]
    first["scan"], second["scan"] = second["scan"], first["scan"]


@register_planter("an accepted attempt fails without a fault that ends its session")
def fail_attempt(history: History) -> None:
    _, _, view = find_view(
        history,
        lambda request, exchange, view: (
            exchange["operation"] == "final_find"
            and view.get("attempts")
            and not history.list_faults(request["accepted_s"] - 2, request["end_s"] + 1, margin_s=2)
        ),
    )
    view["attempts"][0].update(acceptance_s=0, error="planted")


@register_planter("an ended request is pending again")
def repeat_failure(history: History) -> None:
    find_view(
        history,
        lambda request, exchange, view: (
            exchange["operation"] == "final_poll"
            and view["status"] == "failed"
            and sum(other["status"] == "failed" for _, other in request["views"]) > 1
        ),
    )[2].update(status="pending")


@register_planter("a request's version changes")
def unbind_result(history: History) -> None:
    find_final_result(history)[2]["model_version"] = None


@register_planter("a request has no version without an outage")
def unbind_new_request(history: History) -> None:
    _, _, view = find_view(
        history,
        lambda request, exchange, view: (
            exchange is request["views"][0][0]
            and view["status"] == "pending"
            and not may_be_unbound(history, request, get_submission_start_s(request))
        ),
    )
    view["model_version"] = None
