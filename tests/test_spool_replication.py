"""Which PostgreSQL servers a gateway relies on, and what it keeps while they cannot commit."""

import contextlib
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import wait_until
from harness.loopback import reserve_address
from harness.postgres import RUN_OPTIONS, Postgres, query_database
from spool_operations import read_guide_block, run_shell
from test_shared_spool import WAITING_COMMITS, hospital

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


def create_base_backup(primary, output_directory, *flags):
    command = ["pg_basebackup", "--no-sync", "-D", output_directory, "-d", primary.url, "-c", "fast", *flags]
    subprocess.run(command, check=True, **RUN_OPTIONS)


def test_restored_primary_confirms_no_scan_until_its_standby_is_rebuilt(hospital):
    primary, gateway, scan = hospital.primary, hospital.gateways[0], hospital.scans[0]
    create_base_backup(primary, backup_directory := primary.data_directory.with_name("backup"))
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
    create_base_backup(primary, primary.standby.data_directory, "--write-recovery-conf")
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


def test_gateway_confirms_nothing_if_the_url_names_no_synchronous_standby(hospital, tmp_path):
    primary, gateway = hospital.primary, hospital.gateways[0]
    for standby_names, lacks_standby in (("", 1), ("*", 0)):
        primary.set_standby_names(standby_names)
        wait_until(lambda: gateway.submit_scan(hospital.scans[0]).status == 202, 60)
        wait_until(
            lambda expected=lacks_standby: (
                hospital.cluster.get_metric("gateway0", "twinfer_gateway_spool_lacks_standby") == expected
            ),
            60,
        )
    hospital.cluster.kill_node("gateway0")
    gateway.config_file.write_text(gateway.config_file.read_text().replace(f",{primary.standby.address}", ""))
    primary.set_standby_names("")
    hospital.cluster.restart_node("gateway0")
    assert hospital.cluster.get_metric("gateway0", "twinfer_gateway_spool_lacks_standby") == 1
    primary.set_standby_names("*")
    with replace_standby_with_archiver(primary, tmp_path / "archive"):
        refusals = [gateway.submit_scan(hospital.scans[0]) for _ in range(3)]
        assert [refusal.status for refusal in refusals] == [503] * 3
        wait_until(lambda: "the URL has only one host" in gateway.submit_scan(hospital.scans[0]).json["error"])


def test_former_standby_cannot_follow_a_primary_that_is_restored_as_documented(hospital):
    primary, gateway = hospital.primary, hospital.gateways[0]
    create_base_backup(primary, backup_directory := primary.data_directory.with_name("backup"))
    assert gateway.submit_scan(hospital.scans[0]).status == 202
    primary.stop_server()
    primary.standby.stop_server()
    shutil.rmtree(primary.data_directory)
    backup_directory.rename(primary.data_directory)
    stubs = 'pg_conftool() { echo "$2 = $3" >>"$DATA/postgresql.conf"; }; runuser() { "${@:4}"; }'
    block = read_guide_block("recovery.signal").replace("/var/lib/postgresql/15/main", "$DATA")
    assert run_shell(f"{stubs}\n{block}", DATA=primary.data_directory).returncode == 0
    primary.start_server()
    wait_until(lambda: query_database(primary.url, "SELECT pg_is_in_recovery()") == "f")
    primary.standby.start_server()
    wait_until(lambda: "forked off current database system timeline" in primary.standby.log_file.read_text(), 60)
    assert gateway.submit_scan(hospital.scans[0]).status == 503
    assert query_database(primary.url, "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'") == "0"


def set_upstream(standby, url):
    query_database(standby.url, f"ALTER SYSTEM SET primary_conninfo = '{url}'")
    query_database(standby.url, "SELECT pg_reload_conf()")


@contextlib.contextmanager
def add_second_standby(hospital):
    """Restarts only gateway0."""
    primary, first, gateway = hospital.primary, hospital.primary.standby, hospital.gateways[0]
    with reserve_address() as address, contextlib.ExitStack() as stack:
        second = Postgres(primary.data_directory.parent, "second", address)
        stack.callback(second.stop_server)
        create_base_backup(primary, second.data_directory, "--write-recovery-conf")
        second.start_server()
        for server in (primary, first, second):
            query_database(server.url, "ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'")
            server.set_standby_names("ANY 1 (walreceiver)")
        hospital.cluster.stop_nodes(["gateway0", "gateway1"], signal.SIGKILL)
        gateway.config_file.write_text(
            gateway.config_file.read_text().replace(first.address, f"{first.address},{address}")
        )
        hospital.cluster.restart_node("gateway0")
        yield second


class LateConfirmationError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=LateConfirmationError, reason="a commit awaits the standby's timeout of 4 s")
def test_silent_standby_delays_no_confirmation(hospital):
    """The gateway queries either standby. A slow machine only lengthens the delay."""

    def confirm_scan():
        wait_until(lambda: hospital.gateways[0].submit_scan(hospital.scans[0]).status == 202, 120)

    with add_second_standby(hospital) as second:
        for standby in (hospital.primary.standby, second):
            confirm_scan()
            start_time_s = time.monotonic()
            standby.signal_processes(signal.SIGSTOP)
            try:
                confirm_scan()
            finally:
                standby.signal_processes(signal.SIGCONT)
            if time.monotonic() > start_time_s + 2:
                raise LateConfirmationError


def test_two_standbys_keep_every_confirmed_scan_on_two_machines_through_successive_losses(hospital):
    def confirm_scans():
        return [wait_until(lambda: gateway.submit_scan(hospital.scans[0]).json.get("request_id"), 60) for _ in range(3)]

    primary, first, gateway = hospital.primary, hospital.primary.standby, hospital.gateways[0]
    with add_second_standby(hospital) as second:
        request_ids = confirm_scans()
        set_upstream(first, "")  # It still answers queries.
        wait_until(lambda: query_database(primary.url, "SELECT count(*) FROM pg_stat_replication") == "1")
        responses = [gateway.submit_scan(hospital.scans[0]) for _ in range(3)]
        assert [response.status for response in responses] == [202] * 3
        request_ids += [response.json["request_id"] for response in responses]

        primary.stop_server()
        set_upstream(first, second.url)
        set_upstream(second, first.url)
        position_query = re.findall(r'"(SELECT .*)"', read_guide_block("$OTHER"))[-1]
        max((first, second), key=lambda server: int(query_database(server.url, position_query))).run_program(
            "pg_ctl", "promote"
        )
        request_ids += confirm_scans()
        assert {gateway.wait_for_result(request_id)["status"] for request_id in request_ids} == {"succeeded"}
        assert hospital.cluster.get_metric("gateway0", "twinfer_gateway_spool_lacks_standby") == 0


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


def test_starting_gateway_waits_for_its_database_until_it_is_terminated(hospital, tmp_path):
    gateway, log_file = hospital.gateways[0], tmp_path / "gateway.log"
    hospital.cluster.kill_node("gateway0")
    command = [hospital.cluster.program.binary, "gateway", "--config", gateway.config_file]
    hospital.primary.stop_server()
    for is_terminated in (True, False):
        with log_file.open("w") as log, subprocess.Popen(command, stderr=log) as process:
            try:
                wait_until(lambda: log_file.read_text().count("no PostgreSQL primary is reachable") >= 2, 30)
                if is_terminated:
                    process.terminate()
                    assert process.wait(30) == 1
                else:
                    hospital.primary.start_server()
                    wait_until(lambda: "listening at" in log_file.read_text(), 60)
                    wait_until(lambda: gateway.submit_scan(hospital.scans[0]).status == 202, 60)
            finally:
                process.kill()


def test_sessions_that_wait_for_a_lost_standby_end_after_their_gateway_has_left_them(hospital):
    def list_waiting_readers():
        query = f"SELECT pid {WAITING_COMMITS} AND pid NOT IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory')"
        assert hospital.gateways[0].send_request(f"/v1/requests/{'0' * 32}").status == 503
        return set(query_database(hospital.primary.url, query).split())

    hospital.primary.standby.stop_server()
    first_pids = wait_until(list_waiting_readers, 60)
    wait_until(lambda: not first_pids & list_waiting_readers(), 60)


def test_new_connection_ends_no_long_transaction_that_makes_progress(hospital):
    hospital.cluster.stop_nodes(["gateway0", "gateway1"], signal.SIGKILL)
    command = ["psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", hospital.database_url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as session:
        print(f"BEGIN; SELECT pg_advisory_xact_lock({int.from_bytes(b'TWIN')});", file=session.stdin, flush=True)
        with ThreadPoolExecutor(1) as pool:
            start = pool.submit(hospital.cluster.restart_node, "gateway0")
            for _ in range(160):  # Outlasts two of the gateway's lock timeouts.
                print("SELECT 1;", file=session.stdin, flush=True)
                time.sleep(0.05)
            session.communicate("COMMIT;")
            assert session.returncode == 0
            start.result()
    assert hospital.gateways[0].submit_scan(hospital.scans[0]).status == 202
