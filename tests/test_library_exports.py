"""Layers of the supported networks, in the nodes that Hugging Face's, Keras's and PyTorch's exports have."""

import numpy as np
import pytest
from compiler_fixtures import SIZE, GraphBuilder, create_session
from onnx import TensorProto, numpy_helper

pytest_plugins = ["compiler_fixtures"]

TOKEN_COUNT = 16


def add_reshape(builder, tensor, *dimensions):
    return builder.add_node("Reshape", tensor, builder.add_integers(dimensions))


def add_heads(builder, tokens, permutation=(0, 2, 1, 3)):
    projection = builder.add_node("MatMul", tokens, builder.add_weights(8, 8))
    return builder.add_node("Transpose", add_reshape(builder, projection, 1, -1, 2, 4), perm=permutation)


def merge_heads(builder, heads):
    return add_reshape(builder, builder.add_node("Transpose", heads, perm=[0, 2, 1, 3]), 1, -1, 8)


def add_attention(builder, tokens, add_weights):
    logits = builder.add_node("MatMul", add_heads(builder, tokens), add_heads(builder, tokens, (0, 2, 3, 1)))
    return merge_heads(builder, builder.add_node("MatMul", add_weights(logits), add_heads(builder, tokens)))


def add_leading_tokens(builder, tokens):
    return builder.add_node("Concat", builder.add_weights(1, 1, 8), builder.add_weights(1, 4, 8), tokens, axis=1)


def add_inserted_registers(builder, tokens):
    tokens = builder.add_node("Concat", builder.add_weights(1, 1, 8), tokens, axis=1)
    parts = builder.add_slice(tokens, 0, 1), builder.add_weights(1, 4, 8), builder.add_slice(tokens, 1, 99)
    return builder.add_node("Concat", *parts, builder.add_weights(1, 2, 8), axis=1)


def add_scattered_mask(builder, tokens):
    positions = builder.add_node("Range", *map(builder.add_integers, (15, 4, -2)))
    indices = builder.add_node("Unsqueeze", positions, builder.add_integers([1]))
    mask = builder.add_node(
        "ScatterND", builder.add_constant(np.zeros(TOKEN_COUNT)), indices, builder.add_constant([-100] * 6)
    )
    return add_attention(
        builder, tokens, lambda logits: builder.add_node("Softmax", builder.add_node("Add", logits, mask))
    )


def add_guarded_softmax(builder, tokens):
    def add_weights(logits):
        weights = builder.add_node("Softmax", logits)
        return builder.add_node("Where", builder.add_node("IsNaN", weights), builder.add_constant(0), weights)

    return add_attention(builder, tokens, add_weights)


def add_decomposed_einsum(builder, tokens):
    def add_weights(logits):
        shape = builder.add_node("Shape", logits)
        head_count = builder.add_node("ReduceProd", builder.add_slice(shape, 0, 2, 0))
        sizes = builder.add_node("Concat", head_count, builder.add_integers([TOKEN_COUNT, TOKEN_COUNT, 1]), axis=0)
        squeezed = builder.add_node("Squeeze", builder.add_node("Reshape", logits, sizes), builder.add_integers([3]))
        return builder.add_node("Unsqueeze", builder.add_node("Softmax", squeezed), builder.add_integers([0]))

    return add_attention(builder, tokens, add_weights)


def add_keras_attention(builder, tokens):
    """tf2onnx computes K Q^T, so the Softmax is not over the last axis."""

    def add_weights(logits):
        biased = builder.add_node("Add", logits, builder.add_weights(2, TOKEN_COUNT, TOKEN_COUNT))
        return builder.add_node("Transpose", builder.add_node("Softmax", biased, axis=2), perm=[0, 1, 3, 2])

    return add_attention(builder, tokens, add_weights)


def add_transposed_attention(builder, tokens):
    logits = builder.add_node("MatMul", add_heads(builder, tokens), add_heads(builder, tokens, (0, 2, 3, 1)))
    biased = builder.add_node("Add", logits, builder.add_weights(TOKEN_COUNT, TOKEN_COUNT))
    weights = builder.add_node("Softmax", builder.add_node("Transpose", biased, perm=[0, 1, 3, 2]), axis=-2)
    heads = builder.add_node("MatMul", add_heads(builder, tokens, (0, 2, 3, 1)), weights)
    return merge_heads(builder, builder.add_node("Transpose", heads, perm=[0, 1, 3, 2]))


def add_gelu_with_transposes(builder, tokens):
    """tf2onnx leaves the Pow of Keras's approximate GELU channels-last, and the other nodes channels-first."""
    cube = builder.add_node("Pow", builder.add_node("Transpose", tokens, perm=[1, 2, 0]), builder.add_constant(3.0))
    term = builder.add_node("Transpose", builder.add_node("Mul", cube, builder.add_constant(0.044715)), perm=[2, 0, 1])
    gate = builder.add_node(
        "Add", builder.add_node("Tanh", builder.add_node("Add", tokens, term)), builder.add_constant(1.0)
    )
    return builder.add_node("Mul", builder.add_node("Mul", tokens, builder.add_constant(0.5)), gate)


def add_attention_operator(builder, tokens):
    heads = [add_heads(builder, tokens) for _ in range(3)]
    return merge_heads(builder, builder.add_node("Attention", *heads, builder.add_weights(TOKEN_COUNT, TOKEN_COUNT)))


def add_attention_operator_with_head_counts(builder, tokens):
    operands = [builder.add_node("MatMul", tokens, builder.add_weights(8, 8)) for _ in range(3)]
    return builder.add_node("Attention", *operands, q_num_heads=2, kv_num_heads=2, scale=0.8)


def add_resized_embeddings(builder, tokens):
    for mode, coordinates in (("cubic", "half_pixel"), ("linear", "align_corners")):
        operands = builder.add_weights(1, 8, 7, 3), "", "", builder.add_integers([1, 8, 4, 4])
        resized = builder.add_node("Resize", *operands, mode=mode, coordinate_transformation_mode=coordinates)
        embeddings = builder.add_node("Transpose", add_reshape(builder, resized, 1, 8, -1), perm=[0, 2, 1])
        tokens = builder.add_node("Add", tokens, embeddings)
    return tokens


def add_thresholded_softplus(builder, tokens):
    is_large = builder.add_node("Greater", tokens, builder.add_constant(20))
    return builder.add_node("Where", is_large, tokens, builder.add_node("Softplus", tokens))


def add_channel_mean(builder, tensor):
    return builder.add_node("ReduceMean", tensor, builder.add_integers([-1]))


def add_inverse_root(builder, variance):
    return builder.add_node(
        "Reciprocal", builder.add_node("Sqrt", builder.add_node("Add", variance, builder.add_constant(0.01)))
    )


def add_rms_normalization(builder, tokens):
    mean_square = add_channel_mean(builder, builder.add_node("Pow", tokens, builder.add_constant(2)))
    return builder.add_node("Mul", tokens, add_inverse_root(builder, mean_square))


def add_keras_layer_normalization(builder, tokens):
    mean = add_channel_mean(builder, tokens)
    mean_square = add_channel_mean(builder, builder.add_node("Mul", tokens, tokens))
    variance = builder.add_node("Sub", mean_square, builder.add_node("Mul", mean, mean))
    inverse = add_inverse_root(builder, builder.add_node("Max", variance, builder.add_constant(0)))
    factors = builder.add_node("Mul", inverse, builder.add_weights(1, 8))
    offsets = builder.add_node("Sub", builder.add_weights(1, 8), builder.add_node("Mul", mean, factors))
    return builder.add_node("Add", builder.add_node("Mul", tokens, factors), offsets)


def add_pool_of_tokens(builder, tokens):
    pooled = builder.add_node("GlobalAveragePool", builder.add_node("Transpose", tokens, perm=[0, 2, 1]))
    return builder.add_node("Transpose", pooled, perm=[0, 2, 1])


def save_token_model(path, add_layer):
    builder = GraphBuilder()
    patches = add_reshape(builder, builder.add_convolution("image", 8, 1, 4, 4, strides=[4, 4]), 1, 8, -1)
    tokens = add_layer(builder, builder.add_node("Transpose", patches, perm=[0, 2, 1]))
    token_count = {add_leading_tokens: 21, add_inserted_registers: 23, add_pool_of_tokens: 1}.get(
        add_layer, TOKEN_COUNT
    )
    logits = builder.add_node(
        "Gemm", builder.add_node("Flatten", tokens), builder.add_weights(3, 8 * token_count), transB=1
    )
    return builder.save_model(path, builder.add_node("Softmax", logits), opset=23)


def assert_float_graph(path, evaluate_onnx):
    batch = np.random.default_rng(0).normal(size=(1, 1, SIZE, SIZE)).astype(np.float32)
    actual = evaluate_onnx(path, batch)
    assert not isinstance(actual, str), actual
    expected = create_session(path).run(None, {"image": batch})[0].reshape(1, -1)
    np.testing.assert_allclose(actual, [expected] * 2, atol=1e-4)


@pytest.mark.parametrize(
    "add_layer",
    [
        add_leading_tokens,
        add_inserted_registers,
        add_scattered_mask,
        add_guarded_softmax,
        add_decomposed_einsum,
        add_keras_attention,
        add_transposed_attention,
        add_gelu_with_transposes,
        add_attention_operator,
        add_attention_operator_with_head_counts,
        add_resized_embeddings,
        add_thresholded_softplus,
        add_rms_normalization,
        add_keras_layer_normalization,
        add_pool_of_tokens,
    ],
)
def test_layer_of_tokens_matches_onnx_runtime(add_layer, evaluate_onnx, assert_scores, tmp_path):
    path = save_token_model(tmp_path / "model.onnx", add_layer)
    assert_float_graph(path, evaluate_onnx)
    assert_scores(path, activation=None)


@pytest.mark.parametrize("threshold", [0, 1, 700])
def test_where_with_a_jump_is_refused(threshold, get_refusal, tmp_path):
    def add_jump(builder, tokens):
        is_large = builder.add_node("Greater", tokens, builder.add_constant(threshold))
        return builder.add_node("Where", is_large, builder.add_constant(-1), builder.add_node("Tanh", tokens))

    assert "(Where)" in get_refusal(save_token_model(tmp_path / "model.onnx", add_jump), activation=None)


@pytest.mark.parametrize("channel_count", [1, 8])
@pytest.mark.parametrize("form", ["tile", "expand", "gather", "upsample"])
def test_repetition_of_positions_is_an_upsampling(form, channel_count, evaluate_onnx, compile_model, tmp_path):
    builder = GraphBuilder()
    features = builder.add_node("Relu", builder.add_convolution("image", channel_count, 1, 2, 4, strides=[2, 4]))
    if form == "tile":
        features = builder.add_node("Transpose", features, perm=[0, 2, 3, 1])
        for axis, repeats, width in ((2, [1, 1, 2, 1, 1], 4), (3, [1, 1, 1, 4, 1], SIZE)):
            unsqueezed = builder.add_node("Unsqueeze", features, builder.add_integers([axis]))
            tiled = builder.add_node("Tile", unsqueezed, builder.add_integers(repeats))
            features = add_reshape(builder, tiled, 1, SIZE, width, channel_count)
        features = builder.add_node("Transpose", features, perm=[0, 3, 1, 2])
    elif form == "expand":
        digits = add_reshape(builder, features, 1, channel_count, 8, 1, 4, 1)
        expanded = builder.add_node("Expand", digits, builder.add_integers([2, 1, 4]))
        features = add_reshape(builder, expanded, 1, channel_count, SIZE, SIZE)
    elif form == "gather":
        for axis, factor in ((2, 2), (3, 4)):
            features = builder.add_node("Gather", features, builder.add_integers(np.arange(SIZE) // factor), axis=axis)
    else:
        features = builder.add_node("Upsample", features, scales=[1.0, 1.0, 2.0, 4.0])
    mask = builder.add_node("Sigmoid", builder.add_convolution(features, 2, channel_count, 3, 3, pads=[1] * 4))
    path = builder.save_model(tmp_path / "model.onnx", mask, opset=7 if form == "upsample" else 17)
    assert_float_graph(path, evaluate_onnx)
    compile_model(path, activation=None)


def test_logarithm_of_a_mask_is_refused_with_its_remedy(get_refusal, tmp_path):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "model.onnx", builder.add_node("LogSoftmax", builder.add_stem(), axis=1))
    assert "export its Softmax, or its logits" in get_refusal(path, activation=None)


def test_pool_that_exceeds_its_input_with_ceil_mode_is_global(evaluate_onnx, tmp_path):
    builder = GraphBuilder()
    window = {"kernel_shape": [1280] * 2, "strides": [1280] * 2, "ceil_mode": 1, "count_include_pad": 1}
    pooled = builder.add_node("Flatten", builder.add_node("AveragePool", builder.add_stem(), **window))
    assert_float_graph(builder.save_model(tmp_path / "model.onnx", pooled, opset=19), evaluate_onnx)


@pytest.mark.parametrize("is_channels_last", [False, True])
@pytest.mark.parametrize("channel_count", [1, 3])
def test_layers_decide_a_dynamic_channel_count(channel_count, is_channels_last, compile_model, tmp_path):
    models = []
    sizes = [SIZE, SIZE, channel_count] if is_channels_last else [channel_count, SIZE, SIZE]
    for input_shape in ([1, *sizes], ["batch", "first", "second", "third"]):
        builder = GraphBuilder(channel_count, input_shape=input_shape)
        image = builder.add_node("Transpose", "image", perm=[0, 3, 1, 2]) if is_channels_last else "image"
        features = builder.add_node("Relu", builder.add_convolution(image, 8, channel_count, 3, 3))
        path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(features))
        compile_model(path, "--input-size", f"{SIZE},{SIZE}")
        models.append((tmp_path / "model.twm").read_bytes())
    assert models[0] == models[1]


def test_unrestored_transposition_of_weights_is_refused(get_refusal, tmp_path):
    def add_layer(builder, tokens):
        return add_attention(builder, tokens, lambda logits: builder.add_node("Softmax", logits, axis=2))

    assert "softmax(Q K^T" in get_refusal(save_token_model(tmp_path / "model.onnx", add_layer), activation=None)


def test_keras_gelu_with_erfc_equals_gelu(evaluate_onnx, tmp_path):
    """ONNX has no Erfc, but tf2onnx writes it."""

    def add_erfc_gelu(builder, tokens):
        halves, arguments = (
            builder.add_node("Transpose", builder.add_node("Mul", tokens, builder.add_constant(factor)), perm=[0, 2, 1])
            for factor in (0.5, -(0.5**0.5))
        )
        product = builder.add_node("Mul", halves, builder.add_node("Erfc", arguments))
        return builder.add_node("Transpose", product, perm=[0, 2, 1])

    batch = np.random.default_rng(0).normal(size=(1, 1, SIZE, SIZE)).astype(np.float32)
    path = save_token_model(tmp_path / "gelu.onnx", lambda builder, tokens: builder.add_node("Gelu", tokens))
    expected = create_session(path).run(None, {"image": batch})[0]
    actual = evaluate_onnx(save_token_model(tmp_path / "erfc.onnx", add_erfc_gelu), batch)
    np.testing.assert_allclose(actual, [expected] * 2, atol=1e-4)


def save_keras_group_normalization(path, group_count, form, axes=(1, 2, 4), variance_axes=(1, 2, 4)):
    builder = GraphBuilder()
    features = builder.add_node("Transpose", builder.add_stem(), perm=[0, 2, 3, 1])
    groups = add_reshape(builder, features, -1, SIZE, SIZE, group_count, 8 // group_count)

    def add_mean(tensor, mean_axes=variance_axes):
        return builder.add_node("ReduceMean", tensor, builder.add_integers(mean_axes))

    def add_square(tensor):
        return builder.add_node("Mul", tensor, tensor)

    mean = add_mean(groups, axes)
    source = groups if form == "offset" else builder.add_node("Sub", groups, mean)
    variance = add_mean(add_square(source))
    if form != "centered":
        variance = builder.add_node("Sub", variance, add_square(add_mean(source)))
        variance = builder.add_node("Max", variance, builder.add_constant(0.0))
    scale, bias = (builder.add_weights(group_count, 8 // group_count) for _ in range(2))
    factor = builder.add_node("Mul", add_inverse_root(builder, variance), scale)
    if form == "offset":
        bias = builder.add_node("Sub", bias, builder.add_node("Mul", mean, factor))
    normalized = builder.add_node("Add", builder.add_node("Mul", source, factor), bias)
    image = builder.add_node("Transpose", add_reshape(builder, normalized, 1, SIZE, SIZE, 8), perm=[0, 3, 1, 2])
    return builder.save_model(
        path, builder.add_node("Softmax", builder.add_classifier(builder.add_node("Relu", image))), opset=18
    )


@pytest.mark.parametrize(("group_count", "form"), [(2, "corrected"), (2, "offset"), (1, "centered"), (8, "corrected")])
def test_keras_group_normalization_matches_onnx_runtime(group_count, form, evaluate_onnx, assert_scores, tmp_path):
    path = save_keras_group_normalization(tmp_path / "model.onnx", group_count, form)
    assert_float_graph(path, evaluate_onnx)
    assert_scores(path, activation=None)


@pytest.mark.parametrize(("axes", "variance_axes"), [((1, 2, 3), (1, 2, 3)), ((1, 4), (1, 4)), ((1, 2), (1, 2, 4))])
def test_normalization_over_other_axes_is_refused(axes, variance_axes, get_refusal, tmp_path):
    path = save_keras_group_normalization(tmp_path / "model.onnx", 2, "centered", axes, variance_axes)
    assert "cannot be compiled" in get_refusal(path, activation=None)


def test_nearest_resize_of_tf2onnx_matches_onnx_runtime(evaluate_onnx, tmp_path):
    builder = GraphBuilder()
    attributes = {"coordinate_transformation_mode": "tf_half_pixel_for_nn", "mode": "nearest", "nearest_mode": "floor"}
    resized = builder.add_node("Resize", builder.add_stem(), "", builder.add_constant([1, 1, 2, 0.5]), **attributes)
    assert_float_graph(builder.save_model(tmp_path / "model.onnx", resized), evaluate_onnx)


def add_unit_normalization(builder, tensor, form):
    def add_cast(name):
        return builder.add_node("Cast", name, to=TensorProto.FLOAT) if form.startswith("torch") else name

    if form == "torch_norm":
        return builder.add_node("Div", add_cast(tensor), add_cast(builder.add_node("ReduceL2", tensor, axes=[1])))
    squares = add_cast(builder.add_node("Mul", tensor, add_cast(tensor)))
    total = add_cast(builder.add_node("ReduceSum", squares, builder.add_integers([1])))
    if form != "inverse_limit":
        limit = builder.add_constant(1 if form == "large_limit" else 1e-12)
        total = builder.add_node("Add" if form == "epsilon" else "Max", total, limit)
    root = builder.add_node("Sqrt", add_cast(total))
    if form in ("torch", "other_numerator"):
        inverse = builder.add_node("Div", builder.add_constant(1 if form == "torch" else 2), root)
    else:
        inverse = builder.add_node("Reciprocal", root)
    if form == "inverse_limit":
        return builder.add_node("Mul", builder.add_node("Min", inverse, builder.add_constant(1e12)), tensor)
    return builder.add_node("Mul", tensor, inverse)


def save_unit_normalization(path, form):
    builder = GraphBuilder()
    features = builder.add_node("GlobalAveragePool", builder.add_stem())
    return builder.save_model(path, builder.add_classifier(add_unit_normalization(builder, features, form)))


@pytest.mark.parametrize("form", ["tensorflow", "torch", "torch_norm", "epsilon", "inverse_limit"])
def test_keras_unit_normalization_matches_onnx_runtime(form, evaluate_onnx, assert_scores, tmp_path):
    path = save_unit_normalization(tmp_path / "model.onnx", form)
    assert_float_graph(path, evaluate_onnx)
    assert_scores(path)


@pytest.mark.parametrize("form", ["large_limit", "other_numerator"])
def test_other_function_of_a_norm_is_refused(form, get_refusal, tmp_path):
    assert "must be a Euclidean norm" in get_refusal(save_unit_normalization(tmp_path / "model.onnx", form))


def save_keras_average_pool(path, kernel_size, stride, pads, divisor_pads):
    builder = GraphBuilder()
    features = builder.add_stem()
    value = numpy_helper.from_array(np.float32([1]))
    ones = builder.add_node("ConstantOfShape", builder.add_node("Shape", features), value=value)
    means = [
        builder.add_node(
            "AveragePool",
            builder.add_node("Pad", tensor, builder.add_integers([0, 0, *sizes[:2], 0, 0, *sizes[2:]])),
            kernel_shape=[kernel_size] * 2,
            strides=[stride] * 2,
        )
        for tensor, sizes in ((features, pads), (ones, divisor_pads))
    ]
    features = builder.add_node("Relu", builder.add_convolution(builder.add_node("Div", *means), 8, 8, 3, 3))
    return builder.save_model(path, builder.add_classifier(features))


@pytest.mark.parametrize(
    ("kernel_size", "stride", "pads"), [(3, 2, [0, 0, 1, 1]), (2, 1, [0, 0, 1, 1]), (4, 1, [1, 2, 2, 0])]
)
def test_keras_average_pool_counts_no_padding(kernel_size, stride, pads, evaluate_onnx, assert_scores, tmp_path):
    path = save_keras_average_pool(tmp_path / "model.onnx", kernel_size, stride, pads, pads)
    assert_float_graph(path, evaluate_onnx)
    assert_scores(path)


def test_average_pool_with_other_divisors_is_refused(get_refusal, tmp_path):
    path = save_keras_average_pool(tmp_path / "model.onnx", 3, 2, [0, 0, 1, 1], [1, 1, 0, 0])
    assert "differs between positions" in get_refusal(path)


@pytest.mark.parametrize(
    "form", ["training_mode", "batch_normalization", "layer_normalization", "spelled", "unit_norm"]
)
def test_normalized_weights_match_onnx_runtime(form, evaluate_onnx, tmp_path):
    """BiT and NFNet standardize each filter in the graph."""
    builder = GraphBuilder()
    weights = builder.add_weights(1, 8, 72)
    if form in ("training_mode", "batch_normalization"):
        is_training = form == "training_mode"
        parameters = [builder.add_constant(builder.generator.uniform(0.1, 0.3, 8)) for _ in range(4)]
        weights = builder.add_node("BatchNormalization", weights, *parameters, epsilon=0.01, training_mode=is_training)
        builder.nodes[-1].output.extend(["running_mean", "running_variance"] * is_training)
    elif form == "layer_normalization":
        weights = builder.add_node("LayerNormalization", weights, builder.add_weights(1, 72), builder.add_weights(1, 1))
    elif form == "spelled":
        centered = builder.add_node("Sub", weights, builder.add_node("ReduceMean", weights, axes=[2]))
        variance = builder.add_node("ReduceMean", builder.add_node("Mul", centered, centered), axes=[2])
        weights = builder.add_node("Mul", centered, add_inverse_root(builder, variance))
    else:
        weights = builder.add_node("Div", weights, builder.add_node("ReduceL2", weights, axes=[2]))
    features = builder.add_node("Conv", builder.add_stem(), add_reshape(builder, weights, 8, 8, 3, 3))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_node("Relu", features)))
    assert_float_graph(path, evaluate_onnx)
