"""Measures how long a STAT message takes while something else is slow, with Orthanc's default settings as the PACS.

Prints the median and the maximum time from a scan's submission to its message, which includes its evaluation. The
receiver needs 20 ms for each message. Each case has its own gateways.
Example: scripts/bench gateway/hl7_delay.py --cases large_study unanswered_message
"""

import argparse
import contextlib
import os
import re
import signal
import socketserver
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
from dicom_sockets import derive_study_uid
from harness.cluster import Cluster
from harness.dicom_files import create_image_dataset, encode_dataset
from harness.dicom_peers import Orthanc, reserve_port
from harness.pacs_index import PacsIndex
from harness.polling import wait_until
from harness.postgres import start_postgres
from harness.programs import DEFAULT_BINARY
from hl7_rate import offer_scans
from local_gateway import compile_model, start_gateway

CASES = ["control", "slow_destination", "large_study", "unanswered_message", "gateway_without_pacs"]
OTHER_PATIENT_ID = "OTHER"
PROCESSING_TIME_S, STORE_TIME_S, LARGE_STUDY_IMAGE_COUNT = 0.02, 8, 300


class Receiver(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, ignores_other_patient: bool) -> None:
        super().__init__(("127.0.0.1", 0), MessageHandler)
        self.ignores_other_patient = ignores_other_patient
        self.arrival_times: dict[str, float] = {}  # By Patient ID.


class MessageHandler(socketserver.BaseRequestHandler):
    server: Receiver

    def handle(self) -> None:
        received = b""
        with contextlib.suppress(ConnectionError):
            while data := self.request.recv(65536):
                *frames, received = (received + data).split(b"\x1c\r")
                for frame in frames:
                    assert b"\rTQ1|1||||||||S^" in frame
                    patient_id = re.findall(rb"\rPID\|1\|\|(\w+)", frame)[0].decode()
                    self.server.arrival_times.setdefault(patient_id, time.monotonic())
                    time.sleep(PROCESSING_TIME_S)
                    if not (self.server.ignores_other_patient and patient_id == OTHER_PATIENT_ID):
                        self.request.sendall(b"\x0bMSH|^~\\&|\rMSA|AA|" + frame.split(b"|")[9] + b"\r\x1c\r")


def create_file(patient_id: str, seed: int) -> bytes:
    pixels = np.random.default_rng(seed).integers(0, 256, (32, 32))
    study_uid = derive_study_uid(str(seed) if patient_id != OTHER_PATIENT_ID else "0")
    return encode_dataset(create_image_dataset(pixels, 8, PatientID=patient_id, StudyInstanceUID=study_uid))


def start_slow_destination(stack: contextlib.ExitStack) -> str:
    """Returns its setting."""

    def handle_store(_: object) -> int:
        time.sleep(STORE_TIME_S)
        return 0

    server = PacsIndex().start_server(("127.0.0.1", 0), handle_store)
    stack.callback(server.shutdown)
    return f'dicom.destinations=[{{name="viewer", address="127.0.0.1:{server.server_address[1]}", ae_title="PACS"}}]'


def disconnect_pacs(cluster: Cluster, gateway_name: str, pacs_port: int) -> None:
    cluster.stop_nodes([gateway_name], signal.SIGTERM)
    path = Path(cluster.get_node(gateway_name)["data_directory"]).parent / "node.toml"
    path.write_text(path.read_text().replace(f"127.0.0.1:{pacs_port}", f"127.0.0.1:{reserve_port()}"))
    cluster.restart_node(gateway_name)


def measure_case(options: argparse.Namespace, case: str, directory: Path, stack: contextlib.ExitStack) -> np.ndarray:
    """Returns each scan's delay in seconds."""
    files = [create_file(str(number), number) for number in range(1, options.scan_count + 1)]
    other_count = {"large_study": LARGE_STUDY_IMAGE_COUNT, "unanswered_message": 1}.get(case, 0)
    other_files = [create_file(OTHER_PATIENT_ID, 1000 + index) for index in range(other_count)]
    receiver = stack.enter_context(Receiver(case == "unanswered_message"))
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    stack.callback(receiver.shutdown)
    orthanc = Orthanc(directory)
    stack.enter_context(orthanc.run_process(1, SyncStorageArea=False))
    for contents in files + other_files:
        orthanc.send_request("/instances", contents)
    settings = [f"dicom.reports.address=127.0.0.1:{orthanc.dicom_port}", "dicom.reports.ae_title=ORTHANC"]
    settings += [
        "dicom.model=linear",
        "dicom.reports.outputs=[]",
        f"hl7.address=127.0.0.1:{receiver.server_address[1]}",
    ]
    settings += ["findings.linear.normal.priority=stat", "findings.linear.normal.threshold=-1"]
    if case == "slow_destination":
        settings.append(start_slow_destination(stack))
    gateway_count = 2 if case == "gateway_without_pacs" else 1
    if gateway_count == 2:
        settings.append(f"database_url={stack.enter_context(start_postgres()).url}")
    compile_model(options.binary, directory)
    cluster = stack.enter_context(start_gateway(options.binary, directory, 1, settings, gateway_count=gateway_count))
    if gateway_count == 2:
        disconnect_pacs(cluster, "gateway0", orthanc.dicom_port)
    url = cluster.get_node("gateway0")["http_url"]
    if other_files:
        offer_scans(url, other_files, rate=1000)
        wait_until(lambda: OTHER_PATIENT_ID in receiver.arrival_times, timeout_s=120)
        wait_until(lambda: cluster.get_metric("gateway0", "twinfer_gateway_pending_request_count") == 0, timeout_s=120)
    start_times = offer_scans(url, files, options.rate)
    patient_ids = [str(number) for number in range(1, len(files) + 1)]
    wait_until(lambda: set(patient_ids) <= set(receiver.arrival_times), timeout_s=options.timeout_s)
    delays_s: np.ndarray = np.array([receiver.arrival_times[patient_id] for patient_id in patient_ids]) - start_times
    return delays_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--scan-count", type=int, default=45)
    parser.add_argument("--rate", type=float, default=3, help="scans per second")
    parser.add_argument("--timeout-s", type=float, default=600, help="for the messages, after the last scan")
    options = parser.parse_args()
    services = Path(__file__).parents[2].glob("build/services/*/usr/*bin")
    os.environ["PATH"] = os.pathsep.join([*map(str, services), os.environ["PATH"]])
    for case in options.cases:
        with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
            delays_s = measure_case(options, case, Path(name), stack)
        print(f"{case}: median {np.median(delays_s):.2f} s, maximum {delays_s.max():.2f} s", flush=True)


if __name__ == "__main__":
    main()
