"""The database refuses a correction for its URL before the image's spool moves. The control sends it afterwards."""

from gateway_support import check_notice_before_move
from harness.dicom_files import encode_dataset
from hospital_site import modify_scan, require_condition, run_check
from pydicom import uid


def send_correction(gateway, scan):
    correction = encode_dataset(modify_scan(scan, PatientID="RIGHT", StudyInstanceUID=uid.generate_uid()))
    path = f"/dicomweb/studies/{scan.StudyInstanceUID}"
    status, _ = gateway.send_request(path, correction, {"Content-Type": "application/dicom"})
    require_condition(status == 409, f"the correction gets 409, not {status}")


def check_promise(directory, pacs, is_control):
    return check_notice_before_move(directory, pacs, is_control, send_correction)


run_check(check_promise)
