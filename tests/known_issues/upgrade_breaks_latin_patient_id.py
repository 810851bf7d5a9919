"""After the upgrade, a request with a Latin-1 Patient-ID refuses its own replay. The control does not upgrade."""

from gateway_support import run_patient_command, select_previous_release, store_and_wait, upgrade_gateway
from harness.dicom_files import encode_dataset
from hospital_site import compile_model, create_scan, format_report_settings, require_condition, run_check, run_gateway


def check_promise(directory, pacs, is_control):
    select_previous_release()
    with run_gateway(directory, compile_model(directory), format_report_settings(pacs.port)) as gateway:
        headers = {"Idempotency-Key": "key1", "Patient-ID": "M\xdcLLER1"}
        upload = encode_dataset(create_scan(PatientID=""))
        require_condition(
            gateway.send_request("/v1/models/chest/infer", upload, headers)[0] == 200, "the scan succeeds"
        )
        scan = create_scan(seed=1, PatientID=b"B\xc4R1")  # Without Specific Character Set.
        request_id = store_and_wait(gateway, scan)
        if not is_control:
            upgrade_gateway(gateway)
        replay_status = gateway.send_request("/v1/models/chest/infer", upload, headers)[0]
        overlay_status = gateway.send_request(f"/v1/requests/{request_id}/overlay", encode_dataset(scan))[0]
        print("erase:", run_patient_command(gateway, "erase", patient_id="B\xc4R1"))
        print("status of the request after erase:", gateway.send_request(f"/v1/requests/{request_id}")[0])
        return replay_status == overlay_status == 200, f"replay: {replay_status}; overlay on its file: {overlay_status}"


run_check(check_promise)
