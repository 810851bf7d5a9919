"""The gateway's DICOM interface on a running cluster, with DCMTK's tools and Orthanc as its peers."""

import concurrent.futures
import contextlib
import itertools
import json
import os
import re
import signal
import socket
import ssl
import struct

import numpy as np
import pytest
from conftest import fetch_text, wait_until
from gateway_client import (
    Gateway,
    compile_chest_model,
    compute_references,
    create_certificate,
    select_result,
)
from harness.dicom_files import (
    convert_with_dcmtk,
    create_image_dataset,
    write_dataset,
    write_with_unknown_representations,
)
from harness.dicom_peers import Orthanc, parse_report, reserve_port, run_dcmtk, run_server
from harness.pacs_index import PacsIndex
from PIL import Image
from small_models import ACCEPT_EVERY_IMAGE, compile_linear_model

LOCAL_LINKS = {"gateways": 1, "round_trip_ms": 0, "bandwidth_mbit_s": 0}

DICOM_TYPE = {"Content-Type": "application/dicom"}
# Every generated scan has these.
PATIENT_NAME, PATIENT_ID = "Müller-Testpatient^Zoë", "TESTID4711"


class DicomGateway(Gateway):
    def __init__(self, run_twinfer, cluster, model):
        super().__init__(cluster)
        self.cluster = cluster
        self.version = cluster.publish_model(model)
        node = cluster.get_node("gateway0")
        self.port, self.ae_title = node["dicom_port"], node["ae_title"]

    def run_tool(self, tool, *arguments):
        return run_dcmtk(tool, "-d", "-aec", self.ae_title, "127.0.0.1", self.port, *arguments)

    def store_files(self, *arguments, tool="storescu"):
        """Returns the status of each response."""
        output = self.run_tool(tool, "--no-halt", *arguments)[1]
        return [int(status, 16) for status in re.findall(r"DIMSE Status +: 0x(\w+)", output)]

    def read_metrics(self):
        return fetch_text(self.cluster.get_node("gateway0")["metrics_url"])

    def get_count(self, metric, outcome):
        return self.cluster.get_metric("gateway0", f"twinfer_gateway_dicom_{metric}_total", f'outcome="{outcome}"')

    def kill_and_restart(self):
        self.cluster.kill_node("gateway0")
        self.cluster.restart_node("gateway0")


@pytest.fixture(scope="module")
def compiled(run_twinfer, tmp_path_factory):
    return compile_chest_model(run_twinfer, tmp_path_factory.mktemp("model"), 16)


@pytest.fixture(scope="module")
def create_scan(compiled, tmp_path_factory):
    """create_scan(**attributes) returns a dataset in a new study, with its own pixels, and its file."""
    directory, indices = tmp_path_factory.mktemp("scans"), itertools.count()

    def write_scan(**attributes):
        index = next(indices)
        pixels = np.roll(np.asarray(Image.open(compiled[1][index % 16]).convert("L")), index, axis=1)
        identity = {"SpecificCharacterSet": "ISO_IR 100", "PatientName": PATIENT_NAME, "PatientID": PATIENT_ID}
        dataset = create_image_dataset(pixels.astype(np.uint16) * 16, 12, **identity | attributes)
        return dataset, write_dataset(dataset, directory / f"{index}.dcm")

    return write_scan


@pytest.fixture(scope="module")
def get_reference(run_twinfer, compiled):
    return lambda path: compute_references(run_twinfer, compiled[0], [path])[path]


@pytest.fixture(scope="module")
def pacs(tmp_path_factory):
    return Orthanc(tmp_path_factory.mktemp("orthanc"))


def describe_destination(port, ae_title="ORTHANC"):
    return [f"dicom.reports.address=127.0.0.1:{port}", f"dicom.reports.ae_title={ae_title}"]


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, compiled, pacs):
    settings = [*describe_destination(pacs.dicom_port), "log_level=debug", "dicom.max_association_count=8"]
    with start_cluster(**LOCAL_LINKS, gateway_set=settings) as cluster:
        yield DicomGateway(run_twinfer, cluster, compiled[0])


@pytest.fixture
def running_pacs(pacs, gateway):
    with pacs.run_process(gateway.port):
        yield pacs


def encode_multipart(*files):
    parts = [b"--next part\r\nContent-Type: application/dicom\r\n\r\n" + contents + b"\r\n" for contents in files]
    headers = {"Content-Type": 'Multipart/Related; type="application/dicom"; boundary="next part"'}
    return b"".join(parts) + b"--next part--\r\n", headers


def get_request_id(response):
    return response.json["00081199"]["Value"][0]["00091001"]["Value"][0].rpartition("/")[2]


def test_only_listed_ae_titles_may_associate(gateway):
    assert gateway.run_tool("echoscu")[0] == 0
    assert "Calling AE Title Not Recognized" in gateway.run_tool("echoscu", "-aet", "UNLISTED")[1]
    assert "Called AE Title Not Recognized" in gateway.run_tool("echoscu", "-aec", "OTHER")[1]


def test_storescu_scan_gets_a_report_in_its_study(gateway, running_pacs, create_scan, get_reference, tmp_path):
    dataset, path = create_scan(AccessionNumber="A123", StudyDate="20240229")
    running_pacs.archive_files(path)
    assert gateway.store_files(path) == [0]
    (tmp_path / "report.dcm").write_bytes(running_pacs.wait_for_report(dataset))
    report, items = parse_report((tmp_path / "report.dcm").read_bytes())
    assert items["scores"] == get_reference(path)["scores"]
    assert items["Summary of Analyses"] == "Succeeded"
    assert items["Source of Measurement"] == dataset.SOPInstanceUID
    for keyword in ["PatientName", "PatientID", "AccessionNumber", "StudyDate", "StudyInstanceUID"]:
        assert report[keyword].value == dataset[keyword].value
    exit_code, text = run_dcmtk("dsrdump", "+Pl", tmp_path / "report.dcm")
    print(text)
    assert exit_code == 0
    assert gateway.version in text
    assert not re.search("^[WEF]: ", text, re.MULTILINE)


def test_orthanc_sends_a_scan_and_receives_its_report(gateway, running_pacs, create_scan, get_reference):
    dataset, path = create_scan()
    identifier = json.loads(running_pacs.send_request("/instances", path.read_bytes()))["ID"]
    running_pacs.send_request("/modalities/twinfer/echo", "{}")
    running_pacs.send_request("/modalities/twinfer/store", identifier)
    assert parse_report(running_pacs.wait_for_report(dataset))[1]["scores"] == get_reference(path)["scores"]
    # A PACS that forwards every new instance sends the report back. It is neither scored nor an error.
    study = json.loads(running_pacs.send_request(f"/instances/{identifier}/study"))
    filtered_count = gateway.get_count("instances", "filtered")
    assert len(study["Series"]) == 2
    running_pacs.send_request("/modalities/twinfer/store", study["ID"])
    assert gateway.get_count("instances", "filtered") == filtered_count + 1


def test_resent_instance_gives_one_result(gateway, running_pacs, create_scan, tmp_path):
    dataset, path = create_scan()
    running_pacs.archive_files(path)
    accepted_count = gateway.get_count("instances", "accepted")
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        assert list(executor.map(gateway.store_files, [path] * 4)) == [[0]] * 4
    _, items = parse_report(running_pacs.wait_for_report(dataset))
    assert gateway.get_count("instances", "accepted") == accepted_count + 1
    gateway.kill_and_restart()
    assert gateway.store_files("--propose-jls-lossless", convert_with_dcmtk(dataset, tmp_path, "dcmcjpls")) == [0]
    response = gateway.send_request("/dicomweb/studies", path.read_bytes(), DICOM_TYPE)
    assert get_request_id(response) == items["Request ID"]
    assert gateway.get_count("instances", "accepted") == 0
    # A device that reuses the instance UID in another study must not get the first patient's result.
    other_dataset, other_path = create_scan(SOPInstanceUID=dataset.SOPInstanceUID)
    running_pacs.archive_files(other_path)
    assert gateway.store_files(other_path) == [0]
    assert parse_report(running_pacs.wait_for_report(other_dataset))[1]["scores"] != items["scores"]
    assert len(running_pacs.find_reports(dataset.StudyInstanceUID)) == 1


def test_filter_and_bad_files_affect_one_instance_each(gateway, running_pacs, create_scan):
    cases = [
        ({"BodyPartExamined": "KNEE"}, 0xB006),
        ({"BodyPartExamined": ""}, 0xB006),
        ({"ViewPosition": "LL"}, 0xB006),
        ({"Modality": "CT"}, 0xB006),
        ({"Rows": 9000}, 0xC000),
        ({"NumberOfFrames": 2}, 0xC000),
        ({"SeriesInstanceUID": ""}, 0xC000),
        ({"Modality": "DX", "ViewPosition": "AP", "StrainAdditionalInformation": "x" * 200_000}, 0),
    ]
    datasets, paths = zip(*(create_scan(**attributes) for attributes, _ in cases), strict=True)
    running_pacs.archive_files(
        *(path for dataset, path in zip(datasets, paths, strict=True) if dataset.SeriesInstanceUID)
    )
    assert gateway.store_files(*paths) == [status for _, status in cases]
    running_pacs.wait_for_report(datasets[-1])
    assert not any(running_pacs.find_reports(dataset.StudyInstanceUID) for dataset in datasets[:-1])


def test_stow(gateway, running_pacs, create_scan, get_reference):
    (first, first_path), (second, second_path) = create_scan(), create_scan()
    running_pacs.archive_files(first_path, second_path)
    knee = create_scan(BodyPartExamined="KNEE")[1].read_bytes()
    body, headers = encode_multipart(first_path.read_bytes(), second_path.read_bytes())
    response = gateway.send_request("/dicomweb/studies", body, headers)
    assert (response.status, response.headers["Content-Type"]) == (200, "application/dicom+json")
    assert select_result(gateway.wait_for_result(get_request_id(response))) == get_reference(first_path)
    assert parse_report(running_pacs.wait_for_report(second))[1]["scores"] == get_reference(second_path)["scores"]

    response = gateway.send_request(f"/dicomweb/studies/{first.StudyInstanceUID}", b"preamble\r\n" + body, headers)
    (failure,) = response.json["00081198"]["Value"]
    assert (response.status, failure["00081155"]["Value"]) == (202, [second.SOPInstanceUID])
    assert gateway.send_request("/dicomweb/studies", *encode_multipart(knee)).status == 202
    assert gateway.send_request("/dicomweb/studies", *encode_multipart(b"text", b"")).status == 409
    for invalid_body in [body[:-20], b"", encode_multipart()[0]]:
        assert gateway.send_request("/dicomweb/studies", invalid_body, headers).status == 400
    assert gateway.send_request("/dicomweb/studies", body, {"Content-Type": "image/png"}).status == 415


def test_attributes_of_unknown_representation_reach_the_report(gateway, running_pacs, create_scan):
    dataset, path = create_scan(IssuerOfPatientID="TESTISSUER")
    running_pacs.archive_files(path)
    write_with_unknown_representations(dataset, path, ["PatientID", "IssuerOfPatientID"])
    assert gateway.send_request("/dicomweb/studies", path.read_bytes(), DICOM_TYPE).status == 200
    report = parse_report(running_pacs.wait_for_report(dataset))[0]
    assert (report.PatientID, report.IssuerOfPatientID) == (PATIENT_ID, "TESTISSUER")


def encode_item(item_type, value):
    return struct.pack(">BxH", item_type, len(value)) + value


def encode_pdu(pdu_type, value):
    return struct.pack(">BxI", pdu_type, len(value)) + value


def test_oversized_command_ends_only_its_association(gateway):
    """DCMTK parses a command recursively, in the gateway's own process."""
    syntaxes = encode_item(0x30, b"1.2.840.10008.1.1") + encode_item(0x40, b"1.2.840.10008.1.2")
    request = [
        struct.pack(">Hxx16s16s32x", 1, gateway.ae_title.encode().ljust(16), b"ECHOSCU".ljust(16)),
        encode_item(0x10, b"1.2.840.10008.3.1.1.1"),
        encode_item(0x20, b"\x01\0\0\0" + syntaxes),
        encode_item(0x50, encode_item(0x51, struct.pack(">I", 16384))),
    ]
    nested_sequences = b"\x08\x00\x40\x11\xff\xff\xff\xff\xfe\xff\x00\xe0\xff\xff\xff\xff" * 250
    command_fragment = encode_pdu(4, struct.pack(">IBB", len(nested_sequences) + 2, 1, 1) + nested_sequences)
    aborted_count = gateway.get_count("associations", "aborted")
    with socket.create_connection(("127.0.0.1", gateway.port), timeout=30) as connection:
        connection.sendall(encode_pdu(1, b"".join(request)))
        assert connection.recv(4096)[0] == 2
        with contextlib.suppress(ConnectionError):
            connection.sendall(command_fragment * 400)
            connection.recv(4096)
    wait_until(lambda: gateway.get_count("associations", "aborted") > aborted_count)
    assert gateway.run_tool("echoscu")[0] == 0


def test_silent_connections_block_no_sender(gateway):
    with contextlib.ExitStack() as stack:
        for _ in range(300):
            stack.enter_context(socket.create_connection(("127.0.0.1", gateway.port)))
        assert gateway.run_tool("echoscu", "--acse-timeout", 5)[0] == 0


def test_reports_outlast_a_pacs_outage_and_kills(gateway, pacs, create_scan, get_reference):
    scans = [create_scan() for _ in range(6)]
    for _, path in scans:
        assert gateway.store_files(path) == [0]
        if path in (scans[1][1], scans[4][1]):
            gateway.kill_and_restart()
    wait_until(lambda: gateway.get_count("report_attempts", "no_association") > 0, timeout_s=180)
    with pacs.run_process(gateway.port):
        pacs.archive_files(*(path for _, path in scans))
        for dataset, path in scans:
            assert parse_report(pacs.wait_for_report(dataset))[1]["scores"] == get_reference(path)["scores"]


def test_report_is_sent_again_after_an_abort(gateway, pacs, create_scan):
    dataset, path = create_scan()
    index = PacsIndex()
    index.add_instances(dataset)
    server = index.start_server(("127.0.0.1", pacs.dicom_port), lambda event: event.assoc.abort())
    try:
        assert gateway.store_files(path) == [0]
        wait_until(lambda: gateway.get_count("report_attempts", "failed") >= 2, timeout_s=180)
    finally:
        server.shutdown()
    with pacs.run_process(gateway.port):
        pacs.archive_files(path)
        pacs.wait_for_report(dataset)


def test_report_that_the_pacs_refuses_holds_up_no_other(gateway, pacs, create_scan):
    (refused, refused_path), (other, other_path) = create_scan(AccessionNumber="REFUSED"), create_scan()
    script = pacs.directory / "filter.lua"
    script.write_text(
        'function ReceivedInstanceFilter(dicom) print("offered " .. dicom.AccessionNumber .. dicom.SOPInstanceUID)\n'
        'if dicom.AccessionNumber == "REFUSED" then error("refused") end return true end'
    )

    def list_offered_uids():
        return re.findall(r"offered REFUSED([\d.]+)", (pacs.directory / "orthanc.log").read_text())

    with pacs.run_process(gateway.port):
        pacs.archive_files(refused_path, other_path)
    with pacs.run_process(gateway.port, LuaScripts=[str(script)]):
        assert gateway.store_files(refused_path) == [0]
        wait_until(lambda: len(list_offered_uids()) >= 2, timeout_s=180)
        assert gateway.store_files(other_path) == [0]
        pacs.wait_for_report(other)
        gateway.kill_and_restart()
        assert not pacs.find_reports(refused.StudyInstanceUID)
    with pacs.run_process(gateway.port):
        report, _ = parse_report(pacs.wait_for_report(refused))
    assert set(list_offered_uids()) == {report.SOPInstanceUID}


def test_no_identifier_reaches_a_log_a_metric_or_a_server(gateway, running_pacs, create_scan):
    (dataset, path), (_, bad_path), (_, knee_path) = create_scan(), create_scan(Rows=9), create_scan(Modality="MR")
    running_pacs.archive_files(path)
    assert gateway.store_files(path, bad_path, knee_path) == [0, 0xC000, 0xB006]
    assert gateway.send_request(f"/dicomweb/studies/{dataset.StudyInstanceUID}", b"\x08\0x", DICOM_TYPE).status == 409
    running_pacs.wait_for_report(dataset)
    # pydicom's UIDs all have this root.
    identifiers = [b"Testpatient", PATIENT_ID.encode(), b"1.2.826.0.1.3680043.8.498"]

    def read_outputs():
        files = [path for path in gateway.cluster.directory.glob("nodes/**/*") if path.is_file()]
        return b"".join([*(path.read_bytes() for path in files), gateway.read_metrics().encode()])

    # The spool holds them until the report is delivered.
    wait_until(lambda: not any(identifier in read_outputs() for identifier in identifiers))
    assert not any(identifier in gateway.send_request("/v1/status").body for identifier in identifiers)


def test_failure_is_reported_to_the_pacs(run_twinfer, start_cluster, compiled, create_scan, tmp_path):
    pacs = Orthanc(tmp_path)
    with start_cluster(
        **LOCAL_LINKS, gateway_set=[*describe_destination(pacs.dicom_port), "live_timeout_s=2"]
    ) as cluster:
        gateway = DicomGateway(run_twinfer, cluster, compiled[0])
        assert gateway.send_request("/v2/models/chest").status == 200
        os.kill(cluster.get_node("pair0-party1")["pid"], signal.SIGKILL)
        dataset, path = create_scan()
        with pacs.run_process(gateway.port):
            pacs.archive_files(path)
            assert gateway.store_files(path) == [0]
            (tmp_path / "report.dcm").write_bytes(pacs.wait_for_report(dataset))
    _, items = parse_report((tmp_path / "report.dcm").read_bytes())
    assert (items["Summary of Analyses"], items["scores"]) == ("Failed", {})
    assert items["Algorithm Version"] == gateway.version
    assert "not scored" in run_dcmtk("dsrdump", "+Pl", tmp_path / "report.dcm")[1]


def test_sample_files_with_a_model_for_every_image(run_twinfer, start_cluster, shared_data, tmp_path):
    entries = json.loads((shared_data / "dicom/index.json").read_text())
    model = compile_linear_model(run_twinfer, tmp_path, "chest", flags=ACCEPT_EVERY_IMAGE)
    with start_cluster(**LOCAL_LINKS, gateway_set=["default_model=chest"]) as cluster:
        gateway = DicomGateway(run_twinfer, cluster, model)
        for entry in entries:
            path = shared_data / "dicom" / entry["file"]
            statuses = gateway.store_files("--read-file", "--decompress-never", "--no-uid-checks", path, tool="dcmsend")
            response = gateway.send_request("/dicomweb/studies", path.read_bytes(), DICOM_TYPE)
            if entry["file"] == "structured_report.dcm":
                assert (statuses, response.status) == ([0xB006], 202)
            elif entry["expected"] == "refuse":
                assert statuses == ([] if "truncated" in entry["refusal_reason"] else [0xC000]), entry["file"]
                assert response.status == 409, entry["file"]
            else:
                assert (statuses, response.status) == ([0], 200), entry["file"]
                result = select_result(gateway.wait_for_result(get_request_id(response)))
                expected = json.loads(run_twinfer("reference", model, path, "--json").stdout)
                assert result == select_result(expected), entry["file"]


def test_tls_in_both_directions(run_twinfer, start_cluster, compiled, create_scan, get_reference, tmp_path, request):
    own, root = (create_certificate(tmp_path, name) for name in ["gateway", "root"])
    intermediate, unknown = (create_certificate(tmp_path, name, issuer=root) for name in ["intermediate", "unknown"])
    peer = create_certificate(tmp_path, "pacs", issuer=intermediate)
    other_host = create_certificate(tmp_path, "other_host", "127.0.0.2")
    (tmp_path / "trusted.pem").write_text(intermediate[1].read_text() + other_host[1].read_text())
    (tmp_path / "reports").mkdir()
    port = reserve_port()
    dataset, path = create_scan()
    index = PacsIndex()  # storescp answers no query.
    index.add_instances(dataset)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=own[1])
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(*reversed(query_peer := create_certificate(tmp_path, "query_peer")))
    query_server = index.start_server(("127.0.0.1", 0), lambda _: 0xA700, ssl_context=context)
    request.addfinalizer(query_server.shutdown)
    settings = [
        *describe_destination(port, "STORESCP"),
        f"dicom.query.address=127.0.0.1:{query_server.server_address[1]}",
        "dicom.query.ae_title=PACS",
        f"dicom.query.ca_certificate={query_peer[1]}",
        *(f"{table}.private_key={own[0]}" for table in ["dicom", "dicom.reports", "dicom.query"]),
        *(f"{table}.certificate={own[1]}" for table in ["dicom", "dicom.reports", "dicom.query"]),
        f"dicom.client_ca_certificate={intermediate[1]}",
        f"dicom.reports.ca_certificate={tmp_path / 'trusted.pem'}",
    ]

    def run_receiver(credentials):
        command = ["storescp", "+tls", *credentials, "+cf", own[1], "-od", tmp_path / "reports", port]
        return run_server(command, port, tmp_path / "log")

    with start_cluster(**LOCAL_LINKS, gateway_set=settings) as cluster:
        gateway = DicomGateway(run_twinfer, cluster, compiled[0])
        for options in [[], ["+tla", "+cf", own[1]], ["+tls", *unknown, "+cf", own[1]]]:
            assert gateway.run_tool("echoscu", *options)[0] != 0
        with run_receiver(other_host):
            assert gateway.store_files("+tls", *peer, "+cf", own[1], path) == [0]
            wait_until(lambda: gateway.get_count("report_attempts", "no_association") > 0, timeout_s=180)
        assert not list((tmp_path / "reports").iterdir())
        with run_receiver(peer):
            wait_until(lambda: gateway.get_count("report_attempts", "delivered") == 1, timeout_s=60)
        assert gateway.read_access_entries()[0].items() >= {"client": "STORESCU", "certificate": "pacs"}.items()
    (report_path,) = (tmp_path / "reports").iterdir()
    assert parse_report(report_path.read_bytes())[1]["scores"] == get_reference(path)["scores"]
