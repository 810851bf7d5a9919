"""Plants violations in the contents and the delivery of documents."""

from harness.json_lines import Json
from harness.record.checker.history import History
from harness.record.planters.registry import find_document, find_view, is_plain_study, register_planter


def add_late_report(history: History, cause: str) -> None:
    request, document, start_s = next(
        (request, document, stop[0])
        for request in history.requests.values()
        for document in request["documents"]
        if document["type"] in ("report", "message")
        for stop in history.list_stops(request)
        if stop[2] == cause and stop[1] > stop[0] + 6
    )
    history.record["peers"].append(document | {"time_s": start_s + 5})
    history.record["access"].append(
        {"time_s": start_s + 4.9, "action": "send_report", "client": document["peer"], "request_ids": [request["id"]]}
    )


for stop_cause in ("correction", "refused correction", "cancel", "erase", "note", "drop"):
    register_planter(f"a report is sent after its {stop_cause}")(
        lambda history, cause=stop_cause: add_late_report(history, cause)
    )


for planted_title, (planted_type, changes) in {
    "a document names another patient or image": ("report", {"patient": "PATID0X"}),
    "a document has another version": ("message", {"version": "0" * 32}),
    "a document's identifier does not follow from its request": ("message", {"control_id": "0" * 20}),
    "a document's scores or findings differ from the reference": (
        "report",
        {"scores": {"normal": 1, "bacterial": 0, "viral": 0}},
    ),
    "a document has an unknown request": ("report", {"request_id": "0" * 32}),
    "an overlay precedes its report": ("overlay", {"time_s": 1}),
    "a message has neither only S nor only min-priority": ("message", {"timing_priority": ""}),
    "a retraction has a wrong control ID or score": ("retraction", {"scores": {"viral": 0.5}}),
    "a retraction lacks its original's identifiers": ("retraction", {"patient": "PATID0X"}),
}.items():
    register_planter(planted_title)(
        lambda history, document_type=planted_type, changes=changes: find_document(history, document_type).update(
            changes
        )
    )


@register_planter("a document is sent without the PACS's confirmation")
def remove_queries(history: History) -> None:
    study = find_document(history, "message")["study"]
    history.record["peers"] = [
        event for event in history.record["peers"] if event.get("keys", {}).get("study") != study
    ]


@register_planter("a report counts as delivered without a confirmation")
def remove_messages(history: History) -> None:
    request = find_view(
        history,
        lambda _, exchange, view: (
            exchange["operation"] == "final_find"
            and view.get("destinations", {}).get("hl7", {}).get("status") == "delivered"
        ),
    )[0]
    history.record["peers"] = [
        event
        for event in history.record["peers"]
        if (event.get("type"), event.get("request_id")) != ("message", request["id"])
    ]


@register_planter("a report is never delivered")
def queue_report(history: History) -> None:
    view = find_view(
        history,
        lambda request, exchange, view: (
            exchange["operation"] == "final_find"
            and "destinations" in view
            and len(history.story_requests[request["story"]]) == 3
            and len(request["views"]) < 5
        ),
    )[2]
    view["destinations"]["pacs"]["status"] = "queued"


@register_planter("a destination gets a result that it does not select")
def redirect_report(history: History) -> None:
    find_document(history, "report", lambda item: item["model"] == "lung")["peer"] = "viewer"


@register_planter("a wrong result gets no note at a further destination")
def omit_viewer_notes(history: History) -> None:
    next(item for item in history.events["document"] if (item["type"], item["peer"]) == ("note", "viewer"))
    history.record["peers"] = [
        event for event in history.record["peers"] if (event.get("type"), event.get("peer")) != ("note", "viewer")
    ]


@register_planter("a right report is retracted")
def add_note(history: History) -> None:
    report = find_plain_report(history)
    history.record["peers"].append(
        report | {"type": "note", "uid": "2.25.1", "listed_uids": [report["uid"]], "time_s": report["time_s"] + 1}
    )


@register_planter("an orphaned copy gets no alert")
def remove_alerts(history: History) -> None:
    for response in next(event for event in history.events["page"] if event["path"] == "/v1/reports/misfiled")[
        "responses"
    ].values():
        response["body"]["reports"] = []


def find_plain_report(history: History) -> Json:
    return find_document(
        history, "report", lambda item: len(history.indexes[item["study"]]) == 1 and is_plain_study(history, item)
    )


@register_planter("a right report has an alert")
def add_alert(history: History) -> None:
    page = next(event for event in history.events["page"] if event["path"] == "/v1/reports/misfiled")
    page["responses"]["gateway0"]["body"]["reports"].append({"request_id": find_plain_report(history)["request_id"]})


@register_planter("a document has an unknown request")
def add_undescribed_request_without_restore(history: History) -> None:
    report = find_plain_report(history)
    entry = next(iter(history.access[report["request_id"], "submit"]))
    history.record["access"].append(entry | {"request_ids": ["0" * 32]})
    history.record["peers"].append(report | {"request_id": "0" * 32})


@register_planter("a request has no submission")
def resubmit_right_image(history: History) -> None:
    report = find_plain_report(history)
    request = history.requests[report["request_id"]]
    for source in request["sources"]:
        source["start_s"] = request["accepted_s"] + 1
    for entry in history.access[request["id"], "submit"]:
        entry["client"] = "PACS"
    history.indexes[report["study"]][0]["time_s"] = request["accepted_s"] - 2
    keys = {"study": report["study"], "uid": report["source_uid"]}
    history.record["peers"].append(
        {"kind": "retrieval", "keys": keys, "image_count": 1, "time_s": request["accepted_s"] - 1}
    )
