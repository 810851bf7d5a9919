"""A message that has waited in a busy or paused gateway undoes nothing that was confirmed meanwhile."""

import contextlib
import http.client
import json
import signal
import time
import types
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until
from gateway_client import Gateway
from harness import resending
from harness.dicom_files import encode_dataset
from harness.resending import resend_delayed_message
from mock_pacs import create_scan, start_reporting_gateway
from pydicom.uid import SecondaryCaptureImageStorage, generate_uid
from small_models import compile_linear_model
from spool_operations import create_rejection_note, deliver_reports, refuse_all_reports
from test_gateway_corrections import run_command
from test_gateway_resends import change_scan

DICOM_TYPE = {"Content-Type": "application/dicom"}
MAX_RECEIPT_AGE_S = 2


@pytest.fixture(scope="module")
def gateways(run_twinfer, start_cluster, replicated_postgres, tmp_path_factory):
    model = compile_linear_model(run_twinfer, tmp_path_factory.mktemp("model"), "chest")
    settings = f"database_url={replicated_postgres.create_database()}"
    with start_cluster(gateways=2, dealers=2, round_trip_ms=0, gateway_set=settings) as cluster:
        cluster.publish_model(model)
        running_gateways = [Gateway(cluster, f"gateway{index}") for index in range(2)]
        for gateway in running_gateways:
            store_scan(gateway, create_scan())
        yield running_gateways


def store_scan(gateway, scan):
    """Repeats the scan while a paused gateway holds the database's lock."""
    wait_until(lambda: gateway.send_request("/dicomweb/studies", encode_dataset(scan), DICOM_TYPE).status == 200, 60)


def assign_new_uids(scan, **attributes):
    uids = {key: generate_uid() for key in ("StudyInstanceUID", "SeriesInstanceUID", "SOPInstanceUID")}
    return change_scan(scan, **uids, **attributes)


def open_connection(gateway):
    return contextlib.closing(http.client.HTTPConnection(gateway.address, timeout=120))


def start_slow_uploads(stack, gateway, scans):
    """Returns a function that sends each upload's last byte, and returns the statuses."""
    uploads = [(stack.enter_context(open_connection(gateway)), encode_dataset(scan)) for scan in scans]
    for connection, contents in uploads:
        connection.request("POST", "/dicomweb/studies", contents[:-1], DICOM_TYPE | {"Content-Length": len(contents)})
    time.sleep(MAX_RECEIPT_AGE_S + 1)

    def finish_uploads():
        for connection, contents in uploads:
            connection.send(contents[-1:])
        return [connection.getresponse().status for connection, _ in uploads]

    return finish_uploads


@contextlib.contextmanager
def pause_first_gateway(cluster):
    cluster.send_signal(["gateway0"], signal.SIGSTOP)
    try:
        time.sleep(MAX_RECEIPT_AGE_S + 1)
        yield
    finally:
        cluster.send_signal(["gateway0"], signal.SIGCONT)


@pytest.mark.needs_free_cores
def test_gateway_that_has_not_stalled_refuses_no_change(run_twinfer, start_cluster, tmp_path):
    """These messages directly follow the start, which is no stall."""
    scan = create_scan(PatientID="FIRST")
    original, correction = encode_dataset(scan), encode_dataset(change_scan(scan, PatientID="SECOND"))
    note, patient = encode_dataset(create_rejection_note(scan)), {"patient_id": "FIRST"}
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:

        def send_message(path, body=None):
            return gateway.send_request(path, body, DICOM_TYPE)

        refuse_all_reports(gateway)
        gateway.pacs.index.add_instances(scan)
        gateway.cluster.kill_node("gateway0")
        gateway.cluster.restart_node("gateway0")
        responses = [send_message("/dicomweb/studies", body) for body in (original, correction, original)]
        responses.append(send_message("/v1/requests/erase", json.dumps(patient)))
        lift = patient | {"sop_instance_uid": scan.SOPInstanceUID}
        responses.append(send_message("/v1/requests/lift", json.dumps(lift)))
        responses += [send_message("/dicomweb/studies", body) for body in (original, note)]
        for request in send_message("/v1/requests/find", json.dumps(patient)).json["requests"]:
            gateway.wait_for_result(request["request_id"])
            responses.append(send_message(f"/v1/reports/{request['request_id']}/release", b""))
    assert [response.status for response in responses] == [*[200] * 6, 202, 200], responses


def test_stall_is_logged_and_a_sender_repeats_no_other_refusal(gateways, monkeypatch):
    def count_attempts():
        attempts = []
        resend_delayed_message(lambda: attempts.append(1) or len(attempts), {1: "instance may be newer", 2: ""}.get)
        return len(attempts)

    cluster, start_time_s = gateways[0].cluster, time.time()
    with monkeypatch.context() as patch:  # Neither a cluster nor a message that has taken time.
        patch.setattr(resending, "CLUSTER_DIRECTORIES", set())
        patch.setattr(resending, "time", types.SimpleNamespace(time=lambda: 0, sleep=lambda _: None))
        assert count_attempts() == 1
    cluster.send_signal(["gateway0"], signal.SIGSTOP)
    time.sleep(resending.MIN_STALL_S + 0.2)
    cluster.send_signal(["gateway0"], signal.SIGCONT)
    wait_until(lambda: resending.has_logged_stall(gateways[0].config_file.with_name("log"), start_time_s), 60)
    monkeypatch.setattr(resending, "time", types.SimpleNamespace(time=lambda: start_time_s, sleep=lambda _: None))
    assert count_attempts() == 2


def test_copy_with_a_slow_body_does_not_undo_a_correction(gateways):
    scan = create_scan(PatientID="SLOW")
    contents = encode_dataset(scan)
    with open_connection(gateways[0]) as connection:
        headers = DICOM_TYPE | {"Content-Length": len(contents)}
        connection.request("POST", "/dicomweb/studies", contents[:-1], headers)
        time.sleep(MAX_RECEIPT_AGE_S + 1)
        store_scan(gateways[0], change_scan(scan, PatientID="RIGHT"))
        connection.send(contents[-1:])
        assert connection.getresponse().status == 503
    assert run_command(gateways[0], "find", patient_id="SLOW") == []


def test_slow_first_upload_does_not_undo_a_refused_correction(gateways):
    scans = [create_scan(index, PatientID="EARLY") for index in range(2)]
    with contextlib.ExitStack() as stack:
        finish_uploads = start_slow_uploads(stack, gateways[0], scans)
        correction = change_scan(scans[0], PatientID="UNDECODABLE", PixelData=b"00")
        assert gateways[1].send_request("/dicomweb/studies", encode_dataset(correction), DICOM_TYPE).status == 409
        assert finish_uploads() == [503, 200]


def test_slow_first_upload_gets_no_report_after_its_correction_with_new_uids(run_twinfer, start_cluster, tmp_path):
    changes = [
        {"PatientID": "ERASED"},
        {"ViewPosition": "LL"},
        {"ViewPosition": "LL", "StudyTime": ""},
        {"PixelData": b"00"},
        {"Modality": "RF"},
        {"Modality": "RF", "SOPClassUID": SecondaryCaptureImageStorage},
    ]
    scans = [create_scan(index, PatientID="MISFILED") for index in range(len(changes))]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway, contextlib.ExitStack() as stack:
        gateway.pacs.index.add_instances(*scans, unchanged := create_scan(9, PatientID="UNCHANGED"))
        finish_uploads = start_slow_uploads(stack, gateway, [*scans, unchanged])
        for scan, change in zip(scans, changes, strict=True):
            correction = assign_new_uids(scan, **{"PatientID": "REFILED"} | change)
            gateway.pacs.index.replace_instance(scan, correction)
            gateway.send_request("/dicomweb/studies", encode_dataset(correction), DICOM_TYPE)
        run_command(gateway, "erase", patient_id="ERASED")
        assert finish_uploads() == [200] * (len(scans) + 1)
        assert set(deliver_reports(gateway, deferred_count=len(scans))) - {"ERASED"} == {"UNCHANGED"}


def test_change_without_a_match_refuses_a_slow_first_upload(gateways):
    scans = [create_scan(PatientID=f"FIRST{index}", AccessionNumber=f"ORDER{index}") for index in range(3)]
    with contextlib.ExitStack() as stack:
        finish_uploads = start_slow_uploads(stack, gateways[0], scans)
        assert run_command(gateways[0], "cancel", study_instance_uid=scans[0].StudyInstanceUID) == []
        assert run_command(gateways[0], "cancel", accession_number="ORDER1") == []
        assert run_command(gateways[0], "erase", patient_id="FIRST2") == []
        assert finish_uploads() == [503] * 3


def test_resumed_gateway_undoes_no_correction_erasure_or_later_scan(gateways):
    paused, other = gateways
    misfiled, erased = create_scan(PatientID="WRONG"), create_scan(PatientID="ERASED")

    def count_responses():
        return paused.cluster.get_metric("gateway0", "twinfer_gateway_http_responses_total")

    expected_count = count_responses() + 3
    with open_connection(paused) as open_copy:
        with pause_first_gateway(paused.cluster):
            for path, body in [
                ("/dicomweb/studies", encode_dataset(erased)),
                ("/v1/requests/erase", json.dumps({"patient_id": "LATER"})),
            ]:
                with open_connection(paused) as abandoned:
                    abandoned.request("POST", path, body, DICOM_TYPE)
            for scan in [erased, change_scan(misfiled, PatientID="RIGHT"), create_scan(PatientID="LATER")]:
                store_scan(other, scan)
            run_command(other, "erase", patient_id="ERASED")
        time.sleep(0.5)  # As for a message that the gateway reads only after its first commit.
        open_copy.request("POST", "/dicomweb/studies", encode_dataset(misfiled), DICOM_TYPE)
        open_copy.getresponse()
    wait_until(lambda: count_responses() >= expected_count)
    counts = {name: len(run_command(other, "find", patient_id=name)) for name in ["WRONG", "ERASED", "LATER"]}
    assert counts == {"WRONG": 0, "ERASED": 0, "LATER": 1}
    assert other.send_request("/v1/requests/find", json.dumps({"patient_id": "ERASED"})).json["exclusion_count"] == 0
    store_scan(paused, misfiled)  # A revert is accepted once the backlog is read.


def test_erasure_ends_the_wait_at_another_gateway(gateways):
    waiting, erasing = gateways
    waiting.cluster.kill_node("pair0-party1")
    with ThreadPoolExecutor() as executor:
        contents = encode_dataset(create_scan(PatientID="WAITING"))
        upload = executor.submit(waiting.send_request, "/v1/models/chest/infer", contents)
        wait_until(lambda: run_command(erasing, "find", patient_id="WAITING"))
        time.sleep(0.5)  # The upload then has read its request for the last time.
        run_command(erasing, "erase", patient_id="WAITING")
        assert upload.result().status == 404
    waiting.cluster.restart_node("pair0-party1")
