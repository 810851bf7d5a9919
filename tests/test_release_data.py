"""A whole cluster's files from release 0.1.0, which write_release_data.py wrote, under this release's nodes."""

import contextlib
import json
import re
import shutil
import sqlite3
import time
import tomllib

import pytest
from conftest import REPOSITORY, parse_json_lines, parse_logits
from gateway_client import Gateway, select_result

DATA_DIRECTORY = REPOSITORY / "tests/data/release_0_1_0"
EXPECTED = json.loads((DATA_DIRECTORY / "expected.json").read_text())
SCAN = DATA_DIRECTORY / "scan.png"


def list_addresses(text):
    return re.findall(r"127\.0\.0\.1:\d+", text)


def install_old_files(cluster):
    """Changes only the ports, and adds a current CA to each organisation, since the old certificates expire."""
    old_directory = DATA_DIRECTORY / "cluster"
    nodes = cluster.get_status()["nodes"]
    addresses, texts = {}, {}
    for node in nodes:
        cluster.kill_node(node["name"])
        path = f"nodes/{node['name']}/node.toml"
        texts[path] = (old_directory / path).read_text()
        current_addresses = list_addresses((cluster.directory / path).read_text())
        addresses |= zip(list_addresses(texts[path]), current_addresses, strict=True)
        if node["role"] != "dealer":
            shutil.rmtree(node["data_directory"])
            shutil.copytree(old_directory / f"nodes/{node['name']}/data", node["data_directory"])

    text = (old_directory / "cluster.toml").read_text()
    current = tomllib.loads(cluster.file.read_text())
    authorities = {entry["name"]: entry["ca_certificate"] for entry in current["organisations"]}
    for entry in tomllib.loads(text)["organisations"]:
        text = text.replace(entry["ca_certificate"], entry["ca_certificate"] + authorities.get(entry["name"], ""))
    texts["cluster.toml"] = text if current.get("dealers") else re.sub(r"\[\[dealers\]\]\n(.+\n)+", "", text)
    for path, text in texts.items():
        (cluster.directory / path).write_text(re.sub(r"127\.0\.0\.1:\d+", lambda match: addresses[match[0]], text))


def move_requests_to_the_present(spool_path):
    """The pending request has a timeout, and the result a retention time."""
    with contextlib.closing(sqlite3.connect(spool_path)) as spool, spool:
        (latest_time_us,) = spool.execute("SELECT max(acceptance_time_us) FROM requests").fetchone()
        spool.execute(
            "UPDATE requests SET acceptance_time_us = acceptance_time_us + ?1, end_time_us = end_time_us + ?1",
            (time.time_ns() // 1000 - latest_time_us,),
        )


@pytest.mark.parametrize("dealer_count", [2, 0])
def test_the_old_files_give_the_old_logits(start_cluster, run_twinfer, tmp_path, dealer_count):
    model = shutil.copy(DATA_DIRECTORY / "chest.twm", tmp_path)
    shutil.copy(DATA_DIRECTORY / "chest.twm.publication", tmp_path)
    logits = EXPECTED["result"]["logits_fixed_point"]
    assert parse_logits(run_twinfer("reference", model, SCAN, "--json").stdout) == [logits]

    with start_cluster(dealers=dealer_count, gateways=1, round_trip_ms=0) as cluster:
        install_old_files(cluster)
        gateway = Gateway(cluster)
        move_requests_to_the_present(gateway.data_directory / "spool.sqlite")
        for node in cluster.get_status()["nodes"]:
            cluster.restart_node(node["name"])

        for request_id in (EXPECTED["result"]["request_id"], EXPECTED["pending_id"]):
            result = gateway.wait_for_result(request_id)
            assert select_result(result) == select_result(EXPECTED["result"])
            assert result["model_version"] == EXPECTED["version"]
        infer = ["infer", SCAN, "--cluster", cluster.file, "--model", "chest", "--json"]
        (line,) = parse_json_lines(run_twinfer(*infer).stdout)
        assert (line["model_version"], line["logits_fixed_point"]) == (EXPECTED["version"], logits)
        assert "retired it" in run_twinfer(*infer, "--version", EXPECTED["retired_version"], check=False).stderr
        assert cluster.publish_model(model) == EXPECTED["version"]

        # Each old record is in an old export and in both upgraded ledgers, and would count twice if it had changed.
        data_directories = sorted(cluster.directory.glob("nodes/pair*/data"))
        cluster.run_command("down")
        report = json.loads(run_twinfer("audit", *data_directories, "--json").stdout)
        assert report["consumed_bundle_count"] >= EXPECTED["audit"]["consumed_bundle_count"] + 2
        sources = [*data_directories, DATA_DIRECTORY / "operator0.export"]
        joined = run_twinfer("audit", *sources, "--max-unmatched-fraction", 1, "--json", check=False)
        assert json.loads(joined.stdout) == report | {"ledger_count": 3}
        assert (joined.returncode, "1 exports do not show one party" in joined.stderr) == (1, True)


def test_the_audit_reads_old_ledgers_and_exports(run_twinfer, tmp_path):
    shutil.copytree(DATA_DIRECTORY, tmp_path / "old")
    for pattern, expected_exit_code in (("cluster/nodes/pair*/data", 0), ("*.export", 1)):
        audit = run_twinfer("audit", *(tmp_path / "old").glob(pattern), "--json", check=False)
        assert audit.returncode == expected_exit_code
        assert json.loads(audit.stdout) == EXPECTED["audit"] | {"repeated_seed_count": 0, "unmatched_record_count": 0}


def test_the_audit_reads_and_merges_the_exports_of_the_previous_release(run_twinfer, tmp_path):
    """Release 0.2.0 wrote them after 6 scans."""
    exports = sorted(DATA_DIRECTORY.parent.glob("export_format2/*.export"))
    merged = tmp_path / "merged"
    run_twinfer("ledger", "export", exports[0], "--output", merged)
    for sources in (exports, [merged, exports[1]]):
        report = json.loads(run_twinfer("audit", *sources, "--json").stdout)
        assert (report["consumed_bundle_count"], report["unmatched_record_count"]) == (6, 0)


def test_the_audit_continues_the_index_of_release_0_3_0(run_twinfer, tmp_path):
    """That release converted the exports of `export_format2`, and wrote the index."""
    directory = shutil.copytree(DATA_DIRECTORY.parent / "export_format3", tmp_path / "old")
    exports = sorted(directory.glob("*.export"))
    run_twinfer("ledger", "export", exports[0], "--output", converted := tmp_path / "converted")
    for sources in ([converted], exports):
        audit = run_twinfer("audit", "--index", directory / "index.sqlite", *sources, "--json", check=False)
        report = json.loads(audit.stdout)
        assert (report["consumed_bundle_count"], report["unmatched_record_count"]) == (6, 0)
    assert audit.returncode == 0


def test_the_audit_fails_for_a_copy_of_an_old_export(run_twinfer, tmp_path):
    copies = [shutil.copy(DATA_DIRECTORY / "operator0.export", tmp_path / name) for name in ("first", "second")]
    converted = [tmp_path / f"{copy.name}.converted" for copy in copies]
    for copy, output in zip(copies, converted, strict=True):
        run_twinfer("ledger", "export", copy, "--output", output)
    for sources in (copies, converted):
        audit = run_twinfer("audit", *sources, check=False)
        assert (audit.returncode, "2 exports do not show one party" in audit.stderr) == (1, True)
    merged = [tmp_path / f"operator{party}" for party in (0, 1)]
    for copy, output in zip(copies, merged, strict=True):
        later_export = DATA_DIRECTORY.parent / f"export_format2/{output.name}.export"
        run_twinfer("ledger", "export", copy, later_export, "--output", output)
    run_twinfer("audit", *merged)
