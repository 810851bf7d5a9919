"""Waits until the gateways are idle, and records their final state and the audits."""

import contextlib
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from harness.json_lines import Json, parse_json_lines
from harness.polling import wait_until
from harness.record.deployment.clients import send_http, send_selector
from harness.record.driver.recorder import Recorder
from harness.record.driver.story import Story
from harness.record.options import RECHECK_INTERVAL_S


def wait_at_most(condition: Callable[[], bool], timeout_s: float) -> bool:
    """A timeout is no error, because the checker reports what is unfinished."""
    with contextlib.suppress(AssertionError):
        return wait_until(condition, timeout_s)
    return False


def send_to_gateways(recorder: Recorder, path: str, body: bytes | str | None = None) -> dict[str, Json]:
    names = recorder.deployment.gateway_names[: 1 if recorder.deployment.spool == "postgresql" else None]
    return {name: send_http(recorder.deployment.get_port(name), path, body) for name in names}


def has_settled(recorder: Recorder) -> bool:
    send_to_gateways(recorder, "/v1/reports/retry", b"")
    held_ids = {
        item["request_id"]
        for response in send_to_gateways(recorder, "/v1/reports/held").values()
        for item in response["body"].get("reports", [])
    }
    reports = [
        item
        for response in send_to_gateways(recorder, "/v1/reports").values()
        for item in response["body"].get("reports", [{"last_error": None}])
    ]
    is_pending = any(
        recorder.deployment.read_metrics(name).get("gateway_pending_request_count", 0)
        for name in recorder.deployment.gateway_names
    )
    time.sleep(1)
    return not is_pending and all(
        "the PACS " in (item["last_error"] or "") and item["refusal_count"] == 0
        for item in reports
        if item.get("request_id") not in held_ids
    )


def has_rechecked_since(recorder: Recorder, start_s: float) -> bool:
    """Only an erasure, here without a match, gives the age of the oldest recheck."""
    time.sleep(1)
    responses = [
        send_selector(recorder.deployment.get_port(name), "erase", patient_id="NONE")
        for name in recorder.deployment.gateway_names
    ]
    ages_s = [response["body"].get("orphaned_list_age_s") for response in responses]
    return all(age_s is not None and age_s < time.time() - start_s for age_s in ages_s)


def record_command(recorder: Recorder, name: str, *arguments: Any) -> None:
    result = recorder.deployment.program.run_process(*arguments, "--json", check=False)
    recorder.record_event(
        "command",
        name=name,
        exit_code=result.returncode,
        output=parse_json_lines(result.stdout),
        stderr=result.stderr[-800:],
    )


def wait_for_gateways(recorder: Recorder) -> None:
    recorder.record_event("settled", has_settled=wait_at_most(partial(has_settled, recorder), 90))
    for delay_s in (RECHECK_INTERVAL_S, 5):  # One recheck finds an absence, and a later one retracts the result.
        wait_at_most(partial(has_rechecked_since, recorder, time.time()), 90)
        time.sleep(delay_s)


def record_final_state(recorder: Recorder, stories: list[Story]) -> None:
    deployment = recorder.deployment
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(Story.read_final_state, stories))
    for path in (
        "/v1/reports",
        "/v1/reports/held",
        "/v1/reports/misfiled",
        "/v1/reports/unchecked",
        "/v1/requests/lost",
        "/v1/statistics",
    ):
        recorder.record_event("page", path=path, responses=send_to_gateways(recorder, path))
    recorder.record_event("metrics", values={name: deployment.read_metrics(name) for name in deployment.configurations})
    record_command(recorder, "usage", "usage", "--by-version", "--cluster", deployment.cluster.file)
    record_command(recorder, "model list", "model", "list", "--cluster", deployment.cluster.file)
    record_command(recorder, "status", "status", "--cluster", deployment.cluster.file)


def record_audits(recorder: Recorder) -> None:
    """Stops the gateways and the servers first."""
    deployment = recorder.deployment
    for name in deployment.gateway_names + deployment.server_names:
        recorder.record_event(
            "drain", name=name, start_s=time.time(), exit_code=deployment.processes[name].terminate_process(40)
        )
    record_command(
        recorder,
        "audit",
        "audit",
        *[deployment.cluster.get_node_directory(name) / "data" for name in deployment.server_names],
    )
    for party in "01":
        sources = [
            deployment.cluster.get_node_directory(name) / "data"
            for name in deployment.server_names
            if name[-1] == party
        ]
        recorder.deployment.program.run_process(
            "ledger",
            "export",
            *sources,
            *deployment.directory.glob(f"pair*-party{party}-*.export"),
            "--output",
            deployment.directory / f"operator{party}.export",
            check=False,
        )
    record_command(
        recorder, "merged audit", "audit", *[deployment.directory / f"operator{party}.export" for party in "01"]
    )
