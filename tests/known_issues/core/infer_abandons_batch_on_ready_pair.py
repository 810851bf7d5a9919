"""`infer` refuses all its remaining scans after one deadline without spare capacity, although the pair is ready
throughout.

A dealer supplies 1 bundle per second. Other hospitals' live scans take all of them for 25 s. Meanwhile one
hospital starts `infer --priority backfill --deadline-s 10` on 40 scans. The manual says that a slow cluster only
takes longer, and that the remaining scans are refused once no pair is *ready* for a whole deadline. A scan may
reach its own deadline here, but none may be refused without having waited for it. With --control, the other
hospitals send nothing.
"""

import threading
import time

from core_support import (
    FOLLOWER,
    LEADER,
    Load,
    compile_classifier,
    copy_scans,
    infer_scans,
    list_hospital_flags,
    run_cluster,
    run_script,
)

DEADLINE_S = 10


def check_promise(directory, arguments):
    scans = copy_scans(directory, 40)
    model = compile_classifier(directory, copy_scans(directory, 8, "calibration"), "chest", 224)
    with run_cluster(directory, "--dealers", 1, "--dealer-set", "supply_limit_bundles_per_s=1") as cluster:
        cluster.publish_model(model)
        with Load(cluster, scans, [model], 0.001 if arguments.control else 6, 25, deadline_s=3) as load:
            time.sleep(5)
            unready_counts, is_finished = [], threading.Event()

            def sample_readiness():
                while not is_finished.wait(0.2):
                    unready_counts.append(sum(not cluster.read_metrics(name)["ready"] for name in (LEADER, FOLLOWER)))

            sampler = threading.Thread(target=sample_readiness)
            sampler.start()
            start_time_s = time.monotonic()
            try:
                flags = ["--priority", "backfill", *list_hospital_flags(cluster)[-1]]
                results = infer_scans(cluster.file, [scans], "chest", DEADLINE_S, *flags)
            finally:
                is_finished.set()
                sampler.join()
            duration_s = time.monotonic() - start_time_s
            if not arguments.control:
                load.wait_for_history()
    if any(unready_counts):
        raise RuntimeError("the pair was unready during the run")
    unsent = [result for result in results if result["status"] != "succeeded" and result["latency_s"] < 1]
    succeeded_count = sum(result["status"] == "succeeded" for result in results)
    return not unsent, (
        f"infer ended after {duration_s:.0f} s with {succeeded_count} of {len(results)} results; {len(unsent)} "
        f"scans were refused "
        f"without a request, while the pair was always ready; errors: {sorted({result['error'] for result in unsent})}"
    )


run_script(check_promise)
