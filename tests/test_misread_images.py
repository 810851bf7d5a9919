"""Files whose attributes and samples disagree, or that a library misreads: the right pixels, or a refusal."""

import io
import struct

import numpy as np
import openjpeg
import pydicom
import pytest
import tifffile
from harness.dicom_files import convert_with_dcmtk, create_image_dataset, read_compressed_frame, write_dataset
from image_fixtures import IdentityModel, create_samples
from PIL import Image
from pydicom import Dataset, uid
from pydicom.encaps import encapsulate
from pydicom.pixels import convert_color_space
from small_models import ACCEPT_EVERY_IMAGE, generate_image

# From 0 to 1, and as smooth as a radiograph.
BRIGHTNESS = np.asarray(Image.fromarray(create_samples(16) / np.float32(65535)).resize((96, 96), Image.BILINEAR))
GRAY = np.rint(255 * BRIGHTNESS).astype(np.uint8)
COLOURS = np.asarray(generate_image(16, 16, "RGB"))


class MisjudgedFileError(Exception):
    pass


def check_status(model, path, expected_status):
    status = model.classify_scan(path)["status"]
    assert status in ("succeeded", "failed")
    if status != expected_status:
        raise MisjudgedFileError(f"the status is {status}, expected {expected_status}")


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return IdentityModel(run_twinfer, tmp_path_factory.mktemp("gray"))


@pytest.fixture
def write_scan(tmp_path):
    def write_file(samples, bits_stored, syntax=None, frame=None, **attributes):
        dataset = create_image_dataset(samples, bits_stored, **attributes)
        if syntax:
            dataset.file_meta.TransferSyntaxUID, dataset.PixelData = syntax, encapsulate([bytes(frame)])
        return write_dataset(dataset, tmp_path / "scan.dcm")

    return write_file


def scale_brightness(minimum, maximum, data_type):
    return np.rint(minimum + BRIGHTNESS * (maximum - minimum)).astype(data_type)


def create_window(minimum, maximum):
    return {"WindowCenter": (minimum + maximum + 1) // 2, "WindowWidth": maximum - minimum + 1}


def assert_picture(model, path, expected=GRAY):
    resized = np.asarray(Image.fromarray(expected).resize((16, 16), Image.BILINEAR))
    assert np.abs(model.read_gray_levels(path) - resized).max() <= 1


@pytest.mark.parametrize("sequence", ["SharedFunctionalGroupsSequence", "PerFrameFunctionalGroupsSequence"])
def test_window_and_rescale_of_functional_groups_are_applied(model, write_scan, sequence):
    groups, window, rescale = Dataset(), Dataset(), Dataset()
    window.update(create_window(-2000, 5999))
    rescale.update({"RescaleSlope": 2, "RescaleIntercept": -2000})
    groups.FrameVOILUTSequence, groups.PixelValueTransformationSequence = [window], [rescale]
    samples = scale_brightness(1000, 3000, np.uint16)
    expected = np.rint(255 * (samples / 4000)).astype(np.uint8)
    assert_picture(model, write_scan(samples, 12, **{sequence: [groups]}), expected)


@pytest.mark.xfail(strict=True, raises=MisjudgedFileError, reason="JPEG has no checksum")
def test_damaged_but_valid_jpeg_file_is_refused(model, tmp_path):
    Image.fromarray(GRAY).save(path := tmp_path / "scan.jpg")
    contents = bytearray(path.read_bytes())
    contents[contents.index(b"\xff\xdb") + 5] ^= 4  # The quantisation step of each block's mean.
    path.write_bytes(contents)
    check_status(model, path, "failed")


@pytest.mark.parametrize(("minimum", "maximum", "data_type"), [(0, 16383, np.uint16), (-8192, 8191, np.int16)])
def test_lossy_frame_above_bits_stored_is_refused(model, write_scan, minimum, maximum, data_type):
    samples = scale_brightness(minimum, maximum, data_type)
    frame, window = openjpeg.encode(samples, bits_stored=14), create_window(minimum, maximum)
    assert "pixel values have more bits" in model.read_error(write_scan(samples, 12, uid.JPEG2000, frame, **window))
    assert_picture(model, write_scan(samples, 14, uid.JPEG2000, frame, **window))


@pytest.mark.parametrize(("minimum", "maximum"), [(0, 16383), (0, 4095), (-8192, 8191)])
def test_signed_values_above_bits_stored_are_refused(model, write_scan, minimum, maximum):
    path = write_scan(scale_brightness(minimum, maximum, np.int16), 12, **create_window(minimum, maximum))
    assert "pixel values have more bits" in model.read_error(path)


@pytest.mark.parametrize(
    ("high_bit", "store_values"),
    [
        (15, lambda values: values),
        (15, lambda values: values & 0xFFF),
        (15, lambda values: values << 4),
        (11, lambda values: values & 0xFFF),
        (11, lambda values: values & 0xFFF | np.eye(96, dtype=np.int16) << 12),
    ],
    ids=["contradicted", "contradicted_and_masked", "shifted", "masked", "overlay"],
)
def test_signed_values_are_found_in_their_bits(model, write_scan, high_bit, store_values):
    samples, expected = scale_brightness(-2048, 2047, np.int16), GRAY.copy()
    samples[-8:], expected[-8:] = -2048, 0  # A black border beside the brightest part is no wrap-around.
    assert_picture(
        model, write_scan(store_values(samples), 12, HighBit=high_bit, **create_window(-2048, 2047)), expected
    )


@pytest.mark.parametrize("bits_stored", [10, 12])
@pytest.mark.parametrize(("minimum", "data_type"), [(0, np.uint16), (-32768, np.int16)])
def test_16_bit_values_whose_stored_bits_are_noise_are_refused(model, write_scan, bits_stored, minimum, data_type):
    noise = np.random.default_rng(0).normal(0, 2000, BRIGHTNESS.shape)
    samples = np.clip(minimum + 65535 * BRIGHTNESS + noise, minimum, minimum + 65535).astype(data_type)
    assert "pixel values have more bits" in model.read_error(write_scan(samples, bits_stored))


def test_a_marker_does_not_confirm_a_wrong_high_bit(model, write_scan):
    samples = scale_brightness(0, 4095, np.uint16)
    samples[4, 4:8] |= 1 << 15
    assert_picture(model, write_scan(samples, 12, HighBit=15, **create_window(0, 4095)))


@pytest.mark.parametrize(("minimum", "data_type"), [(0, np.uint16), (-32768, np.int16)])
def test_wrong_pixel_representation_is_refused(model, write_scan, minimum, data_type):
    samples, window = scale_brightness(minimum, minimum + 65535, data_type), create_window(minimum, minimum + 65535)
    assert_picture(model, write_scan(samples, 16, **window))
    assert "wrap around" in model.read_error(write_scan(samples, 16, PixelRepresentation=int(minimum == 0)))


@pytest.mark.parametrize(("bits_stored", "low_bit"), [(8, 0), (10, 0), (12, 0), (12, 4)])
@pytest.mark.parametrize("is_signed", [False, True])
def test_wrong_pixel_representation_below_16_bits_is_refused(model, write_scan, bits_stored, low_bit, is_signed):
    minimum = -(1 << bits_stored - 1) if is_signed else 0
    maximum = minimum + (1 << bits_stored) - 1
    samples = scale_brightness(minimum, maximum, np.int16 if is_signed else np.uint16) << low_bit
    attributes = {"HighBit": low_bit + bits_stored - 1, **create_window(minimum, maximum)}
    assert_picture(model, write_scan(samples, bits_stored, **attributes))
    path = write_scan(samples, bits_stored, PixelRepresentation=int(not is_signed), **attributes)
    assert "the pixel values" in model.read_error(path)


def test_ringing_of_a_white_label_on_black_is_no_wrong_sign(model, write_scan):
    samples = GRAY // 2
    samples[:8] = np.random.default_rng(0).integers(5, size=(8, 96))
    samples[1:8:2] ^= 255
    assert_picture(model, write_scan(samples, 8, **create_window(0, 255)), samples)


RESEMBLES_RINGING = pytest.mark.xfail(
    strict=True, raises=MisjudgedFileError, reason="the wrapped values resemble a label"
)


@pytest.mark.parametrize("mask", [-1, pytest.param(0xFFF, marks=RESEMBLES_RINGING)])
def test_slightly_negative_values_declared_unsigned_are_refused(model, write_scan, mask):
    path = write_scan(scale_brightness(-200, 2000, np.int16) & mask, 12, PixelRepresentation=0)
    check_status(model, path, "failed")


@pytest.mark.parametrize(("is_rgb", "is_rle"), [(True, False), (False, True), (True, True)])
def test_swapped_dimensions_of_rgb_and_rle_frames_are_refused(model, tmp_path, is_rgb, is_rle):
    samples = GRAY[:72].copy()
    dataset = create_image_dataset(np.dstack([samples] * 3) if is_rgb else samples, 8, **create_window(0, 255))
    if is_rle:
        dataset.compress(uid.RLELossless)
    assert_picture(model, write_dataset(dataset, tmp_path / "scan.dcm"), samples)
    dataset.Rows, dataset.Columns = dataset.Columns, dataset.Rows
    assert "contradicts the pixels" in model.read_error(write_dataset(dataset, tmp_path / "scan.dcm"))


@pytest.mark.parametrize("shape", [(96, 72), (72, 96)])
def test_swapped_rows_and_columns_are_refused(model, write_scan, shape):
    samples = GRAY[: shape[0], : shape[1]].copy()
    assert_picture(model, write_scan(samples, 8, **create_window(0, 255)), samples)
    assert "contradicts the pixels" in model.read_error(write_scan(samples, 8, Rows=shape[1], Columns=shape[0]))


@pytest.mark.parametrize("bits_stored", [9, 10])
def test_values_in_the_high_byte_above_bits_stored_are_refused(model, write_scan, bits_stored):
    samples, window = GRAY.astype(np.uint16) * 256, create_window(0, 255 * 256)
    assert "pixel values have more bits" in model.read_error(write_scan(samples, bits_stored))
    assert_picture(model, write_scan(samples, 16, **window))


@pytest.mark.parametrize("bits_stored", [9, 10, 11])
@pytest.mark.parametrize("factor", [128, 257])
def test_scaled_8_bit_values_above_bits_stored_are_refused(model, write_scan, bits_stored, factor):
    assert "pixel values have more bits" in model.read_error(write_scan(GRAY.astype(np.uint16) * factor, bits_stored))


def test_8_bit_values_may_be_repeated_in_the_high_byte(model, write_scan):
    pixel_data = (GRAY.astype("<u2") * 257).tobytes()
    assert_picture(model, write_scan(GRAY, 8, BitsAllocated=16, PixelData=pixel_data, **create_window(0, 255)))


def test_swapped_sides_of_a_nearly_square_noisy_image_are_refused(model, write_scan):
    samples = scale_brightness(500, 3500, np.uint16)[:95] + np.random.default_rng(0).integers(
        200, size=(95, 96), dtype=np.uint16
    )
    assert model.classify_scan(write_scan(samples, 12, Rows=96, Columns=95))["status"] != "succeeded"


WITHOUT_EVIDENCE = pytest.mark.xfail(strict=True, raises=MisjudgedFileError, reason="the pixels fit both row lengths")


@pytest.mark.parametrize("period_count", [3, pytest.param(0, marks=WITHOUT_EVIDENCE)])
def test_swapped_dimensions_without_visible_row_ends_are_refused(model, write_scan, period_count):
    rows, columns = np.linspace(0, np.pi, 95), np.linspace(0, period_count * np.pi, 96)
    samples = 3000 * np.outer(np.sin(rows), np.cos(columns)) ** 2 + np.random.default_rng(0).uniform(0, 200, (95, 96))
    assert model.classify_scan(write_scan(samples, 12))["status"] == "succeeded"
    check_status(model, write_scan(samples, 12, Rows=96, Columns=95), "failed")


@pytest.mark.parametrize("shape", [(224, 200), (223, 224)])
def test_diagonal_stripes_are_no_swapped_dimensions(model, write_scan, shape):
    samples = np.rint(127 + 127 * np.sin(np.indices(shape).sum(axis=0) / 4)).astype(np.uint8)
    assert_picture(model, write_scan(samples, 8, **create_window(0, 255)), samples)


@pytest.mark.parametrize(("period", "contrast"), [(3, 60), (7, 60), pytest.param(7, 0, marks=WITHOUT_EVIDENCE)])
def test_diagonal_grid_is_no_swapped_dimensions(model, write_scan, period, contrast):
    rows, columns = np.indices((210, 211))
    picture = 100 + contrast * np.cos(4 * np.pi * columns / 211)
    samples = np.rint(picture + 30 * np.sin(2 * np.pi * (rows + columns) / period)).astype(np.uint8)
    check_status(model, path := write_scan(samples, 8, **create_window(0, 255)), "succeeded")
    assert_picture(model, path, samples)


def test_tilted_radiographs_have_no_swapped_dimensions(model, write_scan, shared_data):
    for path in sorted(shared_data.glob("scans/test/*/*.png"))[::3]:
        canvas = Image.new("L", (500, 501))
        canvas.paste(Image.open(path).convert("L").resize((380, 380), Image.BICUBIC), (60, 60))
        samples = np.asarray(canvas.rotate(35, Image.BILINEAR))
        assert model.classify_scan(write_scan(samples, 8))["status"] == "succeeded", path


def test_black_label_under_an_overlay_bit_is_no_saturation(model, write_scan):
    samples, expected = scale_brightness(0, 4095, np.uint16), GRAY.copy()
    samples[70:80:2, 60:80], expected[70:80:2, 60:80] = 1 << 12, 0
    assert_picture(model, write_scan(samples, 12, **create_window(0, 4095)), expected)
    saturated = np.minimum(scale_brightness(0, 5000, np.uint16), 1 << 12)
    saturated[10:20:2, 10:30] = 1 << 12
    assert "pixel values have more bits" in model.read_error(write_scan(saturated, 12))


def test_signed_image_in_a_narrower_codestream_does_not_wrap(model, write_scan):
    def write_frame(minimum, data_type):
        samples = scale_brightness(minimum, minimum + 4095, data_type)
        frame, window = openjpeg.encode(samples, bits_stored=12), create_window(minimum, minimum + 4095)
        return write_scan(samples.astype(np.int16), 16, uid.JPEG2000Lossless, frame, **window)

    assert "wrap around" in model.read_error(write_frame(0, np.uint16))
    assert_picture(model, write_frame(-2048, np.int16))


def test_values_above_16_of_32_allocated_bits_are_refused(model, write_scan):
    samples = scale_brightness(0, 2**18 - 1, "<u4")
    assert "have more bits" in model.read_error(write_scan(GRAY, 16, BitsAllocated=32, PixelData=samples.tobytes()))
    planes = [(samples >> shift).astype(np.uint8) for shift in (24, 16, 8, 0)]
    segments = [b"".join(bytes([len(row) - 1]) + row.tobytes() for row in plane) for plane in planes]
    frame = struct.pack("<5I44x", 4, *(64 + index * len(segments[0]) for index in range(4))) + b"".join(segments)
    assert "have more bits" in model.read_error(write_scan(GRAY, 16, uid.RLELossless, frame, BitsAllocated=32))


@pytest.mark.parametrize("syntax", [uid.RLELossless, uid.JPEG2000Lossless])
def test_undeclared_second_frame_is_refused(model, tmp_path, syntax):
    dataset = create_image_dataset(GRAY, 8, **create_window(0, 255))
    dataset.compress(syntax)
    frame = pydicom.encaps.get_frame(dataset.PixelData, 0, number_of_frames=1)
    dataset.PixelData = encapsulate([frame], fragments_per_frame=4)
    assert_picture(model, write_dataset(dataset, tmp_path / "scan.dcm"))
    dataset.PixelData = encapsulate([frame, frame])
    assert "several compressed frames" in model.read_error(write_dataset(dataset, tmp_path / "scan.dcm"))


def test_missing_column_is_refused(model, write_scan, tmp_path):
    samples = GRAY[:63, :95].copy()
    samples[-4:] = 0
    assert "too long" in model.read_error(write_scan(samples, 8, Columns=94))
    frame = read_compressed_frame(convert_with_dcmtk(create_image_dataset(samples, 8), tmp_path, "dcmcrle"))
    assert "cannot decode RLE" in model.read_error(write_scan(samples, 8, uid.RLELossless, frame, Columns=94))


@pytest.mark.parametrize("text", [b"NaN     ", b"Infinity", b"-1.#IND "])
def test_window_that_is_not_finite_is_absent(model, write_scan, text):
    expected = model.read_gray_levels(write_scan(GRAY, 8))
    path = write_scan(GRAY, 8, WindowCenter=100, WindowWidth="50.03125")
    path.write_bytes(path.read_bytes().replace(b"50.03125", text))
    assert np.array_equal(model.read_gray_levels(path), expected)


def test_voi_lut_that_ends_just_above_its_bits(model, write_scan):
    table = Dataset()
    table.add_new("LUTDescriptor", "US", [256, 0, 16])
    table.add_new("LUTData", "OW", np.linspace(0, 4100, 256).astype("<u2").tobytes())
    assert_picture(model, write_scan(GRAY, 8, VOILUTSequence=[table]))


def test_dark_palette_stays_dark_or_is_ambiguous(model, tmp_path):
    def write_palette(entries):
        dataset = create_image_dataset(GRAY, 8, PhotometricInterpretation="PALETTE COLOR")
        for colour in ["Red", "Green", "Blue"]:
            dataset.add_new(f"{colour}PaletteColorLookupTableDescriptor", "US", [256, 0, 16])
            dataset.add_new(f"{colour}PaletteColorLookupTableData", "OW", entries.astype("<u2").tobytes())
        return write_dataset(dataset, tmp_path / "scan.dcm")

    for divisor in (2, 8):
        assert_picture(model, write_palette(np.arange(256) // divisor * 257), GRAY // divisor)
    assert "is ambiguous" in model.read_error(write_palette(np.linspace(0, 4095, 256)))


def test_jpeg_frame_has_the_declared_colour_space(run_twinfer, write_scan, tmp_path):
    model = IdentityModel(run_twinfer, tmp_path, "--colour", *ACCEPT_EVERY_IMAGE, channel_count=3)
    samples = convert_color_space(COLOURS, "RGB", "YBR_FULL")
    dataset = create_image_dataset(samples, 8, PhotometricInterpretation="YBR_FULL")
    assert np.abs(model.read_gray_levels(convert_with_dcmtk(dataset, tmp_path, "dcmcjpeg")) - COLOURS).max() <= 1

    stream = io.BytesIO()
    Image.fromarray(COLOURS).save(stream, "JPEG", quality=100, keep_rgb=True)
    frame = bytearray(stream.getvalue().replace(b"Adobe", b"Other"))
    for index in range(3):  # The component identifiers are R, G and B.
        frame[frame.find(b"\xff\xc0") + 10 + 3 * index] = frame[frame.find(b"\xff\xda") + 5 + 2 * index] = index + 1
    assert np.abs(model.read_gray_levels(write_scan(COLOURS, 8, uid.JPEGBaseline8Bit, frame)) - COLOURS).max() <= 4


@pytest.mark.parametrize("command", [["dcmcjpls"], ["dcmcjpeg", "+ee"]])
def test_zero_before_the_end_marker_is_padding(model, tmp_path, command):
    for height in range(16, 96, 8):  # libjpeg notices the byte only at some lengths.
        samples = create_samples(12, height, 32)
        path = convert_with_dcmtk(create_image_dataset(samples, 12), tmp_path, *command)
        expected, dataset, frame = model.read_gray_levels(path), pydicom.dcmread(path), read_compressed_frame(path)
        dataset.PixelData = encapsulate([frame[: frame.rindex(b"\xff\xd9")].rstrip(b"\xff") + b"\0\xff\xd9"])
        assert np.array_equal(model.read_gray_levels(write_dataset(dataset, path)), expected)


def test_gray_tiff_with_alpha(model, tmp_path):
    path, alpha = tmp_path / "scan.tif", np.full_like(GRAY, 255)
    tifffile.imwrite(path, np.dstack([GRAY, alpha]), photometric="minisblack", extrasamples=[2], tile=(64, 64))
    assert_picture(model, path)
    tifffile.imwrite(path, np.stack([255 - GRAY, alpha]), photometric="miniswhite", extrasamples=[2], planarconfig=2)
    assert_picture(model, path)


def write_tiff(path, samples, further_fields):
    fields = {256: 96, 257: 96, 258: 8 * samples.itemsize, 259: 1, 273: 8, 277: 1, 278: 96, 279: samples.nbytes}
    entries = [struct.pack("<HHII", tag, 3, 1, value) for tag, value in sorted((fields | further_fields).items())]
    header = b"II*\0" + struct.pack("<I", 8 + samples.nbytes)
    path.write_bytes(b"".join([header, samples.tobytes(), struct.pack("<H", len(entries)), *entries, bytes(4)]))
    return path


@pytest.mark.parametrize("samples", [GRAY, GRAY.astype("<u2") * 257], ids=["8_bits", "16_bits"])
def test_tiff_without_a_polarity_is_refused(model, tmp_path, samples):
    assert "polarity is ambiguous" in model.read_error(write_tiff(tmp_path / "scan.tif", samples, {}))


def test_tiff_with_zero_for_an_unknown_orientation_and_unit(model, tmp_path):
    assert_picture(model, write_tiff(tmp_path / "scan.tif", GRAY, {262: 1, 274: 0, 296: 0}))


@pytest.mark.parametrize("bit_depth", [12, 15])
def test_large_label_does_not_decide_the_bit_depth(model, tmp_path, bit_depth):
    samples = scale_brightness(0, 2**bit_depth - 1, np.uint16)
    samples[:24] = 60000
    samples[4:20, ::3] = 65535
    Image.fromarray(samples).save(tmp_path / "scan.png")
    assert "white level is ambiguous" in model.read_error(tmp_path / "scan.png")


def test_nearest_filter_breaks_ties_like_pillow(run_twinfer, tmp_path):
    model = IdentityModel(run_twinfer, tmp_path, "--resize-filter", "pillow-nearest", height=1, width=224)
    for width in (1024, 2304, 2880):
        image = generate_image(width, 1)
        image.save(tmp_path / "scan.png")
        expected = np.asarray(image.resize((224, 1), Image.NEAREST))[0]
        assert np.array_equal(model.read_gray_levels(tmp_path / "scan.png"), expected)
