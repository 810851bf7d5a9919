"""A model whose heat maps have a known answer: it finds bright and dark spots in a gray image."""

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper
from onnx.helper import make_node
from PIL import Image

INPUT_SIZE, CELL_SIZE, BACKGROUND_LEVEL = 64, 2, 110
PANEL_WIDTH = 400
LABELS = ["normal", "bright", "dark"]
FINDING_FLAGS = ("--thresholds", "none,0.5,0.5", "--heat-maps")
LINEAR_HEAD = (
    make_node("GlobalAveragePool", ["features"], ["pooled"]),
    make_node("Flatten", ["pooled"], ["flat"]),
    make_node("Gemm", ["flat", "weights", "bias"], ["logits"]),
)
CLASS_MAPS = make_node("Conv", ["features", "map_weights", "bias"], ["maps"])


def draw_spots(width, height, bright=None, dark=None, seed=0):
    """`bright` and `dark` are the spots' (x, y) in fractions of the image. Returns 8-bit rows."""
    y, x = np.mgrid[:height, :width] + 0.5
    pixels = BACKGROUND_LEVEL + 40 * (x / width - 0.5) + np.random.default_rng(seed).normal(0, 2, x.shape)
    for center, level in [(bright, 250), (dark, 5)]:
        if center is not None:
            pixels[np.hypot(x - center[0] * width, y - center[1] * height) < 0.09 * min(width, height)] = level
    return pixels.astype(np.uint8)


def write_onnx_model(path, head=LINEAR_HEAD, outputs=("logits",), padding=0):
    """With a `padding` of 1, the cells are off centre like those of a ResNet."""
    size = CELL_SIZE + padding
    weights = np.array([[-1200, 1500, -30], [-1200, -30, 1500]])
    constants = {
        "filters": np.array([1, -1]).reshape(2, 1, 1, 1) * np.full((size, size), size**-2),
        "levels": np.array([-0.55, 0.4]),
        "weights": weights,
        "map_weights": weights.T.reshape(3, 2, 1, 1),
        "mask_weights": np.array([20, -20]).reshape(1, 2, 1, 1),
        "mask_bias": np.array([-4]),
        "bias": np.array([11, -2, -14]),
    }
    trunk = [
        make_node("Conv", ["image", "filters", "levels"], ["means"], strides=[CELL_SIZE] * 2, pads=[padding] * 4),
        make_node("Relu", ["means"], ["features"]),
    ]
    graph = helper.make_graph(
        [*trunk, *head],
        "spots",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, INPUT_SIZE, INPUT_SIZE])],
        [helper.make_tensor_value_info(name, TensorProto.FLOAT, None) for name in outputs],
        [numpy_helper.from_array(value.astype(np.float32), name) for name, value in constants.items()],
    )
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8), path)
    return path


def write_spot_scans(directory, count=16, seed=0):
    directory.mkdir(exist_ok=True)
    for index, centers in enumerate(np.random.default_rng(seed).uniform(0.2, 0.8, (count, 2, 2))):
        pixels = draw_spots(INPUT_SIZE, INPUT_SIZE, centers[0], centers[1] if index % 2 else None, index)
        Image.fromarray(pixels).save(directory / f"{index:02}.png")
    return directory


def compile_spot_model(run_twinfer, directory, *flags, name="chest", labels=LABELS, check=True, **graph):
    """Returns the model's path, or without `check` the finished process."""
    path = directory / f"{name}.twm"
    arguments = [write_onnx_model(directory / f"{name}.onnx", **graph), "--name", name, "--labels", ",".join(labels)]
    arguments += ["--calibration", write_spot_scans(directory / "calibration"), "--output", path, *flags]
    arguments += ["--input-range", "0,1", "--output-activation", "sigmoid"]
    process = run_twinfer("model", "compile", *arguments, check=check)
    return path if check else process


def locate_tints(picture, width, height):
    """Returns the centres of the first and the second heat map's tint, each in fractions of the scan or None, and the
    scan's part of the RGB `picture`. The scan's file has this size."""
    scale = (np.shape(picture)[1] - PANEL_WIDTH) / width
    scan = np.asarray(picture)[: round(height * scale), : round(width * scale)].astype(int)
    y, x = np.mgrid[: scan.shape[0], : scan.shape[1]] + 0.5
    centers = []
    for sign in (1, -1):  # Orange, and then blue.
        weights = np.maximum(sign * (scan[..., 0] - scan[..., 2]), 0)
        axes = [x / scan.shape[1], y / scan.shape[0]]
        centers.append(tuple(np.average(axis, weights=weights) for axis in axes) if weights.any() else None)
    return *centers, scan
