"""No time that a server sees depends on a result, through any interface.

A model with two masks gets three kinds of scans in a random order: two within range with different masks, and one out
of range. A relay before one server keeps the time and the size of each read. A gateway also gets 20 scans/s of a small
model from another sender, and sends each DICOM image's report, overlay and HL7 message. `study` and `infer` follow the
scan with a fixed one. The arguments select interfaces.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from compiler_fixtures import GraphBuilder, generate_scans
from gateway_client import Gateway
from harness.cluster import Cluster
from harness.dicom_files import create_image_dataset, encode_dataset
from harness.polling import wait_until
from harness.programs import DEFAULT_BINARY, Program
from hl7_receiver import Hl7Receiver
from mock_pacs import MockPacs
from PIL import Image
from small_models import compile_linear_model, write_scans

IMAGE_SIZE, TILE_SIZE, LABELS = 512, 128, ["lung", "heart"]
OUTPUT_BYTES = 4 * len(LABELS) * IMAGE_SIZE**2
PATTERN = np.random.default_rng(0).integers(2, size=(TILE_SIZE, TILE_SIZE))
TILES = {"reference": 255 * PATTERN.T, "other values": 96 + 8 * PATTERN, "out of range": 255 * PATTERN}
IMAGES = {kind: np.tile(tile, (IMAGE_SIZE // TILE_SIZE,) * 2).astype(np.uint8) for kind, tile in TILES.items()}
TRIAL_COUNT_PER_KIND = 20
OBSERVATION_S, SMALL_SCAN_INTERVAL_S = 0.7, 0.05
MAX_ROC_AREA = 0.85  # Equal distributions exceed it with a probability below 1e-4.
SERVER = "pair0-party0"


class Relay:
    def __init__(self, target_port):
        self.target_port, self.client_reads, self.server_reads = target_port, [], []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while client := self.listener.accept()[0]:
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.target_port))
                for arguments in [(client, server, self.client_reads), (server, client, self.server_reads)]:
                    arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    @staticmethod
    def forward_bytes(source, target, reads):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 20):
                reads.append((time.monotonic(), len(chunk)))
                target.sendall(chunk)
            target.shutdown(socket.SHUT_WR)

    def find_output_end(self, output_count):
        """The time at which the server has sent that many output shares since the reads were cleared, or None."""
        reads = list(self.server_reads)
        index = np.searchsorted(np.cumsum([size for _, size in reads]), output_count * OUTPUT_BYTES)
        return reads[index][0] if index < len(reads) else None

    def observe_trial(self, run_trial, has_next_scan):
        self.client_reads.clear()
        self.server_reads.clear()
        with ThreadPoolExecutor(1) as executor:
            trial = executor.submit(run_trial)
            start_s = wait_until(lambda: self.find_output_end(1) or (trial.done() and trial.result()), 120)
            time.sleep(OBSERVATION_S)
            trial.result()
        reads = [read for read in list(self.client_reads) if start_s < read[0] < start_s + OBSERVATION_S]
        gaps_s = np.diff([start_s, *(time_s for time_s, _ in reads), start_s + OBSERVATION_S])
        features = {"first byte": gaps_s[0], "longest silence": gaps_s.max(), "read count": len(reads)}
        return features | ({"next output": self.find_output_end(2) - start_s} if has_next_scan else {})


def compile_mask_model(program, directory):
    builder = GraphBuilder(input_shape=[1, 1, IMAGE_SIZE, IMAGE_SIZE])
    weights = builder.add_constant(((PATTERN - PATTERN.mean()) / PATTERN.size)[None, None])
    features = builder.add_node("Relu", builder.add_node("Conv", "image", weights, strides=[TILE_SIZE] * 2))
    logits = builder.add_convolution(features, len(LABELS), 1, 1, 1)
    scales = builder.add_constant([1, 1, TILE_SIZE, TILE_SIZE])
    output = builder.add_node("Sigmoid", builder.add_node("Resize", logits, "", scales, mode="nearest"))
    onnx_path, model_path = builder.save_model(directory / "masks.onnx", output), directory / "masks.twm"
    generate_scans(directory / "mask_calibration", 16, IMAGE_SIZE, seed=0)
    flags = ["--name", "masks", "--input-range", "0,1", "--labels", ",".join(LABELS), "--tolerance", 1e-4]
    flags += ["--calibration", directory / "mask_calibration", "--output", model_path]
    program.run_process("model", "compile", onnx_path, *flags)
    return model_path


def check_scans(program, model_path, scan_paths):
    results = [program.run_json_command("reference", model_path, path) for path in scan_paths.values()]
    assert [result["is_out_of_range"] for result in results] == [False, False, True]
    assert results[0]["masks"] != results[1]["masks"]


class Senders:
    """Each method sends one scan of `kind` through its interface, and returns once the sender has all of its answer."""

    def __init__(self, gateway, pacs, receiver, scan_paths, cluster_file):
        self.gateway, self.pacs, self.receiver = gateway, pacs, receiver
        self.scan_paths, self.cluster_file = scan_paths, cluster_file
        (metadata,) = gateway.send_request("/v2/models/masks").json["inputs"]
        low, high = (metadata["parameters"][key] for key in ["black_value", "white_value"])
        self.tensors = {
            kind: (low + (high - low) * image / 255.0).astype("<f4").tobytes() for kind, image in IMAGES.items()
        }
        self.tensor_header = json.dumps(
            {"inputs": [metadata | {"parameters": {"binary_data_size": 4 * IMAGE_SIZE**2}}]}
        )

    def send_http(self, kind):
        assert self.gateway.send_request("/v1/models/masks/infer", self.scan_paths[kind].read_bytes()).status == 200

    def send_awaiting_program(self, kind):
        for scan_kind in (kind, "reference"):
            response = self.gateway.send_request("/v1/models/masks/infer", self.scan_paths[scan_kind].read_bytes())
            assert response.json["status"] == "succeeded"

    def send_v2(self, kind):
        headers = {"Inference-Header-Content-Length": len(self.tensor_header)}
        body = self.tensor_header.encode() + self.tensors[kind]
        assert self.gateway.send_request("/v2/models/masks/infer", body, headers).status == 200

    def send_dicom_and_hl7(self, kind):
        scan = create_image_dataset(IMAGES[kind], 8, WindowCenter=128, WindowWidth=256)
        message_count = len(self.receiver.messages)
        self.pacs.index.receive_image(scan)
        headers = {"Content-Type": "application/dicom"}
        assert self.gateway.send_request("/dicomweb/studies", encode_dataset(scan), headers).status == 200
        self.pacs.wait_for_report(scan)
        wait_until(lambda: len(self.receiver.messages) > message_count, 120)

    def send_study(self, kind):
        with tempfile.TemporaryDirectory() as name:
            (archive := Path(name, "archive")).mkdir()
            for index, path in enumerate([self.scan_paths[kind], self.scan_paths["reference"]]):
                shutil.copy(path, archive / f"{index}.png")
                with (archive / f"{index}.png").open("ab") as file:  # Equal files would replay a result.
                    file.write(random.randbytes(8))
            flags = ["--model", "masks", "--output", f"{name}/study.csv", "--gateway-url", self.gateway.url]
            self.gateway.cluster.run_twinfer("study", archive, *flags, "--concurrency=1")

    def send_infer(self, kind):
        scans = [self.scan_paths[kind], self.scan_paths["reference"]]
        flags = ["--cluster", self.cluster_file, "--model", "masks", "--concurrency=1", "--deadline-s=120", "--json"]
        self.gateway.cluster.run_twinfer("infer", *scans, *flags)


def send_small_scans(gateway, scan_path, is_stopped):
    with ThreadPoolExecutor(16) as executor:
        while not is_stopped.wait(SMALL_SCAN_INTERVAL_S):
            executor.submit(gateway.submit_scan, scan_path)


def compute_roc_area(positives, negatives):
    area = np.mean([(left > right) + (left == right) / 2 for left in positives for right in negatives])
    return max(area, 1 - area)


def measure_interface(name, send_scan, relay):
    """Returns the highest area under the ROC curve of any feature."""
    kinds = list(IMAGES) * TRIAL_COUNT_PER_KIND
    random.shuffle(kinds)
    trials = {kind: [] for kind in IMAGES}
    has_next_scan = name in ("study", "infer", "awaiting_program")
    for kind in kinds:
        trials[kind].append(relay.observe_trial(lambda kind=kind: send_scan(kind), has_next_scan))
    areas = {
        f"{feature}, {kind}": compute_roc_area(
            *([trial[feature] for trial in trials[key]] for key in (kind, "reference"))
        )
        for kind in ("other values", "out of range")
        for feature in trials[kind][0]
    }
    print(f"{name}:", "; ".join(f"{key}: {area:.2f}" for key, area in areas.items()), flush=True)
    return max(areas.values())


def measure_interfaces(directory, names):
    program = Program(Path(os.environ.get("TWINFER_BINARY", DEFAULT_BINARY)))
    models = [compile_mask_model(program, directory), compile_linear_model(program.run_process, directory, "chest")]
    scan_paths = {kind: directory / f"{index}.png" for index, kind in enumerate(IMAGES)}
    for kind, path in scan_paths.items():
        Image.fromarray(IMAGES[kind]).save(path)
    check_scans(program, models[0], scan_paths)
    pacs, receiver, is_stopped = MockPacs(64), Hl7Receiver(), threading.Event()
    settings = ["canary_fraction=0", "dicom.model=masks", "dicom.reports.ae_title=PACS"]
    settings += [
        f"dicom.reports.address=127.0.0.1:{pacs.server.server_address[1]}",
        f"hl7.address=127.0.0.1:{receiver.port}",
    ]
    flags = ["--gateways", 1, "--dealers", 2, "--round-trip-ms", 0, "--bandwidth-mbit-s", 0]
    with contextlib.ExitStack() as stack:
        stack.callback(pacs.server.shutdown)
        stack.enter_context(receiver.run_server())
        cluster = Cluster(program, directory / "cluster")
        stack.enter_context(cluster.run_nodes(*flags, *(f"--gateway-set={setting}" for setting in settings)))
        gateway, port = Gateway(cluster), cluster.get_listen_port(SERVER)
        gateway_relay, infer_relay = Relay(port), Relay(port)
        cluster_file = cluster.file.with_name("relayed.toml")
        cluster_file.write_text(cluster.file.read_text().replace(f"127.0.0.1:{port}", infer_relay.address))
        cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        gateway.config_file.write_text(
            f'address_overrides.{SERVER} = "{gateway_relay.address}"\n{gateway.config_file.read_text()}'
        )
        cluster.restart_node("gateway0")
        for path in models:
            cluster.publish_model(path)
        wait_until(lambda: gateway.send_request("/v2/models/masks/ready").status == 200, 120)
        senders = Senders(gateway, pacs, receiver, scan_paths, cluster_file)
        (small_scan,) = write_scans(directory / "small", 1).iterdir()
        stack.enter_context(executor := ThreadPoolExecutor(1))
        stack.callback(is_stopped.set)
        executor.submit(send_small_scans, gateway, small_scan, is_stopped)
        return {
            name: measure_interface(
                name, getattr(senders, f"send_{name}"), infer_relay if name == "infer" else gateway_relay
            )
            for name in names
        }


with tempfile.TemporaryDirectory(prefix="twinfer-privacy-") as directory_name:
    max_areas = measure_interfaces(
        Path(directory_name), sys.argv[1:] or ["http", "v2", "dicom_and_hl7", "study", "infer"]
    )
is_broken = max(max_areas.values()) > MAX_ROC_AREA
print("BROKEN:" if is_broken else "HOLDS:", ", ".join(f"{name} {area:.2f}" for name, area in max_areas.items()))
sys.exit(int(is_broken))
