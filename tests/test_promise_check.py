"""Records a short run through a gateway that crashes, and plants violations that bench/promise_check.py must find."""

import copy
import os
import signal
import subprocess
import sys

import pytest
from conftest import REPOSITORY, wait_until
from dicom_peers import find_free_port

sys.path += [str(REPOSITORY / "bench"), str(REPOSITORY / "tests/faults")]

from evidence import prepare_inputs
from promise_check import create_checker
from promise_scans import get_study_attributes

SYNCHRONOUS_INDEX, ASYNCHRONOUS_INDEX, DICOM_INDEX, OTHER_DICOM_INDEX = 0, 1, 2, 5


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
    with start_cluster(gateways=1, gateway_set=settings) as cluster:

        def publish_model(model):
            arguments = [model, "--cluster", cluster.file, "--binary", twinfer_binary]
            subprocess.run([*recorder, "publish", *arguments], check=True)

        def export_ledgers(suffix):
            for name in ("pair0-party0", "pair0-party1"):
                source = cluster.get_node(name)["data_directory"]
                run_twinfer("ledger", "export", source, "--output", outputs / (name + suffix))

        publish_model(inputs.models[0])
        gateway = cluster.get_node("gateway0")
        arguments = ["--gateway", gateway["http_url"], str(gateway["dicom_port"]), f"--pacs-port={pacs_port}"]
        arguments += ["--scans", scans, "--rate=8", "--duration-s=8", "--report-wait-s=1"]
        with subprocess.Popen([*recorder, "load", *arguments]) as load:
            wait_until(lambda: cluster.get_metric("gateway0", "twinfer_gateway_submissions_total") >= 10)
            os.kill(gateway["pid"], signal.SIGKILL)
            export_ledgers(".earlier.export")
            publish_model(inputs.models[1])
            cluster.restart_node("gateway0")
        assert load.returncode == 0
        export_ledgers(".export")
    for path in cluster.directory.glob("nodes/*/log"):
        (outputs / f"{path.parent.name}.log").write_bytes(path.read_bytes())
    options = {"record": record, "scans": scans, "model-directory": models, "node-outputs": outputs}
    options |= {"pairs": 1, "binary": twinfer_binary}
    return create_checker([f"--{name}={value}" for name, value in options.items()])


def test_a_gateway_crash_and_a_rollout_keep_the_promises(clean_checker):
    assert clean_checker.find_violations() == {}
    summary = clean_checker.summarize_run()
    assert len(summary["result_counts"]) == 2
    expected_exchanges = {"submit 200", "submit 202", "submit 0000", "poll 200", "conflict 409"}
    assert expected_exchanges <= summary["exchange_counts"].keys()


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
    checker.logs["gateway0.log"] = get_study_attributes(DICOM_INDEX)["PatientID"]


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
    ],
)
def test_checker_finds_a_planted_violation(clean_checker, plant_violation, expected_check):
    checker = copy.deepcopy(clean_checker)
    plant_violation(checker, checker.record.scans)
    assert expected_check in checker.find_violations()
