"""A server that restarts while `ledger export` reads its ledger does not start until the export has ended.

Each read of the export takes 0.5 s, which stands for a large ledger. With --control, no export runs.
"""

import os
import subprocess
import time

from operations_support import (
    PROGRAM,
    poll_until,
    read_log,
    run_script,
    run_twinfer,
    start_cluster,
    stop_node,
    write_scan,
)
from operator_support import create_slow_disk_environment
from small_models import compile_linear_model, write_scans


def check_promise(directory, is_control):
    with start_cluster(directory, "--dealers", 1) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
        flags = ["--cluster", cluster.file, "--model", "chest"]
        run_twinfer("infer", write_scans(directory / "scans", 1500), *flags)
        environment = {**os.environ, **create_slow_disk_environment(directory, 0 if is_control else 500_000)}
        data_directory = cluster.get_node_directory("pair0-party0") / "data"
        command = PROGRAM.build_command("ledger", "export", data_directory, "--output", directory / "export")
        with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as export:
            try:
                time.sleep(6)
                run_twinfer("infer", write_scan(directory), *flags)
                stop_node(cluster, "pair0-party0")
                start_time_s = time.monotonic()
                cluster.run_command("restart", "--node", "pair0-party0", check=False)
                is_served = poll_until(
                    lambda: (
                        run_twinfer("infer", write_scan(directory), *flags, "--deadline-s", 1, check=False).returncode
                        == 0
                    ),
                    45,
                )
                duration_s = time.monotonic() - start_time_s
            finally:
                export.kill()
        return is_served and duration_s < 10, (
            f"served after the restart: {is_served}, at {duration_s:.0f} s; "
            f"last log line: {read_log(cluster, 'pair0-party0').splitlines()[-1][-120:]}"
        )


run_script(check_promise)
