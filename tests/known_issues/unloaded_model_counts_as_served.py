"""An active model that a leader has not loaded counts as served, although the pair can get no bundle for it.

Four small models are loaded. A fifth one's weight mask exceeds the dealer's limit. With --control, it is the second
model.
"""

import time

from lifecycle_support import (
    IS_CONTROL,
    compile_model,
    compile_wide_model,
    create_scan,
    require,
    run_check,
    run_twinfer,
    start_cluster,
)


def check_promise(directory):
    with start_cluster(directory / "cluster", 1, "--dealer-set", "memory_limit_mib=16") as cluster:
        for index in range(1 if IS_CONTROL else 4):
            cluster.publish_version(compile_model(directory, 0, f"small{index}"), "--activate")
        time.sleep(3)
        cluster.publish_version(compile_wide_model(directory, 16384), "--activate")
        time.sleep(25)
        metric = cluster.get_metric("pair0-party0", "twinfer_model_servable", 'model="chest"')
        guard = run_twinfer("status", "--cluster", cluster.file, "--min-serving-pairs", 1, check=False)
        result = cluster.infer_scan(create_scan(directory))
        require("logits" not in result, "the model is served")
        return guard.returncode != 0, (
            f"model_servable is {metric:.0f}, the guard exits with {guard.returncode}, "
            f"and a scan gets: {result['error']}"
        )


run_check(check_promise)
