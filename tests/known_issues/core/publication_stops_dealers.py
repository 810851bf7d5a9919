"""While dealers build the plan of a newly published version, they supply no bundle of the active model, whose
requests fail.

A pair with two dealers serves 8 scans per second of a small classifier, with a deadline of 5 s. The vendor
publishes, without activating it, a tiny network with 48 blocks of LayerNorm and GELU. With --control, it has one
block.
"""

import signal
import time

from core_support import (
    LEADER,
    PROGRAM,
    Load,
    compile_classifier,
    compile_smooth_model,
    copy_scans,
    run_cluster,
    run_script,
)
from harness.polling import wait_until


def add_arguments(parser):
    parser.add_argument("--layer-count", type=int, default=48)


def check_promise(directory, arguments):
    scans = copy_scans(directory, 8)
    model = compile_classifier(directory, scans, "chest", 224)
    smooth_model = compile_smooth_model(directory, scans, "smooth", 1 if arguments.control else arguments.layer_count)
    with run_cluster(
        directory, "--dealers", 2, "--dealer-set", "memory_limit_mib=3072", memory_limit_mib=3072
    ) as cluster:
        cluster.publish_model(model)
        with Load(cluster, scans, [model], 8, 240, deadline_s=5) as load:
            wait_until(lambda: cluster.read_metrics(LEADER)["succeeded_attempts_total"] > 16, 60)
            start_time_s = time.monotonic()
            PROGRAM.run_process("model", "publish", smooth_model, "--cluster", cluster.file)
            time.sleep(min(10 + 1.5 * (time.monotonic() - start_time_s), 90))
            load.process.send_signal(signal.SIGINT)
            history = load.wait_for_history()
        failed_order_count = int(cluster.read_metrics(LEADER)["failed_bundles_total"])
    errors = [request["error"] for request in history if request["status"] != "succeeded"]
    late_count = sum(request["latency_s"] > 3 for request in history)
    return not errors, (
        f"{len(errors)} of {len(history)} requests of the active model got no result, {late_count} took over 3 s, and "
        f"{failed_order_count} bundle orders failed; errors: {sorted(set(errors))[:2]}"
    )


run_script(check_promise, add_arguments)
