"""DICOM decoding against an independent rendering with pydicom, whose codecs are not the product's."""

import io
import json
import subprocess
from pathlib import Path

import numpy as np
import pydicom
import pytest
from harness.dicom_files import (
    convert_with_dcmtk,
    create_image_dataset,
    read_compressed_frame,
    write_dataset,
    write_with_unknown_representations,
)
from PIL import Image
from pydicom import uid
from pydicom.dataset import Dataset
from pydicom.encaps import encapsulate
from pydicom.pixels import apply_modality_lut, apply_voi, apply_windowing
from small_models import ACCEPT_EVERY_IMAGE, compile_linear_model

WINDOWING_CODES = {"file": 0, "min-max": 1, "bit-depth": 2}
RAMP = np.arange(4096, dtype=np.uint16).reshape(64, 64)
NOISE = np.random.default_rng(0).integers(0, 4096, (64, 64), dtype=np.uint16)


@pytest.fixture
def render_file(twinfer_binary):
    """Returns the product's 8-bit pixels."""

    def run_renderer(path, shape, windowing="file"):
        command = [twinfer_binary.parent / "render_image", path, *shape, WINDOWING_CODES[windowing]]
        result = subprocess.run([str(word) for word in command], capture_output=True, check=False)
        assert result.returncode == 0, result.stderr
        return np.frombuffer(result.stdout, np.uint8).reshape(shape).astype(int)

    return run_renderer


@pytest.fixture
def render_dataset(render_file, tmp_path):
    return lambda dataset, windowing="file": render_file(
        write_dataset(dataset, tmp_path / "scan"), (dataset.Rows, dataset.Columns), windowing
    )


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return compile_linear_model(run_twinfer, tmp_path_factory.mktemp("model"), "linear", flags=ACCEPT_EVERY_IMAGE)


@pytest.fixture
def run_reference(run_twinfer, model):
    def classify_scans(*paths):
        output = run_twinfer("reference", model, *paths, "--json", check=False).stdout
        return {Path(result["scan"]).name: result for result in map(json.loads, output.splitlines())}

    return classify_scans


def get_error(result):
    return result["error"].removeprefix(result["scan"])


def render_with_pydicom(dataset):
    values = apply_modality_lut(dataset.pixel_array, dataset)
    if "VOILUTSequence" in dataset:
        values = apply_voi(values.astype(int), dataset)
        black, white = 0, 2 ** dataset.VOILUTSequence[0].LUTDescriptor[2] - 1
    elif "WindowCenter" in dataset:
        black, white = apply_windowing(np.array([-1e6, 1e6]), dataset)
        values = apply_windowing(values, dataset)
    else:
        black, white = float(values.min()), float(values.max())
    brightness = (values.astype(float) - black) / (white - black)
    return 255 * (1 - brightness if dataset.PhotometricInterpretation == "MONOCHROME1" else brightness)


def create_lookup_table(entries, first_input, bit_depth):
    item = Dataset()
    item.add_new("LUTDescriptor", "SS" if first_input < 0 else "US", [len(entries), first_input, bit_depth])
    item.add_new("LUTData", "US", [int(entry) for entry in entries])
    return [item]


def test_sample_files_are_accepted_or_refused_as_listed(shared_data, run_reference, render_file):
    entries = json.loads((shared_data / "dicom/index.json").read_text())
    results = run_reference(*(shared_data / "dicom" / entry["file"] for entry in entries))
    assert len(results) == len(entries) > 0
    for entry in entries:
        result, path = results[entry["file"]], shared_data / "dicom" / entry["file"]
        if entry["expected"] == "refuse":
            assert entry["refusal_reason"].removesuffix(" pixel data") in get_error(result), result
            continue
        assert result["status"] == "succeeded", result
        dataset = pydicom.dcmread(path, force=True)
        dataset.file_meta.TransferSyntaxUID = entry["transfer_syntax_uid"]
        expected = render_with_pydicom(dataset)
        mean_error = np.abs(render_file(path, expected.shape) - expected).mean()
        print(f"{entry['file']}: {mean_error:.3f} gray levels")
        assert mean_error <= 1, entry["file"]


@pytest.mark.filterwarnings("ignore:overflow")
@pytest.mark.parametrize("interpretation", ["MONOCHROME1", "MONOCHROME2"])
@pytest.mark.parametrize("is_signed", [False, True])
@pytest.mark.parametrize(
    "attributes",
    [
        {},
        {"RescaleSlope": -2.5, "RescaleIntercept": 100},
        {"WindowCenter": [900, 10], "WindowWidth": [1500, 10]},
        {"WindowCenter": 900, "WindowWidth": 1},
        {"WindowCenter": 40, "WindowWidth": 400, "RescaleSlope": 0.5, "RescaleIntercept": -300},
        {"WindowCenter": 900, "WindowWidth": 7.5, "VOILUTFunction": "LINEAR_EXACT"},
        {"WindowCenter": 900, "WindowWidth": 1500, "VOILUTFunction": "SIGMOID"},
        {"VOILUTSequence": create_lookup_table(np.arange(1000) ** 2 // 250, 300, 12), "WindowCenter": 1},
        {"ModalityLUTSequence": create_lookup_table(np.arange(1000) ** 2 // 16, 300, 16)},
    ],
)
def test_grayscale_pipeline_equals_pydicom(render_dataset, attributes, is_signed, interpretation):
    samples = RAMP.astype(np.int16) - 2048 if is_signed else RAMP
    dataset = create_image_dataset(samples, 12, PhotometricInterpretation=interpretation, **attributes)
    assert np.abs(render_dataset(dataset) - render_with_pydicom(dataset)).max() <= 0.501


def test_lookup_table_with_negative_first_input(render_dataset):
    table = create_lookup_table(np.arange(1024), -500, 10)
    dataset = create_image_dataset(RAMP.astype(np.int16) - 2048, 12, VOILUTSequence=table)
    assert np.abs(render_dataset(dataset) - render_with_pydicom(dataset)).max() <= 0.501


@pytest.mark.parametrize("windowing", WINDOWING_CODES)
@pytest.mark.parametrize("bit_depth", [12, 16])
@pytest.mark.parametrize("has_window", [False, True])
def test_monochrome1_twin_is_inverted_once(render_dataset, has_window, bit_depth, windowing):
    samples, max_value = RAMP << (bit_depth - 12), 2**bit_depth - 1
    original = create_image_dataset(samples, bit_depth)
    twin = create_image_dataset(
        max_value - samples, bit_depth, PhotometricInterpretation="MONOCHROME1", PresentationLUTShape="INVERSE"
    )
    if has_window:
        original.WindowWidth = twin.WindowWidth = max_value // 3
        original.WindowCenter, twin.WindowCenter = max_value // 4, max_value + 1 - max_value // 4
    pixels = render_dataset(original, windowing)
    assert (pixels[0, 0], pixels[-1, -1]) == (0, 255)
    assert np.array_equal(render_dataset(twin, windowing), pixels)


def test_declared_windowing_decides_whether_window_tags_matter(render_dataset):
    samples = RAMP // 2 + 500
    plain, windowed = create_image_dataset(samples, 12), create_image_dataset(samples, 12)
    windowed.WindowCenter, windowed.WindowWidth = 1000, 800
    assert not np.array_equal(render_dataset(plain), render_dataset(windowed))
    assert np.array_equal(render_dataset(windowed, "min-max"), render_dataset(plain))
    assert np.array_equal(render_dataset(windowed, "bit-depth"), np.round(samples / 4095 * 255))


def test_unused_bits_are_ignored(render_dataset):
    expected = render_dataset(create_image_dataset(NOISE, 12))
    assert np.array_equal(render_dataset(create_image_dataset(NOISE | 0x9000, 12)), expected)
    assert np.array_equal(render_dataset(create_image_dataset(NOISE << 4 | 5, 12, HighBit=15)), expected)


def test_overshoot_of_a_lossy_codec_is_clamped(render_dataset, tmp_path):
    samples = np.where(NOISE < 2048, 1023, 900).astype(np.uint16)
    dataset = pydicom.dcmread(
        convert_with_dcmtk(create_image_dataset(samples, 12), tmp_path, "dcmcjpls", "+en", "+md", 8)
    )
    dataset.BitsStored, dataset.HighBit = 12, 11
    assert dataset.pixel_array.max() > 1023
    dataset.BitsStored, dataset.HighBit = 10, 9
    assert render_dataset(dataset, "bit-depth").min() > 200


COMPRESSORS = {
    "rle": ["dcmcrle"],
    "jpeg_lossless": ["dcmcjpeg", "+e1", "+fs", 1],
    "jpeg_ls": ["dcmcjpls"],
    "jpeg_2000": None,
    "big_endian": ["dcmconv", "+tb"],
    "deflated": ["dcmconv", "+td"],
    "implicit": ["dcmconv", "+ti"],
}


def write_compressed_file(dataset, directory, syntax):
    if COMPRESSORS[syntax] is None:
        dataset.compress(uid.JPEG2000Lossless)
        return write_dataset(dataset, directory / "compressed.dcm")
    return convert_with_dcmtk(dataset, directory, *COMPRESSORS[syntax])


@pytest.mark.parametrize("syntax", COMPRESSORS)
@pytest.mark.parametrize(
    ("samples", "bit_depth"), [(NOISE[1:, 1:] >> 4, 8), (NOISE, 12), (NOISE.astype(np.int16) * 15 - 30000, 16)]
)
def test_lossless_syntaxes_give_equal_pixels(render_dataset, render_file, tmp_path, samples, bit_depth, syntax):
    dataset = create_image_dataset(samples // 8 * 8, bit_depth)
    expected = render_dataset(dataset)
    assert np.array_equal(render_file(write_compressed_file(dataset, tmp_path, syntax), samples.shape), expected)


@pytest.mark.parametrize("syntax", ["rle", "jpeg_lossless", "jpeg_ls", "jpeg_2000"])
def test_truncated_frame_in_a_whole_file_is_refused(run_reference, tmp_path, syntax):
    dataset = pydicom.dcmread(write_compressed_file(create_image_dataset(NOISE, 12), tmp_path, syntax))
    dataset.PixelData = encapsulate([read_compressed_frame(dataset.filename)[:-1000]])
    assert "cannot decode" in get_error(run_reference(write_dataset(dataset, tmp_path / "scan"))["scan"])


@pytest.mark.parametrize("syntax", COMPRESSORS)
def test_file_truncated_anywhere_is_refused(run_reference, tmp_path, syntax):
    contents = write_compressed_file(create_image_dataset(NOISE, 12), tmp_path, syntax).read_bytes()
    (tmp_path / "scans").mkdir()
    for length in [*range(1, 900, 7), *range(900, len(contents) - 10, 101)]:
        (tmp_path / "scans" / str(length)).write_bytes(contents[:length])
    results = run_reference(tmp_path / "scans")
    assert len(results) > 130
    assert all("crashed" not in get_error(result) for result in results.values())


def test_transfer_syntax_with_a_corrupt_length_is_refused(run_reference, tmp_path):
    contents = write_compressed_file(create_image_dataset(NOISE, 12), tmp_path, "rle").read_bytes()
    # After an unknown VR, the first four characters of the UID are read as a length of 775 MB.
    (tmp_path / "scan").write_bytes(contents.replace(b"\x02\x00\x10\x00UI", b"\x02\x00\x10\x00TI"))
    assert "longer than 64 bytes" in get_error(run_reference(tmp_path / "scan")["scan"])


def test_rle_frame_with_more_pixels_than_declared_is_refused(run_reference, tmp_path):
    dataset = pydicom.dcmread(write_compressed_file(create_image_dataset(NOISE, 12), tmp_path, "rle"))
    dataset.Columns -= 1
    assert "cannot decode RLE" in get_error(run_reference(write_dataset(dataset, tmp_path / "scan"))["scan"])


@pytest.mark.parametrize("is_bare", [False, True])
def test_jpeg_2000_frame_with_a_missing_tile_is_refused(run_reference, render_dataset, tmp_path, is_bare):
    samples, output = (RAMP >> 4).astype(np.uint8), io.BytesIO()
    Image.fromarray(samples).save(output, "JPEG2000", no_jp2=is_bare, tile_size=(32, 32))
    dataset = create_image_dataset(samples, 8, PixelData=encapsulate([output.getvalue()]))
    dataset.file_meta.TransferSyntaxUID = uid.JPEG2000Lossless
    assert np.array_equal(render_dataset(dataset), samples)
    tile_marker = b"\xff\x90"
    header, _, *other_tiles = output.getvalue().split(tile_marker)
    dataset.PixelData = encapsulate([tile_marker.join([header, *other_tiles])])
    assert "3 of 4 tiles" in get_error(run_reference(write_dataset(dataset, tmp_path / "scan"))["scan"])


@pytest.mark.parametrize(
    "attributes",
    [
        {"VOILUTSequence": create_lookup_table(np.arange(1000) ** 2 // 250, 300, 12)},
        {"ModalityLUTSequence": create_lookup_table(np.arange(1000) ** 2 // 16, 300, 16)},
        {"WindowCenter": 40, "WindowWidth": 400, "RescaleSlope": 0.5, "RescaleIntercept": -300},
    ],
)
def test_attributes_of_unknown_representation_apply(render_dataset, render_file, tmp_path, attributes):
    dataset = create_image_dataset(RAMP, 12, **attributes)
    path = write_with_unknown_representations(dataset, tmp_path / "unknown", attributes)
    assert np.array_equal(render_file(path, RAMP.shape), render_dataset(dataset))


def test_missing_data_dictionary_is_reported(run_reference, tmp_path, monkeypatch):
    monkeypatch.setenv("DCMDICTPATH", str(tmp_path / "absent.dic"))
    path = write_dataset(create_image_dataset(RAMP, 12), tmp_path / "scan")
    assert "DCMDICTPATH" in get_error(run_reference(path)["scan"])


def test_files_without_preamble_or_meta_information(run_reference, tmp_path):
    dataset = create_image_dataset(NOISE, 12)
    contents = write_dataset(dataset, tmp_path / "whole.png").read_bytes()
    (tmp_path / "magic").write_bytes(contents[128:])
    (tmp_path / "meta").write_bytes(contents[132:])
    for name, flag in [("implicit", "+ti"), ("explicit", "+te"), ("big_endian", "+tb")]:
        subprocess.run(["dcmconv", "-F", flag, tmp_path / "whole.png", tmp_path / name], check=True)
    results = run_reference(tmp_path)
    assert len(results) == 6
    for result in results.values():
        assert result.get("logits_fixed_point") == results["whole.png"]["logits_fixed_point"], result


def test_removing_an_element_gives_the_same_result_or_an_error(run_reference, tmp_path):
    original = write_dataset(create_image_dataset(NOISE, 12), tmp_path / "original")
    for element in [*pydicom.dcmread(original).file_meta, *pydicom.dcmread(original)]:
        dataset = pydicom.dcmread(original)
        del (dataset.file_meta if element.tag.group == 2 else dataset)[element.tag]
        dataset.save_as(tmp_path / element.keyword, implicit_vr=False, little_endian=True)
    results = run_reference(tmp_path)
    required = "TransferSyntaxUID SamplesPerPixel PhotometricInterpretation Rows Columns BitsAllocated BitsStored"
    for keyword in [*required.split(), "PixelRepresentation"]:
        assert keyword in get_error(results.pop(keyword))
    assert "no pixel data" in get_error(results.pop("PixelData"))
    for result in results.values():
        assert result.get("logits_fixed_point") == results["original"]["logits_fixed_point"], result


@pytest.mark.parametrize(
    ("attributes", "expected_message"),
    [
        ({"Rows": 60000, "Columns": 60000}, "above the limit"),
        ({"Rows": 65}, "truncated"),
        ({"Rows": 32}, "too long"),
        ({"Rows": 32, "NumberOfFrames": 2}, "multi-frame"),
        ({"PhotometricInterpretation": "CMYK"}, "PhotometricInterpretation (0028,0004) is not monochrome"),
        ({"PhotometricInterpretation": "PALETTE COLOR"}, "RedPaletteColorLookupTableDescriptor"),
        ({"PhotometricInterpretation": "RGB"}, "SamplesPerPixel"),
        ({"PresentationLUTShape": "INVERSE"}, "polarity is ambiguous"),
        ({"BitsAllocated": 64}, "BitsAllocated"),
        ({"RescaleSlope": 0}, "RescaleSlope"),
        ({"VOILUTSequence": create_lookup_table([0, 5000], 0, 12)}, "VOILUTSequence"),
    ],
)
def test_unusable_image_is_refused_with_its_cause(run_reference, tmp_path, attributes, expected_message):
    path = write_dataset(create_image_dataset(NOISE, 12, **attributes), tmp_path / "scan")
    assert expected_message in get_error(run_reference(path)["scan"])


def test_file_that_crashes_the_parser_fails_alone(run_reference, tmp_path):
    """DCMTK parses sequences recursively, so deep nesting overflows its stack."""
    contents = write_dataset(create_image_dataset(NOISE, 12), tmp_path / "valid").read_bytes()
    nested_sequence = b"\x08\x00\x40\x11SQ\0\0\xff\xff\xff\xff\xfe\xff\x00\xe0\xff\xff\xff\xff"
    offset = contents.index(b"\x10\x00\x10\x00PN")
    (tmp_path / "nested").write_bytes(contents[:offset] + nested_sequence * 200_000 + contents[offset:])
    results = run_reference(tmp_path)
    assert results["nested"]["status"] == "failed"
    assert results["valid"]["status"] == "succeeded"
    print(results["nested"]["error"])


def test_big_endian_pixels_in_a_little_endian_data_set_are_swapped(render_file, render_dataset, tmp_path):
    expected = render_dataset(create_image_dataset(RAMP, 16))
    dataset = create_image_dataset(RAMP.byteswap(), 16)
    dataset.file_meta.TransferSyntaxUID = uid.ImplicitVRLittleEndian
    contents = write_dataset(dataset, tmp_path / "private").read_bytes()
    # GE's private transfer syntax has as many bytes as the padded UID that it replaces.
    (tmp_path / "private").write_bytes(contents.replace(b"1.2.840.10008.1.2\0", b"1.2.840.113619.5.2"))
    np.testing.assert_array_equal(render_file(tmp_path / "private", RAMP.shape), expected)
