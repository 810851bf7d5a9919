"""A gateway that is upgraded while no server runs refuses scans. The control restarts it without an upgrade."""

import signal
import time

from gateway_support import select_previous_release, store_and_wait
from harness.cluster import Cluster, get_server_names
from hospital_site import (
    PROGRAM,
    SUCCESS,
    compile_model,
    create_scan,
    format_report_settings,
    format_status,
    run_check,
    run_gateway,
)


def check_promise(directory, pacs, is_control):
    select_previous_release()
    with run_gateway(directory, compile_model(directory), format_report_settings(pacs.port)) as gateway:
        store_and_wait(gateway, create_scan())
        time.sleep(2)
        gateway.cluster.stop_nodes(get_server_names(0), signal.SIGKILL)
        gateway.cluster.stop_nodes([gateway.name], signal.SIGTERM)
        (gateway.cluster if is_control else Cluster(PROGRAM, gateway.cluster.directory)).restart_node(gateway.name)
        time.sleep(3)
        status = gateway.store_instance(create_scan(seed=1))
        return status == SUCCESS, f"the C-STORE gets {format_status(status)} {gateway.last_comment}"


run_check(check_promise)
