"""Set-up and commands that the scripts about models share. Run them from the project's root."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path

from harness.cluster import Cluster, get_server_names
from harness.programs import Program
from small_models import compile_linear_model, write_scans

PROGRAM = Program(Path(os.environ.get("TWINFER_BINARY", "build/release/bin/twinfer")).resolve())
run_twinfer = PROGRAM.run_process
IS_CONTROL = "--control" in sys.argv[1:]
MODEL_NAME = "chest"


class SetupError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def run_check(check_promise):
    """`check_promise(directory)` returns whether the promise holds, and one line that describes the observation."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    directory = Path(tempfile.mkdtemp(prefix="twinfer-lifecycle-"))
    try:
        holds, observation = check_promise(directory)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {str(error).splitlines()[0] if str(error) else type(error).__name__}")
        sys.exit(2)
    finally:
        shutil.rmtree(directory, ignore_errors=True)
    print(f"{'HOLDS' if holds else 'BROKEN'}: {observation}")
    sys.exit(0 if holds else 1)


def poll_until(condition, timeout_s, interval_s=0.1):
    """Returns the first true result of `condition()`, or its last result at the timeout."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def compile_model(directory, seed, name=MODEL_NAME, flags=()):
    return compile_linear_model(run_twinfer, directory, name, seed=seed, flags=flags)


def create_scan(directory):
    return write_scans(directory / "scan", 1) / "000.png"


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1]


class LocalCluster(Cluster):
    def run_model_command(self, *arguments, check=True):
        return run_twinfer("model", *arguments, "--cluster", self.file, check=check)

    def start_model_command(self, *arguments):
        command = PROGRAM.build_command("model", *arguments, "--cluster", self.file)
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def publish_version(self, model, *flags):
        return json.loads(self.run_model_command("publish", model, "--json", *flags).stdout)["model_version"]

    def list_versions(self, *flags):
        versions = json.loads(self.run_model_command("list", "--json", *flags).stdout)["versions"]
        return {entry["model_version"]: entry for entry in versions}

    def get_credential_flags(self, name):
        prefix = self.directory / "credentials" / name
        return ["--certificate", f"{prefix}.crt", "--private-key", f"{prefix}.key"]

    def infer_scan(self, scan, *flags, hospital="hospital0", model_name=MODEL_NAME, deadline_s=10):
        """Returns the JSON result. If the command prints none, the result has only `status` and `error`."""
        arguments = ["--model", model_name, "--deadline-s", deadline_s, "--json", *self.get_credential_flags(hospital)]
        process = run_twinfer("infer", scan, "--cluster", self.file, *arguments, *flags, check=False)
        if process.stdout.strip():
            return json.loads(process.stdout)
        return {"status": "unresolved", "error": get_last_line(process.stderr)}

    def get_model_directory(self, server_name):
        return self.get_node_directory(server_name) / "data" / "models"

    def kill_nodes(self, names):
        self.stop_nodes(names, signal.SIGKILL)

    def erase_disk(self, server_name):
        data_directory = self.get_node_directory(server_name) / "data"
        shutil.rmtree(data_directory)
        data_directory.mkdir()

    def read_log(self, name):
        return (self.get_node_directory(name) / "log").read_text(errors="replace")

    def edit_cluster_file(self, pattern, replacement):
        replace_in_file(self.file, pattern, replacement)

    def reload_nodes(self):
        self.run_command("reload")

    def create_authority(self, organisation):
        """Returns the CA's certificate in PEM format."""
        prefix = self.directory / "credentials" / f"{organisation}-ca"
        files = ["--certificate", f"{prefix}.crt", "--private-key", f"{prefix}.key"]
        run_twinfer("certificate", "create-authority", "--organisation", organisation, *files)
        return Path(f"{prefix}.crt").read_text()

    def issue_certificate(self, organisation, name, role="vendor"):
        """Returns the flags that select the new credentials."""
        prefix, authority = (self.directory / "credentials" / stem for stem in (name, f"{organisation}-ca"))
        for suffix in ("key", "csr", "crt"):
            Path(f"{prefix}.{suffix}").unlink(missing_ok=True)
        subject = ["--role", role, "--name", name]
        run_twinfer("certificate", "request", *subject, "--private-key", f"{prefix}.key", "--output", f"{prefix}.csr")
        issuer = ["--ca-certificate", f"{authority}.crt", "--ca-private-key", f"{authority}.key"]
        run_twinfer("certificate", "issue", f"{prefix}.csr", *subject, *issuer, "--output", f"{prefix}.crt")
        return self.get_credential_flags(name)

    def add_organisation(self, organisation, role):
        """Edits the cluster file, and does not reload it."""
        table = (
            f"name = '{organisation}'\nroles = ['{role}']\nca_certificate = '''{self.create_authority(organisation)}'''"
        )
        self.file.write_text(f"{self.file.read_text()}\n[[organisations]]\n{table}\n")

    def add_vendor(self, organisation):
        self.add_organisation(organisation, "vendor")
        self.reload_nodes()
        return self.issue_certificate(organisation, organisation)

    def revoke_certificate(self, name, organisation):
        certificate = self.directory / "credentials" / f"{name}.crt"
        serial_number = json.loads(run_twinfer("certificate", "show", certificate, "--json").stdout)["serial_number"]
        self.edit_cluster_file(f"name = '{organisation}'", rf"\g<0>\nrevoked_serial_numbers = ['{serial_number}']")
        self.reload_nodes()

    def send_http_request(self, path, body=None, gateway_name="gateway0", timeout_s=90):
        """Returns the status and the parsed body."""
        port = self.read_processes()[gateway_name]["http_port"]
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
        try:
            connection.request("GET" if body is None else "POST", path, body)
            response = connection.getresponse()
            text = response.read()
            return response.status, json.loads(text) if text.startswith((b"{", b"[")) else {"text": text.decode()}
        finally:
            connection.close()

    def infer_through_gateway(self, scan, gateway_name="gateway0", model_name=MODEL_NAME, **query):
        path = f"/v1/models/{model_name}/infer" + (f"?{urllib.parse.urlencode(query)}" if query else "")
        return self.send_http_request(path, scan.read_bytes(), gateway_name)


def replace_in_file(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, path.read_text(), count=1)
    require(count == 1, f"{path.name} does not match {pattern!r}")
    path.write_text(text)


@contextlib.contextmanager
def start_cluster(directory, pair_count, *flags, dealer_count=1, gateway_count=0):
    """The links are not shaped unless `flags` says so."""
    cluster = LocalCluster(PROGRAM, directory)
    options = ["--pairs", pair_count, "--dealers", dealer_count, "--gateways", gateway_count]
    if "--round-trip-ms" not in flags:
        options += ["--round-trip-ms", 0, "--bandwidth-mbit-s", 0]
    with cluster.run_nodes(*options, *flags):
        yield cluster


def get_pair_servers(*pair_ids):
    return [name for pair_id in pair_ids for name in get_server_names(pair_id)]
