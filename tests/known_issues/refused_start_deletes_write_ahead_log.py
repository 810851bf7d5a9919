"""A start that refuses an emptied spool.sqlite deletes the log with the scans. The control recovers without a start."""

from gateway_support import store_and_wait
from hospital_site import (
    PROGRAM,
    compile_model,
    create_scan,
    format_report_settings,
    require_condition,
    run_check,
    run_gateway,
)


def check_promise(directory, pacs, is_control):
    with run_gateway(directory, compile_model(directory), format_report_settings(pacs.port)) as gateway:
        request_ids = [store_and_wait(gateway, create_scan(seed=seed)) for seed in range(3)]
        gateway.cluster.kill_node(gateway.name)
        log_file = gateway.config_file.parent / "data/spool.sqlite-wal"
        log_file.with_name("spool.sqlite").write_bytes(b"")
        sizes = [log_file.stat().st_size]
        if not is_control:
            result = PROGRAM.run_process("gateway", "--config", gateway.config_file, check=False, timeout_s=10)
            require_condition(result.returncode == 1, "the gateway refuses to start")
        sizes.append(log_file.stat().st_size if log_file.exists() else None)
        result = PROGRAM.run_process("spool", "recover", "--config", gateway.config_file, check=False)
        output = (result.stdout + result.stderr).splitlines()[0]
        return f"recovered {len(request_ids)} requests" in output, f"the log's sizes: {sizes}; recover: {output}"


run_check(check_promise)
