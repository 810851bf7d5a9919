"""`config check` and `config reload` refuse a gateway's file with which it could not restart."""

import signal

import pytest
from gateway_client import Gateway
from spool_operations import read_start_error


@pytest.fixture
def gateway(start_cluster_on_each_spool):
    with start_cluster_on_each_spool(gateways=1, dealers=2) as cluster:
        cluster.stop_nodes(["gateway0"], signal.SIGTERM)  # A checkpoint moves a new SQLite spool out of its log.
        cluster.restart_node("gateway0")
        yield Gateway(cluster)


def test_check_and_reload_agree_with_the_start(gateway, tmp_path):
    def run_command(*arguments):
        return gateway.cluster.run_twinfer("config", *arguments, "gateway", gateway.config_file, check=False)

    (other_key := tmp_path / "other.key").write_text("5b" * 32)
    text = gateway.config_file.read_text()
    assert run_command("check").returncode == 0
    for key, path in [
        ("spool_key_file", other_key),
        ("access_log_file", tmp_path / "missing/access.log"),
        ("access_log_file", tmp_path),
        ("tombstone_file", other_key / "tombstones"),
    ]:
        other_lines = [line for line in text.splitlines() if not line.startswith(key)]
        gateway.config_file.write_text("\n".join([f"{key} = '{path}'", *other_lines]))
        pid = gateway.cluster.get_node("gateway0")["pid"]
        for result in (run_command("check"), run_command("reload", "--pid", pid)):
            assert (result.returncode, key in result.stderr) == (1, True), result.stderr
        gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
        assert key in read_start_error(gateway)
        gateway.config_file.write_text(text)
        gateway.cluster.restart_node("gateway0")
