"""The steps of "Restore a backup" deliver no erased or cancelled report, and leave no erased patient in the spool.

The backup has the undelivered reports of ERASED and CANCELLED, and an exclusion of EXCLUDED. LATER arrives after it.
CANCELLED is then cancelled, and the others are erased. After the restore, LATER is sent again, and the held reports are
released. There is no access log. With --control, the gateway only restarts.
"""

import contextlib

from operations_support import create_scan, run_script
from operator_support import back_up_spool, restore_or_stop, start_hospital, wait_for_reports

ERASED_PATIENT_IDS = ["ERASED", "EXCLUDED", "LATER"]


def check_promise(directory, is_control):
    with start_hospital(directory) as (cluster, gateway, pacs):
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
            with contextlib.suppress(AssertionError):  # The status is B006.
                gateway.store_scans([later_scan])
        gateway.send_request("/v1/reports/release", b"")
        wait_for_reports(gateway)
        found_ids = [
            patient_id
            for patient_id in ERASED_PATIENT_IDS
            if gateway.run_requests_command("find", "--patient-id", patient_id).returncode == 0
        ]
        return not found_ids and not pacs.reports, (
            f"the PACS has reports for {pacs.list_patient_ids()}; `requests find` finds {found_ids}"
        )


run_script(check_promise)
