"""Sends scans through gateways and records every exchange, for bench/faults/promise_check.py. Inject faults meanwhile.

`publish` publishes and activates a model; an earlier model file rolls back. `load` sends Poisson arrivals by each of
the gateway's interfaces in turn, and acts as the PACS. Each client retries until it has an outcome, at its
gateway or, with --shared-spool, at the next one. Some scans are resent, raised in priority or corrected, and
copies of some are erased. After the load, each scan is requested and submitted again. `usage` then records the counts.
For a flood, run `twinfer load --history RECORD/flood.jsonl` meanwhile, as a hospital that has no gateway.

Example:
  scripts/bench faults/promise_record.py --record record publish first.twm --cluster fleet/cluster.toml
  scripts/bench faults/promise_record.py --record record load --scans scans --pacs-host 0.0.0.0 --pacs-port 11112 \\
      --gateway https://g0:14000 14002 --ca-certificate fleet/https.crt --token-file fleet/token
"""

import argparse
import contextlib
import hashlib
import io
import json
import ssl
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pydicom
import pynetdicom
from harness.dicom_peers import parse_content, parse_report
from harness.faults.evidence import MODEL_NAME, generate_trace
from harness.json_lines import Json, append_line
from harness.pacs_index import SUCCESS, PacsIndex
from harness.programs import DEFAULT_BINARY, run_program
from harness.promises.evidence import read_lines
from harness.promises.identifiers import get_study_attributes
from harness.promises.scans import DICOM_INTERFACES, ScanSource, encode_thumbnail
from PIL import Image
from promise_client import ScanClient

PUBLISH_ATTEMPT_COUNT = 3
REPORT_POLL_INTERVAL_S = 0.5
REPETITION_THREAD_COUNT = 16
MAX_PACS_ASSOCIATION_COUNT = 256
OUT_OF_RANGE_COMMENT = "The image is outside the range"


def read_findings(container: pydicom.Dataset) -> dict[str, bool]:
    findings: dict[str, bool] = {}
    for item in (each for each in container.ContentSequence if each.ValueType == "CONTAINER"):
        if item.ConceptNameCodeSequence[0].CodeMeaning != "Measurement Group":
            findings |= read_findings(item)
        elif "Result" in (group := parse_content(item)):
            findings[group["Finding"]] = group["Result"] == "Positive"
    return findings


def read_study_attributes(dataset: pydicom.Dataset) -> dict[str, str]:
    return {keyword: str(dataset.get(keyword)) for keyword in get_study_attributes(0)}


def read_overlay(contents: bytes) -> Json:
    dataset = pydicom.dcmread(io.BytesIO(contents))
    return {
        "source_uid": str(dataset.SourceImageSequence[0].ReferencedSOPInstanceUID),
        "study": read_study_attributes(dataset),
        "overlay_uid": str(dataset.SOPInstanceUID),
        "comments": str(dataset.ImageComments),
        "pixel_digest": hashlib.sha256(dataset.PixelData).hexdigest(),
        "thumbnail": encode_thumbnail(Image.fromarray(dataset.pixel_array)),
        "end_time_s": time.time(),
    }


def read_report(contents: bytes) -> Json:
    """Returns one received copy, with a `body` like an HTTP response."""
    dataset, items = parse_report(contents)
    body = {"request_id": items["Request ID"], "model_version": items["Algorithm Version"]}
    body |= {"status": items["Summary of Analyses"].lower(), "scores": items["scores"]}
    body |= {
        "findings": read_findings(dataset),
        "is_out_of_range": items.get("Comment", "").startswith(OUT_OF_RANGE_COMMENT),
    }
    if body["is_out_of_range"] and body["status"] == "failed":  # The report has no scores, but its request succeeded.
        body["status"] = "succeeded"
    body |= {"error": items.get("Comment"), "report_uid": str(dataset.SOPInstanceUID)}
    body["predecessor_uids"] = [
        str(instance.ReferencedSOPInstanceUID)
        for study in dataset.get("PredecessorDocumentsSequence", [])
        for series in study.ReferencedSeriesSequence
        for instance in series.ReferencedSOPSequence
    ]
    study = read_study_attributes(dataset)
    return {"source_uid": str(items["Source of Measurement"]), "study": study, "body": body, "end_time_s": time.time()}


class ImageQueryCounter:
    """Thread-safe. Compares the answered IMAGE queries of each image with the stored documents of each SOP class."""

    def __init__(self, pacs_index: PacsIndex) -> None:
        self.pacs_index = pacs_index
        self.lock = threading.Lock()
        self.query_counts: Counter[str] = Counter()  # By the image's SOP instance UID.
        self.document_counts: Counter[tuple[str, str]] = Counter()  # By that UID and the document's SOP class UID.

    def record_query(self, query: pydicom.Dataset) -> int:
        """Returns the query's final status."""
        if query.QueryRetrieveLevel == "IMAGE" and self.pacs_index.find_matches(query):
            with self.lock:
                self.query_counts[str(query.get("SOPInstanceUID"))] += 1
        return SUCCESS

    def consume_query(self, source_uid: str, sop_class_uid: str) -> bool:
        """Returns whether the image has a query that no earlier document of `sop_class_uid` has consumed."""
        with self.lock:
            has_query = self.document_counts[source_uid, sop_class_uid] < self.query_counts[source_uid]
            self.document_counts[source_uid, sop_class_uid] += has_query
        return has_query


@contextlib.contextmanager
def run_pacs(options: argparse.Namespace) -> Iterator[dict[str, str]]:
    """Records each received report and overlay. Yields the growing map from a patient's name to the request id."""
    request_ids: dict[str, str] = {}
    options.pacs_index = PacsIndex()
    query_counter = ImageQueryCounter(options.pacs_index)
    options.pacs_index.select_query_status = query_counter.record_query

    def handle_store(event: pynetdicom.events.Event) -> int:
        sop_class_uid = str(event.request.AffectedSOPClassUID)
        is_overlay = sop_class_uid == pydicom.uid.SecondaryCaptureImageStorage
        document = (read_overlay if is_overlay else read_report)(event.encoded_dataset())
        document["has_image_query"] = query_counter.consume_query(document["source_uid"], sop_class_uid)
        append_line(options.record / ("overlays.jsonl" if is_overlay else "reports.jsonl"), document)
        if not is_overlay:
            request_ids[document["study"]["PatientName"]] = document["body"]["request_id"]
            time.sleep(options.pacs_delay_s)
        return SUCCESS

    address = (options.pacs_host, options.pacs_port)
    server = options.pacs_index.start_server(address, handle_store, MAX_PACS_ASSOCIATION_COUNT)
    try:
        yield request_ids
    finally:
        server.ae.shutdown()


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
            clients.append(ScanClient(options, source, scan_index, request["hospital"]))
            clients[-1].record_arrival(time_s)
            futures.append(executor.submit(clients[-1].run_request))
    for future in futures:
        future.result()
    return clients


def record_load(options: argparse.Namespace) -> None:
    if not (activations := read_lines(options.record / "activations.jsonl")):
        raise SystemExit(f"{options.record} has no activation; run `publish` first")
    options.pinned_version = activations[0]["version"]
    options.tls_context = ssl.create_default_context(cafile=options.ca_certificate)
    options.token = options.token_file and options.token_file.read_text().split()[-1]
    options.deadline_time_s = time.time() + options.duration_s + options.timeout_s
    options.gateway_indices = list(range(len(options.gateway)))
    with run_pacs(options) as request_ids:
        clients = [client for client in send_arrivals(options, ScanSource(options.scans)) if client.acknowledgement]
        dicom_clients = [client.correction or client for client in clients if client.interface in DICOM_INTERFACES]
        expected_names = {client.get_patient_name() for client in dicom_clients}
        while not expected_names <= request_ids.keys() and time.time() < options.deadline_time_s:
            time.sleep(REPORT_POLL_INTERVAL_S)
        time.sleep(options.report_wait_s)
        # A repeated submission would hide the loss of a scan, so each outcome must precede this time.
        append_line(options.record / "repetition.jsonl", {"start_time_s": time.time()})
        options.deadline_time_s += options.repetition_timeout_s
        options.gateway_indices = [index for index in options.gateway_indices if index not in options.lost_gateway]
        with ThreadPoolExecutor(REPETITION_THREAD_COUNT) as executor:
            list(executor.map(lambda client: client.repeat_request(request_ids), clients))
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


def record_usage(options: argparse.Namespace) -> None:
    output = run_program(options.binary, "usage", "--cluster", options.cluster, "--json")
    (options.record / "usage.json").write_text(output)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--record", type=Path, required=True, help="the output directory")
    commands = parser.add_subparsers(required=True)
    publish = commands.add_parser("publish")
    publish.set_defaults(run_command=record_activation)
    publish.add_argument(
        "model",
        type=Path,
        help=f"compiled with --name {MODEL_NAME}, --thresholds and --heat-maps; the first with --input-range 0,1",
    )
    usage = commands.add_parser("usage")
    usage.set_defaults(run_command=record_usage)
    for command in (publish, usage):
        command.add_argument("--cluster", type=Path, required=True)
        command.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    load = commands.add_parser("load", description="The gateways' spools must hold no scan of an earlier run.")
    load.set_defaults(run_command=record_load)
    load.add_argument("--gateway", nargs=2, action="append", required=True, metavar=("URL", "DICOM_PORT"))
    load.add_argument("--scans", type=Path, required=True, help="a directory of PNG files of the model's input size")
    load.add_argument("--pacs-port", type=int, required=True, help="the port in the gateways' dicom.reports.address")
    load.add_argument("--pacs-host", default="127.0.0.1", help="the address on which the PACS listens")
    load.add_argument("--pacs-delay-s", type=float, default=0, help="keeps reports in delivery when a fault strikes")
    load.add_argument("--shared-spool", action="store_true", help="the gateways have one database_url")
    load.add_argument(
        "--lost-gateway", type=int, action="append", default=[], help="an index that the repetition omits"
    )
    load.add_argument("--ca-certificate", type=Path)
    load.add_argument("--token-file", type=Path, help="its client must be in http.administrators")
    load.add_argument("--rate", type=float, default=20, help="scans per second; gateway i has the weight 1 / (i + 1)")
    load.add_argument("--duration-s", type=float, default=300)
    load.add_argument("--stop-file", type=Path, help="its creation ends the arrivals before --duration-s")
    load.add_argument("--timeout-s", type=float, default=120, help="for all outcomes and reports, after --duration-s")
    load.add_argument("--repetition-timeout-s", type=float, default=120, help="extends --timeout-s for the repetition")
    load.add_argument("--report-wait-s", type=float, default=5, help="for late reports, around the repetition")
    load.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    options.record.mkdir(parents=True, exist_ok=True)
    options.run_command(options)


if __name__ == "__main__":
    main()
