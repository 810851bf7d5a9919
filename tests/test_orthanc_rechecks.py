"""No correction in a real Orthanc leaves a report apart from its image without an alert. Orthanc ignores notes."""

import json
import re
import time

import pytest
from conftest import wait_until
from mock_pacs import create_scan
from test_gateway_corrections import run_command
from test_orthanc_corrections import start_site

# Whether the request is then orphaned, and its alert if the report was delivered before the correction.
CORRECTIONS = {
    "none": (False, None),
    "new_uids": (True, None),
    "same_uids": (True, None),
    "new_uids_kept_source": (False, None),
    "same_uids_kept_source": (True, "several_patients"),
    "moved_series": (True, "image_absent"),
    "rejection_note": (True, "image_absent"),
}


@pytest.fixture(scope="module")
def site(run_twinfer, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("orthanc")
    with start_site(run_twinfer, start_cluster, directory, "recheck_interval_s=1") as running_site:
        yield running_site


def list_instances(site, **query):
    instances = site.post_json("/tools/find", {"Level": "Instance", "Query": query, "Expand": True})
    return {instance["MainDicomTags"]["SOPInstanceUID"]: instance["ID"] for instance in instances}


def list_alerts(site, request_id):
    reports = site.gateway.send_request("/v1/reports/misfiled").json["reports"]
    return [report["recheck"] for report in reports if report["request_id"] == request_id]


@pytest.mark.parametrize("kind", CORRECTIONS)
@pytest.mark.parametrize("timing", ["before", "after"])
def test_no_report_stays_apart_from_its_image_without_an_alert(site, timing, kind):
    seed = 2 * list(CORRECTIONS).index(kind) + (timing == "after")
    scan, right_id = create_scan(seed, PatientID=f"FORMER-{seed}"), f"RIGHT-{seed}"
    resources = site.archive_instance(scan)
    if timing == "before":
        site.correct_image(kind, scan, resources, right_id)
    site.send_to_gateway(scan)
    site.wait_for_attempt(scan)
    if timing == "after":
        site.correct_image(kind, scan, resources, right_id)

    (request,) = run_command(site.gateway, "find", study_instance_uid=scan.StudyInstanceUID)
    is_orphaned, alert = CORRECTIONS[kind]
    expected_state = (is_orphaned, alert if timing == "after" else None)

    def has_expected_state():
        state = run_command(site.gateway, "find", request_id=request["request_id"])[0].get("recheck", {})
        is_note_pending = state.get("alert") == "image_absent" and not state["rejected_instance_uids"]
        return (state.get("is_orphaned", False), state.get("alert")) == expected_state and not is_note_pending

    wait_until(has_expected_state, 120)
    alerted_uids = [
        item for state in list_alerts(site, request["request_id"]) for item in state["misfiled_instance_uids"]
    ]
    misfiled_instances = {}
    for patient_id in (scan.PatientID, right_id):
        if not list_instances(site, PatientID=patient_id, Modality="CR"):
            misfiled_instances |= list_instances(site, PatientID=patient_id, Modality="SR\\OT")
    assert set(misfiled_instances) <= set(alerted_uids)
    assert len(misfiled_instances) == (2 if (timing, kind) == ("after", "moved_series") else 0)
    if misfiled_instances:
        (note_id,) = list_instances(site, PatientID=scan.PatientID, Modality="KO").values()
        note = site.orthanc.send_request(f"/instances/{note_id}/simplified-tags").decode()
        assert all(value in note for value in ["113037", *misfiled_instances])
        for instance_id in misfiled_instances.values():
            site.orthanc.send_request(f"/instances/{instance_id}", method="DELETE")
        wait_until(lambda: not list_alerts(site, request["request_id"]), 120)


@pytest.mark.parametrize(
    ("sent_id", "patient_id", "name"),
    [("P4712", "Ж4712", "Doe^Jane"), ("P4713", "P4713", "Łukasz^Żółć"), ("4714", "Ж4714", "Doe^Jane")],
)
def test_note_adds_no_patient_and_no_name_to_the_study(site, sent_id, patient_id, name):
    """Orthanc answers in Latin-1, and drops every other character."""
    scan = create_scan(int(patient_id[1:]), SpecificCharacterSet="ISO_IR 192", PatientID=sent_id, PatientName=name)
    resources = site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    if patient_id != sent_id:
        site.correct_image("same_uids", scan, resources, patient_id)
    site.orthanc.send_request(f"/instances/{list_instances(site)[scan.SOPInstanceUID]}", method="DELETE")

    def is_alert_final():
        (request,) = run_command(site.gateway, "find", study_instance_uid=scan.StudyInstanceUID)
        state = request.get("recheck", {})
        return state.get("rejected_instance_uids") or "could add a patient" in state.get("alert_detail", "")

    wait_until(is_alert_final, 120)
    instance_ids = list_instances(site, StudyInstanceUID=scan.StudyInstanceUID).values()
    instances = [json.loads(site.orthanc.send_request(f"/instances/{key}/simplified-tags")) for key in instance_ids]
    assert {(instance["PatientID"], instance["PatientName"]) for instance in instances} == {(patient_id, name)}


def test_erasure_names_a_corrected_request_or_says_which_corrections_it_may_miss(run_twinfer, start_cluster, tmp_path):
    """With the default schedule. Orthanc gives a moved series new UIDs, so nothing links it to its request."""
    with start_site(run_twinfer, start_cluster, tmp_path) as site:
        scans = {
            kind: create_scan(seed, PatientID=f"FORMER-{seed}")
            for seed, kind in enumerate(["same_uids", "moved_series"])
        }
        resources = {kind: site.archive_instance(scan) for kind, scan in scans.items()}
        for scan in scans.values():
            site.send_to_gateway(scan)
            assert site.wait_for_attempt(scan) == "delivered"
        metric_name = 'twinfer_gateway_dicom_rechecks_total{outcome="confirmed"}'
        wait_until(lambda: site.gateway.cluster.get_metric("gateway0", metric_name) >= 2, 120)
        for kind, scan in scans.items():
            site.correct_image(kind, scan, resources[kind], kind)
        correction_time = time.monotonic()

        (request,) = run_command(site.gateway, "find", patient_id=scans["same_uids"].PatientID)
        warnings = site.gateway.run_requests_command("erase", "--patient-id", "same_uids", check=False).stderr
        assert request["request_id"] in warnings

        (request,) = run_command(site.gateway, "find", patient_id=scans["moved_series"].PatientID)
        correction_age_s = time.monotonic() - correction_time
        warnings = site.gateway.run_requests_command("erase", "--patient-id", "moved_series", check=False).stderr
        age_s = int(re.search(r"neither erased nor named .* in the last (\d+) s", warnings)[1])
        assert request["request_id"] in warnings or age_s >= correction_age_s
