"""Smooth activations, products, normalizations and rings of more than 32 bits."""

import json

import numpy as np
import onnx
import pytest
from activation_patterns import ACTIVATION_NAMES, add_activation, add_expression
from compiler_fixtures import SIZE, TOLERANCE, GraphBuilder, compute_float_logits, create_session
from onnx import helper
from PIL import Image
from small_models import ACCEPT_EVERY_IMAGE

pytest_plugins = ["compiler_fixtures"]


def save_block_model(path, add_block, **options):
    """Saves a classifier in which `add_block(builder, tensor)` transforms 8 channels."""
    builder = GraphBuilder()
    stem = builder.add_node("Mul", builder.add_convolution("image", 8, 1, 3, 3), builder.add_constant(4))
    return builder.save_model(path, builder.add_classifier(add_block(builder, stem)), **options)


@pytest.mark.parametrize("name", ACTIVATION_NAMES)
def test_activation_matches_onnx_runtime_for_every_input(name, evaluate_onnx, tmp_path):
    values = np.concatenate([np.linspace(-40, 40, 801), np.geomspace(1e-3, 1e3, 99), -np.geomspace(1e-3, 80, 100)])
    builder = GraphBuilder(input_shape=[1, 1, 10, 100])
    path = builder.save_model(tmp_path / "model.onnx", add_activation(builder, name, "image"))
    expected = create_session(path).run(None, {"image": values.astype(np.float32).reshape(1, 1, 10, 100)})[0]
    np.testing.assert_allclose(evaluate_onnx(path, [values]), [expected.reshape(1, -1)] * 2, rtol=2e-5, atol=2e-5)


@pytest.mark.parametrize("name", ACTIVATION_NAMES)
def test_compiled_activation_is_within_the_tolerance(name, assert_scores, tmp_path):
    assert_scores(save_block_model(tmp_path / "model.onnx", lambda builder, stem: add_activation(builder, name, stem)))


@pytest.mark.parametrize(
    "expression",
    [("Exp", "x"), ("Sqrt", ("Abs", "x")), ("Div", "x", ("Add", 1, ("Abs", "x"))), ("Pow", "x", 3), ("Div", 1, "x")],
)
def test_function_without_linear_tails_is_refused(expression, get_refusal, tmp_path):
    path = save_block_model(tmp_path / "model.onnx", lambda builder, stem: add_expression(builder, expression, stem))
    message = get_refusal(path)
    assert "1 node(s)" in message
    assert f"({expression[0]}): " in message


def test_deeply_shared_expression_is_imported_in_parts(evaluate_onnx, tmp_path):
    builder = GraphBuilder(input_shape=[1, 1, 1, 2])
    previous, tensor = "image", builder.add_node("Tanh", "image")
    for _ in range(60):
        mean = builder.add_node("Mul", builder.add_node("Add", previous, tensor), builder.add_constant(0.5))
        previous, tensor = tensor, mean
    path = builder.save_model(tmp_path / "model.onnx", tensor)
    values = np.array([[0.3, -2]])
    np.testing.assert_allclose(evaluate_onnx(path, values), [(values + 2 * np.tanh(values)) / 3] * 2, atol=1e-4)


def test_function_of_a_constant_whose_name_is_reused_is_refused(get_refusal, tmp_path):
    builder = GraphBuilder()
    name = builder.add_node("Tanh", builder.add_constant(1))
    product = builder.add_node("Mul", builder.add_stem(), name)
    builder.nodes.append(helper.make_node("Relu", [product], [name]))
    assert "is already defined" in get_refusal(
        builder.save_model(tmp_path / "model.onnx", builder.add_classifier(product))
    )


def add_excitation(builder, tensor):
    activations = add_activation(builder, "silu", tensor)
    hidden = builder.add_convolution(builder.add_node("GlobalAveragePool", activations), 4, 8, 1, 1)
    logits = builder.add_convolution(add_activation(builder, "silu", hidden), 8, 4, 1, 1)
    return builder.add_node("Mul", activations, builder.add_node("Sigmoid", logits))


def add_layer_normalization(builder, tensor):
    channels = builder.add_node("Transpose", tensor, perm=[0, 2, 3, 1])
    parameters = [builder.add_constant(builder.generator.uniform(-1, 1, 8)) for _ in range(2)]
    normalized = builder.add_node("LayerNormalization", channels, *parameters, epsilon=1e-6)
    return builder.add_node("Transpose", normalized, perm=[0, 3, 1, 2])


def add_spelled_normalization(builder, tensor):
    centered = builder.add_node("Sub", tensor, builder.add_node("ReduceMean", tensor, axes=[1]))
    variance = builder.add_node("ReduceMean", add_expression(builder, ("Pow", "x", 2), centered), axes=[1])
    return builder.add_node("Div", centered, add_expression(builder, ("Sqrt", ("Add", "x", 1e-5)), variance))


def add_unit_norm(builder, tensor):
    norm = builder.add_node("Clip", builder.add_node("ReduceL2", tensor, axes=[1]), builder.add_constant(1e-12))
    return builder.add_node("Div", tensor, builder.add_node("Expand", norm, builder.add_node("Shape", tensor)))


def add_instance_normalization(builder, tensor, channel_count=8):
    parameters = [builder.add_constant(builder.generator.uniform(-1, 1, channel_count)) for _ in range(2)]
    return builder.add_node("Relu", builder.add_node("InstanceNormalization", tensor, *parameters, epsilon=1e-3))


def add_group_normalization(builder, tensor):
    cropped = builder.add_slice(tensor, 0, 9, axis=2)
    groups = builder.add_node("Reshape", cropped, builder.add_integers([0, 2, -1]))
    normalized = add_instance_normalization(builder, groups, 2)
    image = builder.add_node("Reshape", normalized, builder.add_node("Shape", cropped))
    return builder.add_convolution(image, 8, 8, 5, 5, strides=[5, 5])


def add_log_sum_exp_pool(builder, tensor):
    return builder.add_node("ReduceLogSumExp", builder.add_slice(tensor, 0, 5, axis=2), axes=[2, 3])


BLOCKS = [
    add_excitation,
    add_layer_normalization,
    add_spelled_normalization,
    add_unit_norm,
    add_instance_normalization,
    add_group_normalization,
    add_log_sum_exp_pool,
]


@pytest.mark.parametrize("add_block", BLOCKS)
def test_block_is_within_the_tolerance(add_block, assert_scores, tmp_path):
    assert_scores(save_block_model(tmp_path / "model.onnx", add_block))


def test_only_a_tight_tolerance_takes_wide_rings(compile_model, compute_logits, unseen_scans, tmp_path):
    builder = GraphBuilder()
    tensor = builder.add_stem()
    for _ in range(3):
        tensor = builder.add_node("Relu", builder.add_convolution(tensor, 8, 8, 3, 3))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(tensor))
    compile_model(path, activation="none")
    narrow_size = (tmp_path / "model.twm").stat().st_size
    compile_model(path, "--tolerance", 1e-5, activation="none")
    assert (tmp_path / "model.twm").stat().st_size > 1.8 * narrow_size  # A weight takes 8 bytes instead of 4.
    assert abs(compute_logits(unseen_scans) - compute_float_logits(path, unseen_scans)).max() <= 1e-5


def test_deviation_far_below_the_calibrated_ones_is_out_of_range(compile_model, run_twinfer, tmp_path):
    builder = GraphBuilder()
    # The channels vanish only if the whole image has the gray level 77, as no perturbed calibration image does.
    distances = add_expression(builder, ("Abs", ("Sub", "x", 77 / 255)), "image")
    features = builder.add_node("Conv", builder.add_node("GlobalMaxPool", distances), builder.add_weights(8, 1, 1, 1))
    logits = builder.add_classifier(builder.add_node("Add", features, add_unit_norm(builder, features)))
    path = builder.save_model(tmp_path / "model.onnx", logits)
    compile_model(path, *ACCEPT_EVERY_IMAGE, activation="none")
    for level, is_out_of_range in ((77, True), (200, False)):
        Image.new("L", (SIZE, SIZE), level).save(tmp_path / "flat.png")
        output = run_twinfer("reference", tmp_path / "model.twm", tmp_path / "flat.png", "--json", check=False).stdout
        assert (json.loads(output)["clamped_activation_count"] > 0) == is_out_of_range


def test_vector_gets_several_tables_for_a_tight_tolerance(compile_model, compute_logits, unseen_scans, tmp_path):
    builder = GraphBuilder()
    logits = builder.add_node("Mul", builder.add_classifier(builder.add_stem()), builder.add_constant(8))
    path = builder.save_model(
        tmp_path / "model.onnx", add_expression(builder, ("Tanh", "x"), logits), add_activation(builder, "silu", logits)
    )
    compile_model(path, "--tolerance", 1e-4, activation="none")
    assert abs(compute_logits(unseen_scans) - compute_float_logits(path, unseen_scans)).max() <= 1e-4


def test_amplified_constant_channels_get_a_corrected_bias(assert_scores, run_twinfer, tmp_path):
    """As in EfficientNet, channels stay near the minimum of SiLU, and the next layer amplifies their small changes."""
    builder = GraphBuilder()
    inputs = builder.add_node(
        "Conv",
        "image",
        builder.add_constant(np.linspace(0.002, 0.01, 8).reshape(8, 1, 1, 1)),
        builder.add_constant(np.full(8, -1.3)),
    )
    changes = add_expression(builder, ("Mul", 400, ("Add", "x", 0.2784)), add_activation(builder, "silu", inputs))
    assert_scores(
        builder.save_model(
            tmp_path / "model.onnx",
            builder.add_classifier(builder.add_node("Relu", builder.add_convolution(changes, 8, 8, 1, 1))),
        )
    )
    description = json.loads(run_twinfer("model", "inspect", tmp_path / "model.twm", "--json").stdout)
    (spline,) = (node["spline"] for node in description["manifest"]["nodes"] if "spline" in node)
    assert len(spline["intercepts"]) <= 64  # Without the correction, it takes 256 segments.


def add_local_functions(path, functions):
    model = onnx.load(path)
    model.opset_import.append(helper.make_opsetid("vendor", 1))
    model.functions.extend(functions)
    model.ir_version = 9
    onnx.save(model, path)


def create_function(name, nodes, **options):
    opsets = [helper.make_opsetid("", 17), helper.make_opsetid("vendor", 1)]
    return helper.make_function("vendor", name, ["x"], ["y"], nodes, opsets, **options)


def test_nested_local_functions_get_their_attributes(assert_scores, tmp_path):
    leaky_relu = helper.make_node("LeakyRelu", ["x"], ["y"])
    leaky_relu.attribute.add(name="alpha", ref_attr_name="slope", type=onnx.AttributeProto.FLOAT)
    calls = [
        helper.make_node("Inner", ["x"], ["hidden"], domain="vendor", slope=-0.8),
        helper.make_node("Neg", ["hidden"], ["negated"]),
        helper.make_node("Inner", ["negated"], ["y"], domain="vendor"),
    ]
    path = save_block_model(
        tmp_path / "model.onnx",
        lambda builder, stem: builder.add_node(
            "Outer", builder.add_node("Outer", stem, domain="vendor"), domain="vendor"
        ),
    )
    inner = create_function("Inner", [leaky_relu], attribute_protos=[helper.make_attribute("slope", 0.6)])
    add_local_functions(path, [inner, create_function("Outer", calls)])
    assert_scores(path)


@pytest.mark.parametrize(("is_recursive", "expected"), [(True, "is recursive"), (False, "expand to more than")])
def test_unbounded_local_functions_are_refused(is_recursive, expected, get_refusal, tmp_path):
    path = save_block_model(
        tmp_path / "model.onnx", lambda builder, stem: builder.add_node("F0", stem, domain="vendor")
    )
    functions = []
    for index in range(30):
        callee = "F0" if is_recursive else f"F{index + 1}"
        calls = [helper.make_node(callee, [source], [target], domain="vendor") for source, target in ("xt", "ty")]
        functions.append(create_function(f"F{index}", calls))
    add_local_functions(path, functions)
    assert expected in get_refusal(path)


def test_scans_that_an_unstable_network_amplifies_are_out_of_range(
    compile_model, compute_logits, run_twinfer, tmp_path
):
    """Each square doubles the exponent of the contrast between neighbours, which is low in the smooth originals."""
    levels = np.random.default_rng(0).uniform([40, 2], [120, 7], (32, 2))
    (tmp_path / "scans").mkdir()
    scans = [tmp_path / f"scans/{index}.png" for index in range(len(levels))]
    for scan, (offset, slope) in zip(scans, levels, strict=True):
        Image.fromarray(np.tile(offset + slope * np.arange(SIZE), (SIZE, 1)).astype(np.uint8)).save(scan)
    builder = GraphBuilder()
    tensor = builder.add_node("Conv", "image", builder.add_constant([[[[-36, 36]]]]))
    for _ in range(3):
        tensor = builder.add_node("Mul", tensor, builder.add_node("Conv", tensor, builder.add_constant([[[[1]]]])))
    path = builder.save_model(
        tmp_path / "model.onnx", builder.add_node("Flatten", builder.add_node("GlobalAveragePool", tensor))
    )
    report = compile_model(path, *ACCEPT_EVERY_IMAGE, activation="none", calibration=tmp_path / "scans").stdout
    assert "0 of 24 calibration and 0 of 8 held-out images" in report
    assert abs(compute_logits(scans) - compute_float_logits(path, scans)).max() <= TOLERANCE
    Image.fromarray(np.tile(np.uint8([0, 255]), (SIZE, SIZE // 2))).save(tmp_path / "stripes.png")
    result = run_twinfer("reference", tmp_path / "model.twm", tmp_path / "stripes.png", "--json", check=False)
    assert json.loads(result.stdout)["clamped_activation_count"] > 0
