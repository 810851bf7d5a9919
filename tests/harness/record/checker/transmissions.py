"""What a spool can know about the transmissions of a request's HL7 message."""

from harness.record.checker.history import History, Request
from harness.record.checker.limits import ACCESS_LOG_TIMEOUT_S, CLOCK_TOLERANCE_S, INFINITY, RETRY_TIMEOUT_S

# The faults that can separate a transmission from the commit of its start or of its outcome.
COMMIT_FAULT_PATTERN = "_gateways?$|gateway_(database|spool)|promote|primary|standby|replication"
ENDED_STATES = ("superseded", "withdrawn", "cancelled", "dropped")


def get_delivery_end_s(history: History, request: Request) -> float:
    """Returns when the undelivered message had ended for good. A hold is no end, since a release undoes it."""
    return float(
        min(
            [
                start_s
                for start_s, _, cause in history.list_stops(request)
                if cause not in ("note", "refused correction")
            ]
            + [
                exchange["time_s"]
                for exchange, view in request["views"]
                if view.get("destinations", {}).get("hl7", {}).get("status") in ENDED_STATES
            ],
            default=INFINITY,
        )
    )


def may_be_interrupted(history: History, request: Request, end_s: float) -> bool:
    """Whether a fault of the request's spool before `end_s` may have hit a transmission of its message.

    A transmission follows the result and the PACS's confirmation, and starts before the report is stopped.
    """
    ready_s = request["accepted_s"] if request["is_restored"] else request.get("end_s", request["accepted_s"])
    query_s = min(
        [
            query["time_s"]
            for query in history.image_queries[request["sop_instance_uid"]]
            if query["time_s"] > ready_s - CLOCK_TOLERANCE_S and query["patients"] == [request["patient_id"]]
        ],
        default=INFINITY,
    )
    stop_s = min([start_s for start_s, last_s, _ in history.list_stops(request) if last_s > end_s], default=INFINITY)
    stop_s += RETRY_TIMEOUT_S if history.list_transmissions(request["id"], "hl7") else ACCESS_LOG_TIMEOUT_S
    return query_s < end_s and any(
        history.options["spool"] == "postgresql" or history.stories[request["story"]][0]["gateway"] in fault["targets"]
        for fault in history.list_faults(query_s, min(end_s, stop_s), COMMIT_FAULT_PATTERN)
    )
