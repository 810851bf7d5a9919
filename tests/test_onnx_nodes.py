"""The importer against the ONNX project's backend node tests, for every supported operator.

Each case runs with constant inputs, and with its first input computed from the image. It must give the expected
values or be refused, and only the forms that docs/reference/models.md excludes may be refused.
"""

import functools
import re
import warnings

import numpy as np
import pytest
from compiler_fixtures import GraphBuilder
from onnx import TensorProto, numpy_helper
from onnx.backend.test.case.node import collect_testcases

pytest_plugins = ["compiler_fixtures"]

# For each operator, a pattern of the cases that may be refused. Cases of other element types are not run.
# Every PRelu case has slopes that differ between positions, so the random graphs test that operator.
NONE = "^$"
COMPUTED_REFUSALS = {
    "Add": NONE,
    "AveragePool": "_[13]d",
    "BatchNormalization": "training_mode",
    "Clip": NONE,
    "Conv": NONE,
    "ConvTranspose": "_[13]d|autopad|output_shape|kernel_shape|group",
    "Div": "div$|div_bcast",
    "Dropout": "training",
    "Elu": NONE,
    "Erf": NONE,
    "Flatten": NONE,
    "Gelu": NONE,
    "Gemm": "rank|matrix_bias|transposeA|all_attributes",
    "GlobalAveragePool": NONE,
    "GlobalMaxPool": "_3d",
    "HardSigmoid": NONE,
    "HardSwish": NONE,
    "Identity": NONE,
    "LeakyRelu": NONE,
    "MatMul": "_[134]d|bcast",
    "MaxPool": "_[13]d",
    "Mul": "mul$|mul_bcast",
    "Neg": NONE,
    "Pad": "negative_pad_(reflect|wrap)",
    "ReduceMax": "default_axes",
    "ReduceMean": "default_axes",
    "Relu": NONE,
    "Reshape": NONE,
    "Selu": NONE,
    "Sigmoid": NONE,
    "Softmax": "axis",
    "Softplus": NONE,
    "Squeeze": NONE,
    "Sub": NONE,
    "Sum": "sum_example",
    "Tanh": NONE,
    "Transpose": NONE,
    "Unsqueeze": NONE,
}
CONSTANT_OPERATORS = [
    "Abs",
    "Add",
    "And",
    "Ceil",
    "Concat",
    "Constant",
    "ConstantOfShape",
    "Div",
    "Equal",
    "Exp",
    "Expand",
    "Flatten",
    "Floor",
    "Gather",
    "Greater",
    "GreaterOrEqual",
    "Identity",
    "Less",
    "LessOrEqual",
    "Log",
    "Max",
    "Min",
    "Mod",
    "Mul",
    "Neg",
    "Not",
    "Or",
    "Pow",
    "Reciprocal",
    "Reshape",
    "Shape",
    "Slice",
    "Split",
    "Sqrt",
    "Squeeze",
    "Sub",
    "Sum",
    "Tile",
    "Transpose",
    "Unsqueeze",
    "Where",
]
ELEMENT_TYPES = (np.float32, np.float64, np.int32, np.int64, np.bool_)
PROJECTION_COUNT = 8


@functools.cache
def collect_cases():
    with warnings.catch_warnings(action="ignore"):
        return collect_testcases(None)


def list_cases(operator):
    """Returns the name, node, opset, inputs and first output of each single-node case."""
    cases = []
    for case in collect_cases():
        nodes = case.model.graph.node
        if len(nodes) != 1 or nodes[0].op_type != operator or "expanded" in case.name:
            continue
        inputs, outputs = (
            [numpy_helper.to_array(value) if isinstance(value, TensorProto) else value for value in values]
            for values in case.data_sets[0]
        )
        is_supported = all(getattr(value, "dtype", None) in ELEMENT_TYPES for value in [*inputs, outputs[0]])
        if is_supported and outputs[0].size > 0 and np.isfinite(outputs[0]).all():
            cases.append((case.name, nodes[0], max(11, case.model.opset_import[0].version), inputs, outputs[0]))
    return cases


def add_case_node(builder, node, input_names):
    """Adds a copy of `node` whose inputs are `input_names`, except for those that it omits."""
    names = iter(input_names)
    output = builder.add_node(node.op_type, *(name and next(names) for name in node.input))
    builder.nodes[-1].attribute.extend(node.attribute)
    if node.op_type == "Split":
        builder.nodes[-1].output.extend(node.output[1:])
    return output


def add_input(values):
    """Returns a builder, the name of a computed tensor with the shape of `values`, and the channels-last batch."""
    if values.ndim == 4 and (values.shape[1] in (1, 3) or values.shape[3] not in (1, 3)):
        return GraphBuilder(input_shape=list(values.shape)), "image", values.transpose(0, 2, 3, 1)
    if values.ndim == 3:
        builder = GraphBuilder(input_shape=[1, *values.shape])
        return builder, builder.add_node("Squeeze", "image", builder.add_integers([0])), values.transpose(1, 2, 0)[None]
    # The product with an identity matrix turns the image's columns into channels.
    rows = values.reshape(len(values) if values.ndim == 2 else 1, -1)
    builder = GraphBuilder(input_shape=[len(rows), 1, 1, rows.shape[1]])
    channels = builder.add_node(
        "MatMul", builder.add_node("Flatten", "image"), builder.add_constant(np.eye(rows.shape[1]))
    )
    return builder, builder.add_node("Reshape", channels, builder.add_integers(values.shape)), rows


@pytest.mark.parametrize("operator", COMPUTED_REFUSALS)
def test_node_cases_on_a_computed_tensor(operator, evaluate_onnx, tmp_path):
    refusals = {}
    passed_count = 0
    for name, node, opset, inputs, expected in list_cases(operator):
        if inputs[0].dtype != np.float32 or inputs[0].ndim > 4 or inputs[0].size == 0:
            continue
        is_elementwise_output = operator == "Sigmoid"
        builder, tensor, batch = add_input(inputs[0].ravel() if is_elementwise_output else inputs[0])
        output = add_case_node(builder, node, [tensor, *(builder.add_constant(value, None) for value in inputs[1:])])
        expected_rows = expected.reshape(len(batch), -1) if expected.size % len(batch) == 0 else expected
        if operator not in ("Sigmoid", "Softmax"):
            projection = builder.generator.normal(size=(expected_rows.shape[-1], PROJECTION_COUNT))
            rows = builder.add_node("Reshape", output, builder.add_integers([len(batch), -1]))
            output = builder.add_node("MatMul", rows, builder.add_constant(projection))
            expected_rows = expected_rows @ projection
        result = evaluate_onnx(builder.save_model(tmp_path / "model.onnx", output, opset=opset), batch)
        if isinstance(result, str):
            refusals[name] = result.splitlines()[:2]
        else:
            np.testing.assert_allclose(result, [expected_rows] * 2, atol=1e-3 * abs(expected_rows).max(), err_msg=name)
            passed_count += 1
    print(f"{operator}: {passed_count} passed, {len(refusals)} refused")
    assert not {name: message for name, message in refusals.items() if not re.search(COMPUTED_REFUSALS[operator], name)}
    assert passed_count > 0


@pytest.mark.parametrize("operator", CONSTANT_OPERATORS)
def test_node_cases_on_constants(operator, evaluate_onnx, tmp_path):
    cases = list_cases(operator)
    assert cases
    for name, node, opset, inputs, expected in cases:
        builder = GraphBuilder(input_shape=[1, 1, 1, 1])
        output = add_case_node(builder, node, [builder.add_constant(value, None) for value in inputs])
        values = builder.add_node("Reshape", output, builder.add_integers([-1]))
        dimensions = builder.add_node("Shape", output)
        observed = builder.add_node("Concat", values, dimensions, axis=0)
        expected_row = [*expected.ravel(), *expected.shape]
        zeros = builder.add_node("MatMul", "image", builder.add_constant(np.zeros((1, len(expected_row)))))
        path = builder.save_model(tmp_path / "model.onnx", builder.add_node("Add", zeros, observed), opset=opset)
        result = evaluate_onnx(path, [0])
        assert not isinstance(result, str), f"{name}: {result}"
        np.testing.assert_allclose(result[0, 0], expected_row, rtol=1e-5, err_msg=name)
    print(f"{operator}: {len(cases)} passed")
