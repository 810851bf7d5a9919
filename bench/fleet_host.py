"""Starts the nodes that tools/create_fleet.py assigned to one host, or prints a sample of their metrics.

Example: bench/fleet_host.py start --fleet fleet --host a0 --log-directory logs
"""

import argparse
import json
import subprocess
import time
from pathlib import Path
from typing import Any

from local_cluster import read_metrics


def start_node(arguments: argparse.Namespace, node: dict[str, Any]) -> None:
    config = arguments.fleet / "nodes" / node["name"] / "node.toml"
    with (arguments.log_directory / f"{node['name']}.log").open("a") as log:
        command = [arguments.binary, node["role"], "--config", config]
        subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def print_sample(arguments: argparse.Namespace, node: dict[str, Any]) -> None:
    try:
        metrics = read_metrics(f"http://127.0.0.1:{node['metrics_port']}/metrics")
    except OSError:
        metrics = {}
    sample = {name: metrics.get(name) for name in arguments.metrics.split(",")}
    print(json.dumps({"name": node["name"], "time_s": round(time.time(), 1)} | sample), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["start", "sample"])
    parser.add_argument("--fleet", type=Path, required=True)
    parser.add_argument("--host", required=True)
    parser.add_argument("--binary", type=Path, default=Path("build/release/bin/twinfer"))
    parser.add_argument("--log-directory", type=Path, default=Path())
    parser.add_argument("--metrics", default="ready,pool_bundle_count,succeeded_attempts_total")
    arguments = parser.parse_args()
    for node in json.loads((arguments.fleet / "nodes.json").read_text()):
        if node["host"] == arguments.host:
            {"start": start_node, "sample": print_sample}[arguments.action](arguments, node)


if __name__ == "__main__":
    main()
