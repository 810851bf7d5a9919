"""The resend that follows a restore delivers a wrong patient's report that a confirmed correction had withdrawn.

After the backup, an image arrives under the wrong patient while the PACS is down, and is corrected. Only the right
patient's report is delivered. The backup is restored, and the sender sends "everything since the backup's time again,
corrections included", in its order. With --control, the sender sends only the image's last version.
"""

from operations_support import PACS_INDEX, copy_uids, create_scan, run_script
from operator_support import back_up_spool, restore_spool, start_hospital, wait_for_reports


def check_promise(directory, is_control):
    with start_hospital(directory) as (cluster, gateway, pacs):
        back_up_spool(gateway, directory / "backup")
        wrong = create_scan(PatientID="WRONG")
        others = [create_scan(seed, PatientID="OTHER") for seed in range(1, 40)]
        history = [wrong, *others, create_scan(PatientID="RIGHT", **copy_uids(wrong))]
        gateway.store_scans(history)
        pacs.start_server()
        wait_for_reports(gateway)
        assert set(pacs.list_patient_ids()) == {"OTHER", "RIGHT"}

        restore_spool(gateway, directory / "backup")
        cluster.restart_node("gateway0")
        PACS_INDEX.receives_sent_images = False  # The sender replays its history only to the gateway.
        gateway.store_scans(history[1:] if is_control else history)
        assert gateway.send_request("/v1/reports/release", b"")[0] == 200
        wait_for_reports(gateway)
        reports = {(str(report.PatientID), report.SOPInstanceUID) for report in pacs.reports}
        patient_ids = sorted(patient_id for patient_id, _ in reports if patient_id != "OTHER")
        return patient_ids == ["RIGHT"] * 2, f"the PACS has distinct reports of the image for {patient_ids}"


run_script(check_promise)
