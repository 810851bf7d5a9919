"""The commands `certificate`, `config check`, `status`, `ledger export` and `plan`."""

import concurrent.futures
import contextlib
import json
import math
import os
import re
import shutil
import signal
import socket
import sqlite3
import ssl
import subprocess
import sys
import time
import tomllib

import pytest
from conftest import REPOSITORY, fetch_text, parse_logits, reserve_address, wait_until
from harness.cluster import get_server_names
from harness.faults.bad_clients import encode_field, encode_message
from onnx import TensorProto, helper
from PIL import Image
from small_models import compile_graph, compile_linear_model, write_scans

SUBJECT = ["--role", "server", "--name", "pair0-party0"]
AUTHORITY = ["--ca-certificate", "authorities/operator0.crt", "--ca-private-key", "authorities/operator0.key"]
NODE = "nodes/pair0-party0/node"


@pytest.fixture
def fleet(twinfer_binary, tmp_path, monkeypatch):
    """The current directory, with the files of a fleet that is not running."""
    flags = [
        "--twinfer",
        twinfer_binary,
        "--output",
        tmp_path,
        "--hospitals",
        "1",
        "--party0-dealer-hosts",
        "127.0.0.1",
    ]
    flags += ["--party0-hosts", "127.0.0.1", "--party1-hosts", "127.0.0.1"]
    subprocess.run([sys.executable, REPOSITORY / "tools/create_fleet.py", *flags], check=True)
    monkeypatch.chdir(tmp_path)
    return tmp_path


def run_openssl(arguments):
    subprocess.run(["openssl", *arguments.split()], check=True, capture_output=True)


def replace_text(path, original, replacement):
    assert original in path.read_text()
    path.write_text(path.read_text().replace(original, replacement, 1))


def test_an_existing_rsa_hierarchy_issues_certificates_and_its_intermediate_can_be_revoked(fleet, run_twinfer):
    run_openssl("req -x509 -newkey rsa:2048 -noenc -subj /CN=root -keyout root.key -out root.crt")
    run_openssl(
        "req -x509 -newkey rsa:2048 -noenc -subj /CN=issuer -CA root.crt -CAkey root.key -set_serial 0x0A1B "
        "-keyout issuer.key -out issuer.crt"
    )
    root_certificate = (fleet / "root.crt").read_text()
    replace_text(fleet / "cluster.toml", (fleet / "authorities/operator0.crt").read_text(), root_certificate)
    check = ["config", "check", "server", f"{NODE}.toml"]
    assert "no CA in the cluster file issued it" in run_twinfer(*check, check=False).stderr

    authority = ["--ca-certificate", "issuer.crt", "--ca-private-key", "issuer.key"]
    run_twinfer("certificate", "issue", f"{NODE}.csr", *SUBJECT, *authority, "--output", f"{NODE}.crt")
    run_twinfer(*check)
    subject, issuer = map(json.loads, run_twinfer("certificate", "show", f"{NODE}.crt", "--json").stdout.splitlines())
    assert subject["expiry_time"] == issuer["expiry_time"]

    replace_text(fleet / "cluster.toml", 'roles = ["server"]', 'roles = ["server"]\nrevoked_serial_numbers = ["a:1b"]')
    assert "revokes certificate 0A1B" in run_twinfer(*check, check=False).stderr


def test_a_listed_intermediate_ca_is_revoked_although_the_chain_omits_it(fleet, run_twinfer):
    root = "-CA authorities/operator0.crt -CAkey authorities/operator0.key"
    run_openssl(f"req -x509 -newkey ed25519 -noenc -subj /CN=issuer {root} -set_serial 7 -keyout sub.key -out sub.crt")
    run_openssl(f"x509 -req -in {NODE}.csr -CA sub.crt -CAkey sub.key -out {NODE}.crt")
    certificates = [(fleet / name).read_text() for name in ("authorities/operator0.crt", "sub.crt")]
    replace_text(fleet / "cluster.toml", *certificates)
    check = ["config", "check", "server", f"{NODE}.toml"]
    run_twinfer(*check)
    replace_text(fleet / "cluster.toml", 'roles = ["server"]', 'roles = ["server"]\nrevoked_serial_numbers = ["7"]')
    assert "may mean its ca_certificate" in run_twinfer(*check, check=False).stderr
    replace_text(fleet / "cluster.toml", '["7"]', '["7"]\nrevokes_listed_ca = true')
    assert "revokes certificate 07" in run_twinfer(*check, check=False).stderr

    # The number of the CA's seventh certificate.
    replace_text(fleet / "cluster.toml", "revokes_listed_ca = true", "revokes_listed_ca = false")
    run_twinfer(*check)
    with (fleet / f"{NODE}.crt").open("a") as chain:
        chain.write(certificates[1])
    run_twinfer(*check)
    run_openssl(f"x509 -req -in {NODE}.csr -CA sub.crt -CAkey sub.key -set_serial 7 -out {NODE}.crt")
    assert "revokes certificate 07" in run_twinfer(*check, check=False).stderr


def test_a_cluster_file_with_a_ca_and_its_issuer_is_refused(fleet, run_twinfer):
    root = "-CA authorities/operator0.crt -CAkey authorities/operator0.key"
    run_openssl(f"req -x509 -newkey ed25519 -noenc -subj /CN=issuer {root} -keyout sub.key -out sub.crt")
    root_certificate = (fleet / "authorities/operator0.crt").read_text()
    replace_text(fleet / "cluster.toml", root_certificate, (fleet / "sub.crt").read_text() + root_certificate)
    assert "holds a CA and its issuer" in run_twinfer("config", "check", "cluster", "cluster.toml", check=False).stderr


@pytest.mark.parametrize(
    ("key", "is_usable"),
    [
        ("rsa:2048", True),
        ("ed25519", True),
        ("P-384", True),
        ("P-521", True),
        ("P-224", False),
        ("brainpoolP256r1", False),
    ],
)
def test_config_check_refuses_a_key_that_tls_cannot_use(fleet, run_twinfer, key, is_usable):
    algorithm = f"ec -pkeyopt ec_paramgen_curve:{key}" if "P" in key else key
    run_openssl(f"req -newkey {algorithm} -noenc -subj /OU=server/CN=pair0-party0 -keyout {NODE}.key -out {NODE}.csr")
    run_twinfer("certificate", "issue", f"{NODE}.csr", *SUBJECT, *AUTHORITY, "--output", f"{NODE}.crt")
    result = run_twinfer("config", "check", "server", f"{NODE}.toml", check=is_usable)
    assert is_usable or "TLS 1.3 cannot use the credentials" in result.stderr


def test_openssl_can_sign_a_request(fleet, run_twinfer):
    authority = "-CA authorities/operator0.crt -CAkey authorities/operator0.key"
    run_openssl(f"x509 -req -in {NODE}.csr {authority} -out {NODE}.crt")
    assert "server pair0-party0 of operator0" in run_twinfer("config", "check", "server", f"{NODE}.toml").stdout


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["issue", "clients/vendor.csr", *SUBJECT, *AUTHORITY, "--output", "new"], 'requests the role "vendor"'),
        (["issue", f"{NODE}.crt", *SUBJECT, *AUTHORITY, "--output", "new"], "expected a PEM certificate request"),
        (["issue", f"{NODE}.csr", *SUBJECT, *AUTHORITY, "--output", AUTHORITY[1]], "exists"),
        (["issue", f"{NODE}.csr", *SUBJECT, *AUTHORITY, "--output", AUTHORITY[3]], "exists"),
        (["request", *SUBJECT, "--private-key", f"{NODE}.key", "--output", f"{NODE}.key"], "exists"),
        (["create-authority", "--organisation", "a", "--certificate", "new", "--private-key", AUTHORITY[3]], "exists"),
        (["create-authority", "--organisation", "a b", "--certificate", "new", "--private-key", "key"], "a name must"),
    ],
)
def test_a_mistaken_certificate_command_changes_no_file(fleet, run_twinfer, arguments, expected):
    def read_files():
        return {path: path.read_bytes() for path in fleet.rglob("*") if path.is_file()}

    original_files = read_files()
    assert expected in run_twinfer("certificate", *arguments, check=False).stderr
    assert read_files() == original_files


def test_config_check_names_the_file_line_and_key(fleet, run_twinfer):
    replace_text(fleet / "cluster.toml", "id = 0", 'id = 0\ndraining = "yes"')
    line_number = (fleet / "cluster.toml").read_text().splitlines().index('draining = "yes"') + 1
    result = run_twinfer("config", "check", "server", f"{NODE}.toml", check=False)
    assert result.returncode == 1
    assert f"cluster.toml:{line_number}: key 'pairs[0].draining': expected true or false" in result.stderr


def test_the_cluster_file_digest_ignores_only_what_editors_change(fleet, run_twinfer):
    def compute_digest(text):
        (fleet / "copy.toml").write_bytes(text.encode())
        return json.loads(run_twinfer("config", "check", "cluster", "copy.toml", "--json").stdout)[
            "cluster_file_digest"
        ]

    text = (fleet / "cluster.toml").read_text()
    variants = [text, "\ufeff" + text.replace("\n", "\r\n"), text.rstrip(), text.replace("id = 0", "id = 0 \n")]
    (digest,) = set(map(compute_digest, variants))
    assert len(digest) == 32
    assert compute_digest(text.replace("id = 0", "id = 1")) != digest


def test_status_reports_a_paused_node_and_needs_a_monitor(start_cluster, run_twinfer):
    with start_cluster(dealers=2) as cluster:
        hospital = tomllib.loads(cluster.file.read_text())["hospital_credentials"][0]
        flags = [f"--{key.replace('_', '-')}={cluster.directory / path}" for key, path in hospital.items()]
        assert "expected a monitor" in run_twinfer("status", "--cluster", cluster.file, *flags, check=False).stderr
        os.kill(cluster.get_node("dealer1")["pid"], signal.SIGSTOP)
        result = run_twinfer("status", "--cluster", cluster.file, "--json", check=False)
        assert "1 of 4 nodes are not ready" in result.stderr
        assert [node["reachable"] for node in json.loads(result.stdout)["nodes"]] == [True, True, True, False]


def export_edited_ledger(cluster, statement, export):
    """Replaces `export` by one of party 1's stopped server, after `statement` has changed its ledger."""
    data_directory = cluster.directory / "nodes/pair0-party1/data"
    with sqlite3.connect(data_directory / "ledger.sqlite") as database:
        assert database.execute(statement).rowcount == 1
    export.unlink()
    cluster.run_twinfer("ledger", "export", data_directory, "--output", export)


def read_bundle_ids(path):
    with (
        contextlib.suppress(sqlite3.OperationalError),
        contextlib.closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as database,
    ):
        return set(database.execute("SELECT bundle_id FROM consumed_bundles"))
    return set()


def test_a_pair_that_loses_both_ledgers_gets_them_back_without_a_failed_attempt(start_cluster, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 5)
    names = get_server_names(0)

    with start_cluster(pairs=2, dealers=1, round_trip_ms=200) as cluster:
        ledgers = [cluster.get_node_directory(name) / "data/ledger.sqlite" for name in names]

        def infer_scans(path, *flags):
            run_twinfer("infer", path, "--cluster", cluster.file, "--model", "linear", "--deadline-s", 60, *flags)

        cluster.publish_model(model)
        # Party 1 has no copy, so its records must come through its partner.
        cluster.stop_nodes(["pair1-party1"], signal.SIGTERM)
        infer_scans(scans)
        bundle_ids = read_bundle_ids(ledgers[0])
        copy = cluster.get_node_directory("pair1-party0") / f"data/ledger.sqlite.{names[0]}.copy"
        wait_until(lambda: read_bundle_ids(copy) >= bundle_ids, 60)
        cluster.stop_nodes(names, signal.SIGKILL)
        for path in [path for ledger in ledgers for path in ledger.parent.glob("ledger.sqlite*")]:
            path.unlink()
        cluster.send_signal(["pair1-party0"], signal.SIGSTOP)
        cluster.restart_nodes(names)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            batch = executor.submit(infer_scans, write_scans(tmp_path / "batch", 100), "--concurrency", 12)
            wait_until(lambda: read_bundle_ids(ledgers[0]), 60)
            cluster.send_signal(["pair1-party0"], signal.SIGCONT)  # So the records arrive during the scans.
            wait_until(lambda: all(read_bundle_ids(ledger) >= bundle_ids for ledger in ledgers), 120)
            batch.result()
        assert [cluster.get_metric(name, "twinfer_failed_attempts_total") for name in names] == [0, 0]
        for name in names:
            assert not re.search("shut(ting)? down", (cluster.get_node_directory(name) / "log").read_text())
    report = json.loads(run_twinfer("audit", *(ledger.parent for ledger in ledgers), "--json").stdout)
    assert report["consumed_bundle_count"] >= len(bundle_ids) + 100 >= 105


def test_a_pair_gets_its_ledger_from_the_former_holder_of_the_copy(start_cluster, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 5)
    with start_cluster(pairs=3, dealers=1, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        cluster.stop_nodes([*get_server_names(1), *get_server_names(2)], signal.SIGTERM)
        run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear")
        cluster.stop_nodes(names := get_server_names(0), signal.SIGTERM)
        ledgers = [cluster.get_node_directory(name) / "data/ledger.sqlite" for name in names]
        bundle_ids = read_bundle_ids(ledgers[0])
        # Pair 2 was the next one before pair 1 was added.
        copy = cluster.get_node_directory("pair2-party0") / f"data/ledger.sqlite.{names[0]}.copy"
        with contextlib.closing(sqlite3.connect(ledgers[0])) as database:
            database.execute("VACUUM INTO ?", [str(copy)])
        for path in [path for ledger in ledgers for path in ledger.parent.glob("ledger.sqlite*")]:
            path.unlink()
        cluster.restart_nodes([*get_server_names(2), *get_server_names(1), *names])
        assert len(bundle_ids) >= 5
        wait_until(lambda: all(read_bundle_ids(ledger) == bundle_ids for ledger in ledgers), 120)


def test_a_ledger_has_an_exportable_copy_while_the_next_pair_is_down(start_cluster, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 5)
    with start_cluster(pairs=3, dealers=1, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        cluster.stop_nodes([*get_server_names(1), *get_server_names(2)], signal.SIGTERM)
        run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear", "--deadline-s", 60)
        bundle_ids = read_bundle_ids(cluster.get_node_directory("pair0-party0") / "data/ledger.sqlite")
        cluster.restart_nodes(get_server_names(2))
        directories = [cluster.get_node_directory(name) / "data" for name in get_server_names(2)]
        copies = [path / f"ledger.sqlite.pair0-party{party}.copy" for party, path in enumerate(directories)]
        wait_until(lambda: all(read_bundle_ids(copy) >= bundle_ids for copy in copies), 120)
        # A copy has no seeds, so the holder's own seeds show the export's party.
        cluster.stop_nodes(get_server_names(0), signal.SIGTERM)
        run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear", "--deadline-s", 60)
    exports = [tmp_path / f"operator{party}.export" for party in (0, 1)]
    for directory, copy, export in zip(directories, copies, exports, strict=True):
        run_twinfer("ledger", "export", directory, copy, "--output", export)
        with contextlib.closing(sqlite3.connect(export)) as database:
            assert set(database.execute("SELECT id FROM bundle_uses")) > bundle_ids
    report = json.loads(run_twinfer("audit", *exports, "--json", "--max-unmatched-fraction", 1).stdout)
    assert report["consumed_bundle_count"] >= len(bundle_ids) + 5 >= 10
    assert "ledger export" in run_twinfer("audit", *copies, check=False).stderr


def test_the_audit_finds_a_reuse_that_only_the_joined_exports_show(start_cluster, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 3)
    exports = [tmp_path / f"operator{party}.export" for party in (0, 1)]
    with start_cluster(round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear")
    for party, path in enumerate(exports):
        run_twinfer("ledger", "export", cluster.directory / f"nodes/pair0-party{party}/data", "--output", path)
    assert json.loads(run_twinfer("audit", *exports, "--json").stdout)["consumed_bundle_count"] == 3
    assert "new file" in run_twinfer("ledger", "export", exports[0], "--output", exports[1], check=False).stderr
    assert "not a database" in run_twinfer("audit", model, check=False).stderr

    first_id = "SELECT min(bundle_id) FROM consumed_bundles"
    statement = f"UPDATE consumed_bundles SET attempt_id = randomblob(16) WHERE bundle_id = ({first_id})"
    export_edited_ledger(cluster, statement, exports[1])
    assert json.loads(run_twinfer("audit", exports[1], "--json", check=False).stdout)["reused_bundle_count"] == 0
    assert "1 reused bundles" in run_twinfer("audit", *exports, check=False).stderr


def test_the_audit_fails_if_an_export_lacks_the_other_operators_records(start_cluster, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 2)
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        for party, repetition_count in enumerate((1, 9)):
            run_twinfer("infer", *[scans] * repetition_count, "--cluster", cluster.file, "--model", "linear")
            data_directory = cluster.directory / f"nodes/pair0-party{party}/data"
            run_twinfer("ledger", "export", data_directory, "--output", tmp_path / f"operator{party}.export")
    exports = sorted(tmp_path.glob("*.export"))
    assert "18 of 21 records are in only one source" in run_twinfer("audit", *exports, check=False).stderr
    run_twinfer("audit", *exports, "--max-unmatched-fraction", 0.9)

    copy = tmp_path / "copy"
    run_twinfer("ledger", "export", exports[1], "--output", copy)
    assert "21 of 21 records are in only one source" in run_twinfer("audit", exports[1], copy, check=False).stderr
    assert "18 of 21 records are in only one source" in run_twinfer("audit", *exports, copy, check=False).stderr
    directory_copy = shutil.copytree(data_directory, tmp_path / "directory_copy")
    for sources in ([exports[1]], [data_directory], [data_directory, directory_copy], [data_directory, copy]):
        audit = run_twinfer("audit", *sources, "--max-unmatched-fraction", 1, check=False)
        assert (audit.returncode, "needs the ledgers of both parties" in audit.stderr) == (1, True)


def test_the_audit_fails_if_an_export_lacks_one_record_or_one_short_session(start_cluster, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 10)

    def export_ledger(party, name):
        data_directory = cluster.directory / f"nodes/pair0-party{party}/data"
        run_twinfer("ledger", "export", data_directory, "--output", tmp_path / name)
        return tmp_path / name

    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        flags = ["--cluster", cluster.file, "--model", "linear"]
        run_twinfer("infer", *[scans] * 60, *flags)
        earlier_export = export_ledger(1, "earlier")
        run_twinfer("infer", scans / "000.png", *flags)
        sources = [export_ledger(0, "later"), earlier_export]
        assert "error: 1 of 602 records are in only one" in run_twinfer("audit", *sources, check=False).stderr
        run_twinfer("audit", *sources, "--max-unmatched-fraction", 0.01)
        cluster.stop_nodes(get_server_names(0), signal.SIGTERM)
        cluster.restart_nodes(get_server_names(0))
        run_twinfer("infer", scans / "000.png", *flags)
    exports = [export_ledger(party, f"operator{party}") for party in (0, 1)]
    run_twinfer("audit", *exports)
    assert "1 sessions are in only one source" in run_twinfer("audit", exports[0], earlier_export, check=False).stderr
    run_twinfer("audit", exports[0], earlier_export, "--max-unmatched-fraction", 0.01)

    truncated_export = shutil.copy(exports[1], tmp_path / "truncated")
    with sqlite3.connect(truncated_export) as database:
        database.execute(
            "DELETE FROM bundle_uses WHERE sequence_number = (SELECT max(sequence_number) FROM bundle_uses)"
        )
    assert "but was exported with" in run_twinfer("audit", exports[0], truncated_export, check=False).stderr

    with sqlite3.connect(truncated_export) as database:
        database.execute("UPDATE row_counts SET row_count = (SELECT count(*) FROM bundle_uses) WHERE rowid = 1")
    assert "differ from its digest" in run_twinfer("audit", exports[0], truncated_export, check=False).stderr

    middle_id = "SELECT bundle_id FROM consumed_bundles ORDER BY sequence_number LIMIT 1 OFFSET 300"
    export_edited_ledger(cluster, f"DELETE FROM consumed_bundles WHERE bundle_id = ({middle_id})", exports[1])
    for flags in ([], ["--max-unmatched-fraction", 1]):
        assert "a source lacks 1 records" in run_twinfer("audit", *exports, *flags, check=False).stderr


def test_failed_export_leaves_no_file(twinfer_binary, tmp_path):
    source = REPOSITORY / "tests/data/export_format3/operator0.export"
    command = ["bash", "-c", 'trap "" XFSZ; ulimit -f 8; exec "$@"', "bash", twinfer_binary, "ledger", "export", source]
    assert subprocess.run([*command, "--output", tmp_path / "new.export"], check=False).returncode == 1
    assert list(tmp_path.iterdir()) == []


class ExcusedRecordError(Exception):
    pass


UNDATED_EXPORT = pytest.mark.xfail(strict=True, raises=ExcusedRecordError, reason="an export of 0.3.0 has no time")


@pytest.mark.parametrize("export_version", [5, pytest.param(3, marks=UNDATED_EXPORT)])
def test_the_daily_audit_fails_once_for_a_record_that_newer_exports_still_lack(
    start_cluster, run_twinfer, tmp_path, export_version
):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 10)
    exports = [tmp_path / f"operator{party}.export" for party in (0, 1)]
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear", "--concurrency", 1)

    def audit_new_exports():
        for party, path in enumerate(exports):
            path.unlink(missing_ok=True)
            run_twinfer("ledger", "export", cluster.directory / f"nodes/pair0-party{party}/data", "--output", path)
        if export_version == 3:
            with contextlib.closing(sqlite3.connect(exports[1])) as database:
                database.executescript("DROP TABLE summary; PRAGMA user_version = 3")
        flags = ["--index", tmp_path / "audit.sqlite", "--max-unmatched-fraction", 0.2, "--json"]
        result = run_twinfer("audit", *exports, *flags, check=False)
        return result.returncode, json.loads(result.stdout).get("lost_record_count")

    exports[1].touch()
    last_id = "SELECT bundle_id FROM consumed_bundles ORDER BY sequence_number DESC LIMIT 1"
    export_edited_ledger(cluster, f"DELETE FROM consumed_bundles WHERE bundle_id = ({last_id})", exports[1])
    outcomes = [audit_new_exports() for _ in range(3)]
    if outcomes == [(0, None)] * 3:
        raise ExcusedRecordError
    assert outcomes == [(0, None), (1, 1), (0, 1)]


def test_status_fails_while_a_pair_lacks_shares_of_which_it_knows_nothing(start_cluster, run_twinfer, tmp_path):
    names = get_server_names(1)
    with start_cluster(dealers=2, pairs=2, round_trip_ms=0) as cluster, reserve_address() as closed_address:
        status = ["status", "--cluster", cluster.file]
        guard = [*status, "--min-serving-pairs", 1, "--without-server", "pair0-party0"]
        model = compile_linear_model(run_twinfer, tmp_path, "linear")

        def restart_second_pair(source_addresses):
            cluster.stop_nodes(names, signal.SIGTERM)
            for party, name in enumerate(names):
                cluster.add_address_overrides(name, {f"pair0-party{party}": source_addresses[party]})
                shutil.rmtree(cluster.get_node_directory(name) / "data")
            cluster.restart_nodes(names)

        for flags, expected_error in (([], ""), (["--activate"], "0 pairs serve every active model")):
            output = run_twinfer("model", "publish", model, "--cluster", cluster.file, "--json", *flags).stdout
            wait_until(lambda: run_twinfer(*guard, check=False).returncode == 0)
            run_twinfer(*status)
            restart_second_pair([closed_address] * 2)
            wait_until(lambda: "2 servers lack the share" in run_twinfer(*status, check=False).stderr)
            result = run_twinfer(*guard, check=not expected_error)
            assert expected_error in result.stderr
            assert result.stdout.count(f"lacks the share of version {json.loads(output)['model_version']}") == 2
            restart_second_pair([f"127.0.0.1:{cluster.get_listen_port(name)}" for name in get_server_names(0)])


def test_status_counts_no_pair_that_its_own_release_cannot_use(start_cluster, run_twinfer):
    """Each mock answers as a ready server with bundles, but with the client protocol of release 0.2.1."""

    def answer_monitor(name, listener):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*(cluster.directory / f"credentials/{name}.{suffix}" for suffix in ("crt", "key")))
        context.set_alpn_protocols(["twinfer/9"])
        with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
            connection.sendall(b"\1" + encode_message(encode_field(1, 1) + encode_field(10, 3)))
            connection.recv(1)

    with start_cluster(round_trip_ms=0) as cluster, contextlib.ExitStack() as stack:
        listeners = {name: stack.enter_context(socket.create_server(("127.0.0.1", 0))) for name in get_server_names(0)}
        (pair,) = tomllib.loads(cluster.file.read_text())["pairs"]
        for party, listener in enumerate(listeners.values()):
            listener.settimeout(30)
            replace_text(cluster.file, pair[f"party{party}"]["address"], f"127.0.0.1:{listener.getsockname()[1]}")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            for name, listener in listeners.items():
                executor.submit(answer_monitor, name, listener)
            result = run_twinfer("status", "--cluster", cluster.file, "--min-serving-pairs", 1, check=False)
        assert (result.returncode, result.stdout.count("none of the protocol versions 10 to 11")) == (1, 2)


def test_a_pair_serves_with_a_connection_limit_below_the_size_of_its_link(start_cluster, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 1)
    with start_cluster(round_trip_ms=0, server_set="max_connection_count=16") as cluster:
        cluster.publish_model(model)
        output = run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear", "--json").stdout
    assert parse_logits(output) == parse_logits(run_twinfer("reference", model, scans, "--json").stdout)


def test_status_shows_the_mode_and_the_failed_checks_and_open_pages_name_no_hospital(start_cluster, run_twinfer):
    with start_cluster(dealers=0) as cluster:
        cluster.kill_node("pair0-party1")
        (cluster.directory / "nodes/pair0-party1/data/failed_checks" / ("0" * 32)).write_text("")
        cluster.restart_node("pair0-party1")
        nodes = json.loads(run_twinfer("status", "--cluster", cluster.file, "--json", check=False).stdout)["nodes"]
        assert [(node["mode"], node["failed_check_count"]) for node in nodes] == [("pair", 0), ("pair", 1)]
        url = cluster.get_node("pair0-party0")["metrics_url"]
        pages = fetch_text(url) + fetch_text(url.replace("/metrics", "/status"))
        assert 'organisation="(hospitals)"' in pages
        assert not re.search(r"hospital\d", pages)


def test_an_input_whose_share_no_server_accepts_is_refused_at_compilation(run_twinfer, tmp_path):
    graph = helper.make_graph(
        [helper.make_node("GlobalAveragePool", ["image"], ["mean"]), helper.make_node("Flatten", ["mean"], ["logits"])],
        "large",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, 2048, 2049])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, 1])],
    )
    with pytest.raises(RuntimeError, match="input has 16785408 bytes, and servers accept at most 16777216"):
        compile_graph(run_twinfer, tmp_path, graph, 0)


def test_plan_follows_the_link_the_rate_and_the_declared_cost(run_twinfer, write_model):
    model = write_model("residual", 1)

    def run_plan(*flags):
        return json.loads(run_twinfer("plan", model, "--json", "--bandwidth-mbit-s", 1, *flags).stdout)

    cost = json.loads(run_twinfer("model", "inspect", model, "--json", "--bandwidth-mbit-s", 1).stdout)
    plan = run_plan("--peak-rate", 100, "--scans-per-day", 1e6, "--price-per-gb", 2)
    assert plan["idle_latency_s"] == cost["predicted_latency_s"]
    assert plan["pair_capacity_scans_per_s"] == pytest.approx(0.9e6 / 8 / cost["peer_bytes_per_scan"], rel=0.01)
    assert plan["pair_rate_scans_per_s"] < plan["pair_capacity_scans_per_s"]
    assert (
        plan["min_pair_count"] - 1 < 100 / plan["pair_rate_scans_per_s"] <= plan["min_pair_count"] < plan["pair_count"]
    )
    assert plan["transfer_cost_per_day"] == pytest.approx(2 * 2 * cost["peer_bytes_per_scan"] / 1e3, rel=0.01)
    assert run_plan("--peak-rate", 100, "--scans-per-weight-mask", 1)["peer_gb_per_day"] > plan["peer_gb_per_day"] / 5
    shared_network_plan = run_plan("--peak-rate", 100, "--server-bandwidth-mbit-s", 1)
    received_bytes = cost["peer_bytes_per_scan"] + cost["dealer_bytes_per_scan"] / 2
    assert shared_network_plan["pair_capacity_scans_per_s"] == pytest.approx(0.9e6 / 8 / received_bytes, rel=0.01)
    assert shared_network_plan["pair_rate_scans_per_s"] < shared_network_plan["pair_capacity_scans_per_s"]
    assert "no fleet meets" in run_twinfer("plan", model, "--peak-rate", 1, "--round-trip-ms", 2000, check=False).stderr


def test_inspect_and_plan_state_the_traffic_that_a_pair_without_dealers_sends(run_twinfer, start_cluster, write_model):
    model = write_model("residual", 1)
    flags = ["--json", "--lpn-table-mib", 32]
    cost = json.loads(run_twinfer("model", "inspect", model, *flags).stdout)["two_party"]
    plan = json.loads(run_twinfer("plan", model, *flags, "--peak-rate", 100, "--scans-per-day", 1e9).stdout)
    bytes_per_scan = cost["online_bytes_per_scan"] + cost["offline_bytes_per_scan"] + cost["weight_mask_bytes"] / 4096
    assert plan["two_party"]["peer_gb_per_day"] == pytest.approx(2 * bytes_per_scan)
    assert plan["two_party"]["min_pair_count"] >= plan["min_pair_count"]
    other_cost = json.loads(run_twinfer("model", "inspect", model, "--json", "--lpn-table-mib", 4).stdout)["two_party"]
    assert other_cost["offline_bytes_per_scan"] != cost["offline_bytes_per_scan"]

    with start_cluster(round_trip_ms=0, server_set=["pool_bundle_count=2", "small_lpn_table=false"]) as cluster:
        assert {node["role"] for node in cluster.get_status()["nodes"]} == {"server"}
        cluster.publish_model(model)

        def count_generation_bytes():
            names = ("pair0-party0", "pair0-party1")
            return sum(cluster.get_metric(name, "twinfer_generation_sent_bytes_total") for name in names) / 2

        wait_until(lambda: cluster.get_metric("pair0-party0", "twinfer_pool_bundle_count") == 2)
        wait_until(lambda: cluster.get_metric("pair0-party0", "twinfer_pool_triple_count") == 4)
        time.sleep(0.5)
        initial_bytes = count_generation_bytes()
        scan = cluster.directory / "scan.png"
        Image.linear_gradient("L").save(scan)
        run_twinfer("infer", scan, "--cluster", cluster.file, "--model", "residual")
        wait_until(lambda: abs(count_generation_bytes() - initial_bytes - cost["offline_bytes_per_scan"]) <= 2)


@pytest.mark.parametrize(
    ("setting", "set_name"), [("small_lpn_table=true", "ferret_b11"), ("lpn_table_mib=4", "ferret_b9")]
)
def test_a_pair_with_a_small_lpn_table_is_exact(run_twinfer, start_cluster, write_model, tmp_path, setting, set_name):
    model = write_model("residual", 1)
    scan = tmp_path / "scan.png"
    Image.linear_gradient("L").save(scan)
    with start_cluster(round_trip_ms=0, server_set=setting) as cluster:
        cluster.publish_model(model)
        assert f"generates OTs with {set_name}" in (cluster.directory / "nodes/pair0-party0/log").read_text()
        served = run_twinfer("infer", scan, "--cluster", cluster.file, "--model", "residual", "--json").stdout
    assert parse_logits(served) == parse_logits(run_twinfer("reference", model, scan, "--json").stdout)


@pytest.mark.parametrize(("bandwidth_mbit_s", "table_mib", "set_name"), [(50, 32, "b12"), (1000, 4, "b9")])
def test_the_plan_predicts_the_lpn_table_that_a_pair_chooses(
    run_twinfer, start_cluster, write_model, bandwidth_mbit_s, table_mib, set_name
):
    flags = ["--json", "--peak-rate", 1, "--server-cores", 1, "--bandwidth-mbit-s", bandwidth_mbit_s]
    for instruction_set in ("avx2", "avx512"):
        plan = run_twinfer("plan", write_model("residual", 1), *flags, "--instruction-set", instruction_set)
        assert json.loads(plan.stdout)["two_party"]["lpn_table_mib"] == table_mib
    settings = ["worker_thread_count=1", f"link_rate_mbit_s={bandwidth_mbit_s}"]
    with start_cluster(round_trip_ms=0, server_set=settings) as cluster:
        assert f"generates OTs with ferret_{set_name}" in (cluster.directory / "nodes/pair0-party0/log").read_text()


def test_a_model_that_exceeds_the_memory_limit_is_refused_with_a_limit_that_serves_it(
    run_twinfer, start_cluster, write_model, tmp_path
):
    model = write_model("residual", 1)
    Image.linear_gradient("L").save(tmp_path / "scan.png")
    with start_cluster(round_trip_ms=0, server_set="memory_limit_mib=32") as cluster:
        result = run_twinfer("model", "publish", model, "--cluster", cluster.file, "--activate", check=False)
        assert result.returncode != 0
        needed_mib = re.search(r"needs memory_limit_mib = (\d+)", result.stderr)[1]
        assert not list(cluster.directory.rglob("*.share"))
    with start_cluster(round_trip_ms=0, server_set=f"memory_limit_mib={needed_mib}") as cluster:
        cluster.publish_model(model)
        scans = [tmp_path / "scan.png"] * 3
        served = run_twinfer("infer", *scans, "--cluster", cluster.file, "--model", "residual", "--json").stdout
        assert parse_logits(served) == parse_logits(run_twinfer("reference", model, *scans, "--json").stdout)


def create_pool_graph(pool_count, tap_count):
    """Each tap of a pool is one gate."""
    window = {"kernel_shape": [1, tap_count], "pads": [0, tap_count // 2] * 2}
    pools = [
        helper.make_node("MaxPool", [f"layer{index}"], [f"layer{index + 1}"], **window) for index in range(pool_count)
    ]
    return helper.make_graph(
        [
            *pools,
            helper.make_node("Flatten", [f"layer{pool_count}"], ["flat"]),
            helper.make_node("Gemm", ["flat", "weights"], ["logits"]),
        ],
        "pools",
        [helper.make_tensor_value_info("layer0", TensorProto.FLOAT, [1, 1, 16, 16])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, 8])],
        [helper.make_tensor("weights", TensorProto.FLOAT, [256, 8], [index % 7 / 500 for index in range(256 * 8)])],
    )


def create_wide_graph():
    return helper.make_graph(
        [
            helper.make_node("Flatten", ["image"], ["flat"]),
            helper.make_node("Gemm", ["flat", "first"], ["hidden"]),
            helper.make_node("Relu", ["hidden"], ["active"]),
            helper.make_node("Gemm", ["active", "second"], ["logits"]),
        ],
        "wide",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, 16, 16])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, 8])],
        [
            helper.make_tensor(name, TensorProto.FLOAT, shape, [index % 7 / 5000 for index in range(math.prod(shape))])
            for name, shape in (("first", [256, 6000]), ("second", [6000, 8]))
        ],
    )


@pytest.mark.parametrize("dealer_count", [2, 0])
def test_a_small_model_with_a_huge_plan_is_refused_within_the_memory_limit(
    run_twinfer, start_cluster, tmp_path, dealer_count
):
    model = compile_graph(run_twinfer, tmp_path, create_pool_graph(4, 4095), 0)
    with start_cluster(dealers=dealer_count, round_trip_ms=0, server_set="memory_limit_mib=256") as cluster:
        result = run_twinfer("model", "publish", model, "--cluster", cluster.file, "--activate", check=False)
        assert cluster.read_memory_mib("pair0-party0", "VmHWM") < 256
        assert "above the 32 MiB that are an eighth of memory_limit_mib" in result.stderr


@pytest.mark.parametrize("dealer_count", [2, 0])
@pytest.mark.parametrize("cause", ["the share has", "the model's plan may take"])
def test_the_refusal_of_a_large_share_or_plan_names_a_limit_that_serves_it(
    run_twinfer, start_cluster, tmp_path, dealer_count, cause
):
    graph = create_wide_graph() if "share" in cause else create_pool_graph(1, 127)
    model = compile_graph(run_twinfer, tmp_path, graph, 0)
    cluster_flags = {"dealers": dealer_count, "round_trip_ms": 0}
    with start_cluster(**cluster_flags, server_set="memory_limit_mib=32") as cluster:
        refusal = run_twinfer("model", "publish", model, "--cluster", cluster.file, check=False).stderr
    assert cause in refusal
    needed_mib = int(re.search(r"needs memory_limit_mib = (\d+)", refusal)[1])
    plan_flags = ["--json", "--peak-rate", 0.01, "--latency-target-s", 60, "--server-cores", 64, "--lpn-table-mib", 32]
    plan = json.loads(run_twinfer("plan", model, *plan_flags).stdout)
    assert (plan if dealer_count else plan["two_party"])["server_memory_limit_mib"] >= needed_mib
    if dealer_count:
        cluster_flags["dealer_set"] = f"memory_limit_mib={plan['dealer_memory_limit_mib']}"
    Image.linear_gradient("L").save(scan := tmp_path / "scan.png")
    with start_cluster(**cluster_flags, server_set=f"memory_limit_mib={needed_mib}") as cluster:
        cluster.publish_model(model)
        flags = ["--cluster", cluster.file, "--model", graph.name, "--json"]
        served = run_twinfer("infer", scan, *flags).stdout
    assert parse_logits(served) == parse_logits(run_twinfer("reference", model, scan, "--json").stdout)


def test_plan_adds_the_recovery_from_packet_loss(run_twinfer, write_model):
    command = ["plan", write_model("residual", 1), "--json", "--peak-rate", 1, "--loss-percent"]
    plans = [json.loads(run_twinfer(*command, loss_percent).stdout) for loss_percent in (0, 0.01, 1)]
    for mode_plans in (plans, [plan["two_party"] for plan in plans]):
        assert mode_plans[0]["idle_latency_s"] < mode_plans[1]["idle_latency_s"] < mode_plans[2]["idle_latency_s"]


def test_a_server_paces_its_link(start_cluster, write_model):
    settings = ["link_rate_mbit_s=200"]
    with start_cluster(round_trip_ms=0, bandwidth_mbit_s=0, server_set=settings) as cluster:
        start_time_s = time.monotonic()
        initial_bytes = cluster.get_metric("pair0-party0", "twinfer_peer_sent_bytes_total")
        cluster.publish_model(write_model("residual", 1))
        wait_until(lambda: cluster.get_metric("pair0-party0", "twinfer_pool_bundle_count") >= 8, 120)
        sent_bytes = cluster.get_metric("pair0-party0", "twinfer_peer_sent_bytes_total") - initial_bytes
        assert sent_bytes / (time.monotonic() - start_time_s) < 25e6
        assert 0 < cluster.get_metric("pair0-party0", "twinfer_link_pacing_bytes_per_second") <= 25e6
        assert cluster.get_metric("pair0-party0", "twinfer_link_sent_segments_total") > 0


def test_plan_charges_the_idle_cpu_time_of_every_pair_to_the_scans(run_twinfer, write_model):
    command = ["plan", write_model("residual", 1), "--json"]

    def predict_cpu_s(pair_count, rate):
        plan = json.loads(run_twinfer(*command, "--pairs", pair_count, "--peak-rate", rate).stdout)
        assert plan["pair_count"] == pair_count
        return plan["server_cpu_s_per_scan"]

    assert predict_cpu_s(10, 1) > predict_cpu_s(1, 1) == pytest.approx(predict_cpu_s(10, 10))
    assert "needs at least" in run_twinfer(*command, "--pairs", 1, "--peak-rate", 1e5, check=False).stderr


def test_plan_compares_the_machines_and_the_cost_of_both_modes(run_twinfer, write_model):
    command = ["plan", write_model("residual", 1), "--peak-rate", 100, "--server-cores", 4, "--dealer-cores", 2]
    command += ["--price-per-core-hour", 0.5]
    with_dealers = json.loads(run_twinfer(*command, "--json").stdout)
    plans = (with_dealers["two_party"], with_dealers)
    for plan in plans:
        assert plan["core_count"] == 8 * plan["pair_count"] + 2 * plan.get("dealer_count", 0)
        assert plan["total_cost_per_day"] == pytest.approx(12 * plan["core_count"] + plan["transfer_cost_per_day"])
    rows = [line.split() for line in run_twinfer(*command).stdout.splitlines()]
    assert ["machine_count", *(str(plan["machine_count"]) for plan in plans)] in rows


def test_plan_overlaps_a_scans_transfers_with_its_delays(run_twinfer, write_model):
    command = ["plan", write_model("residual", 1), "--json", "--peak-rate", 1, "--latency-target-s", 1e4]

    def predict_latency_s(round_trip_ms, bandwidth_mbit_s):
        flags = ["--round-trip-ms", round_trip_ms, "--bandwidth-mbit-s", bandwidth_mbit_s, "--core-speed", 100]
        return json.loads(run_twinfer(*command, *flags).stdout)["idle_latency_s"]

    delay_s, transfer_s = predict_latency_s(100, 1e6), predict_latency_s(0, 1)
    assert max(delay_s, transfer_s) < predict_latency_s(100, 1) < delay_s + 0.9 * transfer_s


def test_a_server_refuses_settings_that_name_no_single_lpn_set(run_twinfer, start_cluster):
    with start_cluster(round_trip_ms=0) as cluster:
        path = next((cluster.directory / "nodes/pair0-party0").glob("*.toml"))
        edited_path = path.with_name("edited.toml")
        for lines, problem in (
            ("lpn_table_mib = 12", "must be 4, 8, 16 or 32"),
            ("lpn_table_mib = 8\nsmall_lpn_table = true", "cannot be set beside lpn_table_mib"),
        ):
            edited_path.write_text(f"{lines}\n{path.read_text()}")
            assert problem in run_twinfer("server", "--config", edited_path, check=False).stderr


def test_the_plan_sizes_a_gateway_for_a_week_of_results_and_for_an_outage(run_twinfer, write_model):
    command = ["plan", write_model("residual", 1), "--json", "--peak-rate", 20]
    default = json.loads(run_twinfer(*command).stdout)["gateway"]
    larger = json.loads(run_twinfer(*command, "--scans-per-day", 2e6, "--outage-minutes", 1500).stdout)["gateway"]
    assert 7 * 200_000 * 1200 / 2**20 < default["result_limit_mib"] <= 4096
    assert larger["result_limit_mib"] == pytest.approx(10 * default["result_limit_mib"], abs=10)
    assert larger["spool_limit_mib"] == pytest.approx(100 * default["spool_limit_mib"], abs=100)
