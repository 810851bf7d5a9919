"""A local cluster in a temporary directory, with samples of its processes and metrics."""

import os
import shutil
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.cluster import Cluster
from harness.json_lines import Json
from harness.processes import read_cpu_time_s, read_peak_resident_bytes
from harness.programs import Program

POOL_TIMEOUT_S = 600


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


class SampledCluster(Cluster):
    def __init__(self, program: Program, directory: Path) -> None:
        super().__init__(program, directory)
        self.model = directory / "model.twm"
        self.model_name = ""

    def time_publication(self, model: Path) -> float:
        """Publishes a copy, since the command writes a record beside the file. Returns the seconds that it takes."""
        shutil.copy(model, self.model)
        self.model_name = self.program.run_json_command("model", "inspect", model)["name"]
        start_time_s = time.monotonic()
        self.publish_model(self.model)
        return time.monotonic() - start_time_s

    def take_sample(self) -> Sample:
        groups = defaultdict(list)
        for name, node in self.read_processes().items():
            if node["role"] == "shaper":
                continue
            group = ("leader", "follower")[node["party"]] if node["role"] == "server" else node["role"]
            counters = self.read_metrics(name)
            counters["cpu_s"] = read_cpu_time_s(node["pid"])
            counters["peak_resident_bytes"] = read_peak_resident_bytes(node["pid"])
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
        result = self.program.run_json_command("infer", scan, "--cluster", self.file, "--model", self.model_name)
        self.compare_with_reference(scan, result)
        return float(result["latency_s"])

    def compare_with_reference(self, scan: Path, result: Json) -> None:
        expected = self.program.run_json_command("reference", self.model, scan)
        for key in ("is_out_of_range", "logits_fixed_point", "masks_fixed_point"):
            if result.get(key) != expected.get(key):
                raise RuntimeError(f"{key} of {scan} differs from the reference")


@contextmanager
def start_cluster(program: Program, flags: Sequence[object]) -> Iterator[SampledCluster]:
    with (
        tempfile.TemporaryDirectory(prefix="twinfer-bench-") as directory,
        SampledCluster(program, Path(directory)).run_nodes(*flags) as cluster,
    ):
        yield cluster
