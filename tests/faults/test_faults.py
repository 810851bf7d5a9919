"""Short fault runs on real processes, and planted violations that the checker must find.

bench/faults/run_scenarios.py has the long runs and the timing targets.
"""

import copy
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from harness.faults.checker import find_violations
from harness.faults.cluster import start_fault_cluster
from harness.faults.evidence import LoadRun, generate_trace, prepare_inputs
from harness.faults.injection import FAULT_KINDS, PAIR_FAULT_KINDS, Injector
from harness.polling import wait_until
from harness.programs import REPOSITORY, run_program

SESSION_TIMEOUT_S = 2
RETRY_DELAY_S = 0.1  # A refusal ends a request that has less time left.
SMALL_POOL = ["--server-set", "pool_bundle_count=2"]


@pytest.fixture(scope="module")
def inputs(twinfer_binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("inputs")
    run_program(sys.executable, REPOSITORY / "tools/generate_scans.py", "--output", directory / "scans", "--count", 32)
    return prepare_inputs(
        twinfer_binary, REPOSITORY / "models/chest_small.onnx", directory / "scans", directory / "out"
    )


def get_results(evidence):
    return [line for line in evidence.history if line["status"] == "succeeded"]


def check_misses(evidence, deadline_s):
    """Returns the requests without a result, each of which must have expired."""
    misses = [line for line in evidence.history if line["status"] != "succeeded"]
    result_times_s = [line["completion_unix_time_s"] for line in get_results(evidence)]
    for miss in misses:  # The fleet was busy, and not stalled.
        assert miss["latency_s"] >= deadline_s - RETRY_DELAY_S
        assert any(0 <= miss["completion_unix_time_s"] - time_s <= deadline_s / 2 for time_s in result_times_s)
    return misses


@pytest.mark.needs_free_cores
@pytest.mark.parametrize(
    ("pair_count", "dealer_count", "scans_per_s", "scans_per_weight_mask", "first_party"),
    [(3, 4, 15, 4096, 0), (3, 4, 15, 1, 1), (3, 0, 5, 4096, 1), (3, 0, 5, 3, 0), (4, 0, 5, 3, 0)],
)
def test_every_kind_of_fault_keeps_the_promises(
    twinfer_binary,
    inputs,
    tmp_path,
    pair_count,
    dealer_count,
    scans_per_s,
    scans_per_weight_mask,
    first_party,
):
    """Two pairs have faults at the same time, and each must serve again after each. The others have none."""
    flags = ["--dealers", dealer_count, "--scans-per-weight-mask", scans_per_weight_mask]
    flags += ["--server-set", f"session_timeout_s={SESSION_TIMEOUT_S}"]
    kinds = sorted(FAULT_KINDS if dealer_count else PAIR_FAULT_KINDS, key=lambda kind: kind != "activation")
    with start_fault_cluster(twinfer_binary, tmp_path, inputs.models[0], pair_count, flags) as cluster:
        injector = Injector(cluster, inputs, SESSION_TIMEOUT_S)
        load = LoadRun(cluster, inputs, generate_trace(scans_per_s, 55, seed=1), deadline_s=30)

        def run_faults(pair):
            for index, kind in enumerate(kinds[pair::2]):
                injector.run_fault(kind, pair, (first_party + index) % 2)

        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(run_faults, pair) for pair in (0, 1)]
            # If the faults outlast the trace, the load continues at the same rate, and its results are checked too.
            while wait(futures, timeout=load.end_time_s - time.time()).not_done:
                load.submit_trace(generate_trace(scans_per_s, 15, seed=1 + len(load.processes)))
            for future in futures:
                future.result()
        evidence = load.collect_evidence()
    assert find_violations(evidence) == {}
    assert any(line["attempt_count"] > 1 for line in evidence.history)
    assert len({line["model_version"] for line in evidence.history}) == 2
    # A later trace has new clients, which would hide a client that never returns to a pair after an early crash.
    if pair_count == 3:  # With more pairs, the load does not need a recovered one.
        assert [record for record in injector.records if record["recovery_s"] > load.deadline_s] == []
    assert check_misses(evidence, load.deadline_s) == []


@pytest.mark.parametrize(("drain_timeout_s", "signal_count"), [(1, 1), (600, 2)])
def test_a_server_with_a_stalled_disk_exits(twinfer_binary, inputs, tmp_path, drain_timeout_s, signal_count):
    flags = ["--server-set", f"drain_timeout_s={drain_timeout_s}"]
    with start_fault_cluster(twinfer_binary, tmp_path, inputs.models[0], 1, flags, None) as cluster:
        leader = cluster.server_names[0]
        fault_path = cluster.get_node_directory(leader) / "disk_fault"
        fault_path.write_text("stalled")
        try:
            LoadRun(cluster, inputs, generate_trace(5, 5, seed=1), deadline_s=2)
            wait_until(lambda: cluster.get_metric(leader, "twinfer_ready") == 0, 30, "the ledger's sync has stalled")
            for _ in range(signal_count):
                time.sleep(1)
                cluster.send_signal([leader], signal.SIGTERM)
            wait_until(lambda: not cluster.is_running(leader), 20, "the leader has exited")
        finally:
            fault_path.unlink()


def test_while_the_dealers_are_down_requests_are_refused(twinfer_binary, inputs, tmp_path):
    with start_fault_cluster(twinfer_binary, tmp_path, inputs.models[0], 1, SMALL_POOL) as cluster:
        cluster.stop_nodes(cluster.get_dealer_names(), signal.SIGKILL)
        load = LoadRun(cluster, inputs, generate_trace(5, 12, seed=2), deadline_s=2)
        load.sleep_until(6)
        restart_time_s = time.time()
        cluster.restart_nodes(cluster.get_dealer_names())
        evidence = load.collect_evidence()
    assert find_violations(evidence) == {}
    assert {line["status"] for line in evidence.history} == {"succeeded", "refused"}
    early_results = [line for line in get_results(evidence) if line["completion_unix_time_s"] < restart_time_s]
    assert len(early_results) <= 2 < len(get_results(evidence))
    refusals = [event for event in evidence.wire_events if "no dealer is connected" in event.get("error", "")]
    assert refusals
    assert all(refusal["retry_delay_ms"] > 0 for refusal in refusals)


@pytest.mark.needs_free_cores
def test_three_expiring_backlogs_refuse_no_other_hospitals_scan(twinfer_binary, inputs, tmp_path):
    flags = ["--dealers", 1, "--dealer-set", "supply_limit_bundles_per_s=4"]
    with start_fault_cluster(twinfer_binary, tmp_path, inputs.models[0], 1, flags, None) as cluster:
        load = LoadRun(cluster, inputs, generate_trace(12, 12, seed=1, hospitals=range(3)), deadline_s=30)
        load.deadline_s = 10
        load.submit_trace(generate_trace(1.5, 30, seed=2, hospitals=range(3, 11)))
        evidence = load.collect_evidence()
    assert [line for line in evidence.history if line["hospital"] >= 3 and line["status"] != "succeeded"] == []


@pytest.mark.needs_free_cores
def test_a_generating_pair_delays_or_refuses_excess_load_in_flat_memory(twinfer_binary, inputs, tmp_path):
    flags = ["--dealers", 0, "--server-set", "worker_thread_count=1"]
    with start_fault_cluster(twinfer_binary, tmp_path, inputs.models[0], 1, flags, None) as cluster:
        load = LoadRun(cluster, inputs, generate_trace(60, 24, seed=6), deadline_s=3)
        peaks_mib = []
        for time_s in (12, 24):
            load.sleep_until(time_s)
            peaks_mib.append(max(cluster.read_memory_mib(name, "VmHWM") for name in cluster.server_names))
        evidence = load.collect_evidence()
    assert find_violations(evidence) == {}
    assert {line["status"] for line in evidence.history} == {"succeeded", "refused"}
    assert 24 <= len(get_results(evidence)) <= len(evidence.trace) / 3
    assert peaks_mib[1] <= 1.1 * peaks_mib[0]


@pytest.mark.parametrize("dealer_count", [2, pytest.param(0, marks=pytest.mark.needs_free_cores)])
def test_a_short_pause_resumes_and_a_long_one_ends_the_session(twinfer_binary, inputs, tmp_path, dealer_count):
    with start_fault_cluster(twinfer_binary, tmp_path, inputs.models[0], 1, ["--dealers", dealer_count]) as cluster:
        injector = Injector(cluster, inputs)
        load = LoadRun(cluster, inputs, generate_trace(10, 14, seed=3), deadline_s=30)
        counts = []
        for kind in ("short_pause", "long_pause"):
            wait_until(lambda: cluster.read_metrics("pair0-party0")["running_scan_count"] >= 4, 30, "scans run")
            injector.run_fault(kind, 0, 1)
            metrics = cluster.read_metrics("pair0-party0")
            counts.append((metrics["sessions_total"], metrics["failed_attempts_total"]))
        evidence = load.collect_evidence()
    assert find_violations(evidence) == {}
    assert counts[0] == (1, 0)
    assert min(counts[1]) > 1
    assert len(evidence.history) == len(evidence.trace)
    check_misses(evidence, load.deadline_s)
    assert len(get_results(evidence)) == len(evidence.trace)


def test_checker_finds_a_reuse_that_results_and_ledgers_hide(twinfer_binary, inputs, tmp_path):
    """The tap gives the servers one bundle's contents twice, under two ids."""
    flags = ["--dealers", 1, *SMALL_POOL]
    with start_fault_cluster(twinfer_binary, tmp_path, inputs.models[0], 1, flags, ["--replace-bundle=8"]) as cluster:
        evidence = LoadRun(cluster, inputs, generate_trace(10, 2, seed=4), deadline_s=30).collect_evidence()
    violations = find_violations(evidence)
    assert list(violations) == ["single_use_on_wire"]
    # Two halves of each of the two bundles, and both servers' masked values of each of the two scans.
    assert sum("content in a seed" in message for message in violations["single_use_on_wire"]) == 4
    assert sum("content in a flow" in message for message in violations["single_use_on_wire"]) == 4


@pytest.fixture(scope="module", params=[2, 0], ids=["dealers", "generation"])
def clean_evidence(twinfer_binary, inputs, tmp_path_factory, request):
    flags = ["--dealers", request.param]
    with start_fault_cluster(twinfer_binary, tmp_path_factory.mktemp("clean"), inputs.models[0], 1, flags) as cluster:
        load = LoadRun(cluster, inputs, generate_trace(10, 4, seed=5), deadline_s=30)
        wait_until(lambda: cluster.read_metrics("pair0-party0")["accepted_attempts_total"], 60, "a scan has started")
        cluster.publish_model(inputs.models[1])
        load.submit_trace(generate_trace(10, 1, seed=6))  # The first trace may have ended before the activation.
        evidence = load.collect_evidence()
    assert find_violations(evidence) == {}
    return evidence


def find_event(evidence, kind, **fields):
    return next(
        event for event in reversed(evidence.wire_events) if event["kind"] == kind and fields.items() <= event.items()
    )


def has_dealers(evidence):
    return any(event["kind"] == "seed" for event in evidence.wire_events)


def swap_results(evidence):
    first, second = get_results(evidence)[-2:]
    first["logits_fixed_point"], second["logits_fixed_point"] = (
        second["logits_fixed_point"],
        first["logits_fixed_point"],
    )


def set_range_bit(evidence):
    get_results(evidence)[-1]["is_out_of_range"] = True


def clear_range_bit(evidence):
    """The scan is out of range, and its result has neither logits nor the bit."""
    result = get_results(evidence)[-1]
    evidence.expected_logits[result["model_version"], result["scan_index"]] = []
    result.update(logits_fixed_point=[], is_out_of_range=False)


def swap_output_shares(evidence):
    find_event(evidence, "output")["attempt"] = next(
        e["attempt"] for e in evidence.wire_events if e["kind"] == "output"
    )


def mix_versions(evidence):
    result = get_results(evidence)[-1]
    proposals = [event for event in evidence.wire_events if event["kind"] == "proposal"]
    other_proposal = next(event for event in proposals if event["version"] != result["model_version"])
    if has_dealers(evidence):
        find_event(evidence, "order", bundle=result["bundle_id"])["version"] = other_proposal["version"]
    else:
        find_event(evidence, "leader_order", bundle=result["bundle_id"])["mask"] = other_proposal["mask"]


def serve_replaced_version(evidence):
    evidence.activations.append({"version": "newer", "start_time_s": 0, "end_time_s": 0})


def drop_request(evidence):
    evidence.history.pop(3)


def reuse_bundle_id(evidence):
    bundles = evidence.ledgers["pair0-party1"].consumed_bundles
    bundles.append((bundles[0][0], "another attempt"))


def lose_record_in_crash(evidence):
    evidence.crash_ledgers.append({"name": "pair0-party1", "time_s": time.time(), "record_counts": {}})


def send_before_acceptance(evidence):
    find_event(evidence, "acceptance")["time_s"] += 60


def admit_without_bundle(evidence):
    bundle = get_results(evidence)[-1]["bundle_id"]
    if has_dealers(evidence):
        find_event(evidence, "seed", bundle=bundle)["time_s"] += 60
    else:
        find_event(evidence, "job", flow=f"guard bits of bundle {bundle}")["time_s"] += 60


def compute_after_needless_suspension(evidence):
    output = find_event(evidence, "output")
    evidence.wire_events.append(output | {"kind": "refused", "error": "the session is suspended: no fault"})


def repeat_supply_message(evidence):
    kinds = [evidence.wire_events[index]["kind"] for index in evidence.fingerprints["event_index"]]
    contents = evidence.fingerprints["content"]
    indices = [index for index, kind in enumerate(kinds) if kind in ("seed", "job") and contents[index] != 0]
    contents[indices[-1]] = contents[indices[0]]


@pytest.mark.xdist_group("planted_violations")
@pytest.mark.parametrize(
    ("plant_violation", "expected_check"),
    [
        (swap_results, "exact"),
        (set_range_bit, "exact"),
        (clear_range_bit, "exact"),
        (swap_output_shares, "answered"),
        (mix_versions, "one_version"),
        (serve_replaced_version, "active_version"),
        (drop_request, "answered"),
        (reuse_bundle_id, "single_use_in_ledgers"),
        (lose_record_in_crash, "recorded_before_use"),
        (send_before_acceptance, "recorded_before_use"),
        (admit_without_bundle, "fail_closed"),
        (compute_after_needless_suspension, "fail_closed"),
        (repeat_supply_message, "single_use_on_wire"),
    ],
)
def test_checker_finds_a_planted_violation(clean_evidence, plant_violation, expected_check):
    evidence = copy.deepcopy(clean_evidence)
    plant_violation(evidence)
    assert expected_check in find_violations(evidence)
