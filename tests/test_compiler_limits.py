"""What the compiler cannot give. The expected failures are known issues."""

import json

import numpy as np
import pytest
from compiler_fixtures import SIZE, GraphBuilder, compute_float_logits
from test_accuracy import write_images
from test_output_kinds import MODEL_DIRECTORY, WHOLE_INPUT

pytest_plugins = ["compiler_fixtures"]


class KnownIssueError(Exception):
    """The issue that a test shows, unlike any other failure of that test."""


KNOWN_ISSUE = pytest.mark.xfail(strict=True, raises=KnownIssueError)


def check_promise(is_kept, message):
    if not is_kept:
        raise KnownIssueError(message)


def test_compiler_names_a_need_for_dealers(compile_model, run_twinfer, tmp_path):
    builder = GraphBuilder()
    features = builder.add_node("Tanh", builder.add_stem())
    total = builder.add_node("Sum", *(builder.add_convolution(features, 8, 8, 1, 1) for _ in range(100)))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_node("Tanh", total)))
    outcomes = []
    for tolerance in (2e-2, 4e-4):
        report = compile_model(path, "--tolerance", tolerance, activation="none").stdout
        is_planned = run_twinfer("model", "inspect", tmp_path / "model.twm", check=False).returncode == 0
        outcomes.append(("Only a cluster with dealers" in report, is_planned))
    assert outcomes == [(False, True), (True, False)]


@KNOWN_ISSUE
def test_scan_with_correlated_rounding_errors_is_accurate(compile_model, run_twinfer, tmp_path):
    """A pattern of two gray levels has two rounding errors, which its matched filter adds up instead of averaging."""
    pattern, tolerance = np.random.default_rng(0).choice([-1, 1], (128, 128)), 1e-4
    builder = GraphBuilder(input_shape=[1, 1, *pattern.shape])
    features = builder.add_node("Relu", builder.add_node("Conv", "image", builder.add_constant([[[[0.7]]]])))
    response = builder.add_node("Conv", features, builder.add_constant(pattern[None, None] / pattern.size))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_node("Flatten", response))
    compile_model(path, "--tolerance", tolerance, activation="none")
    scans = write_images(tmp_path / "scans", [128 + contrast * pattern for contrast in range(20, 28)])
    lines = run_twinfer("reference", tmp_path / "model.twm", *scans, "--json").stdout.splitlines()
    error = abs([json.loads(line)["logits"] for line in lines] - compute_float_logits(path, scans)).max()
    check_promise(error <= tolerance, f"the largest error is {error}")


@KNOWN_ISSUE
def test_stored_mask_in_the_wrong_position_is_withheld(run_twinfer, unseen_scans):
    """The graph crops four rows, and release 0.3.0 has given its mask the whole input."""
    result = json.loads(run_twinfer("reference", MODEL_DIRECTORY / "cropped.twm", unseen_scans[0], "--json").stdout)
    check_promise(WHOLE_INPUT not in result.get("mask_regions", {}).values(), "the mask covers the cropped rows")


@KNOWN_ISSUE
def test_heat_map_that_reveals_the_first_weights_is_refused(compile_model, tmp_path):
    builder = GraphBuilder()
    features = builder.add_convolution("image", 8, 1, SIZE // 4, SIZE // 4)
    path = builder.save_model(
        tmp_path / "model.onnx", builder.add_classifier(builder.add_node("Relu", features)), features
    )
    check_promise(compile_model(path, "--heat-maps", check=False).returncode == 1, "the map is linear in the weights")
