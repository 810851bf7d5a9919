"""Two gateways on one replicated PostgreSQL, while gateways and database servers fail."""

import collections
import contextlib
import copy
import hashlib
import http.client
import itertools
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pynetdicom
import pytest
from conftest import get_release_binary, wait_until
from gateway_client import Gateway, compute_references, select_result, send_http_request
from harness.cluster import Cluster
from harness.dicom_files import encode_dataset
from harness.postgres import query_database, start_postgres
from harness.programs import Program
from mock_pacs import OUT_OF_RESOURCES, MockPacs, ReportingGateway, create_scan
from pydicom import uid
from small_models import compile_linear_model, write_scans

MAX_TAKEOVER_S = 10
WAITING_COMMITS = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


class Hospital:
    def __init__(self, cluster, primary, database_url, pacs, references):
        self.cluster, self.primary, self.database_url, self.pacs = cluster, primary, database_url, pacs
        self.references, self.scans = references, list(references)
        self.gateways = [ReportingGateway(cluster, pacs, f"gateway{index}") for index in range(2)]

    def store_scan(self, gateway, scan):
        """Repeats no delayed message."""
        headers = {"Content-Type": "application/dicom"}
        gateway.pacs.index.receive_image(scan)
        return send_http_request(gateway.address, "/dicomweb/studies", encode_dataset(scan), headers)

    def signal_node(self, name, signal_number):
        os.kill(self.cluster.get_node(name)["pid"], signal_number)

    def wait_until_ready(self):
        for gateway in self.gateways:
            wait_until(lambda gateway=gateway: gateway.send_request("/v2/health/ready").status == 200, 60)


@pytest.fixture
def hospital(run_twinfer, start_cluster, tmp_path):
    model = compile_linear_model(run_twinfer, tmp_path, "chest")
    references = compute_references(run_twinfer, model, sorted(write_scans(tmp_path / "scans", 16).iterdir()))
    pacs = MockPacs(64)
    with contextlib.ExitStack() as stack:
        stack.callback(pacs.server.shutdown)
        stack.callback(pacs.is_released.set)
        primary = stack.enter_context(start_postgres(has_standby=True))
        url = primary.create_database()
        settings = [f"database_url={url}", "dicom.reports.ae_title=PACS"]
        settings.append(f"dicom.reports.address=127.0.0.1:{pacs.server.server_address[1]}")
        cluster = stack.enter_context(start_cluster(gateways=2, dealers=2, round_trip_ms=40, gateway_set=settings))
        cluster.publish_model(model)
        yield Hospital(cluster, primary, url, pacs, references)


class Load:
    """Clients that send through either gateway, and record each confirmation and each outcome that they see."""

    def __init__(self, hospital):
        self.hospital = hospital
        self.is_stopping = threading.Event()
        self.confirmed_uploads, self.confirmed_instances = {}, []  # The former by request id.
        self.outcomes = collections.defaultdict(list)

    def run_client(self, client_index):
        hospital, gateway = self.hospital, self.hospital.gateways[client_index % 2]
        for index in itertools.takewhile(lambda _: not self.is_stopping.wait(0.05), itertools.count()):
            scan, instance = hospital.scans[index % len(hospital.scans)], create_scan(index)
            with contextlib.suppress(OSError, http.client.HTTPException):
                if hospital.store_scan(gateway, instance).status == 200:
                    self.confirmed_instances.append(instance)
                if (response := gateway.submit_scan(scan, key=f"{client_index}-{index}")).status != 202:
                    continue
                request_id = response.json["request_id"]
                self.confirmed_uploads[request_id] = scan
                response = gateway.send_request(f"/v1/requests/{request_id}?wait_s=0.3")
                assert response.status in (200, 503), response.body
                if response.status == 200 and response.json["status"] != "pending":
                    self.outcomes[request_id].append(response.json)

    def wait_for_progress(self):
        target_count = len(self.confirmed_uploads) + 20
        wait_until(lambda: len(self.confirmed_uploads) >= target_count, 60)

    def check_records(self, gateway):
        for request_id, scan in list(self.confirmed_uploads.items()):
            outcome = gateway.wait_for_result(request_id)
            assert select_result(outcome) == self.hospital.references[scan]
            assert all(earlier_outcome == outcome for earlier_outcome in self.outcomes[request_id])
        studies = {instance.StudyInstanceUID for instance in list(self.confirmed_instances)}
        reports = self.hospital.pacs.stored_reports
        wait_until(lambda: studies <= {report.StudyInstanceUID for report in reports}, 60)
        report_uids = {(report.StudyInstanceUID, report.SOPInstanceUID) for report in reports}
        assert len(report_uids) == len({study for study, _ in report_uids})


@contextlib.contextmanager
def run_load(hospital):
    load = Load(hospital)
    with ThreadPoolExecutor(6) as pool:
        futures = [pool.submit(load.run_client, index) for index in range(6)]
        try:
            load.wait_for_progress()
            yield load
        finally:
            load.is_stopping.set()
        for future in futures:
            future.result()
    load.check_records(hospital.gateways[1])


def test_the_spool_tests_pass_on_postgres(twinfer_binary, replicated_postgres):
    environment = os.environ | {"TWINFER_TEST_DATABASE_URL": replicated_postgres.create_database()}
    subprocess.run(
        [
            twinfer_binary.parent / "gateway_test",
            "--gtest_filter=SpoolTest.*:HeldReportTest.*:OverlayStorageTest.*:SpoolFormatTest.*:RequestSearchTest.*"
            ":DispatcherTest.*SharedSpool:Hl7CorrectionTest.*:DestinationQueueTest.*:SpoolLimitsTest.*",
        ],
        env=environment,
        check=True,
    )


def test_either_gateway_answers_for_a_request_and_its_key(hospital):
    first, second = hospital.gateways
    scan = hospital.scans[0]
    request_id = first.submit_scan(scan, key="key").json["request_id"]
    assert select_result(second.wait_for_result(request_id)) == hospital.references[scan]
    assert second.submit_scan(scan, key="key").json == first.wait_for_result(request_id)
    assert not (first.data_directory / "spool.sqlite").exists()


@pytest.mark.needs_free_cores
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_other_gateway_takes_over_requests_and_reports(hospital, signal_number):
    with run_load(hospital) as load:
        hospital.signal_node("gateway0", signal_number)
        try:
            start_time = time.monotonic()
            load.check_records(hospital.gateways[1])
            print(f"every confirmed scan had its result and report after {time.monotonic() - start_time:.1f} s")
            assert time.monotonic() - start_time < 2 * MAX_TAKEOVER_S  # The checks add their own time.
            load.wait_for_progress()
        finally:
            if signal_number == signal.SIGSTOP:
                hospital.signal_node("gateway0", signal.SIGCONT)
        load.wait_for_progress()


@contextlib.contextmanager
def connect_sender(hospital, interface):
    """Yields a function that sends an instance to gateway0 without waiting for the response, and then disconnects."""
    if interface == "stow":
        with contextlib.closing(http.client.HTTPConnection(hospital.gateways[0].address)) as connection:
            connection.connect()
            headers = {"Content-Type": "application/dicom"}
            yield lambda scan: connection.request("POST", "/dicomweb/studies", encode_dataset(scan), headers)
        return
    entity = pynetdicom.AE("STORESCU")
    entity.add_requested_context(uid.ComputedRadiographyImageStorage, uid.ExplicitVRLittleEndian)
    association = entity.associate("127.0.0.1", hospital.cluster.get_node("gateway0")["dicom_port"], ae_title="TWINFER")
    association.dimse_timeout = association.acse_timeout = 1
    yield association.send_c_store
    association.abort()


@pytest.mark.parametrize("interface", ["stow", "c_store"])
def test_submission_that_waited_in_a_paused_gateway_does_not_undo_a_correction(hospital, interface):
    def count_instances(outcome):
        return hospital.cluster.get_metric("gateway0", "twinfer_gateway_dicom_instances_total", f'outcome="{outcome}"')

    original = create_scan(PatientID="WRONG")
    correction = copy.deepcopy(original)
    correction.PatientID = "RIGHT"
    hospital.wait_until_ready()
    try:
        with connect_sender(hospital, interface) as send_instance:
            hospital.signal_node("gateway0", signal.SIGSTOP)
            send_instance(original)
        for scan in (original, correction):
            assert hospital.store_scan(hospital.gateways[1], scan).status == 200
    finally:
        hospital.signal_node("gateway0", signal.SIGCONT)
    wait_until(lambda: count_instances("accepted") + count_instances("out_of_resources") > 0, 60)
    requests = hospital.gateways[1].send_request("/v1/status").json["recent_requests"]
    assert ["superseded_by" in request for request in requests] == [False, True]
    wait_until(lambda: "RIGHT" in [report.PatientID for report in hospital.pacs.stored_reports], 60)
    # A sender that waits for the response may move the image back, 5 s after the pause at the latest.
    if (response := hospital.store_scan(hospital.gateways[0], original)).status != 200:
        assert (response.status, b"may be newer" in response.body) == (503, True)
        time.sleep(5)
    assert hospital.store_scan(hospital.gateways[0], original).status == 200


def test_gateway_that_is_paused_inside_a_transaction_blocks_the_other_only_briefly(hospital):
    def pause_in_transaction():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.1)
        condition = "state = 'idle in transaction' AND state_change < now() - interval '50 ms'"
        if query_database(hospital.primary.url, f"SELECT count(*) FROM pg_stat_activity WHERE {condition}") != "0":
            return True
        os.kill(pid, signal.SIGCONT)
        return False

    pid = hospital.cluster.get_node("gateway0")["pid"]
    with run_load(hospital):
        try:
            wait_until(pause_in_transaction, 120)
            assert hospital.gateways[1].submit_scan(hospital.scans[0]).status == 202
        finally:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("primary_failure", ["crash", "silence", "none"])
def test_promotion_of_the_standby_loses_and_changes_nothing(hospital, primary_failure):
    """With "none", the former primary stays reachable and is the URL's first host."""
    with run_load(hospital) as load:
        if primary_failure == "crash":
            hospital.primary.stop_server()
        elif primary_failure == "silence":
            hospital.primary.signal_processes(signal.SIGSTOP)
        hospital.primary.standby.promote_server()
        start_time = time.monotonic()
        load.wait_for_progress()
        print(f"20 more uploads were confirmed {time.monotonic() - start_time:.1f} s after the promotion")
        hospital.wait_until_ready()
        wait_until(lambda: hospital.cluster.get_metric("gateway0", "twinfer_gateway_spool_lacks_standby") == 1)


@pytest.mark.parametrize("interruption", ["pg_cancel_backend", "pg_terminate_backend", "restart"])
def test_commit_that_the_standby_lacks_is_neither_confirmed_nor_shown(hospital, interruption):
    """Each interruption makes a commit visible on the primary alone."""
    primary, scan = hospital.primary, hospital.scans[0]
    # Any other image is refused before its insertion, by the transaction that searches for its copies.
    instance = create_scan(PatientIdentityRemoved="YES")
    first, second = hospital.gateways
    known = first.wait_for_result(first.submit_scan(scan).json["request_id"])
    primary.standby.stop_server()

    def interrupt_commits():
        while not is_done.wait(0.05):
            if interruption != "restart":
                query_database(primary.url, f"SELECT {interruption}(pid) {WAITING_COMMITS}")
            elif query_database(primary.url, f"SELECT count(*) {WAITING_COMMITS}") != "0":
                primary.stop_server()
                primary.start_server()

    def submit_and_count_requests():
        assert hospital.store_scan(first, instance).status == 503
        return query_database(hospital.database_url, "SELECT count(*) FROM requests")

    is_done = threading.Event()
    with ThreadPoolExecutor() as pool:
        future = pool.submit(interrupt_commits)
        try:
            if interruption == "restart":
                for _ in range(5):
                    assert hospital.store_scan(first, instance).status == 503
            else:
                wait_until(lambda: submit_and_count_requests() != "1", 60)
            for gateway in (first, second):
                assert hospital.store_scan(gateway, instance).status == 503
                assert hospital.store_scan(gateway, create_scan(1)).status == 503
                assert gateway.submit_scan(scan, key="unreplicated").status == 503
                assert "recent_requests" not in gateway.send_request("/v1/status").json
        finally:
            is_done.set()
        future.result()
    primary.stop_server()
    primary.standby.start_server()
    primary.standby.promote_server()
    hospital.wait_until_ready()
    assert second.send_request("/v1/status").json["recent_requests"] == [known]


def test_poll_that_times_out_without_the_standby_shows_no_earlier_state(hospital):
    gateway = hospital.gateways[0]
    gateway.wait_for_result(gateway.submit_scan(hospital.scans[0]).json["request_id"])
    hospital.cluster.kill_node("pair0-party0")
    request_id = gateway.submit_scan(hospital.scans[1]).json["request_id"]
    path = f"/v1/requests/{request_id}?wait_s="
    assert gateway.send_request(path + "0.2").json["status"] == "pending"
    with ThreadPoolExecutor() as pool:
        future = pool.submit(gateway.send_request, path + "5")
        time.sleep(1)
        hospital.primary.standby.stop_server()
        assert future.result().status == 503


def test_submissions_do_not_queue_behind_commits_that_wait_for_the_standby(hospital):
    gateway, scan = hospital.gateways[0], hospital.scans[0]
    gateway.wait_for_result(gateway.submit_scan(scan).json["request_id"])
    hospital.primary.standby.stop_server()
    for _ in range(2):
        assert gateway.submit_scan(scan).status == 503
    start_time = time.monotonic()
    with ThreadPoolExecutor(200) as pool:
        statuses = set(pool.map(lambda _: gateway.submit_scan(scan, "?priority=backfill").status, range(200)))
    assert statuses == {503}
    assert time.monotonic() - start_time < 15


def test_database_holds_no_identifier_or_unkeyed_digest(hospital):
    hospital.pacs.select_status = lambda _: OUT_OF_RESOURCES
    gateway, instance = hospital.gateways[0], create_scan(AccessionNumber="ACCESSION4711")
    assert hospital.store_scan(gateway, instance).status == 200
    gateway.wait_for_result(gateway.submit_scan(hospital.scans[0], key="ACCESSION4711").json["request_id"])
    wait_until(lambda: hospital.pacs.offered_reports)
    dump = subprocess.run(["pg_dump", hospital.database_url], capture_output=True, text=True, check=True).stdout
    assert query_database(hospital.database_url, "SELECT encode(context, 'hex') FROM reports") in dump
    secrets = [b"ACCESSION4711", instance.PatientID.encode(), instance.SOPInstanceUID.encode()]
    secrets.append(hashlib.sha256(b"0:5:chest:ACCESSION4711").digest()[:16])
    assert [secret for secret in secrets if secret.hex() in dump or repr(secret)[2:-1] in dump] == []


def test_configuration_errors_name_their_cause_and_not_the_password(run_twinfer, hospital, tmp_path):
    config_file = hospital.gateways[0].config_file
    hospital.cluster.kill_node("gateway0")
    text = config_file.read_text()
    (tmp_path / "other.key").write_text("ab" * 32)
    (tmp_path / "short.key").write_text("ab")
    for old, new, cause in [
        ("../../credentials/spool.key", str(tmp_path / "other.key"), "another key"),
        ("../../credentials/spool.key", str(tmp_path / "short.key"), "64 hexadecimal digits"),
        ("spool_key_file", "# spool_key_file", "spool_key_file"),
        ("twinfer@", "twinfer:secret%zz@", "expected a libpq URL"),
        ("twinfer@", "localhost:secret/1@", "'/' as %2F"),
        ("twinfer@", "twinfer:1@localhost:secret@", "'@' as %40"),
        ("twinfer@", "nobody:secret@", 'role "nobody" does not exist'),
    ]:
        config_file.write_text(text.replace(old, new))
        result = run_twinfer("gateway", "--config", config_file, check=False, timeout_s=60)
        assert (result.returncode, cause in result.stderr, "secret" in result.stderr) == (1, True, False), result.stderr
    config_file.write_text(text.replace("data_directory", "# data_directory"))
    hospital.cluster.restart_node("gateway0")
    assert hospital.gateways[0].submit_scan(hospital.scans[0]).status == 202


@pytest.fixture
def previous_gateway(tmp_path):
    """gateway1 of release 0.2.0, which shares its spool with the stopped gateway0."""
    release = Program(get_release_binary("0.2.0"))
    cluster = Cluster(release, tmp_path / "cluster")
    (scan,) = write_scans(tmp_path / "scans", 1).iterdir()
    with start_postgres() as postgres:
        url = postgres.create_database()
        with cluster.run_nodes("--dealers", 2, "--gateways", 2, "--gateway-set", f"database_url={url}"):
            cluster.publish_model(compile_linear_model(release.run_process, tmp_path, "chest"))
            gateway = Gateway(cluster, "gateway1")
            gateway.wait_for_result(gateway.submit_scan(scan).json["request_id"])
            cluster.stop_nodes(["gateway0"], signal.SIGTERM)
            gateway.scan, gateway.database_url = scan, url
            yield gateway


def test_spool_is_converted_only_after_the_previous_release_has_stopped(previous_gateway, twinfer_binary):
    gateway, cluster = previous_gateway, Cluster(Program(twinfer_binary), previous_gateway.cluster.directory)
    config_file = cluster.get_node_directory("gateway0") / gateway.config_file.name
    result = cluster.run_twinfer("gateway", "--config", config_file, check=False, timeout_s=30)
    assert result.returncode == 1 and "a gateway of an earlier release uses it" in result.stderr
    request_id = gateway.submit_scan(gateway.scan, key="before-conversion").json["request_id"]
    result = gateway.wait_for_result(request_id)
    cluster.stop_nodes(["gateway1"], signal.SIGTERM)
    cluster.restart_node("gateway1")
    assert select_result(gateway.wait_for_result(request_id)) == select_result(result)


def test_previous_release_refuses_uploads_to_a_converted_spool_as_retryable(previous_gateway, twinfer_binary):
    gateway, cluster = previous_gateway, Cluster(Program(twinfer_binary), previous_gateway.cluster.directory)
    cluster.send_signal(["gateway1"], signal.SIGSTOP)
    sessions = "FROM pg_stat_activity WHERE usename = current_user AND pid <> pg_backend_pid()"
    query_database(gateway.database_url, f"SELECT pg_terminate_backend(pid) {sessions}")  # One may hold the lock.
    cluster.restart_node("gateway0")
    cluster.send_signal(["gateway1"], signal.SIGCONT)
    # The first upload may share a transaction that the pause has broken.
    assert {gateway.submit_scan(gateway.scan, key="after-conversion").status for _ in range(5)} <= {202, 503}
