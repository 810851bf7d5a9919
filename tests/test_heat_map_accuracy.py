"""The sign, the position and the precision of compiled heat maps, against ONNX Runtime."""

import itertools

import numpy as np
import pytest
from compiler_fixtures import SIZE, GraphBuilder, create_session
from harness.json_lines import parse_json_lines
from PIL import Image
from test_accuracy import write_images

pytest_plugins = ["compiler_fixtures"]

MAP_TOLERANCE = 0.15


@pytest.fixture
def compute_results(compile_model, run_twinfer, unseen_scans, tmp_path):
    def run_reference(builder, *outputs):
        compile_model(builder.save_model(tmp_path / "model.onnx", *outputs), "--heat-maps", activation=None)
        return parse_json_lines(run_twinfer("reference", tmp_path / "model.twm", *unseen_scans, "--json").stdout)

    return run_reference


@pytest.fixture
def compute_expected_maps(unseen_scans, tmp_path):
    """Returns [scans, maps, rows, columns]."""

    def run_onnx_runtime(builder, *maps):
        session = create_session(builder.save_model(tmp_path / "maps.onnx", *maps))
        batches = [np.asarray(Image.open(path), np.float32)[None, None] / 255 for path in unseen_scans]
        return np.vstack([np.hstack(session.run(None, {"image": batch})) for batch in batches])

    return run_onnx_runtime


def add_scores(builder, features, channel_count=8):
    return builder.add_node("Sigmoid", builder.add_classifier(features, channel_count))


def stack_maps(results):
    return np.array([list(result["heat_maps"].values()) for result in results])


def split_empty_maps(results, expected):
    """For a model with one map. Returns the results with cells, their expected maps, and those of the empty ones."""
    is_empty = np.array(["empty_heat_maps" in result for result in results])
    assert [result["heat_maps"] == {label: [] for label in result["heat_maps"]} for result in results] == list(is_empty)
    return list(itertools.compress(results, ~is_empty)), expected[~is_empty], expected[is_empty]


def measure_relative_errors(results, expected):
    """Each map's largest error, in its standard deviations."""
    deviations = np.maximum(expected.std(axis=(2, 3)), 0.1 * np.sqrt(np.mean(expected**2, axis=(2, 3))))
    return abs(stack_maps(results) - expected).max(axis=(2, 3)) / np.maximum(deviations, 1e-30)


def test_map_rises_with_its_score(compute_results):
    builder = GraphBuilder()
    signs = np.array([1, -1, -1])
    scores = builder.add_node("Mul", add_scores(builder, builder.add_stem()), builder.add_constant(signs))
    results = compute_results(builder, builder.add_node("Add", scores, builder.add_constant(signs < 0)))
    expected = signs * [result["logits"] for result in results]
    np.testing.assert_allclose(stack_maps(results).mean(axis=(2, 3)), expected, atol=0.03)


def add_resize(builder, tensor, scale, mode):
    return builder.add_node("Resize", tensor, "", builder.add_constant([1, 1, scale, scale]), mode=mode)


def add_interleaved_columns(builder):
    return builder.add_node("Add", *(builder.add_slice("image", start, SIZE, 3, 2) for start in (1, 0)))


@pytest.mark.parametrize(
    ("add_prefix", "left", "width"),
    [
        (lambda builder: builder.add_slice("image", 8, SIZE, 3), 0.5, 0.5),
        (lambda builder: builder.add_slice("image", 1, 13, 3), 1 / SIZE, 0.75),
        (lambda builder: add_resize(builder, "image", 0.25, "linear"), 0, 1),
        (add_interleaved_columns, 0, 1),
    ],
    ids=["right_half", "crop", "resize", "two_branches"],
)
def test_region_is_centred_on_the_pixels_that_the_cells_read(add_prefix, left, width, compute_results):
    builder = GraphBuilder()
    features = builder.add_node("Relu", builder.add_convolution(add_prefix(builder), 8, 1, 3, 3, pads=[1] * 4))
    region = compute_results(builder, add_scores(builder, features))[0]["heat_map_regions"]["class_0"]
    assert (region["left"], region["width"]) == (left, width)


def test_map_of_separate_image_parts_is_refused(get_refusal, tmp_path):
    builder = GraphBuilder()
    stem = builder.add_stem()
    difference = builder.add_node("Sub", builder.add_slice(stem, 0, 8, 3), builder.add_slice(stem, 8, SIZE, 3))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(difference))
    assert "has no position on the image" in get_refusal(path, "--heat-maps")


def test_interpolated_probabilities_are_computed_on_shares(compute_results, compute_expected_maps):
    builder = GraphBuilder()
    stem = builder.add_stem()
    maps = add_resize(builder, builder.add_node("Sigmoid", builder.add_convolution(stem, 2, 8, 1, 1)), 0.5, "linear")
    results = compute_results(builder, add_scores(builder, stem), maps)
    assert measure_relative_errors(results, compute_expected_maps(builder, maps)).max() <= MAP_TOLERANCE


def test_joined_and_subsampled_probabilities_compile(compute_results, compute_expected_maps):
    builder = GraphBuilder()
    stem = builder.add_stem()
    masks = [builder.add_node("Sigmoid", builder.add_convolution(stem, 1, 8, 1, 1)) for _ in range(2)]
    maps = add_resize(builder, builder.add_node("Concat", *masks, axis=1), 0.5, "nearest")
    results = compute_results(builder, add_scores(builder, stem), maps)
    assert measure_relative_errors(results, compute_expected_maps(builder, maps)).max() <= MAP_TOLERANCE


@pytest.mark.parametrize("operator", ["Sigmoid", "Relu"])
def test_sparse_map_is_precise(operator, compute_results, compute_expected_maps):
    builder = GraphBuilder()
    stem = builder.add_stem()
    hidden = builder.add_node("Relu", builder.add_convolution(stem, 8, 8, 3, 3))
    logits = builder.add_convolution(hidden, 1, 8, 1, 1)
    values = compute_expected_maps(builder, logits)
    logits = builder.add_node("Sub", logits, builder.add_constant(np.quantile(values, 0.99)))
    mask = builder.add_node(operator, builder.add_node("Mul", logits, builder.add_constant(6 / values.std())))
    expected = compute_expected_maps(builder, mask)
    results, expected, empty_maps = split_empty_maps(
        compute_results(builder, add_scores(builder, stem), mask), expected
    )
    assert (empty_maps < 0.1).all()
    assert measure_relative_errors(results, expected)[expected.max(axis=(2, 3)) >= 0.1].max() <= MAP_TOLERANCE


def test_empty_relu_map_is_exactly_zero(compute_results, compute_expected_maps):
    builder = GraphBuilder()
    stem = builder.add_stem()
    logits = builder.add_convolution(stem, 1, 8, 3, 3)
    peaks = compute_expected_maps(builder, logits).max(axis=(1, 2, 3))
    mask = builder.add_node("Relu", builder.add_node("Sub", logits, builder.add_constant(np.median(peaks))))
    results = compute_results(builder, add_scores(builder, stem), mask)
    integers = np.array([result["heat_maps_fixed_point"] for result in results])
    assert (integers.min(), integers[peaks.argmin()].max()) == (0, 0)
    assert "empty_heat_maps" in results[peaks.argmin()]


def save_brightness_map(path, bright_gain):
    """The map's logit is 21 * pixel - 10, and rises by a further `bright_gain` per unit above the pixel value 0.5."""
    builder = GraphBuilder()
    weights, biases = builder.add_constant(np.full((2, 1, 1, 1), 0.7)), builder.add_constant([0, -0.35])
    hidden = builder.add_node("Relu", builder.add_node("Conv", "image", weights, biases))
    gains = builder.add_constant(np.reshape([30, bright_gain / 0.7], (1, 2, 1, 1)))
    logits = builder.add_node("Conv", hidden, gains, builder.add_constant([-10]))
    return builder.save_model(path, add_scores(builder, builder.add_stem()), builder.add_node("Sigmoid", logits))


STEEP_GAIN = 1e6


@pytest.mark.parametrize("bright_gain", [0, STEEP_GAIN])
def test_nearly_empty_sigmoid_map_is_precise_or_has_no_cells(bright_gain, compile_model, run_twinfer, tmp_path):
    """Every calibration image has bright pixels. The scans are black, with two dim pixels."""
    compile_model(save_brightness_map(tmp_path / "model.onnx", bright_gain), "--heat-maps", activation=None)
    images = np.zeros((40, SIZE, SIZE))
    images[:, 4, 4:6] = np.arange(20, 60)[:, None]
    scans = write_images(tmp_path / "scans", images)
    results = parse_json_lines(run_twinfer("reference", tmp_path / "model.twm", *scans, "--json").stdout)
    expected = 1 / (1 + np.exp(10 - 21 * images[:, None] / 255))
    results, expected, empty_maps = split_empty_maps(results, expected)
    assert len(empty_maps) == (len(images) if bright_gain else 0)  # Such steep logits need wider rings.
    assert not results or measure_relative_errors(results, expected).max() <= MAP_TOLERANCE


@pytest.mark.parametrize("bright_gain", [0, STEEP_GAIN])
def test_compiler_reports_imprecise_empty_maps(bright_gain, compile_model, tmp_path):
    path = save_brightness_map(tmp_path / "model.onnx", bright_gain)
    assert ("nearly empty" in compile_model(path, "--heat-maps", activation=None).stdout) == (bright_gain > 0)


def test_barely_active_map_is_precise_or_has_no_cells(compute_results, compute_expected_maps):
    builder = GraphBuilder()
    stem = builder.add_stem()
    logits = builder.add_convolution(stem, 1, 8, 3, 3)
    peak = compute_expected_maps(builder, logits).max(axis=(2, 3)).min()
    mask = builder.add_node("Relu", builder.add_node("Sub", logits, builder.add_constant(peak - 1e-5)))
    results = compute_results(builder, add_scores(builder, stem), mask)
    results, expected, empty_maps = split_empty_maps(results, compute_expected_maps(builder, mask))
    assert measure_relative_errors(results, expected).max() <= MAP_TOLERANCE
    assert 0 < empty_maps.max() < 0.1 * expected.max()


def test_coarsely_quantized_map_is_refused(get_refusal, tmp_path):
    builder = GraphBuilder()
    stem, parameters = builder.add_stem(), [builder.add_constant(0.1), builder.add_constant(0, np.int8)]
    levels = builder.add_node("QuantizeLinear", builder.add_convolution(stem, 3, 8, 1, 1), *parameters)
    outputs = [builder.add_classifier(stem), builder.add_node("DequantizeLinear", levels, *parameters)]
    assert "changes cells of a heat map" in get_refusal(
        builder.save_model(tmp_path / "model.onnx", *outputs), "--heat-maps"
    )


def test_flattened_zones_are_scores(assert_scores, tmp_path):
    builder = GraphBuilder()
    zones = builder.add_node("Flatten", builder.add_convolution(builder.add_stem(), 2, 8, 5, 8, strides=[5, 8]))
    assert_scores(builder.save_model(tmp_path / "model.onnx", builder.add_node("Sigmoid", zones)), activation=None)


def add_separate_layer(builder, tensor):
    return builder.add_node("Relu", builder.add_convolution(tensor, 4, 8, 4, 4, strides=[4, 4]))


def test_each_of_many_maps_is_precise(compute_results, compute_expected_maps):
    builder = GraphBuilder()
    stem = builder.add_stem()
    maps = [builder.add_convolution(add_separate_layer(builder, stem), 1, 4, 1, 1) for _ in range(40)]
    results = compute_results(builder, add_scores(builder, stem), *maps)
    assert measure_relative_errors(results, compute_expected_maps(builder, *maps)).max() <= MAP_TOLERANCE


@pytest.mark.parametrize("is_joined", [False, True])
def test_each_of_many_heads_is_precise(is_joined, assert_scores, tmp_path):
    builder = GraphBuilder()
    stem = builder.add_stem()
    heads = [add_scores(builder, add_separate_layer(builder, stem), 4) for _ in range(60)]
    outputs = [builder.add_node("Concat", *heads, axis=1)] if is_joined else heads
    assert_scores(builder.save_model(tmp_path / "model.onnx", *outputs), activation=None)
