"""A C-STORE client whose responses have the form of those of clients.py."""

import contextlib
import socket
import struct
import time

from pydicom.uid import ComputedRadiographyImageStorage, ExplicitVRLittleEndian, KeyObjectSelectionDocumentStorage

from harness.json_lines import Json
from harness.record.deployment.dimse import (
    encode_command,
    encode_item,
    parse_command,
    receive_pdu,
    send_message,
    send_pdu,
)
from harness.record.deployment.scan_files import encode_store_payload


def send_c_store(
    port: int, image: Json, calling_title: str = "MODALITY", is_high_priority: bool = False, timeout_s: float = 15
) -> Json:
    sop_class, dataset = (
        (KeyObjectSelectionDocumentStorage if "listed_uids" in image else ComputedRadiographyImageStorage).encode(),
        encode_store_payload(image),
    )
    request = struct.pack(">H2x16s16s32x", 1, b"TWINFER".ljust(16), calling_title.encode().ljust(16)) + encode_item(
        0x10, b"1.2.840.10008.3.1.1.1"
    )
    request += encode_item(
        0x20, b"\1\0\0\0" + encode_item(0x30, sop_class) + encode_item(0x40, ExplicitVRLittleEndian.encode())
    )
    request += encode_item(0x50, encode_item(0x51, struct.pack(">I", 65536)) + encode_item(0x52, b"2.25.1"))
    command = encode_command(
        {2: sop_class, 0x100: 1, 0x110: 1, 0x700: int(is_high_priority), 0x800: 0, 0x1000: image["uid"].encode()}
    )
    try:
        with (
            socket.create_connection(("127.0.0.1", port), timeout_s) as connection,
            connection.makefile("rb") as reader,
        ):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            send_pdu(connection, 1, request)
            if (kind := receive_pdu(reader)[0]) != 2:
                return {"status": None, "error": f"PDU type {kind} answers the association request", "body": {}}
            send_message(connection, 1, command, dataset)
            kind, answer = receive_pdu(reader)
            answer_s = time.time()
            if kind != 4:
                return {"status": None, "error": f"PDU type {kind} answers the C-STORE", "body": {}}
            with contextlib.suppress(OSError):
                connection.settimeout(0.5)
                send_pdu(connection, 5, bytes(4))
                receive_pdu(reader)
    except OSError as error:
        return {"status": None, "error": type(error).__name__, "body": {}}
    elements = parse_command(answer[6:])
    return {
        "status": f"{struct.unpack('<H', elements[0x900])[0]:04X}",
        "error": elements.get(0x902, b"").decode(errors="replace"),
        "body": {},
        "time_s": answer_s,
    }
