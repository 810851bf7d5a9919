"""Records a short run in which a gateway and a server crash, and plants violations that the checker must find."""

import contextlib
import copy
import os
import signal
import subprocess
import sys
import time

import pytest
from conftest import REPOSITORY, wait_until
from dicom_peers import find_free_port

sys.path += [str(REPOSITORY / "bench"), str(REPOSITORY / "tests/faults")]

from evidence import prepare_inputs
from promise_check import create_checker
from promise_evidence import read_lines
from promise_identifiers import get_study_attributes
from promise_timeline import MAX_SAMPLE_GAP_S, Timeline

SYNCHRONOUS_INDEX, ASYNCHRONOUS_INDEX, DICOM_INDEX, OTHER_DICOM_INDEX = 0, 1, 2, 5
BACKFILL_INDEX, STOW_INDEX, TENSOR_INDEX = 9, 10, 11
NODE_ROLES = {"pair0-party0": "server", "pair0-party1": "server", "gateway0": "gateway"}


@pytest.fixture(scope="module")
def clean_checker(twinfer_binary, run_twinfer, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("promises")
    scans, models, record, outputs = (directory / name for name in ("scans", "models", "record", "outputs"))
    outputs.mkdir()
    generator = [sys.executable, REPOSITORY / "tools/generate_scans.py"]
    subprocess.run([*generator, "--output", scans, "--count=32"], check=True)
    inputs = prepare_inputs(twinfer_binary, REPOSITORY / "models/chest_small.onnx", scans, models)
    recorder = [sys.executable, REPOSITORY / "bench/promise_record.py", "--record", record]
    pacs_port = find_free_port()
    settings = [f"dicom.reports.address=127.0.0.1:{pacs_port}", "dicom.reports.ae_title=PACS"]
    (token_file := directory / "token").write_text("0123456789abcdef0123\n")
    settings.append(f"http.token_file={token_file}")
    with start_cluster(gateways=1, gateway_set=settings) as cluster, contextlib.ExitStack() as cleanup:
        processes = {}

        def publish_model(model):
            arguments = [model, "--cluster", cluster.file, "--binary", twinfer_binary]
            subprocess.run([*recorder, "publish", *arguments], check=True)

        def create_node_command(action, name):
            command = [sys.executable, REPOSITORY / "bench/promise_node.py", action, NODE_ROLES[name]]
            command += ["--config", cluster.directory / "nodes" / name / "node.toml"]
            return [*command, "--output-directory", outputs, "--binary", twinfer_binary]

        def start_node(name):
            processes[name] = subprocess.Popen(create_node_command("run", name), start_new_session=True)

        def kill_node(name):
            if process := processes.pop(name, None):
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

        def is_node_ready(name):
            return any(sample["is_ready"] for sample in read_lines(outputs / f"{name}.samples")[-1:])

        def collect_outputs(*arguments):
            for name in NODE_ROLES:
                subprocess.run([*create_node_command("collect", name), *arguments], check=True)

        gateway = cluster.get_node("gateway0")
        for name in NODE_ROLES:
            cluster.kill_node(name)
            cleanup.callback(kill_node, name)
            start_node(name)
        wait_until(lambda: all(map(is_node_ready, NODE_ROLES)))
        publish_model(inputs.models[0])
        arguments = ["--gateway", gateway["http_url"], str(gateway["dicom_port"]), f"--pacs-port={pacs_port}"]
        arguments += ["--token-file", token_file, "--stop-file", stop_file := directory / "stop"]
        arguments += ["--scans", scans, "--rate=6", "--duration-s=60", "--report-wait-s=1"]
        with subprocess.Popen([*recorder, "load", *arguments]) as load:
            wait_until(lambda: len(read_lines(record / "reports.jsonl")) >= 4)
            kill_node("gateway0")
            collect_outputs("--label=earlier")
            publish_model(inputs.models[1])
            kill_node("pair0-party1")
            start_node("gateway0")
            time.sleep(MAX_SAMPLE_GAP_S)
            start_node("pair0-party1")
            arrival_count = len(read_lines(record / "arrivals.jsonl"))
            wait_until(lambda: len(read_lines(record / "arrivals.jsonl")) >= arrival_count + 12)
            stop_file.touch()
        assert load.returncode == 0
        time.sleep(1)  # The spool truncates its log about once a second.
        collect_outputs()
    options = {"record": record, "scans": scans, "model-directory": models, "node-outputs": outputs}
    options |= {"pairs": 1, "binary": twinfer_binary}
    return create_checker([f"--{name}={value}" for name, value in options.items()])


def test_crashes_and_a_rollout_keep_the_promises(clean_checker):
    assert clean_checker.find_violations() == {}
    summary = clean_checker.summarize_run()
    assert len(summary["result_counts"]) == 2
    expected_exchanges = {"submit 200", "submit 202", "submit 0000", "poll 200", "conflict 409"}
    expected_exchanges |= {"truncated 400", "wrong_token 401", "filtered B006"}
    assert expected_exchanges <= summary["exchange_counts"].keys()
    assert {"gateway0", "pair0-party1"} <= summary["fault_counts"].keys()


def create_samples(start_s, end_s, **values):
    sample = {"pid": 1, "is_ready": True, "is_partitioned": False, "peak_resident_bytes": 0} | values
    return [sample | {"time_s": start_s + index / 2} for index in range(int(2 * (end_s - start_s)) + 1)]


def test_an_outage_is_the_intersection_of_the_faults_of_all_pairs():
    samples = {"a0": create_samples(0, 60), "b1": create_samples(0, 60)}
    samples["a1"] = create_samples(0, 10) + create_samples(30, 33.5, pid=2, is_ready=False)
    samples["a1"] += create_samples(34, 60, pid=2)
    samples["b0"] = create_samples(0, 20) + create_samples(20.5, 39.5, is_partitioned=True) + create_samples(40, 60)
    timeline = Timeline(samples, [["a0", "a1"], ["b0", "b1"]], (0, 60))
    assert timeline.list_outages() == [pytest.approx((20.5, 29.5), abs=0.1)]
    assert timeline.list_unready_intervals("a1") == [pytest.approx((30, 34), abs=0.1)]


def change_logit(checker, scans):
    scans[SYNCHRONOUS_INDEX].list_results()[0]["body"]["logits_fixed_point"][0] += 1


def swap_report_scores(checker, scans):
    scans[DICOM_INDEX].reports[0]["body"]["scores"] = scans[OTHER_DICOM_INDEX].reports[0]["body"]["scores"]


def drop_report(checker, scans):
    scans[DICOM_INDEX].reports.clear()


def report_only_after_repetition(checker, scans):
    for report in scans[DICOM_INDEX].reports:
        report["end_time_s"] = checker.record.repetition_time_s + 1


def lose_accepted_request(checker, scans):
    next(each for each in scans[ASYNCHRONOUS_INDEX].exchanges if each["operation"] == "poll").update(status=404)


def accept_conflicting_contents(checker, scans):
    next(each for each in scans[SYNCHRONOUS_INDEX].exchanges if each["operation"] == "conflict").update(status=200)


def revert_outcome(checker, scans):
    scans[ASYNCHRONOUS_INDEX].exchanges[-1]["body"]["status"] = "pending"


def lose_idempotency_key(checker, scans):
    scans[SYNCHRONOUS_INDEX].exchanges[-1]["is_replayed"] = False


def report_second_request(checker, scans):
    reports = scans[DICOM_INDEX].reports
    reports.append(reports[0] | {"body": reports[0]["body"] | {"request_id": "other"}})


def report_to_other_study(checker, scans):
    scans[DICOM_INDEX].reports[0]["study"] = get_study_attributes(OTHER_DICOM_INDEX)


def change_version(checker, scans):
    scans[ASYNCHRONOUS_INDEX].list_responses()[0]["body"]["model_version"] = "other"


def lose_activation(checker, scans):
    checker.record.activations[-1].update(start_time_s=0, end_time_s=0)


def reuse_bundle(checker, scans):
    checker.ledgers.audit["reused_bundle_count"] = 1


def serve_without_ledger_record(checker, scans):
    checker.ledgers.audit["consumed_bundle_count"] = len(scans) - 1


def skip_catch_up(checker, scans):
    checker.ledgers.earlier_rows.clear()
    checker.ledgers.final_rows["pair0-party1"].pop()


def lose_record_on_both_servers(checker, scans):
    row = next(iter(checker.ledgers.earlier_rows["pair0-party0"]))
    for rows in checker.ledgers.final_rows.values():
        rows.remove(row)


def serve_during_outage(checker, scans):
    checker.outages.append((0, checker.record.repetition_time_s))


def recover_late(checker, scans):
    checker.outages.append((0, scans[0].arrival_time_s - 10))


def log_patient_id(checker, scans):
    checker.nodes.logs["gateway0.log"] = get_study_attributes(DICOM_INDEX)["PatientID"]


def change_output_tensor(checker, scans):
    scans[TENSOR_INDEX].list_acknowledgements()[0]["body"]["outputs"][0]["data"][0] += 0.001


def time_out_tensor_early(checker, scans):
    scans[TENSOR_INDEX].exchanges[0].update(status=504, end_time_s=scans[TENSOR_INDEX].arrival_time_s + 1)


def drop_stow_report(checker, scans):
    scans[STOW_INDEX].reports.clear()


def accept_stow_instance_twice(checker, scans):
    scans[STOW_INDEX].exchanges[-1]["body"]["00081199"]["Value"][0]["00081190"]["Value"] = ["/v1/requests/other"]


def report_repeated_submission(checker, scans):
    reports = scans[DICOM_INDEX].reports
    reports.append(reports[0] | {"end_time_s": checker.record.repetition_time_s + 1})


def ignore_pinned_version(checker, scans):
    for response in scans[BACKFILL_INDEX].list_responses():
        response["body"]["model_version"] = checker.record.activations[1]["version"]


def stay_unready(checker, scans):
    start_s = scans[0].arrival_time_s
    scans[0].exchanges[-1]["end_time_s"] += 11
    checker.nodes.samples["pair0-party0"] = create_samples(start_s, start_s + 11)
    checker.nodes.samples["pair0-party1"] = create_samples(start_s, start_s + 11, is_ready=False)


def crash_gateway(checker, scans):
    checker.nodes.exits["gateway0"] = [{"exit_code": -signal.SIGSEGV}]


def exceed_memory_limit(checker, scans):
    checker.nodes.samples["pair0-party0"][-1]["peak_resident_bytes"] = 5 << 30


def keep_patient_id(checker, scans):
    checker.nodes.storage["gateway0"]["files"]["spool.sqlite"]["identifier_count"] = 1


def keep_input(checker, scans):
    checker.nodes.storage["gateway0"]["input_count"] += 1


def expose_spool(checker, scans):
    checker.nodes.storage["gateway0"]["files"]["spool.sqlite"]["mode"] = 0o644


def omit_storage_search(checker, scans):
    del checker.nodes.storage["gateway0"]


@pytest.mark.parametrize(
    ("plant_violation", "expected_check"),
    [
        (change_logit, "exact"),
        (swap_report_scores, "exact"),
        (drop_report, "answered"),
        (report_only_after_repetition, "answered"),
        (lose_accepted_request, "statuses"),
        (accept_conflicting_contents, "statuses"),
        (revert_outcome, "stable_outcome"),
        (lose_idempotency_key, "idempotency"),
        (report_second_request, "idempotency"),
        (report_to_other_study, "report_study"),
        (change_version, "one_version"),
        (lose_activation, "active_version"),
        (reuse_bundle, "single_use"),
        (serve_without_ledger_record, "single_use"),
        (skip_catch_up, "durable_ledgers"),
        (lose_record_on_both_servers, "durable_ledgers"),
        (serve_during_outage, "fail_closed"),
        (recover_late, "recovery"),
        (log_patient_id, "private_logs"),
        (change_output_tensor, "exact"),
        (time_out_tensor_early, "statuses"),
        (drop_stow_report, "answered"),
        (accept_stow_instance_twice, "idempotency"),
        (report_repeated_submission, "idempotency"),
        (ignore_pinned_version, "request_options"),
        (stay_unready, "node_recovery"),
        (crash_gateway, "no_crash"),
        (exceed_memory_limit, "bounded_memory"),
        (keep_patient_id, "private_storage"),
        (keep_input, "private_storage"),
        (expose_spool, "private_storage"),
        (omit_storage_search, "coverage"),
    ],
)
def test_checker_finds_a_planted_violation(clean_checker, plant_violation, expected_check):
    checker = copy.deepcopy(clean_checker)
    plant_violation(checker, checker.record.scans)
    assert expected_check in checker.find_violations()
