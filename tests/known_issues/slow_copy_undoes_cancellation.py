"""An equal copy whose upload began before a cancellation revives the report. The control ends the upload first."""

import time

from gateway_support import deliver_reports, run_patient_command, start_upload, store_and_wait
from hospital_site import compile_model, create_scan, format_report_settings, require_condition, run_check, run_gateway


def check_promise(directory, pacs, is_control):
    with run_gateway(directory, compile_model(directory), format_report_settings(pacs.port)) as gateway:
        store_and_wait(gateway, scan := create_scan(PatientID="WRONG"))
        connection, remainder = start_upload(gateway, scan, 0 if is_control else 100)
        time.sleep(3)
        status, _ = run_patient_command(gateway, "cancel", study_instance_uid=scan.StudyInstanceUID)
        require_condition(status == 200 and not gateway.list_reports(), "the report is cancelled")
        connection.send(remainder)
        status = connection.getresponse().status
        patient_ids = deliver_reports(gateway, pacs)
        return "WRONG" not in patient_ids, f"the copy got {status}; reports: {patient_ids}"


run_check(check_promise)
