"""`twinfer spool move` of gateway0's SQLite spool, into a database that gateway1 uses."""

import itertools
import json
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until
from harness.dicom_files import encode_dataset
from harness.postgres import query_database
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, ReportingGateway, create_scan, start_reporting_gateway
from small_models import compile_linear_model, write_scans
from spool_operations import (
    create_rejection_note,
    deliver_reports,
    end_restore,
    iterate_interruptions,
    list_hold_causes,
    read_start_error,
    refuse_all_reports,
    run_spool_command,
    run_until_sync,
    set_database_url,
    store_scan,
)
from test_gateway_resends import change_scan, take_snapshot
from test_spool_disk import run_unready_gateway
from test_spool_restore import restore_spool

BATCH_SIZE = 64


@pytest.fixture
def gateways(run_twinfer, start_cluster, replicated_postgres, tmp_path):
    def start_two_gateways(**flags):
        return start_cluster(**flags | {"gateways": 2})

    with start_reporting_gateway(run_twinfer, start_two_gateways, tmp_path) as moving:
        refuse_all_reports(moving)
        moving.scans = sorted(write_scans(tmp_path / "uploads", 2).iterdir())
        shared = ReportingGateway(moving.cluster, moving.pacs, "gateway1")
        shared.database_url = replicated_postgres.create_database()
        moving.cluster.kill_node("gateway1")
        shutil.rmtree(shared.data_directory)
        set_database_url(shared, shared.database_url)
        moving.cluster.restart_node("gateway1")
        yield moving, shared


def test_move_sends_no_report_of_an_image_that_the_database_has_in_another_version(gateways):
    moving, shared = gateways
    wrong, lateral, copied, plain, redrawn = (
        create_scan(index, PatientID=name)
        for index, name in enumerate(["WRONG", "LATERAL", "COPIED", "PLAIN", "REDRAWN"])
    )
    correction = change_scan(wrong, PatientID="RIGHT")
    moving.store_scans([wrong, lateral, copied, plain, redrawn])
    moving.cluster.kill_node("gateway0")
    redrawn = change_scan(redrawn, PixelData=plain.PixelData)
    assert [store_scan(shared, scan) for scan in (correction, copied, redrawn)] == [200] * 3
    store_scan(shared, change_scan(lateral, PatientID="OTHER", ViewPosition="LL"))
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving, deferred_count=2) == ["COPIED", "PLAIN", "RIGHT"]
    assert list_hold_causes(moving) == ["possible_correction"] * 2
    moving.store_scans([redrawn])
    assert deliver_reports(moving, deferred_count=2) == ["COPIED", "PLAIN", "REDRAWN", "RIGHT"]
    assert list_hold_causes(moving) == []


def test_move_sends_no_report_that_a_note_or_any_refused_image_in_the_database_concerns(gateways):
    moving, shared = gateways
    rejected, transferred, lateral, plain = (
        create_scan(index, PatientID=name) for index, name in enumerate(["REJECTED", "TRANSFERRED", "LATERAL", "PLAIN"])
    )
    moving.store_scans([rejected, transferred, lateral, plain])
    moving.cluster.kill_node("gateway0")
    store_scan(shared, create_rejection_note(rejected))
    correction = encode_dataset(change_scan(transferred, PatientID="RIGHT", StudyInstanceUID="2.25.1"))
    path = f"/dicomweb/studies/{transferred.StudyInstanceUID}"
    assert shared.send_request(path, correction, {"Content-Type": "application/dicom"}).status == 409
    for instance_uid in (lateral.SOPInstanceUID, "2.25.2"):
        store_scan(shared, change_scan(lateral, PatientID="OTHER", ViewPosition="LL", SOPInstanceUID=instance_uid))
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving, deferred_count=2) == ["PLAIN"]
    assert list_hold_causes(moving) == ["possible_correction"]


@pytest.mark.parametrize("patient_ids", [("WRONG", "RIGHT"), ("RIGHT", "WRONG")])
def test_move_sends_no_report_whose_image_another_model_got_in_a_corrected_version(
    gateways, run_twinfer, tmp_path, patient_ids
):
    moving, shared = gateways
    shared.cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "other"))
    shared.cluster.kill_node("gateway1")
    shared.config_file.write_text(shared.config_file.read_text().replace("[dicom]\n", "[dicom]\nmodels = ['other']\n"))
    shared.cluster.restart_node("gateway1")
    moved = create_scan(PatientID=patient_ids[0], AcquisitionTime="")
    moving.store_scans([moved, copied := create_scan(1, PatientID="COPIED")])
    moving.cluster.kill_node("gateway0")
    assert [store_scan(shared, scan) for scan in (change_scan(moved, PatientID=patient_ids[1]), copied)] == [200, 200]
    moving.pacs.index.add_instances(change_scan(moved, PatientID="RIGHT"))
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving, deferred_count=1) == ["COPIED", "RIGHT"]


@pytest.mark.parametrize("is_mirrored", [False, True])
def test_move_sends_no_report_whose_image_the_database_has_delivered_under_new_uids_and_another_patient(
    gateways, is_mirrored
):
    moving, shared = gateways
    acquisition = {"AcquisitionDate": "20270101", "AcquisitionTime": "101112"}
    scans = [create_scan(seed, PatientID=name, **acquisition) for seed, name in enumerate(["WRONG", "OTHER"])]
    moving.store_scans(scans)
    moving.cluster.kill_node("gateway0")
    moving.pacs.select_status = lambda _: SUCCESS
    correction = create_scan(0, PatientID="RIGHT", **acquisition)
    if is_mirrored:
        correction.PixelData = correction.pixel_array[:, ::-1].tobytes()
    moving.pacs.index.replace_instance(scans[0], correction)
    assert store_scan(shared, correction) == 200
    moving.pacs.wait_for_report(correction)
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving, deferred_count=1) == ["OTHER", "RIGHT"]


@pytest.mark.parametrize("is_correction_moved", [False, True])
def test_move_sends_no_report_of_a_corrected_copy_behind_many_images_with_its_acquisition_time(
    gateways, is_correction_moved
):
    moving, shared = gateways
    acquisition = {"AcquisitionDate": "20270101", "AcquisitionTime": "101112"}
    correction = create_scan(0, PatientID="RIGHT", **acquisition)
    correction.PixelData = correction.pixel_array[:, ::-1].tobytes()
    moving.pacs.select_status = lambda report: OUT_OF_RESOURCES if report.PatientID == "WRONG" else SUCCESS
    first, second = reversed(gateways) if is_correction_moved else gateways
    wrong = create_scan(0, PatientID="WRONG", **acquisition)
    assert store_scan(first, wrong) == store_scan(second, correction) == 200
    moving.pacs.index.replace_instance(wrong, correction)
    moving.pacs.wait_for_report(correction)
    wait_until(lambda: not second.send_request("/v1/reports").json["reports"])
    for seed in range(1, 18):
        assert store_scan(shared, create_scan(seed, PatientID="OTHER", **acquisition)) == 200
    moving.cluster.kill_node("gateway0")
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving, deferred_count=1) == ["OTHER", "RIGHT"]


def test_move_sends_no_report_whose_copy_with_new_uids_has_another_version(gateways, run_twinfer, tmp_path):
    moving, shared = gateways
    moving.store_scans([wrong := create_scan(PatientID="WRONG")])
    moving.cluster.kill_node("gateway0")
    model = compile_linear_model(run_twinfer, tmp_path, "chest", seed=1, flags=["--crop-fraction", "0.75"])
    version = moving.cluster.publish_model(model)
    wait_until(lambda: version.encode() in shared.send_request("/v2/models/chest").body)
    assert store_scan(shared, create_scan(PatientID="RIGHT", AcquisitionDateTime=wrong.AcquisitionDateTime)) == 200
    set_database_url(moving, shared.database_url)
    moving.pacs.index.remove_instances(wrong)
    run_spool_command(moving, "move")
    assert deliver_reports(shared, deferred_count=1) == ["RIGHT"]


def test_moved_notes_and_final_refusals_hold_the_reports_of_the_database(gateways):
    moving, shared = gateways
    rejected, lateral, repeated = (
        create_scan(index, PatientID=name) for index, name in enumerate(["REJECTED", "LATERAL", "REPEATED"])
    )
    assert [store_scan(shared, scan) for scan in (rejected, lateral, repeated)] == [200] * 3
    store_scan(moving, create_rejection_note(rejected))
    store_scan(moving, change_scan(lateral, ViewPosition="LL"))
    moving.cluster.kill_node("gateway0")
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving) == ["REPEATED"]
    assert list_hold_causes(moving) == ["possible_correction"] * 2


def test_temporary_refusal_of_an_unchanged_image_holds_no_moved_report(gateways):
    moving, shared = gateways
    shared.cluster.kill_node("gateway1")
    shared.config_file.write_text(f"{shared.config_file.read_text()}\n[pinned_versions]\nchest = '{'0' * 32}'\n")
    shared.cluster.restart_node("gateway1")
    scan = create_scan(PatientID="REPEATED")
    assert store_scan(shared, scan) != 200
    moving.store_scans([scan])
    moving.cluster.kill_node("gateway0")
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving) == ["REPEATED"]


def test_snapshot_that_only_another_gateway_could_recognise_sends_no_corrected_report(gateways):
    other, shared = gateways
    other.cluster.stop_nodes(["gateway0", "gateway1"], signal.SIGKILL)
    shutil.rmtree(other.data_directory)
    set_database_url(other, shared.database_url)
    # Another certificate of gateway0's hospital.
    shared.config_file.write_text(shared.config_file.read_text().replace("gateway1", "hospital0"))
    other.cluster.restart_node("gateway1")
    scan = create_scan(PatientID="WRONG")
    assert store_scan(shared, scan) == 200
    other.cluster.kill_node("gateway1")
    other.cluster.database_url = shared.database_url
    restore_snapshot = take_snapshot(shared)
    other.cluster.restart_node("gateway1")
    assert store_scan(shared, change_scan(scan, PatientID="RIGHT")) == 200
    other.cluster.kill_node("gateway1")
    restore_snapshot(includes_watermark=True)
    other.cluster.restart_node("gateway0")
    assert "WRONG" not in deliver_reports(other, deferred_count=1)


def test_recovery_and_move_keep_the_exclusions(gateways):
    moving, shared = gateways
    for _ in range(2):
        store_scan(moving, create_scan(PatientID="LATERAL", ViewPosition="LL", StudyInstanceUID="2.25.1"))
    arguments = ("find", "--patient-id", "LATERAL", "--json")
    (exclusion,) = json.loads(moving.run_requests_command(*arguments).stdout)["exclusions"]
    moving.cluster.kill_node("gateway0")
    run_spool_command(moving, "recover")
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    assert json.loads(shared.run_requests_command(*arguments, check=False).stdout)["exclusions"] == [exclusion]


def test_clones_of_a_spool_move_into_one_database_and_revive_no_erased_request(gateways):
    moving, shared = gateways
    moving.store_scans([create_scan(PatientID="COMMON"), create_scan(PatientID="ERASED")])
    store_scan(moving, create_scan(PatientID="ERASED", ViewPosition="LL"))
    moving.cluster.kill_node("gateway0")
    image_directory = shutil.copytree(moving.data_directory, moving.data_directory.with_name("image"))
    for patient_id in ("FIRST", "SECOND"):
        shutil.rmtree(moving.data_directory)
        shutil.copytree(image_directory, moving.data_directory)
        moving.cluster.restart_node("gateway0")
        moving.store_scans([create_scan(PatientID=patient_id)])
        moving.cluster.kill_node("gateway0")
        sqlite_text = set_database_url(moving, shared.database_url)
        run_spool_command(moving, "move")
        moving.config_file.write_text(sqlite_text)
        erasure = shared.run_requests_command("erase", "--patient-id", "ERASED", check=False)
        assert erasure.returncode == (0 if patient_id == "FIRST" else 1)
    set_database_url(moving, shared.database_url)
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving) == ["FIRST", "SECOND"]
    assert len(list_hold_causes(moving)) == 1


def test_backup_from_before_a_move_is_recognised_beside_the_watermark_of_the_database(gateways):
    moving, shared = gateways
    moving.store_scans([wrong := create_scan(PatientID="WRONG")])
    moving.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
    backup = (spool_file := moving.data_directory / "spool.sqlite").read_bytes()
    sqlite_text = set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert list_hold_causes(moving) == []
    moving.store_scans([change_scan(wrong, PatientID="RIGHT")])
    moving.cluster.kill_node("gateway0")
    spool_file.write_bytes(backup)
    moving.config_file.write_text(sqlite_text)
    moving.cluster.restart_node("gateway0")
    assert "WRONG" not in deliver_reports(moving)


def test_other_gateway_delivers_no_withdrawn_report_of_a_moved_snapshot(gateways):
    moving, shared = gateways
    moving.store_scans([wrong := create_scan(PatientID="WRONG")])
    moving.cluster.kill_node("gateway0")
    moving.cluster.database_url = None
    restore_snapshot = take_snapshot(moving)
    moving.cluster.restart_node("gateway0")
    moving.store_scans([change_scan(wrong, PatientID="RIGHT")])
    moving.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    assert deliver_reports(shared) == []
    assert list_hold_causes(shared) == ["possible_correction"]
    moving.cluster.restart_node("gateway0")
    moving.store_scans([create_scan(1, PatientID="LIVE")])
    assert deliver_reports(moving) == ["LIVE"]


@pytest.mark.parametrize("is_backup", [False, True])
def test_move_of_an_old_copy_holds_another_gateways_reports_only_during_a_declared_restore(
    gateways, tmp_path, is_backup
):
    moving, shared = gateways
    moving.store_scans([create_scan(1, PatientID="COPIED")])
    moving.cluster.kill_node("gateway0")
    shutil.copytree(moving.data_directory.rename(tmp_path / "old_disk"), moving.data_directory)
    if is_backup:
        run_spool_command(moving, "mark-restored")
    set_database_url(moving, shared.database_url)
    assert store_scan(shared, create_scan(2, PatientID="BEFORE")) == 200
    run_spool_command(moving, "move")
    assert store_scan(shared, create_scan(3, PatientID="AFTER")) == 200
    end_restore(shared, int(is_backup))  # The backup's senders may replay their history to any gateway.
    assert list_hold_causes(shared) == ["restored_spool"]
    assert deliver_reports(shared) == ["AFTER", "BEFORE"]
    shared.send_request("/v1/reports/release", method="POST")
    assert deliver_reports(shared) == ["AFTER", "BEFORE", "COPIED"]


def interrupt_move(moving, shared):
    """After its first batch. Returns the text of the gateway's file for SQLite."""
    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(lambda _: moving.submit_scan(moving.scans[0]).status, range(BATCH_SIZE))) == {202}
    last_id = moving.submit_scan(moving.scans[0]).json["request_id"]
    moving.cluster.kill_node("gateway0")
    sqlite_text = set_database_url(moving, shared.database_url)
    query_database(shared.database_url, f"ALTER TABLE requests ADD CONSTRAINT fault CHECK (id <> '\\x{last_id}')")
    assert next(number for number in itertools.count(1) if not run_until_sync(moving, "move", number)) > 1
    assert "fault" in run_spool_command(moving, "move", check=False).stderr
    query_database(shared.database_url, "ALTER TABLE requests DROP CONSTRAINT fault")
    return sqlite_text


def test_repeated_move_keeps_the_corrections_and_erasures_since_its_interruption(gateways):
    moving, shared = gateways
    scans = [create_scan(index, PatientID=name) for index, name in enumerate(["WRONG", "ERASED", "CANCELLED", "KEPT"])]
    moving.store_scans(scans)
    interrupt_move(moving, shared)
    assert store_scan(shared, change_scan(scans[0], PatientID="RIGHT")) == 200
    shared.run_requests_command("erase", "--patient-id", "ERASED")
    shared.run_requests_command("cancel", "--patient-id", "CANCELLED")
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert moving.run_requests_command("find", "--patient-id", "ERASED", check=False).returncode == 1
    assert query_database(shared.database_url, "SELECT count(*) FROM requests") == str(BATCH_SIZE + 1 + len(scans))
    assert deliver_reports(moving) == ["KEPT", "RIGHT"]


def test_partly_moved_spool_serves_only_as_a_restored_copy_that_cannot_join_its_outdated_rows(gateways):
    moving, shared = gateways
    moving.store_scans([create_scan()])
    moving.config_file.write_text(interrupt_move(moving, shared))
    assert "twinfer spool move" in read_start_error(moving)
    run_spool_command(moving, "mark-restored")
    moving.cluster.restart_node("gateway0")
    assert list_hold_causes(moving) == ["restored_spool"]
    moving.cluster.kill_node("gateway0")
    sqlite_text = set_database_url(moving, shared.database_url)
    assert "abandoned move" in run_spool_command(moving, "move", check=False).stderr
    moving.config_file.write_text(sqlite_text)
    moving.cluster.restart_node("gateway0")


def test_move_names_the_path_for_the_sqlite_key_and_keeps_equal_idempotency_keys(gateways, tmp_path):
    moving, shared = gateways
    keys = [f"key{index}" for index in range(4)]
    request_ids = [
        gateway.submit_scan(scan, key=key).json["request_id"]
        for gateway, scan in zip(gateways, moving.scans, strict=True)
        for key in keys
    ]
    moving.cluster.kill_node("gateway0")
    key_file = moving.data_directory / "spool.key"
    own_key_file = key_file.rename(tmp_path / "own.key")
    set_database_url(moving, shared.database_url)
    assert f"copy the SQLite spool's key to {key_file}" in run_spool_command(moving, "move", check=False).stderr
    shutil.copy(own_key_file, key_file)
    run_spool_command(moving, "move")
    assert [
        shared.submit_scan(scan, key=key).json.get("request_id") for scan in moving.scans for key in keys
    ] == request_ids


@pytest.mark.parametrize(("column", "byte_index"), [("id", 5), ("number", 16)])
def test_move_refuses_a_row_that_differs_from_its_indexes_until_the_spool_is_recovered(gateways, column, byte_index):
    moving, shared = gateways
    request_ids = [moving.submit_scan(moving.scans[0]).json["request_id"] for _ in range(BATCH_SIZE + 1)]
    (version,) = {moving.wait_for_result(request_id)["model_version"] for request_id in request_ids}
    moving.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
    path, damaged_id = moving.data_directory / "spool.sqlite", request_ids[BATCH_SIZE - 1]
    contents = bytearray(path.read_bytes())
    # Only the table has the columns id, number and version_id side by side.
    row_pattern = b"(?s)%b..?%b" % (re.escape(bytes.fromhex(damaged_id)), re.escape(bytes.fromhex(version)))
    for offset in [match.start() for match in re.finditer(row_pattern, contents)]:
        contents[offset + byte_index] ^= 0x40
    path.write_bytes(contents)
    set_database_url(moving, shared.database_url)
    assert "twinfer spool recover" in run_spool_command(moving, "move", check=False).stderr
    assert query_database(shared.database_url, "SELECT count(*) FROM requests") == "0"
    assert (damaged_id in run_spool_command(moving, "recover", check=False).stdout) == (column == "id")
    run_spool_command(moving, "move", check=False)
    statuses = [shared.send_request(f"/v1/requests/{request_id}").status for request_id in request_ids]
    assert statuses == [200] * (BATCH_SIZE - 1) + [500 if column == "id" else 200, 200]


def test_move_that_is_killed_at_any_sync_and_repeated_holds_no_new_report(gateways):
    moving, shared = gateways
    moving.store_scans([create_scan(PatientID="MOVED")])
    moving.cluster.kill_node("gateway0")
    set_database_url(moving, shared.database_url)
    for index, _ in enumerate(iterate_interruptions(moving, "move")):
        repetition = run_spool_command(moving, "move", check=False)
        assert repetition.returncode == 0 or "has already ended" in repetition.stderr
        assert store_scan(shared, create_scan(index + 1, PatientID="LIVE")) == 200
        assert "possible_replay" not in list_hold_causes(shared)
    assert index > 0


def test_moved_backup_keeps_the_failure_of_its_pending_request(gateways):
    moving, shared = gateways
    moving.config_file.write_text(f"backfill_timeout_s = 5\n{moving.config_file.read_text()}")
    moving.cluster.kill_node("gateway0")
    moving.cluster.restart_node("gateway0")
    moving.wait_for_result(moving.submit_scan(moving.scans[0]).json["request_id"])
    moving.cluster.kill_node("pair0-party0")
    request_id = moving.submit_scan(moving.scans[0], "?priority=backfill").json["request_id"]
    moving.cluster.kill_node("gateway0")
    moving.cluster.database_url = None
    restore_snapshot = take_snapshot(moving)
    with run_unready_gateway(moving):
        assert moving.wait_for_result(request_id)["status"] == "failed"
    moving.cluster.restart_node("pair0-party0")
    shared.wait_for_result(shared.submit_scan(moving.scans[0]).json["request_id"])
    restore_snapshot(includes_watermark=True)
    run_spool_command(moving, "mark-restored")
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    assert shared.wait_for_result(request_id)["status"] == "failed"


def test_move_applies_the_copy_of_the_tombstone_file(gateways, tmp_path, monkeypatch):
    moving, shared = gateways
    (cache_directory := tmp_path / "cache").mkdir()
    with monkeypatch.context() as patch:  # Only the service has that variable.
        patch.setenv("CACHE_DIRECTORY", str(cache_directory))
        moving.cluster.kill_node("gateway0")
        moving.cluster.restart_node("gateway0")
        moving.store_scans([create_scan(PatientID="ERASED"), create_scan(1, PatientID="KEPT")])
        moving.cluster.kill_node("gateway0")
        moving.cluster.database_url = None
        restore_snapshot, contents = take_snapshot(moving), moving.tombstone_file.read_bytes()
        moving.cluster.restart_node("gateway0")
        moving.run_requests_command("erase", "--patient-id", "ERASED")
        moving.cluster.kill_node("gateway0")
    restore_snapshot(includes_watermark=True)
    moving.tombstone_file.write_bytes(contents)
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    responses = [
        shared.send_request("/v1/requests/find", json.dumps({"patient_id": name})) for name in ("ERASED", "KEPT")
    ]
    assert [response.json["request_count"] for response in responses] == [0, 1]


def test_moved_original_stays_earlier_than_its_corrected_copy(gateways):
    moving, shared = gateways
    original = create_scan(PatientID="WRONG", AcquisitionDateTime="20240301101533")
    uids = {f"{level}InstanceUID": f"2.25.{index}" for index, level in enumerate(["Study", "Series", "SOP"], 1)}
    moving.store_scans([original])
    moving.cluster.kill_node("gateway0")
    shared.store_scans([change_scan(original, PatientID="RIGHT", **uids)])
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    assert deliver_reports(moving, deferred_count=1, cause_pattern="exposure under another patient") == ["RIGHT"]


class RevivedPatientError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=RevivedPatientError, reason="a selection applies only to its own spool")
def test_erasure_after_a_move_covers_an_expired_request_of_an_earlier_backup(gateways):
    moving, shared = gateways
    moving.store_scans([create_scan(PatientID="ERASED")])
    deliver_reports(moving)
    moving.cluster.kill_node("gateway0")
    backup_directory = shutil.copytree(moving.data_directory, moving.data_directory.with_name("backup"))
    configuration = moving.config_file.read_text()
    moving.config_file.write_text(f"result_retention_hours = 0.0001\n{configuration}")
    moving.cluster.restart_node("gateway0")
    wait_until(lambda: not moving.send_request("/v1/status").json["recent_requests"], 120)
    moving.cluster.kill_node("gateway0")
    moving.config_file.write_text(configuration)
    set_database_url(moving, shared.database_url)
    run_spool_command(moving, "move")
    moving.cluster.restart_node("gateway0")
    selector = json.dumps({"patient_id": "ERASED"})
    assert moving.send_request("/v1/requests/erase", selector).status == 200
    moving.config_file.write_text(configuration)
    restore_spool(moving, backup_directory)
    if moving.send_request("/v1/requests/find", selector).json["request_count"] > 0:
        raise RevivedPatientError
