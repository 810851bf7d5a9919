"""A rejection note outlasts restores, damage and an upgrade. src/gateway/spool/rejection_notes_test.cc has the rest.

Run as a program with the binary of release 0.3.0 as its argument, this file writes data/notes_format5.
"""

import contextlib
import re
import shutil
import sqlite3
import sys
import tempfile
import time
from pathlib import Path

import pytest
from conftest import REPOSITORY, edit_file, wait_until
from harness.cluster import Cluster
from harness.postgres import start_postgres
from harness.programs import Program, run_program
from mock_pacs import create_scan
from spool_operations import (
    SKIPPED,
    deliver_reports,
    end_restore,
    list_hold_causes,
    refuse_all_reports,
    run_spool_command,
    send_scan,
    set_database_url,
)
from test_gateway_corrections import list_reports, reject_associations, run_command, send_note
from test_gateway_resends import change_scan
from test_spool_disk import PAGE_BYTES, gateway, stop_gateway
from test_spool_format3 import prepare_gateway
from test_spool_restore import back_up_spool, restore_spool
from test_tombstones import count_matches

__all__ = ["gateway"]

DATA_DIRECTORY = REPOSITORY / "tests/data/notes_format5"
SCANS = {
    name: create_scan(
        index,
        PatientID=name,
        StudyInstanceUID=f"2.25.1{index}",
        SeriesInstanceUID=f"2.25.2{index}",
        SOPInstanceUID=f"2.25.3{index}",
    )
    for index, name in enumerate(["MISFILED", "HELD", "LATE", "ERASED", "CANCELLED", "KEPT"])
}


def reject_image(gateway, scan):
    send_note(gateway, scan, "113037", [scan.SOPInstanceUID])


def damage_exclusions(gateway, damage):
    """The gateway is stopped, and has one exclusion for the damage "bit"."""
    path = gateway.data_directory / "spool.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        if damage == "bit":
            with database:
                database.execute("UPDATE exclusions SET record = zeroblob(length(record))")
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        (page_number,) = database.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'exclusions'").fetchone()
    if damage == "page":
        with path.open("r+b") as file:
            file.seek((page_number - 1) * PAGE_BYTES)
            file.write(bytes(PAGE_BYTES))


def test_note_outlasts_a_restore(gateway):
    gateway.store_scans([SCANS["HELD"], SCANS["MISFILED"], SCANS["KEPT"]])
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    run_command(gateway, "erase", patient_id="MISFILED")
    for name in ("HELD", "LATE", "MISFILED"):
        reject_image(gateway, SCANS[name])
    restore_spool(gateway, backup_directory)
    gateway.store_scans([SCANS["HELD"], SCANS["LATE"], change_scan(SCANS["MISFILED"], PatientID="REFILED")])
    gateway.send_request("/v1/reports/release", method="POST")
    assert deliver_reports(gateway) == ["KEPT", "REFILED"]
    assert list_hold_causes(gateway) == ["possible_correction"] * 2
    assert not re.search(rb"HELD|LATE|MISFILED|2\.25\.", gateway.tombstone_file.read_bytes())


@pytest.mark.parametrize(("command", "damage"), [("recover", "page"), ("recover", "bit"), ("move", "bit")])
def test_note_outlasts_the_damage_of_its_exclusion(gateway, request, command, damage):
    reject_image(gateway, SCANS["LATE"])
    stop_gateway(gateway)
    damage_exclusions(gateway, damage)
    gateway.tombstone_file.unlink()
    if command == "move":
        set_database_url(gateway, request.getfixturevalue("replicated_postgres").create_database())
    assert run_spool_command(gateway, command, check=False).returncode == int(command == "move")
    gateway.cluster.restart_node("gateway0")
    end_restore(gateway)
    gateway.store_scans([SCANS["LATE"]])
    assert (deliver_reports(gateway), list_hold_causes(gateway)) == ([], ["possible_correction"])


@contextlib.contextmanager
def install_former_spool(start_cluster, database_url):
    """Yields the stopped gateway."""
    directory = DATA_DIRECTORY / ("postgres" if database_url else "sqlite")
    with (
        start_cluster(dealers=2, gateways=1, round_trip_ms=0) as cluster,
        prepare_gateway(cluster, database_url) as gateway,
    ):
        if database_url:
            run_program("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", database_url, "--file", directory / "spool.sql")
        for path in directory.glob("spool.sqlite*"):
            shutil.copy(path, gateway.data_directory)
        shutil.copy(directory / "tombstones", gateway.tombstone_file)
        yield gateway


@pytest.mark.parametrize("kind", ["sqlite", "postgres"])
def test_spool_and_tombstone_file_of_release_0_3_0_keep_their_notes_holds_and_alerts(start_cluster, request, kind):
    url = request.getfixturevalue("replicated_postgres").create_database() if kind == "postgres" else None
    with install_former_spool(start_cluster, url) as gateway:
        with reject_associations(gateway.pacs):  # No recheck can end the alert.
            gateway.cluster.restart_node("gateway0")
            assert [report["recheck"]["alert"] for report in list_reports(gateway, "/misfiled")] == ["image_absent"]
            assert list_hold_causes(gateway) == ["possible_correction", "restored_spool"]
        assert run_command(gateway, "find", patient_id="CANCELLED")[0]["report"]["status"] == "cancelled"
        assert count_matches(gateway, "LATE") == 1
        run_command(gateway, "erase", patient_id="LATE")  # Deletes the note's exclusion.
        assert send_scan(gateway, SCANS["ERASED"]) == SKIPPED
        gateway.store_scans([SCANS["HELD"], SCANS["LATE"], SCANS["KEPT"]])
        assert [count_matches(gateway, name) for name in ("KEPT", "HELD")] == [1, 2]
        gateway.send_request("/v1/reports/release", method="POST")
        assert (deliver_reports(gateway), list_hold_causes(gateway)) == (["KEPT"], ["possible_correction"] * 2)
        gateway.store_scans([change_scan(SCANS["HELD"], PatientID="REFILED")])
        gateway.send_request("/v1/reports/release", method="POST")
        assert deliver_reports(gateway) == ["KEPT", "REFILED"]


@pytest.mark.parametrize("damage", ["bit", "page"])
def test_damaged_note_of_release_0_3_0_still_holds_its_image_or_counts_as_a_loss(start_cluster, damage):
    with install_former_spool(start_cluster, None) as gateway:
        damage_exclusions(gateway, damage)
        if damage == "page":
            assert run_spool_command(gateway, "recover", check=False).returncode == 1
            return
        gateway.cluster.restart_node("gateway0")
        end_restore(gateway)
        gateway.store_scans([SCANS["LATE"]])
        assert deliver_reports(gateway) == []
        assert run_command(gateway, "find", patient_id="LATE")[0]["report"]["status"] == "held"


def write_former_spool(cluster, database_url, directory):
    """The tombstone file is later than the spool, and also has the cancellation."""
    directory.mkdir(parents=True)
    with prepare_gateway(cluster, database_url) as gateway:
        edit_file(gateway.config_file, r"\[dicom.reports\]\n", "[dicom.reports]\nrecheck_interval_s = 1\n")
        cluster.restart_node("gateway0")
        gateway.store_scans([SCANS["MISFILED"]])
        deliver_reports(gateway)
        gateway.pacs.index.remove_instances(SCANS["MISFILED"])
        wait_until(lambda: list_reports(gateway, "/misfiled"))
        refuse_all_reports(gateway)
        gateway.store_scans(SCANS[name] for name in ("HELD", "ERASED", "CANCELLED", "KEPT"))
        for name in ("HELD", "LATE"):
            reject_image(gateway, SCANS[name])
        run_command(gateway, "erase", patient_id="ERASED")
        for request in gateway.send_request("/v1/status").json["recent_requests"]:
            gateway.wait_for_result(request["request_id"])
        time.sleep(2)  # Keeps the write-ahead log short.
        stop_gateway(gateway)
        for path in gateway.data_directory.glob("spool.sqlite*"):
            shutil.copy(path, directory)
        if database_url:
            dump = run_program("pg_dump", "--no-owner", database_url)
            (directory / "spool.sql").write_text(re.sub(r"(?m)^(--.*|\\(un)?restrict .*|)\n", "", dump))
        cluster.restart_node("gateway0")
        run_command(gateway, "cancel", patient_id="CANCELLED")
        shutil.copy(gateway.tombstone_file, directory / "tombstones")


if __name__ == "__main__":
    with start_postgres() as postgres, tempfile.TemporaryDirectory() as work_directory:
        for kind, url in {"sqlite": None, "postgres": postgres.create_database()}.items():
            old_cluster = Cluster(Program(Path(sys.argv[1])), Path(work_directory, kind))
            with old_cluster.run_nodes("--dealers", 2, "--gateways", 1, "--round-trip-ms", 0):
                write_former_spool(old_cluster, url, DATA_DIRECTORY / kind)
