"""`twinfer model compare`, and what `model compile` shows while it runs."""

import contextlib
import json
import os
import pty
import re
import subprocess

import numpy as np
import pytest
from compiler_fixtures import GraphBuilder, compute_float_logits, compute_softmax

pytest_plugins = ["compiler_fixtures"]


@pytest.fixture
def onnx_path(compile_model, tmp_path):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_stem()))
    compile_model(path, "--labels", "a,b,c")
    return path


@pytest.fixture
def run_compare(run_twinfer, unseen_scans, tmp_path):
    def run_command(path, *flags, check=True):
        return run_twinfer(
            "model", "compare", tmp_path / "model.twm", path, unseen_scans[0].parent, *flags, check=check
        )

    return run_command


def test_errors_are_those_against_onnx_runtime(onnx_path, run_compare, compute_logits, unseen_scans):
    errors = abs(
        compute_logits(unseen_scans, "scores") - compute_softmax(compute_float_logits(onnx_path, unseen_scans))
    )
    scan_errors = errors.max(axis=1)
    tolerance = np.sort(scan_errors)[-3:-1].mean()
    result = json.loads(run_compare(onnx_path, "--json", "--tolerance", tolerance).stdout)
    assert result["scan_count"] == len(unseen_scans)
    assert result["max_error"] == pytest.approx(errors.max(), abs=2e-6)
    assert result["rms_error"] == pytest.approx(np.sqrt(np.mean(scan_errors**2)), abs=2e-6)
    assert result["scans_above_tolerance"] == [
        str(unseen_scans[index]) for index in np.flatnonzero(scan_errors > tolerance)
    ]
    assert result["labels"]["b"] == {"max_error": pytest.approx(errors[:, 1].max(), abs=2e-6)}
    assert f"largest error {result['max_error']:.5f}" in run_compare(onnx_path).stdout


def test_truth_gives_both_aucs(onnx_path, run_compare, compute_logits, unseen_scans, tmp_path):
    truth = np.arange(len(unseen_scans)) % 3 == 0
    rows = [f"{scan.name},0,{int(value)},1" for scan, value in zip(unseen_scans, truth, strict=True)]
    (tmp_path / "truth.csv").write_text("\n".join(["image,a,b,c", *rows]))
    labels = json.loads(run_compare(onnx_path, "--truth", tmp_path / "truth.csv", "--json").stdout)["labels"]
    float_scores = compute_softmax(compute_float_logits(onnx_path, unseen_scans))
    for key, scores in (("float_auc", float_scores), ("compiled_auc", compute_logits(unseen_scans, "scores"))):
        differences = scores[truth, 1, None] - scores[~truth, 1]
        assert labels["b"][key] == pytest.approx((np.sign(differences).mean() + 1) / 2)
        assert key not in labels["a"]
    (tmp_path / "truth.csv").write_text(f"image,a,b,c\n{unseen_scans[0].name},0,0.5,1")
    assert "expected only 0 and 1" in run_compare(onnx_path, "--truth", tmp_path / "truth.csv", check=False).stderr


@pytest.mark.parametrize("header", [[], ["image,a,b,c"]])
def test_truth_with_a_missing_first_image_is_refused(header, onnx_path, run_compare, unseen_scans, tmp_path):
    (tmp_path / "truth.csv").write_text("\n".join([*header, "absent.png,0,1,0", f"{unseen_scans[0].name},1,0,0"]))
    refusal = run_compare(onnx_path, "--truth", tmp_path / "truth.csv", check=False).stderr
    assert f"row {len(header) + 1}: image 'absent.png' is neither" in refusal


def test_truth_with_a_decimal_column_and_a_missing_first_image_is_refused(
    onnx_path, run_compare, unseen_scans, tmp_path
):
    (tmp_path / "truth.csv").write_text(f"image,age,a,b,c\nabsent.png,7,0,1,0\n{unseen_scans[0].name},0.5,1,0,0")
    refusal = run_compare(onnx_path, "--truth", tmp_path / "truth.csv", check=False).stderr
    assert "row 2: image 'absent.png' is neither" in refusal


def test_truth_whose_row_index_names_an_image_is_refused(onnx_path, run_twinfer, unseen_scans, tmp_path):
    (tmp_path / "numbered").mkdir()
    for index in range(2):
        (tmp_path / f"numbered/{index}.png").write_bytes(unseen_scans[index].read_bytes())
    command = ["model", "compare", tmp_path / "model.twm", onnx_path, tmp_path / "numbered"]
    (tmp_path / "truth.csv").write_text("image_id,a,b,c\n1,1,0,0\n0,0,1,0")
    assert "2 scans" in run_twinfer(*command, "--truth", tmp_path / "truth.csv").stdout
    (tmp_path / "truth.csv").write_text(",image_id,a,b,c\n0,1,1,0,0\n1,0,0,1,0")
    refusal = run_twinfer(*command, "--truth", tmp_path / "truth.csv", check=False).stderr
    assert "columns 1 and 2 name different images" in refusal


@pytest.mark.usefixtures("onnx_path")
def test_file_with_other_outputs_is_refused(run_compare, tmp_path):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "other.onnx", builder.add_node("GlobalAveragePool", builder.add_stem()))
    assert "give the file that it was compiled from" in run_compare(path, check=False).stderr


def test_large_model_gets_an_estimate_before_the_progress_bars(
    twinfer_binary, run_twinfer, calibration_directory, tmp_path
):
    builder = GraphBuilder()
    features = builder.add_node("Relu", builder.add_convolution("image", 256, 1, 3, 3, pads=[1] * 4))
    features = builder.add_node("Relu", builder.add_convolution(features, 512, 256, 1, 1))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(features, 512))
    flags = ["--name", "test", "--calibration", calibration_directory, "--output", tmp_path / "model.twm"]
    flags += ["--input-range", "0,1", "--output-activation", "softmax"]
    terminal, stderr = pty.openpty()
    with subprocess.Popen([twinfer_binary, "model", "compile", path, *flags], stderr=stderr) as process:
        os.close(stderr)
        output = b""
        with open(terminal, "rb", buffering=0) as reader, contextlib.suppress(OSError):  # EIO after the last writer.
            while chunk := reader.read(4096):
                output += chunk
    assert process.returncode == 0
    estimate = re.search(
        rb"Estimate without dealers: .* (\d+) MB each way.*Measuring ranges \[#.*Measuring gradients", output, re.DOTALL
    )
    cost = json.loads(run_twinfer("model", "inspect", tmp_path / "model.twm", "--json").stdout)["two_party"]
    assert 1e6 * int(estimate[1]) == pytest.approx(
        cost["online_bytes_per_scan"] + cost["offline_bytes_per_scan"], rel=0.4
    )
