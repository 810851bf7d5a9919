"""`load` reports a slow model's running scan as unanswered, and exits with 1, although its client still waits for
the result.

The link between the servers makes one scan take about 150 s, and `[link]` states that. With --control, `infer`
sends the scan instead.
"""

import json
import time

from compiler_fixtures import GraphBuilder
from core_support import LEADER, PROGRAM, compile_onnx_model, copy_scans, infer_scans, run_cluster, run_script
from harness.polling import wait_until

DEADLINE_S = 5


def add_arguments(parser):
    parser.add_argument("--round-trip-ms", type=int, default=400)
    parser.add_argument("--layer-count", type=int, default=100)


def compile_deep_model(directory, scans, layer_count):
    builder = GraphBuilder()
    tensor = builder.add_node("Relu", builder.add_convolution("image", 8, 1, 4, 4, strides=[4, 4]))
    for _ in range(layer_count):
        hidden = builder.add_node("Relu", builder.add_convolution(tensor, 8, 8, 1, 1))
        tensor = builder.add_node("Add", tensor, builder.add_node("Mul", hidden, builder.add_constant(0.02)))
    path = builder.save_model(directory / "deep.onnx", builder.add_classifier(tensor))
    return compile_onnx_model(path, "chest", scans, "--input-range", "0,1", "--output-activation", "softmax")


def check_promise(directory, arguments):
    scans = copy_scans(directory, 8)
    model = compile_deep_model(directory, scans, arguments.layer_count)
    flags = [
        "--dealers",
        1,
        "--dealer-set",
        "memory_limit_mib=1024",
        "--round-trip-ms",
        arguments.round_trip_ms,
        "--bandwidth-mbit-s",
        100,
    ]
    with run_cluster(directory, *flags, memory_limit_mib=1024) as cluster:
        cluster.publish_model(model)
        wait_until(lambda: cluster.read_metrics(LEADER)["pool_bundle_count"] > 0, 60, "the pair has a bundle")
        start_time_s = time.monotonic()
        if arguments.control:
            (result,) = infer_scans(cluster.file, sorted(scans.iterdir())[:1], "chest", DEADLINE_S, timeout_s=250)
        else:
            trace, history = directory / "trace.jsonl", directory / "history.jsonl"
            trace.write_text(json.dumps({"time_s": 0, "hospital": 0, "scan_index": 0, "model": "chest"}) + "\n")
            options = ["--cluster", cluster.file, "--scans", scans, "--verify", model, "--deadline-s", DEADLINE_S]
            PROGRAM.run_process("load", *options, "--trace", trace, "--history", history, check=False, timeout_s=250)
            result = json.loads(history.read_text())
    return result[
        "status"
    ] != "unanswered", f"the request is {result['status']} after {time.monotonic() - start_time_s:.0f} s"


run_script(check_promise, add_arguments)
