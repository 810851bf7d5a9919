"""One hospital's slow uploads of large inputs take a server's whole budget for incoming shares, so other hospitals
are refused.

The servers have `memory_limit_mib = 1536`, and serve a model with a 12 MiB input and a small one. One hospital
runs 8 `infer` commands of the first over an uplink of 20 Mbit/s. Another hospital sends 2 scans per second of the
small model, over a fast link. With --control, the first hospital runs 3 commands.
"""

import subprocess

from core_support import (
    PROGRAM,
    HospitalLink,
    Load,
    compile_classifier,
    copy_scans,
    list_hospital_flags,
    run_cluster,
    run_script,
)
from harness.polling import wait_until


def check_promise(directory, arguments):
    calibration = copy_scans(directory, 8)
    scan = sorted(calibration.iterdir())[0]
    large_model = compile_classifier(directory, calibration, "chest", 1024, 3).rename(directory / "large.twm")
    small_model = compile_classifier(directory, calibration, "small", 224)
    flags = ["--dealers", 1, "--dealer-set", "memory_limit_mib=1024"]
    with run_cluster(directory, *flags, memory_limit_mib=1536) as cluster, HospitalLink(cluster, 20, 100) as link:
        cluster.publish_model(large_model)
        cluster.publish_model(small_model)
        slow_flags, other_flags = list_hospital_flags(cluster)[:2]
        command = PROGRAM.build_command("infer", scan, "--cluster", link.cluster_file, "--model", "chest", *slow_flags)
        processes = [
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            for _ in range(3 if arguments.control else 8)
        ]
        try:
            wait_until(lambda: link.byte_counts["up"] > 8 << 20, 60)
            with Load(cluster, calibration, [small_model], 2, 20, "small", flags=other_flags) as load:
                history = load.wait_for_history()
        finally:
            for process in processes:
                process.kill()
                process.wait()
    errors = [request["error"] for request in history if request["status"] != "succeeded"]
    return (
        bool(history) and not errors,
        f"{len(errors)} of the other hospital's {len(history)} requests got no result; errors: {sorted(set(errors))}",
    )


run_script(check_promise)
