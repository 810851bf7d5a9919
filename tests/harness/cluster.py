"""Starts a cluster with `twinfer cluster up`, and inspects, signals and restarts its processes."""

import contextlib
import json
import os
import signal
import subprocess
import tomllib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Self

from harness.json_lines import Json
from harness.loopback import fetch_text, parse_port
from harness.metrics import read_metrics, select_samples
from harness.polling import wait_until
from harness.processes import is_stopped, read_stat_fields, read_status_integer
from harness.programs import Program

CLUSTER_DIRECTORIES: set[Path] = set()  # Of this process's clusters.


def get_server_names(pair: int) -> list[str]:
    return [f"pair{pair}-party{party}" for party in (0, 1)]


class Cluster:
    def __init__(self, program: Program, directory: Path) -> None:
        self.program = program
        self.run_twinfer = program.run_process
        self.directory = directory
        CLUSTER_DIRECTORIES.add(directory)
        self.file = directory / "cluster.toml"

    def run_command(self, command: str, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.run_twinfer("cluster", command, "--directory", self.directory, *arguments, check=check)

    @contextlib.contextmanager
    def run_nodes(self, *flags: object) -> Iterator[Self]:
        """`flags` are those of `twinfer cluster up`."""
        try:
            self.run_command("up", *flags)
            yield self
        finally:
            self.run_command("down", check=False)

    def publish_model(self, model: Path) -> str:
        """Returns the activated version."""
        output = self.run_twinfer("model", "publish", model, "--cluster", self.file, "--activate", "--json").stdout
        return str(json.loads(output)["model_version"])

    def force_model_update(self, model: Path) -> str:
        """Like publish_model(), while no pair gets bundles."""
        output = self.run_twinfer("model", "publish", model, "--cluster", self.file, "--json").stdout
        version = str(json.loads(output)["model_version"])
        self.run_twinfer("model", "activate", version, "--cluster", self.file, "--force")
        return version

    def get_status(self) -> Json:
        return dict(json.loads(self.run_command("status", "--json").stdout))

    def get_node(self, name: str) -> Json:
        return dict(next(node for node in self.get_status()["nodes"] if node["name"] == name))

    def read_processes(self) -> dict[str, Json]:
        """Unlike get_status(), this does not wait for a paused node."""
        processes = json.loads((self.directory / "processes.json").read_text())["processes"]
        return {process["name"]: process for process in processes}

    def get_dealer_names(self) -> list[str]:
        return [name for name, process in self.read_processes().items() if process["role"] == "dealer"]

    def get_node_directory(self, name: str) -> Path:
        return self.directory / "nodes" / name

    def read_node_file(self, name: str) -> Json:
        return tomllib.loads((self.get_node_directory(name) / "node.toml").read_text())

    def get_listen_port(self, name: str) -> int:
        return parse_port(self.read_node_file(name)["listen_address"])

    def add_address_overrides(self, server_name: str, addresses: Mapping[str, str]) -> None:
        """`addresses` are by node name. They apply from the server's next start."""
        settings = self.read_node_file(server_name)
        overrides = {**settings.pop("address_overrides"), **addresses}
        settings |= {f"address_overrides.{name}": address for name, address in overrides.items()}
        lines = [f"{key} = {json.dumps(value)}\n" for key, value in settings.items()]
        (self.get_node_directory(server_name) / "node.toml").write_text("".join(lines))

    def is_running(self, name: str) -> bool:
        """Compares the start time, so that a pid which another process has reused is never signalled."""
        process = self.read_processes()[name]
        try:
            fields = read_stat_fields(process["pid"])
        except OSError:
            return False
        state, thread_count, start_time = fields[0], fields[17], fields[19]
        return (state, thread_count) != ("Z", "1") and process["start_stamp"].endswith(" " + start_time)

    def send_signal(self, names: Sequence[str], signal_number: int) -> None:
        pids = [self.read_processes()[name]["pid"] for name in names if self.is_running(name)]
        if len(pids) != len(names):
            raise RuntimeError(f"one of {names} has exited without a signal")
        for pid in pids:
            os.kill(pid, signal_number)
        if signal_number == signal.SIGSTOP:
            wait_until(lambda: all(map(is_stopped, pids)), 60, f"every thread of {names} has stopped")

    def stop_nodes(self, names: Sequence[str], signal_number: int) -> None:
        self.send_signal(names, signal_number)
        wait_until(lambda: not any(map(self.is_running, names)), 30, f"{names} have exited")

    def kill_node(self, name: str) -> None:
        self.stop_nodes([name], signal.SIGKILL)

    def restart_node(self, name: str) -> None:
        self.run_command("restart", "--node", name)

    def restart_nodes(self, names: Sequence[str]) -> None:
        for name in names:
            self.restart_node(name)

    def get_page_url(self, node_name: str, path: str = "/metrics") -> str:
        return f"http://127.0.0.1:{self.read_processes()[node_name]['metrics_port']}{path}"

    def get_metric(self, node_name: str, selector: str, labels: str = "") -> float:
        """Returns the sum over the samples of select_samples(). `labels` is the text between a selector's braces."""
        selector += f"{{{labels}}}" if labels else ""
        return sum(sample.value for sample in select_samples(fetch_text(self.get_page_url(node_name)), selector))

    def read_metrics(self, node_name: str, timeout_s: float = 10) -> dict[str, float]:
        return read_metrics(self.get_page_url(node_name), timeout_s)

    def read_memory_mib(self, name: str, key: str = "VmRSS") -> float:
        return read_status_integer(self.read_processes()[name]["pid"], key) / 1024

    def print_logs(self) -> None:
        for path in sorted(self.directory.glob("nodes/*/log")):
            print(f"--- {path}", *path.read_text(errors="replace").splitlines()[-30:], sep="\n")
