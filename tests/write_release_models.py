"""Compiles the models that test_release_models.py opens, with the binary of release 0.1.0.

Usage: write_release_models.py OLD_BINARY OUTPUT_DIRECTORY
"""

import sys
import tempfile
from pathlib import Path

from compiler_fixtures import GraphBuilder
from harness.programs import Program
from test_accuracy import NORMALIZATION, create_smooth_levels, save_edge_detector, write_images


def save_window_model(path, operator, kernel_size, stride, **attributes):
    builder = GraphBuilder(3)
    weights = [builder.add_weights(8, 8, kernel_size, kernel_size)] if operator == "Conv" else []
    attributes |= {"kernel_shape": [kernel_size] * 2, "strides": [stride] * 2, "auto_pad": "SAME_UPPER"}
    builder.save_model(
        path, builder.add_classifier(builder.add_node(operator, builder.add_stem(), *weights, **attributes))
    )


def write_models(binary, work_directory, output_directory):
    save_window_model(work_directory / "ambiguous_pool.onnx", "MaxPool", 2, 4)
    save_window_model(work_directory / "ambiguous_dilation.onnx", "MaxPool", 3, 1, dilations=[2, 2])
    save_window_model(work_directory / "ambiguous_convolution.onnx", "Conv", 1, 4)
    save_window_model(work_directory / "shortcut.onnx", "Conv", 1, 2)
    save_edge_detector(work_directory / "edge_detector.onnx", 0)
    scans = write_images(work_directory / "calibration", create_smooth_levels(64, 0))
    output_directory.mkdir()
    for path in work_directory.glob("*.onnx"):
        flags = ["--name", "chest", "--calibration", scans[0].parent, "--output", output_directory / f"{path.stem}.twm"]
        flags += ["--input-range", "0,1", *(NORMALIZATION if path.stem == "shortcut" else [])]
        Program(binary).run_process("model", "compile", path, *flags)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_models(sys.argv[1], Path(directory), Path(sys.argv[2]))
