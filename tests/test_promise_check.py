"""Records short runs in which gateways, servers and databases fail, and plants violations for the checker."""

import contextlib
import copy
import os
import signal
import subprocess
import sys
import time

import pytest
from conftest import REPOSITORY, wait_until
from harness.dicom_peers import reserve_port
from harness.faults.evidence import prepare_inputs
from harness.postgres import start_postgres
from harness.promises.checker import OPTIONAL_RESULT_KEYS, RESULT_KEYS, create_checker
from harness.promises.evidence import read_lines
from harness.promises.failover import RECOVERY_TIMEOUT_S
from harness.promises.identifiers import get_study_attributes
from harness.promises.timeline import MAX_SAMPLE_GAP_S, Timeline

SYNCHRONOUS_INDEX, ASYNCHRONOUS_INDEX, DICOM_INDEX, OTHER_DICOM_INDEX = 0, 1, 2, 5
BACKFILL_INDEX, STOW_INDEX, TENSOR_INDEX = 9, 10, 11
CORRECTED_INDEX, RAISED_INDEX = 8, 21


class RecordedCluster:
    """A local cluster whose nodes run under bench/faults/promise_node.py."""

    def __init__(self, binary, directory, cluster, gateway_count):
        self.binary, self.directory, self.cluster = binary, directory, cluster
        self.record, self.outputs = directory / "record", directory / "outputs"
        self.recorder = [sys.executable, REPOSITORY / "bench/faults/promise_record.py", "--record", self.record]
        self.gateways = {f"gateway{index}": cluster.get_node(f"gateway{index}") for index in range(gateway_count)}
        self.roles = {"pair0-party0": "server", "pair0-party1": "server"} | dict.fromkeys(self.gateways, "gateway")
        self.processes = {}

    def run_recorder(self, *arguments):
        subprocess.run(
            [*self.recorder, *arguments, "--cluster", self.cluster.file, "--binary", self.binary], check=True
        )

    def create_node_command(self, action, name):
        command = [sys.executable, REPOSITORY / "bench/faults/promise_node.py", action, self.roles[name]]
        command += ["--config", self.cluster.directory / "nodes" / name / "node.toml"]
        return [*command, "--output-directory", self.outputs, "--binary", self.binary]

    def start_node(self, name):
        self.processes[name] = subprocess.Popen(self.create_node_command("run", name), start_new_session=True)

    def kill_node(self, name):
        if process := self.processes.pop(name, None):
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def is_node_ready(self, name, min_time_s=0):
        samples = read_lines(self.outputs / f"{name}.samples")[-1:]
        return any(sample["is_ready"] and sample["time_s"] > min_time_s for sample in samples)

    def collect_outputs(self, *arguments):
        for name in self.roles:
            subprocess.run([*self.create_node_command("collect", name), *arguments], check=True)

    def wait_for_lines(self, file_name, line_count):
        target_count = len(read_lines(self.record / file_name)) + line_count
        wait_until(lambda: len(read_lines(self.record / file_name)) >= target_count, 60)

    def create_checker(self, **faults):
        return create_checker(
            binary=self.binary,
            record_directory=self.record,
            scan_directory=self.directory / "scans",
            model_directory=self.directory / "models",
            node_output_directory=self.outputs,
            pair_count=1,
            **faults,
        )


@contextlib.contextmanager
def record_load(binary, start_cluster, directory, database_url=None):
    """Yields the cluster under load, and the second model. With `database_url`, two gateways share it."""
    scans = directory / "scans"
    subprocess.run(
        [sys.executable, REPOSITORY / "tools/generate_scans.py", "--output", scans, "--count=32"], check=True
    )
    flags = ["--thresholds=none,0.5,0.5", "--heat-maps"]
    inputs = prepare_inputs(binary, REPOSITORY / "models/chest_small.onnx", scans, directory / "models", *flags)
    pacs_port = reserve_port()
    (token_file := directory / "token").write_text("ris 0123456789abcdef0123\n")
    settings = [f"dicom.reports.address=127.0.0.1:{pacs_port}", "dicom.reports.ae_title=PACS"]
    settings += [f"http.token_file={token_file}", *([f"database_url={database_url}"] if database_url else [])]
    settings += ['http.administrators=["ris"]']
    gateway_count = 2 if database_url else 1
    with (
        start_cluster(
            gateways=gateway_count, dealers=2, gateway_set=settings, server_set=["memory_limit_mib=3072"]
        ) as cluster,
        contextlib.ExitStack() as cleanup,
    ):
        run = RecordedCluster(binary, directory, cluster, gateway_count)
        run.outputs.mkdir()
        for name in run.roles:
            cluster.kill_node(name)
            cleanup.callback(run.kill_node, name)
            run.start_node(name)
        wait_until(lambda: all(map(run.is_node_ready, run.roles)))
        run.run_recorder("publish", inputs.models[0])
        arguments = [f"--pacs-port={pacs_port}", *(["--shared-spool"] if database_url else [])]
        for gateway in run.gateways.values():
            arguments += ["--gateway", gateway["http_url"], str(gateway["dicom_port"])]
        arguments += ["--token-file", token_file, "--stop-file", stop_file := directory / "stop"]
        arguments += ["--scans", scans, "--rate=6", "--duration-s=120", "--report-wait-s=1"]
        with subprocess.Popen([*run.recorder, "load", *arguments]) as load:
            try:
                run.wait_for_lines("reports.jsonl", 4)
                yield run, inputs.models[1]
                run.wait_for_lines("arrivals.jsonl", 24)
            finally:
                stop_file.touch()
        assert load.returncode == 0
        time.sleep(1)  # The spool truncates its log about once a second.
        run.collect_outputs()
        run.run_recorder("usage")


@pytest.fixture(scope="module")
def clean_checker(twinfer_binary, start_cluster, tmp_path_factory):
    with record_load(twinfer_binary, start_cluster, tmp_path_factory.mktemp("promises")) as (run, second_model):
        run.kill_node("gateway0")
        run.collect_outputs("--label=earlier")
        run.run_recorder("publish", second_model)
        run.kill_node("pair0-party1")
        run.start_node("gateway0")
        time.sleep(MAX_SAMPLE_GAP_S)
        run.start_node("pair0-party1")
    return run.create_checker()


@pytest.fixture(scope="module")
def failover_checker(twinfer_binary, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("failover")
    with (
        start_postgres(has_standby=True) as primary,
        record_load(twinfer_binary, start_cluster, directory, primary.create_database()) as (run, _),
    ):
        run.kill_node("gateway0")
        fault_time_s = time.time()
        time.sleep(RECOVERY_TIMEOUT_S)
        run.start_node("gateway0")
        run.wait_for_lines("reports.jsonl", 8)
        wait_until(lambda: run.is_node_ready("gateway0", fault_time_s))  # A gateway listens only once it has a primary.
        primary.stop_server()
        start_time_s = time.time()
        time.sleep(3)
        end_time_s = time.time()
        primary.standby.promote_server()
    return run.create_checker(gateway_fault_times_s=[fault_time_s], database_outages=[(start_time_s, end_time_s)])


@pytest.mark.needs_free_cores
def test_a_lost_gateway_and_a_promotion_keep_the_promises(failover_checker):
    assert failover_checker.find_violations() == {}
    summary = failover_checker.summarize_run()
    assert summary["database_outages"][0]["refusal_count"] > 0
    assert summary["correction_count"] > 0


@pytest.mark.needs_free_cores
def test_crashes_and_a_rollout_keep_the_promises(clean_checker):
    assert clean_checker.find_violations() == {}
    summary = clean_checker.summarize_run()
    assert len(summary["result_counts"]) == 2
    expected_exchanges = {"submit 200", "submit 202", "submit 0000", "poll 200", "conflict 409"}
    expected_exchanges |= {"truncated 400", "wrong_token 401", "filtered B006", "erase 200", "poll_erased 404"}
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


def set_range_bit(checker, scans):
    scans[SYNCHRONOUS_INDEX].list_results()[0]["body"]["is_out_of_range"] = True


def mark_out_of_range(checker, scan):
    """Changes the scan's reference and its HTTP results consistently. Returns the results' bodies."""
    bodies = [result["body"] for result in scan.list_results()]
    for body in [*bodies, checker.references[bodies[0]["model_version"], scan.index]]:
        for key in (*RESULT_KEYS, *OPTIONAL_RESULT_KEYS):
            body.pop(key, None)
        body["is_out_of_range"] = True
    return bodies


@pytest.mark.needs_free_cores
def test_checker_accepts_out_of_range_results(clean_checker):
    checker = copy.deepcopy(clean_checker)
    for index in (SYNCHRONOUS_INDEX, ASYNCHRONOUS_INDEX):
        mark_out_of_range(checker, checker.record.scans[index])
    assert [*checker.check_exact(), *checker.check_coverage()] == []


def expect_no_logits(checker, scans):
    for reference in checker.references.values():
        reference["is_out_of_range"] = True


def clear_range_bit(checker, scans):
    mark_out_of_range(checker, scans[SYNCHRONOUS_INDEX])[0]["is_out_of_range"] = False


def omit_range_bit(checker, scans):
    del mark_out_of_range(checker, scans[SYNCHRONOUS_INDEX])[0]["is_out_of_range"]


def set_tensor_range_bit(checker, scans):
    scans[TENSOR_INDEX].list_acknowledgements()[0]["body"]["parameters"]["is_out_of_range"] = True


def set_reported_range_bit(checker, scans):
    scans[DICOM_INDEX].reports[0]["body"]["is_out_of_range"] = True


def store_report_without_query(checker, scans):
    scans[DICOM_INDEX].reports[0]["has_image_query"] = False


def store_overlay_without_query(checker, scans):
    scans[DICOM_INDEX].overlays[0]["has_image_query"] = False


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
    scans[STOW_INDEX].exchanges[-1]["body"]["00081199"]["Value"][0]["00091001"]["Value"] = ["/v1/requests/other"]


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


def drop_corrected_report(checker, scans):
    scans[CORRECTED_INDEX].correction.reports.clear()


def report_correction_to_original_patient(checker, scans):
    original_id = get_study_attributes(CORRECTED_INDEX)["PatientID"]
    scans[CORRECTED_INDEX].correction.reports[0]["study"]["PatientID"] = original_id


def supersede_correction(checker, scans):
    scans[CORRECTED_INDEX].correction.list_responses()[-1]["body"]["superseded_by"] = "other"


def omit_predecessor(checker, scans):
    report = scans[CORRECTED_INDEX].correction.reports[0]
    scans[CORRECTED_INDEX].reports = [report | {"body": report["body"] | {"report_uid": "1.2.3"}}]


def ignore_priority(checker, scans):
    scans[ASYNCHRONOUS_INDEX].list_responses()[0]["body"]["priority"] = "backfill"


def ignore_raised_priority(checker, scans):
    scans[RAISED_INDEX].list_acknowledgements()[1]["body"].update(status="pending", priority="backfill")


def change_heat_map(checker, scans):
    scans[SYNCHRONOUS_INDEX].list_results()[0]["body"]["heat_maps_fixed_point"][-1] += 1


def invert_reported_finding(checker, scans):
    scans[DICOM_INDEX].reports[0]["body"]["findings"]["viral"] ^= True


def drop_overlay(checker, scans):
    scans[DICOM_INDEX].overlays.clear()


def change_overlay_copy(checker, scans):
    scans[DICOM_INDEX].overlays.append(scans[DICOM_INDEX].overlays[0] | {"overlay_uid": "1.2.3"})


def swap_overlay_pixels(checker, scans):
    for overlay in scans[DICOM_INDEX].overlays:
        overlay["thumbnail"] = scans[OTHER_DICOM_INDEX].overlays[0]["thumbnail"]


def change_overlay_scores(checker, scans):
    overlay = scans[DICOM_INDEX].overlays[0]
    overlay["comments"] = overlay["comments"].replace(" 0.", " 0.1")


def read_erased_request(checker, scans):
    next(each for each in scans[ASYNCHRONOUS_INDEX].exchanges if each["operation"] == "poll_erased").update(status=200)


def omit_logged_reads(checker, scans):
    logs = checker.nodes.logs
    logs |= {path: text.replace(r"\"read\"", r"\"find\"") for path, text in logs.items()}


def lose_usage_count(checker, scans):
    checker.record.usage = [{"hospital": "hospital0", "request_count": len(scans) - 1}]


def count_refused_flood_scan(checker, scans):
    checker.record.flood = [
        {"hospital": 2, "status": "succeeded", "matches_reference": True},
        {"hospital": 2, "status": "refused"},
    ]
    checker.record.usage.append({"hospital": "hospital2", "request_count": 2})


def ignore_flood_scan(checker, scans):
    checker.record.flood = [{"hospital": 2, "status": "unanswered"}]


@pytest.mark.needs_free_cores
@pytest.mark.parametrize(
    ("plant_violation", "expected_check"),
    [
        (change_logit, "exact"),
        (swap_report_scores, "exact"),
        (set_range_bit, "exact"),
        (clear_range_bit, "exact"),
        (omit_range_bit, "exact"),
        (set_tensor_range_bit, "exact"),
        (set_reported_range_bit, "exact"),
        (store_report_without_query, "queried_first"),
        (store_overlay_without_query, "queried_first"),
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
        (expect_no_logits, "coverage"),
        (drop_corrected_report, "answered"),
        (report_correction_to_original_patient, "report_study"),
        (supersede_correction, "corrections"),
        (omit_predecessor, "corrections"),
        (ignore_priority, "priorities"),
        (ignore_raised_priority, "priorities"),
        (change_heat_map, "exact"),
        (invert_reported_finding, "exact"),
        (drop_overlay, "overlays"),
        (change_overlay_copy, "overlays"),
        (swap_overlay_pixels, "overlays"),
        (change_overlay_scores, "overlays"),
        (read_erased_request, "erasure"),
        (omit_logged_reads, "access_log"),
        (lose_usage_count, "usage"),
        (count_refused_flood_scan, "usage"),
        (ignore_flood_scan, "flood"),
    ],
)
def test_checker_finds_a_planted_violation(clean_checker, plant_violation, expected_check):
    checker = copy.deepcopy(clean_checker)
    plant_violation(checker, checker.record.scans)
    assert expected_check in checker.find_violations()


def report_late_after_takeover(failover, scans):
    failover.gateway_fault_times_s = [
        fault_time_s := scans[DICOM_INDEX].list_acknowledgements()[0]["end_time_s"] + 0.01
    ]
    for report in scans[DICOM_INDEX].reports:
        report["end_time_s"] = fault_time_s + RECOVERY_TIMEOUT_S + 0.1


def delay_report_until_its_correction(failover, scans):
    scan = scans[CORRECTED_INDEX]
    scans[:] = [scan, scan.correction]
    failover.gateway_fault_times_s = [fault_time_s := scan.list_acknowledgements()[0]["end_time_s"] + 0.01]
    scan.reports.clear()
    scan.correction.arrival_time_s = fault_time_s + RECOVERY_TIMEOUT_S + 0.1


def confirm_during_outage(failover, scans):
    start_s = failover.database_outages[0][0]
    scans[DICOM_INDEX].list_acknowledgements()[0].update(start_time_s=start_s + 0.1, end_time_s=start_s + 0.2)


def report_during_outage(failover, scans):
    scans[DICOM_INDEX].reports[0]["end_time_s"] = failover.database_outages[0][1] - 0.1


def show_status_during_outage(failover, scans):
    exchange = next(each for each in scans[DICOM_INDEX].exchanges if each["operation"] == "status")
    exchange.update(body={"shown_request_count": 1}, end_time_s=failover.database_outages[0][1] - 0.1)


def hang_during_outage(failover, scans):
    failover.list_submissions(failover.database_outages[0])[0]["status"] = None


def miss_promotion_on_one_gateway(failover, scans):
    for exchange in (each for scan in scans for each in scan.list_acknowledgements()):
        if exchange["gateway_index"] == 1 and exchange["end_time_s"] >= failover.database_outages[0][1] - 1:
            exchange["end_time_s"] += RECOVERY_TIMEOUT_S + 2


@pytest.mark.needs_free_cores
@pytest.mark.parametrize(
    ("plant_violation", "expected_check"),
    [
        (report_late_after_takeover, "takeover"),
        (delay_report_until_its_correction, "takeover"),
        (confirm_during_outage, "replicated_first"),
        (report_during_outage, "replicated_first"),
        (show_status_during_outage, "replicated_first"),
        (hang_during_outage, "prompt_refusal"),
        (miss_promotion_on_one_gateway, "database_recovery"),
    ],
)
def test_checker_finds_a_planted_failover_violation(failover_checker, plant_violation, expected_check):
    checker = copy.deepcopy(failover_checker)
    plant_violation(checker.failover, checker.record.scans)
    assert expected_check in checker.find_violations()
