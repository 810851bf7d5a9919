#!/usr/bin/env python3
"""Sends scans through gateways and records every exchange, for bench/promise_check.py. Inject faults meanwhile.

`publish` publishes and activates a model; an earlier model file rolls back. `load` sends Poisson arrivals by each of
the gateway's interfaces in turn, and acts as the PACS. Each client retries at its gateway until it has an outcome.
After the load, each scan is requested and submitted again.

Example:
  bench/promise_record.py --record record publish first.twm --cluster fleet/cluster.toml
  bench/promise_record.py --record record load --scans scans --pacs-port 11112 --gateway https://g0:14000 14002 \\
      --ca-certificate fleet/https.crt --token-file fleet/token
"""

import argparse
import contextlib
import json
import ssl
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(REPOSITORY / "tests"), str(REPOSITORY / "tests/faults")]

from dicom_peers import parse_report, run_server  # type: ignore[import-not-found]  # noqa: E402
from evidence import MODEL_NAME, generate_trace  # noqa: E402
from fault_cluster import Json, run_program  # noqa: E402
from promise_client import ScanClient  # noqa: E402
from promise_evidence import read_lines  # noqa: E402
from promise_identifiers import get_instance_uid, get_study_attributes  # noqa: E402
from promise_node import append_line  # noqa: E402
from promise_scans import DICOM_INTERFACES, ScanSource  # noqa: E402

PUBLISH_ATTEMPT_COUNT = 3
REPORT_POLL_INTERVAL_S = 0.5
REPETITION_THREAD_COUNT = 16


def read_report(path: Path) -> Json:
    """Returns one received copy, with a `body` like an HTTP response."""
    dataset, items = parse_report(path.read_bytes())
    body = {"request_id": items["Request ID"], "model_version": items["Algorithm Version"]}
    body |= {"status": items["Summary of Analyses"].lower(), "scores": items["scores"]}
    body |= {"error": items.get("Comment"), "report_uid": str(dataset.SOPInstanceUID)}
    study = {keyword: str(dataset.get(keyword)) for keyword in get_study_attributes(0)}
    source_uid = str(items["Source of Measurement"])
    return {"source_uid": source_uid, "study": study, "body": body, "end_time_s": path.stat().st_mtime}


@contextlib.contextmanager
def run_pacs(port: int, record_directory: Path) -> Iterator[set[str]]:
    """Adds each received report to the record. Yields the growing set of the instance UIDs that have a report."""
    source_uids: set[str] = set()
    stop_event = threading.Event()

    def record_reports() -> None:
        is_stopped = False
        while not is_stopped:
            is_stopped = stop_event.wait(REPORT_POLL_INTERVAL_S)
            for path in list(Path(directory).glob("*.complete")):
                append_line(record_directory / "reports.jsonl", report := read_report(path))
                source_uids.add(report["source_uid"])
                path.unlink()

    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as executor:
        command = ["storescp", "--fork", "--unique-filenames", "--output-directory", directory]
        command += ["--exec-sync", "--exec-on-reception", "mv #p/#f #p/#f.complete", str(port)]
        future = executor.submit(record_reports)
        try:
            with run_server(command, port, record_directory / "storescp.txt"):
                yield source_uids
        finally:
            stop_event.set()
        future.result()


def send_arrivals(options: argparse.Namespace, source: ScanSource) -> list[ScanClient]:
    """Returns once each client has its outcome or has reached the deadline."""
    trace = generate_trace(options.rate, options.duration_s, options.seed, hospitals=range(len(options.gateway)))
    clients, futures, start_time_s = [], [], time.time()
    with ThreadPoolExecutor(len(trace)) as executor:
        for scan_index, request in enumerate(trace):
            time_s = start_time_s + request["time_s"]
            time.sleep(max(0, time_s - time.time()))
            if options.stop_file and options.stop_file.exists() and options.stop_file.stat().st_mtime < time_s:
                break
            arrival = {"scan_index": scan_index, "time_s": time_s, "gateway_index": request["hospital"]}
            append_line(options.record / "arrivals.jsonl", arrival)
            clients.append(ScanClient(options, source, scan_index, request["hospital"]))
            futures.append(executor.submit(clients[-1].run_request))
    for future in futures:
        future.result()
    return clients


def record_load(options: argparse.Namespace) -> None:
    if not (activations := read_lines(options.record / "activations.jsonl")):
        raise SystemExit(f"{options.record} has no activation; run `publish` first")
    options.pinned_version = activations[0]["version"]
    options.tls_context = ssl.create_default_context(cafile=options.ca_certificate)
    options.token = options.token_file and options.token_file.read_text().strip()
    options.deadline_time_s = time.time() + options.duration_s + options.timeout_s
    with run_pacs(options.pacs_port, options.record) as reported_uids:
        clients = [client for client in send_arrivals(options, ScanSource(options.scans)) if client.acknowledgement]
        expected_uids = {get_instance_uid(each.scan_index) for each in clients if each.interface in DICOM_INTERFACES}
        while not expected_uids <= reported_uids and time.time() < options.deadline_time_s:
            time.sleep(REPORT_POLL_INTERVAL_S)
        # A repeated submission would hide the loss of a scan, so each outcome must precede this time.
        append_line(options.record / "repetition.jsonl", {"start_time_s": time.time()})
        options.deadline_time_s += options.repetition_timeout_s
        with ThreadPoolExecutor(REPETITION_THREAD_COUNT) as executor:
            list(executor.map(ScanClient.repeat_request, clients))
        time.sleep(options.report_wait_s)


def record_activation(options: argparse.Namespace) -> None:
    """An unconfirmed publish may have reached some servers, so `start_time_s` is that of the first attempt."""
    activation: Json = {"model_file": options.model.name, "start_time_s": time.time(), "errors": []}
    command = [options.binary, "model", "publish", options.model, "--cluster", options.cluster, "--activate", "--json"]
    for _ in range(PUBLISH_ATTEMPT_COUNT):
        try:
            activation["version"] = json.loads(run_program(*command))["model_version"]
        except RuntimeError as error:
            activation["errors"].append(str(error))
        else:
            append_line(options.record / "activations.jsonl", activation | {"end_time_s": time.time()})
            return
    raise SystemExit("\n".join(activation["errors"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--record", type=Path, required=True, help="the output directory")
    commands = parser.add_subparsers(required=True)
    publish = commands.add_parser("publish")
    publish.set_defaults(run_command=record_activation)
    publish.add_argument(
        "model", type=Path, help=f"compiled with --name {MODEL_NAME}; the first with --input-range 0,1"
    )
    publish.add_argument("--cluster", type=Path, required=True)
    publish.add_argument("--binary", type=Path, default=REPOSITORY / "build/release/bin/twinfer")
    load = commands.add_parser("load", description="The gateways' spools must hold no scan of an earlier run.")
    load.set_defaults(run_command=record_load)
    load.add_argument("--gateway", nargs=2, action="append", required=True, metavar=("URL", "DICOM_PORT"))
    load.add_argument("--scans", type=Path, required=True, help="a directory of PNG files of the model's input size")
    load.add_argument("--pacs-port", type=int, required=True, help="the port in the gateways' dicom.reports.address")
    load.add_argument("--ca-certificate", type=Path)
    load.add_argument("--token-file", type=Path)
    load.add_argument("--rate", type=float, default=20, help="scans per second; gateway i has the weight 1 / (i + 1)")
    load.add_argument("--duration-s", type=float, default=300)
    load.add_argument("--stop-file", type=Path, help="its creation ends the arrivals before --duration-s")
    load.add_argument("--timeout-s", type=float, default=120, help="for all outcomes and reports, after --duration-s")
    load.add_argument("--repetition-timeout-s", type=float, default=120, help="extends --timeout-s for the repetition")
    load.add_argument("--report-wait-s", type=float, default=5, help="for reports of the repeated submissions")
    load.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    options.record.mkdir(parents=True, exist_ok=True)
    options.run_command(options)


if __name__ == "__main__":
    main()
