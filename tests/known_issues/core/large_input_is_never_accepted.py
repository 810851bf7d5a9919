"""A single scan whose input share needs more than 5 s on the hospital's uplink is refused until its deadline.

One `twinfer infer` sends one scan of a model with an input of 3 by 1024 by 1024 pixels (12 MiB, within the limit
of 2^22 elements) to an idle pair, over an uplink of 15 Mbit/s, with a deadline of 60 s. With --control, the
uplink has 30 Mbit/s.
"""

from core_support import (
    HospitalLink,
    compile_classifier,
    compute_reference,
    copy_scans,
    infer_scans,
    matches_reference,
    read_refusal_counts,
    run_cluster,
    run_script,
)


def add_arguments(parser):
    parser.add_argument("--uplink-mbit-s", type=float, default=15)
    parser.add_argument("--channel-count", type=int, default=3)


def check_promise(directory, arguments):
    calibration = copy_scans(directory, 8)
    scans = sorted(calibration.iterdir())[:1]
    model = compile_classifier(directory, calibration, "chest", 1024, arguments.channel_count)
    (expected,) = compute_reference(model, scans)
    uplink_mbit_s = arguments.uplink_mbit_s * (2 if arguments.control else 1)
    with run_cluster(directory) as cluster, HospitalLink(cluster, uplink_mbit_s, 100) as link:
        cluster.publish_model(model)
        (result,) = infer_scans(link.cluster_file, scans, "chest", 60)
        refusal_counts = read_refusal_counts(cluster)
    return matches_reference(result, expected), (
        f"at {uplink_mbit_s} Mbit/s the scan is '{result['status']}' after {result['latency_s']:.1f} s and "
        f"{link.byte_counts['up'] / 2**20:.0f} MiB of uploads; the leader's refusals: {refusal_counts}; error: "
        f"{result.get('error')}"
    )


run_script(check_promise, add_arguments)
