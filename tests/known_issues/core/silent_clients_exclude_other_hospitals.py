"""Silent clients keep the output budget, so an idle pair refuses other hospitals' scans of a mask model (C43, C34).

The `infer` of up to 14 hospitals is stopped with SIGSTOP while its scans run, as if its site had lost its link. Each
output share has 4 MiB. Another hospital then sends one scan with the default deadline of 60 s, until it succeeds.
With --control the clients are killed instead, which closes their connections.
"""

import signal
import subprocess
import time

from core_support import (
    LEADER,
    PROGRAM,
    compile_mask_model,
    copy_scans,
    infer_scans,
    list_hospital_flags,
    run_cluster,
    run_script,
)


def check_promise(directory, arguments):
    scans = sorted(copy_scans(directory, 8).iterdir())
    model = compile_mask_model(directory, directory / "scans", "anatomy", 512, 4)
    flags = ["--dealers", 1, "--server-set", "pool_bundle_count=32"]
    processes, results = [], []
    with run_cluster(directory, *flags, memory_limit_mib=1024) as cluster:
        cluster.publish_model(model)
        healthy_flags, *other_flags = list_hospital_flags(cluster)[:15]
        time.sleep(3)

        def count_attempts():
            return cluster.read_metrics(LEADER).get("accepted_attempts_total", 0)

        try:
            for hospital_flags in other_flags:
                initial_count, timeout_time_s = count_attempts(), time.monotonic() + 3
                command = ["infer", *scans, "--cluster", cluster.file, "--model", "anatomy", *hospital_flags]
                processes.append(subprocess.Popen(PROGRAM.build_command(*command), stdout=subprocess.DEVNULL))
                while count_attempts() < initial_count + 2 and time.monotonic() < timeout_time_s:
                    time.sleep(0.01)
                processes[-1].send_signal(signal.SIGKILL if arguments.control else signal.SIGSTOP)
            start_time_s = time.monotonic()
            while len(results) < 3 and not any(result["status"] == "succeeded" for result in results):
                results += infer_scans(cluster.file, scans[:1], "anatomy", 60, *healthy_flags)
            delay_s = time.monotonic() - start_time_s
        finally:
            for process in processes:
                process.kill()
                process.wait()
    outcomes = [(result["status"], result.get("error")) for result in results]
    return results[0][
        "status"
    ] == "succeeded" and delay_s < 20, f"the healthy hospital waited {delay_s:.0f} s: {outcomes}"


run_script(check_promise)
