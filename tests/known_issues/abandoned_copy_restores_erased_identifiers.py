"""A paused gateway refuses an abandoned copy of an erased scan, but stores its identifiers. The control has no copy."""

import json
import signal
import time

from gateway_support import run_patient_command, start_upload, store_and_wait, wait_until_ready
from harness.postgres import start_postgres
from hospital_site import (
    Gateway,
    compile_model,
    create_scan,
    format_report_settings,
    require_condition,
    run_check,
    run_gateway,
)


def check_promise(directory, pacs, is_control):
    with start_postgres() as database:
        settings = [*format_report_settings(pacs.port), f"database_url={database.create_database()}"]
        with run_gateway(directory, compile_model(directory), settings, 2) as first:
            wait_until_ready(second := Gateway(first.cluster, "gateway1"))
            scan = create_scan(width=150, height=128, PatientID="ERASED", AccessionNumber="ACC1")
            first.cluster.send_signal([second.name], signal.SIGSTOP)
            try:
                if not is_control:
                    start_upload(second, scan, 0)[0].close()
                time.sleep(3)
                store_and_wait(first, scan)
                require_condition(run_patient_command(first, "erase", patient_id="ERASED")[0] == 200, "erase succeeds")
            finally:
                first.cluster.send_signal([second.name], signal.SIGCONT)
            time.sleep(5)
            matches = json.dumps(run_patient_command(first, "find", patient_id="ERASED")[1])
            return "ACC1" not in matches, f"after the erasure, find returns {matches}"


run_check(check_promise)
