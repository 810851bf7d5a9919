"""Files as real devices and exporters write them: each gives the right pixels, or a refusal with its cause."""

import io
import resource
import subprocess

import numpy as np
import pydicom
import pytest
import tifffile
from harness.dicom_files import convert_with_dcmtk, create_image_dataset, write_dataset
from image_fixtures import IdentityModel, create_samples, stretch_to_gray_levels
from PIL import Image, ImageOps
from pydicom import Dataset, uid
from pydicom.pixels import convert_color_space
from small_models import ACCEPT_EVERY_IMAGE, generate_image

SAMPLES = create_samples(12)
GRAY_LEVELS = SAMPLES / 4095 * 255
FULL_WINDOW = {"WindowCenter": 2048, "WindowWidth": 4096}
COLOURS = np.asarray(generate_image(16, 16, "RGB"))


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return IdentityModel(run_twinfer, tmp_path_factory.mktemp("gray"))


@pytest.fixture(scope="module")
def colour_model(run_twinfer, tmp_path_factory):
    return IdentityModel(
        run_twinfer, tmp_path_factory.mktemp("colour"), "--colour", *ACCEPT_EVERY_IMAGE, channel_count=3
    )


@pytest.fixture
def write_scan(tmp_path):
    return lambda samples=SAMPLES, bits_stored=12, **attributes: write_dataset(
        create_image_dataset(samples, bits_stored, **attributes), tmp_path / "scan.dcm"
    )


def assert_gray_levels(model, path, expected, max_error=1):
    assert np.abs(model.read_gray_levels(path) - expected).max() <= max_error


def replace_bytes(path, old_bytes, new_bytes):
    contents = path.read_bytes()
    assert contents.count(old_bytes) == 1
    path.write_bytes(contents.replace(old_bytes, new_bytes))
    return path


def create_table(entries, descriptor):
    item = Dataset()
    item.add_new("LUTDescriptor", "US", descriptor)
    item.add_new("LUTData", "OW", np.rint(entries).astype("<u2").tobytes())
    return [item]


@pytest.mark.parametrize(("white", "declared_bits"), [(255, 16), (1023, 12), (4095, 16), (4096, 16), (16383, 16)])
@pytest.mark.parametrize("declared_count", [4096, 4095])
def test_voi_lut_with_narrower_entries_than_declared(model, write_scan, white, declared_bits, declared_count):
    table = create_table(white * np.linspace(0, 1, 4096) ** 0.8, [declared_count, 0, declared_bits])
    assert_gray_levels(model, write_scan(VOILUTSequence=table), 255 * (SAMPLES / 4095) ** 0.8)


def test_empty_voi_lut_item_is_absent(model, write_scan):
    assert_gray_levels(model, write_scan(VOILUTSequence=[Dataset()], **FULL_WINDOW), GRAY_LEVELS)


@pytest.mark.parametrize("interpretation", ["MONOCHROME1", "MONOCHROME2"])
@pytest.mark.parametrize(
    ("data_type", "bits_stored", "padding", "attributes"),
    [
        (np.uint16, 16, 65535, {"PixelPaddingValue": 65535}),
        (np.uint16, 14, 65535, {"PixelPaddingValue": 65535}),
        (np.uint16, 14, 0, {"PixelPaddingValue": 0}),
        (np.int16, 16, -2000, {"PixelPaddingValue": -2000}),
        (np.uint16, 16, np.arange(60000, 60016), {"PixelPaddingValue": 60015, "PixelPaddingRangeLimit": 60000}),
    ],
)
def test_padding_is_black_and_no_extreme(
    model, write_scan, data_type, bits_stored, padding, attributes, interpretation
):
    samples = (SAMPLES + 3000).astype(data_type)
    samples[:, 0] = padding
    expected = stretch_to_gray_levels(samples[:, 1:])
    expected = np.pad(255 - expected if interpretation == "MONOCHROME1" else expected, [(0, 0), (1, 0)])
    path = write_scan(samples, bits_stored, PhotometricInterpretation=interpretation, **attributes)
    assert_gray_levels(model, path, expected)


@pytest.mark.parametrize(("data_type", "outlier"), [(np.uint16, 65535), (np.int16, -32768)])
def test_undeclared_outlier_needs_a_window(model, write_scan, data_type, outlier):
    samples = SAMPLES.astype(data_type)
    samples[0, 1:4] = outlier
    assert "black and white are ambiguous" in model.read_error(write_scan(samples, 16))
    assert_gray_levels(model, write_scan(samples, 16, **FULL_WINDOW), np.clip(samples, 0, 4095) / 4095 * 255)


@pytest.mark.parametrize(
    ("offset", "attributes"),
    [
        (6000, {"WindowCenter": 128, "WindowWidth": 256}),
        (0, {"WindowCenter": 128, "WindowWidth": 256}),
        (0, {"WindowCenter": 12000, "WindowWidth": 4000}),
        (0, {"WindowCenter": 2**23, "WindowWidth": 2**24}),
        (300, {"VOILUTSequence": create_table(np.arange(256), [256, 0, 8])}),
    ],
)
def test_window_that_hides_the_image_is_refused(model, write_scan, offset, attributes):
    message = model.read_error(write_scan(SAMPLES + offset, 14, **attributes))
    assert "window or VOI LUT maps 90% of the pixels or more to one gray level" in message


def test_window_may_clip_a_large_background(model, write_scan):
    samples = np.random.default_rng(0).integers(0, 50, SAMPLES.shape, np.uint16)
    samples[6:10, 6:10] = SAMPLES[6:10, 6:10] + 1000
    expected = np.clip(samples.astype(int) - 1000, 0, 4095) / 4095 * 255
    assert_gray_levels(model, write_scan(samples, 14, WindowCenter=3048, WindowWidth=4096), expected)


@pytest.mark.parametrize("text", [b"2048.25\0", b"2048,25 ", b" 2048.25", b"2048\0\0\0\0", b"+2.048E3", b"2048,0\\1"])
def test_tolerable_decimal_strings(model, write_scan, text):
    path = replace_bytes(write_scan(WindowCenter="2048.25", WindowWidth=4096), b"2048.25 ", text)
    assert_gray_levels(model, path, GRAY_LEVELS)


@pytest.mark.parametrize(("text", "problem"), [(b"2,048   ", "is ambiguous"), (b"2048.2.5", "is not a decimal number")])
def test_ambiguous_decimal_strings(model, write_scan, text, problem):
    path = replace_bytes(write_scan(WindowCenter="2048.25", WindowWidth=4096), b"2048.25 ", text)
    assert f"WindowCenter (0028,1050) {problem}" in model.read_error(path)


def test_window_width_below_one_with_decimal_commas(model, write_scan):
    path = write_scan(RescaleSlope="0.0001", RescaleIntercept=0, WindowCenter="0.2048", WindowWidth="0.4096")
    assert_gray_levels(model, replace_bytes(path, b"0.0001", b"0,0001"), GRAY_LEVELS)


def test_null_padded_terms(model, write_scan):
    assert_gray_levels(model, replace_bytes(write_scan(), b"MONOCHROME2 ", b"MONOCHROME2\0"), GRAY_LEVELS)


@pytest.mark.parametrize("excess", [b"\x12\x34", bytes(32), bytes(96), b"\xff" * 512])
def test_padding_after_the_frame_is_ignored(model, write_scan, excess):
    assert_gray_levels(model, write_scan(PixelData=SAMPLES.tobytes() + excess), GRAY_LEVELS)


def test_wrong_width_is_not_mistaken_for_padding(model, write_scan):
    samples = np.tile(SAMPLES[0] * np.arange(16) % 4096, (16, 1)).astype(np.uint16)
    samples[-2:] = 0
    assert "too long" in model.read_error(write_scan(samples, Columns=15))


@pytest.mark.parametrize("trailer", [bytes(7), b"\xff" * 100, b"trailing text"])
def test_bytes_after_the_pixel_data_are_ignored(model, write_scan, trailer):
    path = write_scan()
    path.write_bytes(path.read_bytes() + trailer)
    assert_gray_levels(model, path, GRAY_LEVELS)


def test_repeated_and_misordered_elements(model, write_scan):
    modality = b"\x08\x00\x60\x00CS\x02\x00CR"
    for next_element in [b"\x10\x00\x10\x00PN", b"\x28\x00\x02\x00US"]:
        assert_gray_levels(model, replace_bytes(write_scan(), next_element, modality + next_element), GRAY_LEVELS)


@pytest.mark.parametrize("is_implicit", [False, True])
def test_data_set_in_the_other_encoding_than_declared(model, tmp_path, write_scan, is_implicit):
    dataset = pydicom.dcmread(write_scan())
    dataset.file_meta.TransferSyntaxUID = uid.ExplicitVRLittleEndian if is_implicit else uid.ImplicitVRLittleEndian
    pydicom.dcmwrite(tmp_path / "other", dataset, implicit_vr=is_implicit, little_endian=True, force_encoding=True)
    assert_gray_levels(model, tmp_path / "other", GRAY_LEVELS)


@pytest.mark.parametrize("high_bit", [None, 0, 12, 15, 16])
def test_high_bit_that_the_samples_contradict(model, write_scan, high_bit):
    assert_gray_levels(model, write_scan(HighBit=high_bit, **FULL_WINDOW), GRAY_LEVELS)


def test_bits_stored_below_the_values_is_refused_but_an_overlay_is_ignored(model, write_scan):
    assert "pixel values have more bits" in model.read_error(write_scan(create_samples(13), 12))
    overlay = np.zeros_like(SAMPLES)
    overlay[4:8, 4:8] = 0x1000
    assert_gray_levels(model, write_scan(SAMPLES | overlay), GRAY_LEVELS)


def test_32_bits_allocated(model, write_scan):
    attributes = {"BitsAllocated": 32, "PixelData": SAMPLES.astype("<u4").tobytes()}
    assert_gray_levels(model, write_scan(**attributes), GRAY_LEVELS)
    assert "BitsStored (0028,0101) is 32" in model.read_error(write_scan(BitsStored=32, HighBit=31, **attributes))


@pytest.mark.parametrize("bits_stored", [8, 16])
def test_gray_image_in_three_channels(model, write_scan, bits_stored):
    samples = create_samples(bits_stored)
    assert_gray_levels(model, write_scan(np.dstack([samples] * 3), bits_stored), stretch_to_gray_levels(samples))


@pytest.mark.parametrize("interpretation", ["RGB", "YBR_FULL"])
@pytest.mark.parametrize("command", [("dcmconv",), ("dcmcrle",), ("dcmcjpls", "+in"), ("dcmcjpls", "+is")])
@pytest.mark.parametrize("is_planar", [False, True])
def test_colour_dicom(colour_model, tmp_path, interpretation, command, is_planar):
    samples = convert_color_space(COLOURS, "RGB", interpretation)
    dataset = create_image_dataset(samples, 8, PhotometricInterpretation=interpretation)
    if is_planar:
        dataset.PlanarConfiguration, dataset.PixelData = 1, samples.transpose(2, 0, 1).tobytes()
    assert_gray_levels(colour_model, convert_with_dcmtk(dataset, tmp_path, *command), COLOURS)


@pytest.mark.parametrize("command", [("dcmcjpeg", "+e1"), ("dcmcjpeg", "+eb", "+q", 100, "+s4")])
def test_colour_dicom_in_jpeg(colour_model, tmp_path, command):
    path = convert_with_dcmtk(create_image_dataset(COLOURS, 8), tmp_path, *command)
    assert_gray_levels(colour_model, path, COLOURS, max_error=4)


def test_colour_dicom_in_jpeg_2000(colour_model, write_scan, tmp_path):
    stream = io.BytesIO()
    Image.fromarray(COLOURS).save(stream, "JPEG2000", no_jp2=True, mct=1)
    attributes = {"PhotometricInterpretation": "YBR_RCT", "PixelData": pydicom.encaps.encapsulate([stream.getvalue()])}
    dataset = create_image_dataset(COLOURS, 8, **attributes)
    dataset.file_meta.TransferSyntaxUID = uid.JPEG2000Lossless
    assert_gray_levels(colour_model, write_dataset(dataset, tmp_path / "scan"), COLOURS, max_error=0)


def test_subsampled_colour_dicom(colour_model, write_scan):
    pairs = convert_color_space(COLOURS, "RGB", "YBR_FULL").reshape(-1, 6)[:, [0, 3, 1, 2]]
    path = write_scan(COLOURS, 8, PhotometricInterpretation="YBR_FULL_422", PixelData=pairs.tobytes())
    assert_gray_levels(colour_model, path, pydicom.dcmread(path).pixel_array)


@pytest.mark.parametrize("entry_scale", [1, 257])
def test_palette_dicom(colour_model, tmp_path, entry_scale):
    indexes, palette = create_samples(8), COLOURS.reshape(256, 3)
    dataset = create_image_dataset(indexes, 8, PhotometricInterpretation="PALETTE COLOR")
    for name, entries in zip(["Red", "Green", "Blue"], palette.T, strict=True):
        dataset.add_new(f"{name}PaletteColorLookupTableDescriptor", "US", [256, 0, 16])
        dataset.add_new(f"{name}PaletteColorLookupTableData", "OW", (entries.astype("<u2") * entry_scale).tobytes())
    assert_gray_levels(colour_model, write_dataset(dataset, tmp_path / "scan"), palette[indexes], max_error=0)


@pytest.mark.parametrize("extension", ["png", "tif"])
@pytest.mark.parametrize("bit_depth", [8, 10, 12, 14])
@pytest.mark.parametrize("marker_width", [1, 5])
def test_white_marker_does_not_decide_the_bit_depth(model, tmp_path, extension, bit_depth, marker_width):
    samples = create_samples(bit_depth)
    samples[:marker_width, -marker_width:] = 65535
    Image.fromarray(samples).save(tmp_path / f"scan.{extension}")
    assert "white level is ambiguous" in model.read_error(tmp_path / f"scan.{extension}")


@pytest.mark.parametrize("bit_depth", [10, 12])
def test_annotation_with_several_gray_levels_does_not_decide_white(model, write_scan, tmp_path, bit_depth):
    samples = create_samples(bit_depth)
    pixel_count = samples.size // 20
    samples.flat[:pixel_count] = np.linspace(20000, 65535, pixel_count)
    Image.fromarray(samples).save(tmp_path / "scan.png")
    assert "white level is ambiguous" in model.read_error(tmp_path / "scan.png")
    assert "black and white are ambiguous" in model.read_error(write_scan(samples, 16))


@pytest.mark.parametrize(
    "options",
    [{}, {"byteorder": ">"}, {"compression": "zlib"}, {"rowsperstrip": 5}, {"tile": (16, 32)}, {"bigtiff": True}],
)
@pytest.mark.parametrize("photometric", ["minisblack", "miniswhite"])
@pytest.mark.parametrize("data_type", [np.uint8, np.uint16])
def test_gray_tiff(model, tmp_path, data_type, photometric, options):
    samples = create_samples(8 * data_type().itemsize).astype(data_type)
    tifffile.imwrite(tmp_path / "scan.tif", samples, photometric=photometric, **options)
    expected = stretch_to_gray_levels(samples)
    assert_gray_levels(model, tmp_path / "scan.tif", expected if photometric == "minisblack" else 255 - expected)


def test_tiff_with_unscaled_samples_and_their_maximum(model, tmp_path):
    Image.fromarray(SAMPLES).save(tmp_path / "scan.tif", tiffinfo={281: 4095})
    assert_gray_levels(model, tmp_path / "scan.tif", GRAY_LEVELS)


@pytest.mark.parametrize("is_planar", [False, True])
@pytest.mark.parametrize("scale", [np.uint8(1), np.uint16(257)])
def test_colour_tiff(colour_model, tmp_path, is_planar, scale):
    samples = COLOURS.transpose(2, 0, 1) if is_planar else COLOURS
    tifffile.imwrite(tmp_path / "scan.tif", samples * scale, photometric="rgb", planarconfig=2 if is_planar else 1)
    assert_gray_levels(colour_model, tmp_path / "scan.tif", COLOURS, max_error=0)


@pytest.mark.parametrize("mode", ["P", "RGBA"])
@pytest.mark.parametrize("orientation", range(1, 9))
def test_tiff_palette_alpha_and_orientation(colour_model, tmp_path, mode, orientation):
    image = Image.fromarray(np.dstack([COLOURS, COLOURS[..., 0]]) if mode == "RGBA" else COLOURS).convert(mode)
    image.save(tmp_path / "scan.tif", compression="tiff_lzw", tiffinfo={274: orientation})
    image.getexif()[274] = orientation
    expected = np.asarray(ImageOps.exif_transpose(image).convert("RGB"))
    assert_gray_levels(colour_model, tmp_path / "scan.tif", expected, max_error=0)


def test_unusable_tiff_is_refused_with_its_cause(model, tmp_path):
    path = tmp_path / "scan.tif"
    for samples, problem in [
        (SAMPLES.astype(np.float32), "floating-point"),
        (np.stack([SAMPLES] * 2), "several pages"),
    ]:
        tifffile.imwrite(path, samples, photometric="minisblack")
        assert problem in model.read_error(path)
    for samples in [create_samples(16), create_samples(8).astype(np.uint8)]:
        tifffile.imwrite(path, samples)
        contents = path.read_bytes()
        for length in [3, 100, len(contents) - 1]:
            path.write_bytes(contents[:length])
            assert "cannot decode TIFF" in model.read_error(path)


def test_decoder_starts_under_a_hard_address_space_limit(twinfer_binary, model, write_scan):
    def limit_address_space():
        resource.setrlimit(resource.RLIMIT_AS, (2**31, 2**31))

    command = [twinfer_binary, "reference", model.path, write_scan()]
    result = subprocess.run(command, preexec_fn=limit_address_space, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout
