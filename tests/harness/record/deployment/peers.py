"""The gateway's peers as one recording process: a PACS with C-FIND and C-GET, a DICOM viewer and an HL7 receiver.

Arguments: DIRECTORY CONTROL_PORT PACS_PORT VIEWER_PORT HL7_PORT. It appends to DIRECTORY/peers.jsonl.
The control port takes one JSON line per connection, which changes the PACS's index, a peer's mode, or whether
the PACS allows C-GET.
"""

import contextlib
import ctypes
import io
import json
import socket
import struct
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any, BinaryIO

import pydicom
from pydicom.uid import ComputedRadiographyImageStorage, ExplicitVRLittleEndian

from harness.json_lines import Json, append_line
from harness.record.deployment.dimse import (
    encode_command,
    encode_item,
    parse_command,
    parse_items,
    receive_pdu,
    send_message,
    send_pdu,
)
from harness.record.deployment.documents import describe_instance, describe_message
from harness.record.deployment.scan_files import encode_store_payload

Query = dict[int, tuple[bytes, str]]  # The value representation and the text, by tag.
QUERY_TAGS = {
    0x00080018: "uid",
    0x0020000D: "study",
    0x0020000E: "series",
    0x00100020: "patient",
    0x00100010: "name",
    0x00080050: "accession",
    0x00185101: "view",
    0x00180015: "body_part",
    0x00080060: "modality",
    0x00080052: "level",
}
STUDY_ROOT_GET = b"1.2.840.10008.5.1.4.1.2.2.3"
CR_STORAGE = ComputedRadiographyImageStorage.encode()
ACKNOWLEDGEMENT_HEADER = "MSH|^~\\&|RIS||TWINFER||20270110||ACK^R01^ACK|1|P|2.5.1"
BUSY_DURATION_S = 4
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
DROP_INSTRUCTION = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF_RET with 0 bytes.


def set_packet_loss(connection: socket.socket, drops_packets: bool) -> None:
    """A socket filter drops each packet before TCP sees it, so the sender retransmits as during a network partition."""
    with contextlib.suppress(OSError):
        if drops_packets:
            connection.setsockopt(
                socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_INSTRUCTION))
            )
        else:
            connection.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def parse_query(contents: bytes) -> Query:
    """Returns (value representation, text) by tag, of an identifier in Explicit VR Little Endian. Omits sequences."""
    dataset = pydicom.filereader.read_dataset(io.BytesIO(contents), False, True)
    return {int(item.tag): (item.VR.encode(), str(item.value or "")) for item in dataset if item.VR != "SQ"}


def encode_match(elements: Query) -> bytes:
    body = b""
    for tag, (representation, text) in sorted(elements.items()):
        value = text.encode() + (b"\0" if representation == b"UI" else b" ") * (len(text) % 2)
        body += struct.pack("<HH2sH", tag >> 16, tag & 0xFFFF, representation, len(value)) + value
    return body


class Peers:
    """A mode is `normal`, `down`, `partition`, `refuse`, `refuse_overlays`, `refuse_corrections`,
    `abort` (after storing), `silent` (after storing), `slow` (to answer), `busy` (before storing) or `fail_queries`."""

    def __init__(self, directory: Path) -> None:
        self.output = directory / "peers.jsonl"
        self.lock = threading.RLock()
        self.studies: dict[str, dict[str, Json]] = defaultdict(dict)
        self.modes: dict[str, str] = defaultdict(lambda: "normal")
        self.connections: dict[str, set[socket.socket]] = defaultdict(set)
        self.listeners: dict[str, socket.socket] = {}
        self.allows_retrieval = False

    def record_event(self, kind: str, **fields: Any) -> None:
        append_line(self.output, {"kind": kind, "time_s": time.time()} | fields)

    def serve_control(self, _: object, connection: socket.socket, reader: BinaryIO) -> None:
        command = json.loads(reader.readline())
        with self.lock:
            if "allows_retrieval" in command:
                self.allows_retrieval = command["allows_retrieval"]
            elif "mode" in command:
                self.modes[command["peer"]] = command["mode"]
                for other in [self.listeners[command["peer"]], *self.connections[command["peer"]]]:
                    set_packet_loss(other, command["mode"] == "partition")
                for other in list(self.connections[command["peer"]]) if command["mode"] == "down" else []:
                    with contextlib.suppress(OSError):
                        other.shutdown(socket.SHUT_RDWR)
            else:
                instances = self.studies[command["study"]]
                for uid in command.get("remove", []):
                    instances.pop(uid, None)
                instances.update({image["uid"]: image | {"modality": "CR"} for image in command.get("add", [])})
                for instance in instances.values():
                    instance.update(command.get("update", {}))
                self.record_event(
                    "index",
                    study=command["study"],
                    images={uid: item for uid, item in instances.items() if item["modality"] == "CR"},
                )
        connection.sendall(b"\n")

    def find_matches(self, query: Query) -> list[Query]:
        keys = {QUERY_TAGS[tag]: text for tag, (_, text) in query.items() if tag in QUERY_TAGS and text}
        level, matches = keys.pop("level"), {}
        with self.lock:
            studies = [self.studies[keys["study"]]] if "study" in keys else list(self.studies.values())
            for instances in studies:
                entries = list(instances.values())
                if level == "STUDY":  # A study's documents count under the patient of its images.
                    entries = [entry for entry in entries if entry["modality"] == "CR"] or entries
                for entry in entries:
                    if all(entry.get(key) == text for key, text in keys.items()):
                        matches[
                            (entry["study"], entry[{"STUDY": "patient", "SERIES": "series", "IMAGE": "uid"}[level]])
                        ] = entry | {"level": level}
            self.record_event(
                "query", level=level, keys=keys, patients=[entry["patient"] for entry in matches.values()]
            )
        character_set = {0x00080005: (b"CS", "ISO_IR 192")}
        return [
            {tag: (value[0], entry.get(QUERY_TAGS.get(tag, ""), "")) for tag, value in query.items()} | character_set
            for entry in matches.values()
        ]

    def find_retrieved_images(self, query: Query) -> list[Json]:
        """The PACS returns only images, and none of the documents that it has received."""
        keys = {QUERY_TAGS[tag]: text for tag, (_, text) in query.items() if tag in QUERY_TAGS and text}
        del keys["level"]
        with self.lock:
            images = [
                dict(entry)
                for entry in self.studies[keys["study"]].values()
                if entry["modality"] == "CR" and all(entry.get(key) == text for key, text in keys.items())
            ]
            self.record_event("retrieval", keys=keys, image_count=len(images))
        return images

    def apply_mode(self, name: str, entry: Json) -> bool:
        """Records the document, and returns whether it is confirmed. Raises OSError if the peer gives no answer."""
        mode, arrival_s = self.modes[name], time.time()
        if mode == "busy":
            self.record_event("arrival", name=name)
            time.sleep(BUSY_DURATION_S)
        is_stored = not (
            mode == "refuse"
            or (mode == "refuse_overlays" and entry["type"] == "overlay")
            or (mode == "refuse_corrections" and entry.get("supersedes"))
        )
        with self.lock:
            self.record_event("document", peer=name, mode=mode, arrival_s=arrival_s, is_stored=is_stored, **entry)
            if name == "pacs" and is_stored:
                self.studies[entry["study"]][entry["uid"]] = {
                    key: entry[key] for key in ("uid", "series", "study", "modality", "patient", "name", "accession")
                }
                for uid in entry.get("listed_uids", []):
                    self.studies[entry["study"]].pop(uid, None)
        time.sleep({"slow": 1.5, "silent": 12}.get(mode, 0))
        if mode in ("abort", "silent"):
            raise ConnectionResetError
        return is_stored

    def serve_hl7(self, name: str, connection: socket.socket, _: object) -> None:
        received = b""
        while chunk := connection.recv(65536):
            received += chunk
            while b"\x1c\r" in received:
                frame, received = received.split(b"\x1c\r", 1)
                entry = describe_message(frame.lstrip(b"\x0b").decode())
                code = "AA" if self.apply_mode(name, entry) else "AE"
                connection.sendall(f"\x0b{ACKNOWLEDGEMENT_HEADER}\rMSA|{code}|{entry['control_id']}\r\x1c\r".encode())

    def serve_dicom(self, name: str, connection: socket.socket, reader: BinaryIO) -> None:
        def send_response(status: int, identifier: bytes | None = None) -> None:
            elements = {
                2: command[2],
                0x100: operation | 0x8000,
                0x120: command[0x110],
                0x800: 0 if identifier else 0x101,
                0x900: status,
            }
            contents = encode_command(elements | ({0x1000: command[0x1000]} if 0x1000 in command else {}))
            send_message(connection, context_id, contents, identifier)

        def send_image(image: Json) -> None:
            elements = {2: CR_STORAGE, 0x100: 1, 0x110: 1, 0x700: 0, 0x800: 0, 0x1000: image["uid"].encode()}
            send_message(connection, context_ids[CR_STORAGE], encode_command(elements), encode_store_payload(image))
            receive_pdu(reader)

        fragments: list[bytes] = []
        command: dict[int, bytes] = {}
        context_ids: dict[bytes, int] = {}
        while True:
            pdu_type, body = receive_pdu(reader)
            if pdu_type == 7:
                return
            if pdu_type == 1:
                contexts, roles = [], b""
                for kind, value in parse_items(body[68:]):
                    if kind == 0x20:
                        sop_class = dict(parse_items(value[4:]))[0x30].rstrip(b"\0")
                        context_ids.setdefault(sop_class, value[0])
                        result = 3 if sop_class == STUDY_ROOT_GET and not self.allows_retrieval else 0
                        contexts.append(
                            encode_item(
                                0x21,
                                bytes([value[0], 0, result, 0]) + encode_item(0x40, ExplicitVRLittleEndian.encode()),
                            )
                        )
                    elif kind == 0x50:
                        roles = b"".join(encode_item(*item) for item in parse_items(value) if item[0] == 0x54)
                user_information = encode_item(
                    0x50, encode_item(0x51, struct.pack(">I", 131072)) + encode_item(0x52, b"2.25.2") + roles
                )
                send_pdu(
                    connection,
                    2,
                    body[:68] + encode_item(0x10, b"1.2.840.10008.3.1.1.1") + b"".join(contexts) + user_information,
                )
            elif pdu_type == 5:
                return send_pdu(connection, 6, bytes(4))
            offset = 0
            while pdu_type == 4 and offset < len(body):
                size, context_id, flags = struct.unpack_from(">IBB", body, offset)
                fragments.append(body[offset + 6 : offset + 4 + size])
                offset += 4 + size
                if not flags & 2:
                    continue
                contents, fragments = b"".join(fragments), []
                if flags & 1:
                    command = parse_command(contents)
                    if (operation := struct.unpack("<H", command[0x100])[0]) == 0x30:
                        send_response(0)
                elif operation == 1:
                    send_response(0 if self.apply_mode(name, describe_instance(contents)) else 0xA700)
                elif self.modes[name] == "fail_queries":
                    send_response(0xC000)
                elif operation == 0x10:
                    for image in self.find_retrieved_images(parse_query(contents)):
                        send_image(image)
                    send_response(0)
                else:
                    matches = self.find_matches(parse_query(contents))
                    time.sleep(0.3 if self.modes[name] == "slow" else 0)
                    for match in matches:
                        send_response(0xFF00, encode_match(match))
                    send_response(0)

    def run_listener(self, name: str, port: int, serve_connection: Callable[..., Any]) -> None:
        def run_connection(connection: socket.socket) -> None:
            self.connections[name].add(connection)
            with contextlib.suppress(OSError), connection, connection.makefile("rb") as reader:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if self.modes[name] != "down":
                    serve_connection(name, connection, reader)
            self.connections[name].discard(connection)

        with socket.create_server(("127.0.0.1", port), backlog=256) as listener:
            self.listeners[name] = listener
            while True:
                threading.Thread(target=run_connection, args=(listener.accept()[0],), daemon=True).start()


if __name__ == "__main__":
    sys.setswitchinterval(0.001)
    peers = Peers(Path(sys.argv[1]))
    handlers = {
        "control": peers.serve_control,
        "pacs": peers.serve_dicom,
        "viewer": peers.serve_dicom,
        "hl7": peers.serve_hl7,
    }
    for (peer_name, handler), port_text in zip(handlers.items(), sys.argv[2:], strict=True):
        threading.Thread(target=peers.run_listener, args=(peer_name, int(port_text), handler)).start()
