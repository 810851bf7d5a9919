"""The audits, the usage counts, the models' states and the statistics after the last fault."""

import json
from collections import Counter

from harness.record.checker.history import History
from harness.record.checker.limits import INFINITY
from harness.record.checker.model_changes import get_retirement, list_allowed_versions
from harness.record.deployment.models import DICOM_MODEL_NAMES


def check_accounting(history: History) -> None:
    commands = {event["name"]: event for event in history.events["command"]}
    for name, promises in (
        ("audit", "B2 C8 C19 O31"),
        ("merged audit", "B2 C9 O32"),
        ("status", "O37 O23 C19"),
        ("usage", "O34"),
        ("model list", "V12"),
    ):
        if commands[name]["exit_code"] != 0:
            history.add_violation(
                promises,
                f"`{name}` fails after the last fault",
                commands[name]["stderr"] + json.dumps(commands[name]["output"])[:300],
            )
    # An erased or lost request may have succeeded unseen, and each restore may repeat a request.
    lower_bounds, upper_bounds, reported, attempts = (Counter[str]() for _ in range(4))
    for request in history.requests.values():
        has_succeeded = any(view["status"] == "succeeded" for _, view in request["views"])
        lower_bounds[request["hospital"]] += has_succeeded
        upper_bounds[request["hospital"]] += (has_succeeded or request.get("status") != "failed") + (
            request["is_restored"] and not request["is_lost"]
        )
    for exchange in history.events["exchange"]:  # A restore may have lost a scan that no client has described.
        if exchange["operation"] in ("store", "upload") and history.is_restored(
            exchange["story"], exchange["start_s"], exchange["time_s"]
        ):
            described_count = sum(
                exchange in request["sources"] for request in history.story_requests[exchange["story"]]
            )
            upper_bounds[history.options["hospitals"][exchange["gateway"]]] += max(
                (len(DICOM_MODEL_NAMES) if "image" in exchange else 1) - described_count, 0
            )
    for hospital, lines in [(run["hospital"], run["lines"]) for run in history.events["infer"]] + [
        ("hospital4", run["lines"]) for run in history.events["load"]
    ]:
        for bounds in (lower_bounds, upper_bounds):
            bounds[hospital] += sum(line["status"] == "succeeded" for line in lines)
    for row in commands["usage"]["output"][0]["usage"] if commands["usage"]["output"] else []:
        reported[row["hospital"]] += row["request_count"]
        attempts[row["hospital"]] += row["attempt_count"]
    for hospital in sorted(reported | upper_bounds):
        detail = f"{hospital}: {reported[hospital]} requests and {attempts[hospital]} attempts"
        detail += f" for {lower_bounds[hospital]} to {upper_bounds[hospital]} results"
        if reported[hospital] > upper_bounds[hospital] and not (
            history.options.get("canary_fraction") and hospital in history.options["hospitals"].values()
        ):
            history.add_violation("O33", "usage counts too many requests", detail)
        if min(reported[hospital], attempts[hospital]) < lower_bounds[hospital]:
            history.add_violation(
                "O33 O35",
                "usage counts too few requests or attempts",
                f"{detail}, with {len(history.list_faults(0, INFINITY, '(old|empty)_disk_(server|pair)'))} lost disks",
            )
    states = (
        {item["model_version"]: item for item in commands["model list"]["output"][0]["versions"]}
        if commands["model list"]["output"]
        else {}
    )
    for version in history.references:
        model = next(event["model"] for event in history.events["vendor"] if event.get("version") == version)
        expected = (
            "retired"
            if get_retirement(history, version)[1] < INFINITY
            else "active"
            if version in list_allowed_versions(history, model, INFINITY, INFINITY)
            else "published"
        )
        if (
            expected == "active"
            and version
            != [
                event["version"]
                for event in history.changes
                if event["action"] == "activate" and event["model"] == model
            ][-1]
        ):
            expected = "published"
        if states.get(version, {}).get("state") != expected or states[version]["hospitals"]:
            history.add_violation(
                "V12 O50 O24",
                "a confirmed change of a model is lost",
                f"{version}: expected {expected}, listed {states.get(version)}",
            )
    statistics = next(event for event in history.events["page"] if event["path"] == "/v1/statistics")
    counted = sum(
        count
        for response in statistics["responses"].values()
        for group in response["body"].get("groups", [])
        for name, count in group["outcomes"].items()
        if name != "failed"
    )
    succeeded_count, unknown_count = (
        sum(request.get("status") == status and not request["is_lost"] for request in history.requests.values())
        for status in ("succeeded", None)
    )
    # An erased request may have been in the backup with its outcome, or have lost that outcome.
    uncertain_count = sum(
        request["is_restored"] and history.get_erasure_start_s(request) < INFINITY
        for request in history.requests.values()
    )
    if not succeeded_count - uncertain_count <= counted <= succeeded_count + unknown_count + uncertain_count:
        history.add_violation(
            "F1",
            "the statistics count other outcomes",
            f"{counted} for {succeeded_count} to {succeeded_count + unknown_count} results",
        )
