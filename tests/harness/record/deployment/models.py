"""The models of a run, their findings at the site, and their reference results."""

from pathlib import Path

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

from harness.json_lines import Json, parse_json_lines
from harness.programs import Program
from harness.record.deployment.scan_files import INPUT_SIZE, encode_png, generate_pixels

VENDOR_THRESHOLD = 0.5
# chest and lung have reports, spine runs in shadow mode, and bone is only requested by HTTP and `infer`.
MODEL_NAMES, DICOM_MODEL_NAMES, REPORTED_MODEL_NAMES = (
    ["chest", "lung", "spine", "bone"],
    ["chest", "lung", "spine"],
    ["chest", "lung"],
)
SITE_FINDINGS: dict[str, dict[str, Json]] = {
    "chest": {"bacterial": {"priority": "stat", "threshold": 0.6}, "viral": {"priority": "asap"}},
    "lung": {"viral": {"priority": "asap", "threshold": 0.7}},
}
REVISION_COUNT = 3


def write_onnx_model(path: Path, weight_seed: int) -> None:
    """Two convolutions and a classifier whose logits are centred, so that each finding is positive for some scans."""
    generator = np.random.default_rng(weight_seed)
    values = np.stack([generate_pixels(10**9 + index) for index in range(48)])[:, None] / 255
    nodes, source = [], "image"
    weights: Json = {}
    for index, shape in enumerate([(4, 1, 4, 4), (8, 4, 3, 3)]):
        kernel = generator.standard_normal(shape) * (2 / np.prod(shape[1:])) ** 0.5
        size, stride = values.shape[2] // shape[2], shape[2]
        values = np.einsum("nchiwj,ocij->nohw", values.reshape(48, shape[1], size, stride, size, stride), kernel)
        deviation, mean = values.std(axis=(0, 2, 3)), values.mean(axis=(0, 2, 3))
        weights |= {f"weight{index}": kernel / deviation[:, None, None, None], f"bias{index}": -mean / deviation}
        values = np.maximum((values - mean[:, None, None]) / deviation[:, None, None], 0)
        nodes.append(
            helper.make_node(
                "Conv", [source, f"weight{index}", f"bias{index}"], [f"convolution{index}"], strides=[stride] * 2
            )
        )
        nodes.append(helper.make_node("Relu", [f"convolution{index}"], [source := f"relu{index}"]))
    features, classifier = values.mean(axis=(2, 3)), generator.standard_normal((3, 8))
    classifier *= 1.3 / (features @ classifier.T).std(axis=0)[:, None]
    weights |= {"weight2": classifier, "bias2": -(features @ classifier.T).mean(axis=0)}
    nodes += [
        helper.make_node("GlobalAveragePool", [source], ["pool"]),
        helper.make_node("Flatten", ["pool"], ["features"]),
        helper.make_node("Gemm", ["features", "weight2", "bias2"], ["logits"], transB=1),
    ]
    inputs = [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, INPUT_SIZE, INPUT_SIZE])]
    initializers = [numpy_helper.from_array(value.astype(np.float32), name) for name, value in weights.items()]
    graph = helper.make_graph(
        nodes, "tiny", inputs, [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, 3])], initializers
    )
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8), path)


def compile_model(program: Program, directory: Path, model_name: str, revision: int) -> Path:
    calibration, path = directory / "calibration", directory / f"{model_name}{revision}.twm"
    if not calibration.exists():
        calibration.mkdir(parents=True)
        for index in range(48):
            (calibration / f"{index}.png").write_bytes(encode_png(10**9 + index))
    if not path.exists():
        write_onnx_model(path.with_suffix(".onnx"), 100 * MODEL_NAMES.index(model_name) + revision)
        program.run_process(
            "model",
            "compile",
            path.with_suffix(".onnx"),
            "--name",
            model_name,
            "--calibration",
            calibration,
            "--output",
            path,
            "--input-range",
            "0,1",
            "--output-activation",
            "softmax",
            "--labels",
            "normal,bacterial,viral",
            "--thresholds",
            f"none,{VENDOR_THRESHOLD},{VENDOR_THRESHOLD}",
            "--heat-maps",
        )
    return path


def compute_references(program: Program, model_path: Path, pixel_seeds: list[int], directory: Path) -> dict[int, Json]:
    """Returns the output of `twinfer reference` by pixel seed."""
    directory.mkdir(exist_ok=True)
    paths = [directory / f"{seed}.png" for seed in pixel_seeds]
    for seed, path in zip(pixel_seeds, paths, strict=True):
        if not path.exists():
            path.write_bytes(encode_png(seed))
    lines = (
        parse_json_lines(program.run_process("reference", model_path, *paths, "--json", timeout_s=300).stdout)
        if paths
        else []
    )
    return {int(Path(line["scan"]).stem): line for line in lines}
