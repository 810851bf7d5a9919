"""Health probes and misbehaving clients, for the nodes of one local cluster. Each expects a quick refusal."""

import contextlib
import os
import socket
import ssl
import struct
import time
from collections.abc import Iterator

from harness.cluster import get_server_names
from harness.faults.cluster import FaultCluster

HOSPITAL = "hospital39"
REFUSAL_TIMEOUT_S = 15


def encode_field(number: int, value: bytes | int) -> bytes:
    """Encodes a protobuf field whose length or value is below 128."""
    return bytes([number << 3, value]) if isinstance(value, int) else bytes([number << 3 | 2, len(value)]) + value


def encode_message(header: bytes, payload: bytes = b"") -> bytes:
    return struct.pack("<II", len(header), len(payload)) + header + payload


def encode_attempt(version: str, share_bytes: int) -> bytes:
    attempt = encode_field(1, os.urandom(16)) + encode_field(2, bytes.fromhex(version)) + encode_field(3, 100)
    return encode_message(encode_field(1, attempt), os.urandom(share_bytes))


def connect_tcp(cluster: FaultCluster, name: str) -> socket.socket:
    return socket.create_connection(("127.0.0.1", cluster.get_listen_port(name)), timeout=REFUSAL_TIMEOUT_S)


@contextlib.contextmanager
def connect_tls(cluster: FaultCluster, name: str, client_name: str | None) -> Iterator[socket.socket]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    node_protocols = {"pair": "twinfer-peer", "dealer": "twinfer-dealer"}
    protocol = next((value for key, value in node_protocols.items() if (client_name or "").startswith(key)), "twinfer")
    context.set_alpn_protocols([f"{protocol}/{version}" for version in range(1, 11)])
    if client_name is not None:
        prefix = cluster.directory / "credentials" / client_name
        context.load_cert_chain(f"{prefix}.crt", f"{prefix}.key")
    with context.wrap_socket(connect_tcp(cluster, name)) as connection:
        yield connection


def expect_response(connection: socket.socket, expected_text: bytes | None) -> None:
    """Reads until `expected_text` arrives, or if that is None, until the node closes the connection."""
    received, deadline = b"", time.monotonic() + REFUSAL_TIMEOUT_S
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        while (expected_text is None or expected_text not in received) and (data := connection.recv(65536)):
            received += data
            assert time.monotonic() < deadline, f"no refusal {expected_text!r} within {REFUSAL_TIMEOUT_S} s"
    assert expected_text is None or expected_text in received, f"expected {expected_text!r} in {received[-300:]!r}"


def send_health_probes(cluster: FaultCluster, name: str) -> None:
    for index in range(200):
        with connect_tcp(cluster, name) as connection:
            if index % 3 == 1:  # Closes with a reset.
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            elif index % 3 == 2:
                connection.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
                expect_response(connection, None)


def send_malformed_requests(cluster: FaultCluster, pair: int, party: int) -> None:
    name, version = get_server_names(pair)[party], next(iter(cluster.model_files))
    other_pairs_partner = get_server_names((pair + 1) % cluster.pair_count)[1 - party]
    for client_name, data, expected_text in [
        (None, b"", None),
        *((dealer_name, b"", b"accepts hospitals") for dealer_name in cluster.get_dealer_names()[:1]),
        (other_pairs_partner, b"", b"accepts hospitals"),
        (HOSPITAL, struct.pack("<II", 16, 2**32 - 1), None),
        (HOSPITAL, struct.pack("<II", 2**32 - 1, 0), None),
        (HOSPITAL, encode_message(b"\xff" * 64), b"header"),
        (HOSPITAL, encode_message(b""), b"no known kind"),
        (HOSPITAL, encode_attempt("00" * 3, 4), b"expected 16"),
        (HOSPITAL, encode_attempt("00" * 16, 4), b"does not serve"),
        (HOSPITAL, encode_attempt(version, 1001), b"1001 bytes"),
    ]:
        with connect_tls(cluster, name, client_name) as connection:
            if data:
                connection.sendall(data)
            expect_response(connection, expected_text)


def send_slow_requests(cluster: FaultCluster, name: str, share_bytes: int) -> None:
    """Holds unfinished handshakes, unfinished messages, and shares whose other halves never arrive."""
    version = next(iter(cluster.model_files))
    with contextlib.ExitStack() as stack:
        silent_connections = [stack.enter_context(connect_tcp(cluster, name)) for _ in range(50)]
        for _ in range(20):
            stack.enter_context(connect_tls(cluster, name, HOSPITAL)).sendall(encode_attempt(version, share_bytes)[:-1])
        unmatched_connection = stack.enter_context(connect_tls(cluster, name, HOSPITAL))
        for _ in range(100):
            unmatched_connection.sendall(encode_attempt(version, share_bytes))
        expect_response(unmatched_connection, b"did not arrive")
        for connection in silent_connections:
            expect_response(connection, None)
