#!/usr/bin/env python3
"""Writes the credentials, node files and cluster file of a test fleet on the given hosts.

It acts as every organisation, with the commands of docs/guides/operations/, so its output holds all private keys and
is for tests and benchmarks only. A second run keeps the existing credentials, so larger counts extend a running fleet.

Output:
  cluster.toml              also names the credentials in clients/, for `load`, `model publish` and `status`
  nodes/NAME/node.toml      start with `twinfer ROLE --config`; a server or dealer needs only its directory and
                            cluster.toml
  nodes.json                name, role, host, port and metrics_port of each node
  https.crt, token          with gateways: the certificate and the token of their HTTPS interface
  authorities/, clients/

The fleet has no dealers unless --party0-dealer-hosts or --party1-dealer-hosts is given.

Example:
  tools/create_fleet.py --output fleet --party0-hosts a0,a1 --party1-hosts b0,b1
"""

import argparse
import dataclasses
import json
import secrets
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent


@dataclasses.dataclass(frozen=True)
class Member:
    """The holder of one certificate."""

    name: str
    role: str
    organisation: str


@dataclasses.dataclass(frozen=True)
class Node(Member):
    party: int  # A dealer's region.
    host: str
    port: int
    metrics_port: int


def run_twinfer(binary: Path, *arguments: object) -> None:
    result = subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(result.stderr.strip())


def get_credential_stem(member: Member) -> str:
    return f"nodes/{member.name}/node" if isinstance(member, Node) else f"clients/{member.name}"


def get_certificate_role(member: Member) -> str:
    return "hospital" if member.role == "gateway" else member.role


def create_authority(options: argparse.Namespace, organisation: str) -> None:
    stem = options.output / "authorities" / organisation
    stem.parent.mkdir(parents=True, exist_ok=True)
    if not Path(f"{stem}.crt").exists():
        files = ["--certificate", f"{stem}.crt", "--private-key", f"{stem}.key"]
        run_twinfer(options.twinfer, "certificate", "create-authority", "--organisation", organisation, *files)


def create_credentials(options: argparse.Namespace, member: Member) -> None:
    stem = options.output / get_credential_stem(member)
    stem.parent.mkdir(parents=True, exist_ok=True)
    if Path(f"{stem}.crt").exists():
        return
    subject = ["--role", get_certificate_role(member), "--name", member.name]
    request = f"{stem}.csr"
    run_twinfer(
        options.twinfer, "certificate", "request", *subject, "--private-key", f"{stem}.key", "--output", request
    )
    authority_stem = options.output / "authorities" / member.organisation
    authority = ["--ca-certificate", f"{authority_stem}.crt", "--ca-private-key", f"{authority_stem}.key"]
    run_twinfer(options.twinfer, "certificate", "issue", request, *subject, *authority, "--output", f"{stem}.crt")


def assign_servers(options: argparse.Namespace) -> list[Node]:
    hosts = [options.party0_hosts, options.party1_hosts]
    servers: list[Node] = []
    for pair in range(options.pairs or len(hosts[0])):
        for party in (0, 1):
            host = hosts[party][pair % len(hosts[party])]
            port = options.server_base_port + 2 * len(servers)
            servers.append(Node(f"pair{pair}-party{party}", "server", f"operator{party}", party, host, port, port + 1))
    return servers


def assign_dealers(options: argparse.Namespace) -> list[Node]:
    """The regions take turns, as long as both have unused hosts."""
    regions = [(1, options.party1_dealer_hosts), (0, options.party0_dealer_hosts)]
    host_count = sum(len(hosts) for _, hosts in regions)
    slots = [(party, hosts[index]) for index in range(host_count) for party, hosts in regions if index < len(hosts)]
    dealers = []
    for index in range(options.dealers or host_count):
        party, host = slots[index % host_count]
        port = options.dealer_base_port + 2 * index
        dealers.append(Node(f"dealer{index}", "dealer", "dealer-operator", party, host, port, port + 1))
    return dealers


def assign_gateways(options: argparse.Namespace) -> list[Node]:
    gateways = []
    for index, host in enumerate(options.gateway_hosts):
        port, hospital = options.gateway_base_port + 3 * index, f"hospital{index % options.hospitals}"
        gateways.append(Node(f"gateway{index}", "gateway", hospital, 0, host, port, port + 1))
    return gateways


def create_https_credentials(options: argparse.Namespace) -> None:
    """All gateways share one self-signed certificate. Each run replaces it."""
    names = ",".join(f"{'IP' if host.replace('.', '').isdigit() else 'DNS'}:{host}" for host in options.gateway_hosts)
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
    command += ["-subj", "/CN=gateways", "-addext", f"subjectAltName={names}"]
    command += ["-keyout", "https.key", "-out", "https.crt"]
    subprocess.run(command, cwd=options.output, capture_output=True, check=True)


def get_gateway_keys(options: argparse.Namespace, gateway: Node) -> dict[str, object]:
    keys: dict[str, object] = {"default_model": "chest", "http.token_file": "../../token"}
    if options.loopback_gateways:
        return keys | {"listen_address": f"127.0.0.1:{gateway.port}"}
    return keys | {
        "http.certificate": "../../https.crt",
        "http.private_key": "../../https.key",
        "dicom.listen_address": f"{options.listen_host}:{gateway.port + 2}",
        "dicom.calling_ae_titles": ["STORESCU"],
    }


def format_keys(node: Node) -> list[str]:
    return [f'name = "{node.name}"', f'organisation = "{node.organisation}"', f'address = "{node.host}:{node.port}"']


def format_cluster_file(output: Path, servers: list[Node], dealers: list[Node], clients: list[Member]) -> str:
    tables = ["format_version = 1"]
    for name, role in {member.organisation: member.role for member in [*servers, *dealers, *clients]}.items():
        certificate = (output / "authorities" / f"{name}.crt").read_text()
        tables.append(f'[[organisations]]\nname = "{name}"\nroles = ["{role}"]\nca_certificate = """\n{certificate}"""')
    for pair in range(len(servers) // 2):
        parties = [f"party{party} = {{ {', '.join(format_keys(servers[2 * pair + party]))} }}" for party in (0, 1)]
        tables.append("\n".join(["[[pairs]]", f"id = {pair}", *parties]))
    for dealer in dealers:
        tables.append("\n".join(["[[dealers]]", *format_keys(dealer), f'region = "party{dealer.party}"']))
    for client in clients:
        header = "[[hospital_credentials]]" if client.role == "hospital" else f"[{client.role}_credentials]"
        stem = get_credential_stem(client)
        tables.append(f'{header}\ncertificate = "{stem}.crt"\nprivate_key = "{stem}.key"')
    return "\n\n".join(tables) + "\n"


def write_node_file(options: argparse.Namespace, node: Node) -> None:
    keys: dict[str, object] = {
        "name": node.name,
        "cluster_file": "../../cluster.toml",
        "certificate": "node.crt",
        "private_key": "node.key",
        "listen_address": f"{options.listen_host}:{node.port}",
        "metrics_address": f"{options.metrics_host}:{node.metrics_port}",
    }
    if node.role == "gateway":
        keys |= get_gateway_keys(options, node)
    if node.role != "dealer":
        keys["data_directory"] = str(options.data_directory / node.name) if options.data_directory else "data"
    lines = ["format_version = 1", *(f"{key} = {json.dumps(value)}" for key, value in keys.items())]
    lines += getattr(options, f"{node.role}_set")
    path = options.output / "nodes" / node.name / "node.toml"
    path.write_text("\n".join(lines) + "\n")
    run_twinfer(options.twinfer, "config", "check", node.role, path)


def parse_hosts(text: str) -> list[str]:
    hosts = [host.strip() for host in text.split(",")]
    if not all(hosts):
        raise argparse.ArgumentTypeError("expected host names separated by commas")
    return hosts


def parse_count(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("expected at least 1")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--twinfer", type=Path, default=REPOSITORY / "build/release/bin/twinfer")
    parser.add_argument("--output", type=Path, required=True, help="a directory")
    for party in (0, 1):
        parser.add_argument(f"--party{party}-hosts", type=parse_hosts, required=True, help="used in turn")
        parser.add_argument(f"--party{party}-dealer-hosts", type=parse_hosts, default=[], help="in that party's region")
    parser.add_argument("--gateway-hosts", type=parse_hosts, default=[], help="one gateway on each")
    parser.add_argument("--loopback-gateways", action="store_true", help="plain HTTP, for `load --gateway-url`")
    parser.add_argument("--pairs", type=parse_count, help="default: one per host of party 0")
    parser.add_argument("--dealers", type=parse_count, help="default: one per dealer host")
    parser.add_argument("--hospitals", type=parse_count, default=40)
    parser.add_argument("--server-base-port", type=int, default=7000, help="each server takes the next two ports")
    parser.add_argument("--dealer-base-port", type=int, default=12000, help="each dealer takes the next two ports")
    parser.add_argument("--gateway-base-port", type=int, default=14000, help="three each: HTTPS, metrics and DICOM")
    parser.add_argument("--listen-host", default="0.0.0.0")
    parser.add_argument("--metrics-host", default="127.0.0.1")
    parser.add_argument(
        "--data-directory", type=Path, help="servers use its subdirectory NAME (default: beside node.toml)"
    )
    for role in ("server", "dealer", "gateway"):
        parser.add_argument(f"--{role}-set", action="append", default=[], metavar="KEY=VALUE", help="TOML; repeatable")
    options = parser.parse_args()
    if options.dealers and not options.party0_dealer_hosts + options.party1_dealer_hosts:
        parser.error("--dealers requires --party0-dealer-hosts or --party1-dealer-hosts")
    return options


def main() -> None:
    options = parse_arguments()
    servers, dealers = assign_servers(options), assign_dealers(options)
    clients = [Member(role, role, role) for role in ("vendor", "monitor")]
    clients += [Member(f"hospital{index}", "hospital", f"hospital{index}") for index in range(options.hospitals)]
    nodes = servers + dealers + assign_gateways(options)
    members = [*nodes, *clients]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: create_authority(options, name), {member.organisation for member in members}))
        list(executor.map(lambda member: create_credentials(options, member), members))
        (options.output / "cluster.toml").write_text(format_cluster_file(options.output, servers, dealers, clients))
        if options.gateway_hosts:
            (options.output / "token").write_text(secrets.token_hex(24) + "\n")
        if options.gateway_hosts and not options.loopback_gateways:
            create_https_credentials(options)
        list(executor.map(lambda node: write_node_file(options, node), nodes))
    (options.output / "nodes.json").write_text(json.dumps(list(map(dataclasses.asdict, nodes)), indent=2))
    print(options.output / "cluster.toml")


if __name__ == "__main__":
    main()
