"""What the compiler cannot give. The expected failures are known issues."""

import json

import numpy as np
import pytest
from compiler_fixtures import GraphBuilder, compute_float_logits
from test_accuracy import write_images
from test_output_kinds import MODEL_DIRECTORY, save_stored_graph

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
def test_stored_model_with_a_lost_clip_is_withheld(run_twinfer, unseen_scans, tmp_path):
    """Release 0.3.0 has compiled this graph to the program of the graph without its Clip."""
    save_stored_graph("lost_clip", path := tmp_path / "model.onnx")
    result = run_twinfer("reference", MODEL_DIRECTORY / "lost_clip.twm", unseen_scans[0], "--json", check=False)
    if result.returncode == 0:
        error = abs(json.loads(result.stdout)["logits"] - compute_float_logits(path, unseen_scans[:1])).max()
        check_promise(error <= 1, f"the largest error is {error}")


@KNOWN_ISSUE
def test_stored_mask_with_small_logits_behind_a_tanh_is_kept(run_twinfer, unseen_scans):
    """A Tanh is a Sigmoid between two affine maps, whose factors are secret weights."""
    result = run_twinfer("reference", MODEL_DIRECTORY / "small_tanh_logits.twm", unseen_scans[0], check=False)
    check_promise("must compile model test again" not in result.stdout + result.stderr, "the right mask is withheld")
    assert result.returncode == 0
