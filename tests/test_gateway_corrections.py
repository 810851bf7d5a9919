"""No report or overlay leaves for the wrong patient, whatever else a correction changes."""

import contextlib
import io
import json
import os
import random
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import edit_file, wait_until
from gateway_client import Gateway
from harness.dicom_files import create_image_dataset, encode_dataset, write_dataset
from harness.dicom_peers import Orthanc, parse_report
from mock_pacs import CANNOT_UNDERSTAND, OUT_OF_RESOURCES, SUCCESS, start_reporting_gateway
from PIL import Image
from pydicom import Dataset, uid
from spool_operations import wait_for_deferrals
from spot_model import FINDING_FLAGS, compile_spot_model, draw_spots, locate_tints
from test_gateway_resends import INELIGIBLE, change_scan

WIDTH, HEIGHT, SPOT = 300, 256, (0.25, 0.6)
WINDOW = {"WindowCenter": 128, "WindowWidth": 256}


def create_scan(seed=0, **attributes):
    texture = np.random.default_rng(seed).integers(0, 40, (HEIGHT, WIDTH), np.uint8)
    return create_image_dataset(draw_spots(WIDTH, HEIGHT, SPOT) - texture, 8, **WINDOW | attributes)


def compress_lossily(scan, quality):
    file = io.BytesIO()
    Image.fromarray(scan.pixel_array).save(file, "JPEG", quality=quality)
    return Image.open(file).tobytes()


def send_scan(gateway, scan):
    with gateway.open_association() as association:
        return association.send_c_store(scan).Status


def create_note(scan, title, listed_uids):
    references = [change_scan(Dataset(), ReferencedSOPInstanceUID=listed_uid) for listed_uid in listed_uids]
    series = change_scan(Dataset(), ReferencedSOPSequence=references)
    return change_scan(
        scan,
        SOPClassUID=uid.KeyObjectSelectionDocumentStorage,
        SOPInstanceUID=uid.generate_uid(),
        Modality="KO",
        CurrentRequestedProcedureEvidenceSequence=[change_scan(Dataset(), ReferencedSeriesSequence=[series])],
        ConceptNameCodeSequence=[change_scan(Dataset(), CodeValue=title, CodingSchemeDesignator="DCM")],
    )


def send_note(gateway, scan, title, listed_uids=()):
    note = create_note(scan, title, listed_uids)
    with gateway.open_association(sop_class=note.SOPClassUID) as association:
        assert association.send_c_store(note).Status == INELIGIBLE


def list_reports(gateway, suffix=""):
    return gateway.send_request(f"/v1/reports{suffix}").json["reports"]


def run_command(gateway, action, **selector):
    response = gateway.send_request(f"/v1/requests/{action}", json.dumps(selector))
    assert response.status == 200, response.body
    return response.json["requests"]


def drop_deferred_reports(gateway, count=1):
    """Fails unless exactly `count` reports wait for the PACS's confirmation, and none is held."""
    for request in gateway.send_request("/v1/status").json["recent_requests"]:
        gateway.wait_for_result(request["request_id"])
    request_ids = wait_for_deferrals(gateway, count)
    assert list_reports(gateway, "/held") == []
    assert all(gateway.send_request(f"/v1/reports/{item}/drop", b"").status == 200 for item in request_ids)
    return request_ids


def list_patients(gateway, scan):
    """Returns the patient of each report and overlay in the study of `scan`, once no further one is due."""

    def list_states():
        requests = run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)
        return {request["report"]["status"] for request in requests}

    wait_until(lambda: not list_states() & {"waiting", "queued", "refused"}, 120)
    instances = {instance.SOPInstanceUID: instance for instance in gateway.pacs.find_reports(scan)}
    return sorted(instance.PatientID for instance in instances.values())


@contextlib.contextmanager
def reject_associations(pacs):
    pacs.server.ae.require_calling_aet = ["NOBODY"]
    wait_until(lambda: not pacs.server.active_associations)
    try:
        yield
    finally:
        pacs.server.ae.require_calling_aet = []


def activate_model(gateway, model, name="chest"):
    version = gateway.cluster.publish_model(model)
    wait_until(lambda: version.encode() in gateway.send_request(f"/v2/models/{name}").body)


def restart_with_models(gateway, names):
    gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
    edit_file(gateway.config_file, r"(?m)^ *models =.*", f"models = {json.dumps(names)}")
    gateway.cluster.restart_node("gateway0")


@pytest.fixture(scope="module")
def compile_model(run_twinfer, tmp_path_factory):
    return lambda *flags, **options: compile_spot_model(
        run_twinfer, tmp_path_factory.mktemp("model"), *FINDING_FLAGS, *flags, **options
    )


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, compile_model):
    model, settings = compile_model(), ['dicom.models=["chest"]']
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, settings, model=model) as running_gateway:
        yield running_gateway


@pytest.mark.filterwarnings("ignore:Invalid value for VR UI")
def test_uid_that_starts_with_an_equals_sign_is_refused(gateway):
    for keyword in ["StudyInstanceUID", "SeriesInstanceUID"]:
        assert send_scan(gateway, create_scan(**{keyword: "=1.2.3"})) == CANNOT_UNDERSTAND


def test_report_and_overlay_keep_a_right_justified_patient_id(gateway):
    gateway.store_scans([scan := create_scan(PatientID="  4711")])
    assert list_patients(gateway, scan) == ["  4711"] * 2
    assert len(run_command(gateway, "find", patient_id="4711")) == 1


def test_correction_with_a_nearly_equal_picture_gets_the_only_report(gateway):
    changes = [
        {"WindowCenter": 100, "WindowWidth": 90},
        {"PixelData": compress_lossily(create_scan(), 75)},
        {"PatientOrientation": ["R", "F"]},
        {"PatientOrientation": ["F", "R"], "PhotometricInterpretation": "MONOCHROME1"},
    ]
    scans = [create_scan(PatientID="WRONG") for _ in changes]
    corrections = [change_scan(scan, PatientID="RIGHT", **change) for scan, change in zip(scans, changes, strict=True)]
    with reject_associations(gateway.pacs):
        gateway.store_scans(scans + corrections)
    wait_for_deferrals(gateway, len(scans))
    gateway.store_scans(corrections)
    drop_deferred_reports(gateway, len(scans))
    assert [list_patients(gateway, scan) for scan in scans] == [["RIGHT"] * 2] * len(scans)


def test_other_scan_under_the_uid_of_a_corrected_image_gets_its_report(gateway):
    scan = create_scan(PatientID="WRONG", PixelData=draw_spots(WIDTH, HEIGHT, SPOT).tobytes())
    other_scan = change_scan(scan, PatientID="OTHER", PixelData=draw_spots(WIDTH, HEIGHT, (0.5, 0.3), seed=1).tobytes())
    with reject_associations(gateway.pacs):
        gateway.store_scans(
            [other_scan, scan, change_scan(scan, PatientID="RIGHT", PixelData=compress_lossily(scan, 50))]
        )
    wait_until(lambda: len(gateway.pacs.find_reports(scan)) == 2, 60)
    gateway.pacs.index.add_instances(other_scan)  # The PACS has one image per UID.
    wait_until(lambda: len(gateway.pacs.find_reports(scan)) == 4, 60)
    drop_deferred_reports(gateway)
    assert list_patients(gateway, scan) == ["OTHER", "OTHER", "RIGHT", "RIGHT"]


def test_cancellation_withdraws_the_report_of_an_image_whose_correction_has_new_uids(gateway):
    scan, correction = create_scan(PatientID="WRONG"), create_scan(PatientID="RIGHT")
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan])
        gateway.run_requests_command("cancel", "--study-uid", scan.StudyInstanceUID)
        gateway.store_scans([correction])
    assert [list_patients(gateway, image) for image in (correction, scan)] == [["RIGHT"] * 2, []]


@pytest.mark.parametrize("prefix", ["Acquisition", "Content", "Study"])
def test_correction_with_new_uids_stops_only_the_report_of_its_original(gateway, prefix):
    acquisition = {f"{prefix}Date": "20260102", f"{prefix}Time": f"0304{len(prefix):02}"}
    wrong = create_scan(PatientID="WRONG", **acquisition)
    simultaneous = create_scan(1, PatientID="OTHER", PixelData=draw_spots(WIDTH, HEIGHT, (0.5, 0.3)).tobytes())
    correction = create_scan(PatientID="RIGHT", PixelData=compress_lossily(wrong, 75), **acquisition)
    scans = [
        change_scan(simultaneous, **acquisition),
        wrong,
        correction,
        create_scan(PatientID="RIGHT", IssuerOfPatientID="EAST", **acquisition),
        create_scan(PatientID="ANONYMOUS", PatientIdentityRemoved="YES", **acquisition),
    ]
    with reject_associations(gateway.pacs):
        gateway.store_scans(scans)
        gateway.pacs.index.replace_instance(wrong, correction)
    drop_deferred_reports(gateway)
    assert [len(list_patients(gateway, scan)) for scan in scans] == [2, 0, 2, 2, 2]


def drop_reports(gateway):
    """Later tests then find no deferred report of this one."""
    for report in list_reports(gateway):
        gateway.send_request(f"/v1/reports/{report['request_id']}/drop", b"")


def drop_held_reports(gateway):
    request_ids = [report["request_id"] for report in list_reports(gateway, "/held")]
    assert all(gateway.send_request(f"/v1/reports/{item}/drop", b"").status == 200 for item in request_ids)
    return request_ids


def create_noise(seed):
    """Returns the pixels of a picture that is distinct from that of each other seed."""
    texture = np.random.default_rng(seed).integers(0, 80, (HEIGHT // 4, WIDTH // 4), np.uint8)
    return (draw_spots(WIDTH, HEIGHT) // 2 + texture.repeat(4, 0).repeat(4, 1)).tobytes()


@pytest.mark.parametrize(
    ("original_time", "corrected_time"),
    [
        ({"StudyTime": ""}, {"StudyTime": ""}),
        ({"StudyTime": "0101"}, {"StudyTime": "0202"}),
        ({"AcquisitionDateTime": "20260101010101"}, {"StudyTime": ""}),
        ({"ContentDate": "20260101", "ContentTime": "010101"}, {"AcquisitionDateTime": "20260101020202"}),
        ({"AcquisitionDate": "20260101", "AcquisitionTime": "030303"}, {"AcquisitionDateTime": "20260101030303.000"}),
    ],
)
def test_correction_with_new_uids_and_without_any_time_stops_the_report(gateway, original_time, corrected_time):
    other = create_scan(PatientID="OTHER", PixelData=create_noise(1), **original_time)
    wrong = create_scan(PatientID="WRONG", PixelData=create_noise(2), **original_time)
    scans = [other, wrong, create_scan(PatientID="RIGHT", PixelData=compress_lossily(wrong, 75), **corrected_time)]
    with reject_associations(gateway.pacs):
        gateway.store_scans(scans)
        gateway.pacs.index.replace_instance(wrong, scans[2])
    drop_deferred_reports(gateway)
    assert [list_patients(gateway, scan) for scan in scans] == [["OTHER"] * 2, [], ["RIGHT"] * 2]


@pytest.mark.parametrize("source_index", [0, 1])
@pytest.mark.parametrize("keyword", ["AcquisitionDateTime", "PixelData"])
def test_correction_with_new_uids_of_any_version_stops_the_report(gateway, keyword, source_index):
    first = create_scan(PatientID="VERSIONED", PixelData=create_noise(10))
    versions = [first, change_scan(first, **{keyword: create_scan(PixelData=create_noise(11)).get(keyword)})]
    with reject_associations(gateway.pacs):
        correction = change_scan(versions[source_index], PatientID="RIGHT", SOPInstanceUID=uid.generate_uid())
        gateway.store_scans([*versions, correction])
        gateway.pacs.index.replace_instance(first, correction)
    drop_deferred_reports(gateway)
    assert list_patients(gateway, first) == ["RIGHT"] * 2


@pytest.mark.parametrize("change", [{"PatientName": "Birch^Bob"}, {"PatientBirthDate": "19800202"}])
def test_correction_with_new_uids_that_only_adds_an_issuer_to_the_id_gets_the_only_report(gateway, change):
    scan = create_scan(PatientName="Alder^Ann", PatientBirthDate="19500101")
    correction = change_scan(scan, IssuerOfPatientID="EAST", SOPInstanceUID=uid.generate_uid(), **change)
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan, correction])
        gateway.pacs.index.replace_instance(scan, correction)
    drop_deferred_reports(gateway)
    assert [report.IssuerOfPatientID for report in gateway.pacs.find_reports(scan)] == ["EAST"] * 2


@pytest.mark.parametrize("keyword", ["AcquisitionDateTime", "PixelData"])
@pytest.mark.parametrize("copy_seed", [10, 16])
def test_revert_of_a_correction_with_new_uids_stops_its_report(gateway, keyword, copy_seed):
    first = create_scan(PatientID="VERSIONED", PixelData=create_noise(10))
    resend = change_scan(first, **{keyword: create_scan(PixelData=create_noise(11)).get(keyword)})
    with reject_associations(gateway.pacs):
        copy = change_scan(first, PatientID="COPY", SOPInstanceUID=uid.generate_uid())
        gateway.store_scans([first, copy, change_scan(copy, PixelData=create_noise(copy_seed)), resend])
        gateway.pacs.index.replace_instance(copy, resend)
    drop_deferred_reports(gateway)
    assert list_patients(gateway, first) == ["VERSIONED"] * 2


def erase_named_request(gateway, request_id):
    """The request must have outlasted the erasure that has named it."""
    path = f"/v1/requests/{request_id}"
    assert gateway.send_request(path).status == 200
    assert [request["request_id"] for request in run_command(gateway, "erase", request_id=request_id)] == [request_id]
    assert (gateway.send_request(path).status, run_command(gateway, "find", request_id=request_id)) == (404, [])


def erase_patient_and_named_request(gateway, patient_id, request_id):
    """Follows the erasure's advice for another patient's request, which it must name."""
    response = gateway.send_request("/v1/requests/erase", json.dumps({"patient_id": patient_id})).json
    assert request_id in {*response["other_patient_request_ids"], *response["orphaned_request_ids"]}
    erase_named_request(gateway, request_id)


def find_request_id(gateway, scan):
    return run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)[0]["request_id"]


@pytest.mark.parametrize(("view", "keyword"), [("PA", "AcquisitionDateTime"), ("PA", "PixelData"), ("LL", "PixelData")])
def test_erasure_names_the_last_version_of_an_image_that_was_corrected_with_a_new_uid(gateway, view, keyword):
    first = create_scan(PatientID="VERSIONED", PixelData=create_noise(10))
    correction = change_scan(first, PatientID="HOLDER", SOPInstanceUID=uid.generate_uid(), ViewPosition=view)
    with reject_associations(gateway.pacs):
        gateway.store_scans(
            [first, change_scan(first, **{keyword: create_scan(PixelData=create_noise(11)).get(keyword)})]
        )
        send_scan(gateway, correction)
        gateway.pacs.index.replace_instance(first, correction)
    (dropped_id,) = drop_deferred_reports(gateway)
    if keyword == "PixelData":
        erase_patient_and_named_request(gateway, "HOLDER", dropped_id)
    else:  # It has the correction's pixels, so the erasure includes it.
        assert dropped_id in [request["request_id"] for request in run_command(gateway, "erase", patient_id="HOLDER")]
        assert run_command(gateway, "find", request_id=dropped_id) == []


def drop_deferred_report(gateway, scan):
    """Returns the cause of its deferral. Fails if the patient of `scan` has a report."""
    cause = gateway.wait_for_deferral(scan)
    drop_reports(gateway)
    return cause


def test_cropped_correction_with_new_uids_and_another_orientation_stops_the_report(gateway):
    scan = create_scan(PixelData=create_noise(15), PatientOrientation=["R", "F"])
    attributes = {"PatientID": "RIGHT", "AcquisitionDateTime": scan.AcquisitionDateTime} | WINDOW
    correction = create_image_dataset(scan.pixel_array[30:, :40:-1], 8, **attributes)
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan, correction])
        gateway.pacs.index.replace_instance(scan, correction)
    assert list_patients(gateway, correction) == ["RIGHT"] * 2
    assert "does not have the image" in drop_deferred_report(gateway, scan)


def test_undecodable_correction_with_new_uids_and_another_time_stops_the_report(gateway):
    scan = create_scan(PatientID="UNLINKED", PixelData=create_noise(18), StudyTime="040401")
    correction = create_scan(PatientID="RIGHT", PixelData=b"00", StudyTime="040402")
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan])
        assert send_scan(gateway, correction) == CANNOT_UNDERSTAND
        gateway.pacs.index.replace_instance(scan, correction)
    assert "does not have the image" in drop_deferred_report(gateway, scan)


def test_distinct_picture_with_another_orientation_in_the_same_second_holds_nothing(gateway):
    scan = create_scan(PixelData=create_noise(12), PatientOrientation=["R", "F"])
    other = create_scan(PatientID="OTHER", PixelData=create_noise(13), AcquisitionDateTime=scan.AcquisitionDateTime)
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan, other])
    assert drop_held_reports(gateway) == []


@pytest.mark.parametrize("saturated_index", [0, 1])
def test_saturating_window_does_not_hide_a_correction_without_a_time(gateway, saturated_index):
    pixels = np.frombuffer(create_noise(14), np.uint8).reshape(HEIGHT, WIDTH) // 2
    pixels[np.ix_(np.arange(HEIGHT) % 16 < 11, np.arange(WIDTH) * 256 // WIDTH % 16 < 11)] += 128
    scans = [create_scan(PatientID=name, PixelData=pixels.tobytes(), StudyTime="") for name in ["WRONG", "RIGHT"]]
    scans[saturated_index].update({"WindowCenter": 64, "WindowWidth": 128})
    with reject_associations(gateway.pacs):
        gateway.store_scans(scans)
        gateway.pacs.index.replace_instance(*scans)
    drop_deferred_reports(gateway)
    assert [list_patients(gateway, scan) for scan in scans] == [[], ["RIGHT"] * 2]


@pytest.mark.parametrize("center", [95, 250])
def test_saturated_picture_with_new_uids_stops_the_report(gateway, center):
    wrong = create_scan(PatientID="WRONG", PixelData=create_noise(4))
    attributes = {"AcquisitionDateTime": wrong.AcquisitionDateTime, "WindowCenter": center, "WindowWidth": 4}
    with reject_associations(gateway.pacs):
        gateway.store_scans([wrong])
        send_scan(gateway, correction := create_scan(PatientID="RIGHT", PixelData=wrong.PixelData, **attributes))
        gateway.pacs.index.replace_instance(wrong, correction)
    drop_deferred_reports(gateway)
    assert list_patients(gateway, wrong) == []


@pytest.mark.parametrize(
    ("time", "defect", "corrected_count"),
    [
        ({"AcquisitionDateTime": "20260303030301"}, {"PixelData": b"00"}, 1),
        ({"StudyTime": "030302"}, {"PixelData": b"00"}, 1),
        ({"StudyTime": ""}, {"WindowCenter": 250, "WindowWidth": 4}, 1),
        ({"StudyTime": "030303"}, {"PixelData": b"00", "StudyTime": "030304"}, 0),
        ({"AcquisitionDateTime": "20260303030305"}, {"PixelData": b"00", "Modality": "US"}, 0),
        (
            {"StudyTime": "030306"},
            {"PixelData": bytes(WIDTH * (HEIGHT - 2)) + create_noise(1)[: 2 * WIDTH], "Modality": "CT"},
            0,
        ),
    ],
)
def test_undecodable_image_with_new_uids_stops_the_report_that_it_corrects(gateway, time, defect, corrected_count):
    attributes = {"PixelData": create_noise(7)} | time
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan := create_scan(PatientID="DECODABLE", **attributes)])
        status = send_scan(gateway, create_scan(PatientID="RIGHT", **attributes | defect))
        gateway.pacs.index.remove_instances(*[scan] * corrected_count)
    assert status in (INELIGIBLE, CANNOT_UNDERSTAND)
    drop_deferred_reports(gateway, corrected_count)
    assert list_patients(gateway, scan) == ([] if corrected_count else ["DECODABLE"] * 2)


@pytest.mark.parametrize("time", [{"StudyTime": ""}, {}])
def test_erasure_names_the_delivered_original_of_a_recompressed_copy_with_a_new_uid(gateway, time):
    gateway.store_scans([wrong := create_scan(PatientID="FORMER", PixelData=create_noise(5), StudyTime="")])
    list_patients(gateway, wrong)
    right = create_scan(
        PatientID="LATER", StudyInstanceUID=wrong.StudyInstanceUID, PixelData=compress_lossily(wrong, 75), **time
    )
    wrong_id = find_request_id(gateway, wrong)
    gateway.pacs.index.replace_instance(wrong, right)
    gateway.store_scans([right])
    list_patients(gateway, right)
    erase_patient_and_named_request(gateway, "LATER", wrong_id)


def test_erasure_names_the_dropped_and_the_delivered_request_of_equal_pixels_with_other_uids(gateway):
    scans = [create_scan(PatientID=name, PixelData=create_noise(3)) for name in ["SENT", "DROPPED", "OWN"]]
    gateway.store_scans(scans[:1])
    assert list_patients(gateway, scans[0]) == ["SENT"] * 2
    with reject_associations(gateway.pacs):
        gateway.store_scans(scans[1:])
        gateway.pacs.index.replace_instance(*scans[1:])
    (dropped_id,) = drop_deferred_reports(gateway)
    warnings = gateway.run_requests_command("erase", "--patient-id", "OWN").stderr
    for request_id in (dropped_id, find_request_id(gateway, scans[0])):
        assert f"--request-id {request_id}" in warnings
        erase_named_request(gateway, request_id)


@pytest.mark.parametrize("change", [{}, {"WindowWidth": 260}, {"ViewPosition": "LL"}, {"PixelData": b"00"}])
def test_anonymized_copy_with_retained_uids_keeps_the_report(gateway, change):
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan := create_scan(PatientID="IDENTIFIED")])
        send_scan(gateway, change_scan(scan, PatientID="PSEUDONYM", PatientIdentityRemoved="YES", **change))
        gateway.pacs.index.add_instances(scan)  # The copy is not in this PACS.
    wait_until(lambda: [report.PatientID for report in gateway.pacs.find_reports(scan)] == ["IDENTIFIED"] * 2, 60)
    drop_reports(gateway)


def test_equal_resends_of_an_image_and_its_anonymized_copy_get_no_second_report(gateway):
    scan = create_scan(PatientID="IDENTIFIED")
    gateway.store_scans([scan, change_scan(scan, PatientID="PSEUDONYM", PatientIdentityRemoved="YES")] * 2)
    wait_until(lambda: [report.PatientID for report in gateway.pacs.find_reports(scan)].count("PSEUDONYM") == 2, 60)
    gateway.pacs.index.add_instances(scan)  # The PACS has one image per UID.
    assert list_patients(gateway, scan) == ["IDENTIFIED"] * 2 + ["PSEUDONYM"] * 2
    assert len(run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)) == 2


@pytest.mark.parametrize("change", [{"PatientID": "RIGHT"}, {"WindowWidth": 260}])
def test_correction_of_the_patient_or_the_window_names_the_delivered_report(gateway, change):
    gateway.store_scans([scan := create_scan(PatientID="WRONG")])
    list_patients(gateway, scan)
    gateway.store_scans([change_scan(scan, **change)])
    list_patients(gateway, scan)
    first, second = (report for report in gateway.pacs.find_reports(scan) if report.Modality == "SR")
    uids = [element.value for element in second.iterall() if element.keyword == "ReferencedSOPInstanceUID"]
    assert first.SOPInstanceUID in uids


def test_search_finds_the_original_of_a_refused_correction(gateway):
    gateway.store_scans([scan := create_scan(PatientID="WRONG")])
    list_patients(gateway, scan)
    send_scan(gateway, change_scan(scan, PatientID="LATERAL", ViewPosition="LL"))
    assert len(run_command(gateway, "find", patient_id="LATERAL")) == 1


def test_erasure_after_a_refused_correction_spares_other_patients(gateway):
    scans = [create_scan(PatientID="MISLABELED") for _ in range(2)]
    gateway.store_scans([*scans, create_scan(PatientID="OBLIQUE", IssuerOfPatientID="WEST")])
    for scan in scans:
        send_scan(gateway, change_scan(scan, PatientID="OBLIQUE", IssuerOfPatientID="EAST", ViewPosition="LL"))
    assert b"matches 2 patients" in gateway.send_request("/v1/requests/erase", '{"patient_id": "OBLIQUE"}').body
    gateway.store_scans(scans[1:])
    run_command(gateway, "erase", patient_id="OBLIQUE", issuer_of_patient_id="EAST")
    assert [len(run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)) for scan in scans] == [0, 2]


@pytest.mark.parametrize("has_new_uid", [False, True])
@pytest.mark.parametrize("is_delivered", [False, True])
def test_erasure_names_the_original_of_a_refused_correction_with_other_pixels(gateway, has_new_uid, is_delivered):
    scan = create_scan(PatientID="WRONG", PixelData=create_noise(9))
    pixels = compress_lossily(scan, 75) if is_delivered else b"00"
    correction = change_scan(scan, PatientID="RECOMPRESSED", ViewPosition="LL", PixelData=pixels)
    if has_new_uid:
        correction.SOPInstanceUID = uid.generate_uid()
    with contextlib.nullcontext() if is_delivered else reject_associations(gateway.pacs):
        gateway.store_scans([scan])
        if is_delivered:
            list_patients(gateway, scan)
        send_scan(gateway, correction)
        gateway.pacs.index.replace_instance(scan, correction)
    drop_deferred_reports(gateway, 0 if is_delivered else 1)
    erase_patient_and_named_request(gateway, "RECOMPRESSED", find_request_id(gateway, scan))
    run_command(gateway, "erase", study_instance_uid=scan.StudyInstanceUID)


def test_flipped_resend_gets_the_overlay_of_its_own_pixels(gateway):
    scan = create_scan(PatientOrientation=["L", "F"], PixelData=draw_spots(WIDTH, HEIGHT, SPOT).tobytes())
    mirrored = change_scan(scan, PatientOrientation=["R", "F"], PixelData=scan.pixel_array[:, ::-1].tobytes())
    with reject_associations(gateway.pacs):
        gateway.store_scans([mirrored, scan])
    assert len(list_patients(gateway, scan)) == 2
    overlay = gateway.pacs.find_reports(scan)[-1]
    assert locate_tints(overlay.pixel_array, WIDTH, HEIGHT)[0] == pytest.approx(SPOT, abs=0.05)


def test_overlay_does_not_start_after_its_correction(gateway, monkeypatch):
    scan, is_corrected = create_scan(PatientID="WRONG"), threading.Event()
    monkeypatch.setattr(gateway.pacs, "select_status", lambda _: is_corrected.wait(120) and SUCCESS)
    gateway.store_scans([scan])
    wait_until(lambda: any(item.StudyInstanceUID == scan.StudyInstanceUID for item in gateway.pacs.offered_reports))
    gateway.store_scans([change_scan(scan, PatientID="RIGHT")])
    is_corrected.set()
    list_patients(gateway, scan)
    wait_until(lambda: not gateway.pacs.server.active_associations)
    assert list_patients(gateway, scan) == ["RIGHT", "RIGHT", "WRONG"]


def test_retry_sends_only_the_overlay_of_a_stored_report(gateway, monkeypatch):
    statuses = iter([SUCCESS, OUT_OF_RESOURCES])
    monkeypatch.setattr(gateway.pacs, "select_status", lambda _: next(statuses, SUCCESS))
    gateway.store_scans([scan := create_scan()])
    list_patients(gateway, scan)
    assert [instance.Modality for instance in gateway.pacs.find_reports(scan)] == ["SR", "OT"]


def test_any_stat_order_makes_a_scan_urgent(gateway):
    orders = [change_scan(Dataset(), RequestedProcedurePriority=priority) for priority in ("ROUTINE", "STAT")]
    gateway.store_scans([scan := create_scan(RequestAttributesSequence=orders)])
    assert run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)[0]["priority"] == "urgent"


@pytest.mark.parametrize(("title", "instance_count"), [("113037", 0), ("113038", 0), ("113000", 2)])
def test_note_that_rejects_an_image_of_the_wrong_patient_holds_its_report(gateway, title, instance_count):
    scan = create_scan()
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan])
        send_note(gateway, scan, title)
    assert len(list_patients(gateway, scan)) == instance_count
    gateway.store_scans([scan])
    assert len(list_patients(gateway, scan)) == 2


@pytest.mark.parametrize(("further_uid_count", "unlisted_instance_count"), [(2, 2), (40, 0)])
def test_note_holds_the_report_of_a_listed_image_that_arrives_later(
    gateway, further_uid_count, unlisted_instance_count
):
    scan = create_scan()
    send_note(gateway, scan, "113037", [*(uid.generate_uid() for _ in range(further_uid_count)), scan.SOPInstanceUID])
    gateway.store_scans([scan])
    assert list_patients(gateway, scan) == []
    gateway.store_scans([unlisted := change_scan(scan, SOPInstanceUID=uid.generate_uid())])
    assert len(list_patients(gateway, scan)) == unlisted_instance_count
    gateway.store_scans([scan, unlisted])
    assert len(list_patients(gateway, scan)) == unlisted_instance_count
    for held_report in list_reports(gateway, "/held"):
        assert gateway.send_request(f"/v1/reports/{held_report['request_id']}/release", b"").status == 200
    assert len(list_patients(gateway, scan)) == 4


def test_duplicate_releases_no_image_of_a_long_list(gateway):
    scan = create_scan()
    send_note(gateway, scan, "113037", [*(uid.generate_uid() for _ in range(40)), scan.SOPInstanceUID])
    gateway.store_scans([scan, scan])
    assert list_patients(gateway, scan) == []
    assert len(drop_held_reports(gateway)) == 1


def test_note_holds_the_reports_of_concurrent_images(gateway):
    def upload_instance(instance):
        contents, headers = encode_dataset(instance), {"Content-Type": "application/dicom"}
        wait_until(lambda: gateway.send_request("/dicomweb/studies", contents, headers).status in (200, 202), 60)

    with reject_associations(gateway.pacs), ThreadPoolExecutor(8) as executor:
        for _ in range(10):
            scan = create_scan(PatientID="CONCURRENT")
            scans = [change_scan(scan, SOPInstanceUID=uid.generate_uid()) for _ in range(7)]
            note = create_note(scan, "113037", [item.SOPInstanceUID for item in scans])
            list(executor.map(upload_instance, [*scans, note]))
        requests = run_command(gateway, "erase", patient_id="CONCURRENT")
    assert [request["report"]["status"] for request in requests] == ["held"] * 70


def test_early_note_with_the_corrected_patient_holds_the_report(gateway):
    scan = create_scan(PatientID="MISFILED")
    send_note(gateway, change_scan(scan, PatientID="REFILED"), "113037", [scan.SOPInstanceUID])
    gateway.store_scans([scan])
    assert list_patients(gateway, scan) == []
    assert len(drop_held_reports(gateway)) == 1


@pytest.mark.parametrize(("further_uid_count", "is_note_early"), [(0, False), (0, True), (40, False), (40, True)])
def test_note_of_the_former_patient_does_not_hold_the_correction(gateway, further_uid_count, is_note_early):
    scan = create_scan(PatientID="MISFILED")
    listed_uids = [scan.SOPInstanceUID, *(uid.generate_uid() for _ in range(further_uid_count))]
    with reject_associations(gateway.pacs):
        if is_note_early:
            send_note(gateway, scan, "113037", listed_uids)
        gateway.store_scans([scan])
        if not is_note_early:
            send_note(gateway, scan, "113037", listed_uids)
        gateway.store_scans([change_scan(scan, PatientID="REFILED")])
    assert list_patients(gateway, scan) == ["REFILED"] * 2


@pytest.mark.parametrize(("patient_id", "issuers"), [("EQUAL", ["EAST", "WEST"]), ("", ["", ""])])
def test_note_does_not_hold_a_correction_with_an_equal_id(gateway, patient_id, issuers):
    scan = create_scan(PatientID=patient_id, IssuerOfPatientID=issuers[0])
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan])
        send_note(gateway, scan, "113037", [scan.SOPInstanceUID])
        gateway.store_scans([change_scan(scan, PatientName="Birch^Bob", IssuerOfPatientID=issuers[1])])
    assert len(list_patients(gateway, scan)) == 2
    assert {str(report.PatientName) for report in gateway.pacs.find_reports(scan)} == {"Birch^Bob"}


def test_note_with_another_issuer_does_not_hold_the_correction(gateway):
    gateway.store_scans([scan := create_scan(PatientID="MISFILED", IssuerOfPatientID="EAST")])
    send_note(gateway, change_scan(scan, IssuerOfPatientID="PACS"), "113037", [scan.SOPInstanceUID])
    gateway.store_scans([change_scan(scan, PatientID="REFILED")])
    assert drop_held_reports(gateway) == []


def test_duplicate_after_a_correction_and_its_late_note_gets_no_report(gateway):
    scan = create_scan(PatientID="MISFILED")
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan, correction := change_scan(scan, PatientID="REFILED")])
        send_note(gateway, correction, "113037", [scan.SOPInstanceUID])
        gateway.store_scans([scan])
        gateway.pacs.index.add_instances(correction)  # The duplicate has reached only the gateway.
    assert "another Patient ID" in drop_deferred_report(gateway, scan)


def test_duplicate_after_a_note_of_the_corrected_patient_is_held(gateway):
    scan = create_scan(PatientID="MISFILED")
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan])
        send_note(gateway, correction := change_scan(scan, PatientID="REFILED"), "113037", [scan.SOPInstanceUID])
        gateway.store_scans([correction, scan])
    assert list_patients(gateway, scan) == []
    assert len(drop_held_reports(gateway)) == 1


def test_note_does_not_hold_the_correction_of_an_erased_request(gateway):
    gateway.store_scans([scan := create_scan(PatientID="FORGOTTEN")])
    run_command(gateway, "erase", patient_id="FORGOTTEN")
    send_note(gateway, scan, "113037", [scan.SOPInstanceUID])
    gateway.store_scans([change_scan(scan, PatientID="REFILED")])
    assert drop_held_reports(gateway) == []


def test_correction_that_names_another_study_in_its_url_withdraws_the_report(gateway):
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan := create_scan(PatientID="WRONG")])
        contents = encode_dataset(change_scan(scan, PatientID="RIGHT", StudyInstanceUID="2.25.1"))
        path = f"/dicomweb/studies/{scan.StudyInstanceUID}"
        assert gateway.send_request(path, contents, {"Content-Type": "application/dicom"}).status == 409
    assert list_patients(gateway, scan) == []


def test_correction_that_the_former_version_refuses_withdraws_its_report(gateway, compile_model):
    later_model = compile_model("--resize", "center-crop")
    activate_model(gateway, compile_model("--views", "PA"))
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan := create_scan(PatientID="WRONG")])
        activate_model(gateway, later_model)
        gateway.store_scans([change_scan(scan, PatientID="RIGHT", ViewPosition="AP")])
    assert list_patients(gateway, scan) == ["RIGHT"] * 2
    assert list_reports(gateway, "/held") == []


def test_other_pixels_outside_the_input_are_a_correction_of_the_overlay(gateway, compile_model):
    activate_model(gateway, compile_model("--resize", "center-crop"))
    scan = create_scan()
    pixels = scan.pixel_array.copy()
    pixels[:, :8] = 255
    gateway.store_scans([change_scan(scan, PixelData=pixels.tobytes()), scan, scan])
    assert len(run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)) == 2
    activate_model(gateway, compile_model())
    gateway.store_scans([scan])
    assert len(run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)) == 2
    gateway.store_scans([change_scan(scan, PixelData=pixels.tobytes())])
    assert len(run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)) == 3


def test_correction_withdraws_the_report_of_a_model_that_is_no_longer_listed(gateway, compile_model):
    activate_model(gateway, compile_model(name="second"), "second")
    restart_with_models(gateway, ["chest", "second"])
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan := create_scan(PatientID="WRONG")])
        restart_with_models(gateway, ["chest"])
        gateway.store_scans([change_scan(scan, PatientID="RIGHT", AccessionNumber="UNLISTED")])
    assert list_patients(gateway, scan) == ["RIGHT"] * 2
    assert len(run_command(gateway, "find", accession_number="UNLISTED")) == 3


def test_correction_that_is_refused_as_unavailable_withdraws_the_report(gateway):
    servers = ["pair0-party0", "pair0-party1"]
    with reject_associations(gateway.pacs):
        gateway.store_scans([scan := create_scan(PatientID="WRONG")])
        gateway.cluster.stop_nodes(servers, signal.SIGKILL)
        gateway.cluster.kill_node("gateway0")
        gateway.cluster.restart_node("gateway0")  # No server names the model's version now.
        assert send_scan(gateway, change_scan(scan, PatientID="RIGHT")) == OUT_OF_RESOURCES
        gateway.cluster.restart_nodes(servers)
    assert list_patients(gateway, scan) == []


def test_disabled_overlays_apply_to_undelivered_reports(run_twinfer, start_cluster, compile_model, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, model=compile_model()) as gateway:
        with reject_associations(gateway.pacs):
            gateway.store_scans([scan := create_scan()])
            gateway.cluster.kill_node("gateway0")
        edit_file(gateway.config_file, r"\[dicom.reports\]", "[dicom.reports]\noverlays = false")
        gateway.cluster.restart_node("gateway0")
        assert len(list_patients(gateway, scan)) == 1


def test_image_of_a_version_without_labels_gets_a_report_later(run_twinfer, start_cluster, compile_model, tmp_path):
    model = compile_model(labels=["class_0", "class_1", "class_2"])
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, model=model) as gateway:
        original_text = gateway.config_file.read_text()
        gateway.cluster.kill_node("gateway0")
        edit_file(gateway.config_file, r"\[dicom.reports\][^[]*", "")
        gateway.cluster.restart_node("gateway0")
        scan, headers = create_scan(PatientID="WRONG"), {"Content-Type": "application/dicom"}
        assert gateway.send_request("/dicomweb/studies", encode_dataset(scan), headers).status == 200
        gateway.cluster.kill_node("gateway0")
        gateway.config_file.write_text(original_text)
        gateway.cluster.restart_node("gateway0")
        activate_model(gateway, compile_model())
        gateway.store_scans([change_scan(scan, PatientID="RIGHT")])
        assert list_patients(gateway, scan) == ["RIGHT"] * 2


def test_resend_rule_on_postgres(twinfer_binary, replicated_postgres):
    environment = os.environ | {"TWINFER_TEST_DATABASE_URL": replicated_postgres.create_database()}
    command = [twinfer_binary.parent / "gateway_test", "--gtest_filter=ResendRuleTest.*:RandomHistoryTest.*:NoteTest.*"]
    subprocess.run(command, env=environment, check=True)


class RandomImage:
    """The versions of one instance. `expected` is the version whose report is due, if any."""

    def __init__(self, gateway, seed):
        self.gateway, self.random = gateway, random.Random(seed)
        self.patient_ids = [f"{seed}-{index}" for index in range(3)]
        self.versions, self.expected = [create_scan(PatientID=self.patient_ids[0])], None

    def draw_version(self):
        patient = {"PatientID": self.random.choice(self.patient_ids)}
        changes = [
            {},
            patient,
            patient | {"WindowWidth": self.random.choice([200, 256])},
            patient | {"PatientOrientation": [self.random.choice("LR"), "F"]},
            {"PixelData": create_scan(self.random.randrange(1000)).PixelData},
        ]
        corrections = [change_scan(self.versions[-1], **change) for change in changes]
        return self.random.choice([*corrections, self.random.choice(self.versions)])

    def find_requests(self):
        return run_command(self.gateway, "find", study_instance_uid=self.versions[0].StudyInstanceUID)

    def has_only_deferred_reports(self):
        reports = [request["report"] for request in self.find_requests()]
        undelivered_reports = [report for report in reports if report["status"] in ("waiting", "queued", "refused")]
        return all("another Patient ID" in report["cause"] for report in undelivered_reports)

    def run_action(self, action):
        self.expected = None
        if action == "send":
            self.expected = self.draw_version()
            self.versions = [*(self.versions if self.find_requests() else []), self.expected]
            self.gateway.store_scans([self.expected])
        elif action == "refuse":
            defect = self.random.choice([{"ViewPosition": "LL"}, {"PixelData": bytes(100)}])
            scan = change_scan(self.versions[-1], PatientID="REFUSED", **defect)
            assert send_scan(self.gateway, scan) in (INELIGIBLE, CANNOT_UNDERSTAND)
        elif action == "note":
            send_note(self.gateway, self.versions[-1], "113037")
        else:
            for request in self.find_requests():
                if action == "drop":
                    self.gateway.send_request(f"/v1/reports/{request['request_id']}/drop", b"")
                else:
                    run_command(self.gateway, action, request_id=request["request_id"])
            for patient_id in self.patient_ids if action == "erase" else []:
                image = {"patient_id": patient_id, "sop_instance_uid": self.versions[0].SOPInstanceUID}
                assert self.gateway.send_request("/v1/requests/lift", json.dumps(image)).status in (200, 404)


def test_random_sequences_end_with_the_report_of_the_last_version(
    run_twinfer, start_cluster_on_each_spool, compile_model, tmp_path
):
    settings = ["dicom.reports.overlays=false"]
    later_model = compile_model("--resize", "center-crop")
    with start_reporting_gateway(
        run_twinfer, start_cluster_on_each_spool, tmp_path, settings, model=compile_model()
    ) as gateway:
        images = [RandomImage(gateway, seed) for seed in range(30)]
        actions = ["send"] * 10 + ["refuse"] * 2 + ["drop", "cancel", "erase"]
        with reject_associations(gateway.pacs):
            for step in range(6):
                if step == 3:
                    activate_model(gateway, later_model)
                for index, image in enumerate(images):
                    image.run_action(image.random.choice(actions + ["note"] * (0 if index < 20 else 5)))
        for image in images:
            expected_patients = [image.expected.PatientID] if image.expected else []
            wait_until(image.has_only_deferred_reports, 120)
            assert [report.PatientID for report in gateway.pacs.find_reports(image.versions[0])] == expected_patients


def read_real_scans(shared_data, **attributes):
    """Returns the test scans without their exact duplicates, each for its own patient."""
    images = {image.tobytes(): image for image in map(Image.open, sorted(shared_data.glob("scans/test/*/*.png")))}
    return [
        create_image_dataset(np.asarray(image), 8, PatientID=f"REAL{index}", **WINDOW | attributes)
        for index, image in enumerate(images.values())
    ]


def test_real_scans_under_one_uid_are_neither_held_nor_superseded(
    run_twinfer, start_cluster, compile_model, shared_data, tmp_path
):
    scans = read_real_scans(shared_data, SOPInstanceUID="2.25.4711")[::2]
    copies = [
        change_scan(scan, PatientID="RIGHT", PixelData=compress_lossily(scan, 50), WindowWidth=200)
        for scan in scans[::10]
    ]
    with (
        start_reporting_gateway(run_twinfer, start_cluster, tmp_path, model=compile_model()) as gateway,
        reject_associations(gateway.pacs),
    ):
        gateway.store_scans(scans)
        gateway.store_scans(copies)
        assert list_reports(gateway, "/held") == []
        wait_until(lambda: gateway.get_metric("undelivered_result_count") == len(scans) + len(copies), 120)


def test_real_scans_return_to_orthanc_from_a_pair_without_dealers(
    run_twinfer, start_cluster, compile_model, shared_data, tmp_path
):
    pacs, model = Orthanc(tmp_path), compile_model()
    settings = [f"dicom.reports.address=127.0.0.1:{pacs.dicom_port}", "dicom.reports.ae_title=ORTHANC"]
    scans = read_real_scans(shared_data)[:3]
    scans[1].PatientID = f"  {scans[0].PatientID}"
    with (
        start_cluster(gateways=1, dealers=0, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster,
        pacs.run_process(cluster.get_node("gateway0")["dicom_port"]),
    ):
        activate_model(Gateway(cluster), model)
        for scan in scans:
            instance = json.loads(pacs.send_request("/instances", encode_dataset(scan)))
            pacs.send_request("/modalities/twinfer/store", instance["ID"])
            reference = run_twinfer("reference", model, write_dataset(scan, tmp_path / "scan.dcm"), "--json")
            assert parse_report(pacs.wait_for_report(scan))[1]["scores"] == json.loads(reference.stdout)["scores"]
        assert len(json.loads(pacs.send_request("/studies"))) == len(scans)


def test_mirrored_correction_gets_the_only_report_of_a_small_cropping_model(run_twinfer, start_cluster, compile_model):
    model = compile_model("--crop-fraction", "0.875")
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, model=model) as gateway:
        scan = create_scan(PatientID="WRONG", PixelData=create_noise(6))
        correction = change_scan(scan, PatientID="RIGHT", PixelData=scan.pixel_array[:, ::-1].tobytes())
        with reject_associations(gateway.pacs):
            gateway.store_scans([scan, correction])
        drop_deferred_reports(gateway)
        assert list_patients(gateway, scan) == ["RIGHT"] * 2
