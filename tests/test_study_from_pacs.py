"""`twinfer study --pacs` with Orthanc and DCMTK's dcmqrscp."""

import json
import signal
import subprocess
import threading
import types

import pynetdicom
import pytest
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import encode_dataset, write_dataset
from harness.dicom_peers import Orthanc, reserve_port, run_dcmtk, run_server
from harness.pacs_index import QUERY_CONTEXT
from mock_pacs import create_scan
from pydicom import Dataset, uid
from pynetdicom.sop_class import StudyRootQueryRetrieveInformationModelGet
from small_models import compile_linear_model
from test_study import read_rows

SCAN_COUNT = 60
AE_TITLE = "TWINFER_STUDY"
ARCHIVE_CONFIGURATION = """
NetworkTCPPort = {port}
MaxPDUSize = 16384
MaxAssociations = 16
HostTable BEGIN
study = ({ae_title}, 127.0.0.1, {move_port})
HostTable END
VendorTable BEGIN
VendorTable END
AETable BEGIN
ARCHIVE {directory} RW (200, 1024mb) ANY
AETable END
"""


def create_archived_scan(index):
    """Two images per study, over three days. One is lateral, and one is compressed."""
    study_index = index // 2
    scan = create_scan(
        index,
        SpecificCharacterSet="ISO_IR 100",
        PatientID=f"P{study_index}",
        PatientName="=Müller^Zoë",
        AccessionNumber=f"A{study_index}",
        StudyInstanceUID=f"2.25.{study_index + 1}",
        StudyDate=["20240228", "20240229", "20240301"][study_index % 3],
        StudyTime=f"{study_index * 617 % 1440 // 60:02}{study_index * 617 % 60:02}00",
        ViewPosition="LL" if index == 1 else "PA",
    )
    if index == 2:
        scan.compress(uid.JPEGLSLossless, generate_instance_uid=False)
    return scan


def select_comparable_rows(path):
    """Without the columns that depend on the file's path or bytes."""
    ignored_columns = {"scan", "file_sha256", "request_id", "row_checksum"}
    rows = [{name: value for name, value in row.items() if name not in ignored_columns} for row in read_rows(path)]
    return sorted(rows, key=lambda row: row["sop_instance_uid"])


@pytest.fixture(scope="module")
def site(run_twinfer, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("site")
    orthanc, move_port = Orthanc(directory), reserve_port()
    (directory / "files").mkdir()
    scans = [create_archived_scan(index) for index in range(SCAN_COUNT)]
    paths = [write_dataset(scan, directory / f"files/{index}.dcm") for index, scan in enumerate(scans)]
    settings = [f"dicom.reports.address=127.0.0.1:{orthanc.dicom_port}", "dicom.reports.ae_title=ORTHANC"]
    modalities = {"twinfer": ["TWINFER", "127.0.0.1", 1], "study": [AE_TITLE, "127.0.0.1", move_port]}
    with (
        start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster,
        orthanc.run_process(0, DicomModalities=modalities, LimitFindResults=4),
    ):
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
        orthanc.archive_files(*paths)
        for attributes in [{"StudyDate": "20240302"}, {"StudyDate": "20240229", "Modality": "CT"}]:
            orthanc.send_request("/instances", encode_dataset(create_scan(StudyTime="120000", **attributes)))
        arguments = ["study", "--model", "chest", "--gateway-url", Gateway(cluster).url]
        run_twinfer(*arguments, directory / "files", "--output", directory / "files.csv")
        yield types.SimpleNamespace(
            orthanc=orthanc,
            move_port=move_port,
            paths=paths,
            arguments=[*arguments, "--max-rate", "1000"],
            peer=f"ORTHANC@127.0.0.1:{orthanc.dicom_port}",
            expected_rows=select_comparable_rows(directory / "files.csv"),
        )


@pytest.mark.parametrize("operation", ["get", "move"])
def test_killed_study_resumes_and_its_rows_equal_those_from_files(
    run_twinfer, twinfer_binary, site, tmp_path, operation
):
    output = tmp_path / "study.csv"
    arguments = [*site.arguments, "--pacs", site.peer, "--study-dates", "20240228-20240301", "--output", output]
    arguments.append("--assume-study-times")
    arguments += ["--move-address", f"127.0.0.1:{site.move_port}"] if operation == "move" else []
    # At this rate, the second image would take 1,000 s.
    slow_arguments = ["0.001" if argument == "1000" else argument for argument in arguments]
    with subprocess.Popen([twinfer_binary, *slow_arguments]) as study:
        try:
            wait_until(lambda: output.exists() and output.read_bytes().count(b"\n") == 2, 120)
        finally:
            study.kill()
    assert study.returncode == -signal.SIGKILL
    assert f"{SCAN_COUNT} scans" in (summary := run_twinfer(*arguments).stdout) and "1 already in" in summary
    assert f"{SCAN_COUNT} already in" in run_twinfer(*arguments).stdout
    assert select_comparable_rows(output) == site.expected_rows
    assert sum(row["status"] == "excluded" for row in site.expected_rows) == 1
    assert json.loads(site.orthanc.send_request("/statistics"))["CountInstances"] == SCAN_COUNT + 2
    assert list(tmp_path.iterdir()) == [output]


def test_truncated_day_is_named_and_its_timed_studies_get_rows_with_lower_case_modalities(run_twinfer, site, tmp_path):
    options = ["--pacs", site.peer, "--study-dates", "20240228", "--modalities", "cr,dx"]
    result = run_twinfer(*site.arguments, *options, "--output", tmp_path / "study.csv", check=False)
    assert result.returncode == 1 and "20240228: the PACS truncates the day's answer" in result.stderr
    expected_rows = [row for row in site.expected_rows if int(row["patient_id"][1:]) % 3 == 0]
    assert select_comparable_rows(tmp_path / "study.csv") == expected_rows


def test_accession_number_is_no_pattern_and_an_unknown_one_is_named(run_twinfer, site, tmp_path):
    (numbers := tmp_path / "numbers.txt").write_text("\ufeffA3\r\n\r\nA29*\nA5 \nA3\n")
    options = ["--pacs", site.peer, "--accession-numbers", numbers, "--output", tmp_path / "study.csv"]
    result = run_twinfer(*site.arguments, *options, check=False)
    assert result.returncode == 1 and "A29*: the PACS has no study" in result.stderr
    assert sorted(row["accession_number"] for row in read_rows(tmp_path / "study.csv")) == ["A3", "A3", "A5", "A5"]


@pytest.mark.parametrize("operation", ["get", "move"])
def test_study_of_dcmqrscp(run_twinfer, site, tmp_path, operation):
    port, move_port, paths = reserve_port(), reserve_port(), site.paths[4:10]
    (tmp_path / "storage").mkdir()
    values = {"port": port, "ae_title": AE_TITLE, "move_port": move_port, "directory": tmp_path / "storage"}
    (tmp_path / "archive.cfg").write_text(ARCHIVE_CONFIGURATION.format(**values))
    options = ["--pacs", f"ARCHIVE@127.0.0.1:{port}", "--study-dates", "20240228-20240301"]
    options += ["--move-address", f"127.0.0.1:{move_port}"] if operation == "move" else []
    with run_server(["dcmqrscp", "--config", tmp_path / "archive.cfg"], port, tmp_path / "archive.log"):
        assert run_dcmtk("storescu", "--call", "ARCHIVE", "127.0.0.1", port, *paths)[0] == 0
        run_twinfer(*site.arguments, *options, "--output", tmp_path / "study.csv")
    expected_rows = [row for row in site.expected_rows if row["patient_id"] in ("P2", "P3", "P4")]
    assert select_comparable_rows(tmp_path / "study.csv") == expected_rows


def is_in_range(value, key):
    bounds = (key or "").split("-")
    return bounds[0] <= value <= (bounds[-1] or value)


def test_failed_or_wrong_retrieval_is_named_and_gets_no_row(run_twinfer, site, tmp_path):
    good, failing, swapped, aborting = scans = [create_archived_scan(index) for index in (4, 6, 8, 10)]
    is_repaired = threading.Event()

    def handle_find(event):
        for scan in scans:
            is_in_ranges = all(
                is_in_range(scan.get(key), event.identifier.get(key)) for key in ["StudyDate", "StudyTime"]
            )
            if is_in_ranges and event.identifier.get("StudyInstanceUID") in ("", scan.StudyInstanceUID):
                match = Dataset()
                match.update({element.tag: scan.get(element.tag, element) for element in event.identifier})
                yield 0xFF00, match

    def handle_get(event):
        (scan,) = [scan for scan in scans if scan.SOPInstanceUID == event.identifier.SOPInstanceUID]
        if scan is aborting and not is_repaired.is_set():
            event.assoc.abort()
        yield 1
        if scan is failing and not is_repaired.is_set():
            yield 0xA702, None
        else:
            yield 0xFF00, good if scan is swapped and not is_repaired.is_set() else scan

    entity = pynetdicom.AE("PACS")
    entity.supported_contexts = [QUERY_CONTEXT]
    entity.add_supported_context(StudyRootQueryRetrieveInformationModelGet)
    entity.add_supported_context(good.SOPClassUID, scu_role=True, scp_role=True)
    handlers = [(pynetdicom.evt.EVT_C_FIND, handle_find), (pynetdicom.evt.EVT_C_GET, handle_get)]
    server = entity.start_server(("127.0.0.1", 0), block=False, evt_handlers=handlers)
    options = ["--pacs", f"PACS@127.0.0.1:{server.server_address[1]}", "--study-dates", "20240228-20240301"]
    arguments = [*site.arguments, *options, "--output", tmp_path / "study.csv"]
    try:
        result = run_twinfer(*arguments, check=False)
        assert [row["sop_instance_uid"] for row in read_rows(tmp_path / "study.csv")] == [good.SOPInstanceUID]
        is_repaired.set()
        assert "1 already in" in run_twinfer(*arguments).stdout
    finally:
        server.shutdown()
    assert result.returncode == 1 and "3 scans have no row" in result.stderr
    assert (
        f"{failing.SOPInstanceUID}: the PACS has sent 0 instances, and ended the C-GET with status A702"
        in result.stderr
    )
    assert f"{swapped.SOPInstanceUID}: the PACS has sent another instance" in result.stderr
    assert f"{aborting.SOPInstanceUID}: C-GET failed" in result.stderr


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--pacs", "PACS@pacs.example:104", "--study-dates", "20240101"], "carries patient data in cleartext"),
        (["--pacs", "127.0.0.1:104", "--study-dates", "20240101"], "expected AE_TITLE@HOST:PORT"),
        (["--pacs", "{peer}", "--study-dates", "20240230"], "expected YYYYMMDD"),
        (["--pacs", "{peer}", "--study-dates", "20240102-20240101"], "expected YYYYMMDD"),
        (["--pacs", "{peer}"], "needs either --study-dates or --accession-numbers"),
        (["--pacs", "{peer}", "--study-dates", "20240228", "--ae-title", "STRANGER"], "error: "),
    ],
)
def test_wrong_option_is_refused(run_twinfer, site, tmp_path, options, message):
    options = [option.format(peer=site.peer) for option in options]
    result = run_twinfer(*site.arguments, *options, "--output", tmp_path / "study.csv", check=False)
    assert result.returncode == 1 and message in result.stderr
