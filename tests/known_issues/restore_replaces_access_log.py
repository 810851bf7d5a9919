"""Step 2 of "Restore a backup" deletes the access log entries that step 5 needs, if the log is in `data_directory`.

That is the only directory that the unit may write. With --control, the log is elsewhere.
"""

from operations_support import create_scan, read_log, run_script, run_twinfer
from operator_support import back_up_spool, restore_spool, start_hospital


def check_promise(directory, is_control):
    with start_hospital(directory) as (cluster, gateway, _):
        access_log = (directory if is_control else gateway.data_directory) / "access.log"
        gateway.config_file.write_text(f'access_log_file = "{access_log}"\n{gateway.config_file.read_text()}')
        if (check := run_twinfer("config", "check", "gateway", gateway.config_file, check=False)).returncode != 0:
            return True, f"config check refuses the file: {check.stderr.strip()}"
        gateway.store_scans([create_scan(PatientID="ERASED")])
        back_up_spool(gateway, directory / "backup")
        assert gateway.run_requests_command("erase", "--patient-id", "ERASED").returncode == 0
        restore_spool(gateway, directory / "backup")
        cluster.restart_node("gateway0")
        assert gateway.run_requests_command("find", "--patient-id", "ERASED").returncode == 0
        entry_count = (access_log.read_text() + read_log(cluster, "gateway0").replace("\\", "")).count('"erase"')
        return (
            entry_count > 0,
            f"the patient is back, and the access log and the process's log have {entry_count} erasures",
        )


run_script(check_promise)
