"""A rollback is refused with "no pair got its bundles" while the pair is serving that very version's live backlog.

One pair gets a bundle in 12 s, and waiting scans of version 1 take each between two of the command's polls.
A poll can see a bundle by chance, so there are three clusters. With --control, there is no backlog.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lifecycle_support import IS_CONTROL, MODEL_NAME, compile_model, create_scan, require, run_check, start_cluster


def run_rollback(directory):
    directory.mkdir()
    models, scan = [compile_model(directory, seed) for seed in (0, 1)], create_scan(directory)
    flags = [
        "--dealer-set",
        "supply_limit_bundles_per_s=0.083",
        "--server-set",
        "bundle_timeout_s=60",
        "--server-set",
        "pool_bundle_count=1",
    ]
    with start_cluster(directory / "cluster", 1, *flags, gateway_count=1) as cluster:
        first_version = cluster.publish_version(models[0])
        cluster.publish_version(models[1], "--activate")
        for _ in range(0 if IS_CONTROL else 20):
            require(
                cluster.send_http_request(
                    f"/v1/models/{MODEL_NAME}/requests?version={first_version}", scan.read_bytes()
                )[0]
                == 202,
                "not accepted",
            )
        time.sleep(13)
        earlier_count = cluster.read_metrics("pair0-party0")["succeeded_attempts_total"]
        rollback = cluster.run_model_command("activate", first_version, check=False)
        served_count = cluster.read_metrics("pair0-party0")["succeeded_attempts_total"] - earlier_count
    return "no pair got its bundles" in rollback.stderr, int(served_count)


def check_promise(directory):
    with ThreadPoolExecutor(3) as executor:
        outcomes = list(executor.map(run_rollback, [directory / str(index) for index in range(3)]))
    return not any(is_refused and (served_count > 0 or IS_CONTROL) for is_refused, served_count in outcomes), (
        f"(refused, results of version 1 during the command) for each rollback: {outcomes}"
    )


run_check(check_promise)
