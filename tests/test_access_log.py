"""Named clients and the access log."""

import json

import pytest
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import encode_dataset
from harness.json_lines import parse_json_lines
from mock_pacs import SUCCESS, create_scan, start_reporting_gateway
from spool_operations import inject_fault, refuse_all_reports, restart_with_library, store_scan
from test_gateway_resends import change_scan

TOKENS = {name: f"secret-of-the-client-{name}" for name in ["ris", "privacy.officer", "token-3"]}


def test_log_names_who_submitted_read_cancelled_and_erased(run_twinfer, start_cluster_on_each_spool, tmp_path):
    token_lines = [f"{name} {token}".removeprefix("token-3 ") for name, token in TOKENS.items()]
    (tmp_path / "tokens").write_text("\n".join(token_lines))
    log_file = tmp_path / "access.jsonl"
    settings = [f"http.token_file={tmp_path}/tokens", f"access_log_file={log_file}"]
    settings.append('http.administrators=["privacy.officer"]')
    with start_reporting_gateway(run_twinfer, start_cluster_on_each_spool, tmp_path, settings) as gateway:

        def send_request(client, path, body=None):
            headers = {"Authorization": f"Bearer {TOKENS[client]}", "Content-Type": "application/dicom"}
            return gateway.send_request(path, body, headers)

        def run_command(client, operation):
            (tmp_path / "token").write_text(f"{client} {TOKENS[client]}\r\n")
            arguments = ["--patient-id", "TESTID4711", "--token-file", tmp_path / "token", "--json"]
            return gateway.run_requests_command(operation, *arguments, check=False)

        def take_entries():
            """Moves the file, as logrotate does."""
            text = log_file.rename(tmp_path / "rotated").read_text()
            assert not any(secret in text for secret in ["TESTID4711", "secret-of", "1.2.826"])
            entries = parse_json_lines(text)
            assert all(entry["address"] == "127.0.0.1" for entry in entries)
            return [
                (*(entry[key] for key in ["client", "protocol", "action", "outcome"]), *entry["request_ids"])
                for entry in entries
            ]

        upload = encode_dataset(create_scan())
        upload_id = send_request("ris", "/v1/models/chest/infer", upload).json["request_id"]
        send_request("token-3", f"/v1/requests/{upload_id}")
        assert send_request("ris", f"/v1/requests/{upload_id}/overlay", upload).status == 200
        for _ in range(3):
            send_request("privacy.officer", "/v1/status")
        assert gateway.send_request(f"/v1/requests/{upload_id}").status == 401
        with gateway.open_association("UNKNOWN") as association:
            assert not association.is_established
        assert take_entries() == [
            ("ris", "http", "submit", "received", upload_id),
            ("ris", "http", "submit", "accepted", upload_id),
            ("ris", "http", "read", "ok", upload_id),
            ("token-3", "http", "read", "ok", upload_id),
            ("ris", "http", "read", "ok", upload_id),
            ("privacy.officer", "http", "read", "ok", upload_id),
            ("anonymous", "http", "connect", "denied"),
            ("UNKNOWN", "dicom", "connect", "denied"),
        ]

        gateway.store_scans([create_scan(1)])
        wait_until(lambda: "deliver_report" in log_file.read_text())
        gateway.cluster.kill_node("pair0-party0")
        send_request("ris", "/dicomweb/studies", encode_dataset(create_scan(2)))
        send_request("ris", "/dicomweb/studies", b"unreadable")
        matches = json.loads(run_command("privacy.officer", "find").stdout)
        ids = [request["request_id"] for request in matches["requests"]]
        for operation in ["find", "cancel", "erase"]:
            assert "not in http.administrators" in run_command("ris", operation).stderr
        statuses = [send_request(name, "/v1/canaries/0/readmit", b"").status for name in ["ris", "privacy.officer"]]
        assert statuses == [403, 404]
        assert [run_command("privacy.officer", operation).returncode for operation in ["cancel", "erase"]] == [0, 0]
        assert sorted(take_entries()) == [
            ("PACS", "dicom", "deliver_report", "ok", ids[1]),
            ("PACS", "dicom", "send_report", "ok", ids[1]),
            ("STORESCU", "dicom", "submit", "accepted", ids[1]),
            ("STORESCU", "dicom", "submit", "received", ids[1]),
            ("privacy.officer", "http", "cancel", "ok", ids[2]),
            ("privacy.officer", "http", "erase", "ok", *ids),
            *[("privacy.officer", "http", "find", "ok", *ids)] * 2,  # The command `erase` searches first.
            ("ris", "http", "cancel", "denied"),
            ("ris", "http", "erase", "denied"),
            *[("ris", "http", "find", "denied")] * 2,
            ("ris", "http", "readmit", "denied"),
            ("ris", "http", "submit", "accepted", ids[2]),
            ("ris", "http", "submit", "invalid"),
            ("ris", "http", "submit", "received", ids[2]),
        ]

        log_file.mkdir()
        send_request("ris", "/dicomweb/studies", b"unreadable")
        assert [entry["client"] for entry in gateway.read_access_entries()] == ["ris"]


def test_report_whose_response_a_crash_loses_has_an_entry(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        gateway.pacs.select_status = lambda _: gateway.pacs.is_released.wait(120) and SUCCESS
        gateway.store_scans([create_scan()])
        wait_until(lambda: gateway.pacs.offered_reports, 120)
        gateway.cluster.kill_node("gateway0")
        request_ids = {entry["action"]: entry["request_ids"] for entry in gateway.read_access_entries()}
        assert request_ids == dict.fromkeys(["submit", "send_report"], request_ids["submit"])


def test_no_client_is_an_administrator_by_default(start_cluster):
    with start_cluster(gateways=1, dealers=2) as cluster:
        gateway = Gateway(cluster)
        gateway.config_file.write_text(gateway.config_file.read_text().replace("administrators", "# administrators"))
        cluster.kill_node("gateway0")
        cluster.restart_node("gateway0")
        for path in ["requests/find", "requests/cancel", "requests/erase", "canaries/0/readmit"]:
            response = gateway.send_request(f"/v1/{path}", b'{"patient_id": "4711"}')
            assert (response.status, "anonymous is not in http.administrators" in response.json["error"]) == (403, True)


def list_outcomes(gateway, action):
    return [entry["outcome"] for entry in gateway.read_access_entries() if entry["action"] == action]


def test_refused_commands_have_entries(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        scans = [create_scan(index, PatientID=f"P{index}", AccessionNumber="1001") for index in range(2)]
        gateway.store_scans(scans)
        for path, body in {
            "/v1/requests/erase": {"accession_number": "1001"},
            "/v1/requests/lift": {"patient_id": "P0", "sop_instance_uid": scans[0].SOPInstanceUID},
            f"/v1/reports/{'0' * 32}/drop": None,
        }.items():
            assert gateway.send_request(path, body and json.dumps(body), method="POST").status >= 400
        assert [list_outcomes(gateway, action) for action in ("erase", "lift", "drop_report")] == [["refused"]] * 3


def test_changes_whose_commits_fail_have_entries(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        restart_with_library(gateway, "disk_fault_shim")
        with inject_fault(gateway, "disk_fault", "failing"):
            assert gateway.send_request("/v1/reports/release?cause=possible_replay", method="POST").status == 503
            assert store_scan(gateway, create_scan()) != 200
        assert list_outcomes(gateway, "release_reports") == ["ok", "failed"]
        entries = [entry for entry in gateway.read_access_entries() if entry["outcome"] == "unconfirmed"]
        assert [(entry["action"], len(entry["request_ids"])) for entry in entries] == [("submit", 1)]


def test_entry_is_synced_before_its_response(run_twinfer, start_cluster, tmp_path):
    """An entry goes to the process's log only if its write or its sync fails."""
    (log_directory := tmp_path / "logs/data").mkdir(parents=True)
    with start_reporting_gateway(
        run_twinfer, start_cluster, tmp_path, [f"access_log_file={log_directory}/log"]
    ) as gateway:
        restart_with_library(gateway, "disk_fault_shim")
        (tmp_path / "logs/disk_fault").write_text("failing")
        assert store_scan(gateway, create_scan()) == 200
        assert list_outcomes(gateway, "submit") == ["received", "accepted"]


def test_scan_whose_commit_outlasts_a_crash_has_an_entry(run_twinfer, start_cluster, tmp_path):
    """A correction's commit is followed by the only sync on the tombstones' volume that the shim counts."""
    (directory := tmp_path / "volume/data").mkdir(parents=True)
    settings = [f"tombstone_file={directory}/tombstones"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings) as gateway:
        refuse_all_reports(gateway)
        restart_with_library(gateway, "spool_fault_shim")
        gateway.store_scans([scan := create_scan(PatientID="WRONG")])
        (tmp_path / "volume/fatal_sync_number").write_text("1")
        with pytest.raises(ConnectionError):
            store_scan(gateway, change_scan(scan, PatientID="RIGHT"))
        wait_until(lambda: not gateway.cluster.is_running("gateway0"), 60)
        gateway.cluster.restart_node("gateway0")
        correction, original = gateway.send_request("/v1/status").json["recent_requests"]
        entries = [entry for entry in gateway.read_access_entries() if entry["action"] == "submit"]
    logged_ids = {request_id for entry in entries for request_id in entry["request_ids"]}
    assert logged_ids == {original["request_id"], correction["request_id"]}
