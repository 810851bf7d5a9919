"""After a restore, only the stopped gateway0 has an outcome or an erasure, and gateway1 starts first."""

import json
import re
import signal
import time
import types

import pytest
from conftest import wait_until
from gateway_client import Gateway
from mock_pacs import create_scan
from small_models import compile_linear_model, write_scans
from spool_operations import run_spool_command, store_scan
from test_gateway_resends import take_snapshot
from test_lost_requests import SERVER, list_lost_requests, read_status, submit_scan
from test_spool_disk import run_unready_gateway
from test_tombstones import count_matches

SECOND_REGISTRATION = re.compile(rb"gateway0/\w+\x18\x03")  # The fields `id` and `counter` of its tombstone.
BACKFILL_TIMEOUT_S = 20


@pytest.fixture
def site(run_twinfer, start_cluster, replicated_postgres, tmp_path):
    url = replicated_postgres.create_database()
    settings = [f"database_url={url}", "canary_fraction=0", f"backfill_timeout_s={BACKFILL_TIMEOUT_S}"]
    with start_cluster(gateways=2, dealers=2, round_trip_ms=0, gateway_set=settings) as cluster:
        cluster.database_url = url
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "chest"))
        late, early = Gateway(cluster, "gateway0"), Gateway(cluster, "gateway1")
        late.scan = early.scan = write_scans(tmp_path / "scans", 1) / "000.png"
        early.wait_for_result(submit_scan(early))
        late.wait_for_result(submit_scan(late))
        cluster.stop_nodes(["gateway1"], signal.SIGTERM)
        yield types.SimpleNamespace(cluster=cluster, late=late, early=early)


def remove_gateway(site, name):
    arguments = ["spool", "remove-gateway", "--config", site.early.config_file, "--name", name]
    return site.cluster.run_twinfer(*arguments, check=False).returncode


def use_late_gateways_certificate(site):
    site.early.config_file.write_text(site.early.config_file.read_text().replace("gateway1", "gateway0"))
    assert remove_gateway(site, "gateway1") == 0


def restore_and_start_early_gateway(site, restore_snapshot):
    """Returns once it has evaluated a new scan, so it has had the time for the restored ones."""
    if site.cluster.is_running("gateway0"):
        site.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=False)
    run_spool_command(site.late, "mark-restored")
    site.cluster.restart_node("gateway1")
    assert site.early.wait_for_result(submit_scan(site.early))["status"] == "succeeded"


def read_final_status(gateway, request_id):
    return wait_until(lambda: (status := read_status(gateway, request_id)) not in (503, "pending") and status, 120)


def test_restored_request_keeps_the_failure_that_only_a_late_gateway_has_logged(site):
    site.cluster.kill_node(SERVER)
    request_id = submit_scan(site.late, "?priority=backfill")
    site.cluster.kill_node("gateway0")
    restore_snapshot = take_snapshot(site.late)
    with run_unready_gateway(site.late):
        assert read_final_status(site.late, request_id) == "failed"
    site.cluster.restart_node(SERVER)
    restore_and_start_early_gateway(site, restore_snapshot)
    site.cluster.restart_node("gateway0")
    assert [read_final_status(gateway, request_id) for gateway in (site.late, site.early)] == ["failed"] * 2


def test_cancellation_during_the_wait_turns_no_success_into_a_failure(site):
    site.cluster.kill_node(SERVER)
    request_id = submit_scan(site.late, patient_id="CANCELLED")
    restore_snapshot = take_snapshot(site.late)
    site.cluster.restart_node(SERVER)
    assert read_final_status(site.late, request_id) == "succeeded"
    restore_and_start_early_gateway(site, restore_snapshot)
    site.early.run_requests_command("cancel", "--patient-id", "CANCELLED")
    site.cluster.restart_node("gateway0")
    assert read_final_status(site.early, request_id) == 410
    assert list_lost_requests(site.early) == {request_id: "succeeded"}


def test_erased_image_that_is_skipped_during_the_wait_leaves_no_exclusion(site):
    erased, kept = (create_scan(PatientID=name, ViewPosition="LL") for name in ("ERASED", "KEPT"))
    restore_snapshot = take_snapshot(site.late)
    store_scan(site.late, erased)
    site.late.run_requests_command("erase", "--patient-id", "ERASED")
    restore_and_start_early_gateway(site, restore_snapshot)
    for scan in (erased, kept):
        store_scan(site.early, scan)
    site.cluster.restart_node("gateway0")
    assert [count_matches(site.late, name) for name in ("ERASED", "KEPT")] == [0, 1]


def test_late_gateways_watermark_repeats_no_declared_restore(site):
    def read_event_count(gateway):
        return int((gateway.data_directory / "spool.watermark").read_text().split()[1])

    def count_restores():
        return site.late.config_file.with_name("log").read_text().count("counts as a restored copy")

    restore_snapshot = take_snapshot(site.late)
    for _ in range(20):
        submit_scan(site.late)
    wait_until(lambda: read_event_count(site.late) >= read_event_count(site.early) + 20, 60)
    site.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=False)
    run_spool_command(site.early, "mark-restored")
    site.cluster.restart_nodes(["gateway1", "gateway0"])
    assert count_restores() == 0

    site.cluster.kill_node("gateway1")
    restore_snapshot(includes_watermark=False)
    wait_until(lambda: count_restores() > 0, 60)  # An undeclared restore is still recognised.


def test_wait_for_a_gateway_does_not_count_against_a_timeout(site):
    site.cluster.kill_node(SERVER)
    request_id = submit_scan(site.late, "?priority=backfill")
    site.cluster.kill_node("gateway0")
    restore_snapshot = take_snapshot(site.late)
    site.cluster.restart_node(SERVER)
    restore_and_start_early_gateway(site, restore_snapshot)
    time.sleep(BACKFILL_TIMEOUT_S)
    site.cluster.restart_node("gateway0")
    assert read_final_status(site.early, request_id) == "succeeded"


@pytest.mark.parametrize("has_equal_names", [False, True])
def test_erased_scan_regains_no_id_and_shows_no_result(site, has_equal_names):
    if has_equal_names:
        use_late_gateways_certificate(site)
    erased_id = site.late.submit_scan(site.late.scan, key="key").json["request_id"]
    site.late.wait_for_result(erased_id)
    restore_snapshot = take_snapshot(site.late)
    site.late.run_requests_command("erase", "--request-id", erased_id)
    lost_id = submit_scan(site.late)
    restore_and_start_early_gateway(site, restore_snapshot)
    responses = [site.early.send_request(f"/v1/requests/{request_id}") for request_id in (erased_id, lost_id)]
    responses.append(site.early.submit_scan(site.early.scan, key="key"))
    responses.append(site.early.send_request("/v1/reports/release", method="POST"))
    responses.append(site.early.send_request("/v1/requests/lost"))
    assert [(response.status, b"wait for gateway0" in response.body) for response in responses] == [(503, True)] * 5
    assert erased_id not in json.dumps(site.early.send_request("/v1/status").json)

    site.cluster.restart_node("gateway0")
    assert [read_final_status(site.early, request_id) for request_id in (erased_id, lost_id)] == [404, 410]
    resend = wait_until(lambda: site.early.submit_scan(site.early.scan, key="key").json.get("request_id"), 120)
    assert resend != erased_id


def test_restored_request_is_evaluated_after_the_removal_of_a_lost_gateway(site):
    site.cluster.kill_node(SERVER)
    request_id = submit_scan(site.late)
    restore_snapshot = take_snapshot(site.late)
    site.cluster.restart_node(SERVER)
    restore_and_start_early_gateway(site, restore_snapshot)
    assert (remove_gateway(site, "gateway"), read_status(site.early, request_id)) == (1, 503)
    assert remove_gateway(site, "gateway0") == 0
    assert read_final_status(site.early, request_id) == "succeeded"

    site.cluster.restart_node("gateway0")
    wait_until(lambda: SECOND_REGISTRATION.search(site.early.tombstone_file.read_bytes()), 120)
    site.cluster.kill_node("gateway1")
    restore_and_start_early_gateway(site, restore_snapshot)
    assert read_status(site.early, request_id) == 503


class UnawaitedGatewayError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=UnawaitedGatewayError, reason="only the stopped gateway has its registration")
def test_restore_awaits_a_gateway_that_has_joined_after_the_backup(site):
    site.late.wait_for_result(request_id := submit_scan(site.late))
    site.cluster.kill_node("gateway0")
    assert remove_gateway(site, "gateway0") == 0
    restore_snapshot = take_snapshot(site.late)
    site.cluster.restart_node("gateway0")
    site.late.run_requests_command("erase", "--request-id", request_id)
    restore_and_start_early_gateway(site, restore_snapshot)
    if (status := read_status(site.early, request_id)) == "succeeded":
        raise UnawaitedGatewayError
    assert status in (404, 503)


def test_restore_awaits_the_former_registration_of_a_gateway_that_has_lost_its_id_file(site):
    """Nothing distinguishes that registration from the one of a stopped gateway with the same certificate."""
    site.late.wait_for_result(request_id := submit_scan(site.late))
    site.cluster.kill_node("gateway0")
    id_file = site.late.tombstone_file.with_name(f"{site.late.tombstone_file.name}.id")
    former_name = f"gateway0/{id_file.read_text()}"
    id_file.unlink()
    restore_and_start_early_gateway(site, take_snapshot(site.late))
    site.cluster.restart_node("gateway0")
    response = site.late.send_request(f"/v1/requests/{request_id}")
    assert (response.status, f"wait for {former_name}," in response.json["error"]) == (503, True)
    assert remove_gateway(site, former_name) == 0
    assert read_final_status(site.late, request_id) == "succeeded"
