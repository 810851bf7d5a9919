"""Compares a cluster's class activation maps with float32's, and measures what they add to latency and bytes.

Example: scripts/bench scan/heat_maps.py model.onnx plain.twm maps.twm --scans SCANS/test
The .twm files are the ONNX model without and with --heat-maps. It takes one gray channel from 0 to 1, and ends in
GlobalAveragePool and Gemm. The scans have its input size. Exits with 1 if a correlation is below 0.999, a cluster's map
differs from the reference, or the maps add more than 5%.
"""

import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
from harness.cluster import Cluster
from harness.json_lines import Json, parse_json_lines
from harness.programs import DEFAULT_BINARY, Program
from PIL import Image

MIN_CORRELATION = 0.999
MAX_COST_RATIO = 1.05


def compute_correlations(onnx_path: Path, results: list[Json]) -> list[float]:
    model = onnx.load(onnx_path)
    last_nodes = {node.op_type: node for node in model.graph.node}
    linear, features = last_nodes["Gemm"], last_nodes["GlobalAveragePool"].input[0]
    weights = next(onnx.numpy_helper.to_array(item) for item in model.graph.initializer if item.name == linear.input[1])
    is_transposed = any(attribute.name == "transB" and attribute.i for attribute in linear.attribute)
    model.graph.output.add().name = features
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 2
    session = onnxruntime.InferenceSession(model.SerializeToString(), options)
    correlations = []
    for result in results:
        pixels = np.asarray(Image.open(result["scan"]).convert("L"), np.float32)[None, None] / 255
        (activations,) = session.run([features], {model.graph.input[0].name: pixels})[0]
        expected_maps = np.tensordot(weights if is_transposed else weights.T, activations, 1)
        for rows, expected in zip(result["heat_maps"].values(), expected_maps, strict=True):
            correlations.append(float(np.corrcoef(np.ravel(rows), expected.ravel())[0, 1]))
    return correlations


def measure_latencies_s(
    options: argparse.Namespace, dealer_count: int, model: Path, references: list[Json]
) -> list[float]:
    """One scan at a time, on a fresh pair with the default link."""
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Program(options.binary), Path(directory) / "cluster")
        flags = ["--dealers", dealer_count, "--server-cores", options.server_cores]
        with cluster.run_nodes(*flags, "--server-set", "pool_bundle_count=4"):
            cluster.publish_model(model)
            name = cluster.program.run_json_command("model", "inspect", model)["name"]
            latencies_s = []
            for reference in references:
                time.sleep(options.refill_s)
                arguments = [reference["scan"], "--cluster", cluster.file, "--model", name]
                result = cluster.program.run_json_command("infer", *arguments)
                if model == options.maps and result["heat_maps"] != reference["heat_maps"]:
                    sys.exit(f"the maps of {reference['scan']} differ from the reference")
                latencies_s.append(result["latency_s"])
    return latencies_s[1:]  # The first waits for a weight mask.


def count_bytes(summary: Json) -> dict[str, float]:
    two_party = summary["two_party"]
    return {
        "peer bytes with dealers": summary["peer_bytes_per_scan"],
        "dealer bytes": summary["dealer_bytes_per_scan"],
        "peer bytes without dealers": two_party["online_bytes_per_scan"] + two_party["offline_bytes_per_scan"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name in ("onnx", "plain", "maps"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--scans", type=Path, required=True)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--server-cores", type=int, default=4)
    parser.add_argument(
        "--round-count", type=int, default=3, help="clusters per model and mode, with 3 timed scans each"
    )
    parser.add_argument("--refill-s", type=float, default=3, help="the pause before each scan")
    options = parser.parse_args()
    program, models = Program(options.binary), [options.plain, options.maps]
    references = parse_json_lines(program.run_process("reference", options.maps, options.scans, "--json").stdout)
    correlations = compute_correlations(options.onnx, references)
    print(f"{len(correlations)} maps: lowest correlation {min(correlations):.6f}, median {np.median(correlations):.6f}")
    plain_bytes, map_bytes = (count_bytes(program.run_json_command("model", "inspect", model)) for model in models)
    costs = {name: ([plain_bytes[name]], [map_bytes[name]]) for name in plain_bytes}
    for round_index in range(options.round_count):
        for name, dealer_count in [("latency (s) with dealers", 2), ("latency (s) without dealers", 0)]:
            for values, model in zip(costs.setdefault(name, ([], [])), models, strict=True):
                values.extend(measure_latencies_s(options, dealer_count, model, references[4 * round_index :][:4]))
    ratios = []
    for name, samples in costs.items():
        ratios.append(statistics.median(samples[1]) / statistics.median(samples[0]))
        figures = [f"{statistics.median(values):.5g} ({min(values):.5g} to {max(values):.5g})" for values in samples]
        print(f"{name}: {figures[0]}, with maps {figures[1]}: {ratios[-1] - 1:+.2%}")
    sys.exit(min(correlations) < MIN_CORRELATION or max(ratios) > MAX_COST_RATIO)


if __name__ == "__main__":
    main()
