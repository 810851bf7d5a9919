"""Image decoding and resizing against Pillow, through `twinfer reference`.

The model is a random linear map, so equal logits imply equal pixels.
"""

import json
import struct
import zlib

import numpy as np
import pytest
from harness.dicom_files import convert_with_dcmtk, create_image_dataset, read_compressed_frame
from PIL import Image, ImageOps
from small_models import ACCEPT_EVERY_IMAGE, IMAGE_SIZE, compile_linear_model, generate_image

EXIF_ORIENTATION_TAG = 0x0112


@pytest.fixture(scope="module", params=["L", "RGB"])
def model_mode(request):
    return request.param


@pytest.fixture(scope="module")
def run_reference(run_twinfer, tmp_path_factory, model_mode):
    directory = tmp_path_factory.mktemp("model")
    model = compile_linear_model(run_twinfer, directory, "linear", len(model_mode), flags=ACCEPT_EVERY_IMAGE)

    def classify_scans(*paths):
        output = run_twinfer("reference", model, *paths, "--json", check=False).stdout
        return [json.loads(line) for line in output.splitlines()]

    return classify_scans


@pytest.fixture
def assert_same_pixels(run_reference, tmp_path, model_mode):
    """Checks `path` against Pillow's conversion and resize of `expected_image`, by default its own decoding."""

    def compare_logits(path, expected_image=None):
        expected_image = expected_image or ImageOps.exif_transpose(Image.open(path))
        expected_path = tmp_path / "expected.png"
        resized = expected_image.convert(model_mode)
        # One pass per call, since Pillow's order of the passes depends on its version and on the image's shape.
        for size in [(IMAGE_SIZE, resized.height), (IMAGE_SIZE, IMAGE_SIZE)]:
            resized = resized.resize(size, Image.Resampling.BILINEAR)
        Image.fromarray(np.asarray(resized)).save(expected_path)
        actual, expected = run_reference(path, expected_path)
        assert actual["status"] == "succeeded", actual
        assert actual["logits_fixed_point"] == expected["logits_fixed_point"]

    return compare_logits


def encode_png(width, height, data, is_interlaced=False, bit_depth=8, extra_chunks=()):
    """A gray PNG with the filtered rows `data`."""
    header = struct.pack(">IIBBBBB", width, height, bit_depth, 0, 0, 0, is_interlaced)
    chunks = [b"IHDR" + header, *extra_chunks, b"IDAT" + zlib.compress(data), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(
        struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) for chunk in chunks
    )


def test_one_gray_level_changes_the_logits(run_reference, tmp_path):
    image = generate_image(IMAGE_SIZE, IMAGE_SIZE)
    image.save(tmp_path / "a.png")
    image.putpixel((3, 5), image.getpixel((3, 5)) ^ 1)
    image.save(tmp_path / "b.png")
    first, second = run_reference(tmp_path)
    assert first["logits_fixed_point"] != second["logits_fixed_point"]


@pytest.mark.parametrize("size", [(1, 1), (7, 90), (33, 31), (928, 656), (3000, 3000)])
def test_resize_equals_pillow(assert_same_pixels, tmp_path, size):
    generate_image(*size).save(tmp_path / "scan.png", compress_level=1)
    assert_same_pixels(tmp_path / "scan.png")


@pytest.mark.parametrize(
    ("image_format", "mode", "options"),
    [
        *[("PNG", mode, {}) for mode in ["1", "L", "LA", "P", "RGB", "RGBA"]],
        ("PNG", "P", {"bits": 4, "transparency": 0}),
        *[("JPEG", mode, {"progressive": flag}) for mode in ["L", "RGB", "CMYK"] for flag in [False, True]],
    ],
)
def test_pixel_formats_with_any_extension(assert_same_pixels, tmp_path, image_format, mode, options):
    generate_image(75, 50, "RGB").convert(mode).save(tmp_path / "scan.dat", image_format, **options)
    assert_same_pixels(tmp_path / "scan.dat")


def write_16_bit_png(path, samples, significant_bits=None):
    data = b"".join(b"\0" + row.astype(">u2").tobytes() for row in samples)
    chunks = [b"sBIT" + bytes([significant_bits])] if significant_bits else []
    path.write_bytes(encode_png(*samples.shape[::-1], data, bit_depth=16, extra_chunks=chunks))
    return path


def scale_samples(samples, source_bits, target_bits):
    return np.round(np.asarray(samples) / (2**source_bits - 1) * (2**target_bits - 1)).astype(np.uint16)


@pytest.mark.parametrize("divisor", [1, 40])
@pytest.mark.parametrize("storage", ["multiplied", "shifted", "unscaled"])
@pytest.mark.parametrize("bit_depth", [10, 12, 14, 15, 16])
def test_16_bit_png_honours_sbit(assert_same_pixels, tmp_path, bit_depth, storage, divisor):
    pixels = np.asarray(generate_image(75, 50)) // divisor
    samples = scale_samples(pixels, 8, bit_depth)
    if storage != "unscaled":
        samples = samples << (16 - bit_depth) if storage == "shifted" else scale_samples(samples, bit_depth, 16)
    elif bit_depth >= 12:
        samples += 2  # Below half a gray level. Without it, the low bits could equal those of a scaled image.
    assert_same_pixels(write_16_bit_png(tmp_path / "scan.png", samples, bit_depth), Image.fromarray(pixels))


def test_16_bit_png_without_sbit_has_the_standard_white(assert_same_pixels, tmp_path):
    pixels = np.asarray(generate_image(75, 50)) // 3 * 2
    samples = scale_samples(pixels, 8, 16) + 100
    assert_same_pixels(write_16_bit_png(tmp_path / "scan.png", samples), Image.fromarray(pixels))


@pytest.mark.parametrize("bit_depth", [10, 12, 14])
def test_dark_16_bit_png_that_was_scaled_up_has_the_standard_white(assert_same_pixels, tmp_path, bit_depth):
    pixels = np.asarray(generate_image(75, 50)) // 3
    samples = scale_samples(scale_samples(pixels, 8, bit_depth) + 1, bit_depth, 16)
    assert_same_pixels(write_16_bit_png(tmp_path / "scan.png", samples), Image.fromarray(pixels))


@pytest.mark.parametrize("bit_depth", [8, 10, 12, 14, 15])
def test_ambiguous_16_bit_png_is_refused(run_reference, tmp_path, bit_depth):
    samples = scale_samples(generate_image(75, 50), 8, bit_depth)
    (result,) = run_reference(write_16_bit_png(tmp_path / "scan.png", samples))
    assert "white level is ambiguous" in result["error"]


@pytest.mark.parametrize(("bit_depth", "mode"), [(8, "L"), (8, "RGB"), (16, "L")])
@pytest.mark.parametrize("predictor", [1, 6])
def test_lossless_jpeg(assert_same_pixels, tmp_path, bit_depth, mode, predictor):
    image = generate_image(75, 50, mode)
    dataset = create_image_dataset(scale_samples(image, 8, bit_depth), bit_depth)
    stream = read_compressed_frame(convert_with_dcmtk(dataset, tmp_path, "dcmcjpeg", "+el", "+sv", predictor))
    (tmp_path / "scan.jpg").write_bytes(stream)
    assert_same_pixels(tmp_path / "scan.jpg", image)


def test_12_bit_jpeg(assert_same_pixels, run_reference, tmp_path):
    image = ImageOps.autocontrast(generate_image(75, 50))  # dcmcjpeg would stretch a narrower range.
    # At quality 100 the coding error is a few units of 4095, so it vanishes in the reduction to 8 bits.
    dataset = create_image_dataset(scale_samples(image, 8, 12), 12)
    stream = read_compressed_frame(convert_with_dcmtk(dataset, tmp_path, "dcmcjpeg", "+ee", "+q", 100, "+bt"))
    assert b"\xff\xc1\x00\x0b\x0c" in stream
    (tmp_path / "scan.jpg").write_bytes(stream)
    assert_same_pixels(tmp_path / "scan.jpg", image)
    (tmp_path / "truncated.jpg").write_bytes(stream[:-500])
    assert "truncated" in run_reference(tmp_path / "truncated.jpg")[0]["error"].rpartition(".jpg")[2]


def test_dark_image_stays_dark_in_16_bits(assert_same_pixels, tmp_path):
    pixels = np.asarray(generate_image(75, 50)) // 8
    Image.fromarray(pixels.astype(np.uint16) * 257).save(tmp_path / "scan.png")
    assert_same_pixels(tmp_path / "scan.png", Image.fromarray(pixels))


def test_interlaced_png(assert_same_pixels, tmp_path):
    image = generate_image(75, 50)
    adam7_passes = [(0, 0, 8, 8), (0, 4, 8, 8), (4, 0, 8, 4), (0, 2, 4, 4), (2, 0, 4, 2), (0, 1, 2, 2), (1, 0, 2, 1)]
    rows = [
        b"\0" + row.tobytes()
        for top, left, row_step, column_step in adam7_passes
        for row in np.asarray(image)[top::row_step, left::column_step]
    ]
    (tmp_path / "scan.png").write_bytes(encode_png(75, 50, b"".join(rows), is_interlaced=True))
    assert_same_pixels(tmp_path / "scan.png", image)


@pytest.mark.parametrize("extension", ["jpg", "png"])
@pytest.mark.parametrize("orientation", range(1, 9))
def test_exif_orientation(assert_same_pixels, tmp_path, orientation, extension):
    exif = Image.Exif()
    exif[EXIF_ORIENTATION_TAG] = orientation
    generate_image(75, 50, "RGB").save(tmp_path / f"scan.{extension}", exif=exif)
    assert_same_pixels(tmp_path / f"scan.{extension}")


@pytest.mark.parametrize("form", ["text_chunk", "distant_directory"])
def test_unusual_png_orientation(assert_same_pixels, tmp_path, form):
    offset = 70000 if form == "distant_directory" else 8
    exif = (b"II*\0" + struct.pack("<I", offset)).ljust(offset, b"\0")
    exif += struct.pack("<HHHIII", 1, EXIF_ORIENTATION_TAG, 3, 1, 6, 0)
    profile = b"Exif\0\0" + exif
    text = f"tEXtRaw profile type exif\0\nexif\n{len(profile):8}\n{profile.hex()}\n".encode()
    data = b"".join(b"\0" + row.tobytes() for row in np.asarray(generate_image(75, 50)))
    path = tmp_path / "scan.png"
    path.write_bytes(encode_png(75, 50, data, extra_chunks=[text if form == "text_chunk" else b"eXIf" + exif]))
    assert ImageOps.exif_transpose(Image.open(path)).size == (50, 75)
    assert_same_pixels(path)


def test_full_size_radiographs(assert_same_pixels, shared_data):
    paths = sorted((shared_data / "scans/full_size").glob("*.jpg"))
    assert paths
    for path in paths:
        assert_same_pixels(path)


def test_a_bad_file_fails_alone(run_reference, tmp_path):
    (tmp_path / "nested").mkdir()
    (tmp_path / "lost+found").mkdir()
    for name in ["nested/valid.png", "nested/valid.jpg", ".hidden.png", "valid.png.overlay.png", "lost+found/1.png"]:
        generate_image(200, 200).save(tmp_path / name)
    for name in ["Thumbs.db", "desktop.ini", "nested/DICOMDIR"]:
        (tmp_path / name).write_text("metadata")
    png, jpeg = (tmp_path / "nested/valid.png").read_bytes(), (tmp_path / "nested/valid.jpg").read_bytes()
    size_offset = jpeg.index(b"\xff\xc0") + 5
    bad_files = {
        "corrupt.jpg": (jpeg[:2000] + b"\xff\xd9", "cannot decode JPEG"),
        "corrupt.png": (png[:2000] + b"corrupt" + png[2007:], "cannot decode PNG"),
        "empty.png": (b"", "empty"),
        "huge.jpg": (jpeg[:size_offset] + b"\xf0\x00\xf0\x00" + jpeg[size_offset + 4 :], "above the limit"),
        "huge.png": (encode_png(2_000_000, 2_000_000, b""), "above the limit"),
        "text.png": (b"not an image", "unsupported file format"),
        "truncated.jpg": (jpeg[:-200], "truncated"),
        "truncated.png": (png[:-200], "truncated"),
    }
    for name, (contents, _) in bad_files.items():
        (tmp_path / name).write_bytes(contents)
    results = {result["scan"].removeprefix(f"{tmp_path}/"): result for result in run_reference(tmp_path)}
    assert list(results) == sorted([*bad_files, "nested/valid.jpg", "nested/valid.png"])
    assert results["nested/valid.png"]["status"] == results["nested/valid.jpg"]["status"] == "succeeded"
    for name, (_, expected_message) in bad_files.items():
        assert expected_message in results[name]["error"].rpartition(name)[2]
