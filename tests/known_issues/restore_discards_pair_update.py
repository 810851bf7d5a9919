"""A restored spool loses the pair update, so a gateway that had followed a pair's replacement has no pair.

With --control, the backup is made after the replacement.
"""

import time

from operations_support import Gateway, SignedPairs, classify_scan, run_script, run_twinfer, start_cluster
from operator_support import back_up_spool, restore_spool, run_gateway_process, wait_for_listener
from small_models import compile_linear_model


def check_promise(directory, is_control):
    with start_cluster(directory, "--dealers", 1, "--pairs", 2, "--gateways", 1) as cluster:
        gateway, pairs = Gateway(cluster), SignedPairs(cluster)
        first_text = pairs.start_with_first_pair([gateway])
        cluster.restart_node("gateway0")
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
        if not is_control:
            back_up_spool(gateway, directory / "backup")
        pairs.sign_file(first_text + "\n" + pairs.tables[1])
        pairs.reload_nodes()
        pairs.start_pair(1)
        pairs.remove_pair(0)
        assert classify_scan(gateway, directory) == "succeeded"
        if is_control:
            back_up_spool(gateway, directory / "backup")
        restore_spool(gateway, directory / "backup")
        with run_gateway_process(gateway):
            wait_for_listener(gateway)
            time.sleep(10)
            state = classify_scan(gateway, directory)
        return state == "succeeded", f"10 s after the start, a scan is {state}"


run_script(check_promise)
