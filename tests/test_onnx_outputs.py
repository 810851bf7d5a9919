"""What follows the final activation: the client computes it, unless that would reveal what the graph withholds."""

import functools
import json

import numpy as np
import pytest
from compiler_fixtures import GraphBuilder, compute_float_logits
from onnx import TensorProto

pytest_plugins = ["compiler_fixtures"]


@pytest.fixture
def save_model(tmp_path):
    """Saves a classifier with three logits, whose output is `add_suffix(builder, logits)`."""

    def save_classifier(add_suffix):
        builder = GraphBuilder()
        return builder.save_model(
            tmp_path / "model.onnx", add_suffix(builder, builder.add_classifier(builder.add_stem()))
        )

    return save_classifier


def apply_constant(builder, operator, tensor, constant):
    return builder.add_node(operator, tensor, builder.add_constant(constant))


def scale_to_operating_points(builder, logits, thresholds=(0.2, 0.45, 0.7), upper_offset=1):
    scores, thresholds = builder.add_node("Sigmoid", logits), np.array(thresholds)
    lower = apply_constant(builder, "Div", scores, 2 * thresholds)
    complement = apply_constant(
        builder, "Div", builder.add_node("Sub", builder.add_constant(1), scores), 2 - 2 * thresholds
    )
    upper = builder.add_node("Sub", builder.add_constant(upper_offset), complement)
    return builder.add_node("Where", apply_constant(builder, "Less", scores, thresholds), lower, upper)


def find_true_indices(builder, mask):
    return builder.add_node("Transpose", builder.add_node("NonZero", mask), perm=[1, 0])


def select_by_mask(builder, tensor, mask):
    return builder.add_node("GatherND", tensor, find_true_indices(builder, mask))


def assign_by_mask_with_slice(builder, target, mask, updates, step=None):
    """`target[mask] = updates` from PyTorch's TorchScript exporter."""
    indices = find_true_indices(builder, builder.add_node("Expand", mask, builder.add_node("Shape", target)))
    limits = [builder.add_integers([0]), builder.add_node("Shape", indices, end=1), builder.add_integers([0])]
    if step:
        limits = [builder.add_integers([value]) for value in (-1, -100, 0, step)]
    updates = builder.add_node("Slice", builder.add_node("Reshape", updates, builder.add_integers([-1])), *limits)
    return builder.add_node("ScatterND", target, indices, updates)


def assign_by_mask_with_expand(builder, target, mask, updates):
    """`target[mask] = updates` from PyTorch's default exporter."""
    flat_mask = builder.add_node("Reshape", mask, builder.add_integers([-1]))
    count = builder.add_node("ReduceSum", builder.add_node("Cast", flat_mask, to=TensorProto.INT64))
    updates = builder.add_node("Reshape", builder.add_node("Expand", updates, count), builder.add_integers([-1]))
    return builder.add_node("ScatterND", target, find_true_indices(builder, mask), updates)


def scale_as_torchxrayvision(builder, logits, assign_by_mask=assign_by_mask_with_expand, thresholds=(0.2, np.nan, 0.7)):
    """A class whose threshold is NaN has the score 0.5."""
    scores, one = builder.add_node("Sigmoid", logits), builder.add_constant(1)
    thresholds = builder.add_node("Expand", builder.add_constant(thresholds), builder.add_node("Shape", scores))
    is_trained = builder.add_node("Not", builder.add_node("IsNaN", thresholds))
    is_below = builder.add_node("Less", scores, thresholds)
    low_mask = builder.add_node("And", is_below, is_trained)
    high_mask = builder.add_node("And", builder.add_node("Not", is_below), is_trained)
    low_divisor = apply_constant(builder, "Mul", select_by_mask(builder, thresholds, low_mask), 2)
    lower = builder.add_node("Div", select_by_mask(builder, scores, low_mask), low_divisor)
    high_score, high_threshold = (
        builder.add_node("Sub", one, select_by_mask(builder, tensor, high_mask)) for tensor in (scores, thresholds)
    )
    complement = builder.add_node("Div", high_score, apply_constant(builder, "Mul", high_threshold, 2))
    result = assign_by_mask(builder, builder.add_constant([[0.5] * 3]), low_mask, lower)
    return assign_by_mask(builder, result, high_mask, builder.add_node("Sub", one, complement))


def scale_with_masks(builder, logits):
    scores = builder.add_node("Softmax", logits)
    is_high = apply_constant(builder, "GreaterOrEqual", scores, 0.25)
    parts = [(builder.add_node("Not", is_high), apply_constant(builder, "Mul", scores, 2))]
    parts.append((is_high, builder.add_node("Sqrt", scores)))
    masks = [builder.add_node("Cast", mask, to=TensorProto.FLOAT) for mask, _ in parts]
    return builder.add_node(
        "Sum", *(builder.add_node("Mul", mask, part[1]) for mask, part in zip(masks, parts, strict=True))
    )


def calibrate_odds(builder, logits):
    scores = apply_constant(builder, "Pow", builder.add_node("Sigmoid", logits), 0.7)
    return builder.add_node("Div", scores, apply_constant(builder, "Add", scores, 0.3))


def convert_to_percent(builder, logits):
    return apply_constant(builder, "Mul", builder.add_node("Softmax", logits), 100)


def guard_logarithm(builder, logits):
    scores = builder.add_node("Clip", builder.add_node("Sigmoid", logits), builder.add_constant(1e-7))
    return builder.add_node("Neg", builder.add_node("Log", scores))


def undo_log_softmax(builder, logits):
    return builder.add_node("Exp", builder.add_node("LogSoftmax", logits))


def join_complement(builder, logits):
    score = builder.add_node("Sigmoid", builder.add_slice(logits, 0, 1))
    return builder.add_node("Concat", builder.add_node("Sub", builder.add_constant(1), score), score, axis=1)


def reorder_softmax(builder, logits):
    scaled = apply_constant(builder, "Mul", builder.add_node("Softmax", logits), [1, 2, 3])
    return builder.add_node("Gather", scaled, builder.add_integers([2, 0, 1]), axis=1)


@pytest.mark.parametrize(
    "add_suffix",
    [
        scale_to_operating_points,
        scale_as_torchxrayvision,
        functools.partial(scale_as_torchxrayvision, assign_by_mask=assign_by_mask_with_slice),
        scale_with_masks,
        calibrate_odds,
        convert_to_percent,
        guard_logarithm,
        undo_log_softmax,
        join_complement,
        reorder_softmax,
    ],
)
def test_arithmetic_after_the_activation(add_suffix, save_model, assert_scores):
    assert_scores(save_model(add_suffix), activation=None)


@pytest.mark.parametrize("operators", [["LogSoftmax"], ["Softmax", "Log"], ["Sigmoid", "Log", "Identity"]])
def test_logarithms_become_probabilities(operators, save_model, assert_scores):
    def add_suffix(builder, tensor):
        for operator in operators:
            tensor = builder.add_node(operator, tensor)
        return tensor

    assert_scores(save_model(add_suffix), activation=None, convert_output=np.exp)


def slice_before_sigmoid(builder, logits):
    return builder.add_node("Sigmoid", builder.add_slice(logits, 1, 2))


def slice_after_sigmoid(builder, logits):
    return builder.add_node("Gather", builder.add_node("Sigmoid", logits), builder.add_integers([2, 0]), axis=1)


def select_from_binary_softmax(builder, logits):
    return builder.add_split(builder.add_node("Softmax", builder.add_slice(logits, 0, 2)), 2, axis=1)[1]


def mask_class(builder, logits):
    is_trained = builder.add_constant([True, False, True], np.bool_)
    return builder.add_node("Where", is_trained, builder.add_node("Sigmoid", logits), builder.add_constant(0.5))


def divide_by_temperature(builder, logits):
    temperature = builder.add_node("Softplus", builder.add_node("Sigmoid", builder.add_constant(0.37)))
    return builder.add_node("Sigmoid", builder.add_node("Div", logits, temperature))


@pytest.mark.parametrize(
    "add_suffix",
    [slice_before_sigmoid, slice_after_sigmoid, select_from_binary_softmax, mask_class, divide_by_temperature],
)
def test_logits_reveal_only_the_scores(add_suffix, save_model, assert_scores, compute_logits, unseen_scans):
    path = save_model(add_suffix)
    assert_scores(path, activation=None)
    scores = compute_float_logits(path, unseen_scans)
    np.testing.assert_allclose(compute_logits(unseen_scans), np.log(scores / (1 - scores)), atol=0.05)


def test_class_without_an_operating_point_has_no_logit(save_model, compile_model, compute_logits, unseen_scans):
    compile_model(save_model(scale_as_torchxrayvision), activation=None)
    assert compute_logits(unseen_scans).any(axis=0).tolist() == [True, False, True]


def reverse_masked_updates(builder, logits):
    return scale_as_torchxrayvision(builder, logits, functools.partial(assign_by_mask_with_slice, step=-1))


def assign_through_another_mask(builder, logits):
    scores = builder.add_node("Sigmoid", logits)
    masks = [builder.add_constant([values], np.bool_) for values in ([1, 0, 0], [0, 1, 0])]
    return assign_by_mask_with_expand(builder, scores, masks[0], select_by_mask(builder, scores, masks[1]))


def compare_with_nan(builder, logits):
    scores = builder.add_node("Sigmoid", logits)
    return builder.add_node("Where", apply_constant(builder, "Less", scores, np.nan), builder.add_constant(0), scores)


def clip_logits_to_nan(builder, logits):
    return builder.add_node("Sigmoid", apply_constant(builder, "Clip", logits, np.nan))


def select_from_softmax(builder, logits):
    return builder.add_slice(builder.add_node("Softmax", logits), 0, 1)


def mask_softmax(builder, logits):
    return apply_constant(builder, "Mul", builder.add_node("Softmax", logits), [1, 0, 1])


def apply_threshold(builder, logits):
    is_positive = apply_constant(builder, "Greater", builder.add_node("Sigmoid", logits), 0.3)
    return builder.add_node("Cast", is_positive, to=TensorProto.FLOAT)


def clip_scores(builder, logits):
    return apply_constant(builder, "Min", builder.add_node("Sigmoid", logits), 0.9)


def saturate_rare_class(builder, logits):
    scaled = apply_constant(builder, "Div", builder.add_node("Sigmoid", logits), [1, 0.0004, 1])
    return apply_constant(builder, "Min", scaled, 1)


def jump_at_rare_operating_point(builder, logits):
    return scale_to_operating_points(builder, logits, thresholds=[0.0002] * 3, upper_offset=1.2)


def scale_with_a_jump(builder, logits):
    return scale_to_operating_points(builder, logits, upper_offset=1.02)


def average_ensemble(builder, logits):
    members = [logits, builder.add_classifier(builder.add_stem())]
    return builder.add_node("Add", *(builder.add_node("Sigmoid", member) for member in members))


def average_softmax_stack(builder, logits):
    members = [builder.add_node("Softmax", name) for name in (logits, builder.add_classifier(builder.add_stem()))]
    rows = [builder.add_node("Unsqueeze", member, builder.add_integers([0])) for member in members]
    return builder.add_node("ReduceMean", builder.add_node("Concat", *rows, axis=0), axes=[0], keepdims=0)


def add_trained_layer(builder, logits):
    return builder.add_node("MatMul", builder.add_node("Sigmoid", logits), builder.add_weights(3, 3))


def add_second_activation(builder, logits):
    return builder.add_node("Softmax", apply_constant(builder, "Div", builder.add_node("LogSoftmax", logits), 1.7))


def reuse_temperature(builder, logits):
    temperature = builder.add_constant(1.37)
    scores = builder.add_node("Sigmoid", builder.add_node("Div", logits, temperature))
    return builder.add_node("Pow", scores, builder.add_node("Reciprocal", temperature))


def select_largest(builder, logits):
    return builder.add_node("ArgMax", logits, axis=1)


@pytest.mark.parametrize(
    ("add_suffix", "expected"),
    [
        (reverse_masked_updates, "a mask is supported only as in"),
        (assign_through_another_mask, "a mask is supported only as in"),
        (compare_with_nan, "uses NaN"),
        (clip_logits_to_nan, "contains NaN"),
        (select_from_softmax, "selects 1 of a Softmax's 3 classes"),
        (mask_softmax, "the score of class 1 is constant"),
        (apply_threshold, "not strictly monotonic"),
        (clip_scores, "not strictly monotonic near the probability 0.9"),
        (scale_with_a_jump, "jumps by 0.02"),
        (saturate_rare_class, "class 1: the arithmetic after the activation is not strictly monotonic"),
        (jump_at_rare_operating_point, "jumps by 0.2"),
        (reuse_temperature, "is a parameter of the network"),
        (select_largest, "logits that this operator withholds"),
    ],
)
def test_revealing_output_is_refused(add_suffix, expected, save_model, get_refusal):
    assert expected in get_refusal(save_model(add_suffix), activation=None)


@pytest.mark.parametrize(
    ("add_suffix", "activation"),
    [(average_ensemble, None), (average_softmax_stack, None), (add_trained_layer, "none")],
)
def test_inner_activation_reveals_no_logits(
    add_suffix, activation, save_model, assert_scores, compute_logits, unseen_scans
):
    assert_scores(save_model(add_suffix), activation=activation)
    np.testing.assert_array_equal(compute_logits(unseen_scans), compute_logits(unseen_scans, "scores"))


def test_only_the_second_activation_runs_at_the_client(save_model, assert_scores, compute_logits, unseen_scans):
    assert_scores(save_model(add_second_activation), activation=None)
    # The first activation's logits have an arbitrary sum of exponentials.
    np.testing.assert_allclose(np.exp(1.7 * compute_logits(unseen_scans)).sum(axis=1), 1, atol=0.2)


def test_client_applies_the_arithmetic(save_model, compile_model, run_twinfer, start_cluster, unseen_scans, tmp_path):
    path = save_model(scale_to_operating_points)
    assert "its constants are public" in compile_model(path, activation=None).stdout
    with start_cluster(dealers=2, round_trip_ms=0, bandwidth_mbit_s=0) as cluster:
        run_twinfer("model", "publish", tmp_path / "model.twm", "--cluster", cluster.file, "--activate")
        result = run_twinfer("infer", unseen_scans[0], "--cluster", cluster.file, "--model", "test", "--json").stdout
    expected = compute_float_logits(path, unseen_scans[:1])[0]
    np.testing.assert_allclose(list(json.loads(result)["scores"].values()), expected, atol=0.01)
