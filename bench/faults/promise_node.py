"""Records one node's part of a promise check, for promise_check.py. It needs no Python package, and PostgreSQL's client
only for a gateway with `database_url`.

`run` starts the node, restarts it after each exit as systemd does, and appends to NAME.log, NAME.samples and
NAME.exits. Kill or pause it together with the node: the checker takes each gap in the samples as a fault.
`collect` writes NAME.metrics, NAME.storage and a server's NAME.export.

Example: scripts/bench faults/promise_node.py run server --config pair0-party0/node.toml --output-directory outputs
"""

import argparse
import contextlib
import http.client
import os
import shutil
import socket
import sqlite3
import stat
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any

from harness.json_lines import append_line
from harness.loopback import fetch_text
from harness.processes import read_peak_resident_bytes
from harness.programs import DEFAULT_BINARY
from harness.promises import SAMPLE_INTERVAL_S
from harness.promises.identifiers import count_identifiers

READINESS_TIMEOUT_S = 1
RESTART_DELAY_S = 1


def is_host_reachable(address: str) -> bool:
    host, _, port = address.rpartition(":")
    try:
        socket.create_connection((host, int(port)), timeout=SAMPLE_INTERVAL_S).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return True


def count_spooled_inputs(data_directory: Path) -> int:
    """Reads a copy, because the gateway locks its spool. The copy is consistent only if the gateway is idle."""
    with tempfile.TemporaryDirectory() as directory:
        for path in data_directory.glob("spool.sqlite*"):
            shutil.copy(path, directory)
        with contextlib.closing(sqlite3.connect(Path(directory, "spool.sqlite"))) as database:
            return int(database.execute("SELECT count(*) FROM inputs").fetchone()[0])


def describe_files(directory: Path) -> dict[str, dict[str, int]]:
    files = {}
    for path in filter(Path.is_file, directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            mode, identifier_count = stat.S_IMODE(path.stat().st_mode), count_identifiers(path.read_bytes())
            files[str(path.relative_to(directory))] = {"mode": mode, "identifier_count": identifier_count}
    return files


def describe_database(url: str) -> dict[str, Any]:
    environment = os.environ | {"PGCONNECT_TIMEOUT": "2"}  # The first host may be lost.
    dump = subprocess.check_output(["pg_dump", url], env=environment)
    input_count = int(subprocess.check_output(["psql", "-XAtc", "SELECT count(*) FROM inputs", url], env=environment))
    return {"files": {"dump": {"mode": 0, "identifier_count": count_identifiers(dump)}}, "input_count": input_count}


class NodeRecorder:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.config = tomllib.loads(options.config.read_text())

    def get_output_path(self, extension: str) -> Path:
        parts = filter(None, [self.config["name"], self.options.label, extension])
        return Path(self.options.output_directory, ".".join(parts))

    def record_event(self, extension: str, event: dict[str, Any]) -> None:
        append_line(self.get_output_path(extension), event | {"time_s": round(time.time(), 3)})

    def find_partner_address(self) -> str | None:
        cluster = tomllib.loads((self.options.config.parent / self.config["cluster_file"]).read_text())
        for pair in cluster["pairs"]:
            for party in (0, 1):
                if pair[f"party{party}"]["name"] == self.config["name"]:
                    return str(pair[f"party{1 - party}"]["address"])
        return None

    def fetch_page(self, path: str, timeout_s: float) -> str | None:
        """Returns None unless `metrics_address` answers with status 200."""
        with contextlib.suppress(OSError, http.client.HTTPException):
            return fetch_text(f"http://{self.config['metrics_address']}{path}", timeout_s)
        return None

    def run_node(self) -> None:
        partner_address = self.find_partner_address()
        command = [self.options.binary, self.options.role, "--config", self.options.config]
        while True:
            with self.get_output_path("log").open("a") as log:
                process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            while process.poll() is None:
                next_time_s = time.monotonic() + SAMPLE_INTERVAL_S
                sample = {"pid": process.pid, "peak_resident_bytes": 0}
                with contextlib.suppress(ProcessLookupError):
                    sample["peak_resident_bytes"] = read_peak_resident_bytes(process.pid)
                sample["is_ready"] = self.fetch_page("/readyz", READINESS_TIMEOUT_S) is not None
                sample["is_partitioned"] = partner_address is not None and not is_host_reachable(partner_address)
                self.record_event("samples", sample)
                time.sleep(max(0, next_time_s - time.monotonic()))
            # An injected kill ends this process during the delay, so it is not recorded as an exit.
            time.sleep(RESTART_DELAY_S)
            self.record_event("exits", {"exit_code": process.returncode})

    def collect_outputs(self) -> None:
        if metrics := self.fetch_page("/metrics", timeout_s=3):
            self.get_output_path("metrics").write_text(metrics)
        if self.options.role == "dealer":
            return
        if database_url := self.config.get("database_url"):
            self.record_event("storage", describe_database(database_url))
            return
        data_directory = self.options.config.parent / self.config["data_directory"]
        storage: dict[str, Any] = {"files": describe_files(data_directory)}
        if self.options.role == "gateway" and not self.options.label:
            storage["input_count"] = count_spooled_inputs(data_directory)
        self.record_event("storage", storage)
        if self.options.role == "server":
            (path := self.get_output_path("partial")).unlink(missing_ok=True)
            subprocess.run([self.options.binary, "ledger", "export", data_directory, "--output", path], check=True)
            path.replace(self.get_output_path("export"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["run", "collect"])
    parser.add_argument("role", choices=["server", "dealer", "gateway"])
    parser.add_argument("--config", type=Path, required=True, help="the node file")
    parser.add_argument("--output-directory", type=Path, required=True, help="must survive the injected faults")
    parser.add_argument("--label", help="for `collect` before a fault: writes NAME.LABEL.export and so on")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    {"run": NodeRecorder.run_node, "collect": NodeRecorder.collect_outputs}[options.action](NodeRecorder(options))


if __name__ == "__main__":
    main()
