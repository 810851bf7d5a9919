"""A client takes the download of its own result for a server's silence, and repeats the scan until no download
completes.

One `twinfer infer` sends one scan of a model with 3 masks of 512 by 512 cells to 4 idle pairs. The hospital's
link has 10 Mbit/s, so both output shares need 5 s. With --control, the cluster has one pair, and so no second
attempt starts.
"""

from core_support import (
    HospitalLink,
    compile_mask_model,
    compute_reference,
    copy_scans,
    infer_scans,
    matches_reference,
    run_cluster,
    run_script,
)
from harness.polling import wait_until


def add_arguments(parser):
    parser.add_argument("--link-mbit-s", type=float, default=10)
    parser.add_argument("--pair-count", type=int, default=4)
    parser.add_argument("--mask-count", type=int, default=3)


def check_promise(directory, arguments):
    calibration = copy_scans(directory, 8)
    scans = sorted(calibration.iterdir())[:1]
    model = compile_mask_model(directory, calibration, "anatomy", 512, arguments.mask_count)
    (expected,) = compute_reference(model, scans)
    pair_count = 1 if arguments.control else arguments.pair_count
    flags = ["--pairs", pair_count, "--server-set", "pool_bundle_count=4", "--server-set", "lpn_table_mib=4"]
    with run_cluster(directory, *flags, memory_limit_mib=1024) as cluster:
        cluster.publish_model(model)
        leaders = [f"pair{index}-party0" for index in range(pair_count)]
        wait_until(lambda: all(cluster.read_metrics(name)["pool_bundle_count"] >= 4 for name in leaders), 90)
        with HospitalLink(cluster, 100, arguments.link_mbit_s) as link:
            (result,) = infer_scans(link.cluster_file, scans, "anatomy", 60)
        evaluation_count = int(sum(cluster.read_metrics(name)["succeeded_attempts_total"] for name in leaders))
    return matches_reference(result, expected), (
        f"with {pair_count} pairs the scan is '{result['status']}' after {result['latency_s']:.1f} s, "
        f"{evaluation_count} "
        f"complete evaluations and {link.byte_counts['down'] / 2**20:.0f} MiB of downloads; error: "
        f"{result.get('error')}"
    )


run_script(check_promise, add_arguments)
