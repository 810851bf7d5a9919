"""A deployment on loopback whose processes, disks and links can fail.

Every link passes through a `twinfer shaper` of its own. SIGSTOP of that process cuts the link: data stays in the socket
buffers and arrives after SIGCONT, as after a partition.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tomllib
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any, Self

from harness.cluster import Cluster, get_server_names
from harness.dicom_peers import is_listening
from harness.json_lines import Json
from harness.loopback import parse_port, reserve_address
from harness.metrics import read_metrics
from harness.polling import wait_until
from harness.programs import REPOSITORY, Program
from harness.record.deployment.clients import send_http
from harness.record.deployment.databases import Databases
from harness.record.deployment.models import DICOM_MODEL_NAMES, REPORTED_MODEL_NAMES, SITE_FINDINGS
from harness.record.deployment.process import Process
from harness.record.options import RunOptions

GATEWAY_COUNT = 2


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    return "[" + ", ".join(map(format_value, value)) + "]" if isinstance(value, list) else json.dumps(value)


def format_toml(table: Json, prefix: str = "") -> list[str]:
    lines = []
    for key, value in table.items():
        lines += (
            format_toml(value, f"{prefix}{key}.")
            if isinstance(value, dict)
            else [f"{prefix}{key} = {format_value(value)}\n"]
        )
    return lines


class Deployment(contextlib.ExitStack):
    """Links are the processes link-pairN, link-SERVER-{dealers,operator}, link-replication and
    link-gatewayN-{pairN,database,pacs,viewer,hl7}."""

    def __init__(self, program: Program, directory: Path, options: RunOptions) -> None:
        super().__init__()
        self.program, self.directory, self.options = program, directory.resolve(), options
        self.spool = options.spool
        self.cluster = Cluster(program, self.directory / "cluster")
        self.server_names = [name for pair in range(options.pairs) for name in get_server_names(pair)]
        self.dealer_names = [f"dealer{index}" for index in range(options.dealers)]
        self.gateway_names = [f"gateway{index}" for index in range(GATEWAY_COUNT)]
        self.processes: dict[str, Process] = {}
        self.configurations: dict[str, Json] = {}

    def __enter__(self) -> Self:
        super().__enter__()
        try:
            self.callback(self.kill_processes)
            self.start_nodes()
        except BaseException:
            self.close()
            raise
        return self

    def kill_processes(self) -> None:
        for process in self.processes.values():
            process.kill_process()

    def reserve_port(self, port: int = 0) -> int:
        return parse_port(self.enter_context(reserve_address(port)))

    def add_process(self, name: str, command: Sequence[object], **options: Any) -> Process:
        self.processes[name] = Process(name, command, self.directory / "logs" / f"{name}.log", **options)
        return self.processes[name]

    def add_link(self, name: str, target_ports: list[int], round_trip_ms: float = 0) -> list[int]:
        """Returns the listening port for each of `target_ports`."""
        ports = [self.reserve_port() for _ in target_ports]
        routes = [f"--route={port}:{target}" for port, target in zip(ports, target_ports, strict=True)]
        self.add_process(
            f"link-{name}", self.program.build_command("shaper", f"--round-trip-ms={round_trip_ms}", *routes)
        ).start_process()
        wait_until(partial(is_listening, ports[-1]), 60, f"link-{name} listens")
        return ports

    def add_overrides(self, link_name: str, node_names: list[str], round_trip_ms: float = 0) -> dict[str, str]:
        ports = (
            self.add_link(link_name, [self.get_port(name) for name in node_names], round_trip_ms) if node_names else []
        )
        return {name: f"127.0.0.1:{port}" for name, port in zip(node_names, ports, strict=True)}

    def get_port(self, name: str, key: str = "listen_address") -> int:
        return parse_port(self.configurations[name][key])

    def get_dicom_port(self, name: str) -> int:
        return parse_port(self.configurations[name]["dicom"]["listen_address"])

    def is_ready(self, name: str) -> bool:
        return bool(send_http(self.get_port(name, "metrics_address"), "/readyz", timeout_s=1)["status"] == 200)

    def is_ready_or_exited(self, name: str) -> bool:
        return self.is_ready(name) or not self.processes[name].is_running()

    def has_status_ok(self, name: str, path: str, body: bytes | None = None) -> bool:
        return bool(send_http(self.get_port(name), path, body)["status"] == 200)

    def read_metrics(self, name: str) -> dict[str, float]:
        """Returns no metric if the node gives no answer."""
        with contextlib.suppress(OSError):
            return read_metrics(f"http://{self.configurations[name]['metrics_address']}/metrics")
        return {}

    def write_node_file(self, name: str) -> None:
        (self.cluster.get_node_directory(name) / "node.toml").write_text(
            "".join(format_toml(self.configurations[name]))
        )

    def start_nodes(self) -> None:
        (self.directory / "logs").mkdir(parents=True)
        flags = [f"--pairs={self.options.pairs}", f"--dealers={self.options.dealers}", f"--gateways={GATEWAY_COUNT}"]
        flags += ["--server-set=memory_limit_mib=512", "--round-trip-ms=0", "--bandwidth-mbit-s=0"]
        with self.cluster.run_nodes(*flags):
            pass  # Only for the certificates and the files.
        names = self.dealer_names + self.server_names + self.gateway_names
        for name in names:
            configuration = self.configurations[name] = self.cluster.read_node_file(name)
            for table, key in (
                (configuration, "listen_address"),
                (configuration, "metrics_address"),
                (configuration.get("dicom"), "listen_address"),
            ):
                if table:
                    self.reserve_port(parse_port(table[key]))
            configuration |= {"worker_thread_count": 2, "memory_limit_mib": 512}
        self.peer_ports = {name: self.reserve_port() for name in ("control", "pacs", "viewer", "hl7")}
        command = [sys.executable, "-m", "harness.record.deployment.peers", self.directory, *self.peer_ports.values()]
        self.add_process("peers", command, cwd=REPOSITORY / "tests").start_process()
        for port in self.peer_ports.values():
            wait_until(partial(is_listening, port), 60, f"the peers listen on port {port}")
        if self.spool == "postgresql":
            (self.directory / "spool.key").touch(0o600)
            (self.directory / "spool.key").write_text(os.urandom(32).hex())
            self.databases = Databases(self, partial(self.add_link, "replication"))
        for name in self.server_names:
            overrides = self.add_overrides(f"{name}-dealers", self.dealer_names)
            overrides |= self.add_overrides(
                f"{name}-operator", [other for other in self.server_names if other != name and other[-1] == name[-1]]
            )
            if name.endswith("0"):
                overrides |= self.add_overrides(name.split("-")[0], [name[:-1] + "1"], round_trip_ms=30)
            self.configurations[name] |= {
                "address_overrides": overrides,
                "link_rate_mbit_s": 200,
            } | self.options.get_server_settings()
        for name in self.gateway_names:
            self.configure_gateway(name)
        for name in names:
            self.write_node_file(name)
            role = "dealer" if name in self.dealer_names else "server" if name in self.server_names else "gateway"
            arguments = self.program.build_command(
                role, "--config", self.cluster.get_node_directory(name) / "node.toml"
            )
            environment = os.environ | {"LD_PRELOAD": str(self.program.binary.with_name("libdisk_fault_shim.so"))}
            self.add_process(name, arguments, env=environment).start_process()
        for name in names:
            wait_until(partial(self.is_ready_or_exited, name), 60, f"{name} is ready")
            if not self.processes[name].is_running():
                raise RuntimeError(f"{name} has exited: {self.processes[name].log_path.read_text()[-500:]}")

    def get_hospital(self, gateway_name: str) -> str:
        """The gateways of a shared spool belong to one hospital."""
        return "hospital0" if self.spool == "postgresql" else gateway_name.replace("gateway", "hospital")

    def get_credential_flags(self, hospital: str) -> list[str | Path]:
        files = tomllib.loads(self.cluster.file.read_text())["hospital_credentials"][
            int(hospital.removeprefix("hospital"))
        ]
        return [
            "--certificate",
            self.cluster.directory / files["certificate"],
            "--private-key",
            self.cluster.directory / files["private_key"],
        ]

    def configure_gateway(self, name: str) -> None:
        configuration = self.configurations[name]
        for path in [
            *(self.cluster.get_node_directory(name) / "data").iterdir(),
            *self.cluster.get_node_directory(name).glob("*.tombstones*"),
        ]:  # From `cluster up`.
            path.unlink()
        configuration["address_overrides"] = {}
        for pair in range(self.options.pairs):
            configuration["address_overrides"] |= self.add_overrides(
                f"{name}-pair{pair}", self.server_names[2 * pair : 2 * pair + 2]
            )
        configuration |= {
            "access_log_file": str(self.directory / f"{name}.access.jsonl"),
            "decoder_process_count": 3,
            "canary_fraction": 0,
        }
        ports = {
            peer: self.add_link(f"{name}-{peer}", [port])[0]
            for peer, port in self.peer_ports.items()
            if peer != "control"
        }
        addresses = {peer: f"127.0.0.1:{port}" for peer, port in ports.items()}
        configuration["dicom"].pop("allow_no_reports")
        configuration["dicom"].pop("model", None)
        configuration["dicom"] |= {
            "calling_ae_titles": ["MODALITY", "EMERGENCY"],
            "backfill_ae_titles": ["BACKFILL"],
            "models": DICOM_MODEL_NAMES,
        }
        configuration["dicom"]["reports"] = {
            "address": addresses["pacs"],
            "ae_title": "PACS",
            "models": REPORTED_MODEL_NAMES,
        }
        configuration["dicom"]["destinations"] = [
            {
                "name": "viewer",
                "address": addresses["viewer"],
                "ae_title": "VIEWER",
                "models": ["chest"],
                "calling_ae_titles": ["EMERGENCY"],
            }
        ]
        configuration["hl7"] = {
            "address": addresses["hl7"],
            "receiving_application": "RIS",
            "models": REPORTED_MODEL_NAMES,
        }
        configuration["findings"] = {model: SITE_FINDINGS[model] for model in REPORTED_MODEL_NAMES}
        if self.spool == "postgresql":
            link_ports = self.add_link(f"{name}-database", self.databases.ports)
            configuration |= {
                "database_url": self.databases.get_url(link_ports),
                "spool_key_file": str(self.directory / "spool.key"),
            }
            if name != "gateway0":  # The second certificate of hospital0.
                _, certificate, _, private_key = map(str, self.get_credential_flags("hospital0"))
                configuration |= {"name": "hospital0", "certificate": certificate, "private_key": private_key}
        for key, value in self.options.get_gateway_settings().items():
            table, (*table_names, last_name) = configuration, key.split(".")
            for table_name in table_names:
                table = table.setdefault(table_name, {})
            table[last_name] = value

    def run_model_command(self, *arguments: Any, check: bool = True) -> subprocess.CompletedProcess[str]:
        return self.program.run_process(
            "model", *arguments, "--cluster", self.cluster.file, "--json", check=check, timeout_s=120
        )

    def wait_for_model(self, model_name: str = "chest") -> None:
        for name in self.gateway_names:
            wait_until(
                partial(self.has_status_ok, name, f"/v2/models/{model_name}/ready"), 60, f"{name} serves {model_name}"
            )

    def control_peers(self, **command: Any) -> None:
        with socket.create_connection(("127.0.0.1", self.peer_ports["control"]), 30) as connection:
            connection.sendall(json.dumps(command).encode() + b"\n")
            connection.recv(1)

    def archive_image(self, image: Json) -> None:
        self.control_peers(study=image["study"], add=[image])
