"""Seeded images and a linear ONNX model for tests of the hospital commands."""

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper
from PIL import Image

IMAGE_SIZE = 16
LOGIT_COUNT = 8
ACCEPT_EVERY_IMAGE = ("--modalities", "*", "--body-parts", "*", "--views", "*")


def generate_image(width, height, mode="L", seed=0):
    """Noise on a horizontal gradient, in the mode "L" or "RGB"."""
    noise = np.random.default_rng(seed).integers(0, 128, (height, width, len(mode)))
    pixels = (noise + np.linspace(0, 128, width)[:, None]).astype(np.uint8)
    return Image.fromarray(pixels if mode == "RGB" else pixels[:, :, 0])


def write_scans(directory, count):
    directory.mkdir()
    for seed in range(count):
        generate_image(IMAGE_SIZE, IMAGE_SIZE, seed=seed).save(directory / f"{seed:03}.png")
    return directory


def compile_linear_model(run_twinfer, directory, name, channel_count=1, seed=0, flags=(), logit_count=LOGIT_COUNT):
    """Returns the path of a .twm file whose logits are a random linear map of the pixels."""
    weights = np.random.default_rng(seed).uniform(-0.1, 0.1, (channel_count * IMAGE_SIZE**2, logit_count))
    graph = helper.make_graph(
        [helper.make_node("Flatten", ["image"], ["flat"]), helper.make_node("Gemm", ["flat", "weights"], ["logits"])],
        name,
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, channel_count, IMAGE_SIZE, IMAGE_SIZE])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, logit_count])],
        [numpy_helper.from_array(weights.astype(np.float32), "weights")],
    )
    return compile_graph(run_twinfer, directory, graph, seed, "--colour", *flags, logit_count=logit_count)


def compile_deep_model(run_twinfer, directory, name, layer_count):
    """Returns the path of a .twm file with 4 flights per layer and little arithmetic."""
    nodes = [helper.make_node("Flatten", ["image"], ["layer0"])]
    for index in range(layer_count):
        nodes.append(helper.make_node("Gemm", [f"layer{index}", "next" if index else "first"], [f"sum{index}"]))
        nodes.append(helper.make_node("Relu", [f"sum{index}"], [f"layer{index + 1}"]))
    nodes.append(helper.make_node("Gemm", [f"layer{layer_count}", "next"], ["logits"]))
    first = np.random.default_rng(0).uniform(0, 0.01, (IMAGE_SIZE**2, LOGIT_COUNT))
    graph = helper.make_graph(
        nodes,
        name,
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, IMAGE_SIZE, IMAGE_SIZE])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, LOGIT_COUNT])],
        [
            numpy_helper.from_array(first.astype(np.float32), "first"),
            numpy_helper.from_array(np.eye(LOGIT_COUNT, dtype=np.float32), "next"),
        ],
    )
    return compile_graph(run_twinfer, directory, graph, 0)


def compile_graph(run_twinfer, directory, graph, seed, *flags, logit_count=LOGIT_COUNT):
    name = graph.name
    onnx_path = directory / f"{name}-{seed}.onnx"
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)]), onnx_path)
    calibration = write_scans(directory / f"calibration-{name}-{seed}", 16)
    model_path = onnx_path.with_suffix(".twm")
    options = ["--calibration", calibration, "--input-range", "0,1", "--output-activation", "softmax"]
    options += ["--labels", ",".join(f"finding_{index}" for index in range(logit_count)), *flags]
    run_twinfer("model", "compile", onnx_path, "--name", name, *options, "--output", model_path)
    return model_path
