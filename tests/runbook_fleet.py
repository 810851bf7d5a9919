"""Runs the commands of docs/guides/operations/, with one directory per machine."""

import os
import re
import shutil
import subprocess
import tomllib

from conftest import REPOSITORY, reserve_address, wait_until
from gateway_client import send_http_request

SECTIONS = {
    section.partition("\n")[0]: "".join(re.findall(r"(?s)```sh\n(.*?)```", section))
    for page in REPOSITORY.glob("docs/guides/operations/*.md")
    for section in re.split(r"\n##+ ", page.read_text())[1:]
    if "```sh" in section
}
UNIT = (REPOSITORY / "deploy/systemd/twinfer@.service").read_text().replace("%i", "$SERVICE").replace("/usr/bin/", "")
# Runs the unit's commands, and stands in for the package's user.
PRELUDE = """
chown() {{ :; }}
start_unit() {{
  {start} >>log 2>&1 & echo $! >pid
  until curl --silent --output /dev/null "http://$METRICS_ADDRESS/healthz"; do kill -0 $!; sleep 0.05; done
}}
stop_unit() {{ kill "$(cat pid)"; while ps -o stat= -p "$(cat pid)" | grep -qv Z; do sleep 0.05; done; rm pid; }}
systemctl() {{
  case "$*" in
    "enable --now twinfer@$SERVICE") start_unit ;;
    "disable --now twinfer@$SERVICE") stop_unit ;;
    "restart twinfer@$SERVICE") stop_unit; start_unit ;;
    "reload twinfer@$SERVICE") MAINPID=$(cat pid); {reload} ;;
    *) return 1 ;;
  esac
}}
""".format(start=re.search("ExecStart=(.*)", UNIT)[1], reload="; ".join(re.findall("ExecReload=(.*)", UNIT)))


class Fleet:
    """A machine is named after its node, client or organisation. The cluster file is edited on "editor"."""

    def __init__(self, root, binary, exit_stack):
        self.root, self.binary, self.exit_stack = root, binary, exit_stack
        self.variables = {}
        self.binaries = {}  # Of the machines that have installed another release.
        self.node_names = []
        self.executed_sections = set()
        self.add_machine("editor")
        self.cluster_file = root / "editor/cluster.toml"

    def add_machine(self, name, **variables):
        (self.root / name / "etc").mkdir(parents=True)
        self.variables[name] = {"NAME": name, **variables}

    def run_section(self, title, machine, check=True, **variables):
        self.executed_sections.add(title)
        directory = self.root / machine
        script = (PRELUDE + SECTIONS[title]).replace("/etc/twinfer", f"{directory}/etc")
        script = script.replace("/var/lib/twinfer", f"{directory}/data")
        environment = {
            "PATH": f"{self.binaries.get(machine, self.binary).parent}:{os.environ['PATH']}",
            **self.variables[machine],
            **variables,
        }
        result = subprocess.run(
            ["bash", "-euc", script], cwd=directory, env=environment, capture_output=True, text=True, timeout=120
        )
        assert not check or result.returncode == 0, f"{title} on {machine}: {result.stderr}"
        return result

    def read_gateway_token(self):
        return (self.root / "ward/etc/tokens").read_text().split()[1]

    def send_gateway_request(self, path, body=None):
        headers = {"Authorization": f"Bearer {self.read_gateway_token()}"}
        return send_http_request(self.variables["ward"]["ADDRESS"], path, body, headers)

    def send_file(self, source_machine, file_name, destination_machine):
        assert b"PRIVATE KEY" not in (self.root / source_machine / file_name).read_bytes()
        shutil.copy(self.root / source_machine / file_name, self.root / destination_machine)

    def add_organisation(self, name, role):
        self.add_machine(name, ORGANISATION=name, ROLE=role)
        self.run_section("Create a CA", name)
        with self.cluster_file.open("a") as file:
            file.write((self.root / name / "organisation.toml").read_text())

    def certify_machine(self, name, request_section="Request a certificate"):
        variables = self.variables[name]
        self.run_section(request_section, name)
        self.send_file(name, f"{name}.csr", variables["ORGANISATION"])
        self.run_section("Issue a certificate", variables["ORGANISATION"], **variables)
        self.send_file(variables["ORGANISATION"], f"{name}.crt", name)

    def renew_certificate(self, name):
        self.certify_machine(name, "Request a renewal")
        if name in self.node_names:
            self.run_section("Renew a certificate", name)
        else:
            (key,) = (self.root / name / "etc").glob("*.key.new")
            key.rename(key.with_suffix(""))

    def edit_cluster_file(self, title, machine):
        self.send_file("editor", "cluster.toml", machine)
        self.run_section(title, machine)
        self.send_file(machine, "cluster.toml", "editor")

    def add_member(self, name, role, organisation):
        addresses = {key: self.exit_stack.enter_context(reserve_address()) for key in ("ADDRESS", "METRICS_ADDRESS")}
        service = "gateway" if role == "hospital" else role
        limits = {"MEMORY_LIMIT_MIB": "4096", "LINK_RATE_MBIT_S": "1000"}
        self.add_machine(name, ROLE=role, SERVICE=service, ORGANISATION=organisation, **addresses, **limits)
        self.certify_machine(name)
        return addresses["ADDRESS"]

    def add_pair(self, pair):
        addresses = {
            f"PARTY{party}_ADDRESS": self.add_member(f"pair{pair}-party{party}", "server", f"operator{party}")
            for party in (0, 1)
        }
        self.run_section("Add a pair", "editor", PAIR_ID=str(pair), **addresses)

    def sign_pairs(self):
        for organisation in ("operator0", "operator1"):
            self.edit_cluster_file("Sign the pairs", organisation)

    def read_serial_number(self):
        return tomllib.loads(self.cluster_file.read_text())["pair_update"]["serial_number"]

    def install_binary(self, machine, binary):
        self.binaries[machine] = self.root / machine / "twinfer"
        self.binaries[machine].symlink_to(binary)

    def add_dealer(self, name, region):
        if "dealer-operator" not in self.variables:
            self.add_organisation("dealer-operator", "dealer")
        address = self.add_member(name, "dealer", "dealer-operator")
        self.run_section("Add a dealer", "editor", NAME=name, ADDRESS=address, REGION=region)

    def start_node(self, name):
        self.send_file("editor", "cluster.toml", name)
        self.run_section("Start a gateway" if self.variables[name]["ROLE"] == "hospital" else "Start a node", name)
        self.node_names.append(name)

    def start_nodes(self, *names):
        for name in names:
            self.start_node(name)
        self.wait_until_current()

    def stop_nodes(self, *names):
        for name in names:
            self.run_section("Stop a node", name)
            self.node_names.remove(name)

    def delete_tables(self, pattern):
        tables = self.cluster_file.read_text().split("\n\n")
        self.cluster_file.write_text("\n\n".join(table for table in tables if not re.search(pattern, table)) + "\n")

    def apply_cluster_file(self, names=None):
        for name in names or self.node_names:
            self.send_file("editor", "cluster.toml", name)
            self.run_section("Apply a cluster file", name)

    def wait_until_current(self):
        def is_current():
            result = self.run_section("Check the fleet", "status", check=False)
            return result.returncode == 0 and "another cluster file" not in result.stdout

        self.send_file("editor", "cluster.toml", "status")
        wait_until(is_current, 120)

    def get_client_flags(self, name):
        certificate, key = (
            self.root / name / f"{name}.crt",
            self.root / name / f"etc/{self.variables[name]['ROLE']}.key",
        )
        return ["--cluster", self.cluster_file, "--certificate", certificate, "--private-key", key]
