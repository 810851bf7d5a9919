"""One study without a patient ID spans the upgrade, and counts as two patients. The control does not upgrade."""

from gateway_support import run_patient_command, select_previous_release, store_and_wait, upgrade_gateway
from hospital_site import compile_model, create_scan, format_report_settings, modify_scan, run_check, run_gateway
from pydicom import uid


def check_promise(directory, pacs, is_control):
    select_previous_release()
    with run_gateway(directory, compile_model(directory), format_report_settings(pacs.port)) as gateway:
        scans = [create_scan(PatientID=patient_id) for patient_id in ("", "  4711")]
        for scan in scans:
            store_and_wait(gateway, scan)
        if not is_control:
            upgrade_gateway(gateway)
        responses = {}
        for scan in scans:
            store_and_wait(gateway, modify_scan(scan, SOPInstanceUID=uid.generate_uid()))
            for action in ("cancel", "erase"):
                status, body = run_patient_command(gateway, action, study_instance_uid=scan.StudyInstanceUID)
                responses[action, scan.PatientID] = (status, body.get("error", "")[:33])
        return all(status == 200 for status, _ in responses.values()), f"by study: {responses}"


run_check(check_promise)
