"""An equal copy whose upload began before a rejection note releases its hold. The control ends the upload first."""

import time

from gateway_support import create_rejection_note, deliver_reports, start_upload, store_and_wait
from hospital_site import (
    SKIPPED,
    compile_model,
    create_scan,
    format_report_settings,
    require_condition,
    run_check,
    run_gateway,
)


def check_promise(directory, pacs, is_control):
    with run_gateway(directory, compile_model(directory), format_report_settings(pacs.port)) as gateway:
        store_and_wait(gateway, scan := create_scan(PatientID="WRONG"))
        connection, remainder = start_upload(gateway, scan, 0 if is_control else 100)
        time.sleep(3)
        require_condition(
            gateway.store_instance(create_rejection_note(scan, "113037")) == SKIPPED, "the note gets B006"
        )
        print("held after the note:", len(gateway.list_reports("/held")))
        connection.send(remainder)
        status = connection.getresponse().status
        patient_ids = deliver_reports(gateway, pacs)
        return "WRONG" not in patient_ids, f"the copy got {status}; reports: {patient_ids}"


run_check(check_promise)
