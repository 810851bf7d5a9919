"""After a restore, a request that had failed succeeds if another gateway starts before the one that logged the
failure.

docs/guides/spool.md: "A pending request is evaluated again, unless it had failed". Two gateways share PostgreSQL,
and the restore follows the documented steps, with gateway1 started 3 s before gateway0. With --control, gateway0
is first.
"""

import signal
import subprocess
import time

from harness.dicom_files import encode_dataset
from harness.postgres import start_postgres
from patient_site import PROGRAM, create_exposure, poll_condition, require_condition, run_check, run_site


def check_promise(directory, is_control):
    with start_postgres(syncs_files=False) as postgres:
        url = postgres.create_database()
        with run_site(directory, [f"database_url={url}", "backfill_timeout_s=25"], gateway_count=2) as site:
            gateway, cluster = site.gateway, site.cluster
            cluster.stop_nodes(["gateway1"], signal.SIGTERM)
            cluster.kill_node("pair0-party0")
            body = encode_dataset(create_exposure(1))
            request_id = gateway.send_request("/v1/models/chest/requests?priority=backfill", body)[1]["request_id"]

            def get_status():
                return gateway.send_request(f"/v1/requests/{request_id}")[1].get("status")

            subprocess.run(["pg_dump", "--clean", "--if-exists", "-f", directory / "dump", url], check=True)
            require_condition(get_status() == "pending", "the request is pending in the backup")
            require_condition(poll_condition(lambda: get_status() == "failed", 60), "the request fails")
            cluster.stop_nodes(["gateway0"], signal.SIGTERM)
            cluster.restart_node("pair0-party0")
            command = ["psql", "-1", "-v", "ON_ERROR_STOP=1", "-f", directory / "dump", url]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            PROGRAM.run_process("spool", "mark-restored", "--config", gateway.config_file)
            for starting_gateway in site.gateways if is_control else site.gateways[::-1]:
                starting_gateway.restart_process()
                time.sleep(3)
            poll_condition(lambda: get_status() != "pending", 30)
            return get_status() == "failed", f"the request that had failed shows {get_status()}"


run_check(check_promise)
