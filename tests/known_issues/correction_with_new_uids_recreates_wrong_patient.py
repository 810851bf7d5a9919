"""Orthanc moves a study to the right patient, and the gateway then recreates the wrong one (the guide's step 6).

Orthanc's modification gives the image new UIDs. A server is paused, so the first report is still pending. The image
has only a study time. The administrator follows the guide: sends the corrected image, and deletes the
wrong patient in the PACS. In the control the modification keeps the SOP Instance UID.
"""

import json
import signal
import time

from harness.dicom_files import encode_dataset
from harness.dicom_peers import Orthanc
from hospital_site import (
    compile_model,
    create_scan,
    format_report_settings,
    poll_condition,
    require_condition,
    run_check,
    run_gateway,
)


def check_promise(directory, pacs, is_control):
    orthanc = Orthanc(directory)
    settings = format_report_settings(orthanc.dicom_port, "ORTHANC")
    with run_gateway(directory, compile_model(directory), settings) as gateway, orthanc.run_process(gateway.dicom_port):

        def call_orthanc(path, body=None):
            return json.loads(orthanc.send_request(path, json.dumps(body) if isinstance(body, dict) else body))

        def list_modalities(patient_id):
            query = {"Level": "Series", "Expand": True, "Query": {"PatientID": patient_id}}
            return sorted(series["MainDicomTags"]["Modality"] for series in call_orthanc("/tools/find", query))

        gateway.cluster.send_signal(["pair0-party1"], signal.SIGSTOP)
        try:
            source = call_orthanc("/instances", encode_dataset(create_scan(PatientID="WRONG")))
            call_orthanc("/modalities/twinfer/store", source["ID"])
            modification = {"Replace": {"PatientID": "RIGHT"}, "Force": True, "KeepSource": False}
            if is_control:
                modification["Keep"] = ["StudyInstanceUID", "SeriesInstanceUID", "SOPInstanceUID"]
            corrected = call_orthanc(f"/patients/{source['ParentPatient']}/modify", modification)
            call_orthanc("/modalities/twinfer/store", corrected["ID"])
            require_condition(not list_modalities("WRONG"), "the wrong patient is deleted")
        finally:
            gateway.cluster.send_signal(["pair0-party1"], signal.SIGCONT)
        require_condition(poll_condition(lambda: "OT" in list_modalities("RIGHT"), 60), "an overlay arrives")
        poll_condition(lambda: gateway.get_metric("pending_request_count") == 0 and not gateway.list_reports(), 30)
        time.sleep(3)
        return not list_modalities("WRONG"), f"series under the deleted patient: {list_modalities('WRONG')}"


run_check(check_promise)
