"""A running gateway needs a new thread only for an incoming DICOM association."""

import socket

from hl7_receiver import Hl7Receiver, format_acknowledgement, get_control_id
from mock_pacs import start_reporting_gateway
from spool_operations import restart_with_library
from test_report_rechecks import create_patient_scan, deliver_scan


def test_gateway_delivers_while_no_thread_can_be_created(run_twinfer, start_cluster, tmp_path, monkeypatch):
    receiver = Hl7Receiver()
    # After a CA, the gateway awaits an application acknowledgement.
    receiver.create_response = lambda message: format_acknowledgement(get_control_id(message), "CA")
    settings = [f"hl7.address=127.0.0.1:{receiver.port}", "dicom.reports.recheck_interval_s=0.1"]
    with receiver.run_server(), start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings) as gateway:
        monkeypatch.setenv("THREAD_FAULT_FILE", str(fault_file := tmp_path / "thread_fault"))
        restart_with_library(gateway, "process_fault_shim")
        deliver_scan(gateway)
        fault_file.touch()
        for _ in range(3):
            receiver.wait_for_message(deliver_scan(gateway))
        with socket.create_connection(("127.0.0.1", gateway.port), timeout=120) as connection:
            assert connection.recv(1) == b""
        fault_file.unlink()
        gateway.store_scans([scan := create_patient_scan()])
        receiver.wait_for_message(scan)
