"""A spool.sqlite from before a rejection note is not recognised as restored. The control adds a scan after the note."""

import signal
from pathlib import Path

from gateway_support import create_rejection_note, deliver_reports, store_and_wait, wait_until_ready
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
        spool_file = Path(gateway.cluster.get_node(gateway.name)["data_directory"]) / "spool.sqlite"
        store_and_wait(gateway, scan := create_scan(PatientID="WRONG"))
        gateway.cluster.stop_nodes([gateway.name], signal.SIGTERM)
        backup = spool_file.read_bytes()
        gateway.restart_process()
        wait_until_ready(gateway)
        require_condition(
            gateway.store_instance(create_rejection_note(scan, "113037")) == SKIPPED, "the note gets B006"
        )
        if is_control:
            store_and_wait(gateway, create_scan(seed=1))
        gateway.cluster.stop_nodes([gateway.name], signal.SIGTERM)
        spool_file.write_bytes(backup)
        gateway.restart_process()
        wait_until_ready(gateway)
        patient_ids = deliver_reports(gateway, pacs)
        return "WRONG" not in patient_ids, f"reports: {patient_ids}; held: {len(gateway.list_reports('/held'))}"


run_check(check_promise)
