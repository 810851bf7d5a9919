"""Attention and class tokens, as PyTorch's exporters spell them."""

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

    def save_transformer(self, path, form="packed", add_softmax=add_softmax):
        stream = self.add_tokens(is_class_token_first=form != "interleaved")
        queries, keys, values = self.add_heads(self.add_layer_normalization(stream), form)
        heads = self.add_node("MatMul", add_softmax(self, self.add_node("MatMul", queries, keys)), values)
        joined = self.add_reshape(self.add_node("Transpose", heads, perm=[0, 2, 1, 3]), 1, TOKEN_COUNT, WIDTH)
        stream = self.add_node("Add", stream, self.add_linear(joined))
        hidden = add_activation(self, "gelu", self.add_linear(self.add_layer_normalization(stream)))
        stream = self.add_layer_normalization(self.add_node("Add", stream, self.add_linear(hidden)))
        return self.save_model(path, self.add_linear(self.add_node("Gather", stream, self.add_integers(0), axis=1), 3))


@pytest.mark.parametrize("form", ["packed", "interleaved", "separate"])
def test_transformer_matches_onnx_runtime(form, evaluate_onnx, assert_scores, tmp_path):
    builder = TransformerBuilder()
    path = builder.save_transformer(tmp_path / "model.onnx", form)
    batch = builder.generator.normal(size=(1, 1, SIZE, SIZE)).astype(np.float32)
    np.testing.assert_allclose(
        evaluate_onnx(path, batch), create_session(path).run(None, {"image": batch}) * 2, atol=1e-4
    )
    assert_scores(path)


def test_transposed_input_keeps_the_order_of_the_tokens(compile_model, compute_logits, unseen_scans, tmp_path):
    path = TransformerBuilder().save_transformer(tmp_path / "model.onnx")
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
        lambda builder, logits: builder.add_softmax(
            builder.add_node("Add", logits, builder.add_weights(1, TOKEN_COUNT))
        ),
        lambda builder, logits: builder.add_node("Mul", builder.add_softmax(logits), builder.add_constant(2)),
        lambda builder, logits: builder.add_node("Transpose", builder.add_softmax(logits), perm=[0, 1, 3, 2]),
    ],
    ids=["no_softmax", "other_axis", "position_bias", "scaled_weights", "transposed_weights"],
)
def test_other_attention_is_refused(add_softmax, get_refusal, tmp_path):
    message = get_refusal(TransformerBuilder().save_transformer(tmp_path / "model.onnx", add_softmax=add_softmax))
    assert "1 node(s)" in message
    assert "supported only as softmax(Q K^T * scalar) V" in message


def test_position_embedding_may_only_keep_its_size(assert_scores, get_refusal, tmp_path):
    def save_model(size):
        builder = TransformerBuilder()
        sizes = builder.add_integers([1, 8, SIZE, SIZE])
        embedding = builder.add_node("Resize", builder.add_weights(1, 8, size, size), "", "", sizes, mode="cubic")
        features = builder.add_node("Relu", builder.add_node("Add", builder.add_stem(), embedding))
        return builder.save_model(tmp_path / "model.onnx", builder.add_classifier(features))

    assert "interpolate them before the export" in get_refusal(save_model(SIZE // 2))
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
def test_pair_matches_the_reference(dealer_count, compile_model, run_twinfer, start_cluster, unseen_scans, tmp_path):
    compile_model(TransformerBuilder().save_transformer(tmp_path / "model.onnx"))
    with start_cluster(dealers=dealer_count, round_trip_ms=0) as cluster:
        cluster.publish_model(tmp_path / "model.twm")
        actual = run_twinfer("infer", *unseen_scans[:2], "--cluster", cluster.file, "--model", "test", "--json").stdout
    expected = run_twinfer("reference", tmp_path / "model.twm", *unseen_scans[:2], "--json").stdout
    assert parse_logits(actual) == parse_logits(expected)
