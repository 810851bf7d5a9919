"""Attention and class tokens, as PyTorch's exporters spell them."""

import json

import numpy as np
import pytest
from activation_patterns import add_activation
from compiler_fixtures import SIZE, TOLERANCE, GraphBuilder, create_session
from conftest import parse_logits
from PIL import Image

pytest_plugins = ["compiler_fixtures"]

WIDTH, HEAD_COUNT, TOKEN_COUNT = 12, 3, 13


class TransformerBuilder(GraphBuilder):
    def add_reshape(self, tensor, *dimensions):
        return self.add_node("Reshape", tensor, self.add_integers(dimensions))

    def add_linear(self, tensor, output_count=WIDTH):
        product = self.add_node(
            "MatMul", tensor, self.add_constant(self.generator.normal(0, 0.3, (WIDTH, output_count)))
        )
        return self.add_node("Add", self.add_constant(self.generator.normal(0, 0.1, output_count)), product)

    def add_layer_normalization(self, tensor):
        return self.add_node("LayerNormalization", tensor, self.add_constant(self.generator.uniform(0.5, 1.5, WIDTH)))

    def add_tokens(self, is_class_token_first=True):
        patches = self.add_convolution("image", WIDTH, 1, 4, 5, strides=[4, 5])
        tokens = self.add_node("Transpose", self.add_reshape(patches, 1, WIDTH, -1), perm=[0, 2, 1])
        parts = [self.add_constant(self.generator.normal(size=(1, 1, WIDTH))), tokens]
        joined = self.add_node("Concat", *parts[:: 1 if is_class_token_first else -1], axis=1)
        return self.add_node("Add", joined, self.add_constant(self.generator.normal(0, 0.5, (1, TOKEN_COUNT, WIDTH))))

    def add_heads(self, tensor, form):
        """Returns the queries, the transposed keys and the values."""
        if form == "separate":
            heads = [self.add_reshape(self.add_linear(tensor), 1, TOKEN_COUNT, HEAD_COUNT, -1) for _ in range(3)]
            orders = [[0, 2, 1, 3], [0, 2, 3, 1], [0, 2, 1, 3]]
            return [self.add_node("Transpose", head, perm=order) for head, order in zip(heads, orders, strict=True)]
        sizes, order = ((3, HEAD_COUNT), [2, 0, 3, 1, 4]) if form == "packed" else ((HEAD_COUNT, 3), [3, 0, 2, 1, 4])
        packed = self.add_reshape(self.add_linear(tensor, 3 * WIDTH), 1, TOKEN_COUNT, *sizes, -1)
        parts = self.add_split(self.add_node("Transpose", packed, perm=order), 3, axis=0)
        queries, keys, values = (self.add_node("Squeeze", part, self.add_integers([0])) for part in parts)
        keys = self.add_node("Transpose", self.add_reshape(keys, HEAD_COUNT, TOKEN_COUNT, -1), perm=[0, 2, 1])
        return queries, self.add_reshape(keys, 1, HEAD_COUNT, -1, TOKEN_COUNT), values

    def add_softmax(self, logits):
        return self.add_node("Softmax", self.add_node("Div", logits, self.add_constant(2)))

    def add_biased_softmax(self, logits):
        bias = self.add_constant(self.generator.normal(0, 2, (HEAD_COUNT, TOKEN_COUNT, TOKEN_COUNT)))
        return self.add_softmax(self.add_node("Add", bias, logits))

    def save_transformer(self, path, form="packed", add_softmax=add_softmax):
        stream = self.add_tokens(is_class_token_first=form != "interleaved")
        queries, keys, values = self.add_heads(self.add_layer_normalization(stream), form)
        heads = self.add_node("MatMul", add_softmax(self, self.add_node("MatMul", queries, keys)), values)
        joined = self.add_reshape(self.add_node("Transpose", heads, perm=[0, 2, 1, 3]), 1, TOKEN_COUNT, WIDTH)
        stream = self.add_node("Add", stream, self.add_linear(joined))
        hidden = add_activation(self, "gelu", self.add_linear(self.add_layer_normalization(stream)))
        stream = self.add_layer_normalization(self.add_node("Add", stream, self.add_linear(hidden)))
        return self.save_model(path, self.add_linear(self.add_node("Gather", stream, self.add_integers(0), axis=1), 3))


class SwinBuilder(TransformerBuilder):
    """Tokens of 8 rows and 12 columns, in windows of 4 by 3. The dimensions are batch, rows, columns and channels."""

    def __init__(self, query_factor=1, mask_value=-100):
        super().__init__()
        self.query_factor = query_factor
        self.mask_value = mask_value

    def add_transpose(self, tensor, *permutation):
        return self.add_node("Transpose", tensor, perm=permutation)

    def add_roll(self, tensor, shifts):
        for axis, shift in enumerate(shifts, 1):
            parts = self.add_slice(tensor, shift, 1000, axis), self.add_slice(tensor, 0, shift, axis)
            tensor = self.add_node("Concat", *parts, axis=axis)
        return tensor

    def add_window_attention(self, tensor, is_dilated):
        sizes, permutation = ((4, 2, 3, 4), (0, 2, 4, 1, 3, 5)) if is_dilated else ((2, 4, 4, 3), (0, 1, 3, 2, 4, 5))
        windows = self.add_transpose(self.add_reshape(tensor, 1, *sizes, WIDTH), *permutation)
        packed = self.add_linear(self.add_reshape(windows, 8, 12, WIDTH), 3 * WIDTH)
        parts = self.add_transpose(self.add_reshape(packed, 8, 12, 3, HEAD_COUNT, -1), 2, 0, 3, 1, 4)
        queries, keys, values = (self.add_node("Gather", parts, self.add_integers(index)) for index in range(3))
        queries = self.add_node("Mul", queries, self.add_constant(self.query_factor))
        logits = self.add_node("MatMul", queries, self.add_transpose(keys, 0, 1, 3, 2))
        logits = self.add_node("Add", logits, self.add_constant(self.generator.normal(0, 2, (1, HEAD_COUNT, 12, 12))))
        regions = self.generator.integers(2, size=(1, 8, 1, 12, 1))
        mask = self.add_constant(self.mask_value * (regions != regions.swapaxes(3, 4)))
        logits = self.add_node("Add", self.add_reshape(logits, 1, 8, HEAD_COUNT, 12, 12), mask)
        heads = self.add_node("MatMul", self.add_softmax(self.add_reshape(logits, 8, HEAD_COUNT, 12, 12)), values)
        windows = self.add_linear(self.add_reshape(self.add_transpose(heads, 0, 2, 1, 3), 8, 12, WIDTH))
        image = self.add_transpose(self.add_reshape(windows, 1, 2, 4, 4, 3, WIDTH), 0, 1, 3, 2, 4, 5)
        return self.add_reshape(image, 1, 8, 12, WIDTH)

    def save_swin(self, path, is_dilated=False):
        patches = self.add_convolution("image", WIDTH, 1, 2, 5, strides=[2, 1])
        stream = self.add_transpose(patches, 0, 2, 3, 1)
        mixed = self.add_window_attention(self.add_roll(self.add_layer_normalization(stream), (2, 1)), is_dilated)
        stream = self.add_node("Add", stream, self.add_roll(mixed, (-2, -1)))
        patches = self.add_transpose(self.add_reshape(stream, 1, 4, 2, 4, 3, WIDTH), 0, 1, 3, 4, 2, 5)
        merged = self.add_node("Relu", self.add_reshape(patches, 1, 4, 4, 6 * WIDTH))
        features = self.add_node("Flatten", merged)
        return self.save_model(path, self.add_node("Gemm", features, self.add_weights(3, 96 * WIDTH), transB=1))


def save_attention_pooling(path, query_count):
    builder = TransformerBuilder()
    _, keys, values = builder.add_heads(builder.add_layer_normalization(builder.add_tokens()), "separate")
    latents = builder.add_linear(builder.add_constant(builder.generator.normal(size=(1, query_count, WIDTH))))
    queries = builder.add_node(
        "Transpose", builder.add_reshape(latents, 1, query_count, HEAD_COUNT, -1), perm=[0, 2, 1, 3]
    )
    heads = builder.add_node("MatMul", builder.add_softmax(builder.add_node("MatMul", queries, keys)), values)
    joined = builder.add_reshape(builder.add_node("Transpose", heads, perm=[0, 2, 1, 3]), 1, -1)
    return builder.save_model(
        path, builder.add_node("Gemm", joined, builder.add_weights(3, query_count * WIDTH), transB=1)
    )


TRANSFORMERS = {
    "packed": lambda path: TransformerBuilder().save_transformer(path, "packed"),
    "interleaved": lambda path: TransformerBuilder().save_transformer(path, "interleaved"),
    "separate": lambda path: TransformerBuilder().save_transformer(path, "separate"),
    "bias": lambda path: TransformerBuilder().save_transformer(path, add_softmax=TransformerBuilder.add_biased_softmax),
    "swin": lambda path: SwinBuilder().save_swin(path),
    # The mask exceeds the product's bound, so the logits are truncated before it.
    "swin_with_small_queries": lambda path: SwinBuilder(query_factor=1e-3).save_swin(path),
    "one_constant_query": lambda path: save_attention_pooling(path, 1),
    "two_constant_queries": lambda path: save_attention_pooling(path, 2),
}


@pytest.mark.parametrize("name", TRANSFORMERS)
def test_transformer_matches_onnx_runtime(name, evaluate_onnx, assert_scores, tmp_path):
    path = TRANSFORMERS[name](tmp_path / "model.onnx")
    batch = np.random.default_rng(0).normal(size=(1, 1, SIZE, SIZE)).astype(np.float32)
    np.testing.assert_allclose(
        evaluate_onnx(path, batch), create_session(path).run(None, {"image": batch}) * 2, atol=1e-4
    )
    assert_scores(path)


@pytest.mark.parametrize("has_other_reader", [False, True])
def test_residual_stream_is_centered_by_its_weights(has_other_reader, assert_scores, run_twinfer, tmp_path):
    builder = TransformerBuilder()
    tokens = builder.add_tokens()
    hidden = builder.add_node("Relu", builder.add_linear(builder.add_layer_normalization(tokens)))
    stream = builder.add_layer_normalization(builder.add_node("Add", tokens, builder.add_linear(hidden)))
    if has_other_reader:
        stream = builder.add_node("Add", stream, tokens)
    output = builder.add_linear(builder.add_node("Gather", stream, builder.add_integers(1), axis=1), 3)
    assert_scores(builder.save_model(tmp_path / "model.onnx", output))
    assert ("/center" in run_twinfer("model", "inspect", tmp_path / "model.twm").stdout) == has_other_reader


def test_last_attention_has_only_the_query_of_the_class_token(compile_model, run_twinfer, tmp_path):
    compile_model(TransformerBuilder().save_transformer(tmp_path / "model.onnx"))
    table = run_twinfer("model", "inspect", tmp_path / "model.twm").stdout
    assert f" {HEAD_COUNT}x{TOKEN_COUNT}x1 " in table
    assert f" {HEAD_COUNT}x{TOKEN_COUNT}x{TOKEN_COUNT} " not in table


def test_operands_that_hardly_affect_the_scores_keep_eight_bits(compile_model, run_twinfer, tmp_path):
    """With fewer, their rounding errors reach their limits, and put ordinary scans out of range."""
    compile_model(SwinBuilder(query_factor=1e-3).save_swin(tmp_path / "model.onnx"))
    manifest = json.loads(run_twinfer("model", "inspect", tmp_path / "model.twm", "--json").stdout)["manifest"]
    suffixes = ("/queries/rescale", "/keys/rescale", "/values")
    bit_counts = [
        node["requantize"]["activation_bits"] for node in manifest["nodes"] if node["name"].endswith(suffixes)
    ]
    assert len(bit_counts) == 3
    assert min(bit_counts) >= 8


def test_dilated_windows_and_infinite_masks_are_refused(get_refusal, tmp_path):
    assert "windows of adjacent ones" in get_refusal(SwinBuilder().save_swin(tmp_path / "model.onnx", is_dilated=True))
    assert "mask with -100" in get_refusal(SwinBuilder(mask_value=-1e9).save_swin(tmp_path / "model.onnx"))


def test_concatenation_of_rows_that_is_no_roll_is_refused(get_refusal, tmp_path):
    builder = TransformerBuilder()
    stem = builder.add_stem()
    rows = builder.add_node("Concat", builder.add_slice(stem, 3, SIZE, 2), builder.add_slice(stem, 1, 4, 2), axis=2)
    assert "or as in a roll" in get_refusal(builder.save_model(tmp_path / "model.onnx", builder.add_classifier(rows)))


@pytest.mark.parametrize("name", ["packed", "swin"])
def test_transposed_input_keeps_the_order_of_the_tokens(name, compile_model, compute_logits, unseen_scans, tmp_path):
    path = TRANSFORMERS[name](tmp_path / "model.onnx")
    compile_model(path, "--transpose", activation="none")
    session = create_session(path)
    images = [np.asarray(Image.open(scan), np.float32).T[None, None] / 255 for scan in unseen_scans]
    expected = [session.run(None, {"image": image})[0][0] for image in images]
    np.testing.assert_allclose(compute_logits(unseen_scans), expected, rtol=0, atol=TOLERANCE)


@pytest.mark.parametrize(
    "add_softmax",
    [
        lambda builder, logits: logits,
        lambda builder, logits: builder.add_node("Softmax", logits, axis=2),
        lambda builder, logits: builder.add_node("Add", builder.add_softmax(logits), builder.add_weights(1, 1)),
        lambda builder, logits: builder.add_softmax(builder.add_node("Add", logits, logits)),
        lambda builder, logits: builder.add_reshape(
            builder.add_softmax(builder.add_reshape(logits, 1, HEAD_COUNT, -1)), 1, HEAD_COUNT, TOKEN_COUNT, -1
        ),
        lambda builder, logits: builder.add_node("Mul", builder.add_softmax(logits), builder.add_constant(2)),
        lambda builder, logits: builder.add_node("Transpose", builder.add_softmax(logits), perm=[0, 1, 3, 2]),
    ],
    ids=[
        "no_softmax",
        "other_axis",
        "shifted_weights",
        "computed_bias",
        "merged_queries",
        "scaled_weights",
        "transposed_weights",
    ],
)
def test_other_attention_is_refused(add_softmax, get_refusal, tmp_path):
    message = get_refusal(TransformerBuilder().save_transformer(tmp_path / "model.onnx", add_softmax=add_softmax))
    assert "1 node(s)" in message
    assert "supported only as softmax(Q K^T * scalar + constant) V" in message


def test_position_embedding_is_resized_only_with_a_plain_filter(assert_scores, get_refusal, tmp_path):
    def save_model(size, **attributes):
        builder = TransformerBuilder()
        sizes = builder.add_integers([1, 8, SIZE, SIZE])
        embedding = builder.add_node(
            "Resize", builder.add_weights(1, 8, size, size), "", "", sizes, mode="cubic", **attributes
        )
        features = builder.add_node("Relu", builder.add_node("Add", builder.add_stem(), embedding))
        return builder.save_model(tmp_path / "model.onnx", builder.add_classifier(features))

    assert "interpolate them before the export" in get_refusal(save_model(SIZE // 2, exclude_outside=1))
    assert_scores(save_model(SIZE // 2))
    assert_scores(save_model(SIZE))


def test_attention_over_too_many_tokens_is_refused_before_calibration(get_refusal, tmp_path):
    builder = TransformerBuilder(input_shape=[1, 1, 128, 120])
    keys = builder.add_reshape(builder.add_stem(), 1, 8, -1)
    tokens = builder.add_node("Transpose", keys, perm=[0, 2, 1])
    mixed = builder.add_node("MatMul", builder.add_softmax(builder.add_node("MatMul", tokens, keys)), tokens)
    path = builder.save_model(tmp_path / "model.onnx", builder.add_node("ReduceMean", mixed, axes=[1], keepdims=0))
    assert "tensor elements" in get_refusal(path, calibration=tmp_path / "missing")


def test_output_with_shuffled_channels_is_refused(get_refusal, tmp_path):
    builder = TransformerBuilder()
    means = builder.add_reshape(builder.add_node("GlobalAveragePool", builder.add_stem()), 1, 2, 4)
    output = builder.add_node("Flatten", builder.add_node("Transpose", means, perm=[0, 2, 1]))
    assert "channels that a Transpose has split" in get_refusal(builder.save_model(tmp_path / "model.onnx", output))


@pytest.mark.parametrize("dealer_count", [1, 0])
@pytest.mark.parametrize("name", ["packed", "swin"])
def test_pair_matches_the_reference(
    name, dealer_count, compile_model, run_twinfer, start_cluster, unseen_scans, tmp_path
):
    compile_model(TRANSFORMERS[name](tmp_path / "model.onnx"))
    with start_cluster(dealers=dealer_count, round_trip_ms=0) as cluster:
        cluster.publish_model(tmp_path / "model.twm")
        actual = run_twinfer("infer", *unseen_scans[:2], "--cluster", cluster.file, "--model", "test", "--json").stdout
    expected = run_twinfer("reference", tmp_path / "model.twm", *unseen_scans[:2], "--json").stdout
    assert parse_logits(actual) == parse_logits(expected)
