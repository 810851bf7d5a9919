"""The compiler's accuracy on scans unlike its calibration images, and what it reports about it."""

import json
import os
import re
import subprocess

import numpy as np
import pytest
from compiler_fixtures import (
    SIZE,
    TOLERANCE,
    GraphBuilder,
    compute_float_logits,
    compute_softmax,
    create_session,
    generate_scans,
)
from PIL import Image, ImageDraw

pytest_plugins = ["compiler_fixtures"]

MEANS, DEVIATIONS = np.array([0.485, 0.456, 0.406]), np.array([0.229, 0.224, 0.225])
NORMALIZATION = ["--mean", ",".join(map(str, MEANS)), "--deviation", ",".join(map(str, DEVIATIONS))]
ACTIVATIONS = {"none": lambda logits: logits, "sigmoid": lambda logits: 1 / (1 + np.exp(-logits))}
ACTIVATIONS["softmax"] = compute_softmax


def write_images(directory, arrays):
    directory.mkdir()
    for index, levels in enumerate(arrays):
        Image.fromarray(np.asarray(levels).clip(0, 255).astype(np.uint8)).save(directory / f"{index:03}.png")
    return sorted(directory.iterdir())


def create_smooth_levels(count, seed):
    """Gradients without any edge, in the middle of the gray scale."""
    rows, columns = np.mgrid[-1 : 1 : SIZE * 1j, -1 : 1 : SIZE * 1j]
    return [128 + 20 * (a * rows + b * columns + c) for a, b, c in np.random.default_rng(seed).normal(size=(count, 3))]


def draw_wires(levels, generator):
    image = Image.fromarray(levels.clip(0, 255).astype(np.uint8))
    ImageDraw.Draw(image).line(generator.integers(SIZE, size=8).tolist(), 255)
    return np.asarray(image)


def save_edge_detector(path, seed, channel_count=1):
    """Its filters sum to zero, so smooth images hardly activate them, as with many pretrained channels."""
    builder = GraphBuilder(channel_count, seed)
    filters = builder.generator.normal(0, 1, (8, channel_count, 3, 3))
    filters -= filters.mean((2, 3), keepdims=True)
    edges = builder.add_node("Relu", builder.add_node("Conv", "image", builder.add_constant(filters)))
    features = builder.add_node("Relu", builder.add_convolution(edges, 8, 8, 3, 3, pads=[1] * 4))
    return builder.save_model(path, builder.add_classifier(features))


@pytest.fixture
def compute_results(run_twinfer, tmp_path):
    def run_reference(scans):
        output = run_twinfer("reference", tmp_path / "model.twm", *scans, "--json").stdout
        return [json.loads(line) for line in output.splitlines()]

    return run_reference


@pytest.fixture
def inspect_model(run_twinfer, tmp_path):
    return lambda: json.loads(run_twinfer("model", "inspect", tmp_path / "model.twm", "--json").stdout)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("activation", ACTIVATIONS)
def test_drawn_wires_stay_within_the_tolerance(activation, seed, compile_model, compute_logits, tmp_path):
    path = save_edge_detector(tmp_path / "model.onnx", seed)
    calibration = write_images(tmp_path / "calibration", create_smooth_levels(64, 0))
    compile_model(path, "--output-activation", activation, calibration=calibration[0].parent)
    generator = np.random.default_rng(seed)
    scans = write_images(tmp_path / "wires", [draw_wires(levels, generator) for levels in create_smooth_levels(32, 1)])
    expected = ACTIVATIONS[activation](compute_float_logits(path, scans))
    assert abs(compute_logits(scans, "scores") - expected).max() <= TOLERANCE


@pytest.mark.parametrize("seed", range(5))
def test_finding_that_calibration_lacks_is_accurate(seed, compile_model, compute_logits, unseen_scans, tmp_path):
    """Every calibration score is near 0, where a sigmoid hides the logit's error."""
    builder = GraphBuilder(seed=seed)
    logits = builder.add_node("Add", builder.add_classifier(builder.add_stem()), builder.add_constant([-14] * 3))
    path = builder.save_model(tmp_path / "model.onnx", logits)
    compile_model(path, "--output-activation", "sigmoid")
    assert abs(compute_logits(unseen_scans) - compute_float_logits(path, unseen_scans)).max() <= 4 * TOLERANCE


@pytest.mark.parametrize("seed", range(5))
def test_each_of_several_heads_meets_the_tolerance(seed, compile_model, compute_logits, unseen_scans, tmp_path):
    builder = GraphBuilder(seed=seed)
    stem = builder.add_stem()
    branches = [builder.add_node("Relu", builder.add_convolution(stem, 8, 8, 3, 3)) for _ in range(3)]
    *heads, age = map(builder.add_classifier, branches)
    path = builder.save_model(tmp_path / "model.onnx", *heads, builder.add_node("Mul", age, builder.add_constant(50)))
    compile_model(path, "--output-activation", "softmax,sigmoid,none")
    parts = zip(("softmax", "sigmoid", "none"), np.hsplit(compute_float_logits(path, unseen_scans), 3), strict=True)
    expected = np.hstack([ACTIVATIONS[activation](logits) for activation, logits in parts])
    assert abs(compute_logits(unseen_scans, "scores") - expected).max() <= TOLERANCE


def save_matched_filter(path, pattern, upper_limit=None):
    """Responds to one pseudorandom pattern many times more strongly than to any other image."""
    builder = GraphBuilder(input_shape=[1, 1, *pattern.shape])
    weights = (pattern - pattern.mean()) / pattern.size
    response = builder.add_node("Conv", "image", builder.add_constant(weights[None, None]))
    limits = [builder.add_constant(limit) for limit in (0, upper_limit) if limit is not None]
    return builder.save_model(path, builder.add_classifier(builder.add_node("Clip", response, *limits), 1))


@pytest.mark.parametrize("upper_limit", [None, 0.001])
def test_reference_reports_clamping_per_scan(upper_limit, compile_model, compute_results, run_twinfer, tmp_path):
    pattern = np.random.default_rng(0).integers(2, size=(96, 96))
    path = save_matched_filter(tmp_path / "model.onnx", pattern, upper_limit)
    compile_model(path, "--output-activation", "none", "--tolerance", 1e-4)
    scans = write_images(tmp_path / "scans", [255 * pattern, 255 * pattern.T])
    expected_counts = [0, 0] if upper_limit else [1, 0]  # The model's own Clip is no error.
    assert [result["clamped_activation_count"] for result in compute_results(scans)] == expected_counts
    lines = run_twinfer("reference", tmp_path / "model.twm", *scans).stdout.splitlines()
    assert [line.count("activations clamped") for line in lines] == expected_counts


@pytest.mark.parametrize("tolerance", [pytest.param(1e-4, id="clamping"), pytest.param(TOLERANCE, id="rounding")])
def test_unusual_scan_is_accurate_or_gets_no_score(tolerance, compile_model, run_twinfer, tmp_path):
    pattern = np.random.default_rng(0).integers(2, size=(96, 96))
    path = save_matched_filter(tmp_path / "model.onnx", pattern)
    compile_model(path, "--output-activation", "none", "--tolerance", tolerance)
    scans = write_images(tmp_path / "scans", [255 * pattern])
    result = json.loads(run_twinfer("reference", tmp_path / "model.twm", *scans, "--json", check=False).stdout)
    assert "logits" not in result or abs(result["logits"] - compute_float_logits(path, scans)).max() <= tolerance


def test_large_directory_keeps_its_extreme_images(compile_model, compute_results, tmp_path):
    pattern = np.random.default_rng(0).integers(2, size=(64, 64))
    path = save_matched_filter(tmp_path / "model.onnx", pattern)
    scans = write_images(tmp_path / "scans", [np.full_like(pattern, index % 256) for index in range(600)])
    (added_scan,) = write_images(tmp_path / "unusual", [255 * pattern])
    added_scan = added_scan.rename(scans[0].with_name("unusual.png"))
    compile_model(path, "--output-activation", "none", "--tolerance", 1e-3, calibration=scans[0].parent)
    assert compute_results([added_scan])[0]["clamped_activation_count"] == 0


@pytest.mark.parametrize(("side", "is_refused"), [(20, False), (256, True)])
def test_held_out_miss_widens_the_ranges_or_is_refused(side, is_refused, compile_model, compute_logits, tmp_path):
    pattern = np.random.default_rng(0).integers(2, size=(side, side))
    path = save_matched_filter(tmp_path / "model.onnx", pattern)
    scans = write_images(
        tmp_path / "scans", [*(np.full_like(pattern, 30 * index) for index in range(7)), 255 * pattern]
    )
    result = compile_model(path, "--output-activation", "none", calibration=scans[0].parent, check=False)
    assert result.returncode == is_refused, result.stderr
    if is_refused:
        assert re.search("held-out images .* above the tolerance", result.stderr)
        assert not (tmp_path / "model.twm").exists()
    else:
        assert abs(compute_logits(scans[-1:]) - compute_float_logits(path, scans[-1:])).max() <= TOLERANCE


@pytest.mark.parametrize(("distinct_count", "repeat_count"), [(8, 1), (99, 1), (10, 12), (100, 1)])
def test_accuracy_is_claimed_only_from_enough_distinct_images(distinct_count, repeat_count, compile_model, tmp_path):
    path = save_edge_detector(tmp_path / "model.onnx", 0)
    scans = write_images(tmp_path / "scans", create_smooth_levels(distinct_count, 0) * repeat_count)
    report = compile_model(path, "--output-activation", "softmax", calibration=scans[0].parent).stdout
    if distinct_count < 100:
        assert f"{distinct_count} distinct images are too few" in report
        assert "score error" not in report
        assert "miss rate" not in report
    else:
        assert re.search(r"score error 0\.00\d+ on 25 held-out images", report)
        assert 0 < float(re.search(r"predicted miss rate (\S+):", report)[1]) <= 1e-5


@pytest.mark.parametrize(
    ("flags", "has_colour_images", "channel_count"), [([], False, 1), (["--colour"], False, 3), ([], True, 3)]
)
def test_channels_are_merged_for_gray_images(
    flags, has_colour_images, channel_count, compile_model, compute_logits, inspect_model, tmp_path
):
    builder = GraphBuilder(3)
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_stem()))
    levels = np.random.default_rng(0).integers(256, size=(40, SIZE, SIZE, 3))
    gray_levels = levels[..., :1].repeat(3, 3)
    calibration = write_images(tmp_path / "calibration", (levels if has_colour_images else gray_levels)[:32])
    compile_model(path, "--output-activation", "none", *NORMALIZATION, *flags, calibration=calibration[0].parent)
    description = inspect_model()
    assert description["input_shape"] == [1, 3, SIZE, SIZE]
    assert description["manifest"]["preprocessing"]["channel_count"] == channel_count
    unseen_levels = (levels if channel_count == 3 else gray_levels)[32:]
    tensors = ((unseen_levels / 255 - MEANS) / DEVIATIONS).transpose(0, 3, 1, 2).astype(np.float32)
    expected = np.vstack([create_session(path).run(None, {"image": tensor[None]})[0] for tensor in tensors])
    assert abs(compute_logits(write_images(tmp_path / "scans", unseen_levels)) - expected).max() <= TOLERANCE


def test_weight_residuals_reach_a_tolerance_beyond_one_ring(
    compile_model, compute_logits, inspect_model, unseen_scans, run_twinfer, start_cluster, tmp_path
):
    builder = GraphBuilder()
    hidden = builder.add_node("Relu", builder.add_convolution(builder.add_stem(), 8, 8, SIZE, SIZE))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(hidden))
    gate_counts = []
    for tolerance in (TOLERANCE, 5e-5):
        compile_model(path, "--output-activation", "none", "--tolerance", tolerance)
        assert abs(compute_logits(unseen_scans) - compute_float_logits(path, unseen_scans)).max() <= tolerance
        gate_counts.append(sum(layer["operation"] == "requantize" for layer in inspect_model()["layers"]))
    assert gate_counts[0] == 2 < gate_counts[1]
    expected = compute_logits(unseen_scans[:1], "logits_fixed_point")[0].tolist()
    for dealer_count in (0, 1):
        with start_cluster(round_trip_ms=0, bandwidth_mbit_s=0, dealers=dealer_count) as cluster:
            run_twinfer("model", "publish", tmp_path / "model.twm", "--cluster", cluster.file, "--activate")
            result = run_twinfer("infer", unseen_scans[0], "--cluster", cluster.file, "--model", "test", "--json")
            assert json.loads(result.stdout)["logits_fixed_point"] == expected


def test_model_does_not_depend_on_the_core_count(twinfer_binary, tmp_path):
    path = save_edge_detector(tmp_path / "model.onnx", 0, 3)
    generate_scans(tmp_path / "scans", 16, SIZE, seed=0)
    flags = ["--name", "test", "--input-range", "0,1", "--output-activation", "sigmoid", "--labels", "a,b,c"]
    models = set()
    for core_count in (1, 4):
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:core_count]))
        command = ["taskset", "-c", cores, twinfer_binary, "model", "compile", path, *flags]
        subprocess.run([*command, "--calibration", tmp_path / "scans", "--output", tmp_path / "model.twm"], check=True)
        models.add((tmp_path / "model.twm").read_bytes())
    assert len(models) == 1
