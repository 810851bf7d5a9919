"""Whose requests a command finds, and who may read or change them."""

import json
import signal
import socket
import ssl

import pytest
from conftest import edit_file, wait_until
from gateway_client import create_certificate
from harness.dicom_files import encode_dataset
from harness.dicom_peers import is_listening
from mock_pacs import create_scan, start_reporting_gateway
from small_models import write_scans
from test_gateway_corrections import run_command


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, tmp_path_factory):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path_factory.mktemp("model")) as running_gateway:
        yield running_gateway


@pytest.fixture
def picture(tmp_path):
    return next(write_scans(tmp_path / "scans", 1).iterdir()).read_bytes()


@pytest.fixture
def restart_with_http_keys(gateway):
    original_text = gateway.config_file.read_text()

    def restart_gateway(keys):
        gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        gateway.config_file.write_text(original_text)
        edit_file(gateway.config_file, r"administrators = .*", keys)
        gateway.cluster.restart_node("gateway0")

    yield restart_gateway
    restart_gateway("administrators = ['anonymous']")


def upload_file(gateway, contents, headers=None):
    return gateway.send_request("/v1/models/chest/infer", contents, headers)


@pytest.mark.parametrize("patient_ids", [("", ""), ("4711", "  4711")])
def test_erasure_refuses_two_patients_whose_ids_do_not_tell_them_apart(gateway, patient_ids):
    selector = {"accession_number": f"ORDER{patient_ids[0]}"}
    scans = [
        create_scan(PatientID=patient_id, PatientName=name, AccessionNumber=selector["accession_number"])
        for patient_id, name in zip(patient_ids, ["Invented^One", "Invented^Two"], strict=True)
    ]
    gateway.store_scans(scans)
    assert gateway.send_request("/v1/requests/erase", json.dumps(selector)).status == 409
    assert len(run_command(gateway, "erase", study_instance_uid=scans[0].StudyInstanceUID)) == 1
    assert len(run_command(gateway, "erase", **selector)) == 1


def test_patient_id_is_found_in_every_character_set(gateway, picture):
    contents = encode_dataset(create_scan(PatientID="####", SpecificCharacterSet="ISO 2022 IR 100"))
    for name, patient_id, encoding in [
        (b"ISO_IR 203     ", "Š001", "iso8859_15"),
        (b"ISO 2022 IR 100", "Ü002", "latin_1"),
        (b"ISO 2022 IR 144", "Я003", "iso8859_5"),
        (b"GBK            ", "乗05", "gbk"),  # Its second byte is a backslash.
        (b"GB18030        ", "乗06", "gb18030"),
        (b"ISO_IR 13      ", "ｱ‾07", "shift_jis"),
    ]:
        upload_file(gateway, contents.replace(b"ISO 2022 IR 100", name).replace(b"####", patient_id.encode(encoding)))
        assert len(run_command(gateway, "find", patient_id=patient_id)) == 1, name
    for encoding in ["latin_1", "utf_8"]:
        upload_file(gateway, picture, {"Patient-ID": "Ü004".encode(encoding)})
    assert len(run_command(gateway, "find", patient_id="Ü004")) == 2


def test_replay_with_another_patient_id_is_refused(gateway, picture):
    key = {"Idempotency-Key": "patient"}
    headers = [{"Patient-ID": "FIRST"}, {"Patient-ID": "FIRST"}, {}, {"Patient-ID": "SECOND"}]
    assert [upload_file(gateway, picture, key | patient).status for patient in headers] == [200, 200, 200, 409]
    dicom_file, headers = encode_dataset(create_scan()), {"Idempotency-Key": "file", "Patient-ID": "OVERRIDDEN"}
    assert [upload_file(gateway, dicom_file, headers).status for _ in range(2)] == [200, 200]


def test_replayed_result_is_logged_as_read(gateway, picture):
    key = {"Idempotency-Key": "replay"}
    request_id = upload_file(gateway, picture, key).json["request_id"]
    assert "scores" in gateway.send_request("/v1/models/chest/requests", picture, key).json
    entries = [entry for entry in gateway.read_access_entries() if entry.get("request_ids") == [request_id]]
    assert [entry["action"] for entry in entries[-2:]] == ["submit", "read"]


@pytest.mark.parametrize(("model", "status", "outcome"), [("absent", 404, "unknown_model"), ("chest", 400, "invalid")])
def test_refused_tensor_is_counted_and_logged(gateway, model, status, outcome):
    wait_until(lambda: gateway.send_request("/v2/models/chest").status == 200)
    assert gateway.send_request(f"/v2/models/{model}/infer", "{}").status == status
    labels = f'interface="inference_protocol",outcome="{outcome}"'
    assert gateway.cluster.get_metric("gateway0", "twinfer_gateway_submissions_total", labels) == 1
    assert outcome in [entry["outcome"] for entry in gateway.read_access_entries()]


def test_overlay_is_denied_for_equal_pixels_of_another_patient(gateway):
    request_id = upload_file(gateway, encode_dataset(create_scan(PatientID="ONE"))).json["request_id"]
    other_file = encode_dataset(create_scan(PatientID="TWO"))
    assert gateway.send_request(f"/v1/requests/{request_id}/overlay", other_file).status == 403
    gateway.send_request("/v1/reports")
    events = {(entry["action"], entry["outcome"]) for entry in gateway.read_access_entries()}
    assert events >= {("read", "denied"), ("list_reports", "ok")}


def test_access_entry_does_not_continue_a_partial_line(gateway, restart_with_http_keys, tmp_path):
    path = tmp_path / "access.jsonl"
    path.write_text('{"time":')
    gateway.cluster.kill_node("gateway0")
    edit_file(gateway.config_file, "^", f"access_log_file = '{path}'\n")
    gateway.cluster.restart_node("gateway0")
    run_command(gateway, "find", patient_id="NOBODY")
    assert "find" in [json.loads(line)["action"] for line in path.read_text().splitlines()[1:]]


def test_only_an_administrator_drops_or_releases_reports(gateway, restart_with_http_keys):
    restart_with_http_keys("")
    paths = [f"{'0' * 32}/drop", f"{'0' * 32}/release", "release", "retry"]
    assert [gateway.send_request(f"/v1/reports/{path}", b"").status for path in paths] == [403, 403, 403, 200]


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_every_connection_verifies_the_client_certificate(gateway, restart_with_http_keys, tmp_path, version):
    key, certificate = create_certificate(tmp_path, "both")
    restart_with_http_keys(
        f"certificate = '{certificate}'\nprivate_key = '{key}'\nclient_ca_certificate = '{certificate}'"
    )
    context = ssl.create_default_context(cafile=certificate)
    context.load_cert_chain(certificate, key)
    context.maximum_version = version
    host, port = gateway.address.split(":")
    session = None
    for _ in range(2):
        plain_socket = socket.create_connection((host, int(port)), timeout=60)
        with context.wrap_socket(plain_socket, server_hostname=host, session=session) as connection:
            connection.sendall(b"GET /v2/health/live HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert connection.recv(4096).startswith(b"HTTP/1.1 200")
            assert not connection.session_reused
            session = connection.session


@pytest.mark.parametrize(
    ("pattern", "replacement", "message"),
    [
        (r"(?m)^ *address = .*", "address = '0.0.0.0:104'", "in cleartext"),
        (r"(?s)\[dicom\.reports\].*?(?=\n *\[|$)", "", "reaches no PACS"),
    ],
)
def test_dicom_listener_stays_closed_with_cleartext_or_without_reports(
    gateway, restart_with_http_keys, pattern, replacement, message
):
    wait_until(lambda: not gateway.send_request("/v1/reports").json["reports"])
    gateway.cluster.kill_node("gateway0")
    gateway.config_file.write_text(gateway.config_file.read_text().replace("allow_no_reports = true", ""))
    edit_file(gateway.config_file, pattern, replacement)
    gateway.cluster.restart_node("gateway0")
    assert gateway.send_request("/v2/health/live").status == 200
    assert not is_listening(gateway.port)
    assert message in gateway.config_file.with_name("log").read_text()
