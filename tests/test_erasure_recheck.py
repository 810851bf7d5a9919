"""An erasure deletes what a retraction needs, so it must first know whether one is due."""

import json

from conftest import wait_until
from pydicom import uid
from test_gateway_corrections import reject_associations
from test_gateway_resends import change_scan
from test_hl7 import model
from test_hl7_priority import check_retraction, shared_peers, site

__all__ = ["model", "shared_peers", "site"]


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


def test_erasure_of_an_uncorrected_result_needs_no_pacs(site):
    scan = site.send_first_image(PatientID="UNCORRECTED")
    with reject_associations(site.gateway.pacs):
        response = erase_patient(site, "UNCORRECTED")
    assert (response.status, response.json["request_count"]) == (200, 1)
    assert site.receiver.find_retractions(scan) == []
