"""With only one pair, the vendor restores a lost share by publishing again.

The vendor has once published the model's file with --new-version, and has kept the first version active. The
follower then loses its disk. Each further `publish` sends only the later version and exits with 0, so the model
stays out of service, although MODEL.twm.publication has the active version's seed. With --control, the file has
only one version.
"""

import shutil

from core_support import FOLLOWER, PROGRAM, compile_classifier, copy_scans, infer_scans, run_cluster, run_script


def check_promise(directory, arguments):
    calibration = copy_scans(directory, 8)
    scans = sorted(calibration.iterdir())[:1]
    model = compile_classifier(directory, calibration, "chest", 224)
    with run_cluster(
        directory, "--dealers", 1, "--dealer-set", "memory_limit_mib=1024", memory_limit_mib=1024
    ) as cluster:
        active_version = cluster.publish_model(model)
        if not arguments.control:
            PROGRAM.run_process("model", "publish", model, "--new-version", "--cluster", cluster.file)
        cluster.kill_node(FOLLOWER)
        shutil.rmtree(cluster.get_node_directory(FOLLOWER) / "data")
        cluster.restart_node(FOLLOWER)
        for _ in range(2):
            PROGRAM.run_process("model", "publish", model, "--cluster", cluster.file)
        (result,) = infer_scans(cluster.file, scans, "chest", 15)
    has_held = result["status"] == "succeeded" and result["model_version"] == active_version
    return (
        has_held,
        f"after two publications with exit code 0, a scan is {result['status']} {result.get('error', '')}".strip(),
    )


run_script(check_promise)
