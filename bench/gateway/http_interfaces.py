"""Times each HTTP interface of one gateway on a small and a large input, and checks every result.

The model is one linear layer on 224x224 pixels and the link is unshaped, so nearly all of the time is the gateway's.
Example: scripts/bench gateway/http_interfaces.py --rate 20 --duration-s 15
"""

import argparse
import contextlib
import http.client
import json
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from harness.processes import read_cpu_time_s
from harness.programs import DEFAULT_BINARY, Program
from local_gateway import INPUT_SIZE, LARGE_SIZE, compile_model, encode_dicom, start_gateway
from PIL import Image


@dataclass
class Case:
    name: str
    path: str
    body: bytes
    scan: Path  # The file whose reference result is expected.
    headers: dict[str, str] = field(default_factory=dict)
    has_idempotency_key: bool = False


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
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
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
        with start_gateway(options.binary, directory, options.gateway_cores) as cluster:
            gateway = cluster.get_node("gateway0")
            address, pid = gateway["http_url"].removeprefix("http://"), gateway["pid"]
            print(f"{'case':<26} {'body kB':>8} {'p50 ms':>8} {'p99 ms':>8} {'CPU ms':>8}")
            for case in (case for case in cases if options.filter in case.name):
                logits = Program(options.binary).run_json_command("reference", model, case.scan)["logits"]
                start_cpu_time_s = read_cpu_time_s(pid)
                latencies_s = measure_case(address, case, logits, options.rate, options.duration_s)
                median_ms, tail_ms = 1000 * np.percentile(latencies_s, [50, 99], method="higher")
                cpu_ms = 1000 * (read_cpu_time_s(pid) - start_cpu_time_s) / len(latencies_s)
                figures = (f"{value:>8.1f}" for value in (len(case.body) / 1000, median_ms, tail_ms, cpu_ms))
                print(f"{case.name:<26}", *figures, flush=True)


if __name__ == "__main__":
    main()
