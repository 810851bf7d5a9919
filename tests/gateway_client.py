"""A minimal HTTP client for a gateway of a local cluster, and the bundled model with its reference results."""

import http.client
import json
import subprocess
import sys
import urllib.parse
from dataclasses import dataclass
from pathlib import Path

from conftest import REPOSITORY, wait_until
from harness.postgres import query_database
from harness.programs import check_exit_code
from harness.resending import resend_delayed_message

LABELS = ["normal", "bacterial", "viral"]
INPUT_SIZE = 128
RESULT_KEYS = ["status", "logits_fixed_point", "logits", "scores"]


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)


def send_http_request(address, path, body=None, headers=None, method=None):
    connection = http.client.HTTPConnection(address, timeout=120)
    try:
        connection.request(method or ("GET" if body is None else "POST"), path, body, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())
    finally:
        connection.close()


class Gateway:
    def __init__(self, cluster, name="gateway0"):
        node = cluster.get_node(name)
        self.cluster = cluster
        self.url = node["http_url"]
        self.address = urllib.parse.urlsplit(self.url).netloc
        self.data_directory = Path(node["data_directory"])
        self.config_file = self.data_directory.parent / "node.toml"
        self.tombstone_file = self.data_directory.with_name("data.tombstones")

    def send_request(self, path, body=None, headers=None, method=None):
        return resend_delayed_message(
            lambda: send_http_request(self.address, path, body, headers, method),
            lambda response: response.body.decode() if response.status == 503 else "",
        )

    def run_requests_command(self, *arguments, check=True):
        result = resend_delayed_message(
            lambda: self.cluster.run_twinfer("requests", *arguments, "--gateway-url", self.url, check=False),
            lambda result: result.stderr,
        )
        return check_exit_code(result) if check else result

    def read_access_entries(self):
        """Returns those in the process's log."""
        lines = (self.config_file.parent / "log").read_text().splitlines()
        messages = [json.loads(line)["message"] for line in lines if '"message":"access {' in line]
        return [json.loads(message.removeprefix("access ")) for message in messages]

    def wait_for_stored_document(self, name):
        """The gateway stores its documents, such as lifecycle records, in the background. `name` may be a kind."""

        def is_stored():
            if url := self.cluster.read_node_file(self.config_file.parent.name).get("database_url"):
                return name in query_database(url, "SELECT encode(kind || name, 'escape') FROM documents")
            # The gateway locks the database. A checkpoint moves a row from the first of these files to the second.
            paths = [self.data_directory / "spool.sqlite-wal", self.data_directory / "spool.sqlite"]
            return any(name.encode() in path.read_bytes() for path in paths)

        wait_until(is_stored, 60, f"the spool has the document {name}")

    def submit_scan(self, scan, query="", key=None, model="chest"):
        headers = {"Idempotency-Key": key} if key else {}
        return self.send_request(f"/v1/models/{model}/requests{query}", scan.read_bytes(), headers)

    def wait_for_result(self, request_id):
        for _ in range(5):
            response = self.send_request(f"/v1/requests/{request_id}?wait_s=60")
            assert response.status == 200, response.body
            if response.json["status"] != "pending":
                return response.json
        raise AssertionError(f"request {request_id} is still pending after 300 s")


def select_result(description):
    return {key: description.get(key) for key in RESULT_KEYS}


def compute_references(run_twinfer, model, scans):
    """Returns the result of each scan by its path."""
    lines = map(json.loads, run_twinfer("reference", model, *scans, "--json").stdout.splitlines())
    return {Path(line["scan"]): select_result(line) for line in lines}


def compile_chest_model(run_twinfer, directory, scan_count, labels=LABELS):
    """Returns the path of the compiled bundled model, and the generated scans that calibrated it."""
    generator = REPOSITORY / "tools/generate_scans.py"
    subprocess.run([sys.executable, generator, "--output", directory / "scans", "--count", str(scan_count)], check=True)
    model = directory / "chest.twm"
    arguments = ["--name", "chest", "--labels", ",".join(labels), "--calibration", directory / "scans"]
    run_twinfer("model", "compile", REPOSITORY / "models/chest_small.onnx", *arguments, "--output", model)
    return model, sorted((directory / "scans").iterdir())


def create_certificate(directory, name, address="127.0.0.1", issuer=None, key_options=("rsa:2048",)):
    """Returns the key and the certificate, which can be the `issuer` of others. It is self-signed without one."""
    key, certificate = directory / f"{name}.key", directory / f"{name}.crt"
    command = ["openssl", "req", "-x509", "-newkey", *key_options, "-nodes", "-keyout", key, "-out", certificate]
    command += ["-CAkey", issuer[0], "-CA", issuer[1]] if issuer else []
    subprocess.run([*command, "-subj", f"/CN={name}", "-addext", f"subjectAltName=IP:{address}"], check=True)
    return key, certificate
