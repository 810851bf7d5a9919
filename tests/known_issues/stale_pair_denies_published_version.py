"""A gateway answers 404 for a confirmed version while it reaches only a pair that missed the publication.

With --control, the two pairs that have the version stay up.
"""

from lifecycle_support import IS_CONTROL, compile_model, create_scan, get_pair_servers, run_check, start_cluster


def check_promise(directory):
    model, scan = compile_model(directory, 0), create_scan(directory)
    with start_cluster(directory / "cluster", 3, gateway_count=1) as cluster:
        cluster.kill_nodes(get_pair_servers(2))
        version = cluster.publish_version(model, "--activate")
        cluster.kill_nodes([] if IS_CONTROL else get_pair_servers(0, 1))
        cluster.restart_nodes(get_pair_servers(2))
        status, body = cluster.infer_through_gateway(scan, version=version)
    return status in (200, 503), f"status {status}: {body.get('error', body.get('status'))}"


run_check(check_promise)
