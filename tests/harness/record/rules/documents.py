"""Each report, overlay and message has the right contents, and follows the PACS's confirmation."""

from collections import defaultdict

from harness.json_lines import Json
from harness.record.checker.expectations import compute_findings, derive_uid
from harness.record.checker.history import History, Request
from harness.record.checker.limits import CLOCK_TOLERANCE_S
from harness.record.checker.pacs_states import list_pacs_states, may_be_wrong
from harness.record.deployment.models import REPORTED_MODEL_NAMES
from harness.record.deployment.scan_files import get_story_number


def check_document_contents(history: History, document: Json, request: Request) -> None:
    detail = f"{document['type']} of {request['id']} at {document['peer']}, story {request['story']}"
    if (document["patient"], document["source_uid"]) != (
        request.get("patient_id"),
        request.get("sop_instance_uid"),
    ) or not document["name"].startswith(f"Invented^{document['patient']}"):
        history.add_violation("B3 D14 L1", "a document names another patient or image", detail, document["time_s"])
    if request["model"] not in REPORTED_MODEL_NAMES or (
        document["peer"] == "viewer"
        and (
            request["model"] != "chest"
            or not any(
                item.get("sender") == "EMERGENCY" and item["image"]["uid"] == document["source_uid"]
                for item in history.stories[request["story"]]
            )
        )
    ):
        history.add_violation("D26 D28", "a destination gets a result that it does not select", detail)
    if document["type"] == "overlay":
        if not any(
            other["type"] == "report"
            and other["peer"] == document["peer"]
            and other["is_stored"]
            and other["time_s"] < document["time_s"]
            for other in request["documents"]
        ):
            history.add_violation("D20", "an overlay precedes its report", detail, document["time_s"])
        return
    history.counts["results checked"] += 1
    if (document["version"], document["model"]) != (request["version"], request["model"]):
        history.add_violation("B4", "a document has another version", detail)
    if (
        document["control_id"] != request["id"][:20]
        if document["type"] == "message"
        else document["uid"] != derive_uid("instance", request["id"])
    ):
        history.add_violation("D16 L1", "a document's identifier does not follow from its request", detail)
    # A success that a restore has lost keeps its scores, and its failure report is held.
    has_failed = request.get("status") == "failed" and (request["is_lost"] or not request["loss_answers"])
    candidates = [
        {} if has_failed or not request["version"] else history.references[request["version"]][seed]["scores"] or {}
        for seed in request["seeds"]
    ] + [{}] * ("status" not in request)
    scores, tolerance = document.get("scores", {}), 1e-6 if document["type"] == "message" else 0
    matches = [
        expected
        for expected in candidates
        if expected.keys() == scores.keys()
        and all(abs(expected[label] - scores[label]) <= tolerance for label in expected)
    ]
    if not matches or (scores and document["findings"] != compute_findings(request["model"], matches[0])):
        history.add_violation(
            "B1 D15 L1 L3", "a document's scores or findings differ from the reference", detail, document["time_s"]
        )


def check_documents(history: History) -> None:
    queries = defaultdict(list)
    for query in history.events["query"]:
        queries[query["keys"].get("study")].append(query)
    for document in history.events["document"]:
        if document["type"] == "note":
            # After a restore or a failed transmission, a note may list a report that never arrived.
            listed = [
                request
                for request in history.story_requests[get_story_number(document["study"])]
                if derive_uid("instance", request["id"]) in document["listed_uids"]
                or derive_uid("overlay instance", request["id"]) in document["listed_uids"]
            ]
            if not any(may_be_wrong(history, request, document["time_s"]) for request in listed):
                history.add_violation("R7", "a right report is retracted", document["study"], document["time_s"])
            continue
        if request := history.undescribed_requests.get(document["request_id"]):
            if document["type"] != "retraction":
                check_document_contents(history, document, request)
            continue
        if not (request := history.requests.get(document["request_id"])):
            history.add_violation(
                "B3 S21",
                "a document has an unknown request",
                f"{document['type']} in {document['study']}",
                document["time_s"],
            )
            continue
        if document["type"] == "retraction":
            continue
        check_document_contents(history, document, request)
        arrival_s, detail = (
            document["time_s"],
            f"{document['type']} of {request['id']} at {document['peer']}, story {request['story']}",
        )
        starts = [
            entry["time_s"]
            for entry in history.list_transmissions(request["id"], document["peer"])
            if entry["time_s"] <= arrival_s + CLOCK_TOLERANCE_S
        ]
        if not starts:
            history.add_violation("S28", "a transmission has no access entry", detail, arrival_s)
        study_queries = [
            query
            for query in queries[document["study"]]
            if request.get("accepted_s" if request["is_restored"] else "end_s", request["accepted_s"])
            - CLOCK_TOLERANCE_S
            <= query["time_s"]
            <= arrival_s
        ]
        confirmations = [
            query
            for query in study_queries
            if query["keys"].get("uid") == document["source_uid"] and query["patients"] == [document["patient"]]
        ]
        if not any(
            (
                list_pacs_states(history, document["study"], document["source_uid"], query["time_s"], query["time_s"])[
                    -1
                ]
                or {}
            ).get("view")
            == "PA"
            for query in confirmations
        ):
            history.add_violation("R1", "a document is sent without the PACS's confirmation", detail, arrival_s)
        for start_s, end_s, cause in history.list_stops(request):
            # A transmission that had begun is the stated limit "between the query and the store".
            # An overlay that follows its report has no entry of its own.
            has_begun = (
                document["type"] == "overlay"
                and (arrival_s < start_s + 1 or history.list_faults(start_s - 1, arrival_s, "gateway|pacs|viewer"))
            ) or (starts and starts[-1] < start_s + 0.25)
            if start_s < arrival_s < end_s and not has_begun:
                history.add_violation(
                    "D9 D12 R5 S25 S26",
                    f"a report is sent after its {cause}",
                    f"{detail}, {arrival_s - start_s:.1f} s later",
                    start_s - 1,
                    arrival_s,
                )
