"""A server wipes a whole bundle pool on its event loop, so the last step of a model update can end the session.

The vendor activates a new version under load, and then retires the previous one with --force. The leader still
holds that version's pool, and wipes it in one call. The stall grows with the pool, so this script scales both
down: the pool has about 7 GiB, and `session_timeout_s` is 1. With --control, the previous version is not retired.
"""

import time

from compiler_fixtures import GraphBuilder
from core_support import (
    FOLLOWER,
    LEADER,
    PROGRAM,
    Load,
    compile_classifier,
    compile_onnx_model,
    copy_scans,
    read_log_messages,
    run_cluster,
    run_script,
)
from harness.polling import wait_until

BUNDLE_COUNT = 48


def add_arguments(parser):
    parser.add_argument("--session-timeout-s", type=float, default=1)
    parser.add_argument("--channel-count", type=int, default=96, help="sets the size of a bundle")


def compile_large_model(directory, scans, channel_count):
    builder = GraphBuilder(input_shape=[1, 1, 224, 224])
    features = builder.add_node("Relu", builder.add_convolution("image", channel_count, 1, 1, 1))
    path = builder.save_model(directory / "large.onnx", builder.add_classifier(features, channel_count))
    model = compile_onnx_model(path, "chest", scans, "--input-range", "0,1", "--output-activation", "softmax")
    return model.rename(directory / "large.twm")


def check_promise(directory, arguments):
    scans = copy_scans(directory, 8)
    previous_model = compile_large_model(directory, scans, arguments.channel_count)
    model = compile_classifier(directory, scans, "chest", 224)
    flags = [
        "--dealers",
        2,
        "--dealer-set",
        "memory_limit_mib=1024",
        "--server-set",
        f"pool_bundle_count={BUNDLE_COUNT}",
    ]
    flags += ["--server-set", f"session_timeout_s={arguments.session_timeout_s}"]
    with run_cluster(directory, *flags, memory_limit_mib=20000) as cluster:
        cluster.kill_node("dealer0")  # Only the leader gets corrections, which halves the memory of this script.
        previous_version = cluster.publish_model(previous_model)
        wait_until(lambda: time.sleep(1) or cluster.read_metrics(LEADER)["pool_bundle_count"] >= BUNDLE_COUNT, 200)
        cluster.publish_model(model)
        pool_mib = cluster.read_memory_mib(LEADER)
        with Load(cluster, scans, [model], 20, 15) as load:
            time.sleep(3)
            before = cluster.read_metrics(FOLLOWER)
            if not arguments.control:
                PROGRAM.run_process("model", "retire", previous_version, "--force", "--cluster", cluster.file)
            history = load.wait_for_history()
        after = cluster.read_metrics(FOLLOWER)
        causes = [text for text in read_log_messages(cluster, FOLLOWER) if text.startswith("no session")]
    failed_count, session_count = (int(after[key] - before[key]) for key in ("failed_attempts_total", "sessions_total"))
    return failed_count == session_count == 0, (
        f"the leader had {pool_mib:.0f} MiB; {session_count} sessions ended and {failed_count} accepted attempts "
        f"failed; "
        f"the slowest of {len(history)} scans took {max(request['latency_s'] for request in history):.1f} s; "
        f"{causes[-1:]}"
    )


run_script(check_promise, add_arguments)
