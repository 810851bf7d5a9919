"""Without dealers, one hospital's backfill on a large model starves another hospital's live scans on a small model.

  (no option)       The backfill uses `large`.
  --control         The backfill uses `chest`, the model of the live scans. It saturates the pair too.
  --dealers         The backfill uses `large`, and the cluster has two dealers.

The promise holds if every live request succeeds, and at least 90% of them within 3 s.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from pair_cluster import BINARY, Cluster, Graph, SetupError, compile_model, run_twinfer, write_images

IS_CONTROL = "--control" in sys.argv
DEALER_COUNT = 2 if "--dealers" in sys.argv else 0
RATE_SCANS_PER_S = 2
DURATION_S = 40
BACKFILL_SCAN_COUNT = 3000


def compile_models(directory):
    """`large` has 8.4 million ReLU elements."""
    scans = write_images(directory / "scans", 64, 64, 8)
    graph = Graph(16, 16)
    features = graph.add_node("Relu", graph.add_convolution("image", 8, 1, 3, 3))
    compile_model(graph.save_model(directory / "chest.onnx", graph.add_classifier(features, 8)), "chest", scans)
    graph = Graph(128, 128)
    features = graph.add_node("Relu", graph.add_convolution("image", 64, 1, 1, 1))
    for _ in range(7):
        features = graph.add_node("Relu", graph.add_convolution(features, 64, 1, 1, 1, group=64))
    path = graph.save_model(directory / "large.onnx", graph.add_classifier(features, 64))
    compile_model(path, "large", scans, "--tolerance", 0.02)
    return scans


def run_load(directory):
    scans = compile_models(directory)
    cluster = Cluster(directory / "cluster")
    credentials = cluster.directory / "credentials"
    backfill = None
    try:
        run_twinfer("cluster", "up", "--directory", cluster.directory, "--dealers", DEALER_COUNT)
        cluster.publish_model(directory / "chest.twm")
        cluster.publish_model(directory / "large.twm")
        time.sleep(15)  # Both models have their weight masks and first bundles.
        command = [BINARY, "infer", *[scans] * (BACKFILL_SCAN_COUNT // len(list(scans.iterdir()))), "--json"]
        command += ["--cluster", cluster.file, "--model", "chest" if IS_CONTROL else "large"]
        command += ["--priority", "backfill", "--deadline-s", "100"]
        command += ["--certificate", credentials / "hospital39.crt", "--private-key", credentials / "hospital39.key"]
        with open(directory / "backfill.jsonl", "w") as output:
            backfill = subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL)
        result = run_twinfer(
            "load", "--cluster", cluster.file, "--scans", scans, "--verify", directory / "chest.twm", "--json",
            "--model", "chest", "--rate", RATE_SCANS_PER_S, "--duration-s", DURATION_S,
            "--history", directory / "history.jsonl", check=False,
        )  # fmt: skip
        if not result.stdout.strip() or backfill.poll() is not None:
            raise SetupError(f"load printed no report, or the backfill ended early: {result.stderr[-300:]}")
        history = [json.loads(line) for line in (directory / "history.jsonl").read_text().splitlines()]
        return history, (directory / "backfill.jsonl").read_text().count('"succeeded"')
    finally:
        if backfill is not None:
            backfill.kill()
            backfill.wait()
        run_twinfer("cluster", "down", "--directory", cluster.directory, check=False)


def main():
    try:
        with tempfile.TemporaryDirectory() as directory:
            history, backfill_count = run_load(Path(directory))
    except SetupError as error:
        print(f"set-up failed: {error}")
        return 2
    latencies_s = [
        request["completion_unix_time_s"] - request["submission_unix_time_s"]
        for request in history
        if request["status"] == "succeeded"
    ]
    timely_count = sum(latency_s <= 3 for latency_s in latencies_s)
    print(*[request for request in history if request["status"] != "succeeded"][:1])
    is_broken = len(latencies_s) < len(history) or timely_count < 0.9 * len(history)
    print(
        f"{'BROKEN' if is_broken else 'held'}: of {len(history)} live requests, {timely_count} succeeded within 3 s "
        f"and {len(history) - len(latencies_s)} got no result, while {backfill_count} backfill scans succeeded"
    )
    return int(is_broken)


if __name__ == "__main__":
    sys.exit(main())
