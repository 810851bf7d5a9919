"""Pipelines that do not round to 8 bits, against Pillow, OpenCV and scikit-image."""

import cv2
import numpy as np
import pytest
import tifffile
from compiler_fixtures import GraphBuilder
from harness.dicom_files import create_image_dataset, write_dataset
from image_fixtures import IdentityModel, create_samples, stretch_to_gray_levels
from onnx import TensorProto
from PIL import Image
from small_models import generate_image
from vendor_pipelines import resize_float_image, resize_like_torch_area, resize_with_skimage, run_xrv_pipeline

pytest_plugins = ["compiler_fixtures"]

HEIGHT, WIDTH = 16, 24
# Height and width: reductions, enlargements, one of each, and a single row.
SOURCE_SIZES = [(16, 24), (80, 120), (131, 97), (98, 403), (640, 480), (7, 9), (9, 100), (1, 50)]
TWELVE_BITS = ("--input-bits", 12)
MAX_LEVEL_ERROR = 0.15


@pytest.fixture
def create_model(run_twinfer, tmp_path):
    def compile_identity(*flags, width=WIDTH, channel_count=1):
        shape = {"height": HEIGHT, "width": width, "channel_count": channel_count}
        return IdentityModel(run_twinfer, tmp_path, "--colour", *flags, **shape, tolerance=0.0002)

    return compile_identity


@pytest.fixture
def assert_pipeline(create_model, tmp_path):
    """Checks that a model with `flags` gets `transform(pixels)` for images of every source size."""

    def compare_inputs(flags, transform, mode="L", width=WIDTH, max_error=MAX_LEVEL_ERROR):
        model = create_model(*flags, width=width, channel_count=len(mode))
        for source_height, source_width in SOURCE_SIZES:
            image = generate_image(source_width, source_height, mode)
            image.save(tmp_path / "scan.png")
            expected = transform(np.asarray(image, np.float32)).clip(0, 255)
            error = np.abs(255 * model.read_values(tmp_path / "scan.png") - expected).max()
            assert error <= max_error, (source_height, source_width)

    return compare_inputs


@pytest.mark.parametrize("name", ["bilinear", "bicubic", "lanczos"])
def test_pillow_resizes_in_floating_point(assert_pipeline, name):
    assert_pipeline(
        [*TWELVE_BITS, "--resize-filter", f"pillow-{name}"],
        lambda pixels: resize_float_image(pixels, HEIGHT, WIDTH, getattr(Image, name.upper())),
    )


@pytest.mark.parametrize("name", ["linear", "cubic", "area"])
def test_opencv_resizes_in_floating_point(assert_pipeline, name):
    assert_pipeline(
        [*TWELVE_BITS, "--resize-filter", f"opencv-{name}"],
        lambda pixels: cv2.resize(pixels, (WIDTH, HEIGHT), interpolation=getattr(cv2, f"INTER_{name.upper()}")),
    )


@pytest.mark.parametrize("mode", ["L", "RGB"])
@pytest.mark.parametrize(
    ("flags", "options"),
    [
        (["skimage"], {"mode": "constant"}),
        (["skimage", "--pad-level", 128], {"mode": "constant", "cval": 128}),
        (["skimage", "--pad-level", 255], {"mode": "constant", "cval": 255}),
        (["skimage-reflect"], {}),
    ],
)
def test_skimage_resize(assert_pipeline, flags, options, mode):
    flags = ["--resize-filter", *flags]
    assert_pipeline(flags, lambda pixels: resize_with_skimage(pixels, HEIGHT, WIDTH, **options), mode)


def test_skimage_resize_can_round_to_8_bits(create_model, tmp_path):
    image = generate_image(120, 80)
    image.save(tmp_path / "scan.png")
    levels = 255 * create_model("--resize-filter", "skimage-reflect", "--input-bits", 8).read_values(
        tmp_path / "scan.png"
    )
    assert np.abs(levels - np.rint(levels)).max() <= MAX_LEVEL_ERROR
    assert np.abs(np.rint(levels) - resize_with_skimage(np.asarray(image), HEIGHT, WIDTH)).max() <= 0.51


def test_torch_area_resize_after_a_stretch(assert_pipeline):
    assert_pipeline(
        ["--resize-filter", "torch-area", "--equalize", "min-max"],
        lambda pixels: resize_like_torch_area(stretch_to_gray_levels(pixels), HEIGHT, WIDTH),
    )


def test_letterbox_keeps_the_fractions(assert_pipeline):
    def transform(pixels):
        scale = min(HEIGHT / pixels.shape[0], WIDTH / pixels.shape[1])
        height, width = (max(round(scale * side), 1) for side in pixels.shape)
        margins = [(total // 2, total - total // 2) for total in (HEIGHT - height, WIDTH - width)]
        return np.pad(resize_float_image(pixels, height, width), margins, constant_values=114)

    assert_pipeline([*TWELVE_BITS, "--resize", "letterbox", "--pad-level", 114], transform)


def test_torchxrayvision_crop(create_model, tmp_path):
    """Its padding is the level 127.5, so the border differs by a fraction of that half level."""
    model = create_model("--resize", "xrv-center-crop", "--resize-filter", "skimage", "--pad-level", 128, width=HEIGHT)
    for size in [(130, 97), (97, 130), (131, 96), (131, 97), (80, 80)]:
        image = generate_image(*size)
        image.save(tmp_path / "scan.png")
        expected = (run_xrv_pipeline(np.asarray(image), HEIGHT) / 1024 + 1) * 127.5
        errors = np.abs(255 * model.read_values(tmp_path / "scan.png") - expected)
        assert errors.max() <= 0.25, size
        assert errors[1:-1, 1:-1].max() <= MAX_LEVEL_ERROR, size


def test_deep_files_are_not_rounded_to_8_bits(create_model, tmp_path):
    model = create_model(*TWELVE_BITS, "--windowing", "bit-depth")
    samples, wide_samples = create_samples(12, HEIGHT, WIDTH), create_samples(16, HEIGHT, WIDTH)
    datasets = [
        create_image_dataset(samples, 12),
        create_image_dataset(4095 - samples, 12, PhotometricInterpretation="MONOCHROME1"),
        create_image_dataset(np.ascontiguousarray(samples.T), 12, PatientOrientation=["F", "L"]),
    ]
    for index, dataset in enumerate(datasets):
        values = model.read_values(write_dataset(dataset, tmp_path / f"{index}.dcm"))
        assert 255 * np.abs(values - samples / 4095).max() <= MAX_LEVEL_ERROR, index
    Image.fromarray(wide_samples).save(tmp_path / "scan.png")
    tifffile.imwrite(tmp_path / "scan.tif", 65535 - wide_samples, photometric="miniswhite")
    for name in ("scan.png", "scan.tif"):
        assert 255 * np.abs(model.read_values(tmp_path / name) - wide_samples / 65535).max() <= MAX_LEVEL_ERROR, name


@pytest.mark.parametrize("photometric_interpretation", ["MONOCHROME1", "MONOCHROME2"])
@pytest.mark.parametrize("flags", [(), TWELVE_BITS], ids=["8_bits", "12_bits"])
def test_truncation_of_a_dicom_file(create_model, tmp_path, flags, photometric_interpretation):
    """With a range of 3 * 255, a third of the levels are integers, which a rounding error must not lower."""
    model = create_model(*flags, "--truncate", "--windowing", "min-max")
    values = create_samples(12, HEIGHT, WIDTH).astype(int) * (3 * 255) // 4095
    samples = 100 + values if photometric_interpretation == "MONOCHROME2" else 1000 - values
    dataset = create_image_dataset(samples.astype(np.uint16), 12, PhotometricInterpretation=photometric_interpretation)
    levels = 255 * model.read_values(write_dataset(dataset, tmp_path / "scan.dcm"))
    assert np.abs(levels - values // 3).max() <= MAX_LEVEL_ERROR


def test_truncation_follows_a_stretch(create_model, tmp_path):
    values = create_samples(8, HEIGHT, WIDTH).astype(int) * 100 // 255
    Image.fromarray((values + 50).astype(np.uint8)).save(tmp_path / "scan.png")
    levels = 255 * create_model("--truncate", "--equalize", "min-max").read_values(tmp_path / "scan.png")
    assert np.abs(levels - values * 255 // 100).max() <= MAX_LEVEL_ERROR


@pytest.mark.parametrize(
    ("flags", "expected"),
    [
        (["--input-bits", 7], "the input has 7 bits, expected 8 to 16"),
        (["--input-bits", 17], "the input has 17 bits, expected 8 to 16"),
        (["--resize-filter", "skimage-reflect", "--pad-level", 1], "the pad level is 1"),
        (["--resize", "xrv-center-crop", "--crop-fraction", 0.9], "the crop fraction is 0.9"),
        (["--equalize", "min-max", "--equalize-after-resize"], "min-max after the resize is a normalization"),
    ],
)
def test_contradictory_flags_are_refused(get_refusal, tmp_path, flags, expected):
    builder = GraphBuilder()
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_stem()))
    assert expected in get_refusal(path, *flags)


def test_integer_input_has_8_bits(get_refusal, tmp_path):
    builder = GraphBuilder()
    builder.input_type = TensorProto.UINT8
    logits = builder.add_classifier(builder.add_node("Cast", "image", to=TensorProto.FLOAT), channel_count=1)
    path = builder.save_model(tmp_path / "model.onnx", logits)
    assert "needs --input-bits 8" in get_refusal(path, "--input-range", "0,255", *TWELVE_BITS)
