"""Resent, corrected and retried DICOM instances, on each kind of spool."""

import contextlib
import copy
import json
import signal
import sqlite3
import subprocess

import pytest
from conftest import edit_file, wait_until
from harness.dicom_files import write_dataset
from harness.dicom_peers import parse_content
from harness.postgres import query_database, start_postgres
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan, start_reporting_gateway
from pydicom import uid
from spool_operations import end_restore, wait_for_deferrals

INELIGIBLE, UNREADABLE = 0xB006, 0xC000


@pytest.fixture
def start_gateway(run_twinfer, start_cluster_on_each_spool, tmp_path):
    return lambda *settings: start_reporting_gateway(run_twinfer, start_cluster_on_each_spool, tmp_path, settings)


def change_scan(scan, **attributes):
    changed_scan = copy.deepcopy(scan)
    changed_scan.update(attributes)
    return changed_scan


def collect_reports(gateway, min_count):
    """Returns the reports that have arrived since the last call, once a later scan's report has followed them."""
    wait_until(lambda: len(gateway.pacs.stored_reports) >= min_count, 60)
    marker = create_scan(PatientID="MARKER")
    gateway.store_scans([marker])
    gateway.pacs.wait_for_report(marker)
    wait_until(lambda: gateway.get_metric("undelivered_result_count") == 0)
    reports = [report for report in gateway.pacs.stored_reports if report.PatientID != "MARKER"]
    gateway.pacs.stored_reports.clear()
    return reports


def test_each_correction_gets_a_new_report_and_an_equal_resend_gets_none(run_twinfer, start_gateway, tmp_path):
    scan = create_scan(PatientID="A")
    corrections = [
        {},
        {"PixelData": create_scan(seed=1).PixelData},
        {"PatientName": "Corrected^Name"},
        {"PatientBirthDate": "19610203"},
        {"AccessionNumber": "ORDER2"},
        {"PatientID": "B"},
        {"PatientID": "A"},
        {"IssuerOfPatientID": "CLINIC"},
        {"StudyInstanceUID": uid.generate_uid()},
    ]
    report_uids = set()
    with start_gateway() as gateway:
        for correction in corrections:
            scan = change_scan(scan, **correction)
            gateway.store_scans([scan, scan, change_scan(scan, StationName="NOT REPORTED")])
            (report,) = collect_reports(gateway, 1)
            assert all(report[keyword].value == scan[keyword].value for keyword in correction.keys() - {"PixelData"})
            path = write_dataset(scan, tmp_path / "scan.dcm")
            reference = json.loads(run_twinfer("reference", tmp_path / "chest-0.twm", path, "--json").stdout)
            assert parse_content(report)["scores"] == reference["scores"]
            report_uids.add(report.SOPInstanceUID)
    assert len(report_uids) == len(corrections)


def test_correction_withdraws_an_undelivered_report_and_another_scan_does_not(start_gateway):
    moved, first = create_scan(PatientID="INCORRECT"), create_scan(PatientID="FIRST")
    unnamed = create_scan(PatientID="", PatientName="Unknown^One")
    other_pixels = create_scan(seed=1).PixelData
    with start_gateway() as gateway:
        gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES
        gateway.store_scans([moved, first, unnamed])
        wait_until(lambda: len({report.SOPInstanceUID for report in gateway.pacs.offered_reports}) == 3)
        gateway.store_scans(
            [
                change_scan(moved, PatientID="CORRECT", StudyInstanceUID=uid.generate_uid()),
                change_scan(first, PatientID="SECOND", PixelData=other_pixels),
                change_scan(unnamed, PatientName="Unknown^Two", PixelData=other_pixels),
            ]
        )
        wait_until(lambda: len({report.SOPInstanceUID for report in gateway.pacs.offered_reports}) == 6)
        gateway.pacs.select_status = lambda _: SUCCESS
        wait_until(lambda: len(gateway.pacs.stored_reports) == 3, 60)
        gateway.pacs.index.add_instances(moved, first, unnamed)  # The PACS has one image per UID.
        patients = sorted(report.PatientID or str(report.PatientName) for report in collect_reports(gateway, 5))
    assert patients == ["CORRECT", "FIRST", "SECOND", "Unknown^One", "Unknown^Two"]


def test_resend_retries_a_failed_scan_whose_outcome_stays(start_gateway):
    scan = create_scan()
    with start_gateway("live_timeout_s=1") as gateway:
        assert gateway.send_request("/v2/models/chest").status == 200
        gateway.cluster.kill_node("pair0-party1")
        gateway.store_scans([scan])
        assert parse_content(gateway.pacs.wait_for_report(scan))["scores"] == {}
        wait_until(lambda: not gateway.send_request("/v1/reports").json["reports"])
        gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        edit_file(gateway.config_file, r"live_timeout_s = .*", "")
        gateway.cluster.restart_nodes(["pair0-party1", "gateway0"])
        gateway.store_scans([scan])
        wait_until(lambda: len(gateway.pacs.stored_reports) == 2)
        requests = gateway.send_request("/v1/status").json["recent_requests"]
    assert [request["status"] for request in requests] == ["succeeded", "failed"]
    assert parse_content(gateway.pacs.stored_reports[1])["scores"] != {}


def list_held_images(gateway):
    reports = gateway.send_request("/v1/reports/held").json["reports"]
    return {report["sop_instance_uid"]: report for report in reports}


def refuse_reports(gateway, scans):
    gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES
    gateway.store_scans(scans)
    wait_until(lambda: len({report.SOPInstanceUID for report in gateway.pacs.offered_reports}) == len(scans))


def test_refused_correction_withdraws_or_holds_the_report_of_the_wrong_patient(start_gateway):
    truncated_pixels = create_scan().PixelData[:100]
    changes = {
        "LATERAL": (INELIGIBLE, {"ViewPosition": "LL"}),
        "NO_STUDY": (UNREADABLE, {"StudyInstanceUID": ""}),
        "TRUNCATED": (UNREADABLE, {"PixelData": truncated_pixels}),
        "MIRRORED": (INELIGIBLE, {"ViewPosition": "LL", "PatientOrientation": ["A", "H"]}),
        "ACCEPTED": (SUCCESS, {"PatientOrientation": ["R", "F"]}),
        "OTHER_SCAN": (INELIGIBLE, {"ViewPosition": "LL", "PixelData": create_scan(seed=1).PixelData}),
        "REDRAWN": (INELIGIBLE, {"PatientID": "REDRAWN", "ViewPosition": "LL", "PixelData": truncated_pixels}),
        "COPY": (UNREADABLE, {"PatientID": "COPY", "PixelData": truncated_pixels}),
    }
    scans = {patient_id: create_scan(PatientID=patient_id) for patient_id in changes}
    with start_gateway() as gateway:
        refuse_reports(gateway, scans.values())
        with gateway.open_association() as association:
            for patient_id, (status, attributes) in changes.items():
                correction = change_scan(scans[patient_id], **{"PatientID": "CORRECT"} | attributes)
                assert association.send_c_store(correction).Status == status, patient_id
        gateway.pacs.index.add_instances(
            *(scans[name] for name in ("LATERAL", "NO_STUDY", "OTHER_SCAN", "COPY", "REDRAWN"))
        )
        gateway.pacs.select_status = lambda _: SUCCESS
        for request_id in wait_for_deferrals(gateway, 3):  # TRUNCATED, MIRRORED and ACCEPTED
            assert gateway.send_request(f"/v1/reports/{request_id}/drop", method="POST").json == {"report_count": 1}
        assert sorted(report.PatientID for report in collect_reports(gateway, 3)) == ["COPY", "CORRECT", "OTHER_SCAN"]

        ((instance_uid, held),) = list_held_images(gateway).items()
        assert (instance_uid, held["cause"]) == (scans["REDRAWN"].SOPInstanceUID, "possible_correction")
        wait_until(lambda: gateway.get_metric("held_report_count") == 1)
        assert gateway.send_request(f"/v1/reports/{held['request_id']}/release", b"").json == {"report_count": 1}
        assert [report.PatientID for report in collect_reports(gateway, 1)] == ["REDRAWN"]
        wait_until(lambda: gateway.get_metric("held_report_count") == 0)


def take_snapshot(gateway):
    """Returns a function that rolls the spool back, and leaves the anchor's inode or the tables' OIDs as they are."""
    url = gateway.cluster.database_url
    files = {path: path.read_bytes() for path in gateway.data_directory.glob("spool.*") if path.suffix != ".anchor"}
    dump = url and subprocess.check_output(["pg_dump", "--data-only", url])

    def restore_snapshot(includes_watermark):
        for path, contents in files.items():
            if includes_watermark or path.suffix != ".watermark":
                path.write_bytes(contents)
        if url:
            tables = [line.split()[1] for line in dump.splitlines() if line.startswith(b"COPY ")]
            truncation = b"TRUNCATE " + b", ".join(tables) + b";"
            command = ["psql", "--no-psqlrc", "--quiet", "--single-transaction", "--set=ON_ERROR_STOP=1", url]
            subprocess.run(command, input=truncation + dump, stdout=subprocess.DEVNULL, check=True)

    return restore_snapshot


@pytest.mark.parametrize("evidence", ["watermark", "command", "none"])
def test_restored_spool_holds_a_report_that_a_correction_had_withdrawn(run_twinfer, start_gateway, evidence):
    moved, resent, released = (create_scan(PatientID=patient_id) for patient_id in ("INCORRECT", "RESENT", "RELEASED"))
    correction = change_scan(moved, PatientID="CORRECT")
    with start_gateway() as gateway:
        refuse_reports(gateway, [moved, resent, released])
        gateway.cluster.kill_node("gateway0")
        restore_snapshot = take_snapshot(gateway)
        gateway.cluster.restart_node("gateway0")
        gateway.store_scans([correction])
        wait_until(lambda: any(report.PatientID == "CORRECT" for report in gateway.pacs.offered_reports))
        watermark = gateway.data_directory / "spool.watermark"
        wait_until(lambda: int(watermark.read_text().split()[1]) == 8)  # Four acceptances and four outcomes.
        gateway.cluster.kill_node("gateway0")

        restore_snapshot(includes_watermark=evidence != "watermark")
        if evidence == "command":
            assert (
                run_twinfer("spool", "mark-restored", "--config", gateway.config_file).stdout == "3 reports are held\n"
            )
        gateway.pacs.select_status = lambda _: SUCCESS
        gateway.cluster.restart_node("gateway0")
        held_scans = [moved] if evidence == "none" else [moved, resent, released]
        wait_until(lambda: list_held_images(gateway))
        end_restore(gateway)
        reports = collect_reports(gateway, 3 - len(held_scans))
        assert len(reports) == 3 - len(held_scans)
        assert list_held_images(gateway).keys() == {scan.SOPInstanceUID for scan in held_scans}
        wait_until(lambda: gateway.get_metric("held_report_count") == len(held_scans))

        gateway.store_scans([correction, resent])
        released_count = gateway.send_request("/v1/reports/release", method="POST").json["report_count"]
        assert released_count == (0 if evidence == "none" else 1)
        reports += collect_reports(gateway, len(held_scans))
        assert sorted(report.PatientID for report in reports) == ["CORRECT", "RELEASED", "RESENT"]


def test_damaged_sqlite_page_stops_the_gateway_until_the_spool_is_recovered(run_twinfer, start_cluster, tmp_path):
    scans = [create_scan(index, PatientID=f"PATIENT{index}") for index in range(5)]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        refuse_reports(gateway, scans)
        requests = gateway.send_request("/v1/status").json["recent_requests"]
        assert "locked" in run_twinfer("spool", "recover", "--config", gateway.config_file, check=False).stderr
        gateway.cluster.kill_node("gateway0")
        path = gateway.data_directory / "spool.sqlite"
        with contextlib.closing(sqlite3.connect(path)) as spool:
            (page_number,) = spool.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'reports'").fetchone()
        with path.open("r+b") as file:
            file.seek((page_number - 1) * 4096)
            file.write(b"\xff" * 16)

        assert "twinfer spool recover" in run_twinfer("gateway", "--config", gateway.config_file, check=False).stderr
        output = run_twinfer("spool", "recover", "--config", gateway.config_file).stdout
        assert "recovered 5 requests, of which 0 are pending and 5 have an undelivered report" in output
        gateway.pacs.select_status = lambda _: SUCCESS
        gateway.cluster.restart_node("gateway0")
        assert gateway.send_request("/v1/status").json["recent_requests"] == requests
        assert gateway.send_request("/v1/reports/release", method="POST").json == {"report_count": 5}
        assert sorted(report.PatientID for report in collect_reports(gateway, 5)) == [scan.PatientID for scan in scans]


def test_damaged_postgres_page_raises_the_alert(run_twinfer, start_cluster, tmp_path):
    with start_postgres() as postgres:
        url = postgres.create_database()
        with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, [f"database_url={url}"]) as gateway:
            refuse_reports(gateway, [create_scan()])
            assert gateway.get_metric("spool_damaged") == 0
            path = postgres.data_directory / query_database(url, "SELECT pg_relation_filepath('requests_by_number')")
            postgres.run_program("pg_ctl", "stop", "--mode=fast")
            postgres.process.wait()
            with path.open("r+b") as file:
                file.write(b"\xff" * 8192)
            postgres.start_server()
            with gateway.open_association() as association:
                assert association.send_c_store(create_scan()).Status == OUT_OF_RESOURCES
            wait_until(lambda: gateway.get_metric("spool_damaged") == 1)
