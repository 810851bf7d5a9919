"""The results of `twinfer infer` and `twinfer load`."""

from collections import Counter
from pathlib import Path

from harness.record.checker.history import History
from harness.record.checker.model_changes import get_retirement, is_excluded, list_allowed_versions, may_be_excluded


def check_direct_clients(history: History) -> None:
    for run in history.events["infer"]:
        interval, detail = (
            (run["start_s"], run["time_s"]),
            f"{run['model']} for {run['hospital']}, seeds {run['pixel_seeds'][0]} on",
        )
        lines = {int(Path(line["scan"]).stem): line for line in run["lines"]}
        versions = {line["model_version"] for line in run["lines"] if line.get("model_version")}
        history.counts["infer scans"] += len(run["pixel_seeds"])
        if len(versions) > 1 or not versions <= list_allowed_versions(history, run["model"], *interval):
            history.add_violation(
                "H3 H8 C3", "infer uses a replaced version", detail, run["start_s"] - 2, run["time_s"]
            )
        if (run["exit_code"] == 0) != (
            [lines.get(seed, {}).get("status") for seed in run["pixel_seeds"]]
            == ["succeeded"] * len(run["pixel_seeds"])
        ) or run["exit_code"] not in (0, 1):
            history.add_violation("H4", "infer's exit code contradicts its lines", detail, *interval)
        for seed, line in lines.items():
            if line["status"] == "succeeded" and not history.is_exact(line, line["model_version"], seed):
                history.add_violation("B1 C1", "a result of infer differs from the reference", detail, *interval)
            if line["status"] == "succeeded" and is_excluded(history, run["model"], run["hospital"], *interval):
                history.add_violation("C54 V15", "an excluded hospital gets a result", detail, *interval)
        has_cause = may_be_excluded(history, run["model"], run["hospital"], *interval) or any(
            get_retirement(history, version, True)[0] < run["time_s"] for version in versions
        )
        if run["exit_code"] != 0 and not has_cause and run["time_s"] - run["start_s"] < 60:
            errors = {line.get("error") for line in run["lines"]} - {None}
            history.add_violation(
                "C62 H5 H6 O48",
                "infer fails before its deadline",
                f"{detail}, after {interval[1] - interval[0]:.1f} s: {errors or run['stderr']}",
                *interval,
            )
    for run in history.events["load"]:
        history.counts["load scans"] += len(run["lines"])
        bundles = Counter(line["bundle_id"] for line in run["lines"] if line["status"] == "succeeded")
        if run["exit_code"] != 0 or any(
            line["status"] == "succeeded" and not line["matches_reference"] for line in run["lines"]
        ):
            history.add_violation("B1 B3 H11", "load has a wrong or unanswered request", run["stdout"] + run["stderr"])
        if any(count > 1 for count in bundles.values()):
            history.add_violation("B2 C9", "a bundle serves two requests", str(bundles.most_common(1)))
        for line in run["lines"]:
            interval = line["submission_unix_time_s"], line["completion_unix_time_s"]
            if (
                line["status"] != "succeeded"
                and line["latency_s"] < 60
                and get_retirement(history, line.get("model_version"), True)[0] > interval[1]
            ):
                history.add_violation(
                    "C62 H6 O48", "a request of load fails before its deadline", line["error"], *interval
                )
            if line["status"] == "succeeded" and line["model_version"] not in list_allowed_versions(
                history, "chest", *interval
            ):
                history.add_violation(
                    "C3 H8 V11", "load uses a replaced version", line["request_id"], interval[0] - 2, interval[1]
                )
            for attempt in line.get("attempts", []):
                start_s, end_s = (interval[0] + attempt[key] for key in ("start_s", "end_s"))
                for fault in (
                    history.list_faults(start_s, end_s, "^(kill|pause)_(server|pair|operator)|^cut_(pair_link|regions)")
                    if not attempt.get("error")
                    else []
                ):
                    if (
                        any(f"pair{attempt['pair']}" in name for name in fault["targets"])
                        and fault["effect_s"] + 0.1 < start_s
                        and end_s < fault["release_s"]
                    ):
                        history.add_violation(
                            "B5 C4", "an attempt succeeds without its partner", line["request_id"], start_s, end_s
                        )
