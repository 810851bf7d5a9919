"""Nodes keep running, stay ready and within their memory, and clients get an answer."""

import re
from collections import defaultdict

from harness.record.checker.history import History
from harness.record.checker.limits import RECOVERY_LIMIT_S


def check_processes(history: History) -> None:
    for event in history.events["exit"]:
        history.add_violation(
            "S5 C5 O53",
            "a node exits by itself",
            f"{event['name']} with {event['exit_code']}: {event['log'][-220:]}",
            event["time_s"] - 3,
            event["time_s"],
        )
    for event in history.events["drain"]:
        if event["exit_code"] != 0 or event["time_s"] - event["start_s"] > 20:
            history.add_violation(
                "C20 G10",
                "a drain takes too long" if event["exit_code"] == 0 else "a drain fails",
                f"{event['name']}: exit code {event['exit_code']} after {event['time_s'] - event['start_s']:.0f} s",
                event["start_s"],
                event["time_s"],
            )
    for event in history.events["hang"] + history.events["harness_error"]:
        history.add_violation(
            "B3 C16" if event["kind"] == "hang" else "harness",
            "a client gets no final answer",
            event.get("command") or event["error"],
        )
    samples = defaultdict(list)
    for sample in history.events["sample"]:
        samples[sample["name"]].append(sample)
    for name, node_samples in samples.items():
        peak_mib = max(sample["peak_mib"] for sample in node_samples)
        if name.startswith("pair") and peak_mib > history.options["memory_limit_mib"] * 4 / 3 + 50:
            history.add_violation("C36", "a server exceeds its memory", f"{name}: {peak_mib:.0f} MiB")
        for sample in node_samples:
            if not sample["is_ready"] and not history.list_faults(
                sample["time_s"] - 1, sample["time_s"], margin_s=RECOVERY_LIMIT_S
            ):
                history.add_violation(
                    "C16 S5 S9 O38",
                    "a node is unready without a fault",
                    f"{name} at {sample['time_s']:.1f}",
                    sample["time_s"] - 15,
                    sample["time_s"],
                )
                break
    for name, text in history.record["logs"].items():
        if match := re.search(r"not using pair.*", text):
            history.add_violation("O42", "a canary finds a fault in a correct pair", f"{name}: {match[0]}")
    for event in history.events["vendor"]:
        if (
            event["exit_code"] != 0
            and "needs memory_limit_mib" not in event["stderr"]
            and not history.list_faults(event["start_s"], event["time_s"], "^(?!pacs|hl7|viewer)", RECOVERY_LIMIT_S)
        ):
            history.add_violation(
                "O48 O50",
                "a vendor's command fails without a fault",
                f"{event['action']}: {event['stderr']}",
                event["start_s"],
                event["time_s"],
            )
