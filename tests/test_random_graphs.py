"""Seeded random graphs against ONNX Runtime: in float32 before and after the rewrites, and as compiled models."""

import json

import numpy as np
import pytest
from activation_patterns import ACTIVATION_NAMES, add_activation
from compiler_fixtures import TOLERANCE, GraphBuilder, compute_float_logits, create_session, generate_scans
from PIL import Image

pytest_plugins = ["compiler_fixtures"]

HEIGHT, WIDTH = 13, 10


class RandomGraphBuilder(GraphBuilder):
    """Applies random operations to recent tensors, so that tensors have several consumers."""

    def __init__(self, seed):
        channel_count, is_channels_last = (1, 3)[seed % 2], seed % 3 == 0
        sizes = [HEIGHT, WIDTH, channel_count] if is_channels_last else [channel_count, HEIGHT, WIDTH]
        super().__init__(channel_count, seed, [("batch", 1, 2, "batch", 1)[seed % 5], *sizes])
        image = self.add_node("Transpose", "image", perm=[0, 3, 1, 2]) if is_channels_last else "image"
        self.shapes = {image: (channel_count, HEIGHT, WIDTH)}

    def draw_item(self, *items):
        return items[self.generator.integers(len(items))]

    def draw_window(self, shape, allows_dilation=True):
        """Returns the attributes and the output's height and width."""
        kernel = [self.draw_item(*range(1, min(3, size) + 1)) for size in shape[1:]]
        strides = [self.draw_item(1, 1, 1, 2) for _ in kernel]
        attributes = {"kernel_shape": kernel, "strides": strides}
        if self.draw_item(False, False, True) and all(
            size >= stride for size, stride in zip(kernel, strides, strict=True)
        ):
            sizes = [-(-size // stride) for size, stride in zip(shape[1:], strides, strict=True)]
            return {**attributes, "auto_pad": self.draw_item("SAME_UPPER", "SAME_LOWER")}, sizes
        dilations = [self.draw_item(1, 2) if allows_dilation and size >= 5 else 1 for size in shape[1:]]
        pads = [self.draw_item(*range(size)) for size in kernel * 2]
        sizes = [
            (shape[1 + axis] + pads[axis] + pads[axis + 2] - (kernel[axis] - 1) * dilations[axis] - 1) // strides[axis]
            + 1
            for axis in range(2)
        ]
        return {**attributes, "dilations": dilations if allows_dilation else None, "pads": pads}, sizes

    def add_random_convolution(self, tensor, shape):
        group_count = self.draw_item(1, 1, *(count for count in (2, shape[0]) if shape[0] % count == 0))
        channel_count = self.draw_item(1, 2) * group_count if group_count > 1 else self.draw_item(2, 4, 5)
        attributes, sizes = self.draw_window(shape)
        weight_shape = (channel_count, shape[0] // group_count, *attributes["kernel_shape"])
        return self.add_convolution(tensor, *weight_shape, group=group_count, **attributes), (channel_count, *sizes)

    def add_branch(self, tensor, shape):
        size = self.draw_item(1, 3)
        return self.add_convolution(tensor, shape[0], shape[0], size, size, pads=[size // 2] * 4), shape

    def add_pool(self, tensor, shape):
        attributes, sizes = self.draw_window(shape, allows_dilation=False)
        if self.draw_item(False, True):
            return self.add_node("MaxPool", tensor, **attributes), (shape[0], *sizes)
        return self.add_node("AveragePool", tensor, count_include_pad=self.draw_item(0, 1), **attributes), (
            shape[0],
            *sizes,
        )

    def add_padding(self, tensor, shape):
        top, left, bottom, right = (self.draw_item(0, 1, 2) for _ in range(4))
        pads = self.add_integers([0, 0, top, left, 0, 0, bottom, right])
        padded = self.add_node("Pad", tensor, pads, self.add_constant(self.draw_item(0, 0, 0.5)))
        return padded, (shape[0], shape[1] + top + bottom, shape[2] + left + right)

    def add_activation(self, tensor, shape):
        operator = self.draw_item("Relu", "Relu", "Clip", "LeakyRelu", "PRelu")
        operands = []
        if operator == "Clip":
            limits = self.draw_item((0, 6), (0, 0.4), (-0.3, 0.5), (-1, 0.2), (None, 0.3), (0.1, None))
            operands = ["" if limit is None else self.add_constant(limit) for limit in limits]
        elif operator == "PRelu":
            operands = [self.add_constant(self.generator.uniform(-0.5, 0.5, (shape[0], 1, 1)))]
        return self.add_node(operator, tensor, *operands), shape

    def add_affine_map(self, tensor, shape):
        operator = self.draw_item("BatchNormalization", "BatchNormalization", "Add", "Sub", "Mul", "Div")
        if operator == "BatchNormalization":
            return self.add_normalization(tensor, shape[0]), shape
        size = self.draw_item((), (shape[0], 1, 1), *([shape] if operator in ("Add", "Sub") else []))
        operands = [tensor, self.add_constant(self.generator.uniform(0.5, 1.5, size) * self.draw_item(-1, 1))]
        return self.add_node(operator, *operands[:: 1 if operator == "Div" else self.draw_item(1, -1)]), shape

    def add_sum(self, tensor, shape):
        other = self.draw_item(*(name for name, other_shape in self.shapes.items() if other_shape == shape))
        return self.add_node("Add" if other == tensor else self.draw_item("Add", "Add", "Sub"), tensor, other), shape

    def add_concatenation(self, tensor, shape):
        candidates = [name for name, other in self.shapes.items() if other[1:] == shape[1:] and other[0] <= 8]
        parts = [*(self.draw_item(*candidates) for _ in range(self.draw_item(1, 2)) if candidates), tensor]
        channel_count = sum(self.shapes[part][0] for part in parts)
        return self.add_node("Concat", *parts, axis=self.draw_item(1, -3)), (channel_count, *shape[1:])

    def add_selection(self, tensor, shape):
        form = self.draw_item("gather", "split", "tile", "crop", "mean")
        if form == "gather":
            indices = self.generator.integers(-shape[0], shape[0], self.draw_item(1, 2, 4))
            return self.add_node("Gather", tensor, self.add_integers(indices), axis=1), (len(indices), *shape[1:])
        if form == "split" and shape[0] % 2 == 0:
            return self.draw_item(*self.add_split(tensor, 2, axis=1)), (shape[0] // 2, *shape[1:])
        if form == "tile" and shape[0] <= 8:
            return self.add_node("Tile", tensor, self.add_integers([1, 2, 1, 1])), (2 * shape[0], *shape[1:])
        if form == "crop" and shape[1] >= 6:
            start, end, step = self.draw_item(0, 1, 3), self.draw_item(-1, 99), self.draw_item(1, 2)
            height = len(range(shape[1])[start:end:step])
            return self.add_slice(tensor, start, end, 2, step), (shape[0], height, shape[2])
        return self.add_node("ReduceMean", tensor, axes=[1]), (1, *shape[1:])

    def add_head(self, tensor):
        channel_count, height, width = self.shapes[tensor]
        form = self.draw_item("pool", "mean", "flatten", "channels_last")
        if form == "pool":
            return self.add_classifier(tensor, channel_count)
        if form == "mean":
            return self.add_node("ReduceMean", tensor, axes=[-1, 2], keepdims=0)
        if form == "channels_last":
            tensor = self.add_node("Transpose", tensor, perm=[0, 2, 3, 1])
        features = self.add_node("Reshape", tensor, self.add_integers([0, -1]))
        return self.add_node("Gemm", features, self.add_weights(3, channel_count * height * width), transB=1)

    def list_operations(self, has_selections):
        operations = [self.add_random_convolution, self.add_branch, self.add_activation, self.add_affine_map] * 2
        operations += [self.add_pool, self.add_padding, self.add_sum, self.add_concatenation, self.add_concatenation]
        return operations + [self.add_selection] * 5 * has_selections

    def save_random_model(self, path, has_selections=False, opsets=(11, 13, 17)):
        operations = self.list_operations(has_selections)
        for _ in range(self.draw_item(6, 10, 14)):
            names = list(self.shapes)
            source = self.draw_item(*names[-1:] * 4, *names[-3:])
            tensor, shape = self.draw_item(*operations)(source, self.shapes[source])
            self.shapes[tensor] = shape
        outputs = [self.add_head(tensor) for tensor in list(self.shapes)[-self.draw_item(1, 1, 2) :]]
        return self.save_model(path, *outputs, opset=self.draw_item(*opsets))


class SmoothGraphBuilder(RandomGraphBuilder):
    """Also draws smooth activations, products, normalizations and resamplings."""

    def add_smooth_activation(self, tensor, shape):
        return add_activation(self, self.draw_item(*ACTIVATION_NAMES), tensor), shape

    def add_gate(self, tensor, shape):
        form = self.draw_item("channels", "channels", "positions", "elements")
        source = self.add_node("GlobalAveragePool", tensor) if form == "channels" else tensor
        logits = self.add_convolution(source, 1 if form == "positions" else shape[0], shape[0], 1, 1)
        operands = [tensor, self.add_node(self.draw_item("Sigmoid", "HardSigmoid", "Tanh", "Identity"), logits)]
        return self.add_node(self.draw_item("Mul", "Mul", "Add"), *operands[:: self.draw_item(1, -1)]), shape

    def add_layer_normalization(self, tensor, shape):
        # With few channels, some position has nearly equal ones, and then no precision suffices.
        channels = self.add_node("Transpose", self.add_convolution(tensor, 7, shape[0], 1, 1), perm=[0, 2, 3, 1])
        parameters = [self.add_constant(self.generator.uniform(-1, 1, 7)) for _ in range(self.draw_item(1, 2))]
        normalized = self.add_node("LayerNormalization", channels, *parameters, epsilon=1e-3)
        return self.add_node("Transpose", normalized, perm=[0, 3, 1, 2]), (7, *shape[1:])

    def add_resampling(self, tensor, shape):
        channel_count, height, width = shape
        form = self.draw_item("resize", "transposed", "flip", "pad")
        if form == "flip" and height > 1:
            return self.add_slice(tensor, -1, -999, 2, -1), shape
        if form == "pad" and min(height, width) > 2:
            pads = self.add_integers([0, 0, 2, 0, 0, 0, 1, 1])
            padded = self.add_node("Pad", tensor, pads, mode=self.draw_item("reflect", "edge"))
            return padded, (channel_count, height + 3, width + 1)
        if height * width > 4 * HEIGHT * WIDTH:
            return self.add_pool(tensor, shape)
        if form == "transposed":
            weights = self.add_weights(channel_count, 4, 3, 2)
            result = self.add_node("ConvTranspose", tensor, weights, strides=[2, 2], pads=[1, 0, 1, 0])
            return result, (4, 2 * height - 1, 2 * width)
        resized = self.add_node(
            "Resize",
            self.add_convolution(tensor, 4, channel_count, 1, 1),
            "",
            self.add_constant([1, 1, 2, 2]),
            mode=self.draw_item("nearest", "linear"),
            coordinate_transformation_mode=self.draw_item("half_pixel", "align_corners", "asymmetric"),
        )
        return resized, (4, 2 * height, 2 * width)

    def list_operations(self, has_selections):
        operations = [self.add_smooth_activation, self.add_gate, self.add_resampling] * 3
        return [*super().list_operations(has_selections), *operations, self.add_layer_normalization]

    def save_smooth_model(self, path):
        return self.save_random_model(path, has_selections=self.draw_item(False, True), opsets=[17])


class AttentionGraphBuilder(SmoothGraphBuilder):
    """Also draws attention in windows, rolls, merged patches, instance normalizations and inner softmaxes."""

    def add_reshape(self, tensor, *dimensions):
        return self.add_node("Reshape", tensor, self.add_integers(dimensions))

    def draw_divisor(self, size):
        return self.draw_item(*(divisor for divisor in range(1, size + 1) if size % divisor == 0))

    def add_attention(self, tensor, shape):
        channel_count, height, width = shape
        head_count, head_size = self.draw_item(1, 2, 3), self.draw_item(2, 4)
        window = self.draw_divisor(height), self.draw_divisor(width)
        grid, token_count = (height // window[0], width // window[1]), window[0] * window[1]
        if token_count > 2 * HEIGHT * WIDTH:
            return self.add_pool(tensor, shape)
        order = [0, 3, 5, 1, *self.draw_item([4, 6], [6, 4]), 2]

        def add_heads():
            features = self.add_convolution(tensor, head_count * head_size, channel_count, 1, 1)
            digits = self.add_reshape(features, -1, head_count, head_size, grid[0], window[0], grid[1], window[1])
            return self.add_reshape(
                self.add_node("Transpose", digits, perm=order), -1, head_count, token_count, head_size
            )

        logits = self.add_node("MatMul", add_heads(), self.add_node("Transpose", add_heads(), perm=[0, 1, 3, 2]))
        for _ in range(self.draw_item(0, 1, 2)):
            sizes = [self.draw_item(1, size) for size in (head_count, token_count, token_count)]
            logits = self.add_node("Add", logits, self.add_constant(self.generator.normal(size=sizes)))
            logits = self.add_node("Mul", logits, self.add_constant(self.draw_item(0.5, -0.7)))
        heads = self.add_node("MatMul", self.add_node("Softmax", logits), add_heads())
        sizes = [-1, head_count, head_size, grid[0], window[0], grid[1], window[1]]
        digits = self.add_reshape(heads, *(sizes[axis] for axis in order))
        image = self.add_node("Transpose", digits, perm=np.argsort(order).tolist())
        result_shape = (head_count * head_size, height, width)
        return self.add_reshape(image, -1, *result_shape), result_shape

    def add_roll(self, tensor, shape):
        axis = self.draw_item(2, 3)
        if shape[axis - 1] == 1:
            return self.add_random_convolution(tensor, shape)
        shift = self.generator.integers(1, shape[axis - 1])
        parts = self.add_slice(tensor, shift, 999, axis), self.add_slice(tensor, 0, shift, axis)
        return self.add_node("Concat", *parts, axis=axis), shape

    def add_patch_merging(self, tensor, shape):
        channel_count, height, width = shape
        if height % 2 == 1 or width % 2 == 1 or min(height, width) < 4:
            return self.add_resampling(tensor, shape)
        digits = self.add_reshape(tensor, -1, channel_count, height // 2, 2, width // 2, 2)
        order = [0, *self.generator.permutation([1, 3, 5]).tolist(), 2, 4]
        result_shape = (4 * channel_count, height // 2, width // 2)
        return self.add_reshape(self.add_node("Transpose", digits, perm=order), -1, *result_shape), result_shape

    def add_instance_normalization(self, tensor, shape):
        features = self.add_convolution(tensor, 8, shape[0], 1, 1)
        parameters = [self.add_constant(self.generator.uniform(-1, 1, 8)) for _ in range(2)]
        return self.add_node("InstanceNormalization", features, *parameters, epsilon=1e-2), (8, *shape[1:])

    def add_inner_softmax(self, tensor, shape):
        logits = self.add_convolution(tensor, 3, shape[0], 1, 1)
        scores = self.add_node(self.draw_item("Softmax", "LogSoftmax"), logits, axis=1)
        return self.add_convolution(scores, 4, 3, 1, 1), (4, *shape[1:])

    def add_head(self, tensor):
        """Half of the heads read only the first position, like a class token."""
        if self.draw_item(False, True):
            return super().add_head(tensor)
        first = self.add_node("Flatten", self.add_slice(self.add_slice(tensor, 0, 1, 2), 0, 1, 3))
        return self.add_node("Gemm", first, self.add_weights(3, self.shapes[tensor][0]), transB=1)

    def list_operations(self, has_selections):
        operations = [self.add_attention, self.add_attention, self.add_roll, self.add_patch_merging] * 3
        operations += [self.add_instance_normalization, self.add_inner_softmax]
        return [*super().list_operations(has_selections), *operations]


class GeometryGraphBuilder(RandomGraphBuilder):
    """A chain of crops, pads and windows, with heads and maps as outputs in any order."""

    def add_crop(self, tensor, shape):
        axis = self.draw_item(1, 2)
        start, end, step = self.draw_item(0, 0, 0, 1, 2), self.draw_item(-1, -2, 99), self.draw_item(1, 1, 1, 2)
        size = len(range(shape[axis])[start:end:step])
        if size < 2:
            return tensor, shape
        return self.add_slice(tensor, start, end, axis + 1, step), (*shape[:axis], size, *shape[axis + 1 :])

    def add_identity_window(self, tensor, shape):
        if self.draw_item(False, True):
            return self.add_node("Pad", tensor, self.add_integers([0] * 8)), shape
        return self.add_node(self.draw_item("AveragePool", "MaxPool"), tensor, kernel_shape=[1, 1]), shape

    def add_score_arithmetic(self, scores):
        form = self.draw_item("none", "complement", "scale", "root")
        if form == "complement":
            return self.add_node("Sub", self.add_constant(1), scores)
        if form == "scale":
            return self.add_node("Mul", scores, self.add_constant([0.5, -1, 2]))
        return self.add_node("Sqrt", scores) if form == "root" else scores

    def save_geometry_model(self, path):
        """Returns the names of the score outputs, and those of all outputs but the logits, in the graph's order."""
        operations = [self.add_crop, self.add_identity_window, self.add_branch] * 3
        operations += [
            self.add_padding,
            self.add_pool,
            self.add_random_convolution,
            self.add_activation,
            self.add_affine_map,
        ]
        ((tensor, shape),) = self.shapes.items()
        for _ in range(8):
            tensor, shape = self.draw_item(*operations)(tensor, shape)
        logits = [self.add_classifier(tensor, shape[0]) for _ in range(self.draw_item(1, 2, 3))]
        scores = [
            self.add_score_arithmetic(self.add_node(self.draw_item("Sigmoid", "Softmax"), name)) for name in logits
        ]
        maps = []
        for _ in range(self.draw_item(0, 1, 2) if shape[1] * shape[2] > 1 else 0):
            operator, attributes = self.draw_item(("Identity", {}), ("Sigmoid", {}), ("Softmax", {"axis": 1}))
            maps.append(self.add_node(operator, self.add_convolution(tensor, 2, shape[0], 1, 1), **attributes))
        outputs = self.generator.permutation(scores + maps + logits[: self.draw_item(0, 1, 3)]).tolist()
        self.save_model(path, *outputs)
        return [name for name in outputs if name in scores], [name for name in outputs if name not in logits]


@pytest.fixture(scope="module")
def scans(tmp_path_factory):
    paths = generate_scans(tmp_path_factory.mktemp("scans"), 64, 32, seed=3)
    for path in paths:
        Image.open(path).resize((WIDTH, HEIGHT)).save(path)
    return paths


def assert_float_graph(builder, path, evaluate_onnx):
    shape = [size if isinstance(size, int) else 3 for size in builder.input_shape]
    batch = builder.generator.normal(size=shape).astype(np.float32)
    expected = np.hstack(create_session(path).run(None, {"image": batch}))
    actual = evaluate_onnx(path, batch.transpose(0, 2, 3, 1) if shape[1] in (1, 3) else batch)
    assert not isinstance(actual, str), actual
    np.testing.assert_allclose(actual, [expected] * 2, atol=1e-4 * max(1, abs(expected).max()))


@pytest.mark.parametrize("seed", range(450))
def test_float_graph_matches_onnx_runtime(seed, evaluate_onnx, tmp_path):
    builder = RandomGraphBuilder(seed)
    path = builder.save_random_model(tmp_path / "model.onnx", has_selections=seed >= 300)
    assert_float_graph(builder, path, evaluate_onnx)


@pytest.mark.parametrize("seed", range(200))
def test_smooth_float_graph_matches_onnx_runtime(seed, evaluate_onnx, tmp_path):
    builder = SmoothGraphBuilder(seed)
    assert_float_graph(builder, builder.save_smooth_model(tmp_path / "model.onnx"), evaluate_onnx)


@pytest.mark.parametrize("seed", range(30))
def test_compiled_smooth_model_matches_onnx_runtime(seed, scans, compile_model, compute_logits, tmp_path):
    path = SmoothGraphBuilder(seed).save_smooth_model(tmp_path / "model.onnx")
    compile_model(path, "--output-activation", "none", calibration=scans[0].parent)
    assert abs(compute_logits(scans) - compute_float_logits(path, scans)).max() <= TOLERANCE


@pytest.mark.parametrize("seed", range(150))
def test_float_graph_with_attention_matches_onnx_runtime(seed, evaluate_onnx, tmp_path):
    builder = AttentionGraphBuilder(seed)
    assert_float_graph(builder, builder.save_smooth_model(tmp_path / "model.onnx"), evaluate_onnx)


@pytest.mark.parametrize("seed", range(12))
def test_compiled_model_with_attention_matches_onnx_runtime(seed, scans, compile_model, compute_logits, tmp_path):
    path = AttentionGraphBuilder(seed).save_smooth_model(tmp_path / "model.onnx")
    compile_model(path, "--output-activation", "none", calibration=scans[0].parent)
    assert abs(compute_logits(scans) - compute_float_logits(path, scans)).max() <= TOLERANCE


@pytest.mark.parametrize("seed", range(80))
def test_compiled_model_matches_onnx_runtime(seed, scans, compile_model, compute_logits, tmp_path):
    path = RandomGraphBuilder(seed).save_random_model(tmp_path / "model.onnx", has_selections=seed >= 60)
    compile_model(path, "--output-activation", "none", calibration=scans[0].parent)
    assert abs(compute_logits(scans) - compute_float_logits(path, scans)).max() <= TOLERANCE


def test_crops_pads_and_output_order_match_onnx_runtime(evaluate_onnx, tmp_path):
    path = tmp_path / "model.onnx"
    for seed in range(300):
        builder = GeometryGraphBuilder(seed)
        _, outputs = builder.save_geometry_model(path)
        shape = [size if isinstance(size, int) else 1 for size in builder.input_shape]
        batch = builder.generator.normal(size=shape).astype(np.float32)
        results = create_session(path).run(outputs, {"image": batch})
        expected = np.hstack([result.reshape(len(batch), -1) for result in results])
        actual = evaluate_onnx(path, batch.transpose(0, 2, 3, 1) if shape[1] in (1, 3) else batch)
        assert not isinstance(actual, str), (seed, actual)
        np.testing.assert_allclose(
            actual, [expected] * 2, atol=1e-4 * max(1, abs(expected).max()), err_msg=f"seed {seed}"
        )


@pytest.mark.parametrize("seed", range(1, 360, 15))  # These seeds give a channels-first batch of one scan.
def test_compiled_labels_and_heat_maps_match_onnx_runtime(seed, scans, compile_model, run_twinfer, tmp_path):
    builder, path = GeometryGraphBuilder(seed), tmp_path / "model.onnx"
    score_outputs, outputs = builder.save_geometry_model(path)
    labels = ",".join(f"{name}_{index}" for name in score_outputs for index in range(3))
    flags = ["--heat-maps"] if outputs != score_outputs else []
    compile_model(path, "--labels", labels, *flags, activation=None, calibration=scans[0].parent)
    session = create_session(path)
    lines = run_twinfer("reference", tmp_path / "model.twm", *scans[:4], "--json").stdout.splitlines()
    for scan, result in zip(scans[:4], map(json.loads, lines), strict=True):
        batch = np.tile(np.asarray(Image.open(scan), np.float32) / 255, (1, builder.channel_count, 1, 1))
        for name, (expected,) in zip(outputs, session.run(outputs, {"image": batch}), strict=True):
            values = result["scores" if name in score_outputs else "heat_maps"]
            for index, channel in enumerate(expected):
                map_tolerance = 0.15 * max(channel.std(), 0.1 * np.sqrt(np.mean(expected**2)))
                tolerance = TOLERANCE if name in score_outputs else map_tolerance
                np.testing.assert_allclose(values[f"{name}_{index}"], channel, rtol=0, atol=tolerance)


def test_cluster_matches_reference(scans, compile_model, run_twinfer, start_cluster, tmp_path):
    with start_cluster(round_trip_ms=0, bandwidth_mbit_s=0) as cluster:
        for seed in [*range(24), *range(60, 64)]:
            path = RandomGraphBuilder(seed).save_random_model(tmp_path / "model.onnx", has_selections=seed >= 60)
            compile_model(path, "--output-activation", "none", calibration=scans[0].parent)
            model = (tmp_path / "model.twm").rename(tmp_path / f"{seed}.twm")
            published = run_twinfer("model", "publish", model, "--cluster", cluster.file, "--activate", "--json")
            version = json.loads(published.stdout)["model_version"]
            options = ["--cluster", cluster.file, "--model", "test", "--version", version]
            actual = run_twinfer("infer", scans[seed], *options, "--json").stdout
            expected = run_twinfer("reference", model, scans[seed], "--json").stdout
            assert json.loads(actual)["logits_fixed_point"] == json.loads(expected)["logits_fixed_point"], seed
