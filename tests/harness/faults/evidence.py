"""Runs `twinfer load` in the background, and collects everything that the checker compares."""

import contextlib
import dataclasses
import json
import random
import shutil
import sqlite3
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import numpy.typing as npt
from PIL import Image

from harness.faults.cluster import FaultCluster
from harness.json_lines import Json, parse_json_lines
from harness.programs import run_program

FINGERPRINT_TYPE = np.dtype([("content", "<u8"), ("address", "<u8"), ("event_index", "<u8")])
MARKED_PIXEL_COUNT = 32
MODEL_NAME = "chest"


@dataclasses.dataclass
class Inputs:
    models: list[Path]  # Two versions of one model, with different results.
    scan: Path  # A gray PNG of the model's input size.
    share_bytes: int


@dataclasses.dataclass
class Ledger:
    record_counts: dict[str, int]  # By session id.
    consumed_bundles: list[tuple[str, str]]  # Bundle id and attempt id.


@dataclasses.dataclass
class Evidence:
    trace: list[Json]
    history: list[Json]
    expected_logits: dict[tuple[str, int], list[int]]  # By model version and scan_index. Empty if out of range.
    ledgers: dict[str, Ledger]  # By server name, after the run.
    crash_ledgers: list[Json]
    activations: list[Json]
    audit: Json
    exited_nodes: list[str]
    wire_events: list[Json]
    fingerprints: npt.NDArray[np.void]
    long_pauses: list[Json] = dataclasses.field(default_factory=list)


def prepare_inputs(
    binary: Path, onnx_path: Path, calibration_directory: Path, directory: Path, *compile_flags: str
) -> Inputs:
    directory.mkdir(parents=True)
    models = [directory / "first.twm", directory / "second.twm"]
    for model, input_range in zip(models, ["0,1", "0,0.9"], strict=True):
        arguments = [
            "--calibration",
            calibration_directory,
            "--input-range",
            input_range,
            "--output",
            model,
            *compile_flags,
        ]
        run_program(
            binary, "model", "compile", onnx_path, "--name", MODEL_NAME, "--output-activation=softmax", *arguments
        )
    height, width = json.loads(run_program(binary, "model", "inspect", models[0], "--json"))["input_shape"][2:]
    scan = directory / "scan.png"
    Image.open(min(calibration_directory.glob("*.png"))).convert("L").resize((width, height)).save(scan)
    return Inputs(models, scan, 4 * height * width)


def generate_trace(
    rate_scans_per_s: float, duration_s: float, seed: int, hospitals: Sequence[int] = range(39), start_s: float = 0
) -> list[Json]:
    """Poisson arrivals with Zipf weights. Hospital 39 is left to the misbehaving clients."""
    generator = random.Random(seed)
    weights = [1 / (rank + 1) for rank in range(len(hospitals))]
    trace, time_s = [], start_s
    while (time_s := time_s + generator.expovariate(rate_scans_per_s)) < start_s + duration_s:
        hospital = generator.choices(hospitals, weights)[0]
        trace.append(
            {"time_s": time_s, "hospital": hospital, "scan_index": generator.getrandbits(32), "model": MODEL_NAME}
        )
    return trace


def read_ledger(cluster: FaultCluster, name: str) -> Ledger:
    """Reads a stopped server's ledger from a copy, so that the server itself must recover its write-ahead log."""
    data_directory = cluster.get_node_directory(name) / "data"
    with tempfile.TemporaryDirectory() as directory:
        for path in data_directory.glob("ledger.sqlite*"):
            shutil.copy(path, directory)
        with contextlib.closing(sqlite3.connect(Path(directory) / "ledger.sqlite")) as database:
            sessions = database.execute("SELECT lower(hex(session_id)), record_count FROM sessions")
            bundles = database.execute("SELECT lower(hex(bundle_id)), lower(hex(attempt_id)) FROM consumed_bundles")
            return Ledger(dict(sessions), list(bundles))


def read_wire_logs(directory: Path) -> tuple[list[Json], npt.NDArray[np.void]]:
    events: list[Json] = []
    parts = [np.empty(0, FINGERPRINT_TYPE)]
    for path in sorted(directory.glob("wire*.jsonl")):
        parts.append(np.fromfile(path.with_suffix(".fingerprints"), FINGERPRINT_TYPE))
        parts[-1]["event_index"] += len(events)
        events += [event | {"tap": path.stem} for event in parse_json_lines(path.read_text())]
    return events, np.concatenate(parts)


def compute_reference(binary: Path, model: Path, scan: Path, scan_indices: list[int]) -> Iterator[list[int]]:
    """Builds each input as docs/reference/clients.md describes, without the load generator's code."""
    pixels = np.array(Image.open(scan))
    with tempfile.TemporaryDirectory() as directory:
        for position, scan_index in enumerate(scan_indices):
            pixels.flat[:MARKED_PIXEL_COUNT] = [255 * (scan_index >> bit & 1) for bit in range(MARKED_PIXEL_COUNT)]
            Image.fromarray(pixels).save(Path(directory) / f"{position:08}.png", compress_level=0)
        for line in parse_json_lines(run_program(binary, "reference", model, directory, "--json")):
            yield [] if line["is_out_of_range"] else line["logits_fixed_point"]


class LoadRun:
    """Every request uses the same scan, with its own `scan_index` in the first pixels.

    The inputs are therefore equal almost everywhere, and a mask that covers two of them repeats bytes on the wire.
    """

    def __init__(self, cluster: FaultCluster, inputs: Inputs, trace: list[Json], deadline_s: float = 10) -> None:
        self.cluster, self.inputs, self.deadline_s = cluster, inputs, deadline_s
        self.trace: list[Json] = []
        self.processes: dict[Path, subprocess.Popen[bytes]] = {}  # By history path.
        self.submit_trace(trace)
        self.start_time_s = time.time()

    def submit_trace(self, trace: list[Json]) -> None:
        """Starts one more `twinfer load`. The times in `trace` and in its history are relative to this call."""
        cluster, index = self.cluster, len(self.processes)
        trace = sorted(trace, key=lambda request: request["time_s"])
        self.trace += trace
        trace_path, history_path = (cluster.directory / f"{name}{index}.jsonl" for name in ("trace", "history"))
        trace_path.write_text("".join(json.dumps(request) + "\n" for request in trace))
        command = [cluster.binary, "load", "--cluster", cluster.hospital_file, "--scans", self.inputs.scan]
        command += ["--verify", *self.inputs.models]
        command += ["--trace", trace_path, "--history", history_path, "--deadline-s", self.deadline_s]
        process = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        self.processes[history_path] = cluster.cleanup.enter_context(process)
        cluster.cleanup.callback(process.kill)
        assert process.stderr is not None
        if not (line := process.stderr.readline()).startswith(b"submitting"):
            raise RuntimeError(f"twinfer load did not start: {line.decode()}")
        self.end_time_s = time.time() + trace[-1]["time_s"]

    def get_elapsed_s(self) -> float:
        return time.time() - self.start_time_s

    def sleep_until(self, elapsed_s: float) -> None:
        time.sleep(max(0, elapsed_s - self.get_elapsed_s()))

    def collect_evidence(self) -> Evidence:
        """Waits for the load, and stops the cluster."""
        cluster = self.cluster
        history: list[Json] = []
        for history_path, process in self.processes.items():
            process.communicate(timeout=self.trace[-1]["time_s"] + 900)
            history += parse_json_lines(history_path.read_text())
        exited_nodes = [name for name in cluster.read_processes() if not cluster.is_running(name)]
        cluster.run_command("down")
        time.sleep(0.5)  # The taps flush every 0.1 s.

        expected_logits: dict[tuple[str, int], list[int]] = {}
        for version, model in cluster.model_files.items():
            indices = [
                line["scan_index"]
                for line in history
                if line["status"] == "succeeded" and line["model_version"] == version
            ]
            if indices:
                logits = compute_reference(cluster.binary, model, self.inputs.scan, indices)
                expected_logits |= {(version, index): values for index, values in zip(indices, logits, strict=True)}
        audit = subprocess.run(
            [cluster.binary, "audit", "--directory", cluster.directory, "--json"], stdout=subprocess.PIPE
        )
        ledgers = {name: read_ledger(cluster, name) for name in cluster.server_names}
        return Evidence(
            self.trace,
            history,
            expected_logits,
            ledgers,
            cluster.crash_ledgers,
            cluster.activations,
            json.loads(audit.stdout),
            exited_nodes,
            *read_wire_logs(cluster.directory),
            cluster.long_pauses,
        )
