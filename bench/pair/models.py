"""Prints a table of models: compiles each ONNX file, compares it with ONNX Runtime, and runs it on a cluster.

Example: scripts/bench pair/models.py --scans SCANS --work-directory WORK MODELS/*.onnx
SCANS holds calibration/ and test/<label>/, as PNG files of the models' input size. tools/export_test_models.py
writes the models. Everything runs with default settings. Exits with 1 if a result differs from `twinfer reference`.
"""

import argparse
import statistics
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
from harness.json_lines import parse_json_lines
from harness.programs import DEFAULT_BINARY, Program
from numpy.typing import NDArray
from PIL import Image
from sampled_cluster import start_cluster

COLUMNS = (
    "Model",
    "Compile s",
    "Flights",
    "MB each way",
    "Dealer MB",
    "Probability error",
    "Logit error / range",
    "Predicted s",
    "Measured s (range)",
)
# Between scans. A paced refill of the pool may still be running when the next scan starts.
PAUSE_S = 2


def compute_float_logits(model: Path, scans: list[Path]) -> NDArray[np.float64]:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 2
    session = onnxruntime.InferenceSession(model, options)
    image = session.get_inputs()[0]
    pixels = (np.asarray(Image.open(scan).convert("L"), np.float32) / 255 for scan in scans)
    return np.array(
        [session.run(None, {image.name: np.tile(gray, (1, image.shape[1], 1, 1))})[0][0] for gray in pixels], float
    )


def measure_errors(expected: NDArray[np.float64], results: list[dict[str, Any]]) -> tuple[float, float]:
    """Returns the largest probability error, and the largest logit error over the range of all float32 logits."""
    exponentials = np.exp(expected - expected.max(axis=1, keepdims=True))
    scores = np.array([list(result["scores"].values()) for result in results])
    logits = np.array([result["logits"] for result in results])
    return (
        float(abs(scores - exponentials / exponentials.sum(axis=1, keepdims=True)).max()),
        float(abs(logits - expected).max() / np.ptp(expected)),
    )


def measure_latencies(program: Program, model: Path, scans: list[Path]) -> list[float]:
    """Sends one scan at a time to a fresh cluster. The first waits for the weight mask and is not timed."""
    latencies = []
    with start_cluster(program, ["--dealers", 2]) as cluster:
        cluster.time_publication(model)
        for scan in scans:
            latencies.append(cluster.classify_scan(scan))
            time.sleep(PAUSE_S)
    return latencies[1:]


def measure_model(onnx_path: Path, arguments: argparse.Namespace) -> list[str]:
    model = arguments.work_directory / f"{onnx_path.stem}.twm"
    options = ["--name", "bench", "--calibration", arguments.scans / "calibration", "--output", model]
    options += ["--input-range", "0,1", "--output-activation", "softmax"]
    program = Program(arguments.binary)
    compile_duration_s = program.time_command("model", "compile", onnx_path, *options)
    cost = program.run_json_command("model", "inspect", model)
    scans = sorted(arguments.scans.glob("test/*/*.png"))
    references = parse_json_lines(program.run_command("reference", model, *scans, "--json"))
    probability_error, logit_error = measure_errors(compute_float_logits(onnx_path, scans), references)
    print(f"{model.stem}: errors {probability_error:.4f} and {logit_error:.2%}", file=sys.stderr)
    latencies = measure_latencies(program, model, scans[: arguments.timed_scan_count + 1])
    return [
        model.stem,
        f"{compile_duration_s:.0f}",
        str(cost["flight_count"]),
        f"{cost['peer_bytes_per_scan'] / 1e6:.1f}",
        f"{cost['dealer_bytes_per_scan'] / 1e6:.0f}",
        f"{probability_error:.4f}",
        f"{logit_error:.2%}",
        f"{cost['predicted_latency_s']:.2f}",
        f"{statistics.median(latencies):.2f} ({min(latencies):.2f} to {max(latencies):.2f})",
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("models", type=Path, nargs="+", help="ONNX files with one output of logits")
    parser.add_argument("--scans", type=Path, required=True, help="directory with calibration/ and test/")
    parser.add_argument("--work-directory", type=Path, required=True, help="for compiled models")
    parser.add_argument("--timed-scan-count", type=int, default=5, help="per model")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()

    arguments.work_directory.mkdir(parents=True, exist_ok=True)
    print("| " + " | ".join(COLUMNS) + " |\n" + "|---" * len(COLUMNS) + "|")
    for path in arguments.models:
        print("| " + " | ".join(measure_model(path, arguments)) + " |", flush=True)


if __name__ == "__main__":
    main()
