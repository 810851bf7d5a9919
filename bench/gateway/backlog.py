"""Times live 2500x2500 scans on one gateway, alone and then while refused reports and backfill scans wait.

The model is one linear layer and the link is unshaped, so each time bounds what the gateway adds. The pair works on the
backfill, and an archive replaces each scan that ends. Every live result is checked against the reference.
Example: scripts/bench gateway/backlog.py --spool postgresql
"""

import argparse
import contextlib
import os
import signal
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from dicom_sockets import REFUSED_PATIENT_ID, Scan, load_scan, start_pacs, store_scans
from dicom_syntaxes import create_uids, describe_pacs, measure_scan, read_gateway_cpu_time_s, write_scan
from harness.cluster import Cluster
from harness.postgres import start_postgres
from harness.programs import DEFAULT_BINARY, Program
from http_interfaces import Case, measure_case
from local_gateway import INPUT_SIZE, compile_model, start_gateway

ARCHIVE_TITLE = "ARCHIVE"
SENDER_COUNT = 8
BATCH_SCAN_COUNT = 25


def send_scans(port: int, scan: Scan, scan_count: int) -> None:
    uids = create_uids(scan_count)
    batches = [uids[index : index + BATCH_SCAN_COUNT] for index in range(0, scan_count, BATCH_SCAN_COUNT)]
    with ThreadPoolExecutor(SENDER_COUNT) as pool:
        list(pool.map(lambda batch: store_scans(port, scan, batch, ARCHIVE_TITLE), batches))


def count_pending_requests(cluster: Cluster) -> int:
    return int(cluster.read_metrics("gateway0")["gateway_pending_request_count"])


@contextlib.contextmanager
def keep_backlog(options: argparse.Namespace, directory: Path, cluster: Cluster) -> Iterator[list[int]]:
    """Yields the list to which samples of the number of pending requests are appended."""
    port = cluster.get_node("gateway0")["dicom_port"]
    refused_scan = load_scan(write_scan(directory, "uncompressed", INPUT_SIZE, REFUSED_PATIENT_ID))
    with ThreadPoolExecutor(SENDER_COUNT) as pool:  # As live scans, so that their reports compete with the timed ones.
        list(pool.map(lambda uid: store_scans(port, refused_scan, [uid]), create_uids(options.refused_count)))
    while count_pending_requests(cluster) > 0:
        time.sleep(0.2)
    scan = load_scan(write_scan(directory, "uncompressed", INPUT_SIZE, "ARCHIVED"))
    target_count = options.backfill_count * 11 // 10
    cluster.send_signal(["pair0-party1"], signal.SIGSTOP)
    try:
        send_scans(port, scan, target_count)
    finally:
        cluster.send_signal(["pair0-party1"], signal.SIGCONT)
    pending_counts: list[int] = []
    is_stopping = threading.Event()

    def replace_ended_scans() -> None:
        while not is_stopping.wait(0.1):
            pending_counts.append(count_pending_requests(cluster))
            send_scans(port, scan, min(target_count - pending_counts[-1], 2 * SENDER_COUNT * BATCH_SCAN_COUNT))

    with ThreadPoolExecutor(1) as pool:
        archive = pool.submit(replace_ended_scans)
        try:
            while not archive.done() and min(pending_counts, default=target_count) > target_count - BATCH_SCAN_COUNT:
                time.sleep(0.2)  # The pair is reconnecting.
            time.sleep(2)
            yield pending_counts
        finally:
            is_stopping.set()
        archive.result()


def run_benchmark(options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> None:
    compile_model(options.binary, directory)
    pacs = stack.enter_context(start_pacs())
    settings = [*describe_pacs(pacs), f'dicom.backfill_ae_titles=["{ARCHIVE_TITLE}"]']
    if options.spool == "postgresql":
        settings.append(f"database_url={stack.enter_context(start_postgres(has_standby=True)).create_database()}")
    cluster = stack.enter_context(
        start_gateway(options.binary, directory, options.gateway_cores, settings, options.pair_rate)
    )
    gateway = cluster.get_node("gateway0")
    address, pid = gateway["http_url"].removeprefix("http://"), gateway["pid"]
    os.sched_setaffinity(0, os.sched_getaffinity(0) - os.sched_getaffinity(pid))
    path = write_scan(directory, "uncompressed")
    reference = Program(options.binary).run_json_command("reference", directory / "linear.twm", path)
    scan, upload = load_scan(path), Case("upload", "/v1/models/linear/infer", path.read_bytes(), path)
    scan_count = round(options.rate * options.duration_s)

    def time_stores() -> list[float]:
        scores = reference["scores"]
        return list(measure_scan(gateway["dicom_port"], scan, pacs, scores, options.rate, scan_count)[1])

    def time_uploads() -> list[float]:
        return measure_case(address, upload, reference["logits"], options.rate, options.duration_s)

    def print_rows(load: str) -> None:
        for name, time_scans in {"C-STORE to report": time_stores, "upload to result": time_uploads}.items():
            start_time, start_cpu_time_s = time.monotonic(), read_gateway_cpu_time_s(pid)
            start_count = cluster.read_metrics("gateway0")["gateway_ended_requests_total"]
            latencies_ms = 1000 * np.percentile(time_scans(), [50, 99, 100], method="higher")
            other_count = cluster.read_metrics("gateway0")["gateway_ended_requests_total"] - start_count - scan_count
            rates = np.array([other_count, read_gateway_cpu_time_s(pid) - start_cpu_time_s]) / (
                time.monotonic() - start_time
            )
            print(f"{load:<8} {name:<18}", *(f"{figure:>10.1f}" for figure in [*latencies_ms, *rates]), flush=True)

    print(f"{options.spool:<27}", *(f"{name:>10}" for name in ["p50 ms", "p99 ms", "max ms", "backfill/s", "cores"]))
    if not options.backlog_only:
        print_rows("alone")
    with keep_backlog(options, directory, cluster) as pending_counts:
        print_rows("backlog")
    refused_count = cluster.read_metrics("gateway0")["gateway_refused_report_count"]
    print(f"{refused_count:.0f} refused reports, and at least {min(pending_counts)} pending scans")
    if refused_count < options.refused_count or min(pending_counts) < options.backfill_count:
        raise SystemExit("the backlog was below --refused-count or --backfill-count")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument(
        "--spool", choices=["sqlite", "postgresql"], default="sqlite", help="postgresql has a synchronous standby"
    )
    parser.add_argument("--rate", type=float, default=20, help="live scans per second")
    parser.add_argument("--pair-rate", type=float, default=100, help="the pair's capacity in scans/s; 0: unlimited")
    parser.add_argument("--duration-s", type=float, default=30, help="per row")
    parser.add_argument("--gateway-cores", type=int, default=8)
    parser.add_argument("--refused-count", type=int, default=1000)
    parser.add_argument("--backfill-count", type=int, default=10_000)
    parser.add_argument("--backlog-only", action="store_true", help="omit the rows without a backlog")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name, contextlib.ExitStack() as stack:
        run_benchmark(options, Path(directory_name), stack)


if __name__ == "__main__":
    main()
