"""`config check` and `config reload` accept a gateway's file with which it cannot restart.

Each case edits the file of a running gateway. "Restart a node" in docs/guides/operations/upgrade.md relies on
that check. With --control, the only case is a key file that does not exist.
"""

from gateway_client import Gateway
from operator_support import get_last_line, read_log, run_script, run_twinfer, start_cluster, stop_nodes


def check_promise(directory, is_control):
    (directory / "other.key").write_text("5b" * 32)
    settings = [f"spool_key_file = '{directory}/other.key'", f"access_log_file = '{directory}/missing/access.log'"]
    if is_control:
        settings = [f"spool_key_file = '{directory}/missing.key'"]
    with start_cluster(directory, "--dealers", 2, "--gateways", 1) as cluster:
        config_file, errors = Gateway(cluster).config_file, []
        text = config_file.read_text()
        for setting in settings:
            config_file.write_text(f"{setting}\n{text}")
            pid = cluster.read_processes()["gateway0"]["pid"]
            is_accepted = (
                run_twinfer("config", "reload", "gateway", config_file, "--pid", pid, check=False).returncode == 0
            )
            stop_nodes(cluster, "gateway0")
            cluster.run_command("restart", "--node", "gateway0", check=False)
            if is_accepted and not cluster.is_running("gateway0"):
                errors.append(get_last_line(read_log(cluster, "gateway0")).replace(str(directory), ""))
            config_file.write_text(text)
            stop_nodes(cluster, "gateway0")
            cluster.restart_node("gateway0")
        return not errors, f"{len(errors)} accepted files prevent the restart: {errors}"


run_script(check_promise)
