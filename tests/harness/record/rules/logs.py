"""The access log has each access, and no log has an identifier."""

import json
import re

from harness.record.checker.history import History
from harness.record.checker.limits import CLOCK_TOLERANCE_S

IDENTIFIER_PATTERN = re.compile(r"PATID\d|ACCN\d|IDEMKEY|Invented|2\.25\.7\d{7}")


def check_access_log(history: History) -> None:
    for request in history.requests.values():
        if not history.access[request["id"], "submit"]:
            history.add_violation(
                "S28",
                "an accepted scan has no access entry",
                f"{request['id']}, answers {[item['status'] for item in request['sources']]}",
                request["accepted_s"],
            )
        for exchange, view in request["views"]:
            action = (
                exchange["operation"].removeprefix("final_")
                if "report" in view
                else "read"
                if view["status"] != "pending"
                else None
            )
            if action and not any(
                exchange["start_s"] - CLOCK_TOLERANCE_S <= entry["time_s"] <= exchange["time_s"] + CLOCK_TOLERANCE_S
                for entry in history.access[request["id"], action]
            ):
                history.add_violation(
                    "S28", f"a {action} has no access entry", request["id"], exchange["start_s"], exchange["time_s"]
                )
    for name, text in (history.record["logs"] | {"access log": json.dumps(history.record["access"])}).items():
        if match := IDENTIFIER_PATTERN.search(text):
            history.add_violation(
                "G21 C56 S28",
                "a log has an identifier",
                f"{name}: {text[max(match.start() - 150, 0) : match.end() + 20]}",
            )
