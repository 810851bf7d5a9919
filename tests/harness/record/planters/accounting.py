"""Plants violations in logs, audits, usage counts and the nodes' exits."""

from harness.record.checker.history import History
from harness.record.planters.registry import get_command, register_planter

for planted_title, action in {
    "a transmission has no access entry": "send_report",
    "a delivery has no access entry": "deliver_report",
    "a read has no access entry": "read",
    "an accepted scan has no access entry": "submit",
    "a erase has no access entry": "erase",
    "a retraction has no access entry": "retract_report",
}.items():
    register_planter(planted_title)(
        lambda history, action=action: history.record.update(
            access=[entry for entry in history.record["access"] if entry["action"] != action]
        )
    )


@register_planter("a bundle serves two requests")
def repeat_bundle(history: History) -> None:
    first, second = [line for line in history.events["load"][0]["lines"] if line["status"] == "succeeded"][:2]
    second["bundle_id"] = first["bundle_id"]


@register_planter("usage counts too many requests")
def raise_usage(history: History) -> None:
    next(row for row in get_command(history, "usage")["output"][0]["usage"] if row["hospital"] == "hospital4")[
        "request_count"
    ] += 1


@register_planter("usage counts too few requests or attempts")
def lower_usage(history: History) -> None:
    get_command(history, "usage")["output"][0]["usage"] = []


@register_planter("a confirmed change of a model is lost")
def lose_activation(history: History) -> None:
    next(item for item in get_command(history, "model list")["output"][0]["versions"] if item["state"] == "active")[
        "state"
    ] = "published"


@register_planter("`audit` fails after the last fault")
def fail_audit(history: History) -> None:
    get_command(history, "audit")["exit_code"] = 1


@register_planter("a log has an identifier")
def log_identifier(history: History) -> None:
    history.record["logs"]["planted"] = "patient PATID1A"


@register_planter("a node exits by itself")
def add_exit(history: History) -> None:
    history.record["events"].append({"kind": "exit", "name": "pair0-party0", "exit_code": -6, "log": "", "time_s": 5})
