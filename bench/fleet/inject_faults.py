"""Runs one host's node of a fleet from tools/create_fleet.py, and injects that node's part of a seeded fault schedule.

Every host derives the same schedule, so start all with equal arguments and synchronized clocks.
Example: scripts/bench fleet/inject_faults.py --fleet fleet --host a0 --start-time 1800000000 --duration-s 600
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SERVER_FAULTS = ("kill", "kill_pair", "short_pause", "long_pause", "drain", "empty_disk", "old_disk")
DEALER_FAULTS = ("kill", "long_pause")
PAUSE_DURATIONS_S = {"short_pause": 1.0, "long_pause": 7.0}
RESTART_DELAY_S = 2


@dataclass(frozen=True)
class Fault:
    time_s: float
    kind: str
    node_names: tuple[str, ...]


def draw_faults(nodes: list[dict[str, Any]], arguments: argparse.Namespace) -> list[Fault]:
    generator = random.Random(arguments.seed)
    choices = [("server", kind) for kind in SERVER_FAULTS] + [("dealer", kind) for kind in DEALER_FAULTS]
    choices = [(role, kind) for role, kind in choices if any(node["role"] == role for node in nodes)]
    faults = []
    for index in range(1, int(arguments.duration_s / arguments.interval_s)):
        role, kind = generator.choice(choices)
        name = generator.choice([node["name"] for node in nodes if node["role"] == role])
        names = (name[:-1] + "0", name[:-1] + "1") if kind == "kill_pair" else (name,)
        faults.append(Fault(arguments.start_time + index * arguments.interval_s, kind, names))
    return faults


class Node:
    def __init__(self, binary: Path, role: str, config: Path) -> None:
        self.command = [str(binary), role, "--config", str(config)]
        self.data_directory = config.parent / tomllib.loads(config.read_text()).get("data_directory", "data")
        self.process = subprocess.Popen(self.command)
        self.snapshot_count = 0

    def replace_disk(self, kind: str) -> None:
        """Keeps the replaced directory beside the new one, for the audit. An old disk is the first that was kept."""
        self.data_directory.rename(f"{self.data_directory}.{self.snapshot_count}")
        if kind == "old_disk":
            shutil.copytree(f"{self.data_directory}.0", self.data_directory)
        self.snapshot_count += 1

    def inject_fault(self, kind: str) -> None:
        if kind in PAUSE_DURATIONS_S:
            self.process.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_DURATIONS_S[kind])
            self.process.send_signal(signal.SIGCONT)
            return
        self.process.send_signal(signal.SIGTERM if kind == "drain" else signal.SIGKILL)
        self.process.wait()
        if kind.endswith("_disk"):
            self.replace_disk(kind)
        time.sleep(RESTART_DELAY_S)
        self.process = subprocess.Popen(self.command)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fleet", type=Path, required=True)
    parser.add_argument("--host", required=True, help="runs exactly one node")
    parser.add_argument("--binary", type=Path, default=Path("build/release/bin/twinfer"))
    parser.add_argument("--start-time", type=float, required=True, help="Unix time, after the model is published")
    parser.add_argument("--duration-s", type=float, default=600)
    parser.add_argument("--interval-s", type=float, default=9)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    nodes = json.loads((arguments.fleet / "nodes.json").read_text())
    (entry,) = (node for node in nodes if node["host"] == arguments.host)
    node = Node(arguments.binary, entry["role"], arguments.fleet / "nodes" / entry["name"] / "node.toml")
    if entry["role"] == "server":
        time.sleep(max(0, arguments.start_time - time.time()))
        shutil.copytree(node.data_directory, f"{node.data_directory}.0")
        node.snapshot_count = 1
    for fault in draw_faults(nodes, arguments):
        if entry["name"] in fault.node_names:
            time.sleep(max(0, fault.time_s - time.time()))
            print(json.dumps({"time_s": time.time(), "kind": fault.kind, "node": entry["name"]}), flush=True)
            node.inject_fault(fault.kind)
    node.process.wait()


if __name__ == "__main__":
    main()
