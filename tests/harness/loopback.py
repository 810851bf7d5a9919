"""Ports and HTTP pages on this machine."""

import contextlib
import socket
import urllib.request
from collections.abc import Iterator

DIRECT_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_text(url: str, timeout_s: float = 60) -> str:
    """Ignores the environment's proxies."""
    with DIRECT_OPENER.open(url, timeout=timeout_s) as response:
        return str(response.read().decode())


def parse_port(address: str) -> int:
    return int(address.rsplit(":", 1)[1])


@contextlib.contextmanager
def reserve_address(port: int = 0) -> Iterator[str]:
    """Yields a loopback address that only a listener with SO_REUSEADDR can bind. Port 0 selects a free one."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", port))
        yield f"127.0.0.1:{reservation.getsockname()[1]}"
