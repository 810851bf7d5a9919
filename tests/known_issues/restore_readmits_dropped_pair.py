"""A restore ends a canary verdict without a readmission, and the gateway delivers the dropped pair's wrong results
again.

After the backup, the project's wire_tap flips one bit of F on pair 1 of 3, and the gateway drops that pair. The
backup is then restored, and scans are sent again. With --control, the gateway only restarts.
"""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, get_server_names
from harness.polling import wait_until
from operations_support import PROGRAM, Gateway, classify_scan, run_script, run_twinfer, write_scan
from operator_support import back_up_spool, restore_or_stop
from small_models import compile_linear_model

from harness.faults.cluster import start_fault_cluster  # isort: skip

REQUEST_COUNT = 200


def check_promise(directory, is_control):
    model, scan = compile_linear_model(run_twinfer, directory, "chest"), write_scan(directory)
    expected_logits = json.loads(run_twinfer("reference", model, scan, "--json").stdout)["logits_fixed_point"]
    flags = ["--gateways", 1, "--round-trip-ms", 30]
    with start_fault_cluster(
        PROGRAM.binary, directory / "cluster", model, 3, flags, tap_arguments=None
    ) as fault_cluster:
        cluster = Cluster(PROGRAM, fault_cluster.directory)
        gateway = Gateway(cluster)

        def list_verdicts():
            return [verdict["verdict"] for verdict in gateway.send_request("/v1/canaries")[1]["verdicts"]]

        def is_result_wrong(_):
            return (
                gateway.send_request("/v1/models/chest/infer", scan.read_bytes())[1]["logits_fixed_point"]
                != expected_logits
            )

        back_up_spool(gateway, directory / "backup")
        cluster.stop_nodes(get_server_names(1), signal.SIGKILL)
        fault_cluster.insert_tap(1, ["--flip-scan-bits"])
        cluster.restart_nodes(get_server_names(1))
        time.sleep(2)
        wait_until(
            lambda: classify_scan(gateway, directory) and list_verdicts() == ["dropped"], 60, "pair 1 is dropped"
        )
        restore_or_stop(gateway, directory / "backup", is_control)
        cluster.restart_node("gateway0")
        time.sleep(3)
        verdicts = list_verdicts()
        with ThreadPoolExecutor(32) as executor:
            wrong_count = sum(executor.map(is_result_wrong, range(REQUEST_COUNT)))
        return bool(verdicts) and wrong_count == 0, (
            f"verdicts at the start: {verdicts}; {wrong_count} of {REQUEST_COUNT} results are wrong; "
            f"afterwards: {list_verdicts()}"
        )


run_script(check_promise)
