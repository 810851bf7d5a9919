"""Unusual requests in spools that releases 0.1.0 and 0.2.0 wrote.

Run as a program with the binaries of those releases as its arguments, this file writes data/former_requests.
"""

import json
import shutil
import signal
import socket
import sys
import tempfile
from pathlib import Path

import pytest
from conftest import REPOSITORY
from harness.cluster import Cluster
from harness.dicom_files import encode_dataset
from harness.programs import Program
from mock_pacs import SUCCESS, ReportingGateway, create_scan
from small_models import compile_linear_model
from spool_operations import deliver_reports, refuse_all_reports, store_scan
from test_gateway_corrections import run_command
from test_gateway_resends import change_scan
from test_release_data import SCAN
from test_spool_format3 import UNCHECKED_NOTICE, prepare_gateway

DATA_DIRECTORY = REPOSITORY / "tests/data/former_requests"
LATIN_HEADERS = {"Idempotency-Key": "latin", "Patient-ID": "M\xdcLLER1"}
STUDY_TIME = {"StudyDate": "20260102", "StudyTime": "030405"}


def create_stored_scan(index, **attributes):
    uids = {f"{name}InstanceUID": f"2.25.{digit}{index}" for digit, name in enumerate(["Study", "Series", "SOP"], 1)}
    return create_scan(index, **uids, **attributes)


LATIN_SCAN = create_stored_scan(1, PatientID=b"B\xc4R1")  # Without Specific Character Set.
UNIDENTIFIED_SCANS = [create_stored_scan(2, PatientID=""), create_stored_scan(3, PatientID="  4711")]
MISFILED_SCANS = [create_stored_scan(4, PatientID="EQUAL"), create_stored_scan(5, PatientID="CHANGED", **STUDY_TIME)]


@pytest.fixture(scope="module")
def start_gateway(start_cluster):
    with start_cluster(dealers=2, gateways=1, round_trip_ms=0) as cluster, prepare_gateway(cluster, None) as gateway:
        key = (gateway.data_directory / "spool.key").read_text()
        cluster.restart_node("gateway0")

        def restart_with_spool(release):
            cluster.kill_node("gateway0")
            shutil.rmtree(gateway.data_directory)
            for path in gateway.tombstone_file.parent.glob(f"{gateway.tombstone_file.name}*"):
                path.unlink()  # An earlier test's erasures and request log would apply to the same stored requests.
            shutil.copytree(DATA_DIRECTORY / release, gateway.data_directory)
            (gateway.data_directory / "spool.key").write_text(key)
            gateway.pacs.index.add_instances(LATIN_SCAN, *UNIDENTIFIED_SCANS, *MISFILED_SCANS)
            gateway.pacs.stored_reports.clear()
            refuse_all_reports(gateway)
            cluster.restart_node("gateway0")
            return gateway

        yield restart_with_spool


def test_latin_patient_id_of_0_2_0_has_its_replay_overlay_and_erasure(start_gateway):
    gateway = start_gateway("0.2.0")
    replay = gateway.send_request("/v1/models/chest/infer", SCAN.read_bytes(), LATIN_HEADERS)
    (upload,) = run_command(gateway, "find", patient_id="M\xdcLLER1")
    assert (replay.status, replay.json["request_id"]) == (200, upload["request_id"])
    (request,) = run_command(gateway, "find", study_instance_uid=LATIN_SCAN.StudyInstanceUID)
    path = f"/v1/requests/{request['request_id']}"
    assert gateway.send_request(f"{path}/overlay", encode_dataset(LATIN_SCAN)).status == 200
    run_command(gateway, "erase", patient_id="B\xc4R1")
    assert gateway.send_request(path).status == 404


class UncheckedReportError(Exception):
    pass


NO_INPUT = pytest.mark.xfail(strict=True, raises=UncheckedReportError, reason="no stored input")


@pytest.mark.parametrize("is_resent", [True, pytest.param(False, marks=NO_INPUT)])
def test_report_of_0_2_0_has_a_range_check(start_gateway, is_resent):
    gateway, scan = start_gateway("0.2.0"), MISFILED_SCANS[0]
    gateway.store_scans([scan] if is_resent else [])
    gateway.pacs.select_status = lambda _: SUCCESS
    gateway.send_request("/v1/reports/release", method="POST")
    report = gateway.pacs.wait_for_report(scan)
    if any(UNCHECKED_NOTICE in str(element.value) for element in report.iterall() if element.VR == "UT"):
        raise UncheckedReportError


def test_study_that_spans_the_upgrade_has_one_patient(start_gateway):
    gateway = start_gateway("0.2.0")
    for scan in UNIDENTIFIED_SCANS:
        gateway.store_scans([change_scan(scan, SOPInstanceUID=f"{scan.SOPInstanceUID}.2")])
        run_command(gateway, "cancel", study_instance_uid=scan.StudyInstanceUID)
        assert len(run_command(gateway, "erase", study_instance_uid=scan.StudyInstanceUID)) == 2


@pytest.mark.parametrize(("release", "scans"), [("0.2.0", MISFILED_SCANS), ("0.1.0", MISFILED_SCANS[1:])])
def test_correction_with_new_uids_stops_the_report_of_an_earlier_release(start_gateway, release, scans):
    gateway = start_gateway(release)
    gateway.store_scans([create_scan(4, PatientID="RIGHT"), create_scan(6, PatientID="RIGHT", **STUDY_TIME)])
    gateway.pacs.index.remove_instances(*MISFILED_SCANS)
    gateway.pacs.select_status = lambda _: SUCCESS
    gateway.send_request("/v1/reports/release", method="POST")
    assert all("does not have the image" in gateway.wait_for_deferral(scan) for scan in scans)


def test_correction_without_a_study_time_stops_the_report_of_0_1_0(start_gateway):
    gateway = start_gateway("0.1.0")
    gateway.store_scans([correction := create_scan(5, PatientID="RIGHT")])
    gateway.pacs.index.replace_instance(MISFILED_SCANS[1], correction)
    gateway.pacs.select_status = lambda _: SUCCESS
    assert "does not have the image" in gateway.wait_for_deferral(MISFILED_SCANS[1])


def test_report_of_0_1_0_for_a_model_without_labels_has_its_scores(start_gateway):
    gateway = start_gateway("0.1.0")
    gateway.send_request("/v1/reports/release", method="POST")
    assert "CHANGED" in deliver_reports(gateway)
    report = gateway.pacs.find_reports(MISFILED_SCANS[1])[-1]
    scores = [float(element.value) for element in report.iterall() if element.keyword == "NumericValue"]
    assert sorted(scores) == pytest.approx(json.loads((DATA_DIRECTORY / "scores.json").read_text()), abs=1e-4)


def store_and_copy_spool(gateway, scans, release):
    """Returns the last outcome."""
    assert all(store_scan(gateway, scan) == 200 for scan in scans)
    for request in gateway.send_request("/v1/status").json["recent_requests"]:
        outcome = gateway.wait_for_result(request["request_id"])
    gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
    (DATA_DIRECTORY / release).mkdir(parents=True)
    for path in gateway.data_directory.glob("spool.sqlite*"):
        shutil.copy(path, DATA_DIRECTORY / release)
    return outcome


def write_spool_of_0_1_0(program, directory):
    def run_compiler(*arguments):
        omitted = ("--colour", "--labels", "finding_0")
        return program.run_process(*(text for text in map(str, arguments) if not text.startswith(omitted)))

    cluster = Cluster(program, directory / "0.1.0")
    reports = ["--gateway-set=dicom.reports.address=127.0.0.1:{port}", "--gateway-set=dicom.reports.ae_title=PACS"]
    with socket.socket() as unreachable_pacs:
        unreachable_pacs.bind(("127.0.0.1", 0))
        settings = [text.format(port=unreachable_pacs.getsockname()[1]) for text in reports]
        with cluster.run_nodes("--gateways", 1, *settings):
            cluster.publish_model(compile_linear_model(run_compiler, directory, "chest"))
            outcome = store_and_copy_spool(ReportingGateway(cluster, None), MISFILED_SCANS[1:], "0.1.0")
    (DATA_DIRECTORY / "scores.json").write_text(json.dumps(sorted(outcome["scores"].values())) + "\n")


def write_spool_of_0_2_0(program, directory):
    cluster = Cluster(program, directory / "0.2.0")
    with cluster.run_nodes("--dealers", 2, "--gateways", 1), prepare_gateway(cluster, None) as gateway:
        cluster.restart_node("gateway0")
        assert gateway.send_request("/v1/models/chest/infer", SCAN.read_bytes(), LATIN_HEADERS).status == 200
        store_and_copy_spool(gateway, [LATIN_SCAN, *UNIDENTIFIED_SCANS, *MISFILED_SCANS], "0.2.0")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as work_directory:
        write_spool_of_0_1_0(Program(Path(sys.argv[1])), Path(work_directory))
        write_spool_of_0_2_0(Program(Path(sys.argv[2])), Path(work_directory))
