"""A starting server builds the plan of every stored version, also of retired ones, before it serves any model.

The pair has dealers, and serves a small classifier. The vendor has also published and retired a few versions of a
tiny network with 48 blocks of LayerNorm and GELU: one more than the server has cores. The follower is killed and
started again. With --control, those versions are retired with --force, which deletes them.
"""

import os
import threading
import time

from core_support import (
    FOLLOWER,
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

RECOVERY_LIMIT_S = 10


def add_arguments(parser):
    parser.add_argument("--layer-count", type=int, default=48)
    parser.add_argument("--version-count", type=int, default=min(len(os.sched_getaffinity(0)), 8) + 1)


def check_promise(directory, arguments):
    scans = copy_scans(directory, 8)
    model = compile_classifier(directory, scans, "chest", 224)
    smooth_model = compile_smooth_model(directory, scans, "smooth", arguments.layer_count)
    with run_cluster(
        directory, "--dealers", 2, "--dealer-set", "memory_limit_mib=256", memory_limit_mib=3072
    ) as cluster:
        cluster.publish_model(model)
        for _ in range(arguments.version_count):
            output = PROGRAM.run_json_command(
                "model", "publish", smooth_model, "--cluster", cluster.file, "--new-version"
            )
            force_flags = ["--force"] if arguments.control else []
            PROGRAM.run_process("model", "retire", output["model_version"], "--cluster", cluster.file, *force_flags)
        with Load(cluster, scans, [model], 2, 120, deadline_s=60):
            wait_until(lambda: cluster.read_metrics(LEADER)["succeeded_attempts_total"] > 0, 60)
            cluster.kill_node(FOLLOWER)
            time.sleep(1)
            earlier_count, start_time_s = cluster.read_metrics(LEADER)["succeeded_attempts_total"], time.monotonic()
            restart = threading.Thread(
                target=cluster.run_command, args=("restart", "--node", FOLLOWER), kwargs={"check": False}
            )
            restart.start()
            wait_until(lambda: cluster.read_metrics(LEADER)["succeeded_attempts_total"] > earlier_count, 100)
            recovery_s = time.monotonic() - start_time_s
            restart.join()
    return (
        recovery_s <= RECOVERY_LIMIT_S,
        f"the first result of the small model came {recovery_s:.1f} s after the follower's start",
    )


run_script(check_promise, add_arguments)
