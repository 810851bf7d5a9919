"""The preprocessing that a vendor declares at `model compile`, against numpy and ONNX Runtime."""

import json

import numpy as np
import onnx
import onnxruntime
import pytest
from harness.dicom_files import create_image_dataset, write_dataset
from onnx import TensorProto, helper, numpy_helper
from PIL import Image
from small_models import ACCEPT_EVERY_IMAGE, generate_image, write_scans

HEIGHT, WIDTH = 12, 16
TOLERANCE = 0.02


@pytest.fixture
def compile_model(run_twinfer, tmp_path):
    """Compiles a padded convolution and a linear map, since a mean that is folded into a bias is wrong at borders."""
    random = np.random.default_rng(0)
    weights = {"kernel": random.uniform(-0.2, 0.2, (2, 3, 3, 3)), "map": random.uniform(-0.1, 0.1, (2 * 192, 4))}
    graph = helper.make_graph(
        [
            helper.make_node("Conv", ["image", "kernel"], ["features"], pads=[1, 1, 1, 1]),
            helper.make_node("Relu", ["features"], ["active"]),
            helper.make_node("Flatten", ["active"], ["flat"]),
            helper.make_node("Gemm", ["flat", "map"], ["logits"]),
        ],
        "padded",
        [helper.make_tensor_value_info("image", TensorProto.FLOAT, [1, 3, HEIGHT, WIDTH])],
        [helper.make_tensor_value_info("logits", TensorProto.FLOAT, [1, 4])],
        [numpy_helper.from_array(values.astype(np.float32), name) for name, values in weights.items()],
    )
    onnx.save(helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8), tmp_path / "m.onnx")
    calibration = write_scans(tmp_path / "calibration", 32)

    def run_compiler(*flags, check=True):
        flags = ["--output-activation", "none", "--tolerance", TOLERANCE, "--output", tmp_path / "m.twm", *flags]
        if "--input-range" not in flags:
            flags += ["--input-range", "0,1"]
        return run_twinfer(
            "model", "compile", tmp_path / "m.onnx", "--name", "m", "--calibration", calibration, *flags, check=check
        )

    return run_compiler


@pytest.fixture
def get_logits(run_twinfer, tmp_path):
    return lambda path: json.loads(run_twinfer("reference", tmp_path / "m.twm", path, "--json").stdout)["logits"]


@pytest.mark.parametrize(
    ("white", "means", "deviations"),
    [(1, [0.485, 0.456, 0.406], [0.229, 0.224, 0.225]), (1, [0.5], [0.25]), (255, [-10, 117, 123], [100])],
)
def test_mean_and_deviation(compile_model, get_logits, tmp_path, white, means, deviations):
    mean_flag, deviation_flag = (",".join(map(str, values)) for values in (means, deviations))
    compile_model("--input-range", f"0,{white}", "--mean", mean_flag, "--deviation", deviation_flag)
    image = generate_image(WIDTH, HEIGHT, seed=99).resize((WIDTH, 6)).resize((WIDTH, HEIGHT))
    image.save(tmp_path / "scan.png")
    tensor = (np.asarray(image.convert("RGB")) / 255 * white - means) / deviations
    session = onnxruntime.InferenceSession(tmp_path / "m.onnx")
    (expected,) = session.run(None, {"image": tensor.transpose(2, 0, 1)[None].astype(np.float32)})
    assert np.abs(get_logits(tmp_path / "scan.png") - expected[0]).max() <= TOLERANCE


@pytest.mark.parametrize("flags", [("--mean", "1,2"), ("--deviation", "0"), ("--deviation", "1,-1,1")])
def test_invalid_normalization_is_refused(compile_model, flags):
    result = compile_model(*flags, check=False)
    assert result.returncode == 1
    assert "deviation" in result.stderr


def test_center_crop(compile_model, get_logits, tmp_path):
    compile_model("--resize", "center-crop", "--colour", *ACCEPT_EVERY_IMAGE)
    boxes = {(100, 30): (30, 0, 70, 30), (101, 30): (30, 0, 70, 30), (40, 91): (0, 30, 40, 60), (1, 5): (0, 2, 1, 3)}
    for size, box in {**boxes, (64, 48): (0, 0, 64, 48)}.items():
        image = generate_image(*size, "RGB")
        image.save(tmp_path / "scan.png")
        image.crop(box).resize((WIDTH, HEIGHT), Image.Resampling.BILINEAR).save(tmp_path / "expected.png")
        assert get_logits(tmp_path / "scan.png") == get_logits(tmp_path / "expected.png"), size


@pytest.mark.parametrize(
    ("windowing", "black", "white"), [("file", 200, 455), ("min-max", 100, 865), ("bit-depth", 0, 1023)]
)
def test_windowing(compile_model, get_logits, tmp_path, windowing, black, white):
    samples = np.linspace(100, 865, HEIGHT * WIDTH).astype(np.uint16).reshape(HEIGHT, WIDTH)
    dataset = create_image_dataset(samples, 10, WindowCenter=328, WindowWidth=256)
    for seed in range(16):  # Calibration reads DICOM too.
        write_dataset(dataset, tmp_path / f"calibration/{seed}.dcm")
    compile_model("--windowing", windowing)
    expected = np.round(np.clip((samples.astype(int) - black) / (white - black), 0, 1) * 255)
    Image.fromarray(expected.astype(np.uint8)).save(tmp_path / "expected.png")
    assert get_logits(tmp_path / "calibration/0.dcm") == get_logits(tmp_path / "expected.png")
