"""`usage` with a cluster file from before an added pair exits with 0 and too low totals, if the pairs are not signed.

With --control, it gets the current file.
"""

import time

from operations_support import SignedPairs, run_script, run_twinfer, start_cluster, write_scan
from small_models import compile_linear_model


def check_promise(directory, is_control):
    with start_cluster(directory, "--dealers", 2, "--pairs", 2) as cluster:
        cluster.publish_model(compile_linear_model(run_twinfer, directory, "chest"))
        scans = [write_scan(directory, seed) for seed in range(40)]
        run_twinfer("infer", *scans, "--cluster", cluster.file, "--model", "chest")
        time.sleep(2)
        former_file = cluster.directory / "former.toml"
        former_file.write_text(cluster.file.read_text().replace(SignedPairs(cluster).tables[1], ""))
        expected = run_twinfer("usage", "--cluster", cluster.file).stdout
        result = run_twinfer("usage", "--cluster", cluster.file if is_control else former_file, check=False)
        holds = result.returncode != 0 or result.stdout == expected
        return holds, f"exit code {result.returncode}\n{result.stdout}{result.stderr}expected\n{expected}"


run_script(check_promise)
