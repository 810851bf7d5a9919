"""The runbook's procedures."""

import concurrent.futures
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import pytest
from conftest import REPOSITORY, edit_file, get_release_binary, parse_logits, wait_until
from gateway_client import create_certificate
from harness.cluster import Cluster
from harness.programs import Program
from runbook_fleet import SECTIONS, UNIT, Fleet
from small_models import compile_deep_model, compile_linear_model, write_scans

ROLES = {"operator0": "server", "operator1": "server", "vendor": "vendor", "clinic": "hospital"}
DEALER_SECTIONS = {"Add a dealer", "Drain a dealer", "Change the mode"}
CA_REPLACEMENT_SECTIONS = {"Start a gateway", "Replace a CA", "Remove the previous CA"}
UPDATE_SECTIONS = {
    "Publish the new version",
    "Try the new version",
    "Activate a version",
    "Retire the previous version",
}
UPDATE_SECTIONS |= {"Sign the pairs", "Upgrade a server", "Abandon an upgrade"}


@pytest.fixture
def fleet(tmp_path, twinfer_binary):
    with contextlib.ExitStack() as exit_stack:
        new_fleet = Fleet(tmp_path / "machines", twinfer_binary, exit_stack)
        for organisation, role in ROLES.items():
            new_fleet.add_organisation(organisation, role)
        new_fleet.add_member("status", "monitor", "operator0")
        new_fleet.add_member("publisher", "vendor", "vendor")
        new_fleet.add_member("ward", "hospital", "clinic")
        new_fleet.add_pair(0)
        yield new_fleet
    for path in tmp_path.glob("machines/*/pid"):
        pid = int(path.read_text())
        # Another process may have reused the pid of a node that has exited.
        with contextlib.suppress(FileNotFoundError, PermissionError, ProcessLookupError):
            if path.parent.samefile(f"/proc/{pid}/cwd"):
                os.kill(pid, signal.SIGKILL)
    for path in tmp_path.glob("machines/*/log"):
        print(path, path.read_text(), sep="\n")


class Clients:
    """The commands of a fleet's vendor, hospital and monitor."""

    def __init__(self, fleet, run_twinfer, directory, model=None):
        self.fleet, self.run_twinfer = fleet, run_twinfer
        model = model or compile_linear_model(run_twinfer, directory, "linear")
        self.scans = write_scans(directory / "scans", 5)
        self.expected_logits = parse_logits(run_twinfer("reference", model, self.scans, "--json").stdout)
        output = run_twinfer("model", "publish", model, "--activate", "--json", *fleet.get_client_flags("publisher"))
        self.version = json.loads(output.stdout)["model_version"]
        self.logits_by_version = {self.version: self.expected_logits[0]}

    def infer_scans(self, **options):
        flags = ["--model", "linear", "--json", *self.fleet.get_client_flags("ward")]
        return self.run_twinfer("infer", self.scans, *flags, **options)

    def check_results(self):
        assert parse_logits(self.infer_scans().stdout) == self.expected_logits

    def classify_scan(self):
        """Returns the gateway's result for the first scan."""
        response = self.fleet.send_gateway_request("/v1/models/linear/infer", (self.scans / "000.png").read_bytes())
        assert response.json.get("status") == "succeeded", response.body
        return response.json

    @contextlib.contextmanager
    def load_gateway(self):
        """Yields a function that waits for the open requests and 10 further results. Every result must be right."""
        latencies_s, thread_ids = [], []

        def check_result():
            result = self.classify_scan()
            assert result["logits_fixed_point"] == self.logits_by_version[result["model_version"]]
            latencies_s.append(result["latency_s"])
            thread_ids.append(threading.get_ident())

        def wait_for_results():
            earlier_count = len(thread_ids)
            wait_until(lambda: len(thread_ids) >= earlier_count + 10, 60)
            wait_until(lambda: set(thread_ids[earlier_count:]) == set(thread_ids), 60)

        with repeat_in_background(check_result):
            wait_for_results()
            yield wait_for_results
            wait_for_results()
        print(f"{len(latencies_s)} results, the slowest after {max(latencies_s)} s")

    def query_gateways(self):
        output = self.run_twinfer("status", "--json", *self.fleet.get_client_flags("status"), check=False).stdout
        return json.loads(output)["gateways"]

    def query_nodes(self, **options):
        output = self.run_twinfer("status", "--json", *self.fleet.get_client_flags("status"), **options).stdout
        return {node["name"]: node for node in json.loads(output)["nodes"]}


def test_the_runbook_works_as_written(fleet, run_twinfer, tmp_path):
    fleet.start_nodes("pair0-party0", "pair0-party1")
    clients = Clients(fleet, run_twinfer, tmp_path)
    assert [node["mode"] for node in clients.query_nodes().values()] == ["pair", "pair"]
    clients.check_results()

    # A renewal with a new key keeps the session.
    expiry_time = clients.query_nodes()["pair0-party1"]["certificate_expiry_unix_time_s"]
    wait_until(lambda: time.time() > expiry_time - 365 * 86400 + 1)
    log = fleet.root / "pair0-party1/log"
    line_count = len(log.read_text().splitlines())
    fleet.certify_machine("pair0-party1", "Request a renewal")
    fleet.apply_cluster_file()  # The node's files stay valid while the renewal is pending.
    fleet.run_section("Renew a certificate", "pair0-party1")
    wait_until(lambda: clients.query_nodes()["pair0-party1"]["certificate_expiry_unix_time_s"] > expiry_time)
    clients.check_results()
    assert not [line for line in log.read_text().splitlines()[line_count:] if "session" in line]

    # A new pair replaces the first one.
    fleet.add_pair(1)
    fleet.apply_cluster_file()
    fleet.start_nodes("pair1-party0", "pair1-party1")
    fleet.run_section("Drain a pair", "editor", PAIR_ID="0")
    fleet.apply_cluster_file()
    fleet.wait_until_current()
    wait_until(lambda: clients.query_nodes()["pair1-party0"]["pool_bundle_count"] > 0)
    for name in ("pair1-party0", "pair1-party1"):
        fleet.run_section("Restart a node", name)
    fleet.wait_until_current()
    clients.check_results()

    fleet.run_section("Report the usage", "status")
    fleet.stop_nodes("pair0-party0", "pair0-party1")
    fleet.delete_tables("pair0-")
    fleet.apply_cluster_file()
    fleet.wait_until_current()
    assert list(clients.query_nodes()) == ["pair1-party0", "pair1-party1"]

    # A server that starts with three failed checks refuses its partner until they are cleared.
    for index in range(3):
        (fleet.root / f"pair1-party0/data/server/failed_checks/{index:032x}").touch()
    fleet.run_section("Restart a node", "pair1-party0")
    assert clients.query_nodes(check=False)["pair1-party0"]["failed_check_count"] == 3
    assert fleet.run_section("Check the fleet", "status", check=False).returncode == 1
    fleet.run_section("Clear failed checks", "pair1-party0")
    fleet.wait_until_current()
    clients.check_results()

    # The only pair loses both disks. Its ledgers were exported, and its shares were backed up.
    server_names = ["pair1-party0", "pair1-party1"]
    for name in server_names:
        fleet.run_section("Back up a server", name)
        fleet.run_section("Export the ledgers", name)
    fleet.run_section("Report the usage", "status")
    fleet.stop_nodes(*server_names)
    for name in server_names:
        shutil.rmtree(fleet.root / name / "data")
        fleet.run_section("Restore a server", name)
    fleet.start_nodes(*server_names)
    clients.check_results()
    usage = fleet.run_section("Report the usage", "status").stdout
    assert sum(map(int, re.findall(r"clinic +linear +(\d+)", usage))) == 25

    # The revoked client keeps its old cluster file, so it is the servers that refuse it.
    serial_number = json.loads((fleet.root / "clinic/issued.txt").read_text())["serial_number"]
    fleet.send_file("editor", "cluster.toml", "ward")
    fleet.run_section("Revoke a certificate", "editor", ORGANISATION="clinic", SERIAL_NUMBER=serial_number)
    fleet.apply_cluster_file()
    fleet.wait_until_current()
    fleet.cluster_file = fleet.root / "ward/cluster.toml"
    assert "rejected the local certificate" in clients.infer_scans(check=False).stderr

    for party in (0, 1):
        for name in (f"pair0-party{party}", f"pair1-party{party}"):
            fleet.run_section("Export the ledgers", name)
            for path in (fleet.root / name).glob("*.export"):
                fleet.send_file(name, path.name, f"operator{party}")
            fleet.run_section("Merge the exports", f"operator{party}")
        fleet.send_file(f"operator{party}", f"operator{party}.export", "editor")
    report = json.loads(fleet.run_section("Audit", "editor").stdout)
    assert (report["consumed_bundle_count"], report["reused_bundle_count"]) == (25, 0)

    assert fleet.executed_sections == set(SECTIONS) - CA_REPLACEMENT_SECTIONS - DEALER_SECTIONS - UPDATE_SECTIONS
    for line in log.read_text().splitlines():
        assert list(json.loads(line)) == ["time", "level", "role", "node", "message"]


def test_a_fleet_starts_to_use_dealers_replaces_one_and_stops_using_them(fleet, run_twinfer, tmp_path):
    server_names = ["pair0-party0", "pair0-party1"]
    fleet.start_nodes(*server_names)
    clients = Clients(fleet, run_twinfer, tmp_path)

    def change_mode(expected_mode):
        for name in server_names:
            fleet.send_file("editor", "cluster.toml", name)
            assert fleet.run_section("Apply a cluster file", name, check=False).returncode != 0
            assert clients.query_nodes(check=False)[name]["mode"] != expected_mode
            fleet.run_section("Change the mode", name)
        fleet.wait_until_current()
        assert [clients.query_nodes()[name]["mode"] for name in server_names] == [expected_mode] * 2
        clients.check_results()

    fleet.add_dealer("dealer0", "party0")
    fleet.start_node("dealer0")
    change_mode("dealers")

    fleet.add_dealer("dealer1", "party1")
    fleet.start_node("dealer1")
    fleet.run_section("Drain a dealer", "editor", NAME="dealer0")
    fleet.apply_cluster_file()
    fleet.wait_until_current()
    fleet.stop_nodes("dealer0")
    fleet.delete_tables("dealer0")
    fleet.apply_cluster_file()
    fleet.run_section("Restart a node", "dealer1")
    fleet.run_section(
        "Restart a node", "pair0-party0"
    )  # The restart empties the pool, so dealer1 supplies the next scans.
    fleet.wait_until_current()
    assert list(clients.query_nodes()) == [*server_names, "dealer1"]
    clients.check_results()

    fleet.delete_tables("dealer1")
    change_mode("pair")
    fleet.stop_nodes("dealer1")
    clients.check_results()
    assert fleet.executed_sections >= DEALER_SECTIONS


@contextlib.contextmanager
def repeat_in_background(function, thread_count=4):
    """Calls `function` until the block ends, and raises its exceptions."""
    has_ended = threading.Event()

    def repeat_call():
        while not has_ended.wait(0.05):
            function()

    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(repeat_call) for _ in range(thread_count)]
        try:
            yield
        finally:
            has_ended.set()
    for future in futures:
        future.result()


@pytest.mark.parametrize("dealer_names", [[], ["dealer0", "dealer1"]], ids=["generation", "dealers"])
def test_every_organisation_replaces_its_ca_without_a_failed_request(fleet, run_twinfer, tmp_path, dealer_names):
    fleet.add_pair(1)
    for party, name in enumerate(dealer_names):
        fleet.add_dealer(name, f"party{party}")
    server_names = [f"pair{pair}-party{party}" for pair in (0, 1) for party in (0, 1)]
    fleet.start_nodes(*dealer_names, *server_names, "ward")

    def run_vendor_command(*arguments):
        return json.loads(run_twinfer("model", *arguments, "--json", *fleet.get_client_flags("publisher")).stdout)

    model, scan = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 1) / "000.png"
    retired_version = run_vendor_command("publish", model)["model_version"]
    active_version = run_vendor_command("publish", model, "--new-version", "--activate")["model_version"]
    run_vendor_command("retire", retired_version)
    (expected_logits,) = parse_logits(run_twinfer("reference", model, scan, "--json").stdout)
    results = []

    def classify_scan():
        response = fleet.send_gateway_request("/v1/models/linear/infer", scan.read_bytes())
        assert response.json.get("logits_fixed_point") == expected_logits, response.body
        results.append(response.json)

    with repeat_in_background(classify_scan):
        # The vendor precedes the operators, so that every server restarts without the vendor's previous CA.
        for organisation in [*reversed(ROLES), *(["dealer-operator"] if dealer_names else [])]:
            fleet.edit_cluster_file("Replace a CA", organisation)
            fleet.apply_cluster_file()
            for name, variables in fleet.variables.items():
                if name != organisation and variables.get("ORGANISATION") == organisation:
                    fleet.renew_certificate(name)
                    if variables["ROLE"] == "vendor":
                        assert run_vendor_command("renew-records")["server_count"] == len(server_names)
                    elif variables["ROLE"] in ("server", "dealer"):
                        fleet.run_section("Restart a node", name)
                        fleet.wait_until_current()
            fleet.edit_cluster_file("Remove the previous CA", organisation)
            assert (fleet.root / organisation / "previous/ca.crt").read_text() not in fleet.cluster_file.read_text()
            fleet.apply_cluster_file()
            fleet.wait_until_current()
            classify_scan()
    print(f"{len(results)} results, the slowest after {max(result['latency_s'] for result in results)} s")

    states = {version["model_version"]: version["state"] for version in run_vendor_command("list")["versions"]}
    assert states == {active_version: "active", retired_version: "retired"}
    assert fleet.executed_sections >= CA_REPLACEMENT_SECTIONS


def test_status_shows_a_node_that_still_needs_the_previous_ca(fleet):
    fleet.add_dealer("dealer0", "party0")
    fleet.start_nodes("dealer0", "pair0-party0", "pair0-party1")
    fleet.edit_cluster_file("Replace a CA", "dealer-operator")
    fleet.edit_cluster_file("Remove the previous CA", "dealer-operator")
    fleet.send_file("editor", "cluster.toml", "status")
    result = fleet.run_section("Check the fleet", "status", check=False)
    assert result.returncode == 1
    assert re.findall(r"(?m)^(\S+) .*invalid certificate", result.stdout) == ["dealer0"]


@pytest.mark.needs_free_cores
@pytest.mark.parametrize("spool", ["sqlite", "postgres"])
def test_every_pair_is_replaced_without_a_step_at_the_hospital(fleet, run_twinfer, tmp_path, request, spool):
    old_names, new_names = (["pair0-party0", "pair0-party1"], ["pair1-party0", "pair1-party1"])
    fleet.sign_pairs()
    fleet.start_nodes(*old_names, "ward")
    if spool == "postgres":
        url = request.getfixturevalue("replicated_postgres").create_database()
        shutil.copy(fleet.root / "ward/data/gateway/spool.key", fleet.root / "ward/etc")
        settings = f"database_url = '{url}'\nspool_key_file = 'spool.key'"
        edit_file(fleet.root / "ward/etc/gateway.toml", "data_directory.*", settings)
        fleet.run_section("Restart a node", "ward")
        shutil.rmtree(fleet.root / "ward/data")
    clients = Clients(fleet, run_twinfer, tmp_path)
    first_file_flags = ["--cluster", fleet.root / "ward/cluster.toml", *fleet.get_client_flags("ward")[2:]]

    def infer_with_first_file():
        output = run_twinfer("infer", clients.scans, "--model", "linear", "--json", *first_file_flags).stdout
        assert parse_logits(output) == clients.expected_logits

    def wait_for_gateway():
        expected = {"hospital": "clinic", "name": "ward", "software_version": run_twinfer("--version").stdout.strip()}
        expected |= {"pairs_serial_number": fleet.read_serial_number(), "pair_update_error": ""}
        wait_until(lambda: clients.query_gateways() == [expected])

    with clients.load_gateway() as wait_for_results:
        wait_for_gateway()
        fleet.add_pair(1)
        fleet.sign_pairs()
        fleet.apply_cluster_file(old_names)
        fleet.start_nodes(*new_names)
        wait_for_gateway()
        wait_until(lambda: clients.query_nodes()["pair1-party0"]["pool_bundle_count"] > 0)
        fleet.run_section("Drain a pair", "editor", PAIR_ID="0")
        fleet.apply_cluster_file(old_names)
        infer_with_first_file()
        fleet.run_section("Apply a cluster file", "ward")  # A reload of the first file keeps the update.
        fleet.stop_nodes(*old_names)
        wait_for_results()
        fleet.delete_tables("pair0-")
        fleet.sign_pairs()
        fleet.apply_cluster_file(new_names)
        wait_for_gateway()
    fleet.run_section("Restart a node", "ward")
    assert clients.classify_scan()["logits_fixed_point"] == clients.expected_logits[0]
    infer_with_first_file()
    assert "pair1" not in (fleet.root / "ward/etc/cluster.toml").read_text()
    assert (fleet.root / "ward/data").exists() == (spool == "sqlite")


def test_a_gateway_keeps_the_replacement_of_every_pair_when_its_spool_is_restored(fleet, tmp_path):
    old_names, new_names = (["pair0-party0", "pair0-party1"], ["pair1-party0", "pair1-party1"])
    data_directory = fleet.root / "ward/data/gateway"
    cache_directory = tmp_path / re.search("(?m)^CacheDirectory=(.*)", UNIT)[1]
    cache_directory.mkdir(parents=True)
    fleet.variables["ward"]["CACHE_DIRECTORY"] = str(cache_directory)
    fleet.sign_pairs()
    fleet.start_nodes(*old_names, "ward")
    fleet.run_section("Stop a node", "ward")
    shutil.copytree(data_directory, tmp_path / "backup")
    fleet.run_section("Start a gateway", "ward")
    fleet.add_pair(1)
    fleet.sign_pairs()
    fleet.apply_cluster_file(old_names)
    fleet.start_nodes(*new_names)
    wait_until(lambda: len(fleet.send_gateway_request("/v1/status").json["pairs"]) == 2)
    fleet.stop_nodes(*old_names)
    fleet.run_section("Stop a node", "ward")
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "backup", data_directory)
    fleet.run_section("Start a gateway", "ward")
    assert "pair1" not in (fleet.root / "ward/etc/cluster.toml").read_text()
    wait_until(lambda: fleet.send_gateway_request("/v2/health/ready").status == 200, 20)


def test_a_gateway_takes_no_update_with_one_signature_an_old_serial_number_or_another_cluster_id(
    fleet, run_twinfer, tmp_path
):
    server_names = ["pair0-party0", "pair0-party1"]
    fleet.sign_pairs()
    first_text, first_number = fleet.cluster_file.read_text(), fleet.read_serial_number()
    fleet.start_nodes(*server_names, "ward")
    clients = Clients(fleet, run_twinfer, tmp_path)

    def apply_and_expect(serial_number, error=""):
        def has_expected_state():
            states = [(entry["pairs_serial_number"], entry["pair_update_error"]) for entry in clients.query_gateways()]
            return states == [(serial_number, error)]

        fleet.apply_cluster_file(server_names)
        clients.classify_scan()  # Its result follows any update on the same connections.
        wait_until(has_expected_state)

    fleet.add_pair(1)
    fleet.edit_cluster_file("Sign the pairs", "operator1")
    apply_and_expect(first_number)
    assert "the signature of operator0 is missing" in clients.query_nodes(check=False)["pair0-party0"]["state"]
    fleet.edit_cluster_file("Sign the pairs", "operator0")
    second_number = fleet.read_serial_number()
    assert second_number > first_number
    apply_and_expect(second_number)

    fleet.cluster_file.write_text(first_text)
    apply_and_expect(second_number)

    cluster_id = re.search('cluster_id = "(.*)"', first_text)[1]
    edit_file(
        fleet.cluster_file, f'{cluster_id}"\nserial_number = .*', f'staging"\nserial_number = {second_number + 5}'
    )
    fleet.sign_pairs()
    apply_and_expect(second_number, f"the update is for another cluster than {cluster_id}")


def test_the_fleet_check_names_a_gateway_that_needs_the_previous_ca(fleet):
    fleet.start_nodes("pair0-party0", "pair0-party1", "ward")
    fleet.edit_cluster_file("Replace a CA", "clinic")
    fleet.apply_cluster_file()
    fleet.edit_cluster_file("Remove the previous CA", "clinic")
    text = fleet.cluster_file.read_text()
    fleet.add_pair(1)
    unreachable_pair = fleet.cluster_file.read_text().removeprefix(text)
    fleet.cluster_file.write_text(text)
    fleet.send_file("editor", "cluster.toml", "status")

    def check_fleet():
        return fleet.run_section("Check the fleet", "status", check=False)

    wait_until(lambda: "ward of clinic is connected with an invalid certificate" in check_fleet().stderr)
    assert check_fleet().returncode == 1
    with (fleet.root / "status/cluster.toml").open("a") as file:
        file.write(unreachable_pair)
    assert "invalid certificate" in check_fleet().stderr
    fleet.send_file("editor", "cluster.toml", "status")
    fleet.renew_certificate("ward")
    fleet.run_section("Restart a node", "ward")
    wait_until(lambda: (result := check_fleet()).returncode == 0 and "ward" in result.stdout)


def test_a_lost_ca_is_replaced(fleet):
    directory = fleet.root / "clinic"
    (directory / "ca.key").unlink()
    previous = (directory / "ca.crt").read_text()
    fleet.send_file("editor", "cluster.toml", "clinic")
    (directory / "ca.crt").write_text(previous[:200])
    assert "does not have ca.crt" in fleet.run_section("Replace a CA", "clinic", check=False).stderr
    (directory / "ca.crt").write_text(previous)
    fleet.edit_cluster_file("Replace a CA", "clinic")
    fleet.edit_cluster_file("Remove the previous CA", "clinic")
    assert previous not in fleet.cluster_file.read_text()
    assert (directory / "ca.crt").read_text() in fleet.cluster_file.read_text()


def test_pairs_are_signed_by_a_replaced_ca_and_by_an_intermediate_ca(fleet):
    def sign_pairs():
        fleet.send_file("editor", "cluster.toml", "operator0")
        assert "signed by both operators" in fleet.run_section("Sign the pairs", "operator0").stdout

    fleet.sign_pairs()
    fleet.edit_cluster_file("Replace a CA", "operator0")
    fleet.edit_cluster_file("Remove the previous CA", "operator0")
    sign_pairs()

    directory = fleet.root / "operator0"
    root_files = [shutil.move(directory / name, directory / f"root-{name}") for name in ("ca.key", "ca.crt")]
    _, certificate = create_certificate(directory, "ca", issuer=root_files)
    sign_pairs()
    edit_file(fleet.cluster_file, re.escape(root_files[1].read_text()), certificate.read_text())
    sign_pairs()


@pytest.mark.needs_free_cores
def test_a_model_is_tried_activated_rolled_back_and_replaced_under_load(fleet, run_twinfer, tmp_path):
    fleet.start_nodes("pair0-party0", "pair0-party1", "ward")
    clients = Clients(fleet, run_twinfer, tmp_path)
    model = compile_linear_model(run_twinfer, tmp_path, "linear", seed=1)
    new_logits = parse_logits(run_twinfer("reference", model, clients.scans, "--json").stdout)
    fleet.send_file("editor", "cluster.toml", "publisher")
    with clients.load_gateway() as wait_for_results:
        output = fleet.run_section("Publish the new version", "publisher", MODEL_FILE=str(model)).stdout
        version = re.search(r"version (\w+) is published", output)[1]
        variables = {"VERSION": version, "SCANS": str(clients.scans), "TOKEN": fleet.read_gateway_token()}
        trial = fleet.run_section("Try the new version", "ward", MODEL="linear", **variables)
        assert parse_logits(trial.stdout) == new_logits
        assert clients.classify_scan()["model_version"] == clients.version
        clients.logits_by_version[version] = new_logits[0]
        for activated_version in (version, clients.version, version):
            fleet.run_section("Activate a version", "publisher", VERSION=activated_version)
            wait_until(lambda expected=activated_version: clients.classify_scan()["model_version"] == expected)
        fleet.run_section("Retire the previous version", "publisher", PREVIOUS_VERSION=clients.version)
        share_paths = list(fleet.root.glob(f"*/data/server/models/{clients.version}.share"))
        assert len(share_paths) == 2
        wait_for_results()
        run_twinfer("model", "retire", clients.version, "--force", *fleet.get_client_flags("publisher"))
        wait_until(lambda: not any(path.exists() for path in share_paths))


def test_operators_upgrade_to_other_gates_in_turns_and_lose_no_request(fleet, run_twinfer, twinfer_binary, tmp_path):
    new_binary = Path(f"{twinfer_binary}_reversed_ot_digits")
    fleet.add_pair(1)
    server_names = ["pair0-party0", "pair0-party1", "pair1-party1", "pair1-party0"]  # In the order of the turns.
    fleet.start_nodes(*server_names, "ward")
    clients = Clients(fleet, run_twinfer, tmp_path, compile_deep_model(run_twinfer, tmp_path, "linear", 3))
    gateway_pid = (fleet.root / "ward/pid").read_text()
    certificate, key = map(str, fleet.get_client_flags("status")[3::2])

    def upgrade_server(name):
        variables = {"MIN_PAIR_COUNT": "1", "MONITOR_CERTIFICATE": certificate, "MONITOR_KEY": key}
        return fleet.run_section("Upgrade a server", name, check=False, **variables)

    def list_known_answers():
        return {node["known_answer"] for node in clients.query_nodes().values()}

    (old_answer,) = list_known_answers()
    for name in server_names:
        fleet.install_binary(name, new_binary)
    with clients.load_gateway() as wait_for_results:
        for name in server_names:
            wait_until(lambda name=name: upgrade_server(name).returncode == 0, 60)
            wait_for_results()
            if name == "pair0-party0":  # A second restart would stop the last pair.
                assert "0 pairs serve every active model without pair1-party0" in upgrade_server("pair1-party0").stderr
                wait_until(lambda: "is incompatible" in clients.query_nodes(check=False)["pair0-party0"]["state"])
        fleet.wait_until_current()
    (new_answer,) = list_known_answers()
    assert new_answer != old_answer
    assert (fleet.root / "ward/pid").read_text() == gateway_pid
    assert [gateway["name"] for gateway in wait_until(clients.query_gateways)] == ["ward"]


def test_a_rolling_upgrade_from_the_previous_release_loses_no_request(fleet, twinfer_binary, tmp_path):
    fleet.binary = get_release_binary("0.3.0")
    fleet.add_pair(1)
    fleet.sign_pairs()
    server_names = [f"pair{pair}-party{party}" for pair in (0, 1) for party in (0, 1)]
    fleet.start_nodes(*server_names, "ward")
    clients = Clients(fleet, Program(fleet.binary).run_process, tmp_path)
    certificate, key = map(str, fleet.get_client_flags("status")[3::2])
    variables = {"MIN_PAIR_COUNT": "1", "MONITOR_CERTIFICATE": certificate, "MONITOR_KEY": key}
    for name in fleet.node_names:
        fleet.install_binary(name, twinfer_binary)
    with clients.load_gateway() as wait_for_results:
        for name in server_names:
            wait_until(
                lambda name=name: fleet.run_section("Upgrade a server", name, False, **variables).returncode == 0, 60
            )
            wait_for_results()
    result = clients.classify_scan()
    fleet.run_section("Restart a node", "ward")
    stored_result = fleet.send_gateway_request(f"/v1/requests/{result['request_id']}").json
    assert (
        stored_result["logits_fixed_point"]
        == clients.classify_scan()["logits_fixed_point"]
        == clients.expected_logits[0]
    )


# A saturated pair of 0.2.0 never serves a scan that is over 3 s old.
@pytest.mark.parametrize("version", [None, pytest.param("0.2.0", marks=pytest.mark.needs_free_cores)])
def test_an_upgrade_in_halves_to_another_client_protocol_loses_no_request(fleet, twinfer_binary, tmp_path, version):
    """Upgrades from release `version` to this build, or else from this build to a mutant."""
    new_binary = Path(f"{twinfer_binary}_next_client_protocol")
    if version:
        fleet.binary, new_binary = get_release_binary(version), twinfer_binary
    run_previous, run_new = Program(fleet.binary).run_process, Program(new_binary).run_process
    fleet.add_pair(1)
    fleet.start_nodes("pair0-party0", "pair0-party1", "pair1-party0", "pair1-party1", "ward")
    clients = Clients(fleet, run_previous, tmp_path, compile_deep_model(run_previous, tmp_path, "linear", 3))
    scan = (clients.scans / "000.png").read_bytes()
    certificate, key = map(str, fleet.get_client_flags("status")[3::2])
    for name in fleet.node_names:
        fleet.install_binary(name, new_binary)

    def upgrade_server(name, **variables):
        variables |= {"MIN_PAIR_COUNT": "1", "MONITOR_CERTIFICATE": certificate, "MONITOR_KEY": key}
        return fleet.run_section("Upgrade a server", name, check=False, **variables).returncode == 0

    with clients.load_gateway() as wait_for_results:
        for name in ("pair0-party0", "pair0-party1"):
            wait_until(lambda name=name: upgrade_server(name, STATUS_BINARY=str(fleet.binary)), 60)
            wait_for_results()
        assert not upgrade_server("pair1-party0", STATUS_BINARY=str(fleet.binary))  # The gateway's last pair.
    status = ["status", "--min-serving-pairs", 1, *fleet.get_client_flags("status")]
    wait_until(lambda: run_new(*status, check=False).returncode == 0, 60)
    assert [gateway["name"] for gateway in wait_until(clients.query_gateways)] == ["ward"]

    # The gateway still has these requests when it restarts.
    paused_pid = int((fleet.root / "pair1-party0/pid").read_text())
    os.kill(paused_pid, signal.SIGSTOP)
    request_ids = [fleet.send_gateway_request("/v1/models/linear/requests", scan).json["request_id"] for _ in range(8)]
    fleet.run_section("Restart a node", "ward")
    os.kill(paused_pid, signal.SIGCONT)
    for request_id in request_ids:
        result = fleet.send_gateway_request(f"/v1/requests/{request_id}?wait_s=60").json
        assert result.get("logits_fixed_point") == clients.expected_logits[0], result

    wait_until(lambda: not clients.query_gateways(), 60)
    with clients.load_gateway() as wait_for_results:
        for name in ("pair1-party1", "pair1-party0"):
            wait_until(lambda name=name: upgrade_server(name), 60)
            wait_for_results()
    wait_until(lambda: run_new("status", *fleet.get_client_flags("status"), check=False).returncode == 0, 60)


@pytest.mark.parametrize("source", ["listed_server", "added_server", "refused_file"])
def test_a_removed_pair_with_its_former_file_sends_its_gateway_to_the_current_pairs(
    fleet, run_twinfer, tmp_path, source
):
    """The gateway's file lists only pair 0, and so does that of pair 0 unless `source` is "listed_server"."""
    removed_names, current_names = ([f"pair{pair}-party{party}" for party in (0, 1)] for pair in (0, 1))
    fleet.sign_pairs()
    first_text = fleet.cluster_file.read_text()
    if source == "listed_server":
        fleet.add_pair(1)
        fleet.sign_pairs()
    for name in removed_names:
        fleet.start_node(name)
    if source != "listed_server":
        fleet.add_pair(1)
        fleet.sign_pairs()
    if source == "added_server":
        for name in current_names:
            fleet.start_node(name)
        wait_until(lambda: all((fleet.root / name / "data/server/pairs.update").exists() for name in removed_names))
    fleet.delete_tables("pair0-")
    fleet.sign_pairs()
    if source == "added_server":
        fleet.apply_cluster_file(current_names)
    elif source == "listed_server":
        for name in current_names:
            fleet.start_node(name)
    else:
        for name in removed_names:
            fleet.send_file("editor", "cluster.toml", name)
            assert fleet.run_section("Apply a cluster file", name, check=False).returncode != 0

    def count_refusals(name):
        return (fleet.root / name / "log").read_text().count(f"update {fleet.read_serial_number()} omits this server")

    wait_until(lambda: all(map(count_refusals, removed_names)))
    if source == "refused_file":
        for name in removed_names:
            (fleet.root / name / "etc/cluster.toml").write_text(first_text)
    else:
        fleet.stop_nodes(*current_names)
    for name in removed_names:
        fleet.run_section("Restart a node", name)
    assert list(map(count_refusals, removed_names)) == [2, 2]

    current_text = fleet.cluster_file.read_text()
    fleet.cluster_file.write_text(first_text)
    fleet.start_node("ward")
    assert "omits this server" in run_twinfer("status", *fleet.get_client_flags("status"), check=False).stdout
    fleet.cluster_file.write_text(current_text)
    message = f"applied pair update {fleet.read_serial_number()}"
    wait_until(lambda: message in (fleet.root / "ward/log").read_text())
    for name in current_names:
        fleet.start_node(name)
    clients = Clients(fleet, run_twinfer, tmp_path)
    assert clients.classify_scan()["logits_fixed_point"] == clients.expected_logits[0]


def test_a_pair_serves_again_after_its_former_file_is_signed_again(fleet, run_twinfer):
    fleet.add_pair(1)
    fleet.sign_pairs()
    former_text = fleet.cluster_file.read_text()
    fleet.start_nodes(*(f"pair{pair}-party{party}" for pair in (0, 1) for party in (0, 1)))
    fleet.delete_tables("pair1-")
    fleet.sign_pairs()
    fleet.apply_cluster_file(["pair0-party0", "pair0-party1"])
    wait_until(lambda: "omits this server" in fleet.run_section("Check the fleet", "status", check=False).stdout)
    removal_serial_number = fleet.read_serial_number()
    wait_until(lambda: time.time() >= removal_serial_number + 1)  # A serial number is the time in seconds.
    fleet.cluster_file.write_text(former_text)
    fleet.send_file("editor", "cluster.toml", "operator1")
    assert "pass --new-serial-number" in fleet.run_section("Sign the pairs", "operator1").stderr
    authority = [
        "--ca-certificate",
        fleet.root / "operator0/ca.crt",
        "--ca-private-key",
        fleet.root / "operator0/ca.key",
    ]
    run_twinfer("config", "sign-pairs", fleet.cluster_file, *authority, "--new-serial-number")
    fleet.edit_cluster_file("Sign the pairs", "operator1")
    assert fleet.read_serial_number() > removal_serial_number
    fleet.apply_cluster_file()
    fleet.wait_until_current()


class RemovedPairServesError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=RemovedPairServesError, reason="no node's file lists both pairs")
def test_a_gateway_leaves_a_removed_pair_that_forwards_no_update(fleet, run_twinfer, tmp_path):
    fleet.sign_pairs()
    fleet.start_nodes("pair0-party0", "pair0-party1", "ward")
    clients = Clients(fleet, run_twinfer, tmp_path)
    fleet.add_pair(1)
    fleet.delete_tables("pair0-")
    fleet.sign_pairs()
    fleet.start_nodes("pair1-party0", "pair1-party1")
    scan = (clients.scans / "000.png").read_bytes()
    if fleet.send_gateway_request("/v1/models/linear/infer", scan).status == 200:
        raise RemovedPairServesError


def test_usage_fails_with_a_cluster_file_that_lacks_a_signed_pair(fleet):
    fleet.sign_pairs()
    fleet.start_nodes("pair0-party0", "pair0-party1")
    fleet.run_section("Report the usage", "status")
    fleet.add_pair(1)
    fleet.sign_pairs()
    fleet.apply_cluster_file()
    assert "the totals may omit pairs" in fleet.run_section("Report the usage", "status", check=False).stderr


def test_an_earlier_copy_of_the_cluster_file_repeats_no_serial_number(fleet):
    fleet.sign_pairs()
    first_text = fleet.cluster_file.read_text()
    serial_numbers = []
    for pair in (1, 2):
        time.sleep(1)  # The resolution of a serial number.
        fleet.cluster_file.write_text(first_text)
        fleet.add_pair(pair)
        fleet.sign_pairs()
        serial_numbers.append(fleet.read_serial_number())
    assert serial_numbers[0] < serial_numbers[1]


def test_an_abandoned_upgrade_leaves_no_converted_file_and_loses_no_record(fleet, run_twinfer, tmp_path):
    name = "pair0-party0"
    data_directory = fleet.root / name / "data/server"
    fleet.start_nodes(name, "pair0-party1")
    clients = Clients(fleet, run_twinfer, tmp_path)
    fleet.stop_nodes(name)
    (data_directory / "failed_checks").rmdir()  # Release 0.1.0 has no such directory.
    fleet.run_section("Back up a server", name)
    fleet.start_nodes(name)
    clients.check_results()

    fleet.run_section("Abandon an upgrade", name)
    fleet.run_section("Restore a server", name)
    assert list(data_directory.glob("*.sqlite*")) == []
    fleet.start_nodes(name)
    clients.check_results()
    for source, expected_count in ((fleet.root / name / f"abandoned-{name}.export", 5), (data_directory, 10)):
        audit = run_twinfer("audit", source, "--json", check=False)
        assert json.loads(audit.stdout)["consumed_bundle_count"] == expected_count
        # The audit reports a reuse before it refuses a single source.
        assert (audit.returncode, "needs the ledgers of both parties" in audit.stderr) == (1, True)
    flags = ["--archive", fleet.root / name / f"abandoned-{name}/usage.sqlite", *fleet.get_client_flags("status")]

    def query_totals():
        result = run_twinfer("usage", "--json", *flags, check=False)
        rows = json.loads(result.stdout)["usage"]
        return result.returncode, *(sum(row[key] for row in rows) for key in ("request_count", "attempt_count"))

    fleet.stop_nodes(name, "pair0-party1")  # The partner's copy must not be needed.
    assert query_totals() == (1, 5, 5)
    fleet.start_nodes(name, "pair0-party1")
    assert query_totals() == (0, 10, 10)


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0"])
def test_a_release_serves_again_after_an_abandoned_upgrade(version, twinfer_binary, tmp_path):
    release, name = Program(get_release_binary(version)), "pair0-party0"
    cluster = Cluster(release, tmp_path / "cluster")

    def run_section(title):
        data_directory = cluster.get_node_directory(name) / "data"
        script = "systemctl() { :; }; chown() { :; }\n" + SECTIONS[title]
        environment = {"PATH": f"{twinfer_binary.parent}:{os.environ['PATH']}", "NAME": name}
        script = script.replace("/var/lib/twinfer/server", str(data_directory))
        subprocess.run(["bash", "-euc", script], cwd=tmp_path, env=environment, check=True)

    def infer_scan():
        flags = ["--cluster", cluster.file, "--model", "chest", "--json"]
        return parse_logits(release.run_process("infer", data_directory / "scan.png", *flags).stdout)

    data_directory = REPOSITORY / "tests/data/release_0_1_0"
    with cluster.run_nodes("--dealers", 2, "--round-trip-ms", 0):
        cluster.publish_model(Path(shutil.copy(data_directory / "chest.twm", tmp_path)))
        expected_logits = infer_scan()
        run_section("Back up a server")
        cluster.stop_nodes([name], signal.SIGTERM)
        Cluster(Program(twinfer_binary), cluster.directory).restart_node(name)
        cluster.stop_nodes([name], signal.SIGTERM)
        run_section("Abandon an upgrade")
        run_section("Restore a server")
        cluster.restart_node(name)
        assert infer_scan() == expected_logits != [None]


def test_each_block_stops_at_its_first_failed_command_and_keeps_the_shell(tmp_path):
    """No program is on the PATH, so every command fails."""
    for title, block in SECTIONS.items():
        script = "exec 3>&1; PATH=/nonexistent; command_not_found_handle() { echo $1 >&3; return 1; }\n"
        script += re.sub("/etc/twinfer|/var/lib/twinfer", ".", block) + "echo exit code $?"
        output = subprocess.run(["bash", "-c", script], cwd=tmp_path, capture_output=True, text=True).stdout
        assert output.splitlines()[1:] == ["exit code 1"], title


def test_the_unit_does_not_limit_the_time_of_a_start():
    assert "\nTimeoutStartSec=infinity\n" in UNIT
