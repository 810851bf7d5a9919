"""Each report is delivered, or its state has a cause."""

from harness.record.checker.history import History
from harness.record.checker.limits import INFINITY
from harness.record.checker.pacs_states import is_contradicted, list_pacs_states


def check_deliveries(history: History) -> None:
    final_pages = {
        event["path"]: [
            item for response in event["responses"].values() for item in response["body"].get("reports", [])
        ]
        for event in history.events["page"]
    }
    held_ids = {item["request_id"] for item in final_pages.get("/v1/reports/held", [])}
    for request in history.requests.values():
        descriptions = [(item, view) for item, view in request["views"] if "report" in view]
        if not descriptions:
            continue
        exchange, view = descriptions[-1]
        operations = [
            item
            for item in history.list_operations(request["story"], "store", "note", "cancel", "erase", "drop")
            if item["time_s"] > request["accepted_s"]
        ]
        for peer, state in view.get("destinations", {}).items():
            documents, detail = (
                [item for item in request["documents"] if item["peer"] == peer and item["type"] != "retraction"],
                f"{request['id']} at {peer}, story {request['story']}: {state}",
            )
            stored_types = {
                item["type"] for item in documents if item["is_stored"] and item["mode"] not in ("abort", "silent")
            }
            if state["status"] == "delivered" and stored_types != (
                {"message"} if peer == "hl7" else {"report", "overlay"}
            ):
                history.add_violation(
                    "D1 D18 D20 L2",
                    "a report counts as delivered without a confirmation",
                    detail,
                    request["accepted_s"],
                    exchange["time_s"],
                )
            if state["status"] == "delivered" and not history.list_transmissions(request["id"], peer, "deliver_report"):
                history.add_violation(
                    "S28", "a delivery has no access entry", detail, request["accepted_s"], exchange["time_s"]
                )
            if exchange["operation"] != "final_find" or state["status"] == "delivered":
                continue
            image = list_pacs_states(
                history, view["study_instance_uid"], request["sop_instance_uid"], INFINITY, INFINITY
            )[-1]
            is_confirmable = (
                image is not None
                and not is_contradicted(history, request, image)
                and image["patient"] == request["patient_id"]
            )
            stops = [cause for _, end_s, cause in history.list_stops(request) if end_s == INFINITY]
            names = {item["operation"] for item in operations}
            last_store = (
                [
                    item
                    for item in operations
                    if item["operation"] == "store" and item["image"]["uid"] == request["sop_instance_uid"]
                ]
                or [{"status": None}]
            )[-1]
            own_stores = [
                item
                for item in operations
                if item["operation"] == "store"
                and item["image"]["uid"] == request["sop_instance_uid"]
                and (
                    item["image"]["patient"] == request["patient_id"] or item["image"]["pixel_seed"] in request["seeds"]
                )
            ]
            is_refused = bool(own_stores) and own_stores[-1]["status"] == "B006"
            # A note holds a listed image for good, and the study's other images until a later equal resend.
            has_note = any(
                item["operation"] == "note"
                and (
                    request["sop_instance_uid"] in item["image"]["listed_uids"]
                    or last_store.get("first_start_s", 0) < item["time_s"]
                )
                for item in history.list_operations(request["story"], "note")
            )
            has_cause = {
                "superseded": "superseded_by" in request,
                "cancelled": "cancel" in names,
                "dropped": "drop" in names,
                "queued": not is_confirmable,
                "withdrawn": is_refused or "superseded_by" in request,
                "held": (
                    state["cause"].startswith("cancelled_image")
                    and bool(history.list_operations(request["story"], "cancel", "drop"))
                )
                or (
                    state["cause"].startswith("lost_outcome")
                    and request["is_restored"]
                    and request.get("status") == "failed"
                )
                or bool(stops)
                or has_note
                or is_refused
                or not is_confirmable,
            }
            if not has_cause.get(state["status"]):
                history.add_violation(
                    "D1 D26 L1 S13",
                    "a report is never delivered",
                    detail,
                    request["accepted_s"],
                    request.get("end_s"),
                )
            if (state["status"] == "held") != (request["id"] in held_ids):
                history.add_violation("S13", "the list of held reports contradicts a search", detail)
    for request in history.requests.values():
        if not (successor := history.requests.get(request.get("superseded_by", ""))):
            continue
        for document in successor["documents"]:
            earlier = [
                item
                for item in request["documents"]
                if (item["peer"], item["type"]) == (document["peer"], document["type"]) and item["is_stored"]
            ]
            references = document.get("predecessor_uids", []) + document.get("supersedes", [])
            if (
                earlier
                and document["type"] in ("report", "message")
                and not {request["id"], earlier[0].get("uid")} & set(references)
            ):
                history.add_violation(
                    "D16 L2",
                    "a correction does not name its predecessor",
                    f"{successor['id']} at {document['peer']}",
                    document["time_s"],
                )
