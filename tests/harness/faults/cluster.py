"""A local cluster whose links pass through recording taps, and whose disks can fail."""

import contextlib
import json
import os
import re
import select
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from harness.cluster import Cluster, get_server_names
from harness.json_lines import Json
from harness.loopback import parse_port, reserve_address
from harness.polling import wait_until
from harness.programs import Program

LINK_BANDWIDTH_MBIT_S = 1000


class FaultCluster(Cluster):
    def __init__(self, binary: Path, directory: Path, pair_count: int) -> None:
        variables = [
            f"LD_PRELOAD={binary.parent / 'libdisk_fault_shim.so'}",
            f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
        ]
        super().__init__(Program(binary, wrapper=["env", *variables]), directory)
        self.binary = binary
        self.pair_count = pair_count
        self.hospital_file = self.file
        self.server_names = [name for pair in range(pair_count) for name in get_server_names(pair)]
        self.model_files: dict[str, Path] = {}  # By model version.
        self.activations: list[Json] = []
        self.crash_ledgers: list[Json] = []  # The ledger's watermarks at each SIGKILL of a server.
        self.long_pauses: list[Json] = []  # Those that may have outlasted the session timeout.
        self.cleanup = contextlib.ExitStack()

    def can_serve(self, pair: int) -> bool:
        """Whether both servers are ready, and a scan is running or has a bundle."""
        try:
            leader, follower = (self.read_metrics(name, timeout_s=2) for name in get_server_names(pair))
        except OSError:
            return False
        has_bundle = leader.get("pool_bundle_count") or leader.get("running_scan_count")
        return bool(leader.get("ready") and follower.get("ready") and has_bundle)

    def publish_model(self, model: Path) -> str:
        start_time_s = time.time()
        version = super().publish_model(model)
        self.model_files[version] = model
        self.activations.append({"version": version, "start_time_s": start_time_s, "end_time_s": time.time()})
        return version

    def start_process(self, *command: object) -> subprocess.Popen[str]:
        """Linux can divide the CPU among sessions, so each process gets its own, as each node does."""
        process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True, start_new_session=True)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def insert_tap(self, pair: int, tap_arguments: Sequence[str]) -> dict[str, int]:
        """Routes the pair's links to its hospitals, its dealers and each other through one tap. Returns its ports."""
        leader, follower = get_server_names(pair)
        dealers = self.get_dealer_names()
        routes = {name: self.get_listen_port(name) for name in [leader, follower, *dealers]}
        shaper_port = parse_port(self.read_node_file(leader)["address_overrides"][follower])
        command = [self.binary.parent / "wire_tap", "--directory", self.directory, *tap_arguments]
        command += ["--log-prefix", self.directory / f"wire{pair}", f"--route={follower}:{shaper_port}"]
        tap = self.start_process(*command, *(f"--route={name}:{port}" for name, port in routes.items()))
        assert tap.stdout is not None and select.select([tap.stdout], [], [], 30)[0]
        partner_port, *other_ports = json.loads(tap.stdout.readline())
        ports = dict(zip(routes, other_ports, strict=True))

        # With the rate limited on both sides of the tap, no queue forms in it, and urgent frames keep their priority.
        limiter_address = self.cleanup.enter_context(reserve_address())
        limiter_port = parse_port(limiter_address)
        limiter_arguments = [f"--route={limiter_port}:{partner_port}", f"--bandwidth-mbit-s={LINK_BANDWIDTH_MBIT_S}"]
        self.start_process(self.binary, "shaper", *limiter_arguments)
        overrides = {name: f"127.0.0.1:{ports[name]}" for name in dealers}
        self.add_address_overrides(follower, overrides)
        self.add_address_overrides(leader, overrides | {follower: limiter_address})
        return ports

    def insert_taps(self, tap_arguments: Sequence[str]) -> None:
        self.stop_nodes(self.server_names, signal.SIGKILL)
        tap_ports: dict[int, int] = {}
        for pair in range(self.pair_count):
            ports = self.insert_tap(pair, tap_arguments)
            tap_ports |= {self.get_listen_port(name): ports[name] for name in get_server_names(pair)}
        self.hospital_file = self.directory / "tapped_cluster.toml"
        self.hospital_file.write_text(
            re.sub(
                r"(?<=127\.0\.0\.1:)\d+", lambda port: str(tap_ports.get(int(port[0]), port[0])), self.file.read_text()
            )
        )
        self.restart_nodes(self.server_names)


@contextlib.contextmanager
def start_fault_cluster(
    binary: Path,
    directory: Path,
    model: Path,
    pair_count: int,
    flags: Sequence[object] = (),
    tap_arguments: Sequence[str] | None = (),
) -> Iterator[FaultCluster]:
    """Yields a cluster on the reference link that serves `model`. With `tap_arguments=None` it has no taps."""
    cluster = FaultCluster(binary, directory, pair_count)
    flags = flags if "--dealers" in flags else ["--dealers", 2, *flags]
    with cluster.cleanup:
        cluster.run_command("up", "--pairs", pair_count, "--bandwidth-mbit-s", LINK_BANDWIDTH_MBIT_S, *flags)
        try:
            if tap_arguments is not None:
                cluster.insert_taps(tap_arguments)
            cluster.publish_model(model)
            wait_until(lambda: all(map(cluster.can_serve, range(pair_count))), 60, "every pair can serve")
            yield cluster
        finally:
            cluster.run_command("down")
