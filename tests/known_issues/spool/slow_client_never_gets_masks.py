"""A client on a slow link gets the result of a confirmed request.

The model has four masks of 512x512, a quarter of the limit. The client reads the response steadily at 2 Mbit/s,
without any pause. `--control` reads at 20 Mbit/s.
"""

import http.client
import socket
import time
import urllib.parse

import numpy as np
from compiler_fixtures import GraphBuilder, generate_scans
from spool_site import PROGRAM, require_condition, run_check, run_site

IMAGE_SIZE, CELL_SIZE, LABELS = 512, 32, ["first", "second", "third", "fourth"]


def compile_mask_model(directory):
    builder = GraphBuilder(input_shape=[1, 1, IMAGE_SIZE, IMAGE_SIZE])
    weights = builder.add_constant(np.full((1, 1, CELL_SIZE, CELL_SIZE), CELL_SIZE**-2))
    features = builder.add_node("Conv", "image", weights, strides=[CELL_SIZE] * 2)
    logits = builder.add_convolution(features, len(LABELS), 1, 1, 1)
    scales = builder.add_constant([1, 1, CELL_SIZE, CELL_SIZE])
    output = builder.add_node("Sigmoid", builder.add_node("Resize", logits, "", scales, mode="nearest"))
    generate_scans(directory / "calibration", 16, IMAGE_SIZE, seed=0)
    flags = ["--name", "chest", "--input-range", "0,1", "--labels", ",".join(LABELS)]
    flags += ["--calibration", directory / "calibration", "--output", directory / "masks.twm"]
    PROGRAM.run_process("model", "compile", builder.save_model(directory / "masks.onnx", output), *flags)
    return directory / "masks.twm"


def read_slowly(gateway, path, rate_bytes_s):
    """Returns the received and the announced byte count, and the duration."""
    address = urllib.parse.urlsplit(gateway.url)
    connection = http.client.HTTPConnection(address.netloc)
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    connection.sock.connect((address.hostname, address.port))
    connection.request("GET", path)
    response = connection.getresponse()
    start_time, byte_count, expected_count = time.monotonic(), 0, response.length
    try:
        while data := response.read1(1 << 14):
            byte_count += len(data)
            time.sleep(max(start_time + byte_count / rate_bytes_s - time.monotonic(), 0))
    except (OSError, http.client.IncompleteRead):
        pass
    connection.close()
    return byte_count, expected_count, time.monotonic() - start_time


def check_promise(directory, is_control):
    with run_site(directory, model=compile_mask_model(directory)) as site:
        contents = min((directory / "calibration").iterdir()).read_bytes()
        status, body, _ = site.gateway.send_request("/v1/models/chest/infer", contents)
        require_condition(status == 200 and "masks" in body, f"the request has masks, not {status} {str(body)[:200]}")
        rate_bytes_s = (20e6 if is_control else 2e6) / 8
        byte_count, expected_count, duration_s = read_slowly(
            site.gateway, f"/v1/requests/{body['request_id']}", rate_bytes_s
        )
    return byte_count == expected_count, f"the client got {byte_count} of {expected_count} bytes in {duration_s:.0f} s"


run_check(check_promise)
