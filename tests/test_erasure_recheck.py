"""An erasure deletes what a retraction needs, so it must first know whether one is due."""

import json

import pytest
from conftest import wait_until
from harness.dicom_peers import reserve_port
from mock_pacs import SUCCESS
from pydicom import uid
from spool_operations import SKIPPED, send_scan
from test_gateway_corrections import reject_associations
from test_gateway_resends import change_scan
from test_hl7 import model
from test_hl7_priority import check_retraction, shared_peers, site

__all__ = ["model", "shared_peers", "site"]


@pytest.fixture(scope="module", autouse=True)
def allow_retrieval(shared_peers):
    """Without it, a refused correction gets an alert at once."""
    shared_peers[0].pacs.allow_retrieval()


def erase_patient(site, patient_id):
    return site.gateway.send_request("/v1/requests/erase", json.dumps({"patient_id": patient_id}))


def test_erasure_of_a_corrected_result_waits_for_the_pacs(site):
    original = site.read_message(scan := site.send_first_image(PatientID="WRONG", AccessionNumber="A1"))
    order = {"PatientID": "RIGHT", "AccessionNumber": "A2", "StudyInstanceUID": uid.generate_uid()}
    with reject_associations(site.gateway.pacs):
        site.index.move_study(site.study_uid, **order)
        site.gateway.store_scans([change_scan(scan, **order)])
        response = erase_patient(site, "WRONG")
        assert (response.status, "may need a retraction" in response.json.get("error", "")) == (503, True)
    wait_until(lambda: erase_patient(site, "WRONG").status == 200, 120)
    assert site.receiver.find_retractions(scan)
    check_retraction(site, original)


@pytest.mark.parametrize("is_adopted", [True, False])
def test_erasure_waits_for_a_correction_that_the_pacs_lacks(site, is_adopted):
    original = site.read_message(scan := site.send_first_image(PatientID="FORMER", AccessionNumber="B1"))
    order = {"PatientID": "LATER", "AccessionNumber": "B2", "StudyInstanceUID": uid.generate_uid()}
    site.queue_image(correction := change_scan(scan, **order))
    request_id = site.find_request(correction)["request_id"]
    wait_until(lambda: site.find_request(correction)["status"] == "succeeded", 120)
    response = erase_patient(site, "FORMER")
    assert response.status == 503, response.json
    if is_adopted:
        site.index.move_study(site.study_uid, **order)
    else:
        assert site.gateway.send_request(f"/v1/reports/{request_id}/drop", b"").status == 200
    wait_until(lambda: erase_patient(site, "FORMER").status == 200, 120)
    if is_adopted:
        assert site.receiver.find_retractions(scan)
        check_retraction(site, original)


@pytest.mark.parametrize("history", ["second_correction", "refused_correction", "corrected_patient"])
def test_erasure_waits_for_each_kind_of_early_correction(site, history):
    patient_ids = [f"{prefix}-{history}" for prefix in ("A", "B")]
    original = site.read_message(scan := site.send_first_image(PatientID=patient_ids[0], AccessionNumber="C1"))
    order = {"PatientID": patient_ids[1], "AccessionNumber": "C2", "StudyInstanceUID": uid.generate_uid()}
    site.index.receives_sent_images = False
    with reject_associations(site.gateway.pacs):
        if history == "second_correction":
            site.gateway.store_scans([scan := change_scan(scan, PixelData=site.create_image("negative").PixelData)])
        body_part = "ABDOMEN" if history == "refused_correction" else "CHEST"
        status = send_scan(site.gateway, change_scan(scan, **order, BodyPartExamined=body_part))
    site.index.receives_sent_images = True
    assert status == (SKIPPED if history == "refused_correction" else SUCCESS)
    erased_id = patient_ids[history == "corrected_patient"]
    assert erase_patient(site, erased_id).status == 503
    site.index.move_study(site.study_uid, **order, BodyPartExamined=body_part)
    wait_until(lambda: erase_patient(site, erased_id).status == 200, 120)
    assert site.receiver.find_retractions(scan)
    check_retraction(site, original)


def test_resend_of_the_original_ends_the_wait_for_a_refused_correction(site):
    scan = site.send_first_image(PatientID="KEPT")
    site.index.receives_sent_images = False
    correction = change_scan(scan, PatientID="OTHER", StudyInstanceUID=uid.generate_uid(), BodyPartExamined="ABDOMEN")
    assert send_scan(site.gateway, correction) == SKIPPED
    site.index.receives_sent_images = True
    assert erase_patient(site, "KEPT").status == 503
    site.gateway.store_scans([scan])
    wait_until(lambda: erase_patient(site, "KEPT").status == 200, 120)


def test_erasure_after_a_delivered_correction_needs_no_pacs(site):
    scan = site.send_first_image(PatientID="RENAMED", PatientName="Alder^Ann")
    site.send_image(change_scan(scan, PatientName="Alder^Anna"))
    with reject_associations(site.gateway.pacs):
        response = erase_patient(site, "RENAMED")
    assert (response.status, response.json.get("request_count")) == (200, 2)


def test_erasure_waits_for_an_early_correction_of_the_pixels(site):
    scan = site.send_first_image(PatientID="PIXELS")
    site.queue_image(correction := change_scan(scan, PixelData=site.create_image("negative").PixelData))
    assert erase_patient(site, "PIXELS").status == 503
    site.release_image(correction)
    wait_until(lambda: erase_patient(site, "PIXELS").status == 200, 120)


class LostRetractionError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LostRetractionError, reason="no recheck shows whether the PACS has that version")
def test_erasure_waits_for_a_refused_correction_within_the_study(site):
    scan = site.send_first_image(PatientID="KNEE")
    site.index.receives_sent_images = False
    status = send_scan(site.gateway, change_scan(scan, BodyPartExamined="KNEE"))
    site.index.receives_sent_images = True
    assert status == SKIPPED

    def erase_after_recheck():
        response = erase_patient(site, "KNEE")
        return "its recheck failed" not in response.json.get("error", "") and response

    if wait_until(erase_after_recheck, 120).status == 200 and not site.receiver.find_retractions(scan):
        raise LostRetractionError


def test_resend_that_only_the_filter_refuses_blocks_no_erasure(site):
    scan = site.send_first_image(PatientID="FILTERED", ViewPosition="PA")
    site.restart_gateway(r"\[dicom\]\n", '[dicom]\nviews = ["AP"]\n')
    try:
        assert send_scan(site.gateway, scan) == SKIPPED
        wait_until(lambda: erase_patient(site, "FILTERED").status == 200, 60)
    finally:
        site.restart_gateway(r"views = .*\n", "")


def test_result_that_never_left_blocks_no_erasure(site):
    site.restart_gateway(f":{site.receiver.port}", f":{(closed_port := reserve_port())}")
    try:
        site.gateway.store_scans([scan := site.create_image("positive", PatientID="UNSENT")])
        site.gateway.pacs.wait_for_report(scan, 120)
        site.queue_image(change_scan(scan, PatientID="SUCCESSOR"))
        assert erase_patient(site, "UNSENT").status == 200
    finally:
        site.restart_gateway(f":{closed_port}", f":{site.receiver.port}")


def test_erasure_of_an_uncorrected_result_needs_no_pacs(site):
    scan = site.send_first_image(PatientID="UNCORRECTED")
    with reject_associations(site.gateway.pacs):
        response = erase_patient(site, "UNCORRECTED")
    assert (response.status, response.json["request_count"]) == (200, 1)
    assert site.receiver.find_retractions(scan) == []
