"""A delivered result that the PACS contradicts gets a note or an alert, and no other does."""

from harness.record.checker.expectations import is_eligible
from harness.record.checker.history import History, Request
from harness.record.checker.limits import INFINITY
from harness.record.checker.pacs_states import is_contradicted, is_finally_wrong, list_pacs_states, may_be_wrong


def has_former_order(history: History, request: Request, accession: str) -> bool:
    """Whether a request without a successor may have sent its message for another order than `accession`."""
    orders = [item["accession"] for item in request["documents"] if item["type"] == "message"]
    if len(history.list_transmissions(request["id"], "hl7")) > len(orders):
        orders.append(request["accession_number"])
    return "superseded_by" not in request and bool(set(orders) - {accession})


def check_rechecks(history: History) -> None:
    for request in history.requests.values():
        stored = [item for item in request["documents"] if item["is_stored"] and item["type"] != "retraction"]
        if not stored or request["is_lost"] or history.get_erasure_start_s(request) < INFINITY:
            continue
        image = list_pacs_states(history, stored[0]["study"], request["sop_instance_uid"], INFINITY, INFINITY)[-1]
        notes = [item for item in history.documents[stored[0]["study"]] if item["type"] == "note" and item["is_stored"]]
        kept = [
            item
            for item in stored
            if item["peer"] == "pacs"
            and not any(
                item["uid"] in note["listed_uids"] and note["time_s"] > item["time_s"]
                for note in notes
                if note["peer"] == "pacs"
            )
        ]
        is_absent = is_contradicted(history, request, image) or is_finally_wrong(history, request, stored[0]["study"])
        has_other_patient = image is not None and image["patient"] != request["patient_id"]
        # The RIS has the result of a successor of the same patient, or the retraction, and the viewer a note.
        retractions = [item for item in request["documents"] if item["type"] == "retraction"]
        is_overwritten = any(item["is_stored"] for item in retractions + history.list_replacing_messages(request))
        is_replaced = (
            image is not None
            and (is_eligible(image) or is_overwritten)
            and not has_other_patient
            and "superseded_by" in request
        )
        history.counts["orphaned results checked"] += is_absent or has_other_patient
        detail = f"{request['id']} of story {request['story']}"
        if is_absent and kept and request["id"] not in history.alert_ids:
            history.add_violation(
                "R6 R7 R8", "an orphaned report gets neither a note nor an alert", detail, kept[-1]["time_s"]
            )
        if (
            (is_absent or has_other_patient)
            and any(item["peer"] != "pacs" for item in stored)
            and not is_replaced
            and request["id"] not in history.alert_ids
        ):
            history.add_violation("R6 R8", "an orphaned copy gets no alert", detail, stored[-1]["time_s"])
        is_retracted = any(item.get("uid") in note["listed_uids"] for item in stored for note in notes)
        if (
            request["id"] in history.alert_ids
            and not is_absent
            and not has_other_patient
            and not is_retracted
            and not may_be_wrong(history, request, INFINITY)
            and not (image and has_former_order(history, request, image["accession"]))
        ):
            history.add_violation("R8", "a right report has an alert", detail)
        viewed = [
            item
            for item in stored
            if item["peer"] == "viewer"
            and not any(note["peer"] == "viewer" and item["uid"] in note["listed_uids"] for note in notes)
        ]
        patients = {item["patient"] for item in history.indexes[stored[0]["study"]][-1]["images"].values()}
        if viewed and patients == {request["patient_id"]} and is_finally_wrong(history, request, stored[0]["study"]):
            history.add_violation(
                "R7", "a wrong result gets no note at a further destination", detail, viewed[-1]["time_s"]
            )
        if is_retracted and not history.access[request["id"], "retract_report"]:
            history.add_violation("S28", "a retraction has no access entry", detail)
