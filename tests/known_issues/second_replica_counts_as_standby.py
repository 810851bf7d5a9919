"""With c8690a8's documented '*', another replica confirms scans while the standby is down. The control has none."""

import contextlib
import subprocess
import time

from harness.dicom_files import encode_dataset
from harness.loopback import reserve_address
from harness.postgres import Postgres, start_postgres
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
    with start_postgres(has_standby=True) as primary, contextlib.ExitStack() as stack:
        settings = [*format_report_settings(pacs.port), f"database_url={primary.create_database()}"]
        if not is_control:
            replica = Postgres(primary.data_directory.parent, "replica", stack.enter_context(reserve_address()))
            stack.callback(replica.stop_server)
            primary.standby.stop_server()
            subprocess.run(["cp", "-a", primary.standby.data_directory, replica.data_directory], check=True)
            primary.standby.start_server()
            replica.start_server()
        gateway = stack.enter_context(run_gateway(directory, compile_model(directory), settings))
        primary.standby.stop_server()
        time.sleep(3)
        status, response = gateway.send_request("/v1/models/chest/requests", encode_dataset(create_scan()))
        if status != 202:
            return True, f"the scan got {status}"
        lacks_standby = gateway.get_metric("spool_lacks_standby")
        primary.stop_server()
        primary.standby.start_server()
        primary.standby.promote_server()
        path = f"/v1/requests/{response['request_id']}"
        require_condition(poll_condition(lambda: gateway.send_request(path)[0] != 503, 30), "the spool works")
        status = gateway.send_request(path)[0]
        return status == 200, f"202 with spool_lacks_standby = {lacks_standby}; after the promotion: {status}"


run_check(check_promise)
