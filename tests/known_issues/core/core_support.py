"""Shared set-up of the scripts in this directory. Run them from the project's root."""

import argparse
import contextlib
import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path

from compiler_fixtures import GraphBuilder
from harness.cluster import Cluster
from harness.loopback import fetch_text
from harness.metrics import parse_samples
from harness.programs import Program

sys.dont_write_bytecode = True
ROOT = Path.cwd()


PROGRAM = Program(Path(os.environ.get("TWINFER_BINARY", ROOT / "build/release/bin/twinfer")).absolute())
DATA_DIRECTORY = Path(os.environ.get("TWINFER_TEST_DATA", ""))
MODEL_CACHE = os.environ.get("TWINFER_MODEL_CACHE")  # An optional directory that keeps compiled models between runs.
LEADER, FOLLOWER = "pair0-party0", "pair0-party1"
RESULT_KEYS = ("is_out_of_range", "logits_fixed_point", "heat_maps_fixed_point", "masks_fixed_point")


def copy_scans(directory, count, name="scans"):
    """Returns a directory with the first `count` calibration images."""
    scans = directory / name
    scans.mkdir()
    for path in sorted((DATA_DIRECTORY / "scans/calibration").iterdir())[:count]:
        shutil.copy(path, scans)
    return scans


def compile_onnx_model(onnx_path, name, scans, *flags, output_directory=None):
    model = (output_directory or onnx_path.parent) / f"{name}.twm"
    digest = hashlib.sha256(
        onnx_path.read_bytes() + repr((name, flags, sorted(os.listdir(scans)))).encode()
    ).hexdigest()
    cached_path = MODEL_CACHE and Path(MODEL_CACHE) / f"{digest}.twm"
    if cached_path and cached_path.exists():
        return Path(shutil.copy(cached_path, model))
    PROGRAM.run_process(
        "model", "compile", onnx_path, "--name", name, "--calibration", scans, "--output", model, *flags
    )
    if cached_path:
        shutil.copy(model, cached_path)
    return model


def compile_mask_model(directory, scans, name, size, mask_count):
    """A segmentation network with `mask_count` masks of `size` by `size` cells, and little arithmetic."""
    builder = GraphBuilder(input_shape=[1, 1, size, size])
    features = builder.add_node("Relu", builder.add_convolution("image", 4, 1, 8, 8, strides=[8, 8]))
    logits = builder.add_convolution(features, mask_count, 4, 1, 1)
    upsampled = builder.add_node("Resize", logits, "", builder.add_constant([1, 1, 8, 8]), mode="nearest")
    path = builder.save_model(directory / f"{name}.onnx", builder.add_node("Sigmoid", upsampled))
    return compile_onnx_model(path, name, scans, "--input-range", "0,1")


def compile_classifier(directory, scans, name, size, channel_count=1):
    """A classifier with an input of `channel_count` by `size` by `size` pixels, and little arithmetic."""
    builder = GraphBuilder(input_shape=[1, channel_count, size, size])
    features = builder.add_node("Relu", builder.add_convolution("image", 8, channel_count, 16, 16, strides=[16, 16]))
    path = builder.save_model(directory / f"{name}.onnx", builder.add_classifier(features))
    flags = ["--input-range", "0,1", "--output-activation", "softmax", *["--colour"] * (channel_count > 1)]
    return compile_onnx_model(path, name, scans, *flags)


@contextlib.contextmanager
def run_cluster(directory, *flags, memory_limit_mib=2048, program=PROGRAM):
    """`flags` are those of `twinfer cluster up`. Resumes paused nodes before it stops them."""
    cluster = Cluster(program, directory / "cluster")
    with cluster.run_nodes("--server-set", f"memory_limit_mib={memory_limit_mib}", *flags):
        try:
            yield cluster
        finally:
            for name in cluster.read_processes():
                with contextlib.suppress(Exception):
                    cluster.send_signal([name], signal.SIGCONT)


def read_refusal_counts(cluster, name=LEADER):
    samples = parse_samples(fetch_text(cluster.get_page_url(name)))
    return {s.labels["cause"]: int(s.value) for s in samples if s.name == "twinfer_refused_attempts_total" and s.value}


def read_log_messages(cluster, name):
    messages = []
    for line in (cluster.get_node_directory(name) / "log").read_text(errors="replace").splitlines():
        try:
            messages.append(json.loads(line)["message"])
        except (ValueError, KeyError):
            messages.append(line)
    return messages


def list_hospital_flags(cluster):
    """Returns each hospital's --certificate and --private-key."""
    entries = tomllib.loads(cluster.file.read_text())["hospital_credentials"]
    return [
        [
            "--certificate",
            cluster.directory / entry["certificate"],
            "--private-key",
            cluster.directory / entry["private_key"],
        ]
        for entry in entries
    ]


def infer_scans(cluster_file, scans, model_name, deadline_s, *flags, timeout_s=None):
    """Returns one dictionary per scan."""
    arguments = ["--cluster", cluster_file, "--model", model_name, "--deadline-s", deadline_s, "--json", *flags]
    process = PROGRAM.run_process("infer", *scans, *arguments, check=False, timeout_s=timeout_s or deadline_s + 150)
    results = [json.loads(line) for line in process.stdout.splitlines()]
    if not results:
        raise RuntimeError(f"infer printed no result: {process.stderr}")
    return results


def compute_reference(model, scans):
    return [json.loads(line) for line in PROGRAM.run_command("reference", model, *scans, "--json").splitlines()]


def matches_reference(result, expected):
    return result["status"] == "succeeded" and all(result.get(key) == expected.get(key) for key in RESULT_KEYS)


class HospitalLink:
    """TCP proxies in front of all servers. Their connections share one rate per direction, and lose nothing."""

    CHUNK_BYTES = 16384

    def __init__(self, cluster, uplink_mbit_s, downlink_mbit_s):
        self.bytes_per_s = {"up": uplink_mbit_s * 125_000, "down": downlink_mbit_s * 125_000}
        self.idle_times_s = {"up": 0.0, "down": 0.0}
        self.byte_counts = {"up": 0, "down": 0}
        self.lock = threading.Lock()
        self.listeners = []
        text = cluster.file.read_text()
        for pair in tomllib.loads(text)["pairs"]:
            for address in (pair["party0"]["address"], pair["party1"]["address"]):
                listener = self.create_socket()
                listener.bind(("127.0.0.1", 0))
                listener.listen()
                self.listeners.append(listener)
                text = text.replace(address, f"127.0.0.1:{listener.getsockname()[1]}")
                port = int(address.rsplit(":", 1)[1])
                threading.Thread(target=self.accept_connections, args=(listener, port), daemon=True).start()
        self.cluster_file = cluster.directory / f"hospital-{self.listeners[0].getsockname()[1]}.toml"
        self.cluster_file.write_text(text)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for listener in self.listeners:
            listener.close()

    @staticmethod
    def create_socket():
        """The receive buffer stands for a router's queue."""
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection

    def accept_connections(self, listener, port):
        while True:
            try:
                client, _ = listener.accept()
            except OSError:
                return
            server = self.create_socket()
            if server.connect_ex(("127.0.0.1", port)) != 0:
                client.close()
                server.close()
                continue
            for arguments in ((client, server, "up"), (server, client, "down")):
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, direction):
        with contextlib.suppress(OSError):
            while chunk := source.recv(self.CHUNK_BYTES):
                with self.lock:
                    start_time_s = max(self.idle_times_s[direction], time.monotonic() - 0.01)
                    end_time_s = self.idle_times_s[direction] = start_time_s + len(chunk) / self.bytes_per_s[direction]
                    self.byte_counts[direction] += len(chunk)
                time.sleep(max(end_time_s - time.monotonic(), 0))
                destination.sendall(chunk)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class Load:
    """`twinfer load`, which verifies each result against the plaintext evaluation, in the background."""

    def __init__(
        self, cluster, scans, models, rate, duration_s, model_name="chest", deadline_s=10, flags=(), cluster_file=None
    ):
        descriptor, path = tempfile.mkstemp(".jsonl", "history-", cluster.directory.parent)
        os.close(descriptor)
        self.history_path = Path(path)
        self.timeout_s = duration_s + deadline_s + 200
        command = PROGRAM.build_command(
            "load", "--cluster", cluster_file or cluster.file, "--scans", scans, "--verify", *models,
            "--model", model_name,
            "--rate", rate, "--duration-s", duration_s, "--deadline-s", deadline_s, "--history", path, "--json", *flags,
        )  # fmt: skip
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        if self.process.poll() is None:
            self.process.kill()
            self.process.wait()

    def wait_for_history(self):
        """Returns one dictionary per request."""
        self.output, self.errors = self.process.communicate(timeout=self.timeout_s)
        return [json.loads(line) for line in self.history_path.read_text().splitlines()]


def run_script(check_promise, add_arguments=lambda parser: None):
    """`check_promise(directory, arguments)` returns whether the promise held, and one line that says what it saw."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    add_arguments(parser)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="twinfer-core-"))
    try:
        has_held, summary = check_promise(directory, arguments)
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {str(error).splitlines()[0] if str(error) else repr(error)}")
        sys.exit(2)
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print(f"{'HELD' if has_held else 'BROKEN'}: {summary}")
    sys.exit(0 if has_held else 1)


def compile_smooth_model(directory, scans, name, layer_count):
    """A network of 16 by 16 pixels and 8 channels, with `layer_count` smooth activations and layer normalizations."""
    from activation_patterns import add_activation

    builder = GraphBuilder()
    tensor = builder.add_convolution("image", 8, 1, 4, 4, strides=[4, 4])
    for _ in range(layer_count):
        channels = builder.add_node("Transpose", tensor, perm=[0, 2, 3, 1])
        scales = builder.add_constant(builder.generator.uniform(0.5, 1.5, 8))
        normalized = builder.add_node("LayerNormalization", channels, scales, epsilon=1e-2)
        hidden = builder.add_convolution(builder.add_node("Transpose", normalized, perm=[0, 3, 1, 2]), 8, 8, 1, 1)
        tensor = builder.add_node(
            "Add", tensor, builder.add_convolution(add_activation(builder, "gelu", hidden), 8, 8, 1, 1)
        )
    path = builder.save_model(directory / f"{name}.onnx", builder.add_classifier(tensor))
    return compile_onnx_model(path, name, scans, "--input-range", "0,1", "--output-activation", "softmax")
