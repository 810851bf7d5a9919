"""An uncorrected scan's report needs no person and no C-GET, and a PACS's refusal of a C-GET undoes no evidence."""

import json
import signal

import pytest
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import write_dataset
from harness.dicom_peers import Orthanc, reserve_port, run_dcmtk, run_server
from mock_pacs import SUCCESS, create_scan, start_reporting_gateway
from small_models import compile_linear_model
from spool_operations import store_scan
from test_delayed_messages import assign_new_uids
from test_gateway_corrections import create_note, list_reports, run_command
from test_gateway_resends import change_scan
from test_study_from_pacs import ARCHIVE_CONFIGURATION


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return compile_linear_model(run_twinfer, tmp_path_factory.mktemp("model"), "chest")


def create_orthanc(directory, allows_retrieval):
    """Returns the port, and the function that starts the PACS."""
    orthanc = Orthanc(directory)
    peer = {"AET": "TWINFER", "Host": "127.0.0.1", "Port": 104, "AllowGet": allows_retrieval}
    return orthanc.dicom_port, lambda: orthanc.run_process(0, DicomModalities={"twinfer": peer})


def create_dcmqrscp(directory, allows_retrieval):
    port = reserve_port()
    (directory / "storage").mkdir()
    values = {"port": port, "ae_title": "TWINFER", "move_port": 104, "directory": directory / "storage"}
    (directory / "archive.cfg").write_text(ARCHIVE_CONFIGURATION.format(**values))
    command = ["dcmqrscp", "--verbose", "--check-find", "--config", directory / "archive.cfg"]
    command += [] if allows_retrieval else ["--disable-get"]
    return port, lambda: run_server(command, port, directory / "archive.log")


@pytest.mark.parametrize("allows_retrieval", [True, False], ids=["get", "no_get"])
@pytest.mark.parametrize("create_pacs", [create_orthanc, create_dcmqrscp])
def test_uncorrected_scan_gets_its_report_across_a_restart(
    start_cluster, model, tmp_path, create_pacs, allows_retrieval
):
    port, start_pacs = create_pacs(tmp_path, allows_retrieval)
    settings = [f"dicom.reports.address=127.0.0.1:{port}", "dicom.reports.ae_title=ARCHIVE"]
    scans = [create_scan(seed, StudyDate="20240301", StudyTime="101500", PatientID=f"P{seed}") for seed in range(2)]
    paths = [write_dataset(scan, tmp_path / f"{scan.PatientID}.dcm") for scan in scans]

    def find_request(scan):
        return run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)[0]

    with start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster:
        cluster.publish_model(model)
        gateway = Gateway(cluster)
        gateway.pacs = None
        assert store_scan(gateway, scans[0]) == 200
        cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        with start_pacs():
            assert run_dcmtk("storescu", "--aetitle", "TWINFER", "--call", "ARCHIVE", "127.0.0.1", port, *paths)[0] == 0
            cluster.restart_node("gateway0")
            assert store_scan(gateway, scans[1]) == 200
            wait_until(lambda: {find_request(scan)["report"]["status"] for scan in scans} == {"delivered"}, 120)
            metric = 'twinfer_gateway_dicom_rechecks_total{outcome="confirmed"}'
            wait_until(lambda: cluster.get_metric("gateway0", metric) >= 2, 120)
            assert list_reports(gateway, "/misfiled") + list_reports(gateway, "/unchecked") == []


def test_copy_is_found_in_a_pacs_that_returns_no_acquisition_time(start_cluster, model, tmp_path):
    port, start_pacs = create_dcmqrscp(tmp_path, allows_retrieval=True)
    settings = [f"dicom.reports.address=127.0.0.1:{port}", "dicom.reports.ae_title=ARCHIVE"]
    times = {"StudyDate": "20240301", "StudyTime": "101500", "AcquisitionDateTime": "20240301101533"}
    scans = [original := create_scan(PatientID="FORMER", **times), assign_new_uids(original, PatientID="RIGHT")]
    paths = [write_dataset(scan, tmp_path / f"{scan.PatientID}.dcm") for scan in scans]
    with (
        start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster,
        start_pacs(),
    ):
        cluster.publish_model(model)
        gateway = Gateway(cluster)
        gateway.pacs = None
        assert run_dcmtk("storescu", "--aetitle", "TWINFER", "--call", "ARCHIVE", "127.0.0.1", port, *paths)[0] == 0
        assert store_scan(gateway, original) == 200
        wait_for_cause(gateway, "exposure under another patient")


@pytest.fixture
def gateway(run_twinfer, start_cluster, model):
    """Its PACS allows one association at a time."""
    options = {"model": model, "pacs_association_count": 1}
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, **options) as running_gateway:
        yield running_gateway


def wait_for_cause(gateway, cause):
    def has_cause():
        gateway.send_request("/v1/reports/retry", b"")
        return any(cause in (report["last_error"] or "") for report in list_reports(gateway))

    wait_until(has_cause, 120)


def test_only_a_correction_is_retrieved_and_a_contradiction_outlasts_a_refusal(run_twinfer, gateway):
    def check_configuration():
        return json.loads(run_twinfer("config", "check", "gateway", gateway.config_file, "--json").stdout)

    pacs = gateway.pacs
    pacs.server.ae.maximum_associations = 64
    assert "no Study Root C-GET" in check_configuration()["retrieval"]
    pacs.allow_retrieval()
    assert "retrieval" not in check_configuration()
    pacs.server.ae.maximum_associations = 1
    gateway.store_scans([scan := create_scan()])
    wait_until(lambda: gateway.get_metric('dicom_rechecks_total{outcome="confirmed"}') >= 1, 120)
    assert (len(pacs.stored_reports), pacs.retrievals) == (1, [])

    pacs.index.receives_sent_images = False
    pacs.retrieval_status = 0xA701
    gateway.store_scans([correction := change_scan(scan, PixelData=create_scan(1).PixelData)])
    wait_for_cause(gateway, "C-GET with status A701")
    pacs.retrieval_status = SUCCESS
    wait_for_cause(gateway, "other pixels")
    pacs.retrieval_status = 0xC000
    wait_for_cause(gateway, "now allows no retrieval")
    assert len(pacs.stored_reports) == 1

    pacs.index.add_instances(correction)
    pacs.retrieval_status = SUCCESS
    gateway.send_request("/v1/reports/retry", b"")
    wait_until(lambda: len(pacs.stored_reports) == 2, 120)


def test_failed_retrieval_of_a_note_defers_the_report(gateway):
    gateway.pacs.allow_retrieval()
    gateway.pacs.retrieval_status = 0xA702
    scan = create_scan()
    gateway.pacs.index.add_instances(change_scan(create_note(scan, "113037", [scan.SOPInstanceUID]), Modality="KO"))
    gateway.store_scans([scan])
    wait_for_cause(gateway, "C-GET with status A702")
    gateway.pacs.retrieval_status = SUCCESS
    wait_for_cause(gateway, "a rejection note")
    assert gateway.pacs.stored_reports == []


def test_pacs_that_refuses_queries_without_a_study_gets_its_report(gateway, monkeypatch):
    def handle_find(event):
        return handle_study_find(event) if event.identifier.get("StudyInstanceUID") else iter([(0xC000, None)])

    handle_study_find = gateway.pacs.index.handle_find
    monkeypatch.setattr(gateway.pacs.index, "handle_find", handle_find)
    gateway.pacs.allow_retrieval()
    times = {"StudyDate": "20240301", "StudyTime": "101500", "AcquisitionDateTime": "20240301101533"}
    gateway.store_scans([scan := create_scan(**times)])
    gateway.pacs.wait_for_report(scan, 120)


def test_failed_search_for_notes_defers_the_report(gateway):
    gateway.pacs.allow_retrieval()
    gateway.pacs.index.select_query_status = lambda query: 0xC000 if query.QueryRetrieveLevel == "SERIES" else SUCCESS
    gateway.store_scans([create_scan()])
    wait_for_cause(gateway, "C-FIND with status C000")
    assert gateway.pacs.stored_reports == []


def test_other_pixels_under_the_uid_in_another_series_retract_the_report(run_twinfer, start_cluster, model):
    settings = ["dicom.reports.recheck_interval_s=1"]
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, settings, model=model) as gateway:
        gateway.pacs.allow_retrieval()
        gateway.store_scans([scan := create_scan()])
        gateway.pacs.wait_for_report(scan)
        gateway.store_scans([change_scan(scan, SeriesInstanceUID="2.25.3", PixelData=create_scan(1).PixelData)])
        wait_until(lambda: gateway.pacs.index.stored_notes, 120)


@pytest.mark.parametrize("accession_number", ["A2", ""])
def test_index_of_the_pacs_reverts_no_correction(gateway, accession_number):
    pacs = gateway.pacs
    pacs.allow_retrieval()
    gateway.store_scans([scan := create_scan(AccessionNumber="A1", PatientName="Alder^Ann")])
    pacs.wait_for_report(scan)
    pacs.index.receives_sent_images = False
    name = "Alder^Anna" if accession_number else "Alder^Ann"
    pacs.files[scan.SOPInstanceUID] = correction = change_scan(scan, AccessionNumber=accession_number, PatientName=name)
    gateway.store_scans([correction])
    (report,) = wait_until(lambda: pacs.stored_reports[1:], 120)
    assert (report.AccessionNumber, report.PatientName) == (accession_number, name)


def test_failed_search_for_a_copy_defers_the_report_until_it_counts_as_refused(gateway):
    gateway.pacs.allow_retrieval()
    gateway.pacs.index.select_query_status = lambda query: 0xC000 if query.get("StudyDate") else SUCCESS
    times = {"StudyDate": "20240301", "StudyTime": "101500", "AcquisitionDateTime": "20240301101533"}
    gateway.store_scans([scan := create_scan(**times)])
    assert "C-FIND with status C000" in gateway.wait_for_deferral(scan)
    gateway.pacs.wait_for_report(scan, 120)
