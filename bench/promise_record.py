#!/usr/bin/env python3
"""Sends scans through gateways and records every exchange, for bench/promise_check.py. Inject faults meanwhile.

`publish` publishes and activates a model; an earlier model file rolls back. `load` sends Poisson arrivals by
synchronous HTTP, asynchronous HTTP and C-STORE in turn, and acts as the PACS. Each client retries at its gateway until
it has an outcome. After the load, each scan is requested and submitted again.

Example:
  bench/promise_record.py --record record publish first.twm --cluster fleet/cluster.toml
  bench/promise_record.py --record record load --scans scans --pacs-port 11112 --gateway https://g0:14000 14002 \\
      --ca-certificate fleet/https.crt --token-file fleet/token
"""

import argparse
import contextlib
import http.client
import json
import random
import re
import ssl
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(REPOSITORY / "tests"), str(REPOSITORY / "tests/faults")]

from dicom_peers import parse_report, run_dcmtk, run_server  # type: ignore[import-not-found]  # noqa: E402
from evidence import MODEL_NAME, generate_trace  # noqa: E402
from fault_cluster import Json, run_program  # noqa: E402
from promise_evidence import RETRY_STATUSES, is_acknowledgement  # noqa: E402
from promise_scans import INTERFACES, TEXT_PREFIX, ScanSource, get_instance_uid, get_interface, get_study_attributes  # noqa: E402

RETRY_DELAY_S = 1
POLL_WAIT_S = 10
# A gateway that loses power closes no connection. A synchronous request waits up to 50 s.
SYNCHRONOUS_TIMEOUT_S = 55
EXCHANGE_TIMEOUT_S = 15
# One scan in this many is also submitted twice in a row, and later with other contents under its idempotency key.
DUPLICATE_INTERVAL = 10
REPORT_WRITE_DURATION_S = 0.5

APPEND_LOCK = threading.Lock()


def append_line(path: Path, line: Json) -> None:
    with APPEND_LOCK, path.open("a") as file:
        file.write(json.dumps(line) + "\n")


class ScanClient:
    """The exchanges of one scan with one gateway."""

    def __init__(self, options: argparse.Namespace, source: ScanSource, scan_index: int, gateway_index: int) -> None:
        self.options, self.source, self.scan_index = options, source, scan_index
        self.interface = get_interface(scan_index)
        url, self.dicom_port = options.gateway[gateway_index]
        self.url = urlsplit(url)
        self.acknowledgement: Json | None = None

    def send_http(self, path: str, body: bytes | None = None) -> Json:
        headers = {"Idempotency-Key": f"{TEXT_PREFIX}{self.scan_index}"} if body else {}
        if self.options.token_file:
            headers["Authorization"] = "Bearer " + self.options.token_file.read_text().strip()
        timeout_s = SYNCHRONOUS_TIMEOUT_S if path.endswith("/infer") else EXCHANGE_TIMEOUT_S
        connection = (
            http.client.HTTPSConnection(self.url.netloc, timeout=timeout_s, context=self.options.tls_context)
            if self.url.scheme == "https"
            else http.client.HTTPConnection(self.url.netloc, timeout=timeout_s)
        )
        try:
            with contextlib.closing(connection):
                connection.request("POST" if body else "GET", path, body, headers)
                response = connection.getresponse()
                is_replayed = response.getheader("Idempotent-Replayed") == "true"
                return {"status": response.status, "body": json.load(response), "is_replayed": is_replayed}
        except (OSError, http.client.HTTPException) as error:
            return {"status": None, "error": repr(error)}

    def send_c_store(self, contents: bytes) -> Json:
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(contents)
            command: list[object] = ["storescu", "--debug", "--required", "--call", "TWINFER"]
            for flag in ("--timeout", "--acse-timeout", "--dimse-timeout", "--socket-timeout"):
                command += [flag, EXCHANGE_TIMEOUT_S]
            _, output = run_dcmtk(*command, self.url.hostname, self.dicom_port, file.name)
        if match := re.search(r"DIMSE Status *: 0x(\w{4})", output):
            return {"status": match[1].upper()}
        return {"status": None, "error": " ".join(re.findall(r"^[EF]: (.*)", output, re.MULTILINE))}

    def send_scan(self, scan_index: int) -> Json:
        contents = self.source.encode_scan(scan_index)
        if self.interface == "dicom":
            return self.send_c_store(contents)
        endpoint = "infer" if self.interface == "synchronous" else "requests"
        return self.send_http(f"/v1/models/{MODEL_NAME}/{endpoint}", contents)

    def repeat_exchange(self, operation: str, send_request: Callable[[], Json]) -> Json:
        """Records each attempt, and returns the last. A poll is also repeated while its request is pending."""
        deadline_s = time.time() + self.options.timeout_s
        while True:
            exchange = {"scan_index": self.scan_index, "operation": operation, "start_time_s": time.time(), "body": {}}
            response: Json = exchange | send_request() | {"end_time_s": time.time()}
            append_line(self.options.record / "exchanges.jsonl", response)
            must_retry = response["status"] in RETRY_STATUSES
            must_poll = operation == "poll" and response["body"].get("status") == "pending"
            if not (must_retry or must_poll) or time.time() > deadline_s:
                return response
            if must_retry:
                time.sleep(RETRY_DELAY_S * random.uniform(0.5, 1.5))

    def submit_scan(self) -> Json:
        return self.repeat_exchange("submit", lambda: self.send_scan(self.scan_index))

    def poll_request(self, acknowledgement: Json) -> None:
        path = f"/v1/requests/{acknowledgement['body']['request_id']}?wait_s={POLL_WAIT_S}"
        self.repeat_exchange("poll", lambda: self.send_http(path))

    def run_request(self) -> None:
        if not is_acknowledgement(response := self.submit_scan()):
            return
        self.acknowledgement = response
        if self.scan_index % DUPLICATE_INTERVAL == 0:
            self.submit_scan()
        if response["body"].get("status") == "pending":
            self.poll_request(response)

    def repeat_request(self) -> None:
        if self.acknowledgement is None:
            return
        if self.interface != "dicom":
            self.poll_request(self.acknowledgement)
            if self.scan_index % DUPLICATE_INTERVAL == 0:
                self.repeat_exchange("conflict", lambda: self.send_scan(self.scan_index + len(INTERFACES)))
        self.submit_scan()


def read_reports(directory: Path) -> list[Json]:
    """Returns each received copy, with a `body` like an HTTP response. Skips files that may be incomplete."""
    reports = []
    for time_s, path in sorted((path.stat().st_mtime, path) for path in directory.iterdir()):
        if time.time() < time_s + REPORT_WRITE_DURATION_S:
            continue
        dataset, items = parse_report(path.read_bytes())
        body = {"request_id": items["Request ID"], "model_version": items["Algorithm Version"]}
        body |= {"status": items["Summary of Analyses"].lower(), "scores": items["scores"]}
        body |= {"error": items.get("Comment"), "report_uid": str(dataset.SOPInstanceUID)}
        study = {keyword: str(dataset.get(keyword)) for keyword in get_study_attributes(0)}
        source_uid = str(items["Source of Measurement"])
        reports.append({"source_uid": source_uid, "study": study, "body": body, "end_time_s": time_s})
    return reports


def wait_for_reports(directory: Path, clients: list[ScanClient], timeout_s: float) -> None:
    uids = {get_instance_uid(each.scan_index) for each in clients if each.interface == "dicom" and each.acknowledgement}
    deadline_s = time.time() + timeout_s
    while uids - {report["source_uid"] for report in read_reports(directory)} and time.time() < deadline_s:
        time.sleep(RETRY_DELAY_S)


@contextlib.contextmanager
def run_pacs(port: int, record_directory: Path) -> Iterator[Path]:
    """Yields the directory that receives the reports, and then adds them to the record."""
    with tempfile.TemporaryDirectory() as directory:
        command = ["storescp", "--fork", "--unique-filenames", "--output-directory", directory, port]
        with run_server(command, port, record_directory / "storescp.txt"):
            yield Path(directory)
        time.sleep(REPORT_WRITE_DURATION_S)
        lines = [json.dumps(report) + "\n" for report in read_reports(Path(directory))]
        (record_directory / "reports.jsonl").write_text("".join(lines))


def record_load(options: argparse.Namespace) -> None:
    options.tls_context = ssl.create_default_context(cafile=options.ca_certificate)
    source = ScanSource(options.scans)
    trace = generate_trace(options.rate, options.duration_s, options.seed, hospitals=range(len(options.gateway)))
    clients = [ScanClient(options, source, index, request["hospital"]) for index, request in enumerate(trace)]
    with run_pacs(options.pacs_port, options.record) as report_directory:
        with ThreadPoolExecutor(len(clients)) as executor:
            futures, start_time_s = [], time.time()
            for client, request in zip(clients, trace, strict=True):
                time_s = start_time_s + request["time_s"]
                time.sleep(max(0, time_s - time.time()))
                arrival = {"scan_index": client.scan_index, "time_s": time_s, "gateway_index": request["hospital"]}
                append_line(options.record / "arrivals.jsonl", arrival)
                futures.append(executor.submit(client.run_request))
            for future in futures:
                future.result()
        wait_for_reports(report_directory, clients, options.timeout_s)
        # A repeated submission would hide the loss of a scan, so each outcome must precede this time.
        (options.record / "repetition.json").write_text(json.dumps({"start_time_s": time.time()}))
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(ScanClient.repeat_request, clients))
        time.sleep(options.report_wait_s)


def record_activation(options: argparse.Namespace) -> None:
    activation = {"model_file": options.model.name, "start_time_s": time.time()}
    arguments = [options.model, "--cluster", options.cluster, "--activate", "--json"]
    version = json.loads(run_program(options.binary, "model", "publish", *arguments))["model_version"]
    append_line(options.record / "activations.jsonl", activation | {"version": version, "end_time_s": time.time()})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--record", type=Path, required=True, help="the output directory")
    commands = parser.add_subparsers(required=True)
    publish = commands.add_parser("publish")
    publish.set_defaults(run_command=record_activation)
    publish.add_argument("model", type=Path, help=f"compiled with --name {MODEL_NAME}")
    publish.add_argument("--cluster", type=Path, required=True)
    publish.add_argument("--binary", type=Path, default=REPOSITORY / "build/release/bin/twinfer")
    load = commands.add_parser("load", description="The gateways' spools must hold no scan of an earlier run.")
    load.set_defaults(run_command=record_load)
    load.add_argument("--gateway", nargs=2, action="append", required=True, metavar=("URL", "DICOM_PORT"))
    load.add_argument("--scans", type=Path, required=True, help="a directory of PNG files")
    load.add_argument("--pacs-port", type=int, required=True, help="the port in the gateways' dicom.reports.address")
    load.add_argument("--ca-certificate", type=Path)
    load.add_argument("--token-file", type=Path)
    load.add_argument("--rate", type=float, default=20, help="scans per second; gateway i has the weight 1 / (i + 1)")
    load.add_argument("--duration-s", type=float, default=300)
    load.add_argument("--timeout-s", type=float, default=120, help="for an acknowledgement, an outcome or the reports")
    load.add_argument("--report-wait-s", type=float, default=5, help="for reports of the repeated submissions")
    load.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    options.record.mkdir(parents=True, exist_ok=True)
    options.run_command(options)


if __name__ == "__main__":
    main()
