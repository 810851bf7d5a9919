"""Random attributes of Conv and the pools: each graph gives ONNX Runtime's result, or is refused with its cause."""

import numpy as np
import pytest
from compiler_fixtures import GraphBuilder, create_session
from onnxruntime.capi.onnxruntime_pybind11_state import Fail, InvalidArgument, RuntimeException

pytest_plugins = ["compiler_fixtures"]

GRAPH_COUNT = 200
REFUSAL_CAUSES = ("runtimes disagree", "exceeds the padded input", "covers only padding")
RUNTIME_ERROR_CAUSES = ("Dilation not supported for AutoPadType", "padding values must be non-negative")


def add_random_window(builder, tensor, operator, opset):
    generator = builder.generator
    kernel = generator.integers(1, 5, 2).tolist()
    attributes = {"kernel_shape": kernel, "strides": generator.choice([1, 1, 2, 2, 3, 4], 2).tolist()}
    if (operator != "AveragePool" or opset >= 19) and generator.random() < 0.3:
        attributes["dilations"] = generator.integers(1, 3, 2).tolist()
    if generator.random() < 0.5:
        attributes["auto_pad"] = generator.choice(["SAME_UPPER", "SAME_LOWER", "VALID"])
    else:
        attributes["pads"] = generator.integers(0, kernel * 2).tolist()
    if operator == "Conv":
        return builder.add_convolution(tensor, 2, 2, *kernel, **attributes)
    if operator == "AveragePool":
        attributes["count_include_pad"] = int(generator.integers(2))
    return builder.add_node(operator, tensor, ceil_mode=int(generator.integers(2)), **attributes)


def save_random_window(path, operator, seed):
    """The window follows an operation that the rewrites may merge with it. Returns the model's input."""
    height, width = np.random.default_rng(seed).integers(5, 14, 2).tolist()
    builder = GraphBuilder(seed=seed, input_shape=[1, 2, height, width])
    opset = (11, 19, 22)[seed % 3]
    tensor = builder.add_convolution("image", 2, 2, 1, 1)
    if seed % 4 == 0:
        tensor = builder.add_node("Pad", tensor, builder.add_integers([0, 0, 1, 0, 0, 0, 2, 1]))
    pooled = add_random_window(builder, tensor, operator, opset)
    curved = builder.add_node("LeakyRelu", pooled, alpha=0.3)
    outputs = [builder.add_node("GlobalAveragePool", curved), builder.add_node("GlobalMaxPool", pooled)]
    builder.save_model(path, *outputs, opset=opset)
    return builder.generator.normal(size=builder.input_shape).astype(np.float32)


@pytest.mark.parametrize("operator", ["Conv", "MaxPool", "AveragePool"])
def test_window_matches_onnx_runtime_or_is_refused(operator, evaluate_onnx, tmp_path):
    path = tmp_path / "model.onnx"
    matched_count = 0
    for seed in range(GRAPH_COUNT):
        batch = save_random_window(path, operator, seed)
        actual = evaluate_onnx(path, batch.transpose(0, 2, 3, 1))
        if isinstance(actual, str):
            assert any(cause in actual for cause in REFUSAL_CAUSES), actual
            continue
        try:
            expected = np.concatenate(create_session(path).run(None, {"image": batch}), axis=None)
        except (Fail, InvalidArgument, RuntimeException) as error:
            assert any(cause in str(error) for cause in RUNTIME_ERROR_CAUSES), error
            continue
        np.testing.assert_allclose(actual[:, 0], [expected] * 2, atol=1e-4, err_msg=f"seed {seed}")
        matched_count += 1
    print(f"{operator}: {matched_count} of {GRAPH_COUNT} matched")
    assert matched_count > GRAPH_COUNT / 2


@pytest.mark.parametrize(
    ("operator", "attributes"),
    [
        ("MaxPool", {"kernel_shape": [2, 2], "strides": [4, 4], "auto_pad": "SAME_UPPER"}),
        ("MaxPool", {"kernel_shape": [3, 3], "dilations": [2, 2], "auto_pad": "SAME_LOWER"}),
        ("Conv", {"kernel_shape": [1, 1], "strides": [4, 4], "auto_pad": "SAME_UPPER"}),
        (
            "AveragePool",
            {"kernel_shape": [3, 3], "strides": [2, 2], "pads": [0, 1, 0, 0], "ceil_mode": 1, "count_include_pad": 1},
        ),
    ],
)
def test_window_on_which_runtimes_disagree_is_refused(operator, attributes, get_refusal, tmp_path):
    builder = GraphBuilder(input_shape=[1, 1, 12, 11])
    weights = [builder.add_weights(1, 1, 1, 1)] if operator == "Conv" else []
    output = builder.add_classifier(builder.add_node(operator, "image", *weights, **attributes), 1)
    assert "runtimes disagree" in get_refusal(builder.save_model(tmp_path / "model.onnx", output))


@pytest.mark.parametrize(
    ("operator", "attributes"),
    [
        ("AveragePool", {"kernel_shape": [3, 3], "strides": [2, 2], "pads": [1] * 4, "count_include_pad": 1}),
        ("AveragePool", {"kernel_shape": [2, 2], "strides": [2, 2], "count_include_pad": 1}),
        ("AveragePool", {"kernel_shape": [4, 4], "strides": [3, 3], "pads": [1, 0, 0, 0]}),
        ("AveragePool", {"kernel_shape": [1, 1], "strides": [2, 2], "auto_pad": "SAME_UPPER"}),
        ("MaxPool", {"kernel_shape": [3, 3], "strides": [2, 2], "auto_pad": "SAME_LOWER"}),
        ("MaxPool", {"kernel_shape": [2, 2], "pads": [0, 0, 1, 1]}),
    ],
)
def test_window_that_equals_onnx_runtime_compiles(operator, attributes, evaluate_onnx, tmp_path):
    builder = GraphBuilder(input_shape=[1, 1, 12, 11])
    pooled = builder.add_node(operator, "image", ceil_mode=1, **attributes)
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(pooled, 1), opset=19)
    batch = builder.generator.uniform(size=builder.input_shape).astype(np.float32)
    (expected,) = create_session(path).run(None, {"image": batch})
    np.testing.assert_allclose(evaluate_onnx(path, batch), [expected] * 2, atol=1e-5)
