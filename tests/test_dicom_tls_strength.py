"""DICOM TLS refuses weak keys and signatures: the peer's in both directions, and the gateway's own."""

import contextlib
import socket
import ssl
import subprocess
import threading

import pynetdicom
import pytest
from conftest import wait_until
from gateway_client import Gateway, create_certificate
from harness.dicom_files import encode_dataset
from mock_pacs import create_scan
from small_models import compile_linear_model

STRONG = ("rsa:2048",)
# The options of `openssl req -newkey` for the leaf and the intermediate CA, and OpenSSL's reasons for refusing them as
# a peer's chain and as the own one.
WEAK_CHAINS = {
    "leaf_rsa_512": (("rsa:512",), STRONG, "EE certificate key too weak", "ee key too small"),
    "leaf_rsa_1024": (("rsa:1024",), STRONG, "EE certificate key too weak", "ee key too small"),
    "leaf_sha1": ((*STRONG, "-sha1"), STRONG, "digest algorithm too weak", "ca md too weak"),
    "leaf_md5": ((*STRONG, "-md5"), STRONG, "digest algorithm too weak", "ca md too weak"),
    "intermediate_rsa_1024": (STRONG, ("rsa:1024",), "CA certificate key too weak", "ca key too small"),
    "intermediate_sha1": (STRONG, (*STRONG, "-sha1"), "digest algorithm too weak", "ca md too weak"),
}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Has root.crt, and NAME.key with the chain NAME.crt for "strong" and each name of WEAK_CHAINS."""
    directory = tmp_path_factory.mktemp("certificates")
    root = create_certificate(directory, "root")
    for name, (leaf_options, ca_options, *_) in {"strong": (STRONG, STRONG), **WEAK_CHAINS}.items():
        issuer = create_certificate(directory, f"{name}_issuer", issuer=root, key_options=ca_options)
        _, certificate = create_certificate(directory, name, issuer=issuer, key_options=leaf_options)
        certificate.write_text(certificate.read_text() + issuer[1].read_text())
    return directory


@pytest.fixture(scope="module")
def pacs_socket():
    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        listening_socket.settimeout(0.1)
        yield listening_socket


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, directory, pacs_socket):
    settings = [
        f"dicom.reports.address=127.0.0.1:{pacs_socket.getsockname()[1]}",
        "dicom.reports.ae_title=PACS",
        f"dicom.reports.ca_certificate={directory / 'root.crt'}",
        f"dicom.client_ca_certificate={directory / 'root.crt'}",
        *(f"{table}.private_key={directory / 'strong.key'}" for table in ["dicom", "dicom.reports"]),
        *(f"{table}.certificate={directory / 'strong.crt'}" for table in ["dicom", "dicom.reports"]),
    ]
    with start_cluster(gateways=1, dealers=1, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
        yield Gateway(cluster)


def create_permissive_context(protocol, directory, name):
    context = ssl.SSLContext(protocol)
    context.set_ciphers("DEFAULT:@SECLEVEL=0")
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    # A key of 512 bits is too short for the signatures of TLS 1.3.
    context.maximum_version = ssl.TLSVersion.TLSv1_2 if "512" in name else ssl.TLSVersion.TLSv1_3
    context.load_cert_chain(directory / f"{name}.crt", directory / f"{name}.key")
    return context


@contextlib.contextmanager
def expect_log_text(gateway, text):
    path = gateway.config_file.parent / "log"
    offset = path.stat().st_size
    yield
    wait_until(lambda: text.encode() in path.read_bytes()[offset:], 60)


def is_sender_accepted(gateway, directory, name):
    entity = pynetdicom.AE("STORESCU")
    entity.add_requested_context(pynetdicom.sop_class.Verification)
    context = create_permissive_context(ssl.PROTOCOL_TLS_CLIENT, directory, name)
    port = gateway.cluster.get_node("gateway0")["dicom_port"]
    association = entity.associate("127.0.0.1", port, ae_title="TWINFER", tls_args=(context, None))
    is_established = association.is_established
    association.release()
    return is_established


@pytest.mark.parametrize("name", WEAK_CHAINS)
def test_sender_with_a_weak_chain_is_refused(gateway, directory, name):
    assert is_sender_accepted(gateway, directory, "strong")
    with expect_log_text(gateway, WEAK_CHAINS[name][2]):
        assert not is_sender_accepted(gateway, directory, name)


@pytest.mark.parametrize(("digest", "is_accepted"), [("SHA256", True), ("SHA1", False)])
def test_handshake_signature_needs_a_strong_digest(gateway, directory, digest, is_accepted):
    command = ["openssl", "s_client", "-connect", f"127.0.0.1:{gateway.cluster.get_node('gateway0')['dicom_port']}"]
    command += ["-tls1_2", "-cipher", "DEFAULT:@SECLEVEL=0", "-client_sigalgs", f"RSA+{digest}"]
    command += ["-key", directory / "strong.key", "-cert", directory / "strong.crt"]
    command += ["-cert_chain", directory / "strong_issuer.crt"]
    assert (subprocess.run(command, stdin=subprocess.DEVNULL, check=False, timeout=60).returncode == 0) == is_accepted


@contextlib.contextmanager
def serve_handshakes(listening_socket, context):
    """Yields a list with the first application byte of each connection, or b"" if the handshake has failed."""
    first_bytes, is_stopped = [], threading.Event()

    def accept_connections():
        while not is_stopped.is_set():
            with contextlib.suppress(TimeoutError), listening_socket.accept()[0] as connection:
                connection.settimeout(60)
                try:
                    with context.wrap_socket(connection, server_side=True) as tls_connection:
                        first_bytes.append(tls_connection.recv(1))
                except OSError:
                    first_bytes.append(b"")

    thread = threading.Thread(target=accept_connections)
    thread.start()
    try:
        yield first_bytes
    finally:
        is_stopped.set()
        thread.join()


@pytest.mark.parametrize("name", ["strong", *WEAK_CHAINS])
def test_pacs_with_a_weak_chain_gets_no_association_request(gateway, directory, pacs_socket, name):
    context = create_permissive_context(ssl.PROTOCOL_TLS_SERVER, directory, name)
    gateway.cluster.kill_node("gateway0")  # Resets the delay between its attempts.
    with serve_handshakes(pacs_socket, context) as first_bytes:
        gateway.cluster.restart_node("gateway0")
        with expect_log_text(gateway, WEAK_CHAINS[name][2] if name in WEAK_CHAINS else "no association"):
            contents = encode_dataset(create_scan())
            assert (
                gateway.send_request("/dicomweb/studies", contents, {"Content-Type": "application/dicom"}).status == 200
            )
            wait_until(lambda: first_bytes, 120)
            if name in WEAK_CHAINS:
                assert not any(first_bytes)
            else:
                wait_until(lambda: b"\x01" in first_bytes, 60)  # The PDU type of A-ASSOCIATE-RQ.


@pytest.mark.parametrize("name", WEAK_CHAINS)
@pytest.mark.parametrize("table", ["dicom", "dicom.reports"])
def test_own_weak_chain_is_refused(run_twinfer, gateway, directory, table, name):
    before, header, after = gateway.config_file.read_text().partition(f"[{table}]")
    after = after.replace("strong.key", f"{name}.key", 1).replace("strong.crt", f"{name}.crt", 1)
    (path := gateway.config_file.with_name("weak.toml")).write_text(before + header + after)
    result = run_twinfer("config", "check", "gateway", path, check=False)
    assert result.returncode != 0
    assert f"{name}.crt" in result.stderr
    assert WEAK_CHAINS[name][3] in result.stderr
