"""If the plans of the active models together exceed an eighth of a dealer's memory limit, it rebuilds one for most
orders.

Seven tiny networks with 12 blocks of LayerNorm and GELU (25 MiB of plan each) and a small classifier are active.
The dealer has `memory_limit_mib = 512`, and accepts each of them. Each network gets 0.5 scans per second and the
classifier 2, with the default deadline of `twinfer load`. Every request must succeed, and the classifier's within
3 s. With --control, the dealer has 2048.
"""

import contextlib

from core_support import (
    LEADER,
    Load,
    compile_classifier,
    compile_smooth_model,
    copy_scans,
    infer_scans,
    run_cluster,
    run_script,
)

RATES = {**{f"smooth{index}": 0.5 for index in range(7)}, "chest": 2}


def check_promise(directory, arguments):
    scans = copy_scans(directory, 8)
    models = {name: compile_smooth_model(directory, scans, name, 12) for name in RATES if name != "chest"}
    models["chest"] = compile_classifier(directory, scans, "chest", 224)
    flags = ["--dealers", 1, "--dealer-set", f"memory_limit_mib={2048 if arguments.control else 512}"]
    with run_cluster(directory, *flags, "--round-trip-ms", 2) as cluster, contextlib.ExitStack() as stack:
        for name, model in models.items():
            cluster.publish_model(model)
            if infer_scans(cluster.file, sorted(scans.iterdir())[:1], name, 60)[0]["status"] != "succeeded":
                raise RuntimeError(f"model {name} gets no result on the idle pair")
        loads = {
            name: stack.enter_context(Load(cluster, scans, [models[name]], rate, 40, name))
            for name, rate in RATES.items()
        }
        histories = {name: load.wait_for_history() for name, load in loads.items()}
        dealer_mib = cluster.read_memory_mib("dealer0", "VmHWM")
        failed_order_count = int(cluster.read_metrics(LEADER)["failed_bundles_total"])
    descriptions = []
    for name, history in histories.items():
        succeeded_count = sum(request["status"] == "succeeded" for request in history)
        latency_s = max(request["latency_s"] for request in history)
        descriptions.append(f"{name}: {succeeded_count} of {len(history)} results, up to {latency_s:.0f} s")
    has_held = all(request["status"] == "succeeded" for history in histories.values() for request in history)
    has_held &= all(request["latency_s"] <= 3 for request in histories["chest"])
    return (
        has_held,
        f"{'; '.join(descriptions)}; {failed_order_count} orders failed; the dealer's peak was {dealer_mib:.0f} MiB",
    )


run_script(check_promise)
