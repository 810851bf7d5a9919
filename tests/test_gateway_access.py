"""TLS, authentication and the rule for listen addresses."""

import os
import re
import signal
import subprocess
import time

import pytest
from conftest import reserve_address, wait_until
from gateway_client import Gateway, create_certificate, send_http_request
from harness.dicom_peers import run_server
from harness.metrics import select_samples

TOKEN = "0123456789abcdef-token"
QUERY_KEYS = "query.address = 'pacs.invalid:104'\nquery.ae_title = 'PACS'"
TLS_KEYS = "certificate = 'server.crt'\nprivate_key = 'server.key'\n"
CLIENT_TLS_KEYS = TLS_KEYS + "client_ca_certificate = 'client.crt'\n"


@pytest.fixture(scope="module")
def cluster(start_cluster):
    with start_cluster(gateways=1, round_trip_ms=0) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def directory(cluster):
    """The gateway's directory, with self-signed certificates and a token file as a Windows editor saves it."""
    path = Gateway(cluster).config_file.parent
    for name in ["server", "client", "untrusted"]:
        create_certificate(path, name)
    (path / "tokens").write_bytes(f"\ufeff{TOKEN}\r\n\r\nanother-token-of-some-length\r\n".encode())
    (path / "short_tokens").write_text("secret\n")
    (path / "original.toml").write_text((path / "node.toml").read_text().partition("[http]")[0])
    return path


def restart_with_http_table(cluster, directory, keys):
    os.kill(cluster.get_node("gateway0")["pid"], signal.SIGTERM)
    wait_until(lambda: cluster.get_node("gateway0")["pid"] is None)
    (directory / "node.toml").write_text((directory / "original.toml").read_text() + "\n[http]\n" + keys)
    cluster.restart_node("gateway0")


def fetch_status_code(cluster, directory, *options, scheme="https"):
    """Returns 0 if there is no response."""
    command = ["curl", "--silent", "--noproxy", "*", "--cacert", "server.crt", "--write-out", "%{http_code}", *options]
    url = f"{scheme}://{Gateway(cluster).address}/v1/status"
    return int(subprocess.run([*command, url], cwd=directory, capture_output=True, check=False).stdout[-3:])


def test_tls_with_tokens(cluster, directory):
    restart_with_http_table(cluster, directory, TLS_KEYS + "token_file = 'tokens'")
    assert fetch_status_code(cluster, directory, "--oauth2-bearer", TOKEN) == 200
    assert fetch_status_code(cluster, directory, "--user", f"radiology:{TOKEN}") == 200
    assert fetch_status_code(cluster, directory) == 401
    assert fetch_status_code(cluster, directory, "--oauth2-bearer", TOKEN[:-1]) == 401
    assert fetch_status_code(cluster, directory, "--user", f"{TOKEN}:") == 401
    assert fetch_status_code(cluster, directory, "--oauth2-bearer", TOKEN, "--header", "Origin: null") == 403
    assert fetch_status_code(cluster, directory, "--oauth2-bearer", TOKEN, scheme="http") == 0


def test_tls_with_client_certificates(cluster, directory):
    restart_with_http_table(cluster, directory, TLS_KEYS + "client_ca_certificate = 'client.crt'")
    assert fetch_status_code(cluster, directory, "--cert", "client.crt", "--key", "client.key") == 200
    assert fetch_status_code(cluster, directory, "--cert", "untrusted.crt", "--key", "untrusted.key") == 0
    assert fetch_status_code(cluster, directory) == 0


def test_command_verifies_the_gateway_and_is_named_by_its_certificate(run_twinfer, cluster, directory):
    restart_with_http_table(
        cluster, directory, TLS_KEYS + "client_ca_certificate = 'client.crt'\nadministrators = ['client']"
    )
    gateway = Gateway(cluster)

    def run_search(authority, host):
        arguments = ["--gateway-url", f"https://{gateway.address.replace('127.0.0.1', host)}/", "--patient-id", "1"]
        arguments += ["--certificate", directory / "client.crt", "--private-key", directory / "client.key"]
        return run_twinfer(
            "requests", "find", *arguments, "--ca-certificate", directory / authority, check=False
        ).stderr

    assert "certificate verify failed" in run_search("untrusted.crt", "127.0.0.1")
    assert "certificate verify failed" in run_search("server.crt", "localhost")
    assert "nothing matches" in run_search("server.crt", "127.0.0.1")
    assert gateway.read_access_entries()[-1].items() >= {"client": "client", "action": "find"}.items()


def test_intermediate_client_authority_is_trusted_without_its_root(cluster, directory):
    root = create_certificate(directory, "root")
    create_certificate(directory, "employee", issuer=create_certificate(directory, "intermediate", issuer=root))
    create_certificate(directory, "other_employee", issuer=root)
    restart_with_http_table(cluster, directory, TLS_KEYS + "client_ca_certificate = 'intermediate.crt'")
    assert fetch_status_code(cluster, directory, "--cert", "employee.crt", "--key", "employee.key") == 200
    assert fetch_status_code(cluster, directory, "--cert", "other_employee.crt", "--key", "other_employee.key") == 0


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ("", "needs TLS and authentication"),
        ("token_file = 'tokens'", "needs TLS and authentication"),
        (TLS_KEYS, "TLS needs authentication"),
        (TLS_KEYS + "token_file = 'short_tokens'", "at least 16"),
        (TLS_KEYS + "token_file = 'tokens'", None),
        (TLS_KEYS.replace("server.key", "absent.key") + "token_file = 'tokens'", "No such file"),
        (TLS_KEYS.replace("server.key", "client.key") + "token_file = 'tokens'", "http.private_key"),
    ],
)
def test_other_addresses_need_tls_and_authentication(run_twinfer, directory, keys, message):
    """`config check` opens no port."""
    text = (directory / "original.toml").read_text().replace("listen_address = '127.0.0.1", "listen_address = '0.0.0.0")
    (directory / "public.toml").write_text(text.partition("[dicom]")[0] + "\n[http]\n" + keys)
    result = run_twinfer("config", "check", "gateway", directory / "public.toml", check=message is None)
    assert message is None or message in result.stderr
    assert "secret" not in result.stderr


def test_config_check_loads_the_dicom_key(run_twinfer, directory):
    keys = TLS_KEYS.replace("server.key", "absent.key")
    path = directory / "dicom.toml"
    path.write_text((directory / "original.toml").read_text().replace("[dicom]\n", "[dicom]\n" + keys))
    result = run_twinfer("config", "check", "gateway", path, check=False)
    assert result.returncode != 0
    assert "absent.key" in result.stderr


def check_with_dicom_keys(run_twinfer, directory, keys):
    """Returns the exit code and stderr of `config check` with `keys` as the [dicom] table."""
    text = (directory / "original.toml").read_text().partition("[dicom]")[0]
    (directory / "dicom.toml").write_text(f"{text}[dicom]\ncalling_ae_titles = ['PACS']\n{keys}")
    result = run_twinfer("config", "check", "gateway", directory / "dicom.toml", "--offline", check=False)
    return result.returncode, result.stderr


@pytest.mark.parametrize(
    ("host", "pacs_host", "keys", "message"),
    [
        ("0.0.0.0", "localhost", "", "dicom.listen_address = 0.0.0.0:104 carries patient data in cleartext"),
        ("127.0.0.1", "pacs.invalid", "", "dicom.reports.address = pacs.invalid:104 carries patient data in cleartext"),
        ("127.0.0.1", "localhost", QUERY_KEYS, "dicom.query.address = pacs.invalid:104 carries patient data in"),
        ("127.0.0.1", None, QUERY_KEYS, "needs dicom.reports"),
        ("127.0.0.1", None, "", "reaches no PACS"),
        ("0.0.0.0", "pacs.invalid", "allow_cleartext = true", "any host that knows an AE title"),
        ("0.0.0.0", "localhost", TLS_KEYS, "any host that knows an AE title"),
        ("0.0.0.0", "localhost", TLS_KEYS + "sender_addresses = ['pacs.invalid']", "expected an IP address"),
        ("0.0.0.0", "localhost", TLS_KEYS + "sender_addresses = []", "expected at least one IP address"),
        ("0.0.0.0", "pacs.invalid", "allow_cleartext = true\nsender_addresses = ['10.0.0.7']", None),
        ("0.0.0.0", "pacs.invalid", CLIENT_TLS_KEYS + "reports.ca_certificate = 'client.crt'", None),
        ("127.0.0.1", None, "allow_no_reports = true", None),
    ],
)
def test_config_check_refuses_cleartext_dicom_and_missing_reports(
    run_twinfer, directory, host, pacs_host, keys, message
):
    keys += f"\nlisten_address = '{host}:104'\n"
    keys += f"reports.address = '{pacs_host}:104'\nreports.ae_title = 'PACS'" if pacs_host else ""
    exit_code, errors = check_with_dicom_keys(run_twinfer, directory, keys)
    assert exit_code == (1 if message else 0), errors
    assert (message or "") in errors


def test_expired_certificate_fails_the_checks_and_shows_in_a_metric(twinfer_binary, run_twinfer, cluster, directory):
    command = ["openssl", "x509", "-in", "server.crt", "-key", "server.key", "-days", "-1", "-out", "expired.crt"]
    subprocess.run(command, cwd=directory, check=True)
    keys = TLS_KEYS.replace("server.crt", "expired.crt")
    exit_code, errors = check_with_dicom_keys(run_twinfer, directory, keys + "listen_address = '127.0.0.1:104'")
    assert (exit_code, "dicom.certificate expired at" in errors) == (1, True)

    path = directory / "expired.toml"
    text = (directory / "original.toml").read_text().partition("[dicom]")[0]
    with reserve_address() as http_address, reserve_address() as address:
        values = {"listen_address": http_address, "metrics_address": address, "data_directory": "expired_data"}
        for key, value in values.items():
            text = re.sub(rf"(?m)^{key} = .*", f"{key} = '{value}'", text)
        path.write_text(f"{text}\n[http]\n{keys}token_file = 'tokens'")
        assert "http.certificate expired at" in run_twinfer("config", "check", "gateway", path, check=False).stderr
        with run_server([twinfer_binary, "gateway", "--config", path], int(address.split(":")[1]), directory / "out"):
            response = send_http_request(address, "/readyz")
            assert (response.status, b"http.certificate expired at" in response.body) == (503, True)
            metrics = send_http_request(address, "/metrics").body.decode()
    (expiry,) = select_samples(metrics, 'twinfer_gateway_certificate_expiry_timestamp_seconds{key="http.certificate"}')
    assert abs(time.time() - 86400 - expiry.value) < 3600


def test_second_gateway_on_one_spool_is_refused(run_twinfer, directory):
    result = run_twinfer("gateway", "--config", directory / "original.toml", check=False, timeout_s=60)
    assert (result.returncode, "locked" in result.stderr) == (1, True)
