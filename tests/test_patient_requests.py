"""`twinfer requests`: finding, explaining, cancelling and erasing, on both kinds of spool."""

import json
import signal
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import reserve_address, wait_until
from gateway_client import Gateway
from harness.dicom_files import encode_dataset, write_dataset
from harness.postgres import query_database
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan, start_reporting_gateway
from small_models import compile_linear_model, write_scans

SERVER = "pair0-party0"
INELIGIBLE = 0xB006


@pytest.fixture
def gateway(run_twinfer, start_cluster_on_each_spool, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster_on_each_spool, tmp_path, ["canary_fraction=0"]) as running:
        yield running


def find_requests(gateway, *selector):
    return json.loads(gateway.run_requests_command("find", *selector, "--json", check=False).stdout)["requests"]


def explain_study(gateway, scan):
    return gateway.run_requests_command("explain", "--study-uid", scan.StudyInstanceUID).stdout


def store_refused_scan(gateway, scan):
    with gateway.open_association() as association:
        return association.send_c_store(scan).Status


def test_no_interface_returns_an_erased_patients_results(gateway, tmp_path):
    def create_patient_scan(seed, **attributes):
        return create_scan(seed, SpecificCharacterSet="ISO_IR 100", PatientID="Müller%'1", **attributes)

    delivered, undelivered, held, running = (create_patient_scan(seed) for seed in range(4))
    other_scans = [create_scan(seed, PatientID="Müller") for seed in (4, 5)]
    upload = write_dataset(uploaded := create_patient_scan(6), tmp_path / "upload.dcm")
    image = next(write_scans(tmp_path / "images", 1).iterdir())
    selector = ["--patient-id", "Müller%'1"]
    gateway.store_scans([delivered])
    gateway.pacs.wait_for_report(delivered)
    gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES
    gateway.store_scans([undelivered, held, other_scans[0]])
    gateway.submit_scan(upload, key="key")
    gateway.send_request("/v1/models/chest/infer", image.read_bytes(), {"Patient-ID": selector[1].encode()})
    gateway.wait_for_outcomes()
    held.Rows, held.PatientName = 99, "Other^Name"
    store_refused_scan(gateway, held)
    assert store_refused_scan(gateway, create_patient_scan(7, Modality="MR")) == INELIGIBLE
    assert len(gateway.send_request("/v1/reports/held").json["reports"]) == 1
    assert "report held: possible_correction" in explain_study(gateway, held)
    gateway.cluster.send_signal([SERVER], signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        waiting_upload = executor.submit(gateway.send_request, "/v1/models/chest/infer", upload.read_bytes())
        gateway.store_scans([running, other_scans[1]])
        wait_until(lambda: len(find_requests(gateway, *selector)) == 7)
        request_ids = [request["request_id"] for request in find_requests(gateway, *selector)]
        output = gateway.run_requests_command("erase", *selector).stdout
        gateway.cluster.send_signal([SERVER], signal.SIGCONT)
        assert waiting_upload.result().status == 404
    assert "erased 7 requests and 2 exclusions" in output
    assert "may be in the PACS" in output

    gateway.wait_for_outcomes()
    gateway.cluster.kill_node("gateway0")
    gateway.cluster.restart_node("gateway0")
    pages = b"".join(gateway.send_request(path).body for path in ["/v1/status", "/v1/reports", "/v1/reports/held"])
    for request_id in request_ids:
        assert gateway.send_request(f"/v1/requests/{request_id}").status == 404
        assert gateway.send_request(f"/v1/requests/{request_id}/overlay", upload.read_bytes()).status == 404
        assert request_id.encode() not in pages
    assert "nothing matches" in gateway.run_requests_command("find", *selector, check=False).stderr
    gateway.pacs.select_status = lambda _: SUCCESS
    assert gateway.send_request("/v1/reports/retry", b"").status == 200
    for scan in other_scans:
        gateway.pacs.wait_for_report(scan)
    wait_until(lambda: gateway.get_metric("undelivered_result_count") == 0)
    assert not any(map(gateway.pacs.find_reports, [undelivered, held, running]))
    assert gateway.submit_scan(upload, key="key").status == 400
    gateway.run_requests_command("lift", *selector, "--instance-uid", uploaded.SOPInstanceUID)
    resubmission = gateway.submit_scan(upload, key="key")
    assert resubmission.json["status"] == "pending"
    assert resubmission.json["request_id"] not in request_ids


def test_erased_values_leave_the_database_files(gateway, request):
    scan = create_scan(PatientID="ERASED-PATIENT")
    gateway.store_scans([scan])
    wait_until(lambda: "report delivered" in explain_study(gateway, scan))
    query = "SELECT digest FROM identifiers UNION ALL SELECT substr(record, 1, 32) FROM requests"
    if url := gateway.cluster.database_url:
        primary = request.getfixturevalue("replicated_postgres")
        query_database(primary.url, "CHECKPOINT")
        values = [bytes.fromhex(line.removeprefix("\\x")) for line in query_database(url, query).split()]
        directory = (primary.data_directory / query_database(url, "SELECT pg_relation_filepath('requests')")).parent
    else:
        gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        directory = gateway.data_directory
        spool = sqlite3.connect(directory / "spool.sqlite")
        values = [row[0] for row in spool.execute(query)]
        spool.close()
        gateway.cluster.restart_node("gateway0")

    def count_stored_values():
        contents = b"".join(path.read_bytes() for path in directory.iterdir())
        assert b"ERASED-PATIENT" not in contents
        return sum(value in contents for value in values)

    assert count_stored_values() == 5
    gateway.run_requests_command("erase", "--patient-id", "ERASED-PATIENT")
    if url:  # As in docs/reference/patients.md.
        query_database(url, "VACUUM FULL")
        query_database(primary.url, "CHECKPOINT")
    assert count_stored_values() == 0


def test_cancellation_keeps_results_and_sends_no_report(gateway):
    ended, pending = (create_scan(seed, PatientID="1", IssuerOfPatientID="EAST") for seed in range(2))
    other = create_scan(2, PatientID="1", IssuerOfPatientID="WEST")
    gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES
    gateway.store_scans([ended])
    wait_until(lambda: gateway.pacs.offered_reports)
    gateway.cluster.kill_node(SERVER)
    gateway.store_scans([pending, other])
    for operation in ["cancel", "erase"]:
        assert "matches 2 patients" in gateway.run_requests_command(operation, "--patient-id", "1", check=False).stderr
    selector = ["--patient-id", "1", "--issuer", "EAST"]
    assert "cancelled 2 requests" in gateway.run_requests_command("cancel", *selector).stdout
    gateway.cluster.restart_node(SERVER)
    gateway.wait_for_outcomes()
    gateway.pacs.select_status = lambda _: SUCCESS
    gateway.pacs.wait_for_report(other)
    outcomes = [gateway.wait_for_result(request["request_id"]) for request in find_requests(gateway, *selector)]
    assert [outcome.get("error") for outcome in outcomes] == [None, "cancelled by anonymous"]
    assert all("report cancelled" in explain_study(gateway, scan) for scan in [ended, pending])
    assert len(gateway.pacs.stored_reports) == 1
    gateway.store_scans([ended, pending])
    assert all(map(gateway.pacs.wait_for_report, [ended, pending]))


def test_explanation_names_why_a_study_has_no_report(gateway):
    lateral = create_scan(0, ViewPosition="LL", AccessionNumber="A1", PatientID="P\x1b[2J")
    assert [store_refused_scan(gateway, lateral) for _ in range(2)] == [INELIGIBLE] * 2
    output = gateway.run_requests_command("explain", "--accession-number", "A1").stdout
    assert all(text in output for text in ["ineligible (view)", "submissions: 2", "P\\x1b[2J", "client STORESCU"])

    uploaded, refused = create_scan(1), create_scan(2)
    gateway.send_request("/v1/models/chest/infer", encode_dataset(uploaded))
    assert "only C-STORE and STOW-RS create reports" in explain_study(gateway, uploaded)
    gateway.cluster.kill_node(SERVER)
    wait_until(lambda: gateway.get_metric("ready_pair_count") == 0)
    gateway.store_scans([refused])
    assert "the gateway is not ready" in explain_study(gateway, refused)
    wait_until(lambda: gateway.get_metric('oldest_pending_age_seconds{priority="live"}') > 1)
    gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES
    gateway.cluster.restart_node(SERVER)
    wait_until(lambda: "report refused" in explain_study(gateway, refused))
    assert "a700" in explain_study(gateway, refused).lower().partition("report refused")[2]
    gateway.pacs.select_status = lambda _: SUCCESS
    wait_until(lambda: "report delivered" in explain_study(gateway, refused))
    (explanation,) = find_requests(gateway, "--study-uid", refused.StudyInstanceUID)
    assert explanation["report"]["refusal_count"] > 0
    assert explanation["stages_s"]["spool"] > 1
    assert gateway.get_metric("report_seconds_sum") > 1
    wait_until(lambda: gateway.get_metric("oldest_pending_age_seconds") == 0)


def test_explanation_names_an_unreachable_pacs(run_twinfer, start_cluster_on_each_spool, tmp_path):
    with (
        reserve_address() as address,
        start_reporting_gateway(
            run_twinfer, start_cluster_on_each_spool, tmp_path, [f"dicom.reports.address={address}"]
        ) as gateway,
    ):
        scans = [create_scan(seed) for seed in range(3)]
        gateway.store_scans(scans)
        wait_until(
            lambda: all("refused" in explain_study(gateway, scan).partition("report queued")[2] for scan in scans)
        )


def test_explanation_of_a_failover_has_both_attempts_and_no_result(run_twinfer, start_cluster_on_each_spool, tmp_path):
    scans = sorted(write_scans(tmp_path / "scans", 40).iterdir())
    with start_cluster_on_each_spool(gateways=1, pairs=2, dealers=2, round_trip_ms=100) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "chest"))
        gateway = Gateway(cluster)

        def evaluate_scans():
            with ThreadPoolExecutor(len(scans)) as executor:
                responses = executor.map(
                    lambda scan: gateway.send_request("/v1/models/chest/infer", scan.read_bytes(), {"Patient-ID": "1"}),
                    scans,
                )
                assert {response.status for response in responses} == {200}
            return find_requests(gateway, "--patient-id", "1")

        def select_latest_of_pair(explanations, pair_id):
            return [each for each in explanations[-len(scans) :] if each["attempts"][0]["pair_id"] == pair_id]

        def are_both_pairs_used():
            explanations = evaluate_scans()
            return all(select_latest_of_pair(explanations, pair_id) for pair_id in (0, 1))

        def evaluate_with_failover():
            """Returns None if the gateway has noticed the pause before it routed the first scan."""
            wait_until(are_both_pairs_used)
            cluster.send_signal([SERVER], signal.SIGSTOP)
            explanations = evaluate_scans()
            cluster.send_signal([SERVER], signal.SIGCONT)
            return explanations if select_latest_of_pair(explanations, 0) else None

        explanations = wait_until(evaluate_with_failover, 120)
        for explanation in explanations:
            latency_s = gateway.wait_for_result(explanation["request_id"])["latency_s"]
            stages_s = explanation["stages_s"]
            assert sum(stages_s.values()) - stages_s["intake"] == pytest.approx(latency_s, abs=1e-5)
            assert [attempt["error"] for attempt in explanation["attempts"]].count(None) == 1
        assert not any(word in json.dumps(explanations) for word in ["logit", "score", "finding"])
        slow = max(select_latest_of_pair(explanations, 0), key=lambda explanation: explanation["stages_s"]["retries"])
        first, *_, last = slow["attempts"]
        assert (first["pair_id"], first["acceptance_s"], last["pair_id"], last["error"]) == (0, None, 1, None)
        output = gateway.run_requests_command("explain", "--request-id", slow["request_id"]).stdout
        assert all(text in output for text in ["attempt on pair 0", "attempt on pair 1", "<- longest"])


def test_invalid_selector_changes_nothing(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        gateway.store_scans([create_scan(PatientID="")])
        selectors = [{}, [], {"patient_id": " "}, {"patient_id": 1}, {"name": "1"}, {"request_id": "1"}]
        selectors += [{"patient_id": "1", "accession_number": "1"}, {"issuer_of_patient_id": ""}]
        for body in [*map(json.dumps, selectors), "{", "[" * 100_000]:
            assert gateway.send_request("/v1/requests/erase", body).status == 400, body[:80]
        assert "nothing matches" in gateway.run_requests_command("erase", "--patient-id", "*", check=False).stderr
        assert "--patient-id" in gateway.run_requests_command("erase", check=False).stderr
        assert len(gateway.send_request("/v1/status").json["recent_requests"]) == 1
