"""Two gateways come from one machine image with an empty spool. The second cannot move. The control does not clone."""

import shutil
import signal

from gateway_support import move_spool, store_and_wait, wait_until_ready
from harness.postgres import start_postgres
from hospital_site import PROGRAM, Gateway, compile_model, create_scan, format_report_settings, run_check, run_gateway


def check_promise(directory, pacs, is_control):
    (key_file := directory / "shared.key").write_text("5a" * 32)
    settings = format_report_settings(pacs.port)
    with start_postgres() as database, run_gateway(directory, compile_model(directory), settings, 2) as first:
        second, database_url = Gateway(first.cluster, "gateway1"), database.create_database()
        first.cluster.stop_nodes([first.name, second.name], signal.SIGTERM)
        if not is_control:
            shutil.rmtree(second.config_file.parent / "data")
            shutil.copytree(first.config_file.parent / "data", second.config_file.parent / "data")
        for seed, gateway in enumerate([first, second]):
            gateway.restart_process()
            wait_until_ready(gateway)
            store_and_wait(gateway, create_scan(seed=seed, PatientID=gateway.name))
        first.cluster.stop_nodes([first.name, second.name], signal.SIGTERM)
        move_spool(first, database_url, key_file)
        keys = f'database_url = "{database_url}"\nspool_key_file = "{key_file}"\n'
        second.config_file.write_text(keys + second.config_file.read_text())
        result = PROGRAM.run_process("spool", "move", "--config", second.config_file, check=False)
        return result.returncode == 0, f"the second move exits with {result.returncode}: {result.stderr.strip()}"


run_check(check_promise)
