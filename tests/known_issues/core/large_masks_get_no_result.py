"""A server closes the connection of a client that reads at its link's full rate, once over 4 MiB of results are in
transit.

One `twinfer infer` sends one scan of a model with 5 masks of 512 by 512 cells (5 MiB per output share; the limit
is 16 MiB) to an idle pair, over a hospital link of 20 Mbit/s. With --control, the model has 3 masks.

With --batch, the model has 2 masks, the link has 100 Mbit/s, and the command sends 16 scans with its default
concurrency. Every accepted attempt must then give its result. With --batch --control, the concurrency is 1.
"""

from core_support import (
    LEADER,
    HospitalLink,
    compile_mask_model,
    compute_reference,
    copy_scans,
    infer_scans,
    matches_reference,
    run_cluster,
    run_script,
)


def add_arguments(parser):
    parser.add_argument("--batch", action="store_true")


def check_promise(directory, arguments):
    mask_count, scan_count, link_mbit_s = (2, 16, 100) if arguments.batch else (3 if arguments.control else 5, 1, 20)
    flags = ["--concurrency", 1] if arguments.batch and arguments.control else []
    scans = sorted(copy_scans(directory, scan_count, "inputs").iterdir())
    model = compile_mask_model(directory, copy_scans(directory, 8), "anatomy", 512, mask_count)
    expected = compute_reference(model, scans)
    with run_cluster(directory) as cluster, HospitalLink(cluster, link_mbit_s, link_mbit_s) as link:
        cluster.publish_model(model)
        results = infer_scans(link.cluster_file, scans, "anatomy", 60 if arguments.batch else 30, *flags)
        evaluation_count = int(cluster.read_metrics(LEADER)["succeeded_attempts_total"])
    correct_count = sum(map(matches_reference, results, expected))
    errors = sorted({result["error"] for result in results if "error" in result})
    return correct_count == scan_count == evaluation_count, (
        f"{correct_count} of {scan_count} scans with {mask_count} masks got their result at {link_mbit_s} Mbit/s; "
        f"the pair completed {evaluation_count} evaluations; errors: {errors}"
    )


run_script(check_promise, add_arguments)
