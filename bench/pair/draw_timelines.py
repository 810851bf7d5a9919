"""Traces the same scans on a sequential and a pipelined pair, and draws both timelines.

Example:
  scripts/bench pair/draw_timelines.py --model bench.twm --scans test/ --output timelines.png
"""

import argparse
import json
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness.loopback import fetch_text
from harness.programs import DEFAULT_BINARY, Program
from matplotlib import colormaps, pyplot
from rows import Row
from sampled_cluster import start_cluster

SCAN_COUNT = 4
TRACE_DURATION_S = 9
ROWS = {"Sequential (--overlap none)": Row().add_settings("overlap=none", "max_batch_scan_count=1"), "Pipelined": Row()}

Event = dict[str, Any]


def record_trace(program: Program, row: Row, model: Path, scans: list[Path]) -> list[Event]:
    with start_cluster(program, row.build_cluster_flags()) as cluster, ThreadPoolExecutor() as executor:
        cluster.time_publication(model)
        cluster.wait_until_idle()
        url = cluster.get_page_url("pair0-party0", f"/trace?duration_s={TRACE_DURATION_S}")
        response = executor.submit(fetch_text, url)
        cluster.take_sample()  # The trace starts meanwhile.
        program.run_command("infer", *scans, "--cluster", cluster.file, "--model", cluster.model_name)
        return [event for event in json.loads(response.result())["traceEvents"] if "ts" in event]


def draw_timeline(axes: Any, title: str, row: Row, events: list[Event]) -> None:
    """Draws each scan's tasks, and its frames for as long as they occupy the link."""
    start_us = min(event["ts"] for event in events)
    flows = sorted({event["args"]["flow"] for event in events})
    bars: dict[tuple[str, str], list[tuple[float, float]]] = {}
    link_idle_us = 0.0
    for event in sorted(events, key=lambda event: event["ts"]):
        if event["cat"] == "received":
            continue
        begin_us, duration_us = event["ts"], event.get("dur", 8 * event["args"]["bytes"] / row.bandwidth_mbit_s)
        if event["cat"] == "sent":
            begin_us = max(begin_us, link_idle_us)
            link_idle_us = begin_us + duration_us
        bar = ((begin_us - start_us) / 1e6, duration_us / 1e6)
        bars.setdefault((event["cat"], event["args"]["flow"]), []).append(bar)
    for (category, flow), spans in bars.items():
        bottom = 1.1 if category == "task" else 0.1
        axes.broken_barh(spans, (bottom, 0.8), color=colormaps["tab10"](flows.index(flow)), linewidth=0.2)
    elapsed_s = (max(event["ts"] for event in events) - start_us) / 1e6
    axes.set_title(f"{title}: {len(flows)} scans in {elapsed_s:.2f} s", loc="left")
    axes.set_yticks([0.5, 1.5], ["link", "workers"])


def draw_timelines() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--scans", type=Path, required=True, help="a directory of PNG files")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    program = Program(arguments.binary, sorted(os.sched_getaffinity(0)))
    scans = sorted(arguments.scans.rglob("*.png"))[:SCAN_COUNT]
    figure, all_axes = pyplot.subplots(len(ROWS), sharex=True, figsize=(12, 4), layout="constrained")
    for axes, (title, row) in zip(all_axes, ROWS.items(), strict=True):
        draw_timeline(axes, title, row, record_trace(program, row, arguments.model, scans))
    figure.supxlabel("seconds at the leader; one colour per scan", fontsize="medium")
    figure.savefig(arguments.output, dpi=120)


if __name__ == "__main__":
    draw_timelines()
