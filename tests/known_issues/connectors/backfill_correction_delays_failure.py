"""A live request fails after `live_timeout_s`, and then gets a failure report.

No pair answers. A pending live image is corrected by a sender of `backfill_ae_titles`, so its successor has the
priority live. With --control, the correction comes from the live sender.
"""

import signal

from connector_site import create_scan, modify_dataset, poll_condition, require_condition, run_check, run_site

LIVE_TIMEOUT_S = 5


def check_promise(directory, is_control):
    with run_site(directory, [f"live_timeout_s={LIVE_TIMEOUT_S}", 'dicom.backfill_ae_titles=["ARCHIVE"]']) as site:
        site.send_scan(first_scan := create_scan("R", PatientID="FIRST"))
        site.receiver.wait_for_message(first_scan)
        site.cluster.stop_nodes(["pair0-party0", "pair0-party1"], signal.SIGKILL)
        site.send_scan(scan := create_scan("S"))
        site.send_scan(modify_dataset(scan, StudyDescription="Chest"), ae_title="ORTHANC" if is_control else "ARCHIVE")
        messages = poll_condition(lambda: site.receiver.find_messages(scan), 9 * LIVE_TIMEOUT_S)
        request = site.gateway.find_requests(scan.StudyInstanceUID)[-1]
        require_condition(request["priority"] == "live", "the correction has the priority live")
        return bool(
            messages
        ), f"the live request is {request['status']}, and the RIS has {len(messages)} messages for it"


run_check(check_promise)
