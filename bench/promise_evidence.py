"""Reads the output of bench/promise_record.py and the servers' ledger exports, and computes the expected results."""

import contextlib
import dataclasses
import json
import sqlite3
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(REPOSITORY / "tests/faults"))

from evidence import read_json_lines  # noqa: E402
from fault_cluster import Json, run_program  # noqa: E402
from promise_scans import ScanSource, get_instance_uid  # noqa: E402

# An exchange has an HTTP status, a DIMSE status in hexadecimal, or None if there was no response.
ACKNOWLEDGEMENT_STATUSES = (200, 202, 502, "0000")
RETRY_STATUSES = (None, 503, 507, "A700")


def is_acknowledgement(exchange: Json) -> bool:
    return exchange["operation"] == "submit" and exchange["status"] in ACKNOWLEDGEMENT_STATUSES


@dataclasses.dataclass
class Scan:
    index: int
    arrival_time_s: float
    exchanges: list[Json]  # In the order of their times.
    reports: list[Json]

    def list_responses(self) -> list[Json]:
        """Returns the exchanges and reports whose `body` describes a request."""
        return [response for response in self.exchanges + self.reports if "request_id" in response["body"]]

    def list_outcomes(self) -> list[Json]:
        return [response for response in self.list_responses() if response["body"]["status"] != "pending"]

    def list_results(self) -> list[Json]:
        return [response for response in self.list_responses() if response["body"]["status"] == "succeeded"]

    def list_acknowledgements(self) -> list[Json]:
        return list(filter(is_acknowledgement, self.exchanges))


@dataclasses.dataclass
class Record:
    scans: list[Scan]
    unmatched_reports: list[Json]
    activations: list[Json]
    repetition_time_s: float


@dataclasses.dataclass
class Ledgers:
    audit: Json
    final_rows: dict[str, set[tuple[object, ...]]]  # By server name.
    earlier_rows: dict[str, set[tuple[object, ...]]]


def read_record(directory: Path) -> Record:
    exchanges, reports = defaultdict(list), defaultdict(list)
    for exchange in read_json_lines((directory / "exchanges.jsonl").read_text()):
        exchanges[exchange["scan_index"]].append(exchange)
    for report in read_json_lines((directory / "reports.jsonl").read_text()):
        reports[report["source_uid"]].append(report)
    scans = []
    for arrival in read_json_lines((directory / "arrivals.jsonl").read_text()):
        index = arrival["scan_index"]
        scans.append(Scan(index, arrival["time_s"], exchanges[index], reports.pop(get_instance_uid(index), [])))
    return Record(
        scans,
        [report for copies in reports.values() for report in copies],
        read_json_lines((directory / "activations.jsonl").read_text()),
        json.loads((directory / "repetition.json").read_text())["start_time_s"],
    )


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
                references |= {(version, int(Path(line["scan"]).name)): line for line in read_json_lines(output)}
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
