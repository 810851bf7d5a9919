"""A C-STORE sender and a PACS on plain sockets, since a DICOM library in Python would take longer than the gateway."""

import contextlib
import io
import multiprocessing
import socket
import socketserver
import struct
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from multiprocessing.queues import SimpleQueue
from pathlib import Path

import pydicom
from pydicom import uid

SOP_CLASS = uid.ComputedRadiographyImageStorage
STUDY_ROOT_FIND = "1.2.840.10008.5.1.4.1.2.2.1"
STUDY_ROOT_GET = "1.2.840.10008.5.1.4.1.2.2.3"
CLASS_NOT_SUPPORTED = 3
# Each request replaces this with an instance UID of the same length.
PLACEHOLDER_UID = "2.25.1000000000000000000"
REFUSED_PATIENT_ID = "REFUSED"
PDU_BYTE_COUNT, MAX_PDU_BYTE_COUNT = 128_000, 131_072
ASSOCIATE_REQUEST, ASSOCIATE_ACCEPTANCE, DATA, RELEASE_REQUEST, RELEASE_RESPONSE = 1, 2, 4, 5, 6
LAST_DATA_FRAGMENT, LAST_COMMAND_FRAGMENT = 2, 3
ASSOCIATION_HEADER_BYTE_COUNT = 68


@dataclass
class Scan:
    transfer_syntax: str
    first_fragment: bytes  # Of the data set. Holds the placeholder.
    other_pdus: bytes


StoreFunction = Callable[[Scan, str], None]


def encode_item(kind: int, contents: bytes) -> bytes:
    return struct.pack(">BxH", kind, len(contents)) + contents


def encode_pdu(kind: int, contents: bytes) -> bytes:
    return struct.pack(">BxI", kind, len(contents)) + contents


def encode_data_pdu(fragment: bytes, flags: int, context_id: int = 1) -> bytes:
    return encode_pdu(DATA, struct.pack(">IBB", len(fragment) + 2, context_id, flags) + fragment)


def encode_command_pdu(fields: dict[int, bytes], context_id: int = 1) -> bytes:
    elements = (struct.pack("<HHI", 0, element, len(value)) + value for element, value in fields.items())
    return encode_data_pdu(b"".join(elements), LAST_COMMAND_FRAGMENT, context_id)


def encode_association_pdu(kind: int, calling_ae_title: str, context_item: bytes) -> bytes:
    header = struct.pack(">H2x16s16s32x", 1, b"TWINFER".ljust(16), calling_ae_title.encode().ljust(16))
    user_item = encode_item(
        0x50, encode_item(0x51, struct.pack(">I", MAX_PDU_BYTE_COUNT)) + encode_item(0x52, b"2.25.1")
    )
    return encode_pdu(kind, header + encode_item(0x10, b"1.2.840.10008.3.1.1.1") + context_item + user_item)


def read_pdu(reader: io.BufferedIOBase) -> tuple[int, bytes]:
    """Returns the type, which is 0 at the end of the stream, and the contents."""
    kind, length = struct.unpack(">BxI", reader.read(6).ljust(6, b"\0"))
    return kind, reader.read(length)


def parse_proposals(request: bytes) -> dict[int, str]:
    """Returns the SOP class of each presentation context of an association request."""
    sop_classes, offset = {}, ASSOCIATION_HEADER_BYTE_COUNT
    while offset < len(request):
        kind, length, context_id, uid_length = struct.unpack_from(">BxHB5xH", request, offset)
        if kind == 0x20:
            sop_classes[context_id] = request[offset + 12 : offset + 12 + uid_length].rstrip(b"\0").decode()
        offset += 4 + length
    return sop_classes


def load_scan(path: Path) -> Scan:
    """Encodes the PDUs in advance."""
    meta = pydicom.dcmread(path).file_meta
    data = path.read_bytes()[144 + meta["FileMetaInformationGroupLength"].value :]
    pdus = [
        encode_data_pdu(data[offset : offset + PDU_BYTE_COUNT], 2 * (offset + PDU_BYTE_COUNT >= len(data)))
        for offset in range(1000, len(data), PDU_BYTE_COUNT)
    ]
    return Scan(meta.TransferSyntaxUID, data[:1000], b"".join(pdus))


@contextlib.contextmanager
def open_association(port: int, transfer_syntax: str, ae_title: str = "STORESCU") -> Iterator[StoreFunction]:
    """Yields a function that sends a scan under an instance UID, and waits for the response."""
    context = b"\1\0\0\0" + encode_item(0x30, SOP_CLASS.encode()) + encode_item(0x40, transfer_syntax.encode())
    fields = {2: SOP_CLASS.encode() + b"\0", 0x100: b"\1\0", 0x110: b"\1\0", 0x700: b"\0\0", 0x800: b"\1\0"}
    with socket.create_connection(("127.0.0.1", port), timeout=120) as connection, connection.makefile("rb") as reader:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(encode_association_pdu(ASSOCIATE_REQUEST, ae_title, encode_item(0x20, context)))
        if read_pdu(reader)[0] != ASSOCIATE_ACCEPTANCE:
            raise RuntimeError(f"the gateway rejected an association of {ae_title}")

        def store_scan(scan: Scan, instance_uid: str) -> None:
            first_fragment = scan.first_fragment.replace(PLACEHOLDER_UID.encode(), instance_uid.encode())
            command = encode_command_pdu(fields | {0x1000: instance_uid.encode()})
            connection.sendall(command + encode_data_pdu(first_fragment, 0))
            connection.sendall(scan.other_pdus)
            if struct.pack("<HHIH", 0, 0x900, 2, 0) not in (response := read_pdu(reader)[1]):
                raise RuntimeError(f"C-STORE did not succeed: {response!r}")

        yield store_scan
        connection.sendall(encode_pdu(RELEASE_REQUEST, bytes(4)))
        read_pdu(reader)


def store_scans(port: int, scan: Scan, instance_uids: list[str], ae_title: str = "STORESCU") -> float:
    """Sends a copy of the scan for each UID in one association, and returns the time of the last response."""
    with open_association(port, scan.transfer_syntax, ae_title) as store_scan:
        for instance_uid in instance_uids:
            store_scan(scan, instance_uid)
        return time.monotonic()


def derive_study_uid(patient_id: str) -> str:
    return f"2.25.{int.from_bytes(patient_id.encode())}"


def encode_match(query: bytes) -> bytes:
    """Returns an IMAGE query as it is, the UID and the Patient ID for a STUDY query by UID, and otherwise nothing."""
    if b"CS\6\0STUDY " not in query:
        return query
    study_element = query[query.index(struct.pack("<HH", 0x20, 0xD) + b"UI") :]
    if b"2.25." not in study_element:
        return b""
    number = int(study_element.rstrip(b"\0").rpartition(b".")[2])
    patient_id = number.to_bytes((number.bit_length() + 7) // 8)
    patient_id += b" " * (len(patient_id) % 2)
    return struct.pack("<HH2sH", 0x10, 0x20, b"LO", len(patient_id)) + patient_id + study_element


class Pacs(socketserver.ThreadingTCPServer):
    """Refuses the reports of REFUSED_PATIENT_ID, and keeps the others with their arrival times.

    It has every image of a study whose UID comes from derive_study_uid().
    """

    daemon_threads = True
    request_queue_size = 64

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), PacsAssociation)
        self.reports: list[tuple[float, bytes]] = []
        self.keeps_overlays = True  # Otherwise their data sets are empty.

    def add_report(self, arrival_time: float, report: bytes) -> None:
        self.reports.append((arrival_time, report))


class PacsAssociation(socketserver.StreamRequestHandler):
    server: Pacs
    disable_nagle_algorithm = True
    rbufsize = 1 << 20  # Each read from the socket passes the interpreter's lock to another thread.

    def handle(self) -> None:
        syntax = encode_item(0x40, uid.ExplicitVRLittleEndian.encode())
        sop_classes = parse_proposals(read_pdu(self.rfile)[1])
        contexts = b"".join(
            encode_item(0x21, bytes([context_id, 0, CLASS_NOT_SUPPORTED * (sop_class == STUDY_ROOT_GET), 0]) + syntax)
            for context_id, sop_class in sop_classes.items()
        )
        self.wfile.write(encode_association_pdu(ASSOCIATE_ACCEPTANCE, "PACS", contexts))
        command, report = b"", bytearray()
        while (pdu := read_pdu(self.rfile))[0] == DATA:
            context_id, flags, fragment = pdu[1][4], pdu[1][5], memoryview(pdu[1])[6:]
            if flags == LAST_COMMAND_FRAGMENT:
                command, report = bytes(fragment), bytearray()
                continue
            if sop_classes[context_id] != uid.SecondaryCaptureImageStorage or self.server.keeps_overlays:
                report += fragment
            if flags == LAST_DATA_FRAGMENT:
                message_id = command.partition(struct.pack("<HHI", 0, 0x110, 2))[2][:2]
                is_query = sop_classes[context_id] == STUDY_ROOT_FIND
                (self.answer_query if is_query else self.answer_report)(context_id, message_id, bytes(report))
        if pdu[0] == RELEASE_REQUEST:
            self.wfile.write(encode_pdu(RELEASE_RESPONSE, bytes(4)))

    def answer_query(self, context_id: int, message_id: bytes, query: bytes) -> None:
        fields = {0x100: b"\x20\x80", 0x120: message_id}
        response = b""
        if match := encode_match(query):
            response += encode_command_pdu(fields | {0x800: b"\1\0", 0x900: b"\0\xff"}, context_id)
            response += encode_data_pdu(match, LAST_DATA_FRAGMENT, context_id)
        self.wfile.write(response + encode_command_pdu(fields | {0x800: b"\1\1", 0x900: b"\0\0"}, context_id))

    def answer_report(self, context_id: int, message_id: bytes, report: bytes) -> None:
        is_refused = REFUSED_PATIENT_ID.encode() in report
        if not is_refused:
            self.server.add_report(time.monotonic(), report)
        status = struct.pack("<H", 0xC000 * is_refused)
        self.wfile.write(
            encode_command_pdu({0x100: b"\1\x80", 0x120: message_id, 0x800: b"\1\1", 0x900: status}, context_id)
        )


@contextlib.contextmanager
def start_pacs() -> Iterator[Pacs]:
    with Pacs() as pacs:
        threading.Thread(target=pacs.serve_forever).start()
        try:
            yield pacs
        finally:
            pacs.shutdown()


def serve_in_child(pacs: Pacs, reports: "SimpleQueue[tuple[float, bytes]]") -> None:
    pacs.add_report = lambda arrival_time, report: reports.put((arrival_time, report))  # type: ignore[method-assign]
    pacs.serve_forever()


@contextlib.contextmanager
def start_pacs_processes(process_count: int) -> Iterator[Pacs]:
    """As start_pacs(), without overlays' data sets. The children inherit this process's cores and descriptors."""
    context = multiprocessing.get_context("fork")
    reports: SimpleQueue[tuple[float, bytes]] = context.SimpleQueue()
    with Pacs() as pacs, contextlib.ExitStack() as stack:
        pacs.keeps_overlays = False
        for _ in range(process_count):
            (process := context.Process(target=serve_in_child, args=(pacs, reports), daemon=True)).start()
            stack.callback(process.kill)

        def collect_reports() -> None:
            while True:
                pacs.add_report(*reports.get())

        threading.Thread(target=collect_reports, daemon=True).start()
        yield pacs
