"""HTTP on loopback needs a token, unless every server of the cluster has a loopback address."""

import json
import signal

from conftest import edit_file, wait_until
from gateway_client import Gateway, send_http_request
from small_models import compile_linear_model, write_scans
from spool_operations import read_start_error
from test_runbook import fleet

__all__ = ["fleet"]

TOKEN = "0123456789abcdef-token"


def test_gateway_of_a_remote_cluster_serves_no_anonymous_client(start_cluster, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 2)
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        gateway = Gateway(cluster)
        path = f"/v1/requests/{gateway.submit_scan(scans / '000.png', model='linear').json['request_id']}"
        assert gateway.send_request(path).status == 200

        # This address reaches the same server, and is not one of loopback.
        (cluster_file := cluster.directory / "gateway.toml").write_text(cluster.file.read_text())
        edit_file(gateway.config_file, "cluster.toml", cluster_file.name)
        cluster.kill_node("gateway0")
        cluster.restart_node("gateway0")
        edit_file(cluster_file, r"(\[pairs.party0\]\s*address = ')127.0.0.1", r"\g<1>0.0.0.0")
        cluster.send_signal(["gateway0"], signal.SIGHUP)
        wait_until(lambda: "set http.token_file" in gateway.config_file.with_name("log").read_text())

        cluster.kill_node("gateway0")
        assert "set http.token_file" in read_start_error(gateway)
        check = run_twinfer("config", "check", "gateway", gateway.config_file, check=False)
        assert (check.returncode, "set http.token_file" in check.stderr) == (1, True)

        (token_file := tmp_path / "token").write_text(f"ris {TOKEN}\n")
        edit_file(gateway.config_file, r"\[http\]", rf"[http]\ntoken_file = '{token_file}'")
        cluster.restart_node("gateway0")
        assert gateway.send_request(path).status == 401
        assert gateway.send_request(path, headers={"Authorization": f"Bearer {TOKEN}"}).status == 200
        flags = ["--cluster", cluster.file, "--scans", scans, "--verify", model, "--model", "linear", "--json"]
        flags += ["--rate", 20, "--duration-s", 2, "--deadline-s", 60, "--token-file", token_file]
        summary = json.loads(run_twinfer("load", *flags, *["--gateway-url", gateway.url] * 2).stdout)
        assert summary["succeeded_count"] == summary["submitted_count"]
        assert any(entry["action"] == "submit" and entry["client"] == "ris" for entry in gateway.read_access_entries())


def test_pair_update_with_a_remote_server_ends_anonymous_access(fleet):
    server_names, address = ["pair0-party0", "pair0-party1"], fleet.variables["ward"]["ADDRESS"]
    fleet.sign_pairs()
    fleet.start_nodes(*server_names, "ward")
    assert send_http_request(address, "/v1/status").status == 401
    edit_file(fleet.root / "ward/etc/gateway.toml", "http.token_file.*", "")
    fleet.run_section("Restart a node", "ward")
    assert send_http_request(address, "/v1/status").status == 200
    fleet.add_pair(1)
    server_address = fleet.variables["pair1-party0"]["ADDRESS"]
    edit_file(fleet.cluster_file, server_address, server_address.replace("127.0.0.1", "0.0.0.0"))
    fleet.sign_pairs()
    fleet.apply_cluster_file(server_names)
    wait_until(lambda: send_http_request(address, "/v1/status").status == 401)
