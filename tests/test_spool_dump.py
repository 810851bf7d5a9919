"""The commands of docs/guides/spool.md that create the key, and that dump and restore a PostgreSQL spool."""

import json

import pytest
from harness.postgres import query_database
from harness.programs import run_program
from spool_operations import list_hold_causes, read_guide_block, read_start_error, run_shell, run_spool_command
from test_release_data import SCAN
from test_spool_format3 import DATA_DIRECTORY, list_expected_hold_causes, prepare_gateway


@pytest.fixture
def gateway(start_cluster, replicated_postgres):
    """Stopped, with one request in a database of the present format. Its `url` names the standby first."""
    url = replicated_postgres.create_database()
    with start_cluster(dealers=2, gateways=1, round_trip_ms=0) as cluster, prepare_gateway(cluster, url) as gateway:
        cluster.restart_node("gateway0")
        gateway.request_id = gateway.wait_for_result(gateway.submit_scan(SCAN).json["request_id"])["request_id"]
        cluster.kill_node("gateway0")
        addresses = [replicated_postgres.address, replicated_postgres.standby.address]
        gateway.primary_first_url = url
        gateway.url = url.replace(",".join(addresses), ",".join(reversed(addresses)))
        yield gateway


def create_dump(url, path):
    return run_shell(read_guide_block("pg_dump"), URL=url, FILE=path).returncode


def restore_dump(url, path):
    return run_shell(read_guide_block("ON_ERROR_STOP"), URL=url, FILE=path).returncode


@pytest.mark.parametrize("format_version", [3, 4, 5])
def test_dump_of_an_earlier_format_replaces_the_present_spool(gateway, replicated_postgres, tmp_path, format_version):
    directory = DATA_DIRECTORY / f"spool_format{format_version}/postgres"
    earlier_url = replicated_postgres.create_database()
    run_program("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", earlier_url, "--file", directory / "spool.sql")
    assert create_dump(earlier_url, tmp_path / "dump") == 0
    query_database(gateway.primary_first_url, "INSERT INTO study_leases VALUES ('stale', 1, 1e18)")
    assert restore_dump(gateway.url, tmp_path / "dump") == 0
    run_spool_command(gateway, "mark-restored")
    gateway.cluster.restart_node("gateway0")

    for old in json.loads((directory / "requests.json").read_text()):
        outcome = gateway.wait_for_result(old["request_id"])
        assert outcome["status"] == "succeeded"
        assert old["status"] == "pending" or outcome["logits_fixed_point"] == old["logits_fixed_point"]
    assert list_hold_causes(gateway) == list_expected_hold_causes(format_version)
    assert gateway.send_request(f"/v1/requests/{gateway.request_id}").status == 410
    assert query_database(gateway.primary_first_url, "SELECT count(*) FROM study_leases") == "0"


def test_truncated_dump_is_neither_restored_nor_opened_and_replaces_no_backup(gateway, tmp_path):
    url, path = gateway.primary_first_url, tmp_path / "dump"
    assert create_dump(url, path) == 0
    dump = path.read_text()
    assert (create_dump(url.replace("/spool_", "/absent_"), path) != 0, path.read_text()) == (True, dump)
    for end_text in ("COPY public.requests", "CREATE INDEX"):
        path.write_text(dump[: dump.index(end_text)])
        assert restore_dump(url, path) != 0
        assert query_database(url, "SELECT count(*) FROM requests") == "1"
    path.write_text(dump[: dump.rindex("CREATE INDEX")])
    run_program("psql", "--no-psqlrc", "--single-transaction", url, "--file", path)
    assert "truncated dump" in read_start_error(gateway)
    path.write_text(dump)
    assert restore_dump(url, path) == 0
    gateway.cluster.restart_node("gateway0")
    assert gateway.wait_for_result(gateway.request_id)["status"] == "succeeded"


def test_key_command_keeps_an_existing_key(tmp_path):
    script = "chown() { :; }\n" + read_guide_block("openssl rand").replace("/etc/twinfer", str(tmp_path))
    run_shell(script)
    key = (tmp_path / "spool.key").read_text()
    run_shell(script)
    assert (len(key), (tmp_path / "spool.key").read_text()) == (65, key)
