"""Writes the seeds of the fuzz targets `image` and `onnx`: generate_seeds.py CORPUS_DIRECTORY"""

import sys
import tempfile
from pathlib import Path

import numpy as np
import onnx
from harness.dicom_files import convert_with_dcmtk, create_image_dataset, read_compressed_frame, write_dataset
from onnx import TensorProto, helper, numpy_helper
from PIL import Image
from pydicom.dataset import Dataset
from small_models import generate_image

DICOM_CONVERTERS = [
    ("dcmconv", "+ti", "-F"),
    ("dcmconv", "+tb"),
    ("dcmconv", "+td"),
    ("dcmcrle",),
    ("dcmcjpls",),
    ("dcmcjpeg", "+e1"),
    ("dcmcjpeg", "+ee"),
    ("dcmcjpeg", "+eb"),
]


def write_image_seeds(directory):
    exif = Image.Exif()
    exif[0x0112] = 6  # Orientation.
    for mode in ["L", "RGB"]:
        image = generate_image(11, 9, mode)
        image.save(directory / f"{mode}.png", exif=exif)
        image.save(directory / f"{mode}.jpg", exif=exif)
        image.save(directory / f"{mode}.tif", compression="tiff_lzw")
        image.save(directory / f"{mode}_progressive.jpg", progressive=True)
    generate_image(11, 9).convert("P").save(directory / "palette.png", transparency=1)
    samples = np.random.default_rng(0).integers(0, 4096, (9, 11), dtype=np.uint16)
    Image.fromarray(samples * 16).save(directory / "16_bit.png")
    Image.fromarray(samples * 16).save(directory / "16_bit.tif")

    table = Dataset()
    table.add_new("LUTDescriptor", "US", [16, 0, 12])
    table.add_new("LUTData", "US", list(range(0, 4096, 256)))
    window = {"WindowCenter": 2000, "WindowWidth": 3000, "RescaleSlope": 2, "RescaleIntercept": -5}
    variants = [window, {"VOILUTSequence": [table]}, {"ModalityLUTSequence": [table]}]
    for index, attributes in enumerate(variants):
        write_dataset(create_image_dataset(samples, 12, **attributes), directory / f"plain{index}.dcm")
    signed = create_image_dataset(samples.astype(np.int16) - 2048, 12, PhotometricInterpretation="MONOCHROME1")
    write_dataset(signed, directory / "signed.dcm")
    with tempfile.TemporaryDirectory() as scratch_directory:
        for index, command in enumerate(DICOM_CONVERTERS):
            path = convert_with_dcmtk(create_image_dataset(samples, 12), Path(scratch_directory), *command)
            (directory / f"converted{index}.dcm").write_bytes(path.read_bytes())
            if command[0] == "dcmcjpeg":
                (directory / f"converted{index}.jpg").write_bytes(read_compressed_frame(path))


def write_onnx_seeds(directory):
    """One graph for each operator, between a convolution and a fully connected layer."""
    shapes = {"v": (2, 1, 3, 3), "w": (2, 2, 3, 3), "b": (2,), "k": (2, 1, 1), "m": (3, 2), "n": (3, 3)}
    constants = [numpy_helper.from_array(np.ones(shape, np.float32), name) for name, shape in shapes.items()]
    constants += [numpy_helper.from_array(np.array(value), name) for name, value in [("s", [1, -1]), ("a", [2, 3])]]
    constants += [numpy_helper.from_array(np.array(value, np.float32), name) for name, value in [("l", 0), ("h", 6)]]
    window = {"kernel_shape": [2, 2], "strides": [2, 2]}
    operators = [
        ("Add", ["r", "r"], {}),
        ("AveragePool", ["r"], window),
        ("BatchNormalization", ["c", "b", "b", "b", "b"], {"epsilon": 0.1}),
        ("Clip", ["c", "l", "h"], {}),
        ("Concat", ["r"], {"axis": 1}),
        ("Conv", ["r", "w"], {"auto_pad": "SAME_UPPER", "dilations": [1, 1], "group": 1}),
        ("Dropout", ["r"], {}),
        ("MaxPool", ["r"], window | {"pads": [1, 1, 1, 1], "ceil_mode": 0}),
        ("Mul", ["r", "k"], {}),
        ("ReduceMean", ["r", "a"], {}),
    ]
    for index, (operator, inputs, attributes) in enumerate(operators):
        nodes = [
            helper.make_node("Conv", ["x", "v", "b"], ["c"], pads=[1, 1, 1, 1]),
            helper.make_node("Relu", ["c"], ["r"]),
            helper.make_node(operator, inputs, ["o"], **attributes),
            helper.make_node("GlobalAveragePool", ["o"], ["p"]),
            helper.make_node("Reshape", ["p", "s"], ["f"]) if index % 2 else helper.make_node("Flatten", ["p"], ["f"]),
            helper.make_node("Gemm", ["f", "m"], ["g"], transB=1),
            helper.make_node("MatMul", ["g", "n"], ["y"]),
        ]
        graph = helper.make_graph(
            nodes,
            "seed",
            [helper.make_tensor_value_info("x", TensorProto.FLOAT, [1, 1, 4, 4])],
            [helper.make_tensor_value_info("y", TensorProto.FLOAT, [1, 3])],
            constants,
        )
        onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 18)]), directory / f"{operator}.onnx")


if __name__ == "__main__":
    write_image_seeds(Path(sys.argv[1]) / "image")
    write_onnx_seeds(Path(sys.argv[1]) / "onnx")
