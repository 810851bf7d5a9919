#!/usr/bin/env python3
"""Times each HTTP interface of one gateway on a small and a large input, and checks every result.

The model is one linear layer on 224x224 pixels and the link is unshaped, so nearly all of the time is the gateway's.
Example: bench/gateway_interfaces.py --rate 20 --duration-s 15
"""

import argparse
import contextlib
import http.client
import json
import os
import struct
import subprocess
import tempfile
import time
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper
from PIL import Image

INPUT_SIZE = 224
LARGE_SIZE = 2500


@dataclass
class Case:
    name: str
    path: str
    body: bytes
    scan: Path  # The file whose reference result is expected.
    headers: dict[str, str] = field(default_factory=dict)
    has_idempotency_key: bool = False


def encode_dicom(pixels: np.ndarray) -> bytes:
    """Returns a 16-bit image as implicit little-endian DICOM."""
    height, width = pixels.shape
    numbers = {0x0002: 1, 0x0010: height, 0x0011: width, 0x0100: 16, 0x0101: 16, 0x0102: 15, 0x0103: 0}
    elements = {(0x0028, element): struct.pack("<H", value) for element, value in numbers.items()}
    elements[0x0008, 0x0016] = b"1.2.840.10008.5.1.4.1.1.1\0"
    elements[0x0028, 0x0004] = b"MONOCHROME2 "
    elements[0x7FE0, 0x0010] = pixels.astype("<u2").tobytes()
    return b"".join(struct.pack("<HHI", *tag, len(value)) + value for tag, value in sorted(elements.items()))


def compile_model(binary: Path, directory: Path) -> None:
    generator = np.random.default_rng(1)
    weights = generator.uniform(-0.1, 0.1, ((INPUT_SIZE // 8) ** 2, 3)).astype(np.float32)
    graph = helper.make_graph(
        [
            helper.make_node("AveragePool", ["image"], ["pooled"], kernel_shape=[8, 8], strides=[8, 8]),
            helper.make_node("Flatten", ["pooled"], ["flat"]),
            helper.make_node("Gemm", ["flat", "weights"], ["logits"]),
        ],
        "linear",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, INPUT_SIZE, INPUT_SIZE])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, 3])],
        [numpy_helper.from_array(weights, "weights")],
    )
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)]), directory / "linear.onnx")
    (directory / "calibration").mkdir()
    for index in range(16):
        pixels = generator.integers(0, 256, (INPUT_SIZE, INPUT_SIZE), dtype=np.uint8)
        Image.fromarray(pixels).save(directory / f"calibration/{index}.png")
    flags = ["--name", "linear", "--calibration", directory / "calibration", "--output", directory / "linear.twm"]
    run_twinfer(binary, "model", "compile", directory / "linear.onnx", *flags)


def create_cases(directory: Path) -> list[Case]:
    generator = np.random.default_rng(2)
    pixels = generator.integers(0, 256, (INPUT_SIZE, INPUT_SIZE), dtype=np.uint8)
    small, large = directory / "small.png", directory / "large.dcm"
    Image.fromarray(pixels).save(small)
    large.write_bytes(encode_dicom(generator.integers(0, 65536, (LARGE_SIZE, LARGE_SIZE))))

    tensor = pixels.astype(np.float32) / 255
    description = {"name": "image", "datatype": "FP32", "shape": [1, 1, INPUT_SIZE, INPUT_SIZE]}
    header = json.dumps({"inputs": [description | {"parameters": {"binary_data_size": tensor.nbytes}}]}).encode()
    text = json.dumps({"inputs": [description | {"data": tensor.ravel().tolist()}]}).encode()
    length_header = {"Inference-Header-Content-Length": str(len(header))}
    cases = [
        Case("V2, binary tensor", "/v2/models/linear/infer", header + tensor.tobytes(), small, length_header),
        Case("V2, JSON tensor", "/v2/models/linear/infer", text, small),
    ]
    form_header = {"Content-Type": "multipart/form-data; boundary=------------------------d74496d66958873e"}
    boundary = b"--" + form_header["Content-Type"].split("=")[1].encode()
    for scan in (small, large):
        body, path = scan.read_bytes(), "/v1/models/linear/infer"
        form = b'%b\r\nContent-Disposition: form-data; name="file"\r\n\r\n%b\r\n%b--\r\n' % (boundary, body, boundary)
        cases += [
            Case(f"{scan.name}, upload", path, body, scan),
            Case(f"{scan.name}, with a key", path, body, scan, has_idempotency_key=True),
            Case(f"{scan.name}, as a form", path, form, scan, form_header),
            Case(f"{scan.name}, submit, poll", "/v1/models/linear/requests", body, scan),
        ]
    return cases


def run_twinfer(binary: Path, *arguments: object) -> str:
    return subprocess.run([binary, *map(str, arguments)], stdout=subprocess.PIPE, text=True, check=True).stdout


@contextlib.contextmanager
def start_gateway(
    binary: Path, directory: Path, core_count: int, settings: Sequence[str] = ()
) -> Iterator[tuple[str, int]]:
    """Yields the address and pid of a gateway that serves the model in `directory`."""
    cluster = ["--directory", directory / "cluster"]
    flags = ["--gateways", 1, "--gateway-cores", core_count, "--round-trip-ms", 0, "--bandwidth-mbit-s", 0]
    flags += [f"--gateway-set={setting}" for setting in settings]
    cluster_file = run_twinfer(binary, "cluster", "up", *cluster, *flags).strip()
    try:
        run_twinfer(binary, "model", "publish", directory / "linear.twm", "--cluster", cluster_file, "--activate")
        nodes = json.loads(run_twinfer(binary, "cluster", "status", *cluster, "--json"))["nodes"]
        gateway = next(node for node in nodes if node["role"] == "gateway")
        yield gateway["http_url"].removeprefix("http://"), gateway["pid"]
    finally:
        run_twinfer(binary, "cluster", "down", *cluster)


def read_cpu_time_s(pid: int) -> float:
    """Returns the user and system time of the process, without its decoder processes."""
    user_ticks, system_ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def send_request(address: str, path: str, body: bytes | None, headers: dict[str, str]) -> dict[str, Any]:
    with contextlib.closing(http.client.HTTPConnection(address, timeout=120)) as connection:
        connection.request("GET" if body is None else "POST", path, body, headers)
        response: dict[str, Any] = json.load(connection.getresponse())
        return response


def time_request(address: str, case: Case, expected_logits: list[float], scheduled_time: float) -> float:
    """Returns the seconds from `scheduled_time` to the result."""
    key_header = {"Idempotency-Key": uuid.uuid4().hex} if case.has_idempotency_key else {}
    result = send_request(address, case.path, case.body, case.headers | key_header)
    while result.get("status") == "pending":
        result = send_request(address, f"/v1/requests/{result['request_id']}?wait_s=60", None, {})
    latency_s = time.monotonic() - scheduled_time
    logits = result["outputs"][0]["data"] if "outputs" in result else result.get("logits", [])
    if not np.array_equal(np.array(logits, np.float32), np.array(expected_logits, np.float32)):
        raise SystemExit(f"{case.name}: the result {result} differs from the reference {expected_logits}")
    return latency_s


def measure_case(address: str, case: Case, expected_logits: list[float], rate: float, duration_s: float) -> list[float]:
    """Returns the latencies under Poisson arrivals."""
    time_request(address, case, expected_logits, time.monotonic())
    offsets_s = np.sort(np.random.default_rng(3).uniform(0, duration_s, round(rate * duration_s)))
    with ThreadPoolExecutor(128) as pool:
        futures = []
        for scheduled_time in time.monotonic() + offsets_s:
            time.sleep(max(scheduled_time - time.monotonic(), 0))
            futures.append(pool.submit(time_request, address, case, expected_logits, scheduled_time))
        return [future.result() for future in futures]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent.parent / "build/release/bin/twinfer")
    parser.add_argument("--rate", type=float, default=20, help="scans per second")
    parser.add_argument("--duration-s", type=float, default=15, help="per case")
    parser.add_argument("--gateway-cores", type=int, default=4)
    parser.add_argument("--filter", default="", help="run only the cases whose names contain this text")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        cases = create_cases(directory)
        model = directory / "linear.twm"
        compile_model(options.binary, directory)
        with start_gateway(options.binary, directory, options.gateway_cores) as (address, pid):
            print(f"{'case':<26} {'body kB':>8} {'p50 ms':>8} {'p99 ms':>8} {'CPU ms':>8}")
            for case in (case for case in cases if options.filter in case.name):
                logits = json.loads(run_twinfer(options.binary, "reference", model, case.scan, "--json"))["logits"]
                start_cpu_time_s = read_cpu_time_s(pid)
                latencies_s = measure_case(address, case, logits, options.rate, options.duration_s)
                median_ms, tail_ms = 1000 * np.percentile(latencies_s, [50, 99], method="higher")
                cpu_ms = 1000 * (read_cpu_time_s(pid) - start_cpu_time_s) / len(latencies_s)
                figures = (f"{value:>8.1f}" for value in (len(case.body) / 1000, median_ms, tail_ms, cpu_ms))
                print(f"{case.name:<26}", *figures, flush=True)


if __name__ == "__main__":
    main()
