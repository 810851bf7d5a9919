"""Offers scans at a fixed rate to a gateway whose only destination is an HL7 receiver, with Orthanc as the PACS.

Orthanc answers one query at a time, so --mock-pacs shows the gateway's own limit.

Prints the number of accepted scans without a message in each third of the run, and the time from a scan's turn to its
message. The images have 32x32 pixels and the model is linear, so the queries and the spool dominate.
Example: scripts/bench gateway/hl7_rate.py --rate 200 --connections 4
"""

import argparse
import contextlib
import os
import re
import socketserver
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from dicom_sockets import derive_study_uid, start_pacs
from harness.dicom_files import create_image_dataset, encode_dataset
from harness.dicom_peers import Orthanc
from harness.loopback import DIRECT_OPENER
from harness.polling import wait_until
from harness.processes import read_cpu_time_s
from harness.programs import DEFAULT_BINARY
from local_gateway import compile_model, format_stage_times, read_stage_totals, start_gateway

ARRIVAL_TIMES: dict[str, float] = {}  # By Patient ID.


class MllpHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        received = b""
        while data := self.request.recv(65536):
            *frames, received = (received + data).split(b"\x1c\r")
            for frame in frames:
                control_id, (patient_id,) = frame.split(b"|")[9], re.findall(rb"\rPID\|1\|\|(\d+)", frame)
                ARRIVAL_TIMES[patient_id.decode()] = time.monotonic()
                self.request.sendall(b"\x0bMSH|^~\\&|\rMSA|AA|" + control_id + b"\r\x1c\r")


def offer_scans(url: str, files: list[bytes], rate: float) -> np.ndarray:
    """Returns the time of each scan's turn."""

    def store_scan(contents: bytes) -> None:
        request = urllib.request.Request(f"{url}/dicomweb/studies", contents, {"Content-Type": "application/dicom"})
        DIRECT_OPENER.open(request, timeout=120).read()

    times = time.monotonic() + np.arange(len(files)) / rate
    with ThreadPoolExecutor(16) as pool:
        futures = []
        for scheduled_time, contents in zip(times, files, strict=True):
            time.sleep(max(scheduled_time - time.monotonic(), 0))
            futures.append(pool.submit(store_scan, contents))
    for future in futures:
        future.result()
    return times


def print_figures(start_times: np.ndarray, cpu_time_s: float) -> None:
    arrival_times = np.array([ARRIVAL_TIMES[str(index)] for index in range(len(start_times))])
    queue_lengths = np.arange(len(start_times)) - np.searchsorted(np.sort(arrival_times), start_times)
    print("mean queue by third:", *(f"{part.mean():.0f}" for part in np.array_split(queue_lengths, 3)))
    print(f"messages/s: {len(start_times) / (arrival_times.max() - start_times[0]):.1f}")
    print("p50 and p99 in s:", *np.percentile(arrival_times - start_times, [50, 99]).round(3))
    print(f"gateway CPU ms per scan: {1000 * cpu_time_s / len(start_times):.2f}")


@contextlib.contextmanager
def start_source_pacs(options: argparse.Namespace, directory: Path, files: list[bytes]) -> Iterator[int]:
    """Yields the DICOM port of a PACS that has `files`."""
    if options.mock_pacs:
        with start_pacs() as pacs:
            yield pacs.server_address[1]
        return
    services = Path(__file__).parents[2].glob("build/services/*/usr/*bin")
    os.environ["PATH"] = os.pathsep.join([*map(str, services), os.environ["PATH"]])
    orthanc = Orthanc(directory)
    with orthanc.run_process(1, SyncStorageArea=False, DicomThreadsCount=options.connections + 2):
        for contents in files:
            orthanc.send_request("/instances", contents)
        yield orthanc.dicom_port


def create_file(index: int) -> bytes:
    pixels = np.random.default_rng(index).integers(0, 256, (32, 32))
    dataset = create_image_dataset(pixels, 8, PatientID=str(index), StudyInstanceUID=derive_study_uid(str(index)))
    return encode_dataset(dataset)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--rate", type=float, default=200, help="scans per second")
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--connections", type=int, default=4, help="hl7.max_connection_count")
    parser.add_argument("--gateway-cores", type=int, default=4)
    parser.add_argument("--mock-pacs", action="store_true", help="instead of Orthanc")
    options = parser.parse_args()
    files = [create_file(index) for index in range(round(options.rate * options.duration_s))]
    with (
        tempfile.TemporaryDirectory() as name,
        socketserver.ThreadingTCPServer(("127.0.0.1", 0), MllpHandler) as server,
        start_source_pacs(options, Path(name), files) as pacs_port,
    ):
        threading.Thread(target=server.serve_forever, daemon=True).start()
        compile_model(options.binary, directory := Path(name))
        settings = [f"dicom.reports.address=127.0.0.1:{pacs_port}", "dicom.reports.ae_title=ORTHANC"]
        settings += [
            "dicom.model=linear",
            "dicom.reports.outputs=[]",
            f"hl7.address=127.0.0.1:{server.server_address[1]}",
            f"hl7.max_connection_count={options.connections}",
        ]
        with start_gateway(options.binary, directory, options.gateway_cores, settings) as cluster:
            gateway = cluster.get_node("gateway0")
            start_cpu_time_s = read_cpu_time_s(gateway["pid"])
            start_times = offer_scans(gateway["http_url"], files, options.rate)
            wait_until(lambda: len(ARRIVAL_TIMES) == len(files), timeout_s=600)
            print_figures(start_times, read_cpu_time_s(gateway["pid"]) - start_cpu_time_s)
            print("accepted,", format_stage_times(read_stage_totals([gateway])))
        server.shutdown()


if __name__ == "__main__":
    main()
