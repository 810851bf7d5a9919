"""The image itself decides, and not a STUDY answer that a former report may have given. With a real Orthanc."""

import io
import itertools

import pydicom
import pytest
from conftest import wait_until
from harness.dicom_files import encode_dataset
from hl7_receiver import Hl7Receiver, get_field, is_retraction
from mock_pacs import SUCCESS, MockPacs, create_scan
from pydicom import uid
from small_models import IMAGE_SIZE
from test_destinations import describe_peer, format_destinations
from test_gateway_corrections import create_note, run_command
from test_gateway_resends import change_scan
from test_orthanc_corrections import start_site

SEEDS = itertools.count(1)
OTHER_PERSON = {"PatientName": "Birch^Bob", "PatientBirthDate": "19990909"}


@pytest.fixture(scope="module")
def shared_site(run_twinfer, start_cluster, tmp_path_factory):
    """Rechecks each request every second. Results also go to an HL7 receiver and to the DICOM destination `viewer`."""
    receiver, viewer = Hl7Receiver(), MockPacs(64)
    settings = [f"hl7.address=127.0.0.1:{receiver.port}"]
    settings.append(format_destinations(describe_peer("viewer", viewer.server.server_address[1])))
    options = {"gateway_settings": settings, "OverwriteInstances": True}
    directory = tmp_path_factory.mktemp("orthanc")
    with (
        receiver.run_server(),
        start_site(run_twinfer, start_cluster, directory, "recheck_interval_s=1", **options) as site,
    ):
        site.receiver, site.viewer = receiver, viewer
        yield site
    viewer.server.shutdown()


@pytest.fixture
def site(shared_site):
    yield shared_site
    shared_site.viewer.select_status = lambda _: SUCCESS
    for request in shared_site.gateway.send_request("/v1/status").json["recent_requests"]:
        run_command(shared_site.gateway, "erase", request_id=request["request_id"])


def create_patient_scan(**attributes):
    """No two have one patient, picture or study time."""
    seed = next(SEEDS)
    times = {"StudyTime": f"10{seed // 60:02}{seed % 60:02}", "AcquisitionDateTime": f"2024030111{seed % 60:02}00"}
    defaults = {"PatientID": f"P{seed}", "PatientBirthDate": "19500101", "StudyDate": "20240301", **times}
    return create_scan(seed, **defaults | attributes)


def describe_universal_issuer(entity_id):
    item = change_scan(pydicom.Dataset(), UniversalEntityID=entity_id, UniversalEntityIDType="ISO")
    return {"IssuerOfPatientIDQualifiersSequence": [item]}


def list_requests(site, scan):
    requests = run_command(site.gateway, "find", study_instance_uid=scan.StudyInstanceUID)
    return [request for request in requests if request["sop_instance_uid"] == scan.SOPInstanceUID]


def wait_for_outcome(site, scan):
    """Returns "delivered" once every destination has the last request's result, or the cause of a deferral."""

    def get_outcome():
        request = list_requests(site, scan)[-1]
        reports = site.gateway.send_request("/v1/reports").json["reports"]
        causes = [report["last_error"] or "" for report in reports if report["request_id"] == request["request_id"]]
        deferral = next((cause for cause in causes if cause.startswith("the PACS has")), None)
        return deferral or (request["report"]["status"] == "delivered" and not causes and "delivered")

    return wait_until(get_outcome, 120)


def deliver_scan(site, scan):
    resources = site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert wait_for_outcome(site, scan) == "delivered"
    return resources


def read_instances(site, scan, modality):
    query = {"Level": "Instance", "Query": {"StudyInstanceUID": scan.StudyInstanceUID, "Modality": modality}}
    files = [site.orthanc.send_request(f"/instances/{key}/file") for key in site.post_json("/tools/find", query)]
    return [pydicom.dcmread(io.BytesIO(contents)) for contents in files]


def get_recheck(site, scan, request_index=0):
    return list_requests(site, scan)[request_index].get("recheck", {})


def wait_for_rechecks(site):
    """Returns once each request has had a whole recheck since this call, if a test has at most 3."""

    def count_rechecks():
        names = ["confirmed", "orphaned", "misfiled", "failed"]
        metrics = [f'twinfer_gateway_dicom_rechecks_total{{outcome="{name}"}}' for name in names]
        return sum(site.gateway.cluster.get_metric("gateway0", metric) for metric in metrics)

    expected_count = count_rechecks() + 3 * len(site.gateway.send_request("/v1/status").json["recent_requests"]) + 2
    wait_until(lambda: count_rechecks() >= expected_count, 120)


def wait_for_retraction(site, scan, report):
    """Both DICOM destinations get a note for `report`."""
    wait_until(lambda: report.SOPInstanceUID in get_recheck(site, scan).get("rejected_instance_uids", []), 60)
    wait_until(lambda: report.SOPInstanceUID in site.viewer.index.rejected_uids, 60)
    assert scan.SOPInstanceUID not in site.viewer.index.rejected_uids


def delay_viewer(site, scan):
    """Returns the function that lets `viewer` accept reports, once Orthanc has its own."""
    site.viewer.select_status = lambda _: 0xA700
    site.archive_instance(scan)
    site.send_to_gateway(scan)
    wait_until(lambda: read_instances(site, scan, "OT"), 120)

    def accept_reports():
        # An attempt that has begun before the correction must still be refused.
        wait_until(lambda: get_recheck(site, scan).get("is_orphaned"), 60)
        assert wait_for_outcome(site, scan) != "delivered"
        site.viewer.select_status = lambda _: SUCCESS

    return accept_reports


@pytest.mark.parametrize(
    ("attributes", "correction", "cause"),
    [
        ({"IssuerOfPatientID": "EAST"}, {"IssuerOfPatientID": "WEST"}, "another Issuer"),
        ({"IssuerOfPatientID": "ГКБ"}, {"IssuerOfPatientID": "ЦРБ"}, "another Issuer"),
        (describe_universal_issuer("1.2.3"), describe_universal_issuer("1.2.4"), "another Issuer"),
        ({"PatientID": ""}, {"PatientName": "Birch^Bob"}, "another name or birth date"),
        ({}, OTHER_PERSON, "another name and birth date"),
    ],
    ids=["issuer", "issuer_that_the_answer_omits", "universal_issuer", "no_id", "no_issuer"],
)
def test_own_report_confirms_no_former_patient(site, attributes, correction, cause):
    scan = create_patient_scan(SpecificCharacterSet="ISO_IR 192", **attributes)
    accept_reports = delay_viewer(site, scan)
    site.archive_instance(change_scan(scan, **correction))
    accept_reports()
    assert cause in wait_for_outcome(site, scan)
    assert (get_recheck(site, scan)["alert"], site.viewer.find_reports(scan)) == ("several_patients", [])


def test_own_report_reverts_no_correction(site):
    scan = create_patient_scan(AccessionNumber="FORMER", PatientName="Unknown^Trauma")
    deliver_scan(site, scan)
    deliver_scan(site, change_scan(scan, AccessionNumber="RIGHT", **OTHER_PERSON))
    _, message = (item for item in site.receiver.find_messages(scan) if not is_retraction(item))
    fields = [get_field(message, *field) for field in [("OBR", 18), ("PID", 5), ("PID", 7)]]
    assert fields == ["RIGHT", *OTHER_PERSON.values()]


def test_report_takes_the_update_of_its_image_although_the_study_has_the_former_value(site):
    scan = create_patient_scan(AccessionNumber="FORMER")
    site.archive_instance(change_scan(scan, SOPInstanceUID=uid.generate_uid()))
    site.archive_instance(change_scan(scan, AccessionNumber="RIGHT"))
    site.send_to_gateway(scan)
    assert get_field(site.receiver.wait_for_message(scan), "OBR", 18) == "RIGHT"


@pytest.mark.parametrize("is_original_delivered", [False, True])
def test_original_beside_its_forwarded_copy_is_alerted_until_it_is_deleted(site, is_original_delivered):
    """Without a Study Time, only the spool links the two."""
    original = create_patient_scan(StudyTime="")
    copy = create_corrected_copy(original)
    if is_original_delivered:
        resources = deliver_scan(site, original)
        deliver_scan(site, copy)
    else:
        site.send_to_gateway(original)
        deliver_scan(site, copy)
        resources = site.archive_instance(original)
        site.gateway.send_request("/v1/reports/retry", b"")
        assert "exposure under another patient" in wait_for_outcome(site, original)
        assert (read_instances(site, original, "SR"), site.receiver.find_messages(original)) == ([], [])
    wait_until(
        lambda: {get_recheck(site, scan).get("alert") for scan in (original, copy)} == {"duplicate_exposure"}, 60
    )
    request_id = list_requests(site, original)[0]["request_id"]
    assert site.gateway.send_request(f"/v1/reports/{request_id}/acknowledge", b"").status == 200
    wait_for_rechecks(site)
    assert [get_recheck(site, scan)["alert"] for scan in (original, copy)] == [None, "duplicate_exposure"]
    site.orthanc.send_request(f"/studies/{resources['ParentStudy']}", method="DELETE")
    wait_until(lambda: get_recheck(site, copy)["alert"] is None, 60)


@pytest.mark.parametrize(
    "difference",
    [
        {"PatientIdentityRemoved": "YES"},
        {"AcquisitionDateTime": "20240301120000"},
        {"PixelData": create_scan().PixelData},
    ],
    ids=["anonymized", "time", "pixels"],
)
def test_other_exposure_of_the_same_study_time_stops_no_report(site, difference):
    scan = create_patient_scan()
    uids = {keyword: uid.generate_uid() for keyword in ("StudyInstanceUID", "SeriesInstanceUID", "SOPInstanceUID")}
    deliver_scan(site, change_scan(scan, PatientID=f"OTHER-{scan.PatientID}", **uids, **difference))
    deliver_scan(site, scan)
    wait_for_rechecks(site)
    assert site.gateway.send_request("/v1/reports/misfiled").json["reports"] == []


def test_anonymized_copy_with_retained_uids_stops_no_report(site):
    scan = create_patient_scan()
    site.archive_instance(change_scan(scan, PatientID="PSEUDONYM", PatientName="X", PatientIdentityRemoved="YES"))
    deliver_scan(site, scan)
    assert [report.PatientID for report in read_instances(site, scan, "SR")] == [scan.PatientID]


def archive_note(site, scan, title, *listed_uids):
    site.archive_instance(change_scan(create_note(scan, title, listed_uids), SeriesInstanceUID=uid.generate_uid()))


def create_corrected_copy(original):
    uids = {keyword: uid.generate_uid() for keyword in ("StudyInstanceUID", "SeriesInstanceUID", "SOPInstanceUID")}
    return change_scan(original, PatientID=f"RIGHT-{original.PatientID}", **uids)


def test_second_request_does_not_make_an_original_the_later_image(site):
    site.archive_instance(copy := create_corrected_copy(original := create_patient_scan()))
    site.archive_instance(original)
    site.send_to_gateway(original)
    deliver_scan(site, copy)
    assert "exposure under another patient" in wait_for_outcome(site, original)
    request_id = list_requests(site, original)[0]["request_id"]
    assert site.gateway.send_request(f"/v1/reports/{request_id}/drop", b"").status == 200
    site.send_to_gateway(original)
    assert "exposure under another patient" in wait_for_outcome(site, original)


@pytest.mark.parametrize("note_receiver", ["pacs", "gateway"])
def test_rejected_original_stops_no_report_of_its_copy(site, note_receiver):
    site.archive_instance(original := create_patient_scan())
    if note_receiver == "pacs":
        archive_note(site, original, "113037", original.SOPInstanceUID)
    else:
        note = encode_dataset(create_note(original, "113037", [original.SOPInstanceUID]))
        site.gateway.send_request("/dicomweb/studies", note, {"Content-Type": "application/dicom"})
    deliver_scan(site, create_corrected_copy(original))


def test_note_with_a_long_list_retracts_only_the_listed_image(site):
    deliver_scan(site, scan := create_patient_scan())
    (report,) = read_instances(site, scan, "SR")
    unlisted = change_scan(scan, SOPInstanceUID=uid.generate_uid(), PixelData=create_patient_scan().PixelData)
    deliver_scan(site, unlisted)
    archive_note(site, scan, "113037", *(uid.generate_uid() for _ in range(24)), scan.SOPInstanceUID)
    wait_for_retraction(site, scan, report)
    wait_for_rechecks(site)
    # A query that has failed once leaves a state, whereas a retraction stays in it for good.
    assert not any(get_recheck(site, unlisted).get(key) for key in ("is_orphaned", "alert", "rejected_instance_uids"))
    assert not site.receiver.find_retractions(unlisted)


CORRECTIONS = {
    "note": ("a rejection note", None),
    "body_part": ("the model excludes", {"BodyPartExamined": "KNEE"}),
    "description": ("the model excludes", {"SeriesDescription": "Chest lateral"}),
    "pixels": ("other pixels", {"PixelData": create_scan().PixelData, "ContentTime": "120000"}),
}


@pytest.mark.parametrize("kind", CORRECTIONS)
@pytest.mark.parametrize("is_delivered", [False, True])
def test_correction_that_only_orthanc_has_stops_or_retracts_the_result(site, kind, is_delivered):
    scan = create_patient_scan(ViewPosition="", SeriesDescription="Chest PA")
    cause, attributes = CORRECTIONS[kind]
    (deliver_scan if is_delivered else type(site).archive_instance)(site, scan)
    if attributes:
        site.archive_instance(change_scan(scan, **attributes))
    else:
        archive_note(site, scan, "113037", scan.SOPInstanceUID)
    if is_delivered:
        wait_for_retraction(site, scan, *read_instances(site, scan, "SR"))
    else:
        site.send_to_gateway(scan)
        assert cause in wait_for_outcome(site, scan)
        assert read_instances(site, scan, "SR") == []


def test_release_from_a_note_does_not_cover_a_later_one_that_only_the_pacs_has(site):
    scan = create_patient_scan()
    note = change_scan(create_note(scan, "113037", [scan.SOPInstanceUID]), SeriesInstanceUID=uid.generate_uid())
    site.archive_instance(note)
    site.gateway.send_request("/dicomweb/studies", encode_dataset(note), {"Content-Type": "application/dicom"})
    site.archive_instance(scan)
    site.send_to_gateway(scan)
    release_path = f"/v1/reports/{list_requests(site, scan)[0]['request_id']}/release"
    wait_until(lambda: site.gateway.send_request(release_path, b"").status == 200)
    assert wait_for_outcome(site, scan) == "delivered"
    wait_for_rechecks(site)
    assert site.receiver.find_retractions(scan) == []
    archive_note(site, scan, "113037", scan.SOPInstanceUID)
    wait_until(lambda: site.receiver.find_retractions(scan), 60)


def test_note_that_only_the_gateway_gets_after_the_delivery_retracts_the_result(site):
    deliver_scan(site, scan := create_patient_scan())
    note = encode_dataset(create_note(scan, "113037", [scan.SOPInstanceUID]))
    site.gateway.send_request("/dicomweb/studies", note, {"Content-Type": "application/dicom"})
    wait_for_retraction(site, scan, *read_instances(site, scan, "SR"))
    wait_until(lambda: site.receiver.find_retractions(scan), 60)
    assert get_recheck(site, scan)["alert"] == "image_absent"


def test_note_retracts_the_message_of_a_study_that_the_pacs_has_deleted(site):
    resources = deliver_scan(site, scan := create_patient_scan())
    site.orthanc.send_request(f"/studies/{resources['ParentStudy']}", method="DELETE")
    wait_for_rechecks(site)
    assert site.receiver.find_retractions(scan) == []
    note = encode_dataset(create_note(scan, "113037", [scan.SOPInstanceUID]))
    site.gateway.send_request("/dicomweb/studies", note, {"Content-Type": "application/dicom"})
    wait_until(lambda: site.receiver.find_retractions(scan), 60)


class UnnoticedCorrectionError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=UnnoticedCorrectionError, reason="no C-FIND shows the new pixels")
def test_pixels_that_only_the_pacs_replaces_without_another_attribute_get_no_report(site):
    scan = create_patient_scan()
    site.archive_instance(change_scan(scan, PixelData=create_scan().PixelData))
    site.send_to_gateway(scan)
    if wait_for_outcome(site, scan) == "delivered":
        raise UnnoticedCorrectionError


def test_harmless_changes_and_selections_stop_no_report(site):
    scan = create_patient_scan()
    site.archive_instance(change_scan(scan, SeriesDescription="Chest PA"))
    archive_note(site, scan, "113000", scan.SOPInstanceUID)  # Of Interest.
    archive_note(site, scan, "113037", uid.generate_uid())
    site.send_to_gateway(scan)
    assert wait_for_outcome(site, scan) == "delivered"
    wait_for_rechecks(site)
    assert get_recheck(site, scan) == {}


def test_lossy_copy_in_the_pacs_stops_no_report(site):
    scan = create_patient_scan()
    pixels = bytes(value ^ 3 for value in scan.PixelData[: IMAGE_SIZE * IMAGE_SIZE])
    site.archive_instance(change_scan(scan, PixelData=pixels, LossyImageCompression="01", ImageType="DERIVED"))
    site.send_to_gateway(scan)
    assert wait_for_outcome(site, scan) == "delivered"


def test_correction_retracts_the_former_report_and_a_delayed_copy_gets_none(site):
    scan = create_patient_scan()
    deliver_scan(site, scan)
    (former_report,) = read_instances(site, scan, "SR")
    deliver_scan(site, change_scan(scan, PixelData=create_scan().PixelData))
    site.send_to_gateway(scan)
    assert "other pixels" in wait_for_outcome(site, scan)
    wait_for_retraction(site, scan, former_report)
    wait_for_rechecks(site)
    assert (len(read_instances(site, scan, "SR")), get_recheck(site, scan, 1)) == (2, {})


def test_image_that_returns_after_its_retraction_gets_a_new_report(site):
    resources = deliver_scan(site, scan := create_patient_scan())
    (report,) = read_instances(site, scan, "SR")
    site.orthanc.send_request(f"/instances/{resources['ID']}", method="DELETE")
    wait_for_retraction(site, scan, report)
    site.archive_instance(scan)
    wait_until(lambda: len(read_instances(site, scan, "SR")) == 2, 60)
    wait_until(lambda: not site.gateway.send_request("/v1/reports/misfiled").json["reports"], 60)


def test_reimported_study_gets_a_new_report(site):
    """Only once without a person, so that a PACS that returns no report cannot cause an endless series of them."""

    def import_study_again():
        site.orthanc.send_request(f"/studies/{resources['ParentStudy']}", method="DELETE")
        site.archive_instance(scan)
        site.send_to_gateway(scan)

    resources = deliver_scan(site, scan := create_patient_scan())
    import_study_again()
    wait_until(lambda: read_instances(site, scan, "SR"), 60)
    assert wait_for_outcome(site, scan) == "delivered"
    import_study_again()
    wait_until(lambda: get_recheck(site, scan, 1).get("alert") == "report_missing", 60)
    wait_for_rechecks(site)
    assert len(list_requests(site, scan)) == 2
    site.send_to_gateway(scan)
    wait_until(lambda: read_instances(site, scan, "SR"), 60)


def test_image_in_another_series_raises_no_alert_for_a_copy(site):
    resources = deliver_scan(site, scan := create_patient_scan())
    query = {"Level": "Series", "Query": {"StudyInstanceUID": scan.StudyInstanceUID}}
    series_ids = site.post_json("/tools/find", query)
    site.archive_instance(change_scan(scan, SeriesInstanceUID=uid.generate_uid()))
    for series_id in sorted(series_ids, key=resources["ParentSeries"].__eq__):  # First the results.
        site.orthanc.send_request(f"/series/{series_id}", method="DELETE")
    wait_for_rechecks(site)
    assert site.gateway.send_request("/v1/reports/misfiled").json["reports"] == []
