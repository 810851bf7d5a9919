"""Only a current credential or a listed address can change a gateway's requests."""

import http.client
import json
import ssl
import subprocess
import time

import pynetdicom
import pytest
from gateway_client import Gateway, create_certificate
from mock_pacs import request_association

VALIDITY_S = 15
AUTHORITY_CONFIG = """[ca]
default_ca = authority
[authority]
database = index.txt
new_certs_dir = .
rand_serial = yes
default_md = sha256
policy = subject
[subject]
commonName = supplied
"""


def issue_client_certificate(directory):
    """Writes ris.key and ris.crt, and returns the time at which that expires."""

    def run_openssl(arguments):
        subprocess.run(["openssl", *arguments.split()], cwd=directory, check=True, capture_output=True)

    (directory / "authority.cnf").write_text(AUTHORITY_CONFIG)
    (directory / "index.txt").touch()
    run_openssl("req -new -newkey rsa:2048 -nodes -keyout ris.key -out ris.csr -subj /CN=ris")
    expiry_time = time.time() + VALIDITY_S
    end_date = time.strftime("%y%m%d%H%M%SZ", time.gmtime(expiry_time))
    issuer = "-config authority.cnf -cert authority.crt -keyfile authority.key"
    run_openssl(f"ca -batch {issuer} -enddate {end_date} -in ris.csr -out ris.crt")
    return expiry_time


def open_association(cluster, **options):
    entity = pynetdicom.AE("STORESCU")
    entity.add_requested_context(pynetdicom.sop_class.Verification)
    return request_association(entity, cluster.get_node("gateway0")["dicom_port"], **options)


def test_open_connection_serves_no_request_after_its_certificate_has_expired(start_cluster, tmp_path):
    authority = create_certificate(tmp_path, "authority")[1]
    key, certificate = create_certificate(tmp_path, "server")
    files = {"certificate": certificate, "private_key": key, "client_ca_certificate": authority}
    settings = [f"{table}.{name}={path}" for table in ["http", "dicom"] for name, path in files.items()]
    with start_cluster(gateways=1, dealers=1, gateway_set=[*settings, 'http.administrators=["ris"]']) as cluster:
        address = Gateway(cluster).address
        expiry_time = issue_client_certificate(tmp_path)
        context = ssl.create_default_context(cafile=certificate)
        context.load_cert_chain(tmp_path / "ris.crt", tmp_path / "ris.key")
        connection = http.client.HTTPSConnection(address, context=context, timeout=60)
        association = open_association(cluster, tls_args=(context, "127.0.0.1"))

        def find_patient():
            connection.request("POST", "/v1/requests/find", json.dumps({"patient_id": "4711"}))
            response = connection.getresponse()
            return response.status, response.read()

        try:
            assert find_patient()[0] == 200
            assert association.send_c_echo().Status == 0
            time.sleep(max(0, expiry_time + 1 - time.time()))
            status, body = find_patient()
            assert (status, b"has expired" in body) == (403, True)
            assert "Status" not in association.send_c_echo()
        finally:
            association.abort()
            connection.close()


def test_listener_accepts_only_the_listed_addresses(start_cluster):
    with start_cluster(gateways=1, dealers=1, gateway_set=['dicom.sender_addresses=["127.0.0.2/31"]']) as cluster:
        for host, is_listed in [("127.0.0.1", False), ("127.0.0.3", True), ("127.0.0.4", False)]:
            association = open_association(cluster, bind_address=(host, 0))
            assert association.is_established == is_listed
            association.release()
        entries = Gateway(cluster).read_access_entries()
    assert [entry["address"] for entry in entries if entry["outcome"] == "denied"] == ["127.0.0.1", "127.0.0.4"]


@pytest.mark.parametrize(("prefix", "exit_code"), [("", 1), ("token-1 ", 0)], ids=["unnamed", "named"])
def test_position_of_a_token_names_no_administrator(run_twinfer, start_cluster, tmp_path, prefix, exit_code):
    (token_file := tmp_path / "tokens").write_text(f"{prefix}{'a' * 24}\n{'c' * 24}\n")
    with start_cluster(gateways=1, dealers=1) as cluster:
        original = Gateway(cluster).config_file
        keys = f"[http]\ntoken_file = '{token_file}'\nadministrators = ['token-1']\n"
        (path := original.with_name("tokens.toml")).write_text(original.read_text().partition("[http]")[0] + keys)
        result = run_twinfer("config", "check", "gateway", path, "--offline", check=False)
    assert (result.returncode, "only the position of entry 1" in result.stderr) == (exit_code, exit_code == 1)
