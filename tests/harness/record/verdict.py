"""Applies every rule to a record.

No violation is waived because of a fault or a known issue. Each names its promises, and the faults that overlap it.
journal/record-promises.md lists the promises by id.
"""

import json
from collections import defaultdict

from harness.json_lines import Json
from harness.record.checker.history import History
from harness.record.rules.accounting import check_accounting
from harness.record.rules.attempts import check_attempts
from harness.record.rules.commands import check_commands
from harness.record.rules.deliveries import check_deliveries
from harness.record.rules.direct_clients import check_direct_clients
from harness.record.rules.documents import check_documents
from harness.record.rules.latencies import check_latencies, check_report_delays
from harness.record.rules.logs import check_access_log
from harness.record.rules.lost_results import check_lost_results
from harness.record.rules.outcomes import check_losses, check_outcomes
from harness.record.rules.priorities import check_priorities
from harness.record.rules.processes import check_processes
from harness.record.rules.rechecks import check_rechecks
from harness.record.rules.results import check_results
from harness.record.rules.retractions import check_retractions
from harness.record.rules.statuses import check_statuses
from harness.record.rules.stores import check_races, check_stores
from harness.record.rules.uploads import check_uploads
from harness.record.rules.versions import check_bindings, check_versions

RULES = (
    check_results,
    check_bindings,
    check_versions,
    check_outcomes,
    check_losses,
    check_attempts,
    check_latencies,
    check_statuses,
    check_uploads,
    check_stores,
    check_races,
    check_rechecks,
    check_lost_results,
    check_commands,
    check_documents,
    check_deliveries,
    check_report_delays,
    check_priorities,
    check_retractions,
    check_direct_clients,
    check_accounting,
    check_access_log,
    check_processes,
)


def apply_rules(record: Json) -> History:
    history = History(record)
    for rule in RULES:
        rule(history)
    return history


def print_verdict(record: Json, example_count: int = 3) -> int:
    history = apply_rules(record)
    groups = defaultdict(list)
    for violation in history.violations:
        groups[violation["promises"], violation["title"]].append(violation)
    for (promises, title), violations in sorted(groups.items()):
        print(f"[{promises}] {title}: {len(violations)}")
        for violation in violations[:example_count]:
            print(f"    {violation['detail'][:420]}  {' '.join(violation['faults'])[:260]}")
    counts = {
        "gateway requests": len(history.requests),
        "exchanges": len(history.events["exchange"]),
        "documents": len(history.events["document"]),
        "faults": len(history.faults),
        "vendor commands": len(history.events["vendor"]),
    } | history.counts
    print(
        json.dumps(
            {
                "spool": history.options["spool"],
                "dealers": history.options["dealer_count"],
                "seed": history.options["seed"],
            }
            | counts
        )
    )
    print(f"BROKEN: {len(history.violations)} violations of {len(groups)} kinds" if groups else "held: no violation")
    return int(bool(groups))
