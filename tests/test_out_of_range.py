"""A scan whose activations leave their range succeeds without scores in every interface, and no operator can tell."""

import csv
import json
import re
import shutil
import subprocess
import sys
from collections import Counter

import numpy as np
import pytest
import tritonclient.http as triton
from compiler_fixtures import compute_float_logits, generate_scans
from conftest import REPOSITORY, fetch_text, parse_json_lines, wait_until
from harness.dicom_files import create_image_dataset, encode_dataset
from harness.dicom_peers import parse_report
from harness.metrics import parse_samples
from mock_pacs import start_reporting_gateway
from openapi_schema_validator import OAS30Validator
from selenium.webdriver.common.by import By
from test_accuracy import save_matched_filter, write_images
from test_gateway_page import read_texts
from test_pacs_overlays import assert_conformance, wait_for_instances

PATTERN = 255 * np.random.default_rng(0).integers(2, size=(96, 96))
IMAGES = {False: PATTERN.T, True: PATTERN}  # By `is_out_of_range`.
SCORE_KEYS = {"logits_fixed_point", "logits", "scores", "findings"}
ADVICE = "Do not repeat the scan"
GATEWAY_SETTINGS = ["default_model=chest", "canary_fraction=0"]


def assert_result(result, is_out_of_range):
    assert (result["status"], result["is_out_of_range"]) == ("succeeded", is_out_of_range)
    assert SCORE_KEYS & set(result) == (set() if is_out_of_range else SCORE_KEYS)
    assert (ADVICE in result.get("notice", "")) == is_out_of_range


def create_dicom_scan(is_out_of_range):
    study = {"StudyDate": "20260102", "StudyTime": "030405", "StudyID": "1", "WindowCenter": 128, "WindowWidth": 256}
    return create_image_dataset(IMAGES[is_out_of_range].astype(np.uint8), 8, **study)


@pytest.fixture(scope="module")
def scans(tmp_path_factory):
    """Indexed by `is_out_of_range`."""
    return write_images(tmp_path_factory.mktemp("scans") / "scans", IMAGES.values())


@pytest.fixture(scope="module")
def compilation(run_twinfer, tmp_path_factory, scans):
    """The model's path, and the compiler's output."""
    directory = tmp_path_factory.mktemp("model")
    generate_scans(directory / "calibration", 16, len(PATTERN), seed=0)
    flags = ["--name", "chest", "--input-range", "0,1", "--output-activation", "none", "--tolerance", 1e-4]
    flags += ["--labels", "a,b,c", "--thresholds", "0,0,0", "--calibration", directory / "calibration"]
    onnx_path = save_matched_filter(directory / "model.onnx", PATTERN // 255)
    rows = [",".join(map(str, [scan, *compute_float_logits(onnx_path, [scan])[0]])) for scan in scans]
    (directory / "expected.csv").write_text("\n".join(rows))
    flags += ["--expected-scores", directory / "expected.csv", "--output", directory / "model.twm"]
    return directory / "model.twm", run_twinfer("model", "compile", onnx_path, *flags).stdout


@pytest.fixture(scope="module")
def model(compilation):
    return compilation[0]


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, model):
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, GATEWAY_SETTINGS, model=model) as running:
        yield running


@pytest.fixture
def unused_gateway(run_twinfer, start_cluster, model, tmp_path):
    """The shared gateway may still have to report the usage of an earlier test."""
    model_copy = shutil.copy(model, tmp_path)
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, GATEWAY_SETTINGS, model=model_copy) as running:
        yield running


def test_compiler_counts_the_images_without_a_score(compilation):
    _, report = compilation
    assert "without a score: 0 of 12 calibration and 0 of 4 held-out images" in report
    assert "Matches --expected-scores on 1 images" in report
    assert "1 further images of that file are out of range" in report


@pytest.mark.parametrize("dealer_count", [1, 0])
def test_infer_and_reference_agree_and_exit_with_0(run_twinfer, start_cluster, model, scans, tmp_path, dealer_count):
    with start_cluster(dealers=dealer_count, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        infer = [
            "infer",
            *scans,
            "--cluster",
            cluster.file,
            "--model",
            "chest",
            "--overlay-directory",
            tmp_path / "png",
        ]
        for command in (infer, ["reference", model, *scans]):
            process = run_twinfer(*command, "--json")
            (tmp_path / command[0]).write_text(process.stdout)
            for is_out_of_range, result in zip(IMAGES, parse_json_lines(process.stdout), strict=True):
                assert_result(result, is_out_of_range)
            assert [ADVICE in line for line in run_twinfer(*command).stdout.splitlines()] == list(IMAGES)
    assert len(list((tmp_path / "png").iterdir())) == len(scans)
    compare = [sys.executable, REPOSITORY / "tools/compare_results.py", tmp_path / "infer", tmp_path / "reference"]
    subprocess.run(compare, check=True)
    (tmp_path / "infer").write_text((tmp_path / "infer").read_text().replace("true", "false"))
    assert subprocess.run(compare, check=False).returncode == 1


def test_load_verifies_the_bit(run_twinfer, gateway, model, scans, tmp_path):
    flags = ["--cluster", gateway.cluster.file, "--model", "chest", "--scans", scans[0].parent, "--verify", model]
    flags += ["--rate", 20, "--duration-s", 1, "--deadline-s", 120, "--history", tmp_path / "history", "--json"]
    for route in ([], ["--gateway-url", gateway.url]):
        summary = json.loads(run_twinfer("load", *flags, *route).stdout)
        assert (summary["succeeded_count"], summary["mismatch_count"]) == (summary["submitted_count"], 0)
        history = parse_json_lines((tmp_path / "history").read_text())
        assert {line["is_out_of_range"] for line in history} == set(IMAGES)


def test_study_has_a_row_without_scores_and_does_not_repeat_it(run_twinfer, gateway, scans, tmp_path):
    output = tmp_path / "study.csv"
    command = ["study", scans[0].parent, "--model", "chest", "--output", output, "--gateway-url", gateway.url]
    assert "2 succeeded" in run_twinfer(*command).stdout
    assert "2 already in" in run_twinfer(*command).stdout
    with output.open(encoding="utf-8-sig", newline="") as file:
        rows = sorted(csv.DictReader(file), key=lambda row: row["scan"])
    for is_out_of_range, row in zip(IMAGES, rows, strict=True):
        assert (row["status"], row["error"].startswith("is_out_of_range: ")) == ("succeeded", is_out_of_range)
        assert {not value for name, value in row.items() if name.startswith(("score_", "finding_"))} == {
            is_out_of_range
        }


@pytest.mark.parametrize("is_out_of_range", IMAGES)
def test_http_result_follows_its_schema_and_is_replayed(gateway, scans, is_out_of_range):
    document = gateway.send_request("/openapi.json").json
    validator = OAS30Validator({"$ref": "#/components/schemas/Request", "components": document["components"]})
    scan, key = scans[is_out_of_range], f"key {is_out_of_range}"
    result = gateway.wait_for_result(gateway.submit_scan(scan, key=key).json["request_id"])
    assert_result(result, is_out_of_range)
    validator.validate(result)
    assert gateway.submit_scan(scan, key=key).json == result
    assert result in gateway.send_request("/v1/status").json["recent_requests"]


@pytest.mark.parametrize("is_out_of_range", IMAGES)
def test_inference_protocol_has_no_outputs(gateway, is_out_of_range):
    tensor = triton.InferInput("image", [1, 1, *PATTERN.shape], "FP32")
    tensor.set_data_from_numpy(np.float32(IMAGES[is_out_of_range][None, None] / 255))
    with triton.InferenceServerClient(gateway.address) as client:
        response = client.infer("chest", [tensor]).get_response()
    assert response["parameters"]["is_out_of_range"] == is_out_of_range
    assert len(response["outputs"]) == (0 if is_out_of_range else 3)


def test_page_explains_the_missing_scores(browser, gateway, scans):
    browser.get(gateway.url)
    wait_until(lambda: read_texts(browser, "#readiness") == ["Ready"], 60)
    browser.find_element(By.ID, "file-input").send_keys(str(scans[True]))
    assert ADVICE in wait_until(lambda: read_texts(browser, ".upload .findings"), 60)[0]
    assert not read_texts(browser, ".score, .upload .error")
    wait_until(lambda: read_texts(browser, "#requests td:last-child")[:1] == ["Out of range: no score"], 60)


def test_report_and_overlay_have_the_advice_and_a_resend_gets_no_other(gateway, tmp_path):
    scan = create_dicom_scan(True)
    gateway.store_scans([scan])
    overlay, report = wait_for_instances(gateway, scan)
    assert_conformance(report, tmp_path)
    items = parse_report(encode_dataset(report))[1]
    assert (items["scores"], report.SeriesDescription) == ({}, "Model scores: chest")
    assert ADVICE in items["Comment"]
    assert ADVICE in overlay.ImageComments
    assert not re.search(r"\d\.\d{3}|positive|negative", overlay.ImageComments)
    accepted_count = gateway.get_metric('submissions_total{outcome="accepted"}')
    gateway.store_scans([scan])
    assert gateway.get_metric('submissions_total{outcome="accepted"}') == accepted_count


def test_no_counter_log_line_or_usage_count_depends_on_the_bit(run_twinfer, unused_gateway):
    gateway, cluster = unused_gateway, unused_gateway.cluster
    log_path = cluster.get_node_directory("gateway0") / "log"

    def read_observations():
        wait_until(lambda: gateway.get_metric("undelivered_result_count") == 0, 60)
        samples = parse_samples(fetch_text(cluster.get_page_url("gateway0")))
        counts = Counter({f"{each.name}{each.labels}": each.value for each in samples if is_outcome_counter(each)})
        messages = (line["message"] for line in parse_json_lines(log_path.read_text()))
        return counts + Counter(re.sub(r"[0-9a-f.]*\d[0-9a-f.]*", "", message) for message in messages)

    def count_used_requests():
        rows = json.loads(run_twinfer("usage", "--cluster", cluster.file, "--json").stdout)["usage"]
        return sum(row["request_count"] for row in rows)

    changes = []
    for is_out_of_range in (False, *IMAGES):  # The first scan's log has the events of a first use.
        earlier, used_count = read_observations(), count_used_requests()
        gateway.store_scans([scan := create_dicom_scan(is_out_of_range)])
        wait_for_instances(gateway, scan)
        wait_until(lambda expected=used_count + 1: count_used_requests() == expected, 60)
        changes.append(read_observations() - earlier)
    assert len(changes[1]) >= 3
    assert changes[1] == changes[2]


def is_outcome_counter(sample):
    """Other counters depend on the time, or on this test's own queries."""
    return sample.name.endswith("_total") and re.search("ended|submission|report|overlay|instance|fail", sample.name)
