"""A correction that gets no request raises an alert for a result that has already expired."""

import json

import pytest
from conftest import wait_until
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan, start_reporting_gateway
from pydicom import uid
from small_models import compile_linear_model
from spool_operations import store_scan
from test_gateway_corrections import create_note
from test_gateway_resends import change_scan
from test_report_rechecks import create_patient_scan, list_alerts, send_command, submit_scan, wait_for_delivery

EXPOSURE_TIME = "20240301101533"
EXCLUDED = {"BodyPartExamined": "KNEE"}
OTHER_PATIENT = {"PatientID": "RIGHT", "StudyInstanceUID": "2.25.1"}


@pytest.fixture(scope="module", params=["sqlite", "postgres"])
def shared_gateway(request, run_twinfer, start_cluster, tmp_path_factory):
    settings = ["result_retention_hours=0.0001"]
    if request.param == "postgres":
        settings.append(f"database_url={request.getfixturevalue('replicated_postgres').create_database()}")
    directory = tmp_path_factory.mktemp("site")
    model = compile_linear_model(run_twinfer, directory, "chest")
    with start_reporting_gateway(run_twinfer, start_cluster, directory, settings, model=model) as gateway:
        yield gateway


@pytest.fixture
def gateway(shared_gateway):
    yield shared_gateway
    for alert in list_alerts(shared_gateway):
        assert shared_gateway.send_request(f"/v1/reports/{alert['request_id']}/acknowledge", b"").status == 200


def expire_result(gateway, scan):
    """Returns the UID of the scan's report."""
    submit_scan(gateway, scan)
    wait_until(lambda: not gateway.send_request("/v1/status").json["recent_requests"], 120)
    return gateway.pacs.find_reports(scan)[-1].SOPInstanceUID


def list_alerted_uids(gateway):
    return sorted(value for alert in list_alerts(gateway) for value in alert["recheck"]["misfiled_instance_uids"])


@pytest.mark.parametrize(
    ("exposure_time", "changes"),
    [
        (EXPOSURE_TIME, {}),
        ("", {}),
        ("", OTHER_PATIENT),
        (EXPOSURE_TIME, OTHER_PATIENT | {"SOPInstanceUID": "2.25.2"}),
        (EXPOSURE_TIME, {"PixelData": create_scan().PixelData}),
    ],
    ids=["same_patient", "no_time", "other_patient", "other_uid", "other_pixels"],
)
def test_ineligible_correction_after_the_expiry_is_alerted_once(gateway, exposure_time, changes):
    report_uid = expire_result(gateway, scan := create_patient_scan(AcquisitionDateTime=exposure_time))
    store_scan(gateway, correction := change_scan(scan, **EXCLUDED, **changes))
    assert list_alerted_uids(gateway) == [report_uid]
    wait_until(lambda: gateway.send_request("/v1/status").json["spool"]["misfiled_count"] == 1, 120)
    (alert,) = list_alerts(gateway)
    assert gateway.send_request(f"/v1/reports/misfiled?after={alert['request_id']}").json["reports"] == []
    assert gateway.send_request(f"/v1/reports/{alert['request_id']}/acknowledge", b"").status == 200
    store_scan(gateway, correction)
    assert list_alerts(gateway) == []
    wait_until(lambda: gateway.send_request("/v1/status").json["spool"]["misfiled_count"] == 0, 120)


@pytest.mark.parametrize(
    ("exposure_time", "changes"),
    [
        (EXPOSURE_TIME, {"SOPInstanceUID": "2.25.3", "PixelData": create_scan().PixelData}),
        ("", {"PixelData": create_scan().PixelData}),
        (EXPOSURE_TIME, {"PatientIdentityRemoved": "YES"}),
    ],
    ids=["same_time", "same_uid", "anonymized"],
)
def test_other_ineligible_image_raises_no_alert(gateway, exposure_time, changes):
    expire_result(gateway, scan := create_patient_scan(AcquisitionDateTime=exposure_time))
    store_scan(gateway, change_scan(scan, **EXCLUDED, **OTHER_PATIENT, **changes))
    assert list_alerts(gateway) == []


def test_rejection_note_after_the_expiry_is_alerted_for_the_listed_image(gateway):
    scan = create_patient_scan(AcquisitionDateTime=EXPOSURE_TIME)
    expire_result(gateway, change_scan(scan, SOPInstanceUID=uid.generate_uid(), PixelData=create_scan().PixelData))
    report_uid = expire_result(gateway, scan)
    store_scan(gateway, create_note(scan, "113037", [scan.SOPInstanceUID]))
    assert list_alerted_uids(gateway) == [report_uid]


def test_note_under_another_patient_leaves_the_decision_to_a_person(gateway):
    expire_result(gateway, scan := create_patient_scan())
    store_scan(gateway, change_scan(create_note(scan, "113037", [scan.SOPInstanceUID]), PatientID="OTHER"))
    (alert,) = list_alerts(gateway)
    assert "unless that rejects a former version" in alert["recheck"]["alert_detail"]


def test_correction_that_no_recheck_follows_before_the_expiry_is_alerted(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        submit_scan(gateway, scan := create_patient_scan())
        wait_for_delivery(gateway, scan)
        wait_until(lambda: gateway.get_metric('dicom_rechecks_total{outcome="confirmed"}') >= 1, 120)
        gateway.pacs.index.select_query_status = lambda _: OUT_OF_RESOURCES
        store_scan(gateway, change_scan(scan, **EXCLUDED))
        gateway.cluster.kill_node("gateway0")
        gateway.config_file.write_text(f"result_retention_hours = 0.0001\n{gateway.config_file.read_text()}")
        gateway.cluster.restart_node("gateway0")
        wait_until(lambda: not gateway.send_request("/v1/status").json["recent_requests"], 120)
        gateway.pacs.index.select_query_status = lambda _: SUCCESS
        assert list_alerted_uids(gateway) == [gateway.pacs.wait_for_report(scan).SOPInstanceUID]


def test_erasure_of_a_shared_patient_id_keeps_the_digests_of_the_other_patient(gateway):
    scans = [create_patient_scan(PatientID="SHARED", IssuerOfPatientID=issuer) for issuer in ("EAST", "WEST", "NORTH")]
    report_uids = [expire_result(gateway, scan) for scan in scans]
    response = gateway.send_request("/v1/requests/erase", json.dumps({"patient_id": "SHARED"}))
    assert (response.status, "several patients' expired results" in response.json["error"]) == (409, True)
    send_command(gateway, "erase", patient_id="SHARED", issuer_of_patient_id="EAST")
    for scan in scans:
        store_scan(gateway, change_scan(scan, **EXCLUDED))
    assert list_alerted_uids(gateway) == sorted(report_uids[1:])
