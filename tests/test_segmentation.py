"""Upsampling, transposed convolutions and masks."""

import itertools
import json

import numpy as np
import pytest
from compiler_fixtures import SIZE, TOLERANCE, GraphBuilder, compute_float_logits, create_session, generate_scans
from PIL import Image

pytest_plugins = ["compiler_fixtures"]

COORDINATE_MODES = ["half_pixel", "pytorch_half_pixel", "align_corners", "asymmetric"]
ROUNDING_MODES = ["floor", "ceil", "round_prefer_floor", "round_prefer_ceil"]


def assert_float_map(builder, output, evaluate_onnx, tmp_path, **options):
    path = builder.save_model(tmp_path / "model.onnx", output, **options)
    batch = builder.generator.normal(size=builder.input_shape).astype(np.float32)
    actual = evaluate_onnx(path, batch.transpose(0, 2, 3, 1))
    if isinstance(actual, str):
        return actual
    expected = create_session(path).run(None, {"image": batch})[0].reshape(1, -1)
    np.testing.assert_allclose(actual, [expected] * 2, atol=1e-3)
    return ""


@pytest.mark.parametrize("coordinates", COORDINATE_MODES)
def test_resize_matches_onnx_runtime(coordinates, evaluate_onnx, tmp_path):
    modes = [{"mode": "linear"}, *({"mode": "nearest", "nearest_mode": mode} for mode in ROUNDING_MODES)]
    targets = [("sizes", [12, 15]), ("sizes", [65, 3]), ("sizes", [1, 7]), ("scales", [2, 4]), ("scales", [1.5, 2.7])]
    for attributes, (kind, values) in itertools.product(modes, targets):
        builder = GraphBuilder(input_shape=[1, 1, 6, 5])
        operands = (
            ["", builder.add_integers([1, 8, *values])] if kind == "sizes" else [builder.add_constant([1, 1, *values])]
        )
        output = builder.add_node(
            "Resize", builder.add_stem(), "", *operands, coordinate_transformation_mode=coordinates, **attributes
        )
        refusal = assert_float_map(builder, output, evaluate_onnx, tmp_path)
        is_integer_factor = values in ([12, 15], [2, 4])
        assert not refusal or ("runtimes disagree" in refusal and not is_integer_factor), refusal


@pytest.mark.parametrize("seed", range(12))
def test_transposed_convolution_matches_onnx_runtime(seed, evaluate_onnx, tmp_path):
    builder = GraphBuilder(seed=seed, input_shape=[1, 1, 5, 4])
    kernel, strides, dilations = builder.generator.integers(1, [[5], [4], [3]], (3, 2)).tolist()
    group_count = (1, 2, 8)[seed % 3]
    output = builder.add_node(
        "ConvTranspose",
        builder.add_stem(),
        builder.add_weights(8, 3, *kernel),
        builder.add_constant(builder.generator.normal(size=3 * group_count)),
        strides=strides,
        dilations=dilations,
        group=group_count,
        pads=builder.generator.integers(0, 2, 4).tolist(),
        output_padding=builder.generator.integers(0, strides).tolist(),
    )
    assert not assert_float_map(builder, output, evaluate_onnx, tmp_path)


def add_unet(builder, channel_count, **resize_attributes):
    """Returns the logits of the masks, and the features at the bottom."""
    skip = builder.add_stem()
    bottom = builder.add_node("Relu", builder.add_convolution(skip, 8, 8, 4, 4, strides=[4, 4]))
    middle = builder.add_node(
        "Relu", builder.add_node("ConvTranspose", bottom, builder.add_weights(8, 8, 2, 2), strides=[2, 2])
    )
    top = builder.add_node("Resize", middle, "", builder.add_constant([1, 1, 2, 2]), **resize_attributes)
    joined = builder.add_node("Concat", top, skip, axis=1)
    return builder.add_convolution(joined, channel_count, 16, 3, 3, pads=[1] * 4), bottom


@pytest.fixture
def assert_masks(run_twinfer, unseen_scans, tmp_path):
    """Compares the masks with `convert_output` of ONNX Runtime's last output, and returns the last scan's result."""

    def compare_masks(path, labels, convert_output=np.asarray, scans=unseen_scans):
        session = create_session(path)
        lines = run_twinfer("reference", tmp_path / "model.twm", *scans, "--json").stdout.splitlines()
        for scan, result in zip(scans, map(json.loads, lines), strict=True):
            pixels = np.asarray(Image.open(scan), np.float32)[None, None] / 255
            assert list(result["masks"]) == labels
            expected = convert_output(session.run(None, {"image": pixels})[-1][0])
            np.testing.assert_allclose(list(result["masks"].values()), expected, rtol=0, atol=TOLERANCE)
        return result

    return compare_masks


@pytest.mark.parametrize(
    "attributes",
    [{"mode": "nearest"}, {"mode": "linear"}, {"mode": "linear", "coordinate_transformation_mode": "align_corners"}],
)
def test_mask_without_scores_takes_the_declared_activation(attributes, compile_model, assert_masks, tmp_path):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "model.onnx", add_unet(builder, 2, **attributes)[0])
    compile_model(path, "--labels", "lung,heart", activation="sigmoid")
    assert_masks(path, ["lung", "heart"], lambda logits: 1 / (1 + np.exp(-logits)))


def test_expected_scores_of_a_model_without_scores_are_its_masks_means(
    compile_model, get_refusal, unseen_scans, tmp_path
):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "model.onnx", builder.add_node("Sigmoid", add_unet(builder, 2)[0]))
    means = compute_float_logits(path, unseen_scans).reshape(len(unseen_scans), 2, -1).mean(axis=2)
    rows = [f"{scan},{heart:.6f},{lung:.6f}" for scan, (lung, heart) in zip(unseen_scans, means, strict=True)]
    (tmp_path / "means.csv").write_text("\n".join(["image,heart,lung", *rows]))
    flags = ["--labels", "lung,heart", "--expected-scores", tmp_path / "means.csv"]
    assert "--input-range=0,1" in get_refusal(path, *flags, "--input-range", "0,255", activation=None)
    assert "Matches --expected-scores on 16 images" in compile_model(path, *flags, activation=None).stdout


def test_softmax_mask_beside_scores_has_a_background(compile_model, get_refusal, assert_masks, tmp_path):
    builder = GraphBuilder()
    logits, bottom = add_unet(builder, 3, mode="linear")
    mask = builder.add_node("Softmax", logits, axis=1)
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(bottom), mask)
    assert "give --heat-maps to send it to hospitals as a mask" in get_refusal(path)
    compile_model(path, "--heat-maps")
    assert len(assert_masks(path, ["background", f"{mask}_1", f"{mask}_2"])["scores"]) == 3


def test_mask_exceeds_the_size_of_heat_maps(compile_model, assert_masks, tmp_path):
    size = 12 * SIZE
    scans = generate_scans(tmp_path / "scans", 8, size, seed=4)
    builder = GraphBuilder(input_shape=[1, 1, size, size])
    mask = builder.add_node("Sigmoid", builder.add_convolution("image", 1, 1, 3, 3, pads=[1] * 4))
    path = builder.save_model(tmp_path / "model.onnx", mask)
    compile_model(path, activation=None, calibration=scans[0].parent)
    assert_masks(path, [mask], scans=scans[:1])


def test_large_image_without_an_activation_is_a_heat_map(compile_model, run_twinfer, tmp_path):
    size = 12 * SIZE
    scans = generate_scans(tmp_path / "scans", 8, size, seed=4)
    builder = GraphBuilder(input_shape=[1, 1, size, size])
    features = builder.add_node("Relu", builder.add_convolution("image", 8, 1, 3, 3, pads=[1] * 4))
    image = builder.add_convolution(features, 1, 8, 3, 3, pads=[1] * 4)
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(features, 8), image)
    compile_model(path, "--heat-maps", activation="none", calibration=scans[0].parent)
    result = json.loads(run_twinfer("reference", tmp_path / "model.twm", scans[0], "--json").stdout)
    pixels = np.asarray(Image.open(scans[0]), np.float32)[None, None] / 255
    expected = create_session(path).run(None, {"image": pixels})[1][0, 0]
    assert "masks" not in result
    np.testing.assert_allclose(result["heat_maps"][image], expected, rtol=0, atol=0.15 * expected.std())


@pytest.mark.parametrize(
    ("flags", "expected"),
    [
        (["--output-activation", "none"], "is a mask, and ends without a Softmax or Sigmoid"),
        (["--output-activation", "softmax"], "whose softmax is always 1"),
        (["--output-activation", "sigmoid", "--labels", "a,b"], "2 labels were given, but the model has 1 masks"),
    ],
)
def test_mask_refusal_names_its_cause(flags, expected, get_refusal, tmp_path):
    builder = GraphBuilder()
    assert expected in get_refusal(builder.save_model(tmp_path / "model.onnx", add_unet(builder, 1)[0]), *flags)


def test_mirrored_mask_is_refused_unless_it_is_mirrored_back(compile_model, get_refusal, assert_masks, tmp_path):
    builder = GraphBuilder()
    mirrored = builder.add_slice(add_unet(builder, 1)[0], -1, -SIZE - 1, 3, -1)
    path = builder.save_model(tmp_path / "model.onnx", mirrored)
    assert "has no position on the image" in get_refusal(path, activation="sigmoid")
    mask = builder.add_node("Sigmoid", builder.add_slice(mirrored, -1, -SIZE - 1, 3, -1))
    compile_model(builder.save_model(path, mask), activation=None)
    assert_masks(path, [mask])
