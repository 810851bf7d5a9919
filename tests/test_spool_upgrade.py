"""A spool that release 0.1.0 wrote: opened in place, or moved to PostgreSQL.

data/spool_format1 holds an SQL dump of that spool, the model, the uploaded files, and the requests as that gateway last
described them. The DICOM requests are those of create_old_scan(), for the patients in OLD_PATIENTS.
"""

import contextlib
import hashlib
import json
import shutil
import sqlite3
import time

import pytest
from conftest import REPOSITORY, parse_json_lines, wait_until
from gateway_client import compute_references, select_result
from harness.dicom_files import write_dataset
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan, start_reporting_gateway
from spool_operations import (
    deliver_reports,
    iterate_distinct_interruptions,
    iterate_interruptions,
    kill_at_each_sync,
    list_hold_causes,
    read_start_error,
    refuse_all_reports,
    run_spool_command,
    wait_for_deferrals,
)
from test_spool_format3 import assert_only_stored_results_are_unchecked

DATA_DIRECTORY = REPOSITORY / "tests/data/spool_format1"
MODEL = DATA_DIRECTORY / "chest.twm"
OLD_PATIENTS = ["DELIVERED", "UNDELIVERED", "INCORRECT", "PENDING"]


def create_old_scan(index, patient_id=None):
    uids = {f"{name}InstanceUID": f"2.25.{digit}{index}" for digit, name in enumerate(["Study", "Series", "SOP"], 1)}
    return create_scan(index, PatientID=patient_id or OLD_PATIENTS[index], **uids)


def install_old_spool(gateway):
    """Binds the pending requests to the version in the present spool, since every cluster has its own sharing."""
    gateway.pacs.index.add_instances(*map(create_old_scan, range(len(OLD_PATIENTS))))
    data_directory = gateway.data_directory
    with contextlib.closing(sqlite3.connect(data_directory / "spool.sqlite")) as spool:
        version_id, description = spool.execute("SELECT id, description FROM versions").fetchone()
    shutil.rmtree(data_directory)
    data_directory.mkdir()
    with contextlib.closing(sqlite3.connect(data_directory / "spool.sqlite")) as spool, spool:
        spool.executescript((DATA_DIRECTORY / "spool.sql").read_text())
        spool.execute("INSERT INTO versions VALUES (?, ?)", (version_id, description))
        spool.execute("UPDATE requests SET version_id = ? WHERE state = 0", (version_id,))
        for request_id, encoded in spool.execute("SELECT * FROM inputs").fetchall():
            checksum = hashlib.sha256(request_id + version_id + encoded[32:]).digest()
            spool.execute("UPDATE inputs SET input = ? WHERE request_id = ?", (checksum + encoded[32:], request_id))


def set_pending_acceptance_time_to_now(gateway):
    update_old_requests(gateway, f"acceptance_time_us = {time.time_ns() // 1000} WHERE state = 0")


def update_old_requests(gateway, assignment):
    with contextlib.closing(sqlite3.connect(gateway.data_directory / "spool.sqlite")) as spool, spool:
        spool.execute(f"UPDATE requests SET {assignment}")


def move_spool(run_twinfer, gateway, database_url):
    (gateway.config_file.parent / "shared.key").write_text("5a" * 32)
    keys = f"database_url = {json.dumps(database_url)}\nspool_key_file = 'shared.key'\n"
    gateway.config_file.write_text(keys + gateway.config_file.read_text())
    assert "twinfer spool move" in run_twinfer("gateway", "--config", gateway.config_file, check=False).stderr
    output = run_twinfer("spool", "move", "--config", gateway.config_file).stdout
    assert "moved 7 requests, of which 2 are pending and 3 have an undelivered report" in output
    shutil.rmtree(gateway.data_directory)


@pytest.mark.parametrize("is_moved", [False, True])
def test_spool_of_format_1_keeps_everything(run_twinfer, start_cluster, request, tmp_path, is_moved):
    old_requests = parse_json_lines((DATA_DIRECTORY / "requests.jsonl").read_text())
    uploads = [DATA_DIRECTORY / f"upload{index}.png" for index in range(2)]
    pending_scans = [uploads[1], write_dataset(create_old_scan(3), tmp_path / "pending.dcm")]
    references = compute_references(run_twinfer, MODEL, pending_scans)
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        version = gateway.cluster.publish_model(shutil.copy(MODEL, tmp_path))
        gateway.wait_for_result(gateway.submit_scan(uploads[0], f"?version={version}").json["request_id"])
        gateway.cluster.kill_node("gateway0")
        install_old_spool(gateway)
        set_pending_acceptance_time_to_now(gateway)
        if is_moved:
            move_spool(run_twinfer, gateway, request.getfixturevalue("replicated_postgres").create_database())
        gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES
        gateway.cluster.restart_node("gateway0")

        outcomes = [gateway.wait_for_result(old_request["request_id"]) for old_request in old_requests]
        assert [old_request["status"] for old_request in old_requests] == [
            *["succeeded"] * 4,
            "failed",
            *["pending"] * 2,
        ]
        assert all(outcome.items() >= old.items() for outcome, old in zip(outcomes[:5], old_requests, strict=False))
        assert [select_result(outcome) for outcome in outcomes[5:]] == [references[scan] for scan in pending_scans]
        assert outcomes[5]["priority"] == "backfill"
        assert gateway.submit_scan(uploads[0], key="succeeded").json == outcomes[0]
        assert gateway.submit_scan(uploads[1], "?priority=backfill", key="pending").json == outcomes[5]
        assert gateway.submit_scan(uploads[1], key="succeeded").status == 409

        search = gateway.run_requests_command("explain", "--patient-id", "UNDELIVERED")
        assert "found 1 requests" in search.stdout
        assert "requests of an earlier release" in search.stderr
        gateway.run_requests_command("erase", "--request-id", outcomes[0]["request_id"])
        assert gateway.send_request(f"/v1/requests/{outcomes[0]['request_id']}").status == 404

        gateway.store_scans([create_old_scan(2, "CORRECT"), create_old_scan(3)])
        wait_until(lambda: any(report.PatientID == "CORRECT" for report in gateway.pacs.offered_reports))
        gateway.pacs.select_status = lambda _: SUCCESS
        (request_id,) = wait_for_deferrals(gateway, 1)  # Format 1 has no input to compare the correction with.
        gateway.send_request(f"/v1/reports/{request_id}/drop", method="POST")
        wait_until(lambda: len(gateway.pacs.stored_reports) >= 3)
        assert sorted(report.PatientID for report in gateway.pacs.stored_reports) == [
            "CORRECT",
            "PENDING",
            "UNDELIVERED",
        ]
        assert_only_stored_results_are_unchecked(gateway, outcomes[:4], outcomes[5:])
        assert not {"is_out_of_range", "notice"} & set(outcomes[4])
        for path in gateway.data_directory.glob("spool.*"):
            assert b"UNDELIVERED" not in path.read_bytes()


@pytest.fixture
def stopped_gateway(run_twinfer, start_cluster, tmp_path):
    """With the spool of format 1, and a PACS that refuses reports."""
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, model=shutil.copy(MODEL, tmp_path)) as gateway:
        gateway.submit_scan(DATA_DIRECTORY / "upload0.png")
        gateway.cluster.kill_node("gateway0")
        install_old_spool(gateway)
        refuse_all_reports(gateway)
        yield gateway


def test_restored_spool_of_format_1_holds_its_reports(stopped_gateway):
    set_pending_acceptance_time_to_now(stopped_gateway)
    (stopped_gateway.data_directory / "spool.watermark").write_text("1 1\n")
    stopped_gateway.cluster.restart_node("gateway0")
    assert deliver_reports(stopped_gateway) == []
    assert list_hold_causes(stopped_gateway) == ["restored_spool"] * 3


def test_old_spool_of_format_1_sends_only_the_reports_that_the_pacs_confirms(stopped_gateway):
    update_old_requests(stopped_gateway, "acceptance_time_us = 1, end_time_us = sign(end_time_us)")
    stopped_gateway.pacs.index.add_instances(create_old_scan(2, "CORRECT"))
    stopped_gateway.cluster.restart_node("gateway0")
    assert deliver_reports(stopped_gateway, deferred_count=1) == ["PENDING", "UNDELIVERED"]


def test_restored_spool_of_format_1_repeats_the_erasures_of_the_access_log(stopped_gateway, tmp_path):
    gateway = stopped_gateway
    gateway.config_file.write_text(f"access_log_file = '{tmp_path}/access.log'\n{gateway.config_file.read_text()}")
    update_old_requests(gateway, "acceptance_time_us = 1, end_time_us = sign(end_time_us)")
    backup_directory = shutil.copytree(gateway.data_directory, tmp_path / "backup")
    gateway.cluster.restart_node("gateway0")
    request_id = gateway.send_request("/v1/reports").json["reports"][0]["request_id"]
    gateway.run_requests_command("erase", "--request-id", request_id)
    gateway.cluster.kill_node("gateway0")
    shutil.rmtree(gateway.data_directory)
    backup_directory.rename(gateway.data_directory)
    gateway.tombstone_file.unlink()
    gateway.cluster.restart_node("gateway0")
    assert gateway.send_request(f"/v1/requests/{request_id}").status == 404


def test_other_input_under_a_converted_instance_neither_erases_nor_delivers_its_report(stopped_gateway):
    gateway = stopped_gateway
    set_pending_acceptance_time_to_now(gateway)
    gateway.cluster.restart_node("gateway0")
    gateway.store_scans(
        create_scan(9, PatientID="OTHER", SOPInstanceUID=create_old_scan(index).SOPInstanceUID) for index in (1, 3)
    )
    assert deliver_reports(gateway, deferred_count=2) == ["INCORRECT", "OTHER"]


def test_conversion_holds_a_report_that_a_later_request_may_correct(stopped_gateway):
    gateway = stopped_gateway
    set_pending_acceptance_time_to_now(gateway)
    with contextlib.closing(sqlite3.connect(gateway.data_directory / "spool.sqlite")) as spool, spool:
        for request_id, context in spool.execute("SELECT * FROM delivery_contexts").fetchall():
            parameters = (context.replace(b"2.25.33", b"2.25.32"), request_id)
            spool.execute("UPDATE delivery_contexts SET context = ? WHERE request_id = ?", parameters)
    correction = create_old_scan(3)
    correction.SOPInstanceUID = "2.25.32"
    gateway.pacs.index.add_instances(correction)
    gateway.cluster.restart_node("gateway0")
    assert deliver_reports(gateway) == ["PENDING", "UNDELIVERED"]
    assert list_hold_causes(gateway) == ["possible_correction"]


def test_correction_and_erasure_name_a_report_that_format_1_has_delivered(stopped_gateway):
    gateway, correction = stopped_gateway, create_old_scan(0)
    correction.PixelData = create_scan(9).PixelData
    gateway.cluster.restart_node("gateway0")
    gateway.store_scans([correction])
    assert "DELIVERED" in deliver_reports(gateway)
    (report,) = gateway.pacs.find_reports(correction)
    assert len(report.get("PredecessorDocumentsSequence", [])) == 1
    erasure = json.loads(gateway.run_requests_command("erase", "--patient-id", "DELIVERED", "--json").stdout)
    assert [request["report"]["may_be_in_pacs"] for request in erasure["requests"]] == [True, True]


@pytest.mark.parametrize("is_conversion_begun", [False, True])
def test_damaged_spool_of_format_1_is_left_unchanged_and_can_be_recovered(stopped_gateway, is_conversion_begun):
    gateway, path = stopped_gateway, stopped_gateway.data_directory / "spool.sqlite"

    def find_root_page(name):
        with contextlib.closing(sqlite3.connect(path)) as spool:
            return spool.execute("SELECT max(rootpage) FROM sqlite_schema WHERE name = ?", (name,)).fetchone()[0]

    if is_conversion_begun:
        assert any(find_root_page("spool") for _ in iterate_interruptions(gateway, "mark-restored"))
    assert bool(find_root_page("format1_requests")) == is_conversion_begun
    fragment_count_offset = (find_root_page("requests_by_end_time") - 1) * 4096 + 7
    contents = bytearray(path.read_bytes())
    contents[fragment_count_offset] ^= 1
    path.write_bytes(contents)
    assert "twinfer spool recover" in read_start_error(gateway)
    assert path.read_bytes() == contents

    summary = "recovered 7 requests, of which 2 are pending and 3 have an undelivered report"
    # Nothing counts the rows that await their conversion, so the command cannot rule out a loss.
    assert kill_at_each_sync(gateway, "recover") == (int(is_conversion_begun), summary)
    check_old_requests(gateway)


def test_conversion_can_be_killed_at_each_sync(stopped_gateway):
    assert kill_at_each_sync(stopped_gateway, "mark-restored") == (0, "3 reports are held")
    check_old_requests(stopped_gateway)


def test_killed_conversion_can_be_repeated_after_a_correction_and_an_erasure(stopped_gateway):
    gateway = stopped_gateway
    old_ids = {old["request_id"] for old in parse_json_lines((DATA_DIRECTORY / "requests.jsonl").read_text())}
    for _ in iterate_distinct_interruptions(gateway, "mark-restored"):
        gateway.cluster.restart_node("gateway0")
        gateway.store_scans([create_old_scan(3, "CORRECT")])
        erasure = json.loads(gateway.run_requests_command("erase", "--patient-id", "UNDELIVERED", "--json").stdout)
        gateway.cluster.kill_node("gateway0")
        run_spool_command(gateway, "mark-restored")
        gateway.cluster.restart_node("gateway0")
        missing_ids = {old_id for old_id in old_ids if gateway.send_request(f"/v1/requests/{old_id}").status == 404}
        assert missing_ids == {erasure["requests"][0]["request_id"]}
        gateway.send_request("/v1/reports/release", method="POST")
        assert deliver_reports(gateway) == ["CORRECT", "INCORRECT"]
        gateway.cluster.kill_node("gateway0")
        refuse_all_reports(gateway)
        gateway.pacs.stored_reports.clear()


def check_old_requests(gateway):
    gateway.cluster.restart_node("gateway0")
    for old_request in parse_json_lines((DATA_DIRECTORY / "requests.jsonl").read_text()):
        expected = {"status": "succeeded"} if old_request["status"] == "pending" else old_request
        assert gateway.wait_for_result(old_request["request_id"]).items() >= expected.items()
    gateway.send_request("/v1/reports/release", method="POST")
    assert deliver_reports(gateway) == ["INCORRECT", "PENDING", "UNDELIVERED"]
