"""`twinfer model compile` and `twinfer reference` against ONNX Runtime in float32."""

import json

import pytest
from compiler_fixtures import (
    REPOSITORY,
    SIZE,
    TOLERANCE,
    GraphBuilder,
    compute_float_logits,
    compute_softmax,
    generate_scans,
)
from PIL import Image
from small_models import ACCEPT_EVERY_IMAGE

pytest_plugins = ["compiler_fixtures"]


def test_resnet18_matches_onnx_runtime(shared_data, compile_model, compute_logits, run_twinfer, tmp_path):
    model_path = shared_data / "models/chest_resnet18.onnx"
    compile_model(model_path, calibration=shared_data / "scans/calibration")
    scans = sorted(shared_data.glob("scans/test/*/*.png"))
    assert len(scans) == 310
    errors = compute_softmax(compute_logits(scans)) - compute_softmax(compute_float_logits(model_path, scans))
    print("largest probability error:", abs(errors).max())
    assert abs(errors).max() <= TOLERANCE
    layers = json.loads(run_twinfer("model", "inspect", tmp_path / "model.twm", "--json").stdout)["layers"]
    assert sum(layer["operation"] == "requantize" for layer in layers) == 16 + 4  # The stem has four classes.


def test_demo_model_matches_onnx_runtime(compile_model, compute_logits, tmp_path):
    model_path = REPOSITORY / "models/chest_small.onnx"
    generate_scans(tmp_path / "calibration", 64, 128, seed=0)
    compile_model(model_path, calibration=tmp_path / "calibration")
    scans = generate_scans(tmp_path / "unseen", 32, 128, seed=1)
    errors = compute_softmax(compute_logits(scans)) - compute_softmax(compute_float_logits(model_path, scans))
    assert abs(errors).max() <= TOLERANCE


def build_residual_chain(builder):
    tensor = builder.add_node("MaxPool", builder.add_stem(), kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4)
    for _ in range(2):
        branch = builder.add_normalization(builder.add_convolution(tensor, 8, 8, 3, 3, pads=[1] * 4))
        tensor = builder.add_node("Relu", builder.add_node("Add", branch, tensor))
    return builder.add_classifier(tensor)


def build_signed_residual(builder):
    tensor = builder.add_convolution(builder.add_stem(), 8, 8, 1, 1)
    branch = builder.add_convolution(tensor, 8, 1, 3, 3, group=8, pads=[1] * 4)
    return builder.add_classifier(builder.add_node("Add", tensor, branch))


def build_preactivation(builder):
    tensor = builder.add_node("AveragePool", builder.add_stem(), kernel_shape=[2, 2], strides=[2, 2])
    branch = builder.add_node("Relu", builder.add_normalization(tensor))
    return builder.add_classifier(builder.add_node("Add", branch, tensor))


def build_irregular_windows(builder):
    tensor = builder.add_convolution(builder.add_stem(), 8, 4, 3, 2, group=2, dilations=[2, 1], pads=[0, 1, 2, 0])
    tensor = builder.add_node("MaxPool", tensor, kernel_shape=[3, 3], strides=[2, 2], ceil_mode=1)
    tensor = builder.add_convolution(builder.add_node("Relu", tensor), 8, 8, 2, 2, auto_pad="SAME_LOWER")
    tensor = builder.add_node("AveragePool", tensor, kernel_shape=[3, 3], pads=[1] * 4, count_include_pad=1)
    return builder.add_node("GlobalAveragePool", tensor)


def build_flattened_image(builder):
    features = builder.add_node("Flatten", builder.add_stem())
    hidden = builder.add_node("Gemm", features, builder.add_weights(12, 8 * SIZE * SIZE), transB=1)
    weights, bias = builder.add_weights(12, 3), builder.add_constant([1, -1, 0.5])
    return builder.add_node("Gemm", builder.add_node("Relu", hidden), weights, bias, alpha=0.5, beta=2.0)


@pytest.mark.parametrize(("channel_count", "input_range"), [(1, (0, 1)), (3, (-1, 1)), (1, (-2.1179, 2.2489))])
@pytest.mark.parametrize(
    "build_graph",
    [build_residual_chain, build_signed_residual, build_preactivation, build_irregular_windows, build_flattened_image],
)
def test_graph_matches_onnx_runtime(
    build_graph, channel_count, input_range, compile_model, compute_logits, unseen_scans, tmp_path
):
    builder = GraphBuilder(channel_count)
    path = builder.save_model(tmp_path / "model.onnx", build_graph(builder))
    compile_model(path, "--input-range", "{},{}".format(*input_range), "--output-activation", "none")
    expected = compute_float_logits(path, unseen_scans, input_range)
    assert abs(compute_logits(unseen_scans) - expected).max() <= TOLERANCE


def test_dropout_gives_the_same_model_at_every_opset(compile_model, tmp_path):
    models = set()
    for opset in (11, 13, 17, 18):
        builder = GraphBuilder()
        stem = builder.add_stem()
        if opset == 11:
            tensor = builder.add_node("Dropout", stem, ratio=0.5)
        else:
            tensor = builder.add_node("Dropout", stem, builder.add_constant(0.5))
        compile_model(builder.save_model(tmp_path / "model.onnx", builder.add_classifier(tensor), opset=opset))
        models.add((tmp_path / "model.twm").read_bytes())
    assert len(models) == 1


def test_one_error_lists_every_unsupported_node(get_refusal, tmp_path):
    builder = GraphBuilder()
    noise = builder.add_node("RandomUniform", shape=[1])
    comparison = builder.add_node("GreaterOrEqual", builder.add_stem(), noise)
    mismatched = builder.add_convolution("image", 8, 5, 3, 3)
    message = get_refusal(builder.save_model(tmp_path / "model.onnx", comparison))
    assert "3 node(s)" in message
    for expected in (f"{noise} (RandomUniform)", f"{comparison} (GreaterOrEqual)", f"{mismatched} (Conv)"):
        assert expected in message


def test_precision_beyond_38_bits_is_refused(get_refusal, tmp_path):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "model.onnx", build_residual_chain(builder))
    message = get_refusal(path, "--tolerance", 2.0**-32)
    assert "38-bit rings" in message
    assert any(f"Node '{node.name}" in message for node in builder.nodes)


def test_large_product_is_right_or_refused(compile_model, compute_logits, get_refusal, tmp_path):
    builder = GraphBuilder()
    features = builder.add_node("Flatten", builder.add_node("GlobalMaxPool", "image"))
    path = builder.save_model(
        tmp_path / "model.onnx", builder.add_node("Gemm", features, builder.add_constant([[1231235]]))
    )
    options = ["--input-range", "0,1231234", "--output-activation", "none"]
    assert "38-bit ring" in get_refusal(path, *options)
    compile_model(path, *options, "--tolerance", "1e8", *ACCEPT_EVERY_IMAGE)
    Image.new("L", (SIZE, SIZE), 255).save(tmp_path / "white.png")
    assert compute_logits([tmp_path / "white.png"])[0, 0] == pytest.approx(1231235 * 1231234, abs=1e8)


def test_bad_arguments_name_their_cause(get_refusal, tmp_path):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_stem()))
    assert "2 labels" in get_refusal(path, "--labels", "a,b")
    assert "MIN < MAX" in get_refusal(path, "--input-range", "1,0")
    generate_scans(tmp_path / "scans", 3, SIZE, seed=0)
    assert "at least 8" in get_refusal(path, calibration=tmp_path / "scans")
    (tmp_path / "scans/notes.txt").write_text("not an image")
    assert "notes.txt" in get_refusal(path, calibration=tmp_path / "scans")
    path.write_bytes(path.read_bytes()[:200])
    assert "not an ONNX model" in get_refusal(path)


def test_the_plan_without_dealers_is_within_the_measured_capacity(shared_data, compile_model, run_twinfer, tmp_path):
    """The saturated pairs of journal/deep-pool.md, with `--ot-ns` set from their CPU time as check_plan.py does."""
    compile_model(shared_data / "models/chest_resnet18.onnx", calibration=shared_data / "scans/calibration")

    def run_plan(core_count, bandwidth_mbit_s, ot_ns):
        flags = ["--server-cores", core_count, "--bandwidth-mbit-s", bandwidth_mbit_s, "--ot-ns", ot_ns, "--json"]
        return json.loads(run_twinfer("plan", tmp_path / "model.twm", "--peak-rate", 20, *flags).stdout)["two_party"]

    for core_count, bandwidth_mbit_s, cpu_s, capacity in ((4, 1000, 6.97, 0.568), (14, 5000, 3.85, 3.55)):
        low_s, high_s = (run_plan(core_count, bandwidth_mbit_s, ot_ns)["server_cpu_s_per_scan"] for ot_ns in (0, 10))
        plan = run_plan(core_count, bandwidth_mbit_s, 10 * (cpu_s - low_s) / (high_s - low_s))
        assert 0.85 * capacity < plan["pair_capacity_scans_per_s"] <= 1.02 * capacity
        assert plan["pair_rate_scans_per_s"] <= 0.9 * plan["pair_capacity_scans_per_s"]
    # The default against the large pair of journal/capacity-figures.md, so that a change of a cost refits it.
    flags = ["--peak-rate", 20, "--server-cores", 14, "--bandwidth-mbit-s", 5000, "--json"]
    plan = json.loads(run_twinfer("plan", tmp_path / "model.twm", *flags).stdout)["two_party"]
    assert plan["server_cpu_s_per_scan"] == pytest.approx(1.72, rel=0.15)
    assert plan["pair_capacity_scans_per_s"] == pytest.approx(7.65, rel=0.15)
    # With spare cores, a pair filled 94% of its link.
    plan = run_plan(32, 1000, 10)
    assert 0.85 * 0.94 < plan["pair_capacity_scans_per_s"] * plan["peer_mb_per_scan"] / 125 <= 0.94
