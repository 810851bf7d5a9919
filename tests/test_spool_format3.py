"""Spools that releases 0.2.0 to 0.3.0 wrote, on SQLite and PostgreSQL, for the cluster of data/release_0_1_0.

Run as a program with such a release's binary as its argument, this file writes data/spool_formatN.
"""

import contextlib
import json
import re
import shutil
import sys
import tempfile
import time
from pathlib import Path

import pytest
from conftest import REPOSITORY, wait_until
from gateway_client import select_result
from harness.cluster import Cluster
from harness.postgres import start_postgres
from harness.programs import Program, run_program
from mock_pacs import MockPacs, ReportingGateway, create_scan
from openapi_schema_validator import OAS30Validator
from spool_operations import deliver_reports, list_hold_causes, refuse_all_reports, set_database_url, store_scan
from test_gateway_corrections import run_command
from test_gateway_resends import change_scan
from test_release_data import SCAN, install_old_files

DATA_DIRECTORY = REPOSITORY / "tests/data"
UNCHECKED_NOTICE = "did not check that the image is within the range"


@contextlib.contextmanager
def prepare_gateway(cluster, database_url):
    """Yields it stopped, with an empty data directory, and with a PACS that refuses reports."""
    pacs = MockPacs(64)
    install_old_files(cluster)
    cluster.restart_nodes([name for name in cluster.read_processes() if re.fullmatch(r"dealer.|pair.-party.", name)])
    gateway = ReportingGateway(cluster, pacs)
    shutil.rmtree(gateway.data_directory)
    gateway.data_directory.mkdir()
    with gateway.config_file.open("a") as file:
        file.write("\n[http]\nadministrators = ['anonymous']\n")
        file.write(f"\n[dicom.reports]\nae_title = 'PACS'\naddress = '127.0.0.1:{pacs.server.server_address[1]}'\n")
    if database_url:
        set_database_url(gateway, database_url)
    else:
        (gateway.data_directory / "spool.key").write_text("5a" * 32)
    refuse_all_reports(gateway)
    try:
        yield gateway
    finally:
        pacs.server.shutdown()


def archive_queried_images(gateway, patient_ids):
    """Gives the PACS each patient's image. Only the gateway's query shows the stored spool's random series UID."""
    for patient_id in patient_ids:
        (request,) = run_command(gateway, "find", patient_id=patient_id)

        def list_image_queries(image_uid=request["sop_instance_uid"]):
            return [query for query in gateway.pacs.index.queries if query.get("SOPInstanceUID") == image_uid]

        query = wait_until(list_image_queries, 60)[0]
        gateway.pacs.index.add_instances(change_scan(query, PatientID=patient_id))


def assert_only_stored_results_are_unchecked(gateway, stored_results, new_results):
    """Requires that the reports of the patients UNDELIVERED (stored) and PENDING (new) have been delivered."""
    document = gateway.send_request("/openapi.json").json
    validator = OAS30Validator({"$ref": "#/components/schemas/Request", "components": document["components"]})
    for results, expected in ((stored_results, (None, True)), (new_results, (False, False))):
        for result in results:
            validator.validate(result)
            assert result["scores"]
            assert (result["is_out_of_range"], UNCHECKED_NOTICE in result.get("notice", "")) == expected
    has_notice = {
        report.PatientID: any(
            UNCHECKED_NOTICE in str(element.value) for element in report.iterall() if element.VR == "UT"
        )
        for report in gateway.pacs.stored_reports
    }
    assert (has_notice["UNDELIVERED"], has_notice["PENDING"]) == (True, False)


def list_expected_hold_causes(format_version):
    """From format 5 on, the report of the patient HELD waits for the PACS to confirm its image, and has no hold."""
    return ["restored_spool" if format_version >= 5 else "possible_correction", "restored_spool", "restored_spool"]


@pytest.mark.parametrize("kind", ["sqlite", "postgres"])
@pytest.mark.parametrize("format_version", [3, 4, 5])
def test_spool_of_an_earlier_format_keeps_everything(start_cluster, request, format_version, kind):
    url = request.getfixturevalue("replicated_postgres").create_database() if kind == "postgres" else None
    directory = DATA_DIRECTORY / f"spool_format{format_version}" / kind
    with start_cluster(dealers=2, gateways=1, round_trip_ms=0) as cluster, prepare_gateway(cluster, url) as gateway:
        if url:
            run_program("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", url, "--file", directory / "spool.sql")
        for path in directory.glob("spool.sqlite*"):
            shutil.copy(path, gateway.data_directory)
        cluster.restart_node("gateway0")

        old_requests = json.loads((directory / "requests.json").read_text())
        assert [request["status"] for request in old_requests] == ["pending"] * 2 + ["succeeded"] * 3
        outcomes = [gateway.wait_for_result(request["request_id"]) for request in old_requests]
        assert all(outcome.items() >= old.items() for outcome, old in zip(outcomes[2:], old_requests[2:], strict=True))
        assert [select_result(outcome) for outcome in outcomes[:2]] == [select_result(old) for old in old_requests[3:]]
        assert [gateway.submit_scan(SCAN, key=key).json for key in ("pending", "ended")] == [outcomes[1], outcomes[4]]
        assert list_hold_causes(gateway) == list_expected_hold_causes(format_version)
        gateway.send_request("/v1/reports/release", method="POST")
        archive_queried_images(gateway, ["PENDING", "UNDELIVERED"])
        assert deliver_reports(gateway, deferred_count=int(format_version >= 5)) == ["PENDING", "UNDELIVERED"]
        if format_version >= 5:
            assert [outcome["is_out_of_range"] for outcome in outcomes] == [False] * 5
        else:
            assert_only_stored_results_are_unchecked(gateway, outcomes[2:], outcomes[:2])


def write_spool(cluster, database_url, directory):
    with prepare_gateway(cluster, database_url) as gateway:
        cluster.restart_node("gateway0")
        gateway.submit_scan(SCAN, key="ended")
        held = create_scan(1, PatientID="HELD")
        for scan in (create_scan(PatientID="UNDELIVERED"), held, change_scan(held, PatientID="OTHER", PixelData=b"00")):
            store_scan(gateway, scan)
        for request in gateway.send_request("/v1/status").json["recent_requests"]:
            gateway.wait_for_result(request["request_id"])
        cluster.kill_node("pair0-party1")
        gateway.submit_scan(SCAN, key="pending")
        store_scan(gateway, create_scan(PatientID="PENDING"))
        requests = gateway.send_request("/v1/status").json["recent_requests"]
        time.sleep(2)  # Keeps the write-ahead log short.
        cluster.kill_node("gateway0")
    directory.mkdir(parents=True)
    (directory / "requests.json").write_text(json.dumps(requests, indent=1) + "\n")
    for path in gateway.data_directory.glob("spool.sqlite*"):
        shutil.copy(path, directory)
    if database_url:
        dump = run_program("pg_dump", "--no-owner", database_url)
        (directory / "spool.sql").write_text(re.sub(r"(?m)^(--.*|\\(un)?restrict .*|)\n", "", dump))


if __name__ == "__main__":
    format_version = json.loads(run_program(sys.argv[1], "version", "--json"))["spool_format_version"]
    with start_postgres() as postgres, tempfile.TemporaryDirectory() as work_directory:
        for kind, url in {"sqlite": None, "postgres": postgres.create_database()}.items():
            old_cluster = Cluster(Program(Path(sys.argv[1])), Path(work_directory, kind))
            with old_cluster.run_nodes("--dealers", 2, "--gateways", 1, "--round-trip-ms", 0):
                write_spool(old_cluster, url, DATA_DIRECTORY / f"spool_format{format_version}" / kind)
