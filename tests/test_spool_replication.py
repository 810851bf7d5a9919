"""Which PostgreSQL servers a gateway relies on, and what it keeps while they cannot commit."""

import contextlib
import shutil
import signal
import subprocess
import time

from conftest import wait_until
from harness.loopback import reserve_address
from harness.postgres import RUN_OPTIONS, Postgres, query_database
from test_shared_spool import hospital

__all__ = ["hospital"]


@contextlib.contextmanager
def replace_standby_with_archiver(primary, directory):
    primary.standby.stop_server()
    directory.mkdir()
    command = ["pg_receivewal", "--synchronous", "--no-loop", "--dbname", primary.url, "--directory", directory]
    query = "SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'"
    with subprocess.Popen(command) as archiver:
        try:
            wait_until(lambda: query_database(primary.url, query) == "pg_receivewal")
            yield
        finally:
            archiver.kill()


def test_commit_that_only_a_wal_archiver_acknowledges_is_not_confirmed(hospital, tmp_path):
    primary, gateway, scan = hospital.primary, hospital.gateways[0], hospital.scans[0]
    with replace_standby_with_archiver(primary, tmp_path / "archive"):
        assert gateway.submit_scan(scan).status == 503
        primary.standby.start_server()
        request_id = wait_until(lambda: gateway.submit_scan(scan).json.get("request_id"), 60)
        query_database(primary.standby.url, "ALTER SYSTEM SET primary_conninfo = ''")
        query_database(primary.standby.url, "SELECT pg_reload_conf()")
        wait_until(lambda: query_database(primary.url, "SELECT count(*) FROM pg_stat_replication") == "1")
        refusal = gateway.submit_scan(scan)
        assert (refusal.status, "synchronous_standby_names" in refusal.json["error"]) == (503, True)
        primary.stop_server()
    primary.standby.promote_server()
    hospital.wait_until_ready()
    assert gateway.wait_for_result(request_id)["status"] == "succeeded"


def test_commit_that_only_a_replica_with_the_standbys_name_acknowledges_is_not_confirmed(hospital):
    primary, gateway, scan = hospital.primary, hospital.gateways[0], hospital.scans[0]
    with reserve_address() as address, contextlib.ExitStack() as stack:
        replica = Postgres(primary.data_directory.parent, "replica", address)
        stack.callback(replica.stop_server)
        primary.standby.stop_server()
        subprocess.run(["cp", "-a", primary.standby.data_directory, replica.data_directory], check=True)
        replica.start_server()
        wait_until(lambda: query_database(primary.url, "SELECT sync_state FROM pg_stat_replication") == "sync")
        assert [gateway.submit_scan(scan).status for _ in range(3)] == [503] * 3
        primary.standby.start_server()
        request_id = wait_until(lambda: gateway.submit_scan(scan).json.get("request_id"), 60)
        primary.stop_server()
    primary.standby.promote_server()
    hospital.wait_until_ready()
    assert gateway.wait_for_result(request_id)["status"] == "succeeded"


def test_restored_primary_confirms_no_scan_until_its_standby_is_rebuilt(hospital):
    def create_base_backup(output_directory, *flags):
        command = ["pg_basebackup", "--no-sync", "-D", output_directory, "-d", primary.url, "-c", "fast", *flags]
        subprocess.run(command, check=True, **RUN_OPTIONS)

    primary, gateway, scan = hospital.primary, hospital.gateways[0], hospital.scans[0]
    create_base_backup(backup_directory := primary.data_directory.with_name("backup"))
    query_database(primary.url, "CREATE TABLE lost AS SELECT generate_series(1, 100000)")  # Within one WAL segment.
    primary.stop_server()
    shutil.rmtree(primary.data_directory)
    backup_directory.rename(primary.data_directory)
    primary.start_server()
    wait_until(lambda: query_database(primary.url, "SELECT sync_state FROM pg_stat_replication") == "sync", 60)

    def is_refused_for_standby():
        response = gateway.submit_scan(scan)
        assert response.status == 503
        return "rebuild" in response.json["error"]

    wait_until(is_refused_for_standby, 60)
    primary.standby.stop_server()
    shutil.rmtree(primary.standby.data_directory)
    create_base_backup(primary.standby.data_directory, "--write-recovery-conf")
    primary.standby.start_server()
    request_id = wait_until(lambda: gateway.submit_scan(scan).json.get("request_id"), 60)
    primary.stop_server()
    primary.standby.promote_server()
    hospital.wait_until_ready()
    assert gateway.wait_for_result(request_id)["status"] == "succeeded"


def pause_replay(standby):
    query_database(standby.url, "SELECT pg_wal_replay_pause()")
    wait_until(lambda: query_database(standby.url, "SELECT pg_get_wal_replay_pause_state()") == "paused")


def test_standby_counts_only_after_it_has_replayed_a_commit(hospital):
    primary, gateway, scan = hospital.primary, hospital.gateways[0], hospital.scans[0]
    pause_replay(primary.standby)
    query_database(primary.url, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'twinfer'")
    wait_until(lambda: "has not replayed the commit" in gateway.submit_scan(scan).json.get("error", ""), 30)
    query_database(primary.standby.url, "SELECT pg_wal_replay_resume()")
    wait_until(lambda: gateway.submit_scan(scan).status == 202, 60)


def test_second_replication_client_needs_no_replay_by_a_verified_standby(hospital, tmp_path):
    primary, gateway, scan = hospital.primary, hospital.gateways[0], hospital.scans[0]
    pause_replay(primary.standby)
    (archive_directory := tmp_path / "archive").mkdir()
    with subprocess.Popen(["pg_receivewal", "--dbname", primary.url, "--directory", archive_directory]) as archiver:
        try:
            wait_until(lambda: query_database(primary.url, "SELECT count(*) FROM pg_stat_replication") == "2")
            assert [gateway.submit_scan(scan).status for _ in range(3)] == [202] * 3
        finally:
            archiver.kill()


def test_wal_archiver_raises_the_alert_if_the_url_names_no_standby(hospital, tmp_path):
    config_file = hospital.gateways[0].config_file
    hospital.cluster.kill_node("gateway0")
    config_file.write_text(config_file.read_text().replace(f",{hospital.primary.standby.address}", ""))
    hospital.cluster.restart_node("gateway0")
    assert hospital.cluster.get_metric("gateway0", "twinfer_gateway_spool_lacks_standby") == 0
    with replace_standby_with_archiver(hospital.primary, tmp_path / "archive"):
        wait_until(lambda: hospital.cluster.get_metric("gateway0", "twinfer_gateway_spool_lacks_standby") == 1)
    hospital.primary.standby.start_server()
    wait_until(lambda: hospital.cluster.get_metric("gateway0", "twinfer_gateway_spool_lacks_standby") == 0)


def test_gateway_starts_although_the_former_primary_accepts_connections(hospital):
    hospital.cluster.kill_node("gateway0")
    hospital.primary.standby.promote_server()
    hospital.cluster.restart_node("gateway0")
    assert hospital.gateways[0].submit_scan(hospital.scans[0]).status == 202


def test_gateway_starts_on_an_idle_database_whose_standby_has_restarted(hospital):
    primary = hospital.primary
    hospital.cluster.stop_nodes(["gateway0", "gateway1"], signal.SIGTERM)
    wait_until(
        lambda: query_database(primary.url, "SELECT flush_lsn = pg_current_wal_lsn() FROM pg_stat_replication") == "t"
    )
    primary.standby.stop_server()
    primary.standby.start_server()
    wait_until(lambda: query_database(primary.url, "SELECT sync_state FROM pg_stat_replication") == "sync")
    hospital.cluster.restart_node("gateway0")
    assert hospital.gateways[0].submit_scan(hospital.scans[0]).status == 202


def test_results_that_arrive_during_a_database_outage_are_stored_after_it(hospital):
    def count_evaluations():
        return hospital.cluster.read_metrics("pair0-party0")["succeeded_attempts_total"]

    gateway, dealers = hospital.gateways[0], ["dealer0", "dealer1"]
    hospital.cluster.stop_nodes(["gateway0", "gateway1"], signal.SIGKILL)
    gateway.config_file.write_text("canary_fraction = 0\n" + gateway.config_file.read_text())
    hospital.cluster.restart_node("gateway0")
    hospital.cluster.stop_nodes(dealers, signal.SIGKILL)  # The scans beyond the pool then still run in the outage.
    request_ids = [gateway.submit_scan(hospital.scans[0]).json["request_id"] for _ in range(24)]
    time.sleep(1)
    hospital.primary.standby.stop_server()
    hospital.cluster.restart_nodes(dealers)
    time.sleep(8)
    hospital.primary.standby.start_server()
    wait_until(lambda: gateway.send_request("/v2/health/ready").status == 200, 60)
    assert {gateway.wait_for_result(request_id)["status"] for request_id in request_ids} == {"succeeded"}
    assert count_evaluations() <= len(request_ids)
