"""After an outage, a distinct scan under a reused UID changes the cause of all its holds. The control has a new UID."""

import signal

from gateway_support import store_and_wait, wait_until_ready
from hospital_site import (
    PROGRAM,
    compile_model,
    create_scan,
    format_report_settings,
    modify_scan,
    require_condition,
    run_check,
    run_gateway,
)


def check_promise(directory, pacs, is_control):
    with run_gateway(directory, compile_model(directory), format_report_settings(pacs.port)) as gateway:
        scans = [
            create_scan(seed=index, bright=(0.15 + index / 10, 0.3), PatientID=f"P{index}", SOPInstanceUID="1.2.3")
            for index in range(4)
        ]
        for scan in scans[:3]:
            store_and_wait(gateway, scan)
        require_condition(not gateway.list_reports("/held"), "the pictures are distinct")
        gateway.cluster.stop_nodes([gateway.name], signal.SIGTERM)
        PROGRAM.run_process("spool", "mark-restored", "--config", gateway.config_file)
        gateway.restart_process()
        wait_until_ready(gateway)
        store_and_wait(gateway, modify_scan(scans[3], SOPInstanceUID="1.2.4" if is_control else "1.2.3"))
        released_count = gateway.send_request("/v1/reports/release", b"")[1]["report_count"]
        causes = [report["cause"] for report in gateway.list_reports("/held")]
        return released_count == 3, f"{released_count} of 3 reports are released; still held: {causes}"


run_check(check_promise)
