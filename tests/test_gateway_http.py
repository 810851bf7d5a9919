"""The gateway's HTTP interfaces, with unmodified clients, against a running cluster."""

import contextlib
import gzip
import http.client
import json
import re
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import tritonclient.http as triton
from conftest import fetch_text, wait_until
from gateway_client import (
    INPUT_SIZE,
    LABELS,
    Gateway,
    compile_chest_model,
    compute_references,
    select_result,
)
from harness.processes import list_child_pids, read_status_integer
from openapi_schema_validator import OAS30Validator
from openapi_spec_validator import validate
from PIL import Image
from tritonclient.utils import InferenceServerException

SHAPE = [1, 1, INPUT_SIZE, INPUT_SIZE]
ELEMENT_COUNT = INPUT_SIZE**2
UNKNOWN_ID = "0" * 32


@pytest.fixture(scope="module")
def compiled(run_twinfer, tmp_path_factory):
    return compile_chest_model(run_twinfer, tmp_path_factory.mktemp("model"), 16)


@pytest.fixture(scope="module")
def references(run_twinfer, compiled):
    """The scans are resized to the model's input, so that a client can compute the same tensor."""
    model, scans = compiled
    for scan in scans:
        Image.open(scan).resize((INPUT_SIZE, INPUT_SIZE)).save(scan)
    results = compute_references(run_twinfer, model, scans)
    assert len({tuple(result["logits_fixed_point"]) for result in results.values()}) == len(scans)
    return results


@pytest.fixture(scope="module")
def scan(references):
    return next(iter(references))


@pytest.fixture(scope="module")
def cluster(start_cluster):
    settings = ["http.max_body_mib=4", "log_level=debug"]
    with start_cluster(gateways=1, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def version(run_twinfer, cluster, compiled):
    return cluster.publish_model(compiled[0])


@pytest.fixture(scope="module")
def gateway(cluster, version):
    wait_until(lambda: Gateway(cluster).send_request("/v2/models/chest/ready").status == 200)
    return Gateway(cluster)


def load_tensor(scan):
    return (np.asarray(Image.open(scan), np.float32) / 255).reshape(SHAPE)


def create_triton_input(tensor, **options):
    return triton.InferInput("image", list(tensor.shape), "FP32").set_data_from_numpy(tensor, **options)


def create_json_request(**overrides):
    return {"inputs": [{"name": "image", "datatype": "FP32", "shape": SHAPE, "data": [0] * ELEMENT_COUNT} | overrides]}


def run_curl(*arguments):
    command = ["curl", "--silent", "--show-error", "--noproxy", "*", "--write-out", "%{http_code}", *arguments]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return int(output[-3:]), json.loads(output[:-3])


def exchange_bytes(gateway, message):
    """Returns the status codes of all responses on one connection."""
    with socket.create_connection(("127.0.0.1", int(gateway.address.split(":")[1])), timeout=10) as connection:
        connection.sendall(message)
        connection.shutdown(socket.SHUT_WR)
        return re.findall(rb"HTTP/1.1 (\d+)", connection.makefile("rb").read())


def assert_triton_result(result, expected):
    assert result.as_numpy("logits").tolist() == np.float32([expected["logits"]]).tolist()
    assert result.as_numpy("scores").tolist() == np.float32([list(expected["scores"].values())]).tolist()


def test_tritonclient_with_default_settings_equals_reference(gateway, version, references):
    with triton.InferenceServerClient(gateway.address) as client:
        assert client.is_server_live() and client.is_server_ready()
        assert client.is_model_ready("chest") and client.is_model_ready("chest", version)
        assert not client.is_model_ready("absent")
        assert client.get_server_metadata()["extensions"] == ["binary_tensor_data"]
        metadata = client.get_model_metadata("chest")
        assert (metadata["inputs"][0]["shape"], metadata["labels"], metadata["versions"]) == (SHAPE, LABELS, [version])
        for scan, expected in references.items():
            result = client.infer("chest", [create_triton_input(load_tensor(scan))], request_id=scan.stem)
            assert_triton_result(result, expected)
            response = result.get_response()
            assert (response["id"], response["model_version"]) == (scan.stem, version)
            assert select_result(gateway.wait_for_result(response["parameters"]["request_id"])) == expected


def test_tritonclient_options(gateway, version, scan, references):
    outputs = [triton.InferRequestedOutput("scores", binary_data=False), triton.InferRequestedOutput("logits")]
    json_inputs = [create_triton_input(load_tensor(scan), binary_data=False)]
    inputs = [create_triton_input(load_tensor(scan))]
    with triton.InferenceServerClient(gateway.address, concurrency=4) as client:
        results = [
            client.infer("chest", json_inputs, version, outputs),
            client.infer("chest", inputs, request_compression_algorithm="gzip", response_compression_algorithm="gzip"),
            client.infer("chest", inputs, request_compression_algorithm="deflate"),
            *(request.get_result() for request in [client.async_infer("chest", inputs) for _ in range(4)]),
        ]
        for result in results:
            assert_triton_result(result, references[scan])
        with pytest.raises(InferenceServerException, match=r"spans \[0, 255\], but the model expects \[0, 1\]"):
            client.infer("chest", [create_triton_input(np.linspace(0, 255, ELEMENT_COUNT, dtype="f").reshape(SHAPE))])


@pytest.mark.parametrize(
    "options",
    [
        ["--data-binary", "@{}"],
        ["--form", "file=@{}"],
        ["--data-binary", "@{}", "--header", "Transfer-Encoding: chunked"],
        ["--data-binary", "@{}", "--header", "Expect: 100-continue", "--compressed"],
    ],
)
def test_curl_upload_equals_reference(gateway, version, scan, references, options):
    status, result = run_curl(*(option.format(scan) for option in options), f"{gateway.url}/v1/models/chest/infer")
    assert (status, select_result(result), result["model_version"]) == (200, references[scan], version)


def test_curl_with_nested_json_equals_reference(gateway, scan, references, tmp_path):
    (tmp_path / "request.json").write_text(json.dumps(create_json_request(data=load_tensor(scan).tolist())))
    status, result = run_curl("--data", f"@{tmp_path}/request.json", f"{gateway.url}/v2/models/chest/infer")
    assert (status, result["outputs"][0]["data"]) == (200, np.float32(references[scan]["logits"]).tolist())


def test_tensor_request_with_a_repeated_key_is_replayed(gateway, scan):
    body = json.dumps(create_json_request(data=load_tensor(scan).tolist()))
    headers = {"Idempotency-Key": "repeated tensor"}
    responses = [gateway.send_request("/v2/models/chest/infer", body, headers) for _ in range(2)]
    assert [response.headers.get("Idempotent-Replayed") for response in responses] == [None, "true"]
    assert (responses[1].status, responses[1].json) == (200, responses[0].json)


def test_concurrent_submissions_get_their_own_results(gateway, references):
    scans = list(references) * 4
    queries = ["?priority=live", "?priority=backfill"] * (len(scans) // 2)
    with ThreadPoolExecutor(len(scans)) as pool:
        responses = list(pool.map(gateway.submit_scan, scans, queries))
    for scan, query, response in zip(scans, queries, responses, strict=True):
        assert (response.status, response.headers["Location"]) == (202, "/v1/requests/" + response.json["request_id"])
        result = gateway.wait_for_result(response.json["request_id"])
        assert (select_result(result), "?priority=" + result["priority"]) == (references[scan], query)


def test_idempotency_key_gives_one_request(gateway, references):
    first_scan, second_scan, *_ = references
    with ThreadPoolExecutor(8) as pool:
        responses = list(pool.map(lambda _: gateway.submit_scan(first_scan, key="order-1"), range(8)))
    assert len({response.json["request_id"] for response in responses}) == 1
    assert sum("Idempotent-Replayed" in response.headers for response in responses) == 7
    conflict = gateway.submit_scan(second_scan, key="order-1")
    assert (conflict.status, "other contents" in conflict.json["error"]) == (409, True)


def test_idempotency_keys_are_not_percent_decoded(gateway, scan):
    keys = ["order-A", "order-%41", "order-%2541", "order-%001", "order-%002"]
    assert len({gateway.submit_scan(scan, key=key).json["request_id"] for key in keys * 2}) == len(keys)


@pytest.mark.parametrize(
    ("body", "message"),
    [
        (create_json_request(shape=[1, 3, 224, 224]), "[1, 3, 224, 224], but the model expects [1, 1, 128, 128]"),
        (create_json_request(shape=[2, *SHAPE[1:]]), "shape [2, 1, 128, 128]"),
        (create_json_request(shape="square"), "not a list of integers"),
        (create_json_request(name="pixels"), "'pixels', expected 'image'"),
        (create_json_request(datatype="UINT8"), "'UINT8', expected 'FP32'"),
        (create_json_request(data=[0.5] * 7), "7 items, expected 16384 numbers"),
        (create_json_request(data=["0"] * ELEMENT_COUNT), "expected 16384 numbers"),
        (create_json_request(data=[[0] * INPUT_SIZE] * INPUT_SIZE), "nested as [1, 1, 128, 128]"),
        (create_json_request(data=[-2, 2] * (ELEMENT_COUNT // 2)), "spans [-2, 2], but the model expects [0, 1]"),
        (create_json_request(data=[1e300] * ELEMENT_COUNT), "expects [0, 1]"),
        (create_json_request() | {"outputs": [{"name": "heatmap"}]}, "'heatmap' is unknown"),
        (create_json_request() | {"id": 7}, "expected a string"),
        ({"inputs": []}, "0 tensors, expected 1"),
        (b"", "valid JSON"),
        (b'{"inputs": [', "valid JSON"),
        (b'{"inputs": [' + b"[" * 200_000 + b"]" * 200_000 + b"]}", "valid JSON"),
        (b" " * 2_000_000, "limit 1114112"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_bad_tensor_request_names_the_cause(gateway, body, message):
    response = gateway.send_request("/v2/models/chest/infer", body if isinstance(body, bytes) else json.dumps(body))
    assert response.status == 400
    assert message in response.json["error"]


@pytest.mark.parametrize(
    ("tensor", "json_length", "message"),
    [
        (np.full(ELEMENT_COUNT, np.nan, "f"), None, "NaN"),
        (np.zeros(ELEMENT_COUNT - 1, "f"), None, "65532 bytes follow the JSON; expected binary_data_size = 65536"),
        (np.zeros(ELEMENT_COUNT, "f"), "99999999", "Inference-Header-Content-Length is '99999999'"),
        (np.zeros(ELEMENT_COUNT, "f"), "-1", "Inference-Header-Content-Length is '-1'"),
    ],
)
def test_bad_binary_tensor_names_the_cause(gateway, tensor, json_length, message):
    header = json.dumps(create_json_request(data=None, parameters={"binary_data_size": 4 * ELEMENT_COUNT})).encode()
    headers = {"Inference-Header-Content-Length": json_length or len(header)}
    response = gateway.send_request("/v2/models/chest/infer", header + tensor.tobytes(), headers)
    assert response.status == 400
    assert message in response.json["error"]


@pytest.mark.parametrize(
    ("method", "path", "status", "message"),
    [
        ("POST", "/v1/models/absent/infer", 404, "absent"),
        ("POST", "/v1/models/%FF%00%0A/infer", 400, "invalid model name"),
        ("POST", f"/v1/models/chest/infer?version={UNKNOWN_ID}", 404, UNKNOWN_ID),
        ("POST", "/v1/models/chest/infer?version=", 400, "invalid model version"),
        ("POST", "/v2/models/chest/versions//infer", 400, "invalid model version"),
        ("POST", "/v1/models/chest/infer?priority=live&priority=backfill", 400, "'priority' is repeated"),
        ("POST", "/v2/models/chest/versions/1/infer", 400, "invalid model version"),
        ("POST", "/v1/models/chest/infer?priority=soon", 400, "expected urgent, live or backfill"),
        ("POST", "/v1/models/chest/infer?verison=1", 400, "unknown query parameter 'verison'"),
        ("POST", "/absent", 404, "unknown path"),
        ("GET", f"/v1/requests/{UNKNOWN_ID}", 404, "unknown"),
        ("GET", f"/v1/requests/{UNKNOWN_ID}?wait_s=nan", 400, "from 0 to 60"),
        ("GET", "/v1/requests/1", 400, "32 hexadecimal digits"),
        ("GET", "/v1/models/chest/infer", 405, "POST"),
        ("DELETE", "/v1/status", 405, "GET"),
        ("GET", "/" + "a" * 4000, 414, "512"),
    ],
    ids=lambda value: str(value)[:40],
)
def test_bad_address_names_the_cause(gateway, scan, method, path, status, message):
    response = gateway.send_request(path, scan.read_bytes() if method == "POST" else None, method=method)
    assert response.status == status
    assert message in response.json["error"]


def test_bad_files_are_refused_before_acceptance(gateway, scan):
    newest_request = gateway.submit_scan(scan).json["request_id"]
    for body in [b"", b"not an image", scan.read_bytes()[:200]]:
        assert gateway.send_request("/v1/models/chest/requests", body).status == 400
    url = f"{gateway.url}/v1/models/chest/requests"
    assert run_curl("--request", "POST", url)[0] == 400
    assert "several parts" in run_curl("--form", f"a=@{scan}", "--form", f"b=@{scan}", url)[1]["error"]
    assert gateway.send_request("/v1/status").json["recent_requests"][0]["request_id"] == newest_request


def test_size_limit_holds_for_every_encoding(gateway, tmp_path):
    path, body = "/v1/models/chest/infer", bytes(5 << 20)
    (tmp_path / "large").write_bytes(body)
    responses = [
        gateway.send_request(path, body),
        gateway.send_request(path, iter([body])),
        gateway.send_request(path, gzip.compress(body), {"Content-Encoding": "gzip"}),
    ]
    results = [(response.status, response.json) for response in responses]
    for status, result in [*results, run_curl("--data-binary", f"@{tmp_path}/large", gateway.url + path)]:
        assert (status, "4194304 bytes" in result["error"]) == (413, True)


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "http://other.invalid"},
        {"Origin": "http://127.0.0.1:1"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Sec-Fetch-Site": "same-site"},
        {"Host": "rebound.invalid", "Origin": "http://rebound.invalid"},
        {"Host": "127.0.0.1.rebound.invalid"},
    ],
)
def test_other_web_origins_are_refused(gateway, scan, headers):
    assert gateway.send_request("/v1/status", headers=headers).status == 403
    assert gateway.send_request("/v1/models/chest/requests", scan.read_bytes(), headers).status == 403


def test_body_of_a_refused_request_is_not_served_as_a_request(gateway):
    inner = b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\n\r\n"
    outer = b"GET / HTTP/1.1\r\nHost: localhost\r\nOrigin: null\r\nContent-Length: %d\r\n\r\n" % len(inner)
    assert exchange_bytes(gateway, outer + inner) == [b"403"]


@pytest.mark.parametrize(
    "message",
    [
        b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\n" + b"Padding: 0123456789\r\n" * 5000 + b"\r\n",
        b"POST /v1/models/chest/infer HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\nshort",
        b"POST /v1/models/chest/infer HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
        b"\x16\x03\x01 not HTTP\r\n\r\n",
    ],
    ids=["large headers", "truncated body", "bad chunk", "not HTTP"],
)
def test_malformed_http_gets_400(gateway, message):
    assert exchange_bytes(gateway, message) == [b"400"]


def test_connection_carries_several_requests(gateway, scan):
    with contextlib.closing(http.client.HTTPConnection(gateway.address, timeout=120)) as connection:
        connection.connect()
        first_socket = connection.sock
        for body, status in [(scan.read_bytes(), 200), (b"not an image", 400), (scan.read_bytes(), 200)]:
            connection.request("POST", "/v1/models/chest/infer", body)
            with connection.getresponse() as response:
                assert (response.status, bool(response.read()), connection.sock) == (status, True, first_socket)


def test_content_encoding_is_checked(gateway, scan, references):
    path, contents = "/v1/models/chest/infer", scan.read_bytes()
    two_members = gzip.compress(contents[:100]) + gzip.compress(contents[100:])
    assert select_result(gateway.send_request(path, two_members, {"Content-Encoding": "gzip"}).json) == references[scan]
    for body, encoding, status in [(two_members[:-1], "gzip", 400), (contents, "gzip", 400), (contents, "br", 415)]:
        response = gateway.send_request(path, body, {"Content-Encoding": encoding})
        assert (response.status, "Content-Encoding" in response.json["error"]) == (status, True)


def test_location_follows_the_prefix_of_a_proxy(gateway, scan):
    def submit_scan(prefix):
        return gateway.send_request("/v1/models/chest/requests", scan.read_bytes(), {"X-Forwarded-Prefix": prefix})

    for prefix, expected in {"/ai": "/ai", "/a/b/": "/a/b", "/": ""}.items():
        response = submit_scan(prefix)
        assert response.headers["Location"] == f"{expected}/v1/requests/{response.json['request_id']}"
    assert [submit_scan(prefix).status for prefix in ["//other.invalid", "ai", "/\\other.invalid"]] == [400] * 3


def test_model_readiness_names_the_model(gateway):
    wait_until(lambda: gateway.send_request("/v2/models/chest/ready").json == {"name": "chest", "ready": True})


def test_range_header_is_ignored(gateway):
    response = gateway.send_request("/openapi.json", headers={"Range": "bytes=" + "0-9," * 2000 + "0-"})
    assert (response.status, response.json["openapi"]) == (200, "3.0.3")


def test_every_openapi_operation_answers_in_its_schema(gateway, version, scan):
    document = gateway.send_request("/openapi.json").json
    validate(document)
    values = {"model": "chest", "version": version, "request_id": gateway.submit_scan(scan).json["request_id"]}
    bodies = {"Image": scan.read_bytes(), "Inference": json.dumps(create_json_request(data=load_tensor(scan).tolist()))}
    bodies["Selector"] = json.dumps({"request_id": gateway.submit_scan(scan).json["request_id"]})
    bodies["ErasedImage"] = json.dumps({"patient_id": "4711", "sop_instance_uid": "2.25.42"})
    for path, operations in document["paths"].items():
        if path.startswith(("/dicomweb", "/v1/reports/")):  # Tested with a PACS.
            continue
        if path.endswith("/readmit"):  # Tested with a faulty pair.
            continue
        for method, operation in operations.items():
            body = bodies[operation["requestBody"]["$ref"].split("/")[-1]] if method == "post" else None
            response = gateway.send_request(path.format(**values), body)
            declared = operation["responses"][str(response.status)]
            if "$ref" in declared:
                declared = document["components"]["responses"][declared["$ref"].split("/")[-1]]
            media_type = declared["content"][response.headers["Content-Type"]]
            if response.headers["Content-Type"] == "image/png":
                assert response.body.startswith(b"\x89PNG")
                continue
            OAS30Validator(media_type["schema"] | {"components": document["components"]}).validate(response.json)


def test_file_name_and_key_reach_no_log_metric_or_spool(cluster, gateway, scan):
    options = ["--form", f"file=@{scan};filename=Doe-Jane.png", "--header", "Idempotency-Key: Doe-Jane"]
    assert run_curl(*options, f"{gateway.url}/v1/models/chest/infer")[0] == 200
    assert run_curl(*options, f"{gateway.url}/Doe-Jane?name=Doe-Jane")[0] == 404
    metrics = fetch_text(cluster.get_node("gateway0")["metrics_url"]).encode()
    assert b'twinfer_gateway_submissions_total{interface="upload",outcome="accepted"}' in metrics
    files = [*cluster.directory.glob("nodes/*/log"), *gateway.data_directory.iterdir()]
    for contents in [metrics, gateway.send_request("/v1/status").body, *(path.read_bytes() for path in files)]:
        assert b"Doe-Jane" not in contents


def test_every_decoder_runs_with_a_seccomp_filter_before_the_first_upload(start_cluster):
    with start_cluster(gateways=1, round_trip_ms=0, gateway_set="decoder_process_count=3") as cluster:
        gateway_id = cluster.get_node("gateway0")["pid"]
        worker_ids = [pid for decoder_id in list_child_pids(gateway_id) for pid in list_child_pids(decoder_id)]
        filter_counts = [read_status_integer(pid, "Seccomp_filters") for pid in worker_ids]
        assert filter_counts == [read_status_integer(gateway_id, "Seccomp_filters") + 1] * 3
