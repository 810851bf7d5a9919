"""A gateway whose cluster file changes from IP addresses to host names uses a stale pair's rolled-back version.

The file has no cluster_id. With --control, the addresses stay the same.
"""

import signal
import time

from harness.cluster import get_server_names
from harness.polling import wait_until
from operations_support import Gateway, poll_until, run_script, run_twinfer, start_cluster, write_scan
from small_models import compile_linear_model


def get_gateway_version(gateway, directory):
    status, body = gateway.submit_scan(write_scan(directory).read_bytes())
    if status >= 300:
        return None
    body = gateway.read_request(body["request_id"], 20)[1]
    return body["model_version"] if body["status"] == "succeeded" else None


def check_promise(directory, is_control):
    with start_cluster(directory, "--pairs", 3, "--gateways", 1, "--dealers", 1) as cluster:
        active_version, replaced_version = (
            cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest", seed=seed)) for seed in (0, 1)
        )
        gateway = Gateway(cluster)
        wait_until(lambda: get_gateway_version(gateway, directory) == replaced_version, 20, "the update applies")
        cluster.stop_nodes(get_server_names(2), signal.SIGTERM)
        run_twinfer("model", "activate", active_version, "--cluster", cluster.file)
        wait_until(lambda: get_gateway_version(gateway, directory) == active_version, 20, "the rollback applies")
        time.sleep(2)  # The gateway stores its records periodically.
        cluster.stop_nodes([gateway.name, *get_server_names(0), *get_server_names(1)], signal.SIGTERM)
        cluster.restart_nodes(get_server_names(2))
        text = cluster.file.read_text()
        assert "cluster_id" not in text
        (cluster.directory / "hospital.toml").write_text(
            text if is_control else text.replace("127.0.0.1:", "localhost:")
        )
        gateway.config_file.write_text(gateway.config_file.read_text().replace("cluster.toml", "hospital.toml"))
        cluster.restart_node(gateway.name)
        version = poll_until(lambda: get_gateway_version(gateway, directory), 20)
        names = {active_version: "the active version", replaced_version: "the rolled-back version"}
        return version != replaced_version, f"a new scan gets {names.get(version, 'no result')}"


run_script(check_promise)
