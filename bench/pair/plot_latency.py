"""Plots p50 and p99 against the offered load.

Example:
  scripts/bench pair/run.py --model chest.onnx --scans test/ --output load.jsonl load@2 load@3 load@4 load@5
  scripts/bench pair/plot_latency.py load.jsonl --output latency_against_load.png
"""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot
from measurements import LATENCY_TARGET_S


def plot_latency() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", type=Path, help="a file that bench/pair/run.py --output wrote")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    results = [json.loads(line) for line in arguments.results.read_text().splitlines()]
    figure, axes = pyplot.subplots(figsize=(7, 4), layout="constrained")
    for percentile in ("p99", "p50"):
        # A percentile is null where refusals reach it.
        key = f"{percentile}_s"
        points = sorted((result["offered_per_s"], result[key]) for result in results if result.get(key) is not None)
        axes.plot(*zip(*points, strict=True), marker="o", label=percentile)
    axes.axhline(LATENCY_TARGET_S, color="gray", linestyle="--", label="p99 target")
    axes.set(xlabel="offered scans/s", ylabel="latency, s", xlim=(0, None), ylim=(0, None))
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(arguments.output, dpi=120)


if __name__ == "__main__":
    plot_latency()
