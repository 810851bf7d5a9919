"""The five steps of "Restore a backup" deliver an erased or cancelled report, and leave erased patients in the spool.

The backup has the undelivered reports of ERASED and CANCELLED, and an exclusion of EXCLUDED. LATER arrives after it.
CANCELLED is then cancelled, and the others are erased. No image is corrected, so step 4 releases the held reports.
Step 5 erases the access log's request ids. With --control, the gateway only restarts.
"""

import contextlib
import json

from operations_support import create_scan, run_script
from operator_support import back_up_spool, restore_or_stop, start_hospital, wait_for_reports

ERASED_PATIENT_IDS = ["ERASED", "EXCLUDED", "LATER"]


def check_promise(directory, is_control):
    access_log = directory / "access.log"
    with start_hospital(directory, settings=[f"access_log_file={access_log}"]) as (cluster, gateway, pacs):
        gateway.store_scans([create_scan(0, PatientID="ERASED"), create_scan(1, PatientID="CANCELLED")])
        with contextlib.suppress(AssertionError):  # The status is B006.
            gateway.store_scans([create_scan(2, PatientID="EXCLUDED", BodyPartExamined="HAND")])
        gateway.wait_for_outcomes()
        back_up_spool(gateway, directory / "backup")
        later_scan = create_scan(3, PatientID="LATER")
        gateway.store_scans([later_scan])
        assert gateway.run_requests_command("cancel", "--patient-id", "CANCELLED").returncode == 0
        for patient_id in ERASED_PATIENT_IDS:
            assert gateway.run_requests_command("erase", "--patient-id", patient_id).returncode == 0

        restore_or_stop(gateway, directory / "backup", is_control)
        pacs.start_server()
        cluster.restart_node("gateway0")
        if not is_control:
            gateway.store_scans([later_scan])
        gateway.send_request("/v1/reports/release", b"")
        wait_for_reports(gateway)
        for entry in map(json.loads, access_log.read_text().splitlines()):
            for request_id in entry["request_ids"] if entry["action"] == "erase" else []:
                gateway.run_requests_command("erase", "--request-id", request_id)
        found_ids = [
            patient_id
            for patient_id in ERASED_PATIENT_IDS
            if gateway.run_requests_command("find", "--patient-id", patient_id).returncode == 0
        ]
        return not found_ids and not pacs.reports, (
            f"the PACS has reports for {pacs.list_patient_ids()}; after step 5, `requests find` finds {found_ids}"
        )


run_script(check_promise)
