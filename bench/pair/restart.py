"""Times the first result after both servers of a pair without dealers are killed and started again.

Example: scripts/bench pair/restart.py --model chest.twm --scan scan.png --server-cores 14 --bandwidth-mbit-s 5000
Other flags go to `twinfer cluster up`. Exits with 1 if a result differs from `twinfer reference`.
"""

import argparse
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.cluster import get_server_names
from harness.programs import DEFAULT_BINARY, Program
from sampled_cluster import SampledCluster, start_cluster

DEADLINE_S = 300


def time_restart(cluster: SampledCluster, scan: Path, expected_logits: list[int]) -> float:
    names = get_server_names(0)
    cluster.stop_nodes(names, signal.SIGKILL)
    start_time_s = time.monotonic()
    with ThreadPoolExecutor() as executor:
        list(executor.map(cluster.restart_node, names))
    arguments = ["--cluster", cluster.file, "--model", cluster.model_name, "--deadline-s", DEADLINE_S]
    result = cluster.program.run_json_command("infer", scan, *arguments)
    duration_s = time.monotonic() - start_time_s
    if result["logits_fixed_point"] != expected_logits:
        raise RuntimeError(f"the logits of {scan} differ from the reference")
    return duration_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--model", type=Path, required=True, help="a .twm file")
    parser.add_argument("--scan", type=Path, required=True)
    parser.add_argument("--restart-count", type=int, default=3)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments, cluster_flags = parser.parse_known_args()

    program = Program(arguments.binary)
    expected_logits = program.run_json_command("reference", arguments.model, arguments.scan)["logits_fixed_point"]
    with start_cluster(program, cluster_flags) as cluster:
        cluster.time_publication(arguments.model)
        durations_s = [time_restart(cluster, arguments.scan, expected_logits) for _ in range(arguments.restart_count)]
    print(f"{arguments.model.stem}: first result after", ", ".join(f"{value:.2f} s" for value in durations_s))


if __name__ == "__main__":
    main()
