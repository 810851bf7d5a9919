"""Starts a local cluster on given cores, and samples its processes and metrics."""

import json
import os
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DEFAULT_BINARY = Path(__file__).resolve().parent.parent / "build/release/bin/twinfer"
MODEL_NAME = "bench"
POOL_TIMEOUT_S = 60


@dataclass(frozen=True)
class Program:
    """A twinfer binary that runs on `cores`."""

    binary: Path
    cores: Sequence[int] = tuple(sorted(os.sched_getaffinity(0)))
    environment: Sequence[str] = ()

    def build_command(self, *arguments: object) -> list[str]:
        core_list = ",".join(map(str, self.cores))
        return ["taskset", "--cpu-list", core_list, "env", *self.environment, str(self.binary), *map(str, arguments)]

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run(self.build_command(*arguments), capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"twinfer {' '.join(map(str, arguments[:2]))} failed: {result.stderr[-500:]}")
        return result.stdout

    def time_command(self, *arguments: object) -> float:
        start_time_s = time.monotonic()
        self.run_command(*arguments)
        return time.monotonic() - start_time_s


def read_metrics(url: str) -> dict[str, float]:
    """Returns each metric's sum over its labels."""
    metrics: dict[str, float] = defaultdict(float)
    with urllib.request.urlopen(url, timeout=10) as response:
        for line in response.read().decode().splitlines():
            if not line.startswith("#"):
                name, value = line.rsplit(" ", 1)
                metrics[name.split("{")[0].removeprefix("twinfer_")] += float(value)
    return metrics


def read_process_counters(pid: int) -> dict[str, float]:
    process_directory = Path(f"/proc/{pid}")
    fields = (process_directory / "stat").read_text().rsplit(")", 1)[1].split()
    text = (process_directory / "status").read_text()
    values = dict(line.split(":", 1) for line in text.splitlines())
    return {
        "cpu_s": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        "peak_resident_bytes": int(values["VmHWM"].split()[0]) * 1024,
    }


def read_idle_time_s(cores: Sequence[int]) -> list[float]:
    ticks = {name: values for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return [int(ticks[f"cpu{core}"][3]) / os.sysconf("SC_CLK_TCK") for core in cores]


def count_written_bytes(pid: int, metrics: dict[str, float]) -> float:
    """Includes TLS for root only: nodes are not dumpable, so other users cannot read their I/O counters."""
    try:
        return int(Path(f"/proc/{pid}/io").read_text().split("wchar:")[1].split()[0])
    except PermissionError:
        return metrics["peer_sent_bytes_total"] + metrics["dealer_correction_bytes_total"]


@dataclass(frozen=True)
class Sample:
    """The counters of all nodes at one time, in the groups leader, follower and dealer."""

    time_s: float
    groups: dict[str, list[dict[str, float]]]
    core_idle_times_s: list[float]

    def sum_counter(self, group: str, name: str) -> float:
        return sum(node[name] for node in self.groups[group])


class Cluster:
    def __init__(self, program: Program, directory: Path) -> None:
        self.program = program
        self.directory = directory
        self.file = directory / "cluster" / "cluster.toml"
        self.model = directory / "model.twm"
        status = program.run_command("cluster", "status", "--directory", self.file.parent, "--json")
        self.nodes: list[dict[str, Any]] = json.loads(status)["nodes"]

    def publish_model(self, model: Path) -> float:
        """Returns the seconds that the command takes."""
        shutil.copy(model, self.model)
        return self.program.time_command("model", "publish", self.model, "--cluster", self.file, "--activate")

    def take_sample(self) -> Sample:
        groups = defaultdict(list)
        for node in self.nodes:
            group = ("leader", "follower")[node["party"]] if node["role"] == "server" else node["role"]
            counters = read_metrics(node["metrics_url"]) | read_process_counters(node["pid"])
            counters["written_bytes"] = count_written_bytes(node["pid"], counters)
            groups[group].append(counters)
        return Sample(time.monotonic(), groups, read_idle_time_s(self.program.cores))

    def wait_until_idle(self) -> None:
        """Waits until every pool holds a bundle, and neither the pools nor the links change for a second."""
        deadline_s = time.monotonic() + POOL_TIMEOUT_S
        previous_state = None
        while time.monotonic() < deadline_s:
            sample = self.take_sample()
            bundle_counts = [leader["pool_bundle_count"] for leader in sample.groups["leader"]]
            peer_bytes = sample.sum_counter("leader", "peer_sent_bytes_total")
            state = (bundle_counts, peer_bytes, sample.sum_counter("dealer", "dealer_correction_bytes_total"))
            if state == previous_state and min(bundle_counts) > 0:
                return
            previous_state = state
            time.sleep(1)
        raise RuntimeError(f"the pools did not fill within {POOL_TIMEOUT_S} s")

    def classify_scan(self, scan: Path) -> float:
        """Returns the latency in seconds, after comparing the logits with the reference."""
        result = json.loads(
            self.program.run_command("infer", scan, "--cluster", self.file, "--model", MODEL_NAME, "--json")
        )
        expected = json.loads(self.program.run_command("reference", self.model, scan, "--json"))
        if result["logits_fixed_point"] != expected["logits_fixed_point"]:
            raise RuntimeError(f"the logits of {scan} differ from the reference")
        return float(result["latency_s"])


@contextmanager
def start_cluster(program: Program, flags: Sequence[object]) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="twinfer-bench-") as directory:
        cluster_directory = Path(directory) / "cluster"
        program.run_command("cluster", "up", "--directory", cluster_directory, *flags)
        try:
            yield Cluster(program, Path(directory))
        finally:
            program.run_command("cluster", "down", "--directory", cluster_directory)
