"""Packet-level links in a private network namespace, on which TCP behaves as on a wide-area path. Needs root.

Both ends of each link are in one namespace, so a local cluster needs no change of its addresses. A connection to
`PacketLink.host` leaves through one veth pair, crosses tests/packet_link, and returns through another to the same port
of 127.0.0.1. The namespace has no route to any other network.
"""

import contextlib
import ctypes
import dataclasses
import ipaddress
import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness.cluster import Cluster, get_server_names
from harness.programs import run_program

CLONE_NEWNET = 0x40000000
NAMESPACE_PATH = Path("/proc/thread-self/ns/net")
INITIAL_NAMESPACE = NAMESPACE_PATH.readlink()
FIRST_ADDRESS = ipaddress.IPv4Address("10.200.0.1")
SYSCTLS = {
    "conf/all/route_localnet": "1",
    # Debian 12's defaults.
    "tcp_rmem": "4096 131072 6291456",
    "tcp_wmem": "4096 16384 4194304",
    "tcp_slow_start_after_idle": "1",
}
# A Program's wrapper that removes root's capabilities, as the systemd unit does.
WITHOUT_CAPABILITIES = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")


@dataclasses.dataclass(frozen=True)
class LinkOptions:
    """The flags of tests/packet_link. The defaults are the real network of docs/performance.md."""

    round_trip_ms: float = 30
    bandwidth_mbit_s: float = 1000
    queue_ms: float = 2
    loss_percent: float = 0.01
    seed: int = 1


@dataclasses.dataclass
class PacketLink:
    host: str
    # Once the link has stopped: those of the direction to `host`, and those of the reverse one.
    counters: list[dict[str, int]] = dataclasses.field(default_factory=list)


def call_libc(function_name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments) != 0:
        code = ctypes.get_errno()
        raise OSError(code, f"{function_name}(CLONE_NEWNET), which needs root, failed: {os.strerror(code)}")


@contextlib.contextmanager
def enter_private_network() -> Iterator[None]:
    """Applies to the calling thread and to the threads and processes that it starts. The last one's exit deletes it."""
    with NAMESPACE_PATH.open("rb") as original_namespace:
        call_libc("unshare", CLONE_NEWNET)
        try:
            run_program("ip", "link", "set", "lo", "up")
            for name, value in SYSCTLS.items():
                Path("/proc/sys/net/ipv4", name).write_text(value)
            yield
        finally:
            call_libc("setns", original_namespace.fileno(), CLONE_NEWNET)


def add_link_end(end_index: int) -> tuple[str, str]:
    """Returns the device for the forwarder, and the address that is routed to it."""
    device, peer_device, address = f"host{end_index}", f"wan{end_index}", str(FIRST_ADDRESS + end_index)
    for command in (
        # The forwarder addresses a frame to its sender, so both ends have the same Ethernet address.
        f"link add name {device} address 02:00:00:00:00:02 mtu 1500 up type veth peer name {peer_device} mtu 1500",
        f"link set dev {peer_device} up",
        # No device has this Ethernet address, so only the forwarder's packet socket gets the frames.
        f"neighbour add {address} dev {device} lladdr 02:00:00:00:00:01",
        # CUBIC is Debian's default. A socket can still select another algorithm.
        f"route add {address} dev {device} src 127.0.0.1 congctl cubic",
    ):
        run_program("ip", *command.split())
    return peer_device, address


@contextlib.contextmanager
def start_packet_link(forwarder: Path, options: LinkOptions, link_index: int = 0) -> Iterator[PacketLink]:
    """`forwarder` is the program packet_link. Each link of a namespace needs its own `link_index`."""
    if NAMESPACE_PATH.readlink() == INITIAL_NAMESPACE:
        raise RuntimeError("start_packet_link() requires enter_private_network()")
    devices, addresses = zip(*(add_link_end(2 * link_index + end) for end in (0, 1)), strict=True)
    command = [str(forwarder), "--devices", *devices, "--sources", *addresses]
    command += [f"--{name.replace('_', '-')}={value}" for name, value in dataclasses.asdict(options).items()]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        if process.stdout.readline() != "ready\n":
            raise subprocess.CalledProcessError(process.wait(), command)
        link = PacketLink(addresses[0])
        yield link
        output = process.communicate()[0]
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    link.counters = json.loads(output)
    if missed_count := sum(direction["missed_frame_count"] for direction in link.counters):
        raise RuntimeError(f"{forwarder} lacked CPU time and missed {missed_count} frames")


@contextlib.contextmanager
def link_pairs(cluster: Cluster, forwarder: Path, options: LinkOptions) -> Iterator[list[PacketLink]]:
    """Restarts each leader, so that it reaches its follower through a packet link in place of the shaper."""
    pair_count = sum(process["role"] == "server" for process in cluster.read_processes().values()) // 2
    with contextlib.ExitStack() as stack:
        links = []
        for pair in range(pair_count):
            pair_options = dataclasses.replace(options, seed=options.seed * pair_count + pair)
            links.append(stack.enter_context(start_packet_link(forwarder, pair_options, pair)))
            leader, follower = get_server_names(pair)
            cluster.kill_node(leader)
            cluster.add_address_overrides(leader, {follower: f"{links[-1].host}:{cluster.get_listen_port(follower)}"})
            cluster.restart_node(leader)
        yield links
