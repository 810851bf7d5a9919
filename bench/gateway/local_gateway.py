"""The model, the images and the local gateway of the gateway benchmarks."""

import contextlib
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import onnx
from harness.cluster import Cluster
from harness.json_lines import Json
from harness.metrics import read_metrics
from harness.programs import Program
from onnx import TensorProto, helper, numpy_helper
from PIL import Image

INPUT_SIZE = 224
LARGE_SIZE = 2500


def encode_dicom(pixels: np.ndarray) -> bytes:
    """Returns a 16-bit image as implicit little-endian DICOM."""
    height, width = pixels.shape
    numbers = {0x0002: 1, 0x0010: height, 0x0011: width, 0x0100: 16, 0x0101: 16, 0x0102: 15, 0x0103: 0}
    elements = {(0x0028, element): struct.pack("<H", value) for element, value in numbers.items()}
    elements[0x0008, 0x0016] = b"1.2.840.10008.5.1.4.1.1.1\0"
    elements[0x0008, 0x0060], elements[0x0018, 0x0015] = b"CR", b"CHEST "
    elements[0x0028, 0x0004] = b"MONOCHROME2 "
    elements[0x7FE0, 0x0010] = pixels.astype("<u2").tobytes()
    return b"".join(struct.pack("<HHI", *tag, len(value)) + value for tag, value in sorted(elements.items()))


def compile_model(
    binary: Path, directory: Path, has_heat_maps: bool = False, name: str = "linear", extra_flags: Sequence[str] = ()
) -> None:
    """Writes NAME.twm. Each name has other weights."""
    generator = np.random.default_rng(1 if name == "linear" else list(name.encode()))
    nodes = [helper.make_node("AveragePool", ["image"], ["pooled"], kernel_shape=[8, 8], strides=[8, 8])]
    shapes: dict[str, tuple[int, ...]] = {"weights": ((INPUT_SIZE // 8) ** 2, 3)}
    if has_heat_maps:  # Of 7x7 cells, like ResNet-18's.
        nodes = [
            helper.make_node("Conv", ["image", "filters"], ["cells"], strides=[32, 32]),
            helper.make_node("Relu", ["cells"], ["features"]),
            helper.make_node("GlobalAveragePool", ["features"], ["pooled"]),
        ]
        shapes = {"weights": (8, 3), "filters": (8, 1, 32, 32)}
    constants = {key: generator.uniform(-0.1, 0.1, shape).astype(np.float32) for key, shape in shapes.items()}
    graph = helper.make_graph(
        [
            *nodes,
            helper.make_node("Flatten", ["pooled"], ["flat"]),
            helper.make_node("Gemm", ["flat", "weights"], ["logits"]),
        ],
        "linear",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 1, INPUT_SIZE, INPUT_SIZE])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, 3])],
        [numpy_helper.from_array(values, key) for key, values in constants.items()],
    )
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)]), directory / "linear.onnx")
    (directory / "calibration").mkdir(exist_ok=True)
    for index in range(16):
        pixels = generator.integers(0, 256, (INPUT_SIZE, INPUT_SIZE), dtype=np.uint8)
        Image.fromarray(pixels).save(directory / f"calibration/{index}.png")
    flags = ["--name", name, "--calibration", directory / "calibration", "--output", directory / f"{name}.twm"]
    flags += ["--input-range", "0,1", "--output-activation", "softmax", "--labels", "normal,bacterial,viral"]
    flags += ["--heat-maps", "--thresholds", "none,0,0"] if has_heat_maps else []
    Program(binary).run_command("model", "compile", directory / "linear.onnx", *flags, *extra_flags)


def read_stage_totals(gateways: Sequence[Json]) -> np.ndarray:
    """Returns the sums and the counts of the times from an acceptance to the result, and to the delivery."""
    pages = [read_metrics(gateway["metrics_url"]) for gateway in gateways]
    names = [[f"gateway_{stage}_seconds_{part}" for stage in ("request", "report")] for part in ("sum", "count")]
    return np.array([[sum(page[name] for page in pages) for name in row] for row in names])


def format_stage_times(totals: np.ndarray) -> str:
    result_ms, delivery_ms = 1000 * totals[0] / totals[1]
    return f"then {result_ms:.0f} ms to the result, {delivery_ms - result_ms:.0f} ms to the delivery"


@contextlib.contextmanager
def start_gateway(
    binary: Path,
    directory: Path,
    core_count: int,
    settings: Sequence[str] = (),
    pair_scans_per_s: float = 0,
    gateway_count: int = 1,
) -> Iterator[Cluster]:
    """Yields a cluster whose gateways serve the models in `directory`.

    Dealers supply the pair, at `pair_scans_per_s` unless that is 0.
    """
    cluster = Cluster(Program(binary), directory / "cluster")
    flags = ["--gateways", gateway_count, "--gateway-cores", core_count, "--round-trip-ms", 0, "--bandwidth-mbit-s", 0]
    summary = Program(binary).run_json_command("model", "inspect", directory / "linear.twm")
    # The limit is per server, and the two servers alternate in receiving a bundle's large half.
    flags += ["--dealers", 2, "--dealer-bandwidth-mbit-s", pair_scans_per_s * summary["dealer_bytes_per_scan"] * 4e-6]
    flags += [f"--gateway-set={setting}" for setting in settings]
    with cluster.run_nodes(*flags):
        for path in sorted(directory.glob("*.twm")):
            cluster.publish_model(path)
        yield cluster
