"""Senders and archives that stall or stretch the standard."""

import contextlib
import signal
import socket
import ssl
import threading
import time

import pynetdicom
import pytest
from conftest import edit_file, wait_until
from gateway_client import create_certificate
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan, request_association, start_reporting_gateway
from pydicom import uid
from pynetdicom.dimse_messages import C_STORE_RSP
from pynetdicom.dimse_primitives import C_STORE
from small_models import compile_linear_model
from test_gateway_resends import INELIGIBLE
from test_report_delivery import block_reports, queue_reports

PENDING = 0xFF00
# 127.0.0.1, in more characters than DCMTK's field for an address has.
LONG_HOST_NAME = "0x7f.0.0." + "1".rjust(60, "0")


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    flags = ["--modalities", "*", "--body-parts", "*", "--views", "*"]
    return compile_linear_model(run_twinfer, tmp_path_factory.mktemp("model"), "chest", flags=flags)


@pytest.fixture
def gateway(run_twinfer, start_cluster, model):
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, model=model) as running_gateway:
        yield running_gateway


def restart_with_report_keys(gateway, keys):
    gateway.cluster.kill_node("gateway0")
    edit_file(gateway.config_file, r"(?m)^ *address = .*", keys)
    gateway.cluster.restart_node("gateway0")


def add_preceding_response(pacs, status, message_id_offset=0):
    def handle_store(event):
        response = C_STORE()
        response.MessageIDBeingRespondedTo = event.request.MessageID + message_id_offset
        response.Status = status
        event.assoc.dimse.send_msg(response, event.context.context_id)
        return pacs.handle_store(event)

    pacs.server.bind(pynetdicom.evt.EVT_C_STORE, handle_store)


@pytest.mark.parametrize(("status", "message_id_offset"), [(PENDING, 0), (SUCCESS, 100)])
def test_report_is_delivered_only_by_its_own_final_response(gateway, status, message_id_offset):
    pacs = gateway.pacs
    add_preceding_response(pacs, status, message_id_offset)
    pacs.select_status = lambda _: SUCCESS if status == PENDING else OUT_OF_RESOURCES
    gateway.store_scans([create_scan()])
    selector = "twinfer_gateway_dicom_report_attempts_total"
    wait_until(lambda: gateway.cluster.get_metric("gateway0", selector))
    assert gateway.cluster.get_metric("gateway0", selector, 'outcome="delivered"') == (status == PENDING)


def test_refusal_is_not_hidden_by_the_previous_reports_final_response(gateway):
    restart_with_report_keys(gateway, r"\g<0>\nmax_association_count = 1\noverlays = false")
    pacs = gateway.pacs
    add_preceding_response(pacs, PENDING)
    # Both reports are due before the association opens, so they share it.
    pacs.server.bind(pynetdicom.evt.EVT_REQUESTED, lambda _: pacs.is_released.wait())
    pacs.select_status = lambda _: OUT_OF_RESOURCES if len(pacs.offered_reports) == 2 else SUCCESS
    gateway.store_scans(scans := [create_scan(seed) for seed in range(2)])
    gateway.wait_for_outcomes()
    pacs.is_released.set()
    wait_until(lambda: all(map(pacs.find_reports, scans)), 60)
    assert len(pacs.offered_reports) == 3


def test_response_with_empty_uids_delivers_the_report(gateway, monkeypatch):
    convert_primitive = C_STORE_RSP.primitive_to_message

    def convert_without_uids(message, primitive):
        convert_primitive(message, primitive)
        message.command_set.AffectedSOPClassUID = message.command_set.AffectedSOPInstanceUID = ""
        message._set_command_group_length()

    monkeypatch.setattr(C_STORE_RSP, "primitive_to_message", convert_without_uids)
    gateway.store_scans([create_scan()])
    wait_until(lambda: gateway.get_metric('dicom_report_attempts_total{outcome="delivered"}'))


def test_report_reaches_a_pacs_with_a_long_host_name(gateway):
    edit_file(gateway.config_file, r"\[dicom\]", "[dicom]\nallow_cleartext = true")
    restart_with_report_keys(gateway, f"address = '{LONG_HOST_NAME}:{gateway.pacs.server.server_address[1]}'")
    gateway.store_scans([scan := create_scan()])
    assert gateway.pacs.wait_for_report(scan).PatientID == scan.PatientID


def test_forwarded_report_is_skipped_also_with_over_50_transfer_syntaxes(gateway):
    gateway.store_scans([scan := create_scan()])
    report = gateway.pacs.wait_for_report(scan)
    for private_count in [0, 60]:
        entity = pynetdicom.AE("STORESCU")
        syntaxes = [f"2.25.{index}" for index in range(private_count)]
        entity.add_requested_context(report.SOPClassUID, [*syntaxes, uid.ExplicitVRLittleEndian])
        association = request_association(entity, gateway.port)
        assert association.send_c_store(report).Status == INELIGIBLE
        association.release()


def test_stalled_peers_outlast_no_timeout(gateway):
    """The PACS stops reading within an overlay, and a sender within its association request."""
    pacs, stalls = gateway.pacs, threading.Semaphore(0)

    def stall_in_overlay(event):
        if len(event.data) > 15_000 and not pacs.is_released.is_set():
            stalls.release()
            pacs.is_released.wait(300)

    pacs.server.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    pacs.server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    pacs.server.bind(pynetdicom.evt.EVT_DATA_RECV, stall_in_overlay)
    restart_with_report_keys(gateway, r"\g<0>\noverlays = true")
    gateway.store_scans([create_scan()])
    assert stalls.acquire(timeout=60)
    with socket.create_connection(("127.0.0.1", gateway.port), timeout=30) as sender:
        sender.sendall(b"\x01\0" + (200).to_bytes(4, "big") + b"\0\x01\0\0TWINFER")
        with contextlib.suppress(ConnectionResetError):
            assert sender.recv(100) == b""
    assert stalls.acquire(timeout=30)  # The retry.
    start_time = time.monotonic()
    gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
    assert time.monotonic() - start_time < 20


def test_report_does_not_start_after_a_cancellation_while_it_is_built(run_twinfer, start_cluster, tmp_path):
    model = compile_linear_model(run_twinfer, tmp_path, "chest", logit_count=8192)  # Its report takes seconds.
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, model=model) as gateway:
        gateway.store_scans([create_scan(PatientID="WRONG")])
        wait_until(lambda: any(item.is_established for item in gateway.pacs.server.active_associations), 120)
        time.sleep(0.1)
        assert gateway.send_request("/v1/requests/cancel", '{"patient_id": "WRONG"}').status == 200
        wait_until(lambda: not gateway.pacs.server.active_associations, 120)
        assert not gateway.pacs.offered_reports


@pytest.mark.parametrize("max_association_count", [2, 1])
def test_slow_releases_delay_no_report(gateway, max_association_count):
    def delay_release(event):
        if isinstance(event.primitive, pynetdicom.pdu_primitives.A_RELEASE):
            release_starts.append(time.monotonic())
            gateway.pacs.is_released.wait(120)

    release_starts = []
    address = f"address = '127.0.0.1:{gateway.pacs.server.server_address[1]}'"
    restart_with_report_keys(gateway, f"{address}\nmax_association_count = {max_association_count}")
    gateway.pacs.server.bind(pynetdicom.evt.EVT_ACSE_RECV, delay_release)
    for index in range(3):
        gateway.store_scans([scan := create_scan(index)])
        gateway.pacs.wait_for_report(scan, timeout_s=20)
        wait_until(lambda: release_starts)
        time.sleep(0.6)  # Above the time after which an idle association is released.


@pytest.mark.needs_free_cores
def test_many_unanswered_reports_delay_no_other(gateway):
    block_reports(gateway.pacs, "UNANSWERED")
    queue_reports(gateway, [create_scan(seed, PatientID="UNANSWERED") for seed in range(14)])
    wait_until(lambda: len(gateway.pacs.offered_reports) >= 14, 60)
    gateway.store_scans([scan := create_scan()])
    gateway.pacs.wait_for_report(scan)
    assert gateway.get_metric('destination_attempts_total{destination="pacs",outcome="failed"}') == 0  # No timeout.


class DelayedReportError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=DelayedReportError, reason="each occupies an association until its timeout")
def test_unanswered_reports_of_many_patients_delay_no_other(gateway):
    def select_status(report):
        gateway.pacs.is_released.wait(0 if report.PatientID == "OTHER" else 300)
        return SUCCESS

    gateway.pacs.select_status = select_status
    queue_reports(gateway, [create_scan(seed, PatientID=f"UNANSWERED{seed}") for seed in range(15)])
    wait_until(lambda: len(gateway.pacs.offered_reports) >= 15, 120)
    gateway.store_scans([scan := create_scan(PatientID="OTHER")])
    gateway.pacs.wait_for_report(scan, 120)
    if gateway.get_metric('destination_attempts_total{destination="pacs",outcome="failed"}') > 0:
        raise DelayedReportError


def test_ecdsa_certificate_serves_tls_1_2(start_cluster, tmp_path):
    key, certificate = create_certificate(tmp_path, "own", key_options=("ec", "-pkeyopt", "ec_paramgen_curve:P-256"))
    context = ssl.create_default_context(cafile=certificate)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with (
        start_cluster(
            gateways=1, gateway_set=[f"dicom.private_key={key}", f"dicom.certificate={certificate}"]
        ) as cluster,
        socket.create_connection(("127.0.0.1", cluster.get_node("gateway0")["dicom_port"]), 60) as connection,
        context.wrap_socket(connection, server_hostname="127.0.0.1") as tls_connection,
    ):
        assert "ECDSA" in tls_connection.cipher()[0]
