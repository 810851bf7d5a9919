"""A gateway that is upgraded from c8690a8 while only a stale pair is reachable scores with the rolled-back version.

TWINFER_PREVIOUS_BINARY is the binary of c8690a8. With --control, the gateway restarts with that binary.
"""

import os
import signal
import time
from pathlib import Path

from harness.cluster import Cluster, get_server_names
from harness.polling import wait_until
from harness.programs import Program
from operations_support import PROGRAM, Gateway, poll_until, run_script, start_cluster, write_scan
from small_models import compile_linear_model


def get_gateway_version(gateway, directory):
    status, body = gateway.submit_scan(write_scan(directory).read_bytes())
    if status >= 300:
        return None
    body = gateway.read_request(body["request_id"], 20)[1]
    return body["model_version"] if body["status"] == "succeeded" else None


def check_promise(directory, is_control):
    released = Program(Path(os.environ["TWINFER_PREVIOUS_BINARY"]))
    with start_cluster(directory, "--pairs", 3, "--gateways", 1, "--dealers", 1, program=released) as cluster:
        active_version, replaced_version = (
            cluster.publish_model(compile_linear_model(released.run_process, directory, "chest", seed=seed))
            for seed in (0, 1)
        )
        gateway = Gateway(cluster)
        wait_until(lambda: get_gateway_version(gateway, directory) == replaced_version, 20, "the update applies")
        cluster.stop_nodes(get_server_names(2), signal.SIGTERM)
        released.run_process("model", "activate", active_version, "--cluster", cluster.file)
        wait_until(lambda: get_gateway_version(gateway, directory) == active_version, 20, "the rollback applies")
        time.sleep(2)  # The gateway stores its records periodically.
        cluster.stop_nodes([gateway.name, *get_server_names(0), *get_server_names(1)], signal.SIGTERM)
        cluster.restart_nodes(get_server_names(2))
        Cluster(released if is_control else PROGRAM, cluster.directory).restart_node(gateway.name)
        version = poll_until(lambda: get_gateway_version(gateway, directory), 20)
        names = {active_version: "the active version", replaced_version: "the rolled-back version"}
        return version != replaced_version, f"a new scan gets {names.get(version, 'no result')}"


run_script(check_promise)
