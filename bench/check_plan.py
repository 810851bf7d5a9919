#!/usr/bin/env python3
"""Compares the predictions of `twinfer plan` with one pair and two dealers on this machine.

Example:
  bench/check_plan.py --model chest.twm --scans scans/ --bandwidth-mbit-s 1000 --server-cores 4
"""

import argparse
import json
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
HARDWARE_DEFAULTS = {
    "round-trip-ms": 30,
    "bandwidth-mbit-s": 1000,
    "server-cores": 4,
    "dealer-cores": 2,
    "scans-per-weight-mask": 4096,
}


class Comparison:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.model = shutil.copy(options.model, directory)  # Publishing writes a file beside the model.
        self.cluster_directory = directory / "cluster"
        self.cluster_flags = ["--cluster", self.cluster_directory / "cluster.toml"]
        self.hardware_flags = [f"--{name}={getattr(options, name.replace('-', '_'))}" for name in HARDWARE_DEFAULTS]
        self.model_name = self.query_twinfer("model", "inspect", self.model)["name"]
        self.nodes: list[dict[str, Any]] = []

    def run_twinfer(self, *arguments: object) -> str:
        command = [self.options.twinfer, *map(str, arguments)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def query_twinfer(self, *arguments: object) -> Any:
        return json.loads(self.run_twinfer(*arguments, "--json"))

    @contextmanager
    def run_cluster(self, *server_settings: str) -> Iterator[None]:
        directory_flags = ["--directory", self.cluster_directory]
        settings = [f"--server-set={setting}" for setting in server_settings]
        self.run_twinfer("cluster", "up", *directory_flags, *self.hardware_flags, *settings)
        try:
            self.run_twinfer("model", "publish", self.model, "--activate", *self.cluster_flags)
            self.nodes = self.query_twinfer("cluster", "status", *directory_flags)["nodes"]
            self.wait_until_idle()
            yield
        finally:
            self.run_twinfer("cluster", "down", *directory_flags)

    def read_metric(self, name: str, role: str) -> float:
        """Returns the sum over the role's nodes."""
        total = 0.0
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for url in [node["metrics_url"] for node in self.nodes if node["role"] == role]:
            with opener.open(url, timeout=10) as response:
                total += sum(float(line.split()[1]) for line in response if line.startswith(f"{name} ".encode()))
        return total

    def wait_until_idle(self) -> None:
        """Waits until the pool is full and its weight masks are open."""
        previous_counts: list[float] = []
        names = ["twinfer_received_bundles_total", "twinfer_peer_sent_bytes_total"]
        while (counts := [self.read_metric(name, "server") for name in names]) != previous_counts or not all(counts):
            previous_counts = counts
            time.sleep(1)

    def run_load(self, rate: float, duration_s: float) -> Any:
        flags = ["--scans", self.options.scans, "--verify", self.model, "--model", self.model_name]
        return self.query_twinfer("load", *self.cluster_flags, *flags, "--rate", rate, "--duration-s", duration_s)

    def measure_idle_latency_s(self) -> float:
        scan = min(self.options.scans.iterdir())
        results = [self.query_twinfer("infer", scan, *self.cluster_flags, "--model", self.model_name) for _ in range(3)]
        return float(statistics.median(result["latency_s"] for result in results))

    def measure_at_rate(self, rate: float) -> dict[str, float | None]:
        def read_cpu_times_s() -> list[float]:
            self.wait_until_idle()
            return [self.read_metric("process_cpu_seconds_total", role) for role in ("server", "dealer")]

        initial_server_s, initial_dealer_s = read_cpu_times_s()
        summary = self.run_load(rate, self.options.duration_s)
        server_s, dealer_s = read_cpu_times_s()
        return {
            "latency_p99_s": summary["latency_p99_s"],
            "server_cpu_s_per_scan": (server_s - initial_server_s) / 2 / summary["succeeded_count"],
            "dealer_cpu_s_per_scan": (dealer_s - initial_dealer_s) / summary["succeeded_count"],
        }

    def measure_capacity(self, offered_rate: float) -> float:
        """Counts the results after the first third of an overload."""
        with ThreadPoolExecutor(1) as executor:
            load = executor.submit(self.run_load, offered_rate, self.options.duration_s)
            time.sleep(self.options.duration_s / 3)
            initial_count = self.read_metric("twinfer_succeeded_attempts_total", "server")
            start_time = time.monotonic()
            time.sleep(self.options.duration_s * 2 / 3)
            scan_count = (self.read_metric("twinfer_succeeded_attempts_total", "server") - initial_count) / 2
            elapsed_s = time.monotonic() - start_time
            load.result()
        return scan_count / elapsed_s

    def print_comparison(self) -> None:
        target_s = self.options.latency_target_s
        plan = self.query_twinfer(
            "plan", self.model, "--peak-rate=1", f"--latency-target-s={target_s}", *self.hardware_flags
        )
        plan["latency_p99_s"] = target_s
        memory_limit = f"memory_limit_mib={plan['server_memory_limit_mib']}"
        with self.run_cluster(memory_limit, f"latency_target_s={target_s}"):
            measured: dict[str, float | None] = {"idle_latency_s": self.measure_idle_latency_s()}
            measured |= self.measure_at_rate(plan["pair_rate_scans_per_s"])
        with self.run_cluster(memory_limit, f"latency_target_s={3 * target_s}"):
            measured["pair_capacity_scans_per_s"] = self.measure_capacity(1.5 * plan["pair_capacity_scans_per_s"])
        print(f"at {plan['pair_rate_scans_per_s']:.2f} scans/s and {memory_limit}")
        print(f"{'':<28}{'predicted':>10}{'measured':>10}{'error':>8}")
        for key, value in measured.items():
            outcome = f"{'misses':>10}" if value is None else f"{value:>10.3f}{plan[key] / value - 1:>+8.0%}"
            print(f"{key:<28}{plan[key]:>10.3f}{outcome}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--twinfer", type=Path, default=REPOSITORY / "build/release/bin/twinfer")
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--scans", type=Path, required=True, help="a directory of images")
    parser.add_argument("--duration-s", type=float, default=60, help="of each of the two loads")
    parser.add_argument("--latency-target-s", type=float, default=3)
    for name, default in HARDWARE_DEFAULTS.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    with tempfile.TemporaryDirectory() as directory:
        Comparison(parser.parse_args(), Path(directory)).print_comparison()


if __name__ == "__main__":
    main()
