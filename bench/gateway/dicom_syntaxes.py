"""Times one gateway from the start of a C-STORE to the arrival of its report, on 2500x2500 DICOM in each syntax.

The model is one linear layer on 224x224 pixels and the link is unshaped, so the time bounds what the gateway adds.
Every report is checked against the reference. With --overlays, the model has two layers and heat maps, and the time
ends at the arrival of an overlay with two findings.
Example: scripts/bench gateway/dicom_syntaxes.py --rate 20 --duration-s 30
"""

import argparse
import io
import itertools
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pydicom
from dicom_sockets import PLACEHOLDER_UID, Pacs, Scan, derive_study_uid, load_scan, start_pacs, store_scans
from harness.dicom_peers import parse_content
from harness.json_lines import Json
from harness.processes import list_child_pids, read_cpu_time_s
from harness.programs import DEFAULT_BINARY, Program
from local_gateway import LARGE_SIZE, compile_model, encode_dicom, start_gateway
from PIL import Image
from pydicom import uid

TIMED_PATIENT_ID = "TIMED"
UID_NUMBERS = itertools.count(time.time_ns())
CONVERTERS = {
    "uncompressed": ["dcmconv", "+te"],
    "rle": ["dcmcrle"],
    "jpeg-12-bit": ["dcmcjpeg", "+ee", "+bt", "+un"],
    "jpeg-lossless": ["dcmcjpeg", "+e1"],
    "jpeg-ls": ["dcmcjpls"],
    "jpeg-2000-lossy": [],
    "jpeg-2000-lossless": [],
}


def write_scan(directory: Path, syntax: str, size: int = LARGE_SIZE, patient_id: str = TIMED_PATIENT_ID) -> Path:
    """A smooth 16-bit image with noise of 0.1% of its range. Each patient has another one."""
    generator = np.random.default_rng(0 if patient_id == TIMED_PATIENT_ID else list(patient_id.encode()))
    smooth = Image.fromarray(generator.uniform(8000, 56000, (24, 24)).astype(np.float32)).resize((size, size))
    path = directory / f"{syntax}-{patient_id}.dcm"
    path.write_bytes(encode_dicom(np.clip(generator.normal(np.asarray(smooth), 64), 0, 65535)))
    dataset = pydicom.dcmread(path, force=True)
    dataset.file_meta.TransferSyntaxUID = uid.ExplicitVRLittleEndian
    dataset.SOPInstanceUID, dataset.SeriesInstanceUID = PLACEHOLDER_UID, "2.25.2"
    dataset.StudyInstanceUID, dataset.ViewPosition = derive_study_uid(patient_id), "PA"
    dataset.Modality, dataset.BodyPartExamined, dataset.PatientID = "CR", "CHEST", patient_id
    save_dataset(dataset, path, syntax)
    return path


def save_dataset(dataset: pydicom.Dataset, path: Path, syntax: str) -> None:
    if syntax == "jpeg-2000-lossless":
        dataset.compress(uid.JPEG2000Lossless, generate_instance_uid=False)
    elif syntax == "jpeg-2000-lossy":
        dataset.compress(uid.JPEG2000, j2k_cr=[10], generate_instance_uid=False)
    dataset.save_as(path, enforce_file_format=True)
    if CONVERTERS[syntax]:
        subprocess.run([*CONVERTERS[syntax], path, path], check=True)


def create_uids(count: int) -> list[str]:
    return [f"2.25.{next(UID_NUMBERS):019}" for _ in range(count)]


def describe_pacs(pacs: Pacs) -> list[str]:
    """Returns the gateway's settings."""
    address = f"127.0.0.1:{pacs.server_address[1]}"
    return ["dicom.model=linear", f"dicom.reports.address={address}", "dicom.reports.ae_title=PACS"]


def collect_reports(pacs: Pacs, count: int, expected_scores: Json, has_overlays: bool = False) -> dict[str, float]:
    """Returns the arrival time by source instance UID, and removes the reports."""
    count *= 2 if has_overlays else 1
    deadline = time.monotonic() + 120
    while len(reports := [item for item in pacs.reports if TIMED_PATIENT_ID.encode() in item[1]]) < count:
        if time.monotonic() > deadline:
            raise SystemExit(f"fewer than {count} reports arrived within 120 s")
        time.sleep(0.5)
    pacs.reports.clear()
    arrival_times = {}
    for arrival_time, report in reports:
        dataset = pydicom.dcmread(io.BytesIO(report), force=True)
        if dataset.Modality == "SR" and (scores := parse_content(dataset)["scores"]) != expected_scores:
            raise SystemExit(f"the scores {scores} differ from the reference {expected_scores}")
        source = next(element.value for element in dataset.iterall() if element.keyword == "ReferencedSOPInstanceUID")
        arrival_times[source] = arrival_time
    return arrival_times


def measure_scan(
    port: int, scan: Scan, pacs: Pacs, scores: Json, rate: float, count: int, has_overlays: bool = False
) -> np.ndarray:
    """Returns the seconds from each Poisson arrival to its C-STORE response and to its report."""
    scheduled_times = time.monotonic() + np.sort(np.random.default_rng(3).uniform(0, count / rate, count))
    uids = create_uids(count)
    with ThreadPoolExecutor(32) as pool:
        futures = []
        for scheduled_time, instance_uid in zip(scheduled_times, uids, strict=True):
            time.sleep(max(scheduled_time - time.monotonic(), 0))
            futures.append(pool.submit(store_scans, port, scan, [instance_uid]))
    response_times = [future.result() for future in futures]
    time.sleep(0.5)  # Parsing the reports would delay the PACS's threads.
    arrival_times = collect_reports(pacs, count, scores, has_overlays)
    return np.asarray(np.array([response_times, [arrival_times[key] for key in uids]]) - scheduled_times)


def read_gateway_cpu_time_s(pid: int) -> float:
    """Returns the user and system time of the process and its decoder processes."""
    return sum(map(read_cpu_time_s, [pid, *list_child_pids(pid)]))


def run_cases(options: argparse.Namespace, directory: Path, pacs: Pacs, gateway: Json) -> None:
    port, pid = gateway["dicom_port"], gateway["pid"]
    columns = ["MB", "scans/s", "response p50", "response p99", "report p50", "report p99", "CPU ms"]
    print(f"{'syntax':<20}", *(f"{column:>12}" for column in columns))
    for syntax in options.syntaxes:
        path = write_scan(directory, syntax)
        reference = Program(options.binary).run_json_command("reference", directory / "linear.twm", path)
        case = (port, load_scan(path), pacs, reference["scores"])
        rate = options.rate if syntax == "uncompressed" else options.compressed_rate
        count = round(rate * options.duration_s)
        measure_scan(
            *case, rate=1000, count=options.gateway_cores, has_overlays=options.overlays
        )  # Starts the decoder processes.
        start_cpu_time_s = read_gateway_cpu_time_s(pid)
        percentiles_ms = 1000 * np.percentile(
            measure_scan(*case, rate, count, options.overlays), [50, 99], axis=1, method="higher"
        )
        cpu_ms = 1000 * (read_gateway_cpu_time_s(pid) - start_cpu_time_s) / count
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
    parser.add_argument("--overlays", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name, start_pacs() as pacs:
        directory = Path(directory_name)
        compile_model(options.binary, directory, options.overlays)
        with start_gateway(options.binary, directory, options.gateway_cores, describe_pacs(pacs)) as cluster:
            run_cases(options, directory, pacs, cluster.get_node("gateway0"))


if __name__ == "__main__":
    main()
