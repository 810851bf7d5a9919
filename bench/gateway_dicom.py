#!/usr/bin/env python3
"""Times one gateway from the start of a C-STORE to the arrival of its report, on 2500x2500 DICOM in each syntax.

The model is one linear layer on 224x224 pixels and the link is unshaped, so the time bounds what the gateway adds.
Every report is checked against the reference. Example: bench/gateway_dicom.py --rate 20 --duration-s 30
"""

import argparse
import contextlib
import json
import os
import socket
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pydicom
from gateway_setup import LARGE_SIZE, compile_model, encode_dicom, start_gateway
from local_cluster import DEFAULT_BINARY, Program
from PIL import Image
from pydicom import uid

SOP_CLASS = uid.ComputedRadiographyImageStorage
# Each request replaces this with an instance UID of the same length.
PLACEHOLDER_UID = "2.25.1000000000000000000"
PDU_BYTE_COUNT = 128_000
CONVERTERS = {
    "uncompressed": ["dcmconv", "+te"],
    "rle": ["dcmcrle"],
    "jpeg-12-bit": ["dcmcjpeg", "+ee", "+bt", "+un"],
    "jpeg-lossless": ["dcmcjpeg", "+e1"],
    "jpeg-ls": ["dcmcjpls"],
    "jpeg-2000-lossy": [],
    "jpeg-2000-lossless": [],
}


@dataclass
class Scan:
    transfer_syntax: str
    first_fragment: bytes  # Of the data set. Holds the placeholder.
    other_pdus: bytes


def write_scan(directory: Path, syntax: str) -> Path:
    """A smooth 16-bit image with noise of 0.1% of its range."""
    generator = np.random.default_rng(0)
    smooth = Image.fromarray(generator.uniform(8000, 56000, (24, 24)).astype(np.float32)).resize((LARGE_SIZE,) * 2)
    path = directory / f"{syntax}.dcm"
    path.write_bytes(encode_dicom(np.clip(generator.normal(np.asarray(smooth), 64), 0, 65535)))
    dataset = pydicom.dcmread(path, force=True)
    dataset.file_meta.TransferSyntaxUID = uid.ExplicitVRLittleEndian
    dataset.SOPInstanceUID, dataset.SeriesInstanceUID, dataset.StudyInstanceUID = PLACEHOLDER_UID, "2.25.2", "2.25.3"
    dataset.Modality, dataset.BodyPartExamined = "CR", "CHEST"
    if syntax == "jpeg-2000-lossless":
        dataset.compress(uid.JPEG2000Lossless, generate_instance_uid=False)
    elif syntax == "jpeg-2000-lossy":
        dataset.compress(uid.JPEG2000, j2k_cr=[10], generate_instance_uid=False)
    dataset.save_as(path, enforce_file_format=True)
    if CONVERTERS[syntax]:
        subprocess.run([*CONVERTERS[syntax], path, path], check=True)
    return path


def encode_item(kind: int, contents: bytes) -> bytes:
    return struct.pack(">BxH", kind, len(contents)) + contents


def encode_data_pdu(fragment: bytes, flags: int) -> bytes:
    return struct.pack(">BxIIBB", 4, len(fragment) + 6, len(fragment) + 2, 1, flags) + fragment


def load_scan(path: Path) -> Scan:
    """Encodes the PDUs in advance, since a DICOM library in Python would take longer than the gateway."""
    meta = pydicom.dcmread(path).file_meta
    data = path.read_bytes()[144 + meta["FileMetaInformationGroupLength"].value :]
    pdus = [
        encode_data_pdu(data[offset : offset + PDU_BYTE_COUNT], 2 * (offset + PDU_BYTE_COUNT >= len(data)))
        for offset in range(1000, len(data), PDU_BYTE_COUNT)
    ]
    return Scan(meta.TransferSyntaxUID, data[:1000], b"".join(pdus))


def store_scan(port: int, scan: Scan, instance_uid: str) -> float:
    """Sends the scan in its own association, and returns the time of the response."""
    context = b"\1\0\0\0" + encode_item(0x30, SOP_CLASS.encode()) + encode_item(0x40, scan.transfer_syntax.encode())
    user = encode_item(0x51, struct.pack(">I", 16384)) + encode_item(0x52, b"2.25.1")
    request = struct.pack(">H2x16s16s32x", 1, b"TWINFER".ljust(16), b"STORESCU".ljust(16))
    request += encode_item(0x10, b"1.2.840.10008.3.1.1.1") + encode_item(0x20, context) + encode_item(0x50, user)
    fields = {2: SOP_CLASS.encode() + b"\0", 0x100: b"\1\0", 0x110: b"\1\0", 0x700: b"\0\0", 0x800: b"\1\0"}
    fields[0x1000] = instance_uid.encode()
    command = b"".join(struct.pack("<HHI", 0, element, len(value)) + value for element, value in fields.items())
    first_fragment = scan.first_fragment.replace(PLACEHOLDER_UID.encode(), instance_uid.encode())
    with socket.create_connection(("127.0.0.1", port), timeout=120) as connection, connection.makefile("rb") as reader:

        def exchange_pdus(*messages: bytes) -> bytes:
            for message in messages:
                connection.sendall(message)
            return reader.read(struct.unpack(">2xI", reader.read(6))[0])

        exchange_pdus(struct.pack(">BxI", 1, len(request)) + request)
        response = exchange_pdus(encode_data_pdu(command, 3) + encode_data_pdu(first_fragment, 0), scan.other_pdus)
        response_time = time.time()
        if struct.pack("<HHIH", 0, 0x900, 2, 0) not in response:
            raise SystemExit(f"C-STORE did not succeed: {response!r}")
        exchange_pdus(struct.pack(">BxI4x", 5, 4))
    return response_time


def collect_reports(directory: Path, count: int, expected_scores: list[float]) -> dict[str, float]:
    """Returns the arrival time by source instance UID, and removes the reports."""
    deadline = time.monotonic() + 120
    while len(list(directory.iterdir())) < count:
        if time.monotonic() > deadline:
            raise SystemExit(f"fewer than {count} reports arrived within 120 s")
        time.sleep(0.1)
    time.sleep(0.5)
    arrival_times = {}
    for path in directory.iterdir():
        elements = list(pydicom.dcmread(path).iterall())
        scores = [element.value for element in elements if element.keyword == "FloatingPointValue"]
        if scores != expected_scores:
            raise SystemExit(f"the scores {scores} differ from the reference {expected_scores}")
        source = next(element.value for element in elements if element.keyword == "ReferencedSOPInstanceUID")
        arrival_times[source] = path.stat().st_mtime
        path.unlink()
    return arrival_times


def measure_scan(port: int, scan: Scan, reports: Path, scores: list[float], rate: float, count: int) -> np.ndarray:
    """Returns the seconds from each Poisson arrival to its C-STORE response and to its report."""
    scheduled_times = time.time() + np.sort(np.random.default_rng(3).uniform(0, count / rate, count))
    uids = [f"2.25.{time.time_ns() + index:019}" for index in range(count)]
    with ThreadPoolExecutor(32) as pool:
        futures = []
        for scheduled_time, instance_uid in zip(scheduled_times, uids, strict=True):
            time.sleep(max(scheduled_time - time.time(), 0))
            futures.append(pool.submit(store_scan, port, scan, instance_uid))
    response_times = [future.result() for future in futures]
    arrival_times = collect_reports(reports, count, scores)
    return np.asarray(np.array([response_times, [arrival_times[key] for key in uids]]) - scheduled_times)


def read_cpu_time_s(pid: int) -> float:
    """Returns the user and system time of the process and its decoder processes."""
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            fields = (path / "stat").read_text().rpartition(")")[2].split()
            tick_count += int(fields[11]) + int(fields[12]) if str(pid) in (path.name, fields[1]) else 0
    return tick_count / os.sysconf("SC_CLK_TCK")


def run_cases(options: argparse.Namespace, directory: Path, pid: int) -> None:
    status = Program(options.binary).run_command("cluster", "status", "--directory", directory / "cluster", "--json")
    port = next(node["dicom_port"] for node in json.loads(status)["nodes"] if node["role"] == "gateway")
    columns = ["MB", "scans/s", "response p50", "response p99", "report p50", "report p99", "CPU ms"]
    print(f"{'syntax':<20}", *(f"{column:>12}" for column in columns))
    for syntax in options.syntaxes:
        path = write_scan(directory, syntax)
        reference = json.loads(
            Program(options.binary).run_command("reference", directory / "linear.twm", path, "--json")
        )
        case = (port, load_scan(path), directory / "reports", list(reference["scores"].values()))
        rate = options.rate if syntax == "uncompressed" else options.compressed_rate
        count = round(rate * options.duration_s)
        measure_scan(*case, rate=1000, count=options.gateway_cores)  # Starts the decoder processes.
        start_cpu_time_s = read_cpu_time_s(pid)
        percentiles_ms = 1000 * np.percentile(measure_scan(*case, rate, count), [50, 99], axis=1, method="higher")
        cpu_ms = 1000 * (read_cpu_time_s(pid) - start_cpu_time_s) / count
        figures = [path.stat().st_size / 1e6, rate, *percentiles_ms.T.ravel(), cpu_ms]
        print(f"{syntax:<20}", *(f"{figure:>12.1f}" for figure in figures), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--rate", type=float, default=20, help="uncompressed scans per second")
    parser.add_argument("--compressed-rate", type=float, default=2, help="compressed scans per second")
    parser.add_argument("--duration-s", type=float, default=30, help="per syntax")
    parser.add_argument("--gateway-cores", type=int, default=4)
    parser.add_argument("--syntaxes", nargs="+", choices=CONVERTERS, default=list(CONVERTERS))
    options = parser.parse_args()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        pacs_port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        (directory / "reports").mkdir()
        compile_model(options.binary, directory)
        settings = ["dicom.model=linear", f"dicom.reports.address=127.0.0.1:{pacs_port}", "dicom.reports.ae_title=PACS"]
        pacs = subprocess.Popen(["storescp", "--output-directory", directory / "reports", str(pacs_port)])
        try:
            with start_gateway(options.binary, directory, options.gateway_cores, settings) as (_, pid):
                run_cases(options, directory, pid)
        finally:
            pacs.terminate()


if __name__ == "__main__":
    main()
