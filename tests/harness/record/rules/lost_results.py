"""A wrong result is retracted or raises an alert, also if a restore has lost its request."""

from harness.json_lines import Json
from harness.record.checker.history import History, Request
from harness.record.checker.limits import INFINITY
from harness.record.checker.pacs_states import is_finally_wrong, list_pacs_states


def is_removed(history: History, document: Json) -> bool:
    """Whether the destination has got a later note for the report, or a later message for its image and order."""
    keys = ("source_uid", "model", "patient", "accession")
    return any(
        document["uid"] in other.get("listed_uids", [])
        if document["type"] == "report"
        else other["request_id"] != document["request_id"] or other["type"] == "retraction"
        for other in history.documents[document["study"]]
        if other["is_stored"] and other["peer"] == document["peer"] and other["time_s"] > document["time_s"]
        if document["type"] == "report" or all(other[key] == document[key] for key in keys)
    )


def list_wrong_documents(history: History, request: Request) -> list[Json]:
    """Returns the reports and messages that the PACS finally contradicts, and that their destinations still have."""
    documents = [item for item in request["documents"] if item["is_stored"] and item["type"] in ("report", "message")]
    if not documents:
        return []
    image = list_pacs_states(history, documents[0]["study"], request["sop_instance_uid"], INFINITY, INFINITY)[-1]
    return [
        item
        for item in documents
        if not is_removed(history, item)
        and (
            is_finally_wrong(history, request, item["study"])
            or (image and item["peer"] != "pacs" and image["patient"] != item["patient"])
            or (image and item["peer"] == "hl7" and image["accession"] != item["accession"])
        )
    ]


def check_lost_results(history: History) -> None:
    """The alert may be that of any request of the study and the model, since the lost one has no row."""
    for request in [*history.requests.values(), *history.undescribed_requests.values()]:
        if not request["is_lost"] or history.list_operations(request["story"], "erase"):
            continue
        history.counts["lost results checked"] += bool(request["documents"])
        others = [
            other
            for other in history.story_requests[request["story"]]
            if other["model"] == request["model"] and not other["is_lost"]
        ]
        documents = list_wrong_documents(history, request)
        if not documents or any(other["id"] in history.alert_ids for other in others):
            continue
        keys = ("sop_instance_uid", "patient_id", "accession_number")
        is_repeated = any(
            other["accepted_s"] > request["accepted_s"]
            and other["seeds"] & request["seeds"]
            and all(other[key] == request[key] for key in keys)
            for other in others
        )
        history.add_violation(
            "R6 R8 L6",
            "a lost request's wrong result gets no alert "
            + ("beside its repetition" if is_repeated else "without a repetition"),
            f"{request['id']} of story {request['story']} at {sorted({item['peer'] for item in documents})}",
            request["accepted_s"],
        )
