"""An output's activation, kind and position follow from the graph, also for models of earlier releases."""

import json
import shutil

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
from conftest import REPOSITORY, parse_json_lines
from PIL import Image

pytest_plugins = ["compiler_fixtures"]

MODEL_DIRECTORY = REPOSITORY / "tests/data/models_0_3_0"
WHOLE_INPUT = {"top": 0, "left": 0, "height": 1, "width": 1}


def add_coarse_logits(builder, image="image", channel_count=1):
    features = builder.add_node("Relu", builder.add_convolution(image, 8, 1, 3, 3, pads=[1] * 4, strides=[2, 2]))
    return builder.add_convolution(features, channel_count, 8, 1, 1), features


def add_resize(builder, tensor, side_length=SIZE, **attributes):
    sizes = builder.add_integers([1, 1, side_length, side_length])
    return builder.add_node("Resize", tensor, "", "", sizes, **({"mode": "linear"} | attributes))


def save_stored_graph(name, path):
    """Returns the flags with which release 0.3.0 has compiled this graph to NAME.twm in MODEL_DIRECTORY."""
    builder = GraphBuilder()
    image = builder.add_slice("image", 4, 99, 2) if name == "cropped" else "image"
    if name == "gate_beside_scores":
        features = builder.add_node("Relu", builder.add_convolution(image, 8, 1, 3, 3, pads=[1] * 4))
        gate = builder.add_node("Sigmoid", builder.add_convolution(features, 1, 8, 1, 1))
        builder.save_model(path, builder.add_classifier(builder.add_node("Mul", features, gate)), gate)
        return ["--heat-maps", "--output-activation", "sigmoid"]
    logits, features = add_coarse_logits(builder, image, 4 if name == "softmax_sum" else 1)
    if name == "lost_clip":
        values = builder.add_node("Add", builder.add_classifier(features), builder.add_constant(700.0))
        builder.save_model(
            path, builder.add_node("Min", builder.add_node("Softplus", values), builder.add_constant(600.0))
        )
        return ["--output-activation", "none", "--tolerance", "1"]
    if name == "softmax_sum":
        classes = builder.add_slice(builder.add_node("Softmax", logits, axis=1), 1, 4, 1)
        builder.save_model(path, builder.add_node("ReduceSum", classes, builder.add_integers([1])))
        return ["--output-activation", "sigmoid"]
    if name == "tanh_logits":
        logits = builder.add_node("Mul", builder.add_node("Tanh", logits), builder.add_constant(8))
    elif name == "small_tanh_logits":
        logits = builder.add_node("Tanh", logits)
    is_activated_last = name in ("cropped", "tanh_logits", "small_tanh_logits")
    operator = "HardSigmoid" if name == "hard_sigmoid" else "Sigmoid"
    mask = add_resize(builder, logits if is_activated_last else builder.add_node(operator, logits))
    mask = builder.add_node("Sigmoid", mask) if is_activated_last else mask
    if name.endswith("beside_scores"):
        builder.save_model(path, builder.add_classifier(features), mask)
        return ["--heat-maps", "--output-activation", "sigmoid,sigmoid" if name.startswith("second") else "sigmoid"]
    builder.save_model(path, mask)
    return ["--output-activation", "sigmoid"]


@pytest.fixture
def compute_result(run_twinfer, unseen_scans, tmp_path):
    def run_reference(scan=unseen_scans[0], model=tmp_path / "model.twm"):
        return json.loads(run_twinfer("reference", model, scan, "--json").stdout)

    return run_reference


@pytest.mark.parametrize("form", ["resize", "exponential", "hard_sigmoid", "blur"])
def test_probabilities_get_no_second_activation(
    form, compile_model, get_refusal, compute_result, unseen_scans, tmp_path
):
    builder = GraphBuilder()
    logits, _ = add_coarse_logits(builder)
    if form == "exponential":
        exponential = builder.add_node("Exp", builder.add_node("Neg", logits))
        mask = builder.add_node("Reciprocal", builder.add_node("Add", exponential, builder.add_constant(1)))
    else:
        mask = builder.add_node("HardSigmoid" if form == "hard_sigmoid" else "Sigmoid", logits)
    if form == "blur":
        mask = builder.add_node("Conv", mask, builder.add_constant(np.full((1, 1, 3, 3), 1 / 9)), pads=[1] * 4)
    path = builder.save_model(tmp_path / "model.onnx", add_resize(builder, mask))
    assert "ends in its own Softmax or Sigmoid" in get_refusal(path, activation="sigmoid")
    compile_model(path, "--labels", "lung", activation=None)
    result, expected = compute_result(), compute_float_logits(path, unseen_scans[:1])[0]
    np.testing.assert_allclose(np.ravel(result["masks"]["lung"]), expected, rtol=0, atol=TOLERANCE)
    assert result["mask_regions"]["lung"] == WHOLE_INPUT


@pytest.mark.parametrize("has_clip", [False, True])
def test_hard_sigmoid_beside_scores_is_a_mask(has_clip, compile_model, compute_result, unseen_scans, tmp_path):
    builder = GraphBuilder()
    logits, features = add_coarse_logits(builder)
    mask = add_resize(builder, builder.add_node("HardSigmoid", logits))
    mask = builder.add_node("Clip", mask, builder.add_constant(0), builder.add_constant(1)) if has_clip else mask
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(features), mask)
    compile_model(path, "--heat-maps")
    expected = compute_float_logits(path, unseen_scans[:1])[0, 3:]
    np.testing.assert_allclose(np.ravel(compute_result()["masks"][mask]), expected, rtol=0, atol=TOLERANCE)


@pytest.mark.parametrize(
    ("steps", "has_scores"),
    [
        ([("Relu",), ("Min", 1)], False),
        ([("Min", 1), ("Max", 0)], False),
        ([("Max", -3), ("Min", 3), ("Div", 6), ("Add", 0.5)], False),
        ([("Add", 3), ("Relu",), ("Min", 6), ("Div", 6)], True),
        ([("Add", 3), ("Clip", 0, 6), ("Div", 6)], True),
    ],
)
def test_spelled_clip_gets_no_second_activation(
    steps, has_scores, compile_model, compute_result, unseen_scans, tmp_path
):
    builder = GraphBuilder()
    mask, features = add_coarse_logits(builder)
    for operator, *constants in steps:
        mask = builder.add_node(operator, mask, *map(builder.add_constant, constants))
    scores = [builder.add_node("Softmax", builder.add_classifier(features))] * has_scores
    path = builder.save_model(tmp_path / "model.onnx", *scores, add_resize(builder, mask))
    compile_model(path, *["--heat-maps"] * has_scores, activation=None)
    (cells,) = compute_result()["masks"].values()
    expected = compute_float_logits(path, unseen_scans[:1])[0, -SIZE * SIZE :]
    np.testing.assert_allclose(np.ravel(cells), expected, rtol=0, atol=TOLERANCE)


@pytest.mark.parametrize("operators", [("Min", "Max"), ("Max", "Min"), ("Min", "Min"), ("Max", "Max")])
@pytest.mark.parametrize("limits", [(-1, 2), (2, -1), (0, 1), (1, 0), (1, 1)])
def test_consecutive_limits_match_onnx_runtime(operators, limits, evaluate_onnx, tmp_path):
    builder, tensor = GraphBuilder(input_shape=[1, 1, 1, 6]), "image"
    for operator, limit in zip(operators, limits, strict=True):
        tensor = builder.add_node(operator, tensor, builder.add_constant(limit))
    path = builder.save_model(tmp_path / "model.onnx", tensor)
    batch = np.float32([[[[-3, -0.5, 0.5, 1.5, 2, 3]]]])
    (expected,) = create_session(path).run(None, {"image": batch})
    np.testing.assert_allclose(evaluate_onnx(path, batch), [expected.reshape(1, -1)] * 2, rtol=0, atol=1e-6)


def test_image_of_an_ambiguous_kind_is_refused_with_its_remedy(compile_model, get_refusal, compute_result, tmp_path):
    builder = GraphBuilder()
    logits, features = add_coarse_logits(builder)
    levels = builder.add_node(
        "Mul", add_resize(builder, builder.add_node("Sigmoid", logits)), builder.add_constant(255)
    )
    path = builder.save_model(tmp_path / "model.onnx", levels)
    assert "may not be a probability" in get_refusal(path, activation=None)
    builder.save_model(path, builder.add_classifier(features), levels)
    assert "none for this one" in get_refusal(path, "--heat-maps")
    compile_model(path, "--heat-maps", "--output-activation", "softmax,none")
    assert list(compute_result()["heat_maps"]) == [levels]


def test_large_image_is_a_mask_only_with_its_own_activation(compile_model, get_refusal, compute_result, tmp_path):
    scans = generate_scans(tmp_path / "scans", 8, 192, seed=4)
    builder = GraphBuilder(input_shape=[1, 1, 192, 192])
    logits, features = add_coarse_logits(builder, channel_count=4)
    scores, image = builder.add_classifier(features), builder.add_convolution("image", 1, 1, 1, 1)
    options = {"activation": "sigmoid", "calibration": scans[0].parent}
    path = builder.save_model(tmp_path / "model.onnx", scores, image)
    assert "may be a heat map or a mask's logits" in get_refusal(path, "--heat-maps", **options)
    compile_model(builder.save_model(path, scores, builder.add_node("Sigmoid", logits)), "--heat-maps", **options)
    assert len(compute_result(scans[0])["mask_areas"]) == 4


def test_mean_of_probabilities_is_a_probability(compile_model, get_refusal, run_twinfer, tmp_path):
    builder = GraphBuilder()
    members = [builder.add_node("Softmax", builder.add_classifier(builder.add_stem())) for _ in range(2)]
    mean = builder.add_node("Mul", builder.add_node("Add", *members), builder.add_constant(0.5))
    path = builder.save_model(tmp_path / "model.onnx", mean)
    assert "from 0 to 1" in get_refusal(path, "--thresholds", "50,50,50", activation=None)
    compile_model(path, activation=None)
    manifest = json.loads(run_twinfer("model", "inspect", tmp_path / "model.twm", "--json").stdout)["manifest"]
    assert manifest["outputs"][0]["is_activated_by_servers"]
    assert manifest["compiler_release"] == run_twinfer("--version").stdout.strip()


def test_mean_of_log_softmaxes_is_logits(assert_scores, get_refusal, tmp_path):
    builder = GraphBuilder()
    members = [builder.add_node("LogSoftmax", builder.add_classifier(builder.add_stem())) for _ in range(2)]
    mean = builder.add_node("Mul", builder.add_node("Add", *members), builder.add_constant(0.5))
    path = builder.save_model(tmp_path / "model.onnx", mean)
    assert "--output-activation is required" in get_refusal(path, activation=None)
    assert_scores(path, activation="softmax", convert_output=compute_softmax)


@pytest.mark.parametrize(
    ("attributes", "offset", "step"),
    [
        ({"coordinate_transformation_mode": "half_pixel"}, -3 / 8, 1 / 4),
        ({"coordinate_transformation_mode": "asymmetric"}, 0, 1 / 4),
        ({"coordinate_transformation_mode": "align_corners"}, 0, 7 / 31),
        ({"coordinate_transformation_mode": "asymmetric", "mode": "nearest", "nearest_mode": "floor"}, -3 / 8, 1 / 4),
        ({"coordinate_transformation_mode": "asymmetric", "mode": "nearest", "nearest_mode": "ceil"}, 3 / 8, 1 / 4),
    ],
)
def test_heat_map_region_follows_the_resize(attributes, offset, step, compile_model, compute_result, tmp_path):
    """Cell i of the small map is centred on pixel 2 i, and the resized cell j shows it at offset + j * step."""
    builder = GraphBuilder()
    logits, features = add_coarse_logits(builder)
    heat_map = add_resize(builder, logits, 32, **attributes)
    compile_model(
        builder.save_model(tmp_path / "model.onnx", builder.add_classifier(features), heat_map), "--heat-maps"
    )
    region = compute_result()["heat_map_regions"][heat_map]
    assert [region["top"], region["height"]] == pytest.approx([(2 * offset + 0.5 - step) / SIZE, 64 * step / SIZE])


@pytest.mark.parametrize(
    ("form", "top", "height"),
    [("crop", 4, 12), ("pad", -4, 20), ("shift", -4, 16), ("valid_window", 2, 12), ("padding_and_crop", 0, 16)],
)
def test_mask_covers_what_the_graph_reads(form, top, height, compile_model, compute_result, tmp_path):
    builder = GraphBuilder()
    image = builder.add_slice("image", 4, 99, 2) if form == "crop" else "image"
    if form in ("pad", "shift", "padding_and_crop"):
        image = builder.add_node("Pad", image, builder.add_integers([0, 0, 4, 0, 0, 0, 0, 0]))
        image = builder.add_slice(image, 0, SIZE, 2) if form == "shift" else image
    elif form == "valid_window":
        image = builder.add_convolution(image, 1, 1, 5, 1)
    logits, _ = add_coarse_logits(builder, image)
    logits = builder.add_slice(logits, 2, 99, 2) if form == "padding_and_crop" else logits
    path = builder.save_model(tmp_path / "model.onnx", add_resize(builder, logits))
    compile_model(path, "--labels", "lung", activation="sigmoid")
    expected = WHOLE_INPUT | {"top": top / SIZE, "height": height / SIZE}
    assert compute_result()["mask_regions"]["lung"] == pytest.approx(expected)


@pytest.mark.parametrize("kind", ["mask", "heat_map"])
def test_decoder_is_aligned_with_the_image_at_any_resolution(kind, compile_model, compute_result, tmp_path):
    builder = GraphBuilder()
    skip, features = add_coarse_logits(builder)
    context = builder.add_convolution(features, 1, 8, 5, 5, pads=[2] * 4, strides=[4, 4])
    logits = builder.add_node("Add", skip, add_resize(builder, context, SIZE // 2))
    outputs = [logits] if kind == "mask" else [builder.add_classifier(features), logits]
    flags = [] if kind == "mask" else ["--heat-maps"]
    compile_model(builder.save_model(tmp_path / "model.onnx", *outputs), *flags, activation="sigmoid")
    assert compute_result()[f"{kind}_regions"][logits] == WHOLE_INPUT


@pytest.mark.parametrize(
    ("shifts", "cropped_row_count"),
    [((-1, 0, 1), 0), ((2, -2, 0, 1, -1), 0), ((1, 0), 0), ((0, 1), 0), ((-1, 0, 1), 2), ((-2, 2), 0)],
)
def test_shifted_branches_do_not_move_a_mask(shifts, cropped_row_count, compile_model, compute_result, tmp_path):
    builder = GraphBuilder()
    image = builder.add_slice("image", cropped_row_count, 99, 2) if cropped_row_count else "image"
    coarse_logits, _ = add_coarse_logits(builder, image)
    padded = builder.add_node("Pad", coarse_logits, builder.add_integers([0, 0, 2, 0] * 2))
    row_count = (SIZE - cropped_row_count) // 2
    branches = [builder.add_slice(padded, 2 + shift, 2 + shift + row_count, 2) for shift in shifts]
    stacked = builder.add_node("Concat", *branches, axis=1)
    logits = add_resize(builder, builder.add_convolution(stacked, 1, len(shifts), 1, 1))
    if shifts == (-2, 2):  # These branches have no common position, so a skip connection determines it.
        logits = builder.add_node("Add", logits, builder.add_convolution("image", 1, 1, 1, 1))
    compile_model(builder.save_model(tmp_path / "model.onnx", logits), "--labels", "lung", activation="sigmoid")
    expected = WHOLE_INPUT | {"top": cropped_row_count / SIZE, "height": 1 - cropped_row_count / SIZE}
    assert compute_result()["mask_regions"]["lung"] == pytest.approx(expected)


@pytest.mark.parametrize("activation", ["Relu", "LeakyRelu", "Sum"])
@pytest.mark.parametrize(("kernel_size", "first_index", "size"), [(3, 0, SIZE), (3, 1, SIZE), (4, 0, SIZE), (3, 4, 12)])
def test_slice_of_a_transposed_convolutions_surplus_equals_its_pads(
    activation, kernel_size, first_index, size, compile_model, compute_result, tmp_path
):
    builder = GraphBuilder()
    _, features = add_coarse_logits(builder)
    inputs = [features, builder.add_node("Neg", features)] if activation == "Sum" else [features]
    branches = [
        builder.add_node("ConvTranspose", tensor, builder.add_weights(8, 8, kernel_size, kernel_size), strides=[2, 2])
        for tensor in inputs
    ]
    features = builder.add_node(activation, *branches)
    for axis in (2, 3):
        features = builder.add_slice(features, first_index, first_index + size, axis)
    logits = add_resize(builder, builder.add_convolution(features, 1, 8, 1, 1))
    compile_model(builder.save_model(tmp_path / "model.onnx", logits), "--labels", "lung", activation="sigmoid")
    region = compute_result()["mask_regions"]["lung"]
    assert (region == WHOLE_INPUT) == (size == SIZE)
    assert region["height"] == pytest.approx(size / SIZE)


@pytest.mark.parametrize(
    ("form", "side_length", "cropped_count"),
    [
        ("slice", 32, 0),
        ("slice", 28, 0),
        ("separable", 32, 0),
        ("resize", 32, 0),
        ("resize", 32, 8),
        ("exact_levels", 28, 0),
        ("padded_encoder", 32, 0),
    ],
)
def test_surplus_of_windows_does_not_move_a_mask(
    form, side_length, cropped_count, compile_model, compute_result, tmp_path
):
    """The decoder has no skip connection. A crop of the image still counts, although the surplus is as large."""
    builder, level_count = GraphBuilder(input_shape=[1, 1, side_length, side_length]), 3
    tensor = builder.add_slice("image", cropped_count, 99, 2)
    for level in range(level_count):
        pads = [2 if form == "padded_encoder" else 1] * 4
        tensor = builder.add_node("Relu", builder.add_convolution(tensor, 1, 1, 3, 3, pads=pads, strides=[2, 2]))
        if form == "padded_encoder":
            tensor = builder.add_slice(tensor, 0, side_length >> level + 1, 2)
    for strides in ([[2, 1], [1, 2]] if form == "separable" else [[2, 2]]) * level_count:
        kernel = [2, 2] if form in ("exact_levels", "padded_encoder") else [2 * stride - 1 for stride in strides]
        tensor = builder.add_node("ConvTranspose", tensor, builder.add_weights(1, 1, *kernel), strides=strides)
    for axis in () if form == "resize" else (2, 3):
        tensor = builder.add_slice(tensor, 0, side_length, axis)
    path = builder.save_model(tmp_path / "model.onnx", add_resize(builder, tensor, side_length))
    scans = generate_scans(tmp_path / "scans", 8, side_length, seed=4)
    compile_model(path, "--labels", "lung", activation="sigmoid", calibration=scans[0].parent)
    expected = WHOLE_INPUT | {"top": cropped_count / side_length, "height": 1 - cropped_count / side_length}
    assert compute_result(scans[0])["mask_regions"]["lung"] == pytest.approx(expected)


def test_heat_map_of_two_halves_is_refused_at_any_depth(get_refusal, tmp_path):
    builder = GraphBuilder()
    halves = [builder.add_slice("image", start, start + SIZE // 2, 3) for start in (0, SIZE // 2)]
    features = [builder.add_node("Relu", builder.add_convolution(half, 8, 1, 11, 11, pads=[5] * 4)) for half in halves]
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_node("Add", *features)))
    assert "has no position on the image" in get_refusal(path, "--heat-maps")


def test_softmax_mask_beside_a_heat_map_has_a_background_or_its_labels(compile_model, compute_result, tmp_path):
    builder = GraphBuilder()
    logits, features = add_coarse_logits(builder, channel_count=2)
    mask = builder.add_node(
        "Softmax", builder.add_node("Resize", logits, "", builder.add_constant([1, 1, 2, 2])), axis=1
    )
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(features), mask, logits)
    compile_model(path, "--heat-maps")
    assert list(compute_result()["masks"]) == ["background", f"{mask}_1"]
    compile_model(path, "--heat-maps", "--labels", "a,b,c,lesion,background")
    assert list(compute_result()["masks"]) == ["lesion", "background"]


@pytest.mark.parametrize("form", ["kept_class", "moved_class", "complement", "upper_limit"])
def test_only_class_zero_is_the_background(form, compile_model, compute_result, tmp_path):
    builder = GraphBuilder()
    mask = builder.add_node("Softmax", add_coarse_logits(builder, channel_count=3)[0], axis=1)
    scales = builder.add_constant([1, 1, 2, 2])
    if form in ("complement", "upper_limit"):
        mask = builder.add_node("Resize", mask, "", scales, mode="linear")
        mask = builder.add_node("Sub" if form == "complement" else "Min", builder.add_constant(1), mask)
    else:
        indices = builder.add_integers([0, 2, 1] if form == "kept_class" else [1, 2, 0])
        mask = builder.add_node("Resize", builder.add_node("Gather", mask, indices, axis=1), "", scales)
    compile_model(builder.save_model(tmp_path / "model.onnx", mask), activation=None)
    first_label = "background" if form in ("kept_class", "upper_limit") else f"{mask}_0"
    assert list(compute_result()["masks"]) == [first_label, f"{mask}_1", f"{mask}_2"]


def test_overlay_has_no_tint_where_the_graph_crops(compile_model, run_twinfer, start_cluster, unseen_scans, tmp_path):
    builder = GraphBuilder()
    features = builder.add_node("Relu", builder.add_slice("image", 0, SIZE // 2, 3))
    mask = builder.add_node("Sigmoid", builder.add_node("Add", features, builder.add_constant(2)))
    compile_model(builder.save_model(tmp_path / "model.onnx", mask), activation=None)
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(tmp_path / "model.twm")
        options = ["--cluster", cluster.file, "--model", "test", "--overlay-directory", tmp_path / "overlays"]
        run_twinfer("infer", unseen_scans[0], *options)
    (overlay,) = (tmp_path / "overlays").iterdir()
    is_tinted = np.ptp(np.asarray(Image.open(overlay).convert("RGB"))[:512, :512], axis=2).any(axis=0)
    assert is_tinted[:256].all()
    assert not is_tinted[256 + 512 // SIZE :].any()


@pytest.mark.parametrize("form", ["minimum", "maximum", "distant_step", "distant_peak"])
def test_fused_function_keeps_its_behaviour_for_large_inputs(form, evaluate_onnx, tmp_path):
    builder = GraphBuilder(input_shape=[1, 1, 1, 8])
    softplus = builder.add_node("Softplus", "image")

    def add_step(position):
        return builder.add_node("Sigmoid", builder.add_node("Sub", softplus, builder.add_constant(position)))

    if form in ("minimum", "maximum"):
        limits = (1000, 9000) if form == "minimum" else (0, 5000)
        output = builder.add_node("Clip", softplus, *map(builder.add_constant, limits))
    else:
        output = builder.add_node("Sub", add_step(3000), add_step(3010) if form == "distant_peak" else softplus)
    path = builder.save_model(tmp_path / "model.onnx", output)
    batch = np.float32([[[[-700, 1, 600, 2990, 3005, 4000, 6000, 12000]]]])
    (expected,) = create_session(path).run(None, {"image": batch})
    np.testing.assert_allclose(evaluate_onnx(path, batch), [expected.reshape(1, -1)] * 2, rtol=0, atol=0.01)


def test_softmax_of_logits_with_several_axes_is_refused(compile_model, get_refusal, tmp_path):
    builder = GraphBuilder()
    features = builder.add_node("Flatten", builder.add_node("GlobalAveragePool", builder.add_stem()))
    logits = builder.add_node("Reshape", features, builder.add_integers([-1, 2, 4]))
    path = builder.save_model(tmp_path / "model.onnx", logits)
    assert "has several axes" in get_refusal(path, activation="softmax")
    compile_model(path, activation="sigmoid")


def test_resize_that_keeps_the_shape_is_refused(get_refusal, tmp_path):
    builder = GraphBuilder()
    resized = builder.add_node(
        "Resize", builder.add_stem(), "", builder.add_constant([1, 1, 1.05, 1.05]), mode="linear"
    )
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(resized))
    assert "runtimes disagree on the scale 1.05" in get_refusal(path)


def test_expected_scores_check_a_mask_beside_scores(compile_model, get_refusal, unseen_scans, tmp_path):
    builder = GraphBuilder()
    logits, features = add_coarse_logits(builder)
    scores, mask = builder.add_node("Softmax", builder.add_classifier(features)), add_resize(builder, logits)
    path = builder.save_model(tmp_path / "model.onnx", scores, mask)
    values = compute_float_logits(path, unseen_scans)
    flags = ["--heat-maps", "--output-activation", "softmax,sigmoid", "--labels", "a,b,c", "--expected-scores"]

    def write_scores(header, *columns):
        rows = np.column_stack([values[:, :3], *columns])
        lines = [
            ",".join([str(scan), *map("{:.6f}".format, row)]) for scan, row in zip(unseen_scans, rows, strict=True)
        ]
        (tmp_path / "scores.csv").write_text("\n".join([header, *lines]))
        return tmp_path / "scores.csv"

    assert f"but not '{mask}'" in get_refusal(path, *flags, write_scores("image,a,b,c"))
    assert f"has {mask} = " in get_refusal(
        path, *flags, write_scores(f"image,a,b,c,{mask}", values[:, 3:].mean(axis=1))
    )
    means = (1 / (1 + np.exp(-values[:, 3:]))).mean(axis=1)
    assert "Matches --expected-scores" in compile_model(path, *flags, write_scores(f"image,a,b,c,{mask}", means)).stdout


def test_comparison_matches_a_mask_before_a_heat_map(compile_model, run_twinfer, unseen_scans, tmp_path):
    builder = GraphBuilder()
    logits, features = add_coarse_logits(builder)
    path = builder.save_model(
        tmp_path / "model.onnx", builder.add_classifier(features), add_resize(builder, logits), logits
    )
    compile_model(path, "--heat-maps", "--output-activation", "softmax,sigmoid,none")
    run_twinfer("model", "compare", tmp_path / "model.twm", path, unseen_scans[0].parent)


@pytest.mark.parametrize("name", ["second_sigmoid_beside_scores", "heat_map_beside_scores"])
def test_client_withholds_a_stored_miscompiled_mask(name, run_twinfer, start_cluster, unseen_scans, tmp_path):
    model = shutil.copy(MODEL_DIRECTORY / f"{name}.twm", tmp_path / "model.twm")
    save_stored_graph(name, path := tmp_path / "model.onnx")
    with start_cluster(dealers=2, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        output = run_twinfer("infer", unseen_scans[0], "--cluster", cluster.file, "--model", "test", "--json").stdout
    output += run_twinfer("reference", model, unseen_scans[0], "--json").stdout
    expected = 1 / (1 + np.exp(-compute_float_logits(path, unseen_scans[:1])[0, :3]))
    for result in parse_json_lines(output):
        assert not result.get("masks")
        assert not result.get("heat_maps")
        assert "compile this model again" in result["notice"]
        np.testing.assert_allclose(list(result["scores"].values()), expected, rtol=0, atol=TOLERANCE)


@pytest.mark.parametrize("name", ["second_sigmoid", "softmax_sum", "hard_sigmoid", "cropped"])
def test_stored_model_with_only_a_miscompiled_mask_takes_no_scan(name, run_twinfer, unseen_scans):
    result = run_twinfer("reference", MODEL_DIRECTORY / f"{name}.twm", unseen_scans[0], check=False)
    assert result.returncode == 1
    assert "must compile model test again" in result.stdout + result.stderr


def test_stored_mask_whose_logits_follow_a_spline_is_kept(compute_result, run_twinfer, unseen_scans, tmp_path):
    save_stored_graph("tanh_logits", path := tmp_path / "model.onnx")
    (cells,) = compute_result(model=MODEL_DIRECTORY / "tanh_logits.twm")["masks"].values()
    np.testing.assert_allclose(np.ravel(cells), compute_float_logits(path, unseen_scans[:1])[0], rtol=0, atol=TOLERANCE)
    run_twinfer("model", "compare", MODEL_DIRECTORY / "tanh_logits.twm", path, unseen_scans[0].parent)


def test_stored_heat_map_without_upsampling_is_kept(compute_result, run_twinfer, unseen_scans, tmp_path):
    save_stored_graph("gate_beside_scores", path := tmp_path / "model.onnx")
    (cells,) = compute_result(model=MODEL_DIRECTORY / "gate_beside_scores.twm")["heat_maps"].values()
    expected = compute_float_logits(path, unseen_scans[:1])[0, 3:]
    np.testing.assert_allclose(np.ravel(cells), expected, rtol=0, atol=TOLERANCE)
    run_twinfer("model", "compare", MODEL_DIRECTORY / "gate_beside_scores.twm", path, unseen_scans[0].parent)


def test_comparison_names_an_activation_that_the_graph_refuses(compile_model, run_twinfer, unseen_scans, tmp_path):
    builder = GraphBuilder()
    logits, _ = add_coarse_logits(builder)
    compile_model(builder.save_model(path := tmp_path / "model.onnx", mask := logits), activation="sigmoid")
    builder.nodes[-1].output[0] = "inner_logits"
    add_resize(builder, builder.add_node("Sigmoid", "inner_logits"))
    builder.nodes[-1].output[0] = mask
    builder.save_model(path, mask)
    result = run_twinfer("model", "compare", tmp_path / "model.twm", path, unseen_scans[0].parent, check=False)
    assert result.returncode != 0
    assert "ends in its own Softmax or Sigmoid" in result.stderr


def test_comparison_finds_a_stored_mask_in_the_wrong_position(run_twinfer, unseen_scans, tmp_path):
    save_stored_graph("cropped", path := tmp_path / "model.onnx")
    result = run_twinfer("model", "compare", MODEL_DIRECTORY / "cropped.twm", path, unseen_scans[0].parent, check=False)
    assert result.returncode == 1
    assert "another kind or position" in result.stderr
