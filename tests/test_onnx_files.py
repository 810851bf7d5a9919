"""Graph forms that exporters produce, external data, and malformed or oversized files."""

import json

import numpy as np
import onnx
import pytest
from compiler_fixtures import (
    REPOSITORY,
    SIZE,
    TOLERANCE,
    GraphBuilder,
    compute_float_logits,
    compute_softmax,
    create_session,
)
from onnx import TensorProto

pytest_plugins = ["compiler_fixtures"]


@pytest.fixture
def inspect_model(run_twinfer, tmp_path):
    return lambda: json.loads(run_twinfer("model", "inspect", tmp_path / "model.twm", "--json").stdout)


def test_shared_bias_through_identity(compile_model, compute_logits, unseen_scans, tmp_path):
    builder = GraphBuilder()
    bias = builder.add_constant(np.linspace(-0.2, 0.2, 8))
    first = builder.add_node("Conv", "image", builder.add_weights(8, 1, 3, 3), bias)
    second = builder.add_node("Conv", first, builder.add_weights(8, 8, 3, 3), builder.add_node("Identity", bias))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_node("Identity", builder.add_classifier(second)))
    compile_model(path, "--output-activation", "none")
    assert abs(compute_logits(unseen_scans) - compute_float_logits(path, unseen_scans)).max() <= TOLERANCE


@pytest.mark.parametrize("batch_size", [1, 3])
def test_computed_reshape_with_a_dynamic_batch(batch_size, evaluate_onnx, tmp_path):
    builder = GraphBuilder(input_shape=["batch", 1, 4, 5])
    stem = builder.add_stem()
    size = builder.add_node("Gather", builder.add_node("Shape", stem), builder.add_integers(0))
    sizes = [builder.add_node("Unsqueeze", size, builder.add_integers([0])), builder.add_integers([-1])]
    features = builder.add_node("Reshape", stem, builder.add_node("Concat", *sizes, axis=0))
    output = builder.add_node("Gemm", features, builder.add_weights(3, 160), transB=1)
    path = builder.save_model(tmp_path / "model.onnx", output)
    batch = builder.generator.random((batch_size, 1, 4, 5), np.float32)
    np.testing.assert_allclose(
        evaluate_onnx(path, batch)[1], create_session(path).run(None, {"image": batch})[0], atol=1e-5
    )


@pytest.mark.parametrize("opset", [17, 18, onnx.defs.onnx_opset_version()])
def test_reduce_mean_keeps_its_axes(opset, evaluate_onnx, tmp_path):
    builder = GraphBuilder(input_shape=[1, 2, 2, 2])
    if opset == 17:
        mean = builder.add_node("ReduceMean", "image", axes=[2, 3])
    else:
        mean = builder.add_node("ReduceMean", "image", builder.add_integers([2, 3]))
    path = builder.save_model(tmp_path / "model.onnx", mean, opset=opset)
    assert evaluate_onnx(path, [[1, 3] * 4]).tolist() == [[[1, 3]]] * 2


@pytest.mark.parametrize("opset", [6, onnx.defs.onnx_opset_version() + 1])
def test_other_opset_is_refused(opset, evaluate_onnx, tmp_path):
    builder = GraphBuilder()
    output = builder.add_classifier(builder.add_stem())
    path = builder.save_model(tmp_path / "model.onnx", output, opset=opset)
    assert "export it with opset 7 to" in evaluate_onnx(path, np.zeros((1, SIZE * SIZE)))


@pytest.mark.parametrize(("element_type", "expected"), [(TensorProto.FLOAT, 7), (TensorProto.DOUBLE, 6)])
def test_constants_are_computed_in_their_element_type(element_type, expected, evaluate_onnx, tmp_path):
    builder = GraphBuilder(input_shape=[1, 1, 1, 1])
    factors = [builder.add_node("Cast", builder.add_constant(value), to=element_type) for value in (10, 0.7)]
    size = builder.add_node("Cast", builder.add_node("Mul", *factors), to=TensorProto.INT64)
    output = builder.add_node("Add", "image", builder.add_node("Cast", size, to=TensorProto.FLOAT))
    path = builder.save_model(tmp_path / "model.onnx", output)
    assert create_session(path).run(None, {"image": np.zeros((1, 1, 1, 1), np.float32)})[0].item() == expected
    assert evaluate_onnx(path, [0]).ravel().tolist() == [expected] * 2


def test_same_upper_pads_the_end(evaluate_onnx, tmp_path):
    builder = GraphBuilder(input_shape=[1, 1, 4, 4])
    sums = builder.add_node(
        "Conv", "image", builder.add_constant(np.ones((1, 1, 3, 3))), strides=[2, 2], auto_pad="SAME_UPPER"
    )
    output = builder.add_node("MatMul", builder.add_node("Flatten", sums), builder.add_constant(np.eye(4)))
    assert evaluate_onnx(builder.save_model(tmp_path / "model.onnx", output), np.ones((1, 16)))[1].tolist() == [
        [9, 6, 6, 4]
    ]


def test_outputs_keep_their_own_activations(compile_model, compute_logits, get_refusal, unseen_scans, tmp_path):
    builder = GraphBuilder()
    stem = builder.add_stem()
    logits = builder.add_classifier(stem)
    scores = [builder.add_node("Softmax", logits), builder.add_node("Sigmoid", builder.add_classifier(stem))]
    path = builder.save_model(tmp_path / "model.onnx", logits, *scores)
    assert "--output-activation" in get_refusal(path, "--output-activation", "none")
    compile_model(path, "--labels", "a,b,c,d,e,f", activation=None)
    expected = compute_float_logits(path, unseen_scans)
    assert abs(compute_logits(unseen_scans, "scores") - expected[:, 3:]).max() <= TOLERANCE
    assert abs(compute_logits(unseen_scans)[:, :3] - expected[:, :3]).max() <= 3 * TOLERANCE


def test_only_independent_problems_after_an_unsupported_node_are_listed(get_refusal, tmp_path):
    builder = GraphBuilder()
    tensor = builder.add_node("Cos", builder.add_stem())
    roundings = []
    for _ in range(65):
        features = builder.add_convolution(tensor, 8, 8, 1, 1)
        roundings.append(
            builder.add_node("Floor", builder.add_node("Mul", features, builder.add_node("Exp", features)))
        )
        size = builder.add_node("Cast", builder.add_node("Shape", roundings[-1], start=3), to=TensorProto.FLOAT)
        tensor = builder.add_node("Mul", roundings[-1], builder.add_node("Floor", size))
    message = get_refusal(builder.save_model(tmp_path / "model.onnx", builder.add_classifier(tensor)))
    assert "66 node(s)" in message
    assert all(f"{rounding} (Floor): the operator is supported only on constants" in message for rounding in roundings)


def build_dense_block(layer_count):
    builder = GraphBuilder()
    features = [builder.add_stem()]
    for index in range(layer_count + 1):
        joined = builder.add_node("Concat", *features, axis=1)
        tensor = builder.add_node("Relu", builder.add_normalization(joined, 8 + 4 * index))
        if index == layer_count:
            return builder, builder.add_classifier(tensor, 8 + 4 * index)
        bottleneck = builder.add_node("Relu", builder.add_convolution(tensor, 16, 8 + 4 * index, 1, 1))
        features.append(builder.add_convolution(bottleneck, 4, 16, 3, 3, pads=[1] * 4))


def test_dense_layer_takes_eight_flights(compile_model, compute_logits, inspect_model, unseen_scans, tmp_path):
    flight_counts = []
    for layer_count in (2, 5):
        builder, output = build_dense_block(layer_count)
        path = builder.save_model(tmp_path / "model.onnx", output)
        compile_model(path)
        flight_counts.append(inspect_model()["flight_count"])
        expected = compute_softmax(compute_float_logits(path, unseen_scans))
        assert abs(compute_logits(unseen_scans, "scores") - expected).max() <= TOLERANCE
    assert flight_counts[1] - flight_counts[0] == 3 * 8


def test_concatenation_opens_each_part_once(compile_model, inspect_model, tmp_path):
    byte_counts = []
    for copy_count in (1, 8):
        builder = GraphBuilder()
        joined = builder.add_node("Concat", *[builder.add_stem()] * copy_count, axis=1)
        features = builder.add_node("Relu", builder.add_convolution(joined, 8, 8 * copy_count, 1, 1))
        compile_model(builder.save_model(tmp_path / "model.onnx", builder.add_classifier(features)))
        byte_counts.append(inspect_model()["peer_bytes_per_scan"])
    assert byte_counts[1] < 1.25 * byte_counts[0]


def test_weight_residuals_reach_a_tolerance_beyond_one_ring(
    compile_model, compute_logits, inspect_model, unseen_scans, tmp_path
):
    builder = GraphBuilder()
    features = builder.add_node("Flatten", builder.add_stem())
    output = builder.add_node("Gemm", features, builder.add_weights(3, 8 * SIZE * SIZE), transB=1)
    path = builder.save_model(tmp_path / "model.onnx", output)
    convolution_counts = []
    for tolerance in (0.1, 0.0002):
        compile_model(path, "--output-activation", "none", "--tolerance", tolerance)
        assert abs(compute_logits(unseen_scans) - compute_float_logits(path, unseen_scans)).max() <= tolerance
        convolution_counts.append(sum(layer["operation"] == "convolution" for layer in inspect_model()["layers"]))
    assert convolution_counts[0] == 2 < convolution_counts[1]


def test_external_data(compile_model, get_refusal, tmp_path):
    builder = GraphBuilder()
    output = builder.add_classifier(builder.add_stem())
    models = []
    for options in ({}, {"save_as_external_data": True, "location": "weights.data", "size_threshold": 0}):
        path = builder.save_model(tmp_path / "model.onnx", output, **options)
        compile_model(path)
        models.append((tmp_path / "model.twm").read_bytes())
        (tmp_path / "model.twm").unlink()
    assert models[0] == models[1]

    data = tmp_path / "weights.data"
    linked_path = tmp_path / "linked" / path.name
    linked_path.parent.mkdir()
    linked_path.write_bytes(path.read_bytes())
    linked_path.with_name(data.name).symlink_to(data)
    assert "symbolic link that leaves the model's directory" in get_refusal(linked_path)

    data.write_bytes(data.read_bytes()[:-1])
    assert f"{data} is truncated" in get_refusal(path)
    data.unlink()
    assert f"cannot read the external data file {data}" in get_refusal(path)
    model = onnx.load(path, load_external_data=False)
    for location in ("../weights.data", str(data)):
        for initializer in model.graph.initializer:
            initializer.external_data[0].value = location
        path.write_bytes(model.SerializeToString())
        assert "in or below the model's directory" in get_refusal(path)


def build_huge_initializer(builder):
    builder.initializers.append(TensorProto(name="huge", data_type=TensorProto.FLOAT, dims=[1 << 20, 1 << 20]))
    return builder.add_node("Add", "image", "huge"), "more than"


def build_huge_constant(builder):
    return builder.add_node("ConstantOfShape", builder.add_integers([1 << 14, 1 << 14])), "far larger"


def build_huge_tensor(builder):
    tensor = builder.add_stem()
    for _ in range(40):
        tensor = builder.add_node("Concat", tensor, tensor, axis=1)
    return tensor, "exceeds"


def build_long_chain(builder):
    tensor = builder.add_stem()
    for _ in range(20000):
        tensor = builder.add_node("Relu", tensor)
    return builder.add_classifier(tensor), "above the limits"


def build_cycle(builder):
    return builder.add_node("Relu", builder.add_node("Relu", "relu_1")), "earlier node"


def build_division_by_zero(builder):
    return builder.add_node("Div", "image", builder.add_constant(0)), "NaN or infinity"


def build_valid_pool_with_ceil_mode(builder):
    """The specification gives 7 rows and ONNX Runtime 8."""
    pool = builder.add_node("MaxPool", "image", kernel_shape=[3, 3], strides=[2, 2], auto_pad="VALID", ceil_mode=1)
    return builder.add_classifier(pool, 1), "runtimes disagree"


def build_huge_pad_value(builder):
    pads, value = builder.add_integers([0, 0, 0, 0, 0, 0, 1, 1]), builder.add_constant(-1e9)
    pool = builder.add_node("MaxPool", builder.add_node("Pad", builder.add_stem(), pads, value), kernel_shape=[2, 2])
    return builder.add_classifier(pool), "constant_value is -1e+09"


def build_huge_clip_limits(builder):
    clipped = builder.add_node("Clip", builder.add_stem(), builder.add_constant(-1e9), builder.add_constant(1e9))
    return builder.add_classifier(clipped), "limit is -1e+09"


def test_training_normalization_of_an_early_opset_is_refused(get_refusal, tmp_path):
    builder = GraphBuilder()
    normalized = builder.add_normalization(builder.add_stem())
    builder.nodes[-1].output.extend(["mean", "variance", "saved_mean", "saved_variance"])
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(normalized), opset=13)
    assert "evaluation mode" in get_refusal(path)


@pytest.mark.parametrize(
    "build_graph",
    [
        build_valid_pool_with_ceil_mode,
        build_huge_pad_value,
        build_huge_clip_limits,
        build_huge_initializer,
        build_huge_constant,
        build_huge_tensor,
        build_long_chain,
        build_cycle,
        build_division_by_zero,
    ],
)
def test_bad_graph_is_refused(build_graph, get_refusal, tmp_path):
    builder = GraphBuilder()
    output, expected = build_graph(builder)
    assert expected in get_refusal(builder.save_model(tmp_path / "model.onnx", output))


def test_oversized_file_is_refused(get_refusal, tmp_path):
    with (tmp_path / "model.onnx").open("wb") as file:
        file.truncate(3 << 30)
    assert "model.onnx" in get_refusal(tmp_path / "model.onnx")


@pytest.mark.parametrize("exporter", ["torchscript", "dynamo"])
def test_pytorch_exporters(exporter, compile_model, compute_logits, unseen_scans):
    """write_pytorch_exports.py wrote these files."""
    path = REPOSITORY / f"tests/data/pytorch_exports/{exporter}.onnx"
    compile_model(path)
    assert abs(compute_logits(unseen_scans, "scores") - compute_float_logits(path, unseen_scans)).max() <= TOLERANCE


def test_labels_follow_the_scores_and_not_their_logits(compile_model, compute_logits, unseen_scans, tmp_path):
    builder = GraphBuilder()
    stem = builder.add_stem()
    logits = builder.add_classifier(stem)
    scores = [builder.add_node("Sigmoid", builder.add_classifier(stem)), builder.add_node("Softmax", logits)]
    path = builder.save_model(tmp_path / "model.onnx", logits, *scores)
    report = compile_model(path, "--labels", "a,b,c,d,e,f", activation=None).stdout
    expected = compute_float_logits(path, unseen_scans)[:, 3:]
    assert abs(compute_logits(unseen_scans, "scores") - expected).max() <= TOLERANCE
    assert f"Output '{scores[1]}' has the labels d,e,f." in report


def test_long_names_compile(assert_scores, tmp_path):
    builder = GraphBuilder()
    builder.add_classifier(builder.add_stem())
    builder.nodes[0].name = builder.nodes[-1].output[0] = name = "層" * 200
    assert_scores(builder.save_model(tmp_path / "model.onnx", name))


def test_concatenation_of_300_tensors_compiles(assert_scores, tmp_path):
    builder = GraphBuilder()
    parts = [builder.add_node("Relu", builder.add_convolution("image", 1, 1, 8, 8, strides=[8, 8])) for _ in range(3)]
    output = builder.add_classifier(builder.add_node("Concat", *parts * 100, axis=1), 300)
    assert_scores(builder.save_model(tmp_path / "model.onnx", output))


@pytest.mark.parametrize("labels", ['["a", "b", "c"]', "['a', 'b', 'c']", "[a,b,c]"])
def test_labels_as_a_list_literal_are_refused(labels, get_refusal, tmp_path):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_stem()))
    model = onnx.load(path)
    onnx.helper.set_model_props(model, {"twinfer.labels": labels})
    onnx.save(model, path)
    assert "without brackets and quotes" in get_refusal(path)
