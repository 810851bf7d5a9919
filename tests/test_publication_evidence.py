"""Outside a local cluster, a new model needs 100 distinct calibration images and 20 conclusive --expected-scores."""

import json
import shutil

import numpy as np
import pytest
from compiler_fixtures import SIZE, TOLERANCE, GraphBuilder, compute_float_logits, compute_softmax
from conftest import REPOSITORY
from harness.dicom_files import create_image_dataset, write_dataset
from PIL import Image
from small_models import write_scans
from test_compiler_limits import KNOWN_ISSUE, check_promise

pytest_plugins = ["compiler_fixtures"]

CALIBRATION_ADVICE = "--calibration DIRECTORY: at least 100 distinct real scans"
SCORES_ADVICE = "--expected-scores FILE.csv"
FILE_WINDOWING = ["--windowing", "file"]


@pytest.fixture
def cluster(start_cluster):
    with start_cluster(dealers=2, round_trip_ms=0, bandwidth_mbit_s=0) as running_cluster:
        yield running_cluster


@pytest.fixture
def publish_remotely(cluster, run_twinfer):
    """The host 127.1 reaches the same servers, but does not count as a loopback address."""
    path = cluster.file.with_name("remote.toml")
    path.write_text(cluster.file.read_text().replace("127.0.0.1:", "127.1:"))
    return lambda model, *flags: run_twinfer(
        "model", "publish", model, "--cluster", path, "--json", *flags, check=False
    )


@pytest.fixture
def onnx_path(tmp_path):
    builder = GraphBuilder()
    return builder.save_model(tmp_path / "model.onnx", builder.add_classifier(builder.add_stem()))


def write_originals(directory, scans, height=2 * SIZE, width=3 * SIZE):
    """Enlarged copies, which stay in the range of a model that is calibrated on `scans`."""
    directory.mkdir()
    for scan in scans:
        Image.open(scan).resize((width, height), Image.NEAREST).save(directory / scan.name)
    return sorted(directory.iterdir())


def resize_image(image, resample=Image.BILINEAR):
    return image.resize((SIZE, image.height), resample).resize((SIZE, SIZE), resample)


def run_pipeline(onnx_path, scans, preprocess_image=resize_image):
    resized_paths = [onnx_path.with_name(f"resized-{index}.png") for index in range(len(scans))]
    for scan, resized_path in zip(scans, resized_paths, strict=True):
        preprocess_image(Image.open(scan)).save(resized_path)
    return compute_float_logits(onnx_path, resized_paths)


def write_expected_scores(onnx_path, scans, names=None):
    rows = zip(names or scans, compute_softmax(run_pipeline(onnx_path, scans)), strict=True)
    path = onnx_path.with_name("scores.csv")
    path.write_text("".join(f"{name},{','.join(map(str, scores))}\n" for name, scores in rows))
    return ["--expected-scores", path]


def list_versions(cluster):
    return json.loads(cluster.run_twinfer("model", "list", "--cluster", cluster.file, "--json").stdout)["versions"]


def test_a_model_of_few_low_contrast_images_is_refused(cluster, publish_remotely, compile_model, onnx_path, tmp_path):
    """Its ranges are too narrow for ordinary scans. Copies of those images change nothing."""
    directory = write_scans(tmp_path / "scans", 24)
    for scan in sorted(directory.iterdir()):
        image = Image.open(scan).point(lambda level: 96 + level // 4)
        for path in [scan, *(scan.with_stem(f"{scan.stem}-{index}") for index in range(4))]:
            image.save(path)
    flags = write_expected_scores(onnx_path, write_originals(tmp_path / "originals", sorted(directory.iterdir())[::5]))
    assert CALIBRATION_ADVICE in compile_model(onnx_path, *flags, *FILE_WINDOWING, calibration=directory).stdout
    for _ in range(2):
        result = publish_remotely(tmp_path / "model.twm", "--activate")
        assert result.returncode == 1
        assert f"{CALIBRATION_ADVICE}; it had 24" in result.stderr
        assert SCORES_ADVICE not in result.stderr
    assert list_versions(cluster) == []


def test_the_advice_leads_to_a_publication(publish_remotely, compile_model, onnx_path, tmp_path):
    directory = write_scans(tmp_path / "scans", 100)
    scans = sorted(directory.iterdir())
    compile_model(onnx_path, calibration=directory)
    message = publish_remotely(tmp_path / "model.twm").stderr
    assert (SCORES_ADVICE in message, CALIBRATION_ADVICE in message) == (True, False)

    # A hospital would have to approve this file's view, which a vendor's own file does not need.
    originals = write_originals(tmp_path / "originals", scans[:20])
    dataset = create_image_dataset(
        np.asarray(Image.open(originals[0])), 8, ViewPosition="", WindowCenter=128, WindowWidth=256
    )
    flags = write_expected_scores(onnx_path, originals, [write_dataset(dataset, tmp_path / "scan.dcm"), *originals[1:]])
    flags += FILE_WINDOWING
    assert "Not ready" not in compile_model(onnx_path, *flags, calibration=directory).stdout
    result = publish_remotely(tmp_path / "model.twm")
    assert result.returncode == 0, result.stderr

    scans[50].unlink()
    compile_model(onnx_path, *flags, calibration=directory)
    assert "it had 99" in publish_remotely(tmp_path / "model.twm").stderr


def test_only_rows_that_can_show_a_wrong_preprocessing_count(publish_remotely, compile_model, onnx_path, tmp_path):
    directory = write_scans(tmp_path / "scans", 100)
    scans = sorted(directory.iterdir())
    originals = write_originals(tmp_path / "originals", scans[:19])
    rows = [
        *originals,
        scans[20],
        *write_originals(tmp_path / "narrow", scans[21:22], 3 * SIZE, 2 * SIZE - 1),
        *write_originals(tmp_path / "flat", scans[22:23], 2 * SIZE - 1, 3 * SIZE),
        *write_originals(tmp_path / "square", scans[23:25], 3 * SIZE, 3 * SIZE),
        shutil.copy(originals[0], tmp_path / "copy.png"),
    ]
    flags = write_expected_scores(onnx_path, rows)
    report = compile_model(onnx_path, *flags, *FILE_WINDOWING, calibration=directory).stdout
    assert "Matches --expected-scores on 25 images" in report
    assert f"3 cannot, because a side is below {2 * SIZE}x{2 * SIZE} pixels" in report
    assert "2 cannot, because they have the input's aspect ratio" in report
    assert "1 cannot, because they repeat another row's image" in report
    result = publish_remotely(tmp_path / "model.twm")
    assert result.returncode == 1
    for message in (report, result.stderr):
        assert "at least 20 distinct scans in their original size; it had 19 that can show" in message


@pytest.mark.parametrize("windowing_flags", [[], ["--windowing", "bit-depth"], ["--windowing", "min-max"]])
def test_png_rows_do_not_confirm_a_windowing(windowing_flags, compile_model, onnx_path, unseen_scans, tmp_path):
    flags = write_expected_scores(onnx_path, write_originals(tmp_path / "originals", unseen_scans))
    report = compile_model(onnx_path, *windowing_flags, *flags).stdout
    assert "Matches --expected-scores" in report
    assert ". 0 of them can show" in report
    assert "no DICOM file with an uncertain score shows the --windowing" in report


@pytest.mark.parametrize(
    ("has_window", "windowing_flags", "is_conclusive"),
    [(True, [], True), (False, [], False), (False, ["--windowing", "min-max"], True)],
)
def test_only_files_with_a_window_confirm_the_default_windowing(
    has_window, windowing_flags, is_conclusive, compile_model, onnx_path, unseen_scans, tmp_path
):
    """Without a window, a file's own windowing is that by its extremes."""
    originals = write_originals(tmp_path / "originals", unseen_scans)
    files = []
    for original in originals:
        levels = np.array(Image.open(original))
        levels[0, :2] = 0, 255
        Image.fromarray(levels).save(original)
        samples = levels.astype(np.uint16) * 4
        if has_window:
            samples[levels == 255] = 4095
        window = {"WindowCenter": 510.5, "WindowWidth": 1021} if has_window else {}
        files.append(write_dataset(create_image_dataset(samples, 12, **window), original.with_suffix(".dcm")))
    report = compile_model(onnx_path, *write_expected_scores(onnx_path, originals, files), *windowing_flags).stdout
    assert (". 0 of them can show" not in report) == is_conclusive, report


def write_mask_means(onnx_path, scans, preprocess_image, decimal_count=8):
    means = run_pipeline(onnx_path, scans, preprocess_image).reshape(len(scans), -1).mean(axis=1)
    path = onnx_path.with_name("means.csv")
    path.write_text("".join(f"{scan},{mean:.{decimal_count}f}\n" for scan, mean in zip(scans, means, strict=True)))
    return ["--expected-scores", path, *FILE_WINDOWING], means


@pytest.fixture
def mask_path(tmp_path):
    """The mask has the pixels above the middle gray level, and so a narrow uncertain edge."""
    builder = GraphBuilder()
    logits = builder.add_node("Conv", "image", builder.add_constant([[[[24.0]]]]), builder.add_constant([-12.0]))
    return builder.save_model(tmp_path / "model.onnx", builder.add_node("Sigmoid", logits))


@pytest.fixture
def disc_scans(tmp_path):
    rows, columns = np.mgrid[: 8 * SIZE, : 10 * SIZE]
    paths = [tmp_path / f"disc-{index}.png" for index in range(8)]
    for index, path in enumerate(paths):
        distances = np.hypot(rows - 50 - 3 * index, columns - 70 - 2 * index)
        Image.fromarray(np.where(distances < 14 + index, 200, 55).astype(np.uint8)).save(path)
    return paths


@pytest.mark.parametrize(
    ("resize_otherwise", "expected_cause"),
    [
        (lambda image: resize_image(image, Image.BICUBIC), "--resize-filter pillow-bicubic"),
        (lambda image: resize_image(image.crop((5, 0, image.width, image.height - 3))), "cells may differ"),
    ],
    ids=["filter", "crop"],
)
def test_mask_means_within_the_tolerance_show_a_wrong_resize(
    resize_otherwise, expected_cause, compile_model, get_refusal, mask_path, disc_scans
):
    flags, other_means = write_mask_means(mask_path, disc_scans, resize_otherwise)
    assert expected_cause in get_refusal(mask_path, *flags, activation=None)
    flags, means = write_mask_means(mask_path, disc_scans, resize_image)
    assert abs(means - other_means).max() < TOLERANCE
    assert ". 8 of them can show" in compile_model(mask_path, *flags, activation=None).stdout


def test_rounded_mask_means_do_not_count(compile_model, mask_path, disc_scans):
    flags, _ = write_mask_means(mask_path, disc_scans, resize_image, decimal_count=3)
    report = compile_model(mask_path, *flags, activation=None).stdout
    assert "8 cannot, because the masks' means have fewer than 6 decimals" in report


def test_saturated_scores_do_not_count(compile_model, tmp_path):
    builder = GraphBuilder()
    logits = builder.add_node("Add", builder.add_classifier(builder.add_stem()), builder.add_constant([20, 0, 0]))
    onnx_path = builder.save_model(tmp_path / "model.onnx", logits)
    directory = write_scans(tmp_path / "scans", 20)
    flags = write_expected_scores(onnx_path, write_originals(tmp_path / "originals", sorted(directory.iterdir())))
    report = compile_model(onnx_path, *flags, calibration=directory).stdout
    assert "20 cannot, because all their scores are within the tolerance of 0 or 1" in report
    assert "it had 0 that can show" in report


@pytest.mark.parametrize(
    ("form", "expected_message"),
    [
        ("first_layer", "the first layer's weights from the heat map"),
        ("single_filter", "the first layer's weights from the heat map"),
        ("first_activation", "the first layer's weights from the heat map"),
        ("first_channel", "the first layer's weights from the heat map"),
        ("first_layer_after_resize", "the first layer's weights from the heat map"),
        ("dense_features", "the weights between the 8 channels of the heat map"),
        ("features_before_leaky_relu", "the weights between the 8 channels of the heat map"),
        ("features", "the weights between the 8 channels of the heat map"),
        ("smaller_features", "the weights between the 8 channels of the heat map"),
        ("larger_features", "the weights between the 8 channels of the heat map"),
        ("reversed_features", "the weights between the 8 channels of the heat map"),
        ("split_features", "the weights between the 2 channels of the heat map"),
        ("dominant_weight", "the weights between the 8 channels of the heat map"),
        ("sliced_features", "the weights between the 8 channels of the heat map"),
        ("separate_head", CALIBRATION_ADVICE),
        ("attention", CALIBRATION_ADVICE),
        ("class_activation", CALIBRATION_ADVICE),
    ],
)
def test_heat_map_that_reveals_weights_is_refused(form, expected_message, publish_remotely, compile_model, tmp_path):
    builder = GraphBuilder()
    filter_count = 1 if form == "single_filter" else 2
    image = "image"
    if form == "first_layer_after_resize":
        image = builder.add_node("Resize", image, "", builder.add_constant([1, 1, 0.5, 0.5]), mode="linear")
        image = builder.add_node("Clip", image, builder.add_constant(0.05), builder.add_constant(0.95))
    first_layer = builder.add_convolution(image, filter_count, 1, 3, 3)
    maps = dict.fromkeys(["first_layer", "single_filter", "first_layer_after_resize"], first_layer)
    maps["first_activation"] = builder.add_node("Relu", maps["first_layer"])
    maps["features"] = builder.add_node(
        "Relu", builder.add_convolution(maps["first_activation"], 8, filter_count, 3, 3)
    )
    if factor := {"smaller_features": 0.5, "larger_features": 2}.get(form):
        scales = builder.add_constant([1, 1, factor, factor])
        maps[form] = builder.add_node("Resize", maps["features"], "", scales, mode="linear")
    elif form == "attention":
        maps["attention"] = builder.add_convolution(maps["features"], 1, 8, 1, 1)
    elif form == "first_channel":
        maps[form] = builder.add_slice(maps["first_activation"], 0, 1)
    elif form == "dense_features":
        parts = [builder.add_convolution(maps["features"], 4, 8, 1, 1)]
        activations = builder.add_node("Relu", builder.add_normalization(parts[0], 4))
        parts.append(builder.add_convolution(activations, 4, 4, 1, 1))
        maps[form] = builder.add_normalization(builder.add_node("Concat", *parts, axis=1))
        maps["features"] = builder.add_node("Relu", maps[form])
    elif form == "features_before_leaky_relu":
        maps[form] = builder.add_convolution(maps["features"], 8, 8, 1, 1)
        maps["features"] = builder.add_node("LeakyRelu", maps[form])
    elif form == "reversed_features":
        maps[form] = builder.add_slice(maps["features"], -1, -99, step=-1)
    elif form == "separate_head":
        maps[form] = builder.add_convolution(maps["features"], 8, 8, 1, 1)
        means = builder.add_node("GlobalAveragePool", maps["features"])
        maps["features"] = builder.add_node("Relu", builder.add_convolution(means, 8, 8, 1, 1))
    elif form == "sliced_features":
        wide_features = builder.add_node("Relu", builder.add_convolution(maps["features"], 24, 8, 1, 1))
        maps[form] = maps["features"] = builder.add_slice(wide_features, 0, 8)
    outputs = [builder.add_classifier(maps["features"]), *([maps[form]] if form in maps else [])]
    if form == "dominant_weight":
        weights = np.full((3, 8), 0.05)
        weights[0, 0] = 1
        builder.initializers[-1].raw_data = weights.astype(np.float32).tobytes()
        outputs.append(maps["features"])
    if form == "split_features":
        outputs += [builder.add_slice(maps["features"], start, start + 2) for start in range(0, 8, 2)]
    assert (
        expected_message in compile_model(builder.save_model(tmp_path / "model.onnx", *outputs), "--heat-maps").stdout
    )
    result = publish_remotely(tmp_path / "model.twm")
    assert result.returncode == 1
    assert expected_message in result.stderr


@KNOWN_ISSUE
def test_heat_map_beside_a_hidden_layer_of_its_shape_is_accepted(compile_model, tmp_path):
    builder = GraphBuilder()
    features = builder.add_node("Relu", builder.add_convolution(builder.add_stem(), 8, 8, 3, 3))
    hidden, heat_map = (builder.add_convolution(features, 4, 8, 1, 1) for _ in range(2))
    path = builder.save_model(
        tmp_path / "model.onnx", builder.add_classifier(builder.add_node("Relu", hidden), 4), heat_map
    )
    check_promise("could solve for" not in compile_model(path, "--heat-maps").stdout, "no weights follow the heat map")


def test_a_stored_model_of_an_earlier_release_is_published_again(cluster, publish_remotely, tmp_path):
    model = shutil.copy(REPOSITORY / "tests/data/release_0_1_0/chest.twm", tmp_path)
    message = publish_remotely(model).stderr
    assert "the file is from an earlier release" in message
    assert SCORES_ADVICE in message

    version = cluster.publish_model(model)
    for name in ("pair0-party0", "pair0-party1"):
        cluster.kill_node(name)
        (cluster.get_node_directory(name) / f"data/models/{version}.share").unlink()
        cluster.restart_node(name)
    assert json.loads(publish_remotely(model).stdout)["model_version"] == version
    assert [entry["server_counts"] for entry in list_versions(cluster)] == [[1, 1]]
    assert json.loads(publish_remotely(model, "--new-version").stdout)["model_version"] != version
