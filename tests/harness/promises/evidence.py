"""Reads the outputs of promise_record.py and promise_node.py in bench/faults/, and computes the expected results."""

import contextlib
import dataclasses
import json
import math
import sqlite3
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from harness.json_lines import Json, parse_json_lines
from harness.programs import run_program
from harness.promises.identifiers import CORRECTION_OFFSET, get_instance_uid, get_study_attributes
from harness.promises.scans import ScanSource

# An exchange has an HTTP status, a DIMSE status in hexadecimal, or None if there was no response.
ACKNOWLEDGEMENT_STATUSES = (200, 202, 502, "0000")
RETRY_STATUSES = (None, 503, 507, "A700")


def is_acknowledgement(exchange: Json) -> bool:
    return exchange.get("operation") == "submit" and exchange["status"] in ACKNOWLEDGEMENT_STATUSES


def find_request_id(response: Json) -> str | None:
    """Returns the id in a report, or in the response to an upload, a poll, a tensor or a STOW-RS request."""
    body = response["body"]
    for instance in body.get("00081199", {}).get("Value", []):  # Referenced SOP Sequence
        for url in instance.get("00091001", {}).get("Value", []):  # The request's path
            return str(url.rpartition("/")[2])
    request_id: str | None = body.get("parameters", body).get("request_id")
    return request_id


@dataclasses.dataclass
class Scan:
    index: int
    gateway_index: int
    arrival_time_s: float
    exchanges: list[Json]  # In the order of their times.
    reports: list[Json]
    overlays: list[Json]
    correction: "Scan | None" = None

    def list_responses(self) -> list[Json]:
        """Returns the exchanges and reports whose `body` describes a request, in the order of their times."""
        responses = [response for response in self.exchanges + self.reports if "request_id" in response["body"]]
        return sorted(responses, key=lambda response: response["end_time_s"])

    def list_outcomes(self) -> list[Json]:
        return [response for response in self.list_responses() if response["body"]["status"] != "pending"]

    def list_results(self) -> list[Json]:
        return [response for response in self.list_responses() if response["body"]["status"] == "succeeded"]

    def list_acknowledgements(self) -> list[Json]:
        return list(filter(is_acknowledgement, self.exchanges))

    def find_copy_request_id(self) -> str | None:
        """Returns the id of the copy that the client submitted in order to erase it."""
        return next(filter(None, (exchange["body"].get("copy_request_id") for exchange in self.exchanges)), None)


@dataclasses.dataclass
class Record:
    scans: list[Scan]
    unmatched_reports: list[Json]  # Includes overlays.
    activations: list[Json]
    usage: list[Json]  # The rows of `twinfer usage`.
    flood: list[Json]  # The history of a `twinfer load` whose hospitals have no gateway.
    repetition_time_s: float  # Infinite if the recorder ended before the repetition.


@dataclasses.dataclass
class Ledgers:
    audit: Json
    final_rows: dict[str, set[tuple[object, ...]]]  # By server name.
    earlier_rows: dict[str, set[tuple[object, ...]]]


@dataclasses.dataclass
class NodeOutputs:
    logs: dict[str, str]  # Logs and metrics, by path.
    samples: dict[str, list[Json]]  # By node name.
    exits: dict[str, list[Json]]
    storage: dict[str, Json]  # By NAME after the run, and by NAME.LABEL during it.


def read_lines(path: Path) -> list[Json]:
    return parse_json_lines(path.read_text()) if path.exists() else []


def read_record(directory: Path) -> Record:
    exchanges, reports, overlays = defaultdict(list), defaultdict(list), defaultdict(list)
    for overlay in read_lines(directory / "overlays.jsonl"):
        overlays[overlay["study"]["PatientName"]].append(overlay)
    for exchange in read_lines(directory / "exchanges.jsonl"):
        exchanges[exchange["scan_index"]].append(exchange)
    for report in sorted(read_lines(directory / "reports.jsonl"), key=lambda report: report["end_time_s"]):
        reports[report["source_uid"]].append(report)
    scans: dict[int, Scan] = {}
    for arrival in sorted(read_lines(directory / "arrivals.jsonl"), key=lambda arrival: arrival["scan_index"]):
        index = arrival["scan_index"]
        copies = reports.pop(get_instance_uid(index), [])
        name = get_study_attributes(index)["PatientName"]
        scan = scans[index] = Scan(
            index, arrival["gateway_index"], arrival["time_s"], exchanges[index], copies, overlays.pop(name, [])
        )
        if original := scans.get(index - CORRECTION_OFFSET):
            original.correction = scan
            scan.reports = [report for report in original.reports if report["study"]["PatientName"] == name]
            original.reports = [report for report in original.reports if report not in scan.reports]
    if not exchanges:
        raise SystemExit(f"{directory} contains no exchange")
    return Record(
        list(scans.values()),
        [report for copies in [*reports.values(), *overlays.values()] for report in copies],
        read_lines(directory / "activations.jsonl"),
        [row for line in read_lines(directory / "usage.json") for row in line["usage"]],
        read_lines(directory / "flood.jsonl"),
        min((line["start_time_s"] for line in read_lines(directory / "repetition.jsonl")), default=math.inf),
    )


def read_node_outputs(directory: Path) -> NodeOutputs:
    """Joins files of equal names in or below `directory`, such as those of a machine and of its replacement."""
    outputs = NodeOutputs({}, {}, {}, {})
    for path in sorted(directory.rglob("*")):
        if path.suffix in (".log", ".metrics"):
            outputs.logs[str(path)] = path.read_text(errors="replace")
        elif path.suffix == ".samples":
            outputs.samples.setdefault(path.stem, []).extend(read_lines(path))
        elif path.suffix == ".exits":
            outputs.exits.setdefault(path.stem, []).extend(read_lines(path))
        elif path.suffix == ".storage" and (lines := read_lines(path)):
            outputs.storage[path.stem] = lines[-1]
    return outputs


def compute_references(
    binary: Path, record: Record, source: ScanSource, model_directory: Path
) -> dict[tuple[str, int], Json]:
    """Returns the output of `twinfer reference` by model version and scan index, for the versions that answered."""
    references: dict[tuple[str, int], Json] = {}
    for version, model_file in {each["version"]: each["model_file"] for each in record.activations}.items():
        with tempfile.TemporaryDirectory() as directory:
            for scan in record.scans:
                if any(result["body"]["model_version"] == version for result in scan.list_results()):
                    Path(directory, str(scan.index)).write_bytes(source.encode_scan(scan.index))
            if any(Path(directory).iterdir()):
                output = run_program(binary, "reference", model_directory / model_file, directory, "--json")
                references |= {(version, int(Path(line["scan"]).name)): line for line in parse_json_lines(output)}
    return references


def read_ledgers(binary: Path, directory: Path) -> Ledgers:
    """Reads each NAME.export from after the run, and each NAME.LABEL.export from during it, in or below `directory`."""
    paths = sorted(directory.rglob("*.export"))
    if not paths:
        raise SystemExit(f"{directory} contains no ledger export")
    audit = subprocess.run([binary, "audit", *paths, "--json"], stdout=subprocess.PIPE)
    ledgers = Ledgers(json.loads(audit.stdout), {}, {})
    for path in paths:
        name, _, label = path.stem.partition(".")
        rows = (ledgers.earlier_rows if label else ledgers.final_rows).setdefault(name, set())
        with contextlib.closing(sqlite3.connect(path)) as database:
            rows.update(database.execute("SELECT * FROM bundle_uses"), database.execute("SELECT * FROM mask_uses"))
    return ledgers
