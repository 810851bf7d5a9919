"""Runs the commands of docs/operations.md, with one directory per machine."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time

import pytest
from conftest import REPOSITORY, wait_until
from small_models import compile_linear_model, write_scans

SECTIONS = {
    section.partition("\n")[0]: "".join(re.findall(r"(?s)```sh\n(.*?)```", section))
    for section in (REPOSITORY / "docs/operations.md").read_text().split("\n## ")
    if "```sh" in section
}
UNIT = (REPOSITORY / "deploy/systemd/twinfer@.service").read_text().replace("%i", "$ROLE").replace("/usr/bin/", "")
# Runs the unit's commands, and stands in for the package's user.
PRELUDE = """
chown() {{ :; }}
start_unit() {{ {start} >>log 2>&1 & echo $! >pid; }}
stop_unit() {{ kill "$(cat pid)"; while ps -o stat= -p "$(cat pid)" | grep -qv Z; do sleep 0.05; done; rm pid; }}
systemctl() {{
  case "$*" in
    "enable --now twinfer@$ROLE") start_unit ;;
    "disable --now twinfer@$ROLE") stop_unit ;;
    "restart twinfer@$ROLE") stop_unit; start_unit ;;
    "reload twinfer@$ROLE") MAINPID=$(cat pid); {reload} ;;
    *) return 1 ;;
  esac
}}
""".format(start=re.search("ExecStart=(.*)", UNIT)[1], reload="; ".join(re.findall("ExecReload=(.*)", UNIT)))


class Fleet:
    """A machine is named after its node, client or organisation. The cluster file is edited on "editor"."""

    def __init__(self, root, binary, exit_stack):
        self.root, self.binary, self.exit_stack = root, binary, exit_stack
        self.variables = {}
        self.node_names = []
        self.executed_sections = set()
        self.add_machine("editor")
        self.cluster_file = root / "editor/cluster.toml"

    def reserve_address(self):
        reservation = self.exit_stack.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{reservation.getsockname()[1]}"

    def add_machine(self, name, **variables):
        (self.root / name / "etc").mkdir(parents=True)
        self.variables[name] = {"NAME": name, **variables}

    def run_section(self, title, machine, check=True, **variables):
        self.executed_sections.add(title)
        directory = self.root / machine
        script = (PRELUDE + SECTIONS[title]).replace("/etc/twinfer", f"{directory}/etc")
        script = script.replace("/var/lib/twinfer", f"{directory}/data")
        environment = {"PATH": f"{self.binary.parent}:{os.environ['PATH']}", **self.variables[machine], **variables}
        result = subprocess.run(
            ["bash", "-euc", script], cwd=directory, env=environment, capture_output=True, text=True, timeout=120
        )
        assert not check or result.returncode == 0, f"{title} on {machine}: {result.stderr}"
        return result

    def send_file(self, source_machine, file_name, destination_machine):
        assert b"PRIVATE KEY" not in (self.root / source_machine / file_name).read_bytes()
        shutil.copy(self.root / source_machine / file_name, self.root / destination_machine)

    def add_organisation(self, name, role):
        self.add_machine(name, ORGANISATION=name, ROLE=role)
        self.run_section("Create a CA", name)
        with self.cluster_file.open("a") as file:
            file.write((self.root / name / "organisation.toml").read_text())

    def certify_machine(self, name):
        variables = self.variables[name]
        self.run_section("Request a certificate", name)
        self.send_file(name, f"{name}.csr", variables["ORGANISATION"])
        self.run_section("Issue a certificate", variables["ORGANISATION"], **variables)
        self.send_file(variables["ORGANISATION"], f"{name}.crt", name)

    def add_member(self, name, role, organisation):
        addresses = {"ADDRESS": self.reserve_address(), "METRICS_ADDRESS": self.reserve_address()}
        self.add_machine(name, ROLE=role, ORGANISATION=organisation, **addresses)
        self.certify_machine(name)
        return addresses["ADDRESS"]

    def add_pair(self, pair):
        addresses = {
            f"PARTY{party}_ADDRESS": self.add_member(f"pair{pair}-party{party}", "server", f"operator{party}")
            for party in (0, 1)
        }
        self.run_section("Add a pair", "editor", PAIR_ID=str(pair), **addresses)

    def add_dealer(self, name, region):
        address = self.add_member(name, "dealer", "dealer-operator")
        self.run_section("Add a dealer", "editor", NAME=name, ADDRESS=address, REGION=region)

    def start_nodes(self, *names):
        for name in names:
            self.send_file("editor", "cluster.toml", name)
            self.run_section("Start a node", name)
            self.node_names.append(name)
        self.wait_until_current()

    def apply_cluster_file(self):
        for name in self.node_names:
            self.send_file("editor", "cluster.toml", name)
            self.run_section("Apply a cluster file", name)

    def wait_until_current(self):
        def is_current():
            result = self.run_section("Check the fleet", "status", check=False)
            return result.returncode == 0 and "another cluster file" not in result.stdout

        self.send_file("editor", "cluster.toml", "status")
        wait_until(is_current)

    def get_client_flags(self, name):
        certificate, key = (
            self.root / name / f"{name}.crt",
            self.root / name / f"etc/{self.variables[name]['ROLE']}.key",
        )
        return ["--cluster", self.cluster_file, "--certificate", certificate, "--private-key", key]


@pytest.fixture
def fleet(tmp_path, twinfer_binary):
    with contextlib.ExitStack() as exit_stack:
        yield Fleet(tmp_path / "machines", twinfer_binary, exit_stack)
    for path in tmp_path.glob("machines/*/pid"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(path.read_text()), signal.SIGKILL)
    for path in tmp_path.glob("machines/*/log"):
        print(path, path.read_text(), sep="\n")


def test_the_runbook_works_as_written(fleet, run_twinfer, tmp_path):
    roles = {"operator0": "server", "operator1": "server", "dealer-operator": "dealer"}
    for organisation, role in (roles | {"vendor": "vendor", "clinic": "hospital"}).items():
        fleet.add_organisation(organisation, role)
    for member in [
        ("status", "monitor", "operator0"),
        ("publisher", "vendor", "vendor"),
        ("ward", "hospital", "clinic"),
    ]:
        fleet.add_member(*member)
    fleet.add_pair(0)
    fleet.add_dealer("dealer0", "party0")
    fleet.start_nodes("dealer0", "pair0-party0", "pair0-party1")

    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 5)
    run_twinfer("model", "publish", model, "--activate", *fleet.get_client_flags("publisher"))

    def infer_scans(*arguments, **options):
        flags = ["--model", "linear", "--json", *fleet.get_client_flags("ward")]
        return run_twinfer("infer", scans, *flags, *arguments, **options)

    def get_logits(result):
        return [json.loads(line).get("logits_fixed_point") for line in result.stdout.splitlines()]

    def query_nodes():
        output = run_twinfer("status", "--json", *fleet.get_client_flags("status")).stdout
        return {node["name"]: node for node in json.loads(output)["nodes"]}

    expected_logits = get_logits(run_twinfer("reference", model, scans, "--json"))
    assert get_logits(infer_scans()) == expected_logits

    # A renewal with a new key keeps the session.
    expiry_time = query_nodes()["pair0-party1"]["certificate_expiry_unix_time_s"]
    (fleet.root / "pair0-party1/etc/server.key").unlink()
    wait_until(lambda: time.time() > expiry_time - 365 * 86400 + 1)
    log = fleet.root / "pair0-party1/log"
    line_count = len(log.read_text().splitlines())
    fleet.certify_machine("pair0-party1")
    fleet.run_section("Renew a certificate", "pair0-party1")
    wait_until(lambda: query_nodes()["pair0-party1"]["certificate_expiry_unix_time_s"] > expiry_time)
    assert get_logits(infer_scans()) == expected_logits
    assert not [line for line in log.read_text().splitlines()[line_count:] if "session" in line]

    # A new pair and dealer replace the first ones.
    fleet.add_pair(1)
    fleet.add_dealer("dealer1", "party1")
    fleet.apply_cluster_file()
    fleet.start_nodes("dealer1", "pair1-party0", "pair1-party1")
    fleet.run_section("Drain a pair", "editor", PAIR_ID="0")
    fleet.run_section("Drain a dealer", "editor", NAME="dealer0")
    fleet.apply_cluster_file()
    fleet.wait_until_current()
    fleet.run_section("Stop a node", "dealer0")
    fleet.node_names.remove("dealer0")
    wait_until(lambda: query_nodes()["pair1-party0"]["pool_bundle_count"] > 0)
    for name in ("pair1-party0", "pair1-party1", "dealer1"):
        fleet.run_section("Upgrade", name)
    wait_until(lambda: fleet.run_section("Check the fleet", "status", check=False).returncode == 0)
    assert get_logits(infer_scans()) == expected_logits

    # The revoked client keeps its old cluster file, so it is the servers that refuse it.
    serial_number = json.loads((fleet.root / "clinic/issued.txt").read_text())["serial_number"]
    fleet.send_file("editor", "cluster.toml", "ward")
    fleet.run_section("Revoke a certificate", "editor", ORGANISATION="clinic", SERIAL_NUMBER=serial_number)
    fleet.apply_cluster_file()
    fleet.wait_until_current()
    fleet.cluster_file = fleet.root / "ward/cluster.toml"
    assert "rejected the local certificate" in infer_scans(check=False).stderr

    for party in (0, 1):
        for name in (f"pair0-party{party}", f"pair1-party{party}"):
            fleet.run_section("Export the ledgers", name)
            fleet.send_file(name, f"{name}.export", f"operator{party}")
        fleet.run_section("Merge the exports", f"operator{party}")
        fleet.send_file(f"operator{party}", f"operator{party}.export", "editor")
    report = json.loads(fleet.run_section("Audit", "editor").stdout)
    assert (report["consumed_bundle_count"], report["reused_bundle_count"]) == (15, 0)

    assert fleet.executed_sections == set(SECTIONS)
    for line in log.read_text().splitlines():
        assert list(json.loads(line)) == ["time", "level", "role", "node", "message"]
