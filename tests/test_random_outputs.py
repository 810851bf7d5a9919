"""Seeded random detectors of a finding that no calibration scan has, against ONNX Runtime.

They draw crops, ensembles, resizes, Clips, quantization and mixed outputs, and compare kinds, values and positions.
"""

import json

import numpy as np
import pytest
from compiler_fixtures import TOLERANCE, GraphBuilder, create_session, generate_scans
from PIL import Image
from test_compiler_limits import KNOWN_ISSUE, check_promise

pytest_plugins = ["compiler_fixtures"]

SIDE_LENGTH = 32
PATTERN_LENGTH = 13
HALF_PATTERN = np.random.default_rng(0).choice([-1.0, 1.0], (PATTERN_LENGTH, PATTERN_LENGTH // 2 + 1))
PATTERN = np.hstack([HALF_PATTERN, HALF_PATTERN[:, -2::-1]])  # Its mirror image is the same finding.
PATTERN_CENTER = (12, 18)
# The pattern with this contrast is at the decision boundary.
BOUNDARY_CONTRAST = 0.3
LOGIT_OFFSET = -30


class DetectorBuilder(GraphBuilder):
    def __init__(self, seed):
        super().__init__(seed=seed, input_shape=[1, 1, SIDE_LENGTH, SIDE_LENGTH])

    def draw_item(self, *items):
        return items[self.generator.integers(len(items))]

    def add_flip(self, tensor):
        return self.add_slice(tensor, -1, -99, 3, -1)

    def add_features(self, image):
        """The neighbours give each pixel its own rounding error, as in a trained layer."""
        weights = self.generator.normal(0, 0.02, (1, 1, 3, 3))
        weights[0, 0, 1, 1] = 1
        return self.add_node("Relu", self.add_node("Conv", image, self.add_constant(weights), pads=[1] * 4))

    def add_logits(self, features, class_count=1, factor=1):
        """The last class is the finding."""
        weights, bias = np.zeros((class_count, 1, *PATTERN.shape)), np.zeros(class_count)
        weights[-1] = (PATTERN - PATTERN.mean()) * -LOGIT_OFFSET / (BOUNDARY_CONTRAST * PATTERN.size * PATTERN.var())
        bias[-1] = LOGIT_OFFSET
        operands = (self.add_constant(factor * values) for values in (weights, bias))
        return self.add_node("Conv", features, *operands, pads=[PATTERN_LENGTH // 2] * 4)

    def add_probabilities(self, image, class_count, is_pooled):
        logits = self.add_logits(self.add_features(image), class_count, self.generator.uniform(0.8, 1.2))
        if is_pooled:
            logits = self.add_node("MaxPool", logits, kernel_shape=[2, 2], strides=[2, 2])
        return self.add_node("Softmax", logits, axis=1) if class_count > 1 else self.add_node("Sigmoid", logits)

    def add_ensemble(self, features):
        members = []
        for factor in (1, 2):
            maximum = self.add_node("GlobalMaxPool", self.add_logits(features, 1, factor))
            members.append(self.add_node("Sigmoid", self.add_node("Flatten", maximum)))
        return self.add_node("Div", self.add_node("Add", *members), self.add_constant(2))

    def add_mask(self):
        """Returns the mask, which has the input's size, and its channel count."""
        image = "image"
        for axis in (2, 3):
            image = self.add_slice(image, self.draw_item(0, 2, 4), self.draw_item(99, -2, -6), axis)
        class_count, is_pooled = self.draw_item(1, 1, 2, 3), self.draw_item(False, True)
        mask = self.add_probabilities(image, class_count, is_pooled)
        if self.draw_item(False, True):
            mirrored = self.add_flip(self.add_probabilities(self.add_flip(image), class_count, is_pooled))
            mask = self.add_node("Mul", self.add_node("Add", mask, mirrored), self.add_constant(0.5))
        sizes = self.add_integers([1, class_count, SIDE_LENGTH, SIDE_LENGTH])
        coordinates = self.draw_item("half_pixel", "align_corners")
        mask = self.add_node("Resize", mask, "", "", sizes, mode="linear", coordinate_transformation_mode=coordinates)
        form = self.draw_item("plain", "clip", "quantization", "foreground")
        if form == "clip":
            mask = self.add_node("Clip", mask, self.add_constant(1e-4), self.add_constant(1 - 1e-4))
        elif form == "quantization":
            parameters = self.add_constant(1 / 255), self.add_constant(0, np.uint8)
            mask = self.add_node("DequantizeLinear", self.add_node("QuantizeLinear", mask, *parameters), *parameters)
        elif form == "foreground" and class_count > 1:
            return self.add_node("ReduceSum", self.add_slice(mask, 1, 99), self.add_integers([1])), 1
        return mask, class_count

    def save_detector(self, path):
        """Returns the mask's name, and the activation that ONNX Runtime's values of each score output need."""
        mask, channel_count = self.add_mask()
        scores = {}
        for pool in self.draw_item([], ["GlobalMaxPool"], ["GlobalAveragePool", "GlobalMaxPool"]):
            scores[self.add_node("Flatten", self.add_node(pool, self.add_slice(mask, channel_count - 1, 99)))] = "none"
        if self.draw_item(False, True):
            scores[self.add_classifier(self.add_stem())] = "sigmoid"
        outputs = self.generator.permutation([mask, *scores]).tolist()
        self.save_model(path, *outputs)
        return mask, {name: scores[name] for name in outputs if name in scores}


class IdentityDetectorBuilder(DetectorBuilder):
    def add_features(self, image):
        """Pixels of one gray level share their rounding error, which the detector's filter sums."""
        return self.add_node("Relu", self.add_node("Conv", image, self.add_constant(np.ones((1, 1, 1, 1)))))


@pytest.fixture(scope="module")
def healthy_scans(tmp_path_factory):
    return generate_scans(tmp_path_factory.mktemp("healthy"), 32, SIDE_LENGTH, seed=5)


@pytest.fixture(scope="module")
def positive_scans(healthy_scans, tmp_path_factory):
    """The finding's contrast rises through the decision boundary, and the last scan has it clearly."""
    directory = tmp_path_factory.mktemp("positive")
    window = tuple(slice(center - PATTERN_LENGTH // 2, center + PATTERN_LENGTH // 2 + 1) for center in PATTERN_CENTER)
    for index, ratio in enumerate([*np.linspace(0.93, 1.07, 15), 1.3]):
        pixels = np.asarray(Image.open(healthy_scans[index]), float) / 255
        pixels[window] = 0.45 + 0.1 * pixels[window] + ratio * BOUNDARY_CONTRAST * PATTERN
        Image.fromarray(np.uint8(np.rint(255 * pixels))).save(directory / f"{index:02}.png")
    return sorted(directory.iterdir())


@pytest.fixture
def evaluate_scans(run_twinfer, positive_scans, tmp_path):
    def compute_results(path, scored_count=None):
        """Returns, for each scan, the result of `twinfer reference` and ONNX Runtime's outputs by name."""
        session = create_session(path)
        names = [output.name for output in session.get_outputs()]
        lines = run_twinfer("reference", tmp_path / "model.twm", *positive_scans, "--json").stdout.splitlines()
        tensors = [np.asarray(Image.open(scan), np.float32)[None, None] / 255 for scan in positive_scans]
        outputs = [dict(zip(names, session.run(None, {"image": tensor}), strict=True)) for tensor in tensors]
        results = [json.loads(line) for line in lines]
        assert not any(result["is_out_of_range"] for result in results[:scored_count])
        return [pair for pair in zip(results, outputs, strict=True) if not pair[0]["is_out_of_range"]]

    return compute_results


@pytest.mark.parametrize("seed", range(24))
def test_masks_and_scores_match_onnx_runtime(seed, compile_model, evaluate_scans, healthy_scans, tmp_path):
    mask, activations = DetectorBuilder(seed).save_detector(path := tmp_path / "model.onnx")
    flags = ["--heat-maps", "--output-activation", ",".join([*activations.values(), "none"])] if activations else []
    compile_model(path, *flags, activation=None, calibration=healthy_scans[0].parent)
    for result, outputs in evaluate_scans(path):
        cells = np.array(list(result["masks"].values()))
        np.testing.assert_allclose(cells, outputs[mask][0], rtol=0, atol=TOLERANCE)
        expected = [
            1 / (1 + np.exp(-value)) if activation == "sigmoid" else value
            for name, activation in activations.items()
            for value in outputs[name][0]
        ]
        np.testing.assert_allclose(list(result["scores"].values()), expected, rtol=0, atol=TOLERANCE)
    assert ("background" in result["masks"]) == (len(cells) > 1)
    finding, region = cells[-1] - cells[-1].min(), list(result["mask_regions"].values())[-1]
    center = (np.argwhere(finding > finding.max() / 2).mean(axis=0) + 0.5) / SIDE_LENGTH
    position = SIDE_LENGTH * ([region["top"], region["left"]] + center * [region["height"], region["width"]]) - 0.5
    np.testing.assert_allclose(position, PATTERN_CENTER, rtol=0, atol=1.2)


@pytest.mark.parametrize("form", ["mask", "maximum", "softmax_maximum", "ensemble", "gated_pool", "gated_layer"])
def test_finding_that_calibration_lacks_gets_its_score(form, compile_model, evaluate_scans, healthy_scans, tmp_path):
    builder = DetectorBuilder(0)
    features = builder.add_features("image")

    def add_maximum(tensor):
        return builder.add_node("Flatten", builder.add_node("GlobalMaxPool", tensor))

    output = builder.add_node("Sigmoid", builder.add_logits(features))
    if form == "maximum":
        output = add_maximum(output)
    elif form == "softmax_maximum":
        background = builder.add_slice(builder.add_node("Softmax", builder.add_logits(features, 2), axis=1), 0, 1)
        output = add_maximum(builder.add_node("Sub", builder.add_constant(1), background))
    elif form == "ensemble":
        output = builder.add_ensemble(features)
    elif form != "mask":
        gated = builder.add_node("Mul", features, output)
        if form == "gated_layer":
            gated = builder.add_node("Relu", builder.add_node("Conv", gated, builder.add_constant([[[[2]]]])))
        output = builder.add_node("Sigmoid", builder.add_node("Mul", add_maximum(gated), builder.add_constant(4)))
    path = builder.save_model(tmp_path / "model.onnx", output)
    compile_model(path, activation=None, calibration=healthy_scans[0].parent)
    results = evaluate_scans(path)
    assert np.ptp([outputs[output].max() for _, outputs in results]) > 0.1
    for result, outputs in results:
        values = list(result["masks" if form == "mask" else "scores"].values())
        np.testing.assert_allclose(values, outputs[output][0], rtol=0, atol=TOLERANCE)


@pytest.mark.parametrize(("factor", "limit"), [(1, 1), (64, 1), (64, 6)])
def test_clip_that_calibration_never_opens_hides_no_error(
    factor, limit, compile_model, evaluate_scans, healthy_scans, tmp_path
):
    builder = DetectorBuilder(0)
    logits = builder.add_logits(builder.add_features("image"), 1, factor * limit)
    output = builder.add_node("Clip", logits, builder.add_constant(0), builder.add_constant(limit))
    output = builder.add_node("Div", output, builder.add_constant(limit)) if limit > 1 else output
    path = builder.save_model(tmp_path / "model.onnx", output)
    compile_model(path, activation=None, calibration=healthy_scans[0].parent)
    results = evaluate_scans(path)
    assert np.ptp([outputs[output].max() for _, outputs in results]) == 1
    for result, outputs in results:
        np.testing.assert_allclose(list(result["masks"].values()), outputs[output][0], rtol=0, atol=TOLERANCE)


@pytest.mark.parametrize("activation", ["Relu", "HardSwish"])
@pytest.mark.parametrize("layer_count", [1, 2])
def test_hidden_unit_that_calibration_never_activates_is_accurate(
    activation, layer_count, compile_model, evaluate_scans, healthy_scans, tmp_path
):
    builder = DetectorBuilder(0)
    features = builder.add_features("image")
    maximum = builder.add_node("GlobalMaxPool", builder.add_logits(features, 1, 4))
    means = builder.add_node("GlobalAveragePool", features)
    hidden = builder.add_node("Flatten", builder.add_node("Concat", maximum, means, axis=1))
    for _ in range(layer_count):
        hidden = builder.add_node(activation, builder.add_node("MatMul", hidden, builder.add_constant(np.eye(2))))
    output = builder.add_node("Sigmoid", builder.add_node("Gemm", hidden, *map(builder.add_constant, ([[1], [1]], -4))))
    path = builder.save_model(tmp_path / "model.onnx", output)
    compile_model(path, activation=None, calibration=healthy_scans[0].parent)
    results = evaluate_scans(path, scored_count=15)  # The unit has no limit, so the last scan may exceed its range.
    assert np.ptp([outputs[output] for _, outputs in results]) > 0.5
    for result, outputs in results:
        np.testing.assert_allclose(list(result["scores"].values()), outputs[output][0], rtol=0, atol=TOLERANCE)


def test_dead_unit_hides_no_unit_of_a_finding(compile_model, evaluate_scans, healthy_scans, tmp_path):
    builder = DetectorBuilder(0)
    features = builder.add_features("image")
    maximum = builder.add_node("GlobalMaxPool", builder.add_logits(features, 1, 4))
    means = builder.add_node("GlobalAveragePool", features)
    inputs = builder.add_node("Flatten", builder.add_node("Concat", maximum, means, axis=1))
    hidden = builder.add_node("Gemm", inputs, *map(builder.add_constant, ([[1, 0, 0], [0, 1, 1]], [0, 0, -300])))
    operands = map(builder.add_constant, ([[1], [1], [1]], -4))
    output = builder.add_node("Sigmoid", builder.add_node("Gemm", builder.add_node("Relu", hidden), *operands))
    path = builder.save_model(tmp_path / "model.onnx", output)
    compile_model(path, activation=None, calibration=healthy_scans[0].parent)
    for result, outputs in evaluate_scans(path, scored_count=15):
        np.testing.assert_allclose(list(result["scores"].values()), outputs[output][0], rtol=0, atol=TOLERANCE)


def test_relu_that_calibration_never_activates_hides_no_unreachable_tolerance(get_refusal, healthy_scans, tmp_path):
    builder = DetectorBuilder(0)
    maximum = builder.add_node("GlobalMaxPool", builder.add_logits(builder.add_features("image"), 1, 64))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_node("Relu", builder.add_node("Flatten", maximum)))
    message = get_refusal(path, "--tolerance", "0.001", activation="none", calibration=healthy_scans[0].parent)
    assert "Raise the tolerance" in message


@KNOWN_ISSUE
def test_ensemble_with_correlated_rounding_errors_is_accurate(compile_model, evaluate_scans, healthy_scans, tmp_path):
    builder = IdentityDetectorBuilder(0)
    output = builder.add_ensemble(builder.add_features("image"))
    path = builder.save_model(tmp_path / "model.onnx", output)
    compile_model(path, activation=None, calibration=healthy_scans[0].parent)
    errors = [list(result["scores"].values()) - outputs[output][0] for result, outputs in evaluate_scans(path)]
    check_promise(np.abs(errors).max() <= TOLERANCE, f"the largest error is {np.abs(errors).max()}")
