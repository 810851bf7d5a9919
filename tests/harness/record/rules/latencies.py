"""No request and no report waits while a node could serve it."""

import re

from harness.record.checker.history import History
from harness.record.checker.limits import FAILOVER_LIMIT_S, RECOVERY_LIMIT_S
from harness.record.checker.pacs_states import list_pacs_states


def check_latencies(history: History) -> None:
    for request in history.requests.values():
        priority, start_s, end_s = (
            request["views"][0][1]["priority"],
            request["accepted_s"],
            request.get("end_s", 0),
        )
        if (
            priority == "backfill"
            or end_s < start_s + FAILOVER_LIMIT_S
            or history.is_restored(request["story"], start_s, end_s)
        ):
            continue
        faults = history.list_faults(
            start_s, end_s, "^(?!pacs|hl7|viewer|cut_gateway_(pacs|hl7|viewer))", margin_s=RECOVERY_LIMIT_S
        )
        spare_pattern = (
            "_(server|pair|pair_link|dealer|server_operator|server_dealers)$"
            + "|_gateway(_servers|_database)?$" * (history.options["spool"] == "postgresql")
        )
        if (
            len(faults) <= 1
            and all(re.search(spare_pattern, fault["fault"]) for fault in faults)
            and not history.list_faults(
                start_s - 45, start_s, "operator$|regions|all_|promote|primary|standby|replication|gateway"
            )
        ):
            history.add_violation(
                "C62 C63 C69 S2 S3",
                "a live request waits although a pair and a gateway are spare",
                f"{request['id']}: {end_s - start_s:.0f} s",
                start_s,
                end_s,
            )
        resend_s = max(
            item["time_s"]
            for item in history.stories[request["story"]]
            if item["operation"] in ("store", "upload") and item["start_s"] < end_s
        )
        deadline_s = max(start_s, resend_s) + history.options["live_timeout_s"] + FAILOVER_LIMIT_S
        if end_s > deadline_s and not history.list_faults(
            start_s, end_s, "gateways?$|database|promote|primary|standby|replication"
        ):
            history.add_violation(
                "G8",
                "a live request outlasts live_timeout_s",
                f"{request['id']} of story {request['story']}: {end_s - start_s:.0f} s",
                start_s,
                end_s,
            )


def check_report_delays(history: History) -> None:
    """With a shared spool, one gateway's fault leaves another to deliver the report."""
    for request in history.requests.values() if history.options["spool"] == "postgresql" else []:
        for peer in (
            ("pacs", "viewer", "hl7") if "end_s" in request and request["views"][0][1]["priority"] != "backfill" else []
        ):
            arrival_s = min([item["time_s"] for item in request["documents"] if item["peer"] == peer], default=0)
            if arrival_s < request["end_s"] + FAILOVER_LIMIT_S or any(
                item["operation"] not in ("store", "find", "final_find", "final_poll") or item["status"] == "B006"
                for item in history.stories[request["story"]]
            ):
                continue
            faults = history.list_faults(
                request["end_s"] - 45, arrival_s, "gateway|pacs|hl7|viewer|promote|primary|standby|replication"
            )
            gateways = {
                name
                for fault in faults
                for name in re.findall(r"gateway\d", " ".join(fault["targets"])) or ["all", "others"]
            }
            if (
                len(gateways) < 2
                and len(
                    {
                        state and state["patient"]
                        for state in list_pacs_states(
                            history,
                            request["documents"][0]["study"],
                            request["sop_instance_uid"],
                            request["end_s"],
                            arrival_s,
                        )
                    }
                )
                == 1
            ):
                history.add_violation(
                    "S2 S3 D26",
                    "a report waits although a gateway can deliver it",
                    f"{request['id']} at {peer}: {arrival_s - request['end_s']:.0f} s",
                    request["end_s"],
                    arrival_s,
                )
