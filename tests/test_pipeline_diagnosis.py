"""`model compile --expected-scores` names the flags of floating-point and transposed pipelines."""

import re

import cv2
import numpy as np
import pytest
from compiler_fixtures import SIZE, GraphBuilder, create_session
from PIL import Image
from small_models import generate_image
from vendor_pipelines import resize_float_image, resize_with_skimage, run_monai_pipeline, run_xrv_pipeline

pytest_plugins = ["compiler_fixtures"]


@pytest.fixture(scope="module")
def scans(tmp_path_factory):
    """No scan is square or reaches black and white."""
    directory = tmp_path_factory.mktemp("scans")
    for index in range(12):
        pixels = np.asarray(generate_image(71 + index, 96 - index % 3, seed=index)) * (0.9 - index / 50) + 12
        Image.fromarray(pixels.astype(np.uint8)).save(directory / f"{index}.png")
    return sorted(directory.iterdir())


@pytest.fixture
def compile_pipeline(compile_model, scans, tmp_path):
    """Compiles a network for values up to `white`, with the scores that `preprocess(pixels)` gives."""

    def run_compile(preprocess, *flags, white=1, tolerance=0.004):
        builder = GraphBuilder()
        scaled = builder.add_node("Div", "image", builder.add_constant(white))
        features = builder.add_node("Relu", builder.add_convolution(scaled, 8, 1, 3, 3, pads=[1] * 4))
        weights = builder.add_constant(builder.generator.normal(0, 0.1, (3, 8 * SIZE * SIZE)))
        output = builder.add_node("Gemm", builder.add_node("Flatten", features), weights, transB=1)
        path = builder.save_model(tmp_path / "model.onnx", output)
        session = create_session(path)
        with (tmp_path / "scores.csv").open("w") as file:
            for scan in scans:
                tensor = preprocess(np.asarray(Image.open(scan), np.float32))[None, None].astype(np.float32)
                print(scan.name, *session.run(None, {"image": tensor})[0][0], sep=",", file=file)
        flags = [*flags, "--expected-scores", tmp_path / "scores.csv", "--tolerance", tolerance]
        return compile_model(path, *flags, calibration=scans[0].parent, activation="none", check=False)

    return run_compile


def resize_to_8_bits(pixels):
    image = Image.fromarray(pixels.astype(np.uint8))
    return np.asarray(image.resize((SIZE, image.height), Image.BILINEAR).resize((SIZE, SIZE), Image.BILINEAR)) / 255


def resize_without_rounding(pixels):
    return resize_float_image(pixels, SIZE, SIZE) / 255


PIPELINES = {
    "floating_point": (resize_without_rounding, 1, "--input-bits 12"),
    "transposed": (lambda pixels: resize_to_8_bits(pixels.T), 1, "--transpose"),
    "truncated": (
        lambda pixels: resize_to_8_bits((pixels - pixels.min()) * 255 / np.ptp(pixels)),
        1,
        "--equalize min-max and --truncate",
    ),
    "skimage": (
        lambda pixels: resize_with_skimage(pixels / 255, SIZE, SIZE),
        1,
        "--resize-filter skimage-reflect --input-bits 12",
    ),
    "transposed_bicubic": (
        lambda pixels: resize_float_image(pixels.T, SIZE, SIZE, Image.BICUBIC) / 127.5 - 1,
        1,
        "--resize-filter pillow-bicubic --input-bits 12 and --transpose and --input-range=-1,1 --mean 0 --deviation 1",
    ),
    "torchxrayvision": (
        lambda pixels: run_xrv_pipeline(pixels, SIZE),
        1024,
        "--resize xrv-center-crop and --resize-filter skimage --pad-level 128 --input-bits 12 and "
        "--input-range=-1024,1024 --mean 0 --deviation 1",
    ),
    "monai": (
        lambda pixels: run_monai_pipeline(pixels, SIZE, SIZE),
        1,
        "--equalize min-max and --resize-filter torch-area --input-bits 12 and --transpose",
    ),
}


@pytest.mark.parametrize("name", PIPELINES)
def test_suggested_flags_reproduce_the_pipeline(name, compile_pipeline):
    preprocess, white, expected = PIPELINES[name]
    options = {"white": white, "tolerance": 0.02 if name == "torchxrayvision" else 0.004}
    assert f"Likely cause: your pipeline uses {expected}." in compile_pipeline(preprocess, **options).stderr
    result = compile_pipeline(preprocess, *expected.replace(" and ", " ").replace("=", " ").split(), **options)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    ("flags", "expected"), [(["--transpose"], "no --transpose"), (["--input-bits", 12], "--input-bits 8")]
)
def test_a_flag_that_the_pipeline_lacks_is_named(flags, expected, compile_pipeline):
    assert f"Likely cause: your pipeline uses {expected}." in compile_pipeline(resize_to_8_bits, *flags).stderr


def test_the_cubic_filter_of_ipp_is_named(compile_pipeline):
    """IPP's result is the rounded floating-point one. OpenCV's own code differs from it in a few percent of pixels."""

    def resize_like_ipp(pixels):
        return np.rint(cv2.resize(pixels, (SIZE, SIZE), interpolation=cv2.INTER_CUBIC)).clip(0, 255) / 255

    message = compile_pipeline(resize_like_ipp, "--resize-filter", "opencv-cubic", tolerance=0.001).stderr
    assert "Likely cause: your pipeline uses --resize-filter opencv-cubic-ipp." in message
    result = compile_pipeline(resize_like_ipp, "--resize-filter", "opencv-cubic-ipp", tolerance=0.001)
    assert result.returncode == 0, result.stderr


def test_a_wrong_setting_that_takes_much_of_the_tolerance_is_refused(compile_pipeline):
    """It would exceed the tolerance on other scans. Noise of the same size, as from a GPU, passes."""
    message = compile_pipeline(resize_without_rounding, tolerance=1e-4).stderr
    actual, expected = map(float, re.search(r"= (\S+), expected (\S+)\.\n", message).groups())
    tolerance = 2 * abs(actual - expected)
    assert "uses --input-bits 12." in compile_pipeline(resize_without_rounding, tolerance=tolerance).stderr

    generator = np.random.default_rng(0)
    result = compile_pipeline(
        lambda pixels: resize_to_8_bits(pixels) + generator.uniform(-0.5, 0.5, (SIZE, SIZE)) / 255, tolerance=tolerance
    )
    assert result.returncode == 0, result.stderr
