"""The parts of DICOM's upper layer (PS3.8) that the clients and the peers of a run use.

Unlike pynetdicom, it polls no socket, and leaves each connection to its caller, which injects faults into it.
"""

import socket
import struct
from collections.abc import Iterator, Mapping
from typing import BinaryIO


def send_pdu(connection: socket.socket, kind: int, value: bytes) -> None:
    connection.sendall(struct.pack(">BxI", kind, len(value)) + value)


def receive_pdu(reader: BinaryIO) -> tuple[int, bytes]:
    """Returns the type and the value. Raises ConnectionResetError if the connection ends first."""
    if len(header := reader.read(6)) == 6:
        kind, length = struct.unpack(">BxI", header)
        if len(value := reader.read(length)) == length:
            return kind, value
    raise ConnectionResetError


def send_message(connection: socket.socket, context_id: int, command: bytes, dataset: bytes | None) -> None:
    for flags, contents in ((3, command), (2, dataset)):
        if contents:
            send_pdu(connection, 4, struct.pack(">IBB", len(contents) + 2, context_id, flags) + contents)


def encode_item(kind: int, value: bytes) -> bytes:
    return struct.pack(">BxH", kind, len(value)) + value


def encode_command(elements: Mapping[int, int | bytes]) -> bytes:
    body = b""
    for element, value in sorted(elements.items()):
        value = struct.pack("<H", value) if isinstance(value, int) else value + b"\0" * (len(value) % 2)
        body += struct.pack("<HHI", 0, element, len(value)) + value
    return struct.pack("<HHII", 0, 0, 4, len(body)) + body


def parse_command(contents: bytes) -> dict[int, bytes]:
    elements, offset = {}, 0
    while offset + 8 <= len(contents):
        _, element, length = struct.unpack_from("<HHI", contents, offset)
        elements[element], offset = contents[offset + 8 : offset + 8 + length], offset + 8 + length
    return elements


def parse_items(contents: bytes) -> Iterator[tuple[int, bytes]]:
    offset = 0
    while offset + 4 <= len(contents):
        kind, length = struct.unpack_from(">BxH", contents, offset)
        yield kind, contents[offset + 4 : offset + 4 + length]
        offset += 4 + length
