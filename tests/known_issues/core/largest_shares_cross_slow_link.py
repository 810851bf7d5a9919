"""The largest legal input and output get their result over a slow link in one evaluation, beside small timely scans.

One `twinfer infer` with a deadline of 10 s sends one scan of 2048 by 2048 pixels to 2 idle pairs, and gets a mask of
that size. Each share has 16 MiB, and the link 5 Mbit/s, so the transfers take 81 s. Another hospital sends 2 scans per
second of a small model, over a fast link. With --control, the link has 1,000 Mbit/s.
"""

from core_support import (
    HospitalLink,
    Load,
    compile_classifier,
    compile_mask_model,
    compute_reference,
    copy_scans,
    infer_scans,
    list_hospital_flags,
    matches_reference,
    run_cluster,
    run_script,
)
from harness.polling import wait_until

LEADERS = ["pair0-party0", "pair1-party0"]


def check_promise(directory, arguments):
    calibration = copy_scans(directory, 8)
    scans = sorted(calibration.iterdir())[:1]
    large_model = compile_mask_model(directory, calibration, "anatomy", 2048, 1)
    small_model = compile_classifier(directory, calibration, "small", 224)
    (expected,) = compute_reference(large_model, scans)
    link_mbit_s = 1000 if arguments.control else 5
    flags = ["--pairs", len(LEADERS), "--dealers", 1, "--server-set", "pool_bundle_count=4"]
    with run_cluster(directory, *flags) as cluster, HospitalLink(cluster, link_mbit_s, link_mbit_s) as link:
        cluster.publish_model(large_model)
        cluster.publish_model(small_model)
        wait_until(lambda: all(cluster.read_metrics(name)["pool_bundle_count"] >= 4 for name in LEADERS), 90)
        slow_flags, other_flags = list_hospital_flags(cluster)[:2]
        with Load(cluster, calibration, [small_model], 2, 90, "small", flags=other_flags) as load:
            (result,) = infer_scans(link.cluster_file, scans, "anatomy", 10, *slow_flags)
            history = load.wait_for_history()
        total_count = int(sum(cluster.read_metrics(name)["accepted_attempts_total"] for name in LEADERS))
    latencies_s = [request["latency_s"] for request in history if request["status"] == "succeeded"]
    timely_count = sum(latency_s <= 3 for latency_s in latencies_s)
    transferred_mib = sum(link.byte_counts.values()) / 2**20
    return matches_reference(result, expected) and transferred_mib < 56 and timely_count == len(history), (
        f"the large scan is '{result['status']}' after {result['latency_s']:.1f} s and {transferred_mib:.0f} MiB; "
        f"{timely_count} of {len(history)} small scans took at most 3 s, the slowest {max(latencies_s):.2f} s; "
        f"the pairs accepted {total_count} attempts; error: {result.get('error')}"
    )


run_script(check_promise)
