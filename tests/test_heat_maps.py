"""Thresholds and heat maps: the compiler, both kinds of cluster, the HTTP interfaces, and the overlay's geometry."""

import io
import json
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import onnxruntime
import pytest
import tritonclient.http as triton
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import create_image_dataset, write_dataset
from harness.json_lines import parse_json_lines
from onnx.helper import make_node
from PIL import Image
from spot_model import (
    BACKGROUND_LEVEL,
    CLASS_MAPS,
    FINDING_FLAGS,
    LABELS,
    LINEAR_HEAD,
    compile_spot_model,
    draw_spots,
    locate_tints,
    write_onnx_model,
    write_spot_scans,
)

RESULT_KEYS = ["logits_fixed_point", "scores", "findings", "heat_maps", "heat_maps_fixed_point"]
BRIGHT, DARK = (0.36, 0.28), (0.6, 0.64)
POSITION_TOLERANCE = 0.012  # A cell of the map covers 0.03 of the image or more.


def read_tensor(path):
    return np.asarray(Image.open(path), np.float32)[None, None] / 255


def select_keys(result):
    return {key: result[key] for key in RESULT_KEYS}


@pytest.fixture(scope="module")
def scans(tmp_path_factory):
    return write_spot_scans(tmp_path_factory.mktemp("scans"), 6, seed=1)


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return compile_spot_model(run_twinfer, tmp_path_factory.mktemp("model"), *FINDING_FLAGS)


@pytest.fixture(scope="module")
def references(run_twinfer, model, scans):
    return parse_json_lines(run_twinfer("reference", model, scans, "--json").stdout)


@pytest.fixture(scope="module")
def cluster(start_cluster, model):
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0) as running_cluster:
        running_cluster.publish_model(model)
        yield running_cluster


@pytest.mark.parametrize(
    "head",
    [
        LINEAR_HEAD,
        [CLASS_MAPS, make_node("ReduceMean", ["maps"], ["logits"], axes=[2, 3], keepdims=0)],
        [
            make_node("ReduceMean", ["features"], ["rows"], axes=[3]),
            make_node("ReduceMean", ["rows"], ["flat"], axes=[2, 3], keepdims=0),
            make_node("MatMul", ["flat", "weights"], ["products"]),
            make_node("Add", ["products", "bias"], ["logits"]),
        ],
    ],
    ids=["pool_then_linear", "linear_then_pool", "separate_steps"],
)
def test_class_activation_maps_match_float32(run_twinfer, scans, tmp_path, head):
    model = compile_spot_model(run_twinfer, tmp_path, "--heat-maps", head=head)
    session = onnxruntime.InferenceSession(write_onnx_model(tmp_path / "maps.onnx", [CLASS_MAPS], ["maps"]))
    for result in parse_json_lines(run_twinfer("reference", model, scans, "--json").stdout):
        assert list(result["heat_maps"]) == LABELS
        assert "findings" not in result
        (expected,) = session.run(None, {"image": read_tensor(result["scan"])})[0]
        for rows, expected_map in zip(result["heat_maps"].values(), expected, strict=True):
            assert np.corrcoef(np.ravel(rows), expected_map.ravel())[0, 1] >= 0.999
            assert np.abs(rows - expected_map).max() <= 0.15 * expected_map.std()


@pytest.mark.parametrize(
    ("nodes", "expected_labels"),
    [
        ([CLASS_MAPS, make_node("Identity", ["maps"], ["own"])], LABELS),
        ([CLASS_MAPS, make_node("Relu", ["maps"], ["own"])], LABELS),
        ([make_node("Softmax", ["features"], ["own"], axis=1)], ["own_0", "own_1"]),
        (
            [
                make_node("Conv", ["features", "mask_weights", "mask_bias"], ["mask"]),
                make_node("Sigmoid", ["mask"], ["own"]),
            ],
            ["own"],
        ),
    ],
    ids=["per_label", "rectified", "softmax", "mask"],
)
def test_own_map_output_matches_float32(run_twinfer, scans, tmp_path, nodes, expected_labels):
    model = compile_spot_model(
        run_twinfer, tmp_path, "--heat-maps", head=[*LINEAR_HEAD, *nodes], outputs=["own", "logits"]
    )
    session = onnxruntime.InferenceSession(model.with_suffix(".onnx"))
    for result in parse_json_lines(run_twinfer("reference", model, scans, "--json").stdout):
        (maps,), (logits,) = session.run(None, {"image": read_tensor(result["scan"])})
        assert list(result["scores"].values()) == pytest.approx(1 / (1 + np.exp(-logits)), abs=0.01)
        assert list(result["heat_maps"]) == expected_labels
        for rows, expected_map in zip(result["heat_maps"].values(), maps, strict=True):
            assert np.corrcoef(np.ravel(rows), expected_map.ravel())[0, 1] >= 0.999
            assert np.abs(rows - expected_map).mean() <= 0.05 * expected_map.std()


@pytest.mark.parametrize(
    ("flags", "graph", "message"),
    [
        (["--thresholds", "0.5,0.5"], {}, "there are 2 thresholds"),
        (["--thresholds", "0.5,nan,0.5"], {}, "expected a finite number"),
        (["--thresholds", "0.5,50%,0.5"], {}, "the value '50%'"),
        (["--thresholds", "0.5,50,0.5"], {}, "has 50 for 'bright', whose score is from 0 to 1"),
        (["--vendor", "x" * 65], {}, "the vendor's name is not printable UTF-8 of at most 64 bytes"),
        (["--intended-use", "two\nlines"], {}, "the intended use is not printable"),
        ([], {"head": [*LINEAR_HEAD, CLASS_MAPS], "outputs": ["logits", "maps"]}, "give --heat-maps"),
        (["--thresholds", "0.5"], {"head": [CLASS_MAPS], "outputs": ["maps"]}, "threshold"),
        (
            ["--heat-maps"],
            {"head": [*LINEAR_HEAD, make_node("Relu", ["logits"], ["hidden"])], "outputs": ["hidden"]},
            "needs a model that ends in global average pooling and a linear layer",
        ),
    ],
)
def test_compiler_names_the_cause_of_a_refusal(run_twinfer, tmp_path, flags, graph, message):
    process = compile_spot_model(run_twinfer, tmp_path, *flags, check=False, **graph)
    assert process.returncode != 0
    assert message in process.stderr


def test_score_at_its_threshold_is_a_finding(run_twinfer, references, tmp_path):
    scores = references[0]["scores"]
    thresholds = f"none,{scores['bright']!r},{float(np.nextafter(scores['dark'], 1))!r}"
    model = compile_spot_model(run_twinfer, tmp_path, "--heat-maps", "--thresholds", thresholds)
    result = json.loads(run_twinfer("reference", model, references[0]["scan"], "--json").stdout)
    assert result["findings"] == {"bright": True, "dark": False}
    assert run_twinfer("reference", model, references[0]["scan"]).stdout.count("(positive)") == 1


@pytest.mark.parametrize("dealer_count", [0, 2])
def test_cluster_returns_the_reference_maps(run_twinfer, start_cluster, model, scans, references, dealer_count):
    with start_cluster(gateways=1, dealers=dealer_count, round_trip_ms=0) as cluster:
        cluster.publish_model(model)
        arguments = ["--cluster", cluster.file, "--model", "chest", "--json"]
        results = parse_json_lines(run_twinfer("infer", scans, *arguments).stdout)
        assert list(map(select_keys, results)) == list(map(select_keys, references))
        for route in ([], ["--gateway-url", Gateway(cluster).url]):
            workload = ["--scans", scans, "--rate", 5, "--duration-s", 2, "--deadline-s", 120, "--verify", model]
            summary = json.loads(run_twinfer("load", *arguments, *workload, *route).stdout)
            assert summary["succeeded_count"] == summary["submitted_count"] > 0
            assert summary["mismatch_count"] == 0


@pytest.mark.parametrize("is_binary", [False, True])
def test_inference_protocol_has_findings_and_maps(cluster, references, is_binary):
    expected, tensor = references[0], read_tensor(references[0]["scan"])
    image = triton.InferInput("image", tensor.shape, "FP32").set_data_from_numpy(tensor)
    outputs = [triton.InferRequestedOutput(name, binary_data=is_binary) for name in ("findings", "heat_maps")]
    with triton.InferenceServerClient(Gateway(cluster).address) as client:
        names = [output["name"] for output in client.get_model_metadata("chest")["outputs"]]
        result = client.infer("chest", [image], outputs=outputs)
    assert names == ["logits", "scores", "findings", "heat_maps"]
    assert result.as_numpy("findings").tolist() == [[False, *expected["findings"].values()]] == [[False, True, False]]
    assert np.array_equal(result.as_numpy("heat_maps"), np.float32([list(expected["heat_maps"].values())]))


def test_only_the_holder_of_a_scan_gets_its_overlay(cluster, scans, references):
    gateway, (own_scan, other_scan, *_) = Gateway(cluster), sorted(scans.iterdir())
    result = gateway.wait_for_result(gateway.submit_scan(own_scan).json["request_id"])
    assert select_keys(result) == select_keys(references[0])
    assert b"heat_maps" not in gateway.send_request("/v1/status").body
    path = f"/v1/requests/{result['request_id']}/overlay"
    response = gateway.send_request(path, own_scan.read_bytes())
    assert response.headers["Content-Type"] == "image/png"
    assert locate_tints(Image.open(io.BytesIO(response.body)), 64, 64)[0] is not None
    refusal = gateway.send_request(path, other_scan.read_bytes())
    assert (refusal.status, "is not the image" in refusal.json["error"]) == (403, True)
    assert [gateway.send_request(path, body).status for body in (None, b"")] == [405, 400]


def draw_overlays(cluster, model_name, scans, directory):
    arguments = ["--cluster", cluster.file, "--model", model_name, "--json", "--overlay-directory", directory]
    results = parse_json_lines(cluster.run_twinfer("infer", *scans, *arguments).stdout)
    assert len({result["overlay"] for result in results}) == len(scans)
    return [Image.open(result["overlay"]) for result in results]


def test_no_overlay_has_the_name_of_another_scan(cluster, scans, tmp_path):
    paths = [tmp_path / name for name in ("a/IM", "b/IM", "c/IM.2", "d/IM", "e/IM.2")]
    for path in paths:
        path.parent.mkdir()
        path.write_bytes(next(scans.iterdir()).read_bytes())
    names = [os.path.basename(picture.filename) for picture in draw_overlays(cluster, "chest", paths, tmp_path)]
    assert names == [f"{name}.overlay.png" for name in ("IM", "IM.3", "IM.2", "IM.4", "IM.2.2")]


def test_failed_scan_leaves_no_earlier_overlay(cluster, tmp_path):
    scan, overlay = tmp_path / "IM0001", tmp_path / "IM0001.overlay.png"
    scan.write_text("no image")
    overlay.write_text("another patient")
    flags = ["--cluster", cluster.file, "--model", "chest", "--overlay-directory", tmp_path]
    assert cluster.run_twinfer("infer", scan, *flags, check=False).returncode == 1
    assert not overlay.exists()


def test_highest_score_without_an_activation_is_tinted(run_twinfer, cluster, tmp_path):
    model, scan = tmp_path / "grades.twm", tmp_path / "scan.png"
    flags = ["--name", "grades", "--calibration", write_spot_scans(tmp_path / "scans"), "--output", model]
    flags += ["--input-range", "0,1", "--output-activation", "none", "--tolerance", 1, "--heat-maps"]
    run_twinfer("model", "compile", write_onnx_model(tmp_path / "grades.onnx"), *flags)
    cluster.publish_model(model)
    Image.fromarray(draw_spots(512, 512, BRIGHT)).save(scan)
    (picture,) = draw_overlays(cluster, "grades", [scan], tmp_path)
    assert locate_tints(picture, 512, 512)[0] == pytest.approx(BRIGHT, abs=POSITION_TOLERANCE)


def test_existing_history_becomes_private(cluster, model, scans, tmp_path):
    history = tmp_path / "history.jsonl"
    history.touch()
    history.chmod(0o644)
    workload = ["--scans", scans, "--rate", 20, "--duration-s", 0.5, "--deadline-s", 120, "--verify", model]
    cluster.run_twinfer("load", "--cluster", cluster.file, "--model", "chest", *workload, "--history", history)
    assert history.stat().st_mode & 0o077 == 0


def test_no_scan_waits_for_an_overlay(cluster, scans, tmp_path, monkeypatch):
    """Drawing blocks until Fontconfig can read its file, which is a pipe."""
    pipe_path, config_path = tmp_path / "fonts.conf", tmp_path / "replacement.conf"
    config_path.write_text("<fontconfig><include>/etc/fonts/fonts.conf</include></fontconfig>")
    os.mkfifo(pipe_path)
    monkeypatch.setenv("FONTCONFIG_FILE", str(pipe_path))

    def count_attempts():
        return cluster.get_metric("pair0-party0", "twinfer_accepted_attempts_total")

    paths = sorted(scans.iterdir()) * 3
    expected_count = count_attempts() + len(paths)
    arguments = ["--cluster", cluster.file, "--model", "chest", "--concurrency", 1, "--overlay-directory", tmp_path]
    with ThreadPoolExecutor() as executor, pipe_path.open("r+b", buffering=0) as pipe:
        command = executor.submit(cluster.run_twinfer, "infer", *paths, *arguments)
        try:
            wait_until(lambda: count_attempts() >= expected_count)
            assert not list(tmp_path.glob("*.png"))
        finally:
            pipe.write(config_path.replace(pipe_path).read_bytes())
    command.result()
    assert len(list(tmp_path.glob("*.png"))) == len(paths)


def test_a_missing_font_is_named_and_loses_no_result(cluster, references, tmp_path, monkeypatch):
    (tmp_path / "fonts.conf").write_text("<fontconfig/>")
    monkeypatch.setenv("FONTCONFIG_FILE", str(tmp_path / "fonts.conf"))
    arguments = ["--cluster", cluster.file, "--model", "chest", "--json", "--overlay-directory", tmp_path]
    result = cluster.run_twinfer("infer", references[0]["scan"], *arguments, check=False)
    assert result.returncode == 1
    assert "an overlay needs a font" in result.stderr
    assert select_keys(json.loads(result.stdout)) == select_keys(references[0])
    assert not list(tmp_path.glob("*.png"))


def assert_tints_cover_spots(picture, shown_pixels, spot_levels=(250, 5)):
    """`shown_pixels` is the scan as a viewer shows its file. Returns the scan's part of the picture."""
    height, width = shown_pixels.shape
    *tints, scan = locate_tints(picture, width, height)
    for tint, is_spot in zip(tints, [shown_pixels == level for level in spot_levels], strict=True):
        y, x = (np.argwhere(is_spot).mean(axis=0) + 0.5) / shown_pixels.shape
        assert tint == pytest.approx((x, y), abs=POSITION_TOLERANCE)
    resampling = Image.Resampling.BOX if width >= 2 * scan.shape[1] else Image.Resampling.BILINEAR
    expected = np.asarray(Image.fromarray(shown_pixels).resize(scan.shape[1::-1], resampling))
    is_gray = scan[..., 0] == scan[..., 2]
    errors = np.minimum(np.abs(scan[..., 1] - expected), np.abs(scan[..., 1] - expected // 2))
    assert np.percentile(errors[is_gray], 99.9) <= 2
    return scan


@pytest.mark.parametrize(
    ("name", "flags", "is_cropped"),
    [
        ("stretch", [], False),
        ("crop", ["--resize", "center-crop"], True),
        ("fraction", ["--crop-fraction", 0.8], True),
        ("stretched-fraction", ["--resize", "stretch", "--crop-fraction", 0.8], True),
        ("letterbox", ["--resize", "letterbox", "--pad-level", BACKGROUND_LEVEL], False),
        ("pad", ["--resize", "pad", "--pad-level", BACKGROUND_LEVEL], False),
    ],
)
def test_tint_follows_the_resize_mode(run_twinfer, cluster, tmp_path, name, flags, is_cropped):
    flags = [*flags, "--heat-maps", "--thresholds", "none,0,0"]
    cluster.publish_model(compile_spot_model(run_twinfer, tmp_path, *flags, name=name))
    images = [draw_spots(*size, BRIGHT, DARK) for size in [(1301, 900), (300, 421), (2400, 2100)]]
    paths = [tmp_path / directory / "scan.png" for directory in ("wide", "tall", "large")]
    for pixels, path in zip(images, paths, strict=True):
        path.parent.mkdir()
        Image.fromarray(pixels).save(path)
    for pixels, picture in zip(images, draw_overlays(cluster, name, paths, tmp_path / "overlays"), strict=True):
        scan = assert_tints_cover_spots(picture, pixels)
        assert (scan[0, 0, 0] < 0.6 * pixels[0, 0]) == is_cropped


def test_tint_follows_the_receptive_fields(run_twinfer, cluster, tmp_path):
    pool = make_node("AveragePool", ["features"], ["cells"], kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4)
    head = [pool, make_node("GlobalAveragePool", ["cells"], ["pooled"]), *LINEAR_HEAD[1:]]
    flags = ["--heat-maps", "--thresholds", "none,0,0"]
    model = compile_spot_model(run_twinfer, tmp_path, *flags, name="padded", head=head, padding=1)
    cluster.publish_model(model)
    pixels, path = draw_spots(600, 600, BRIGHT, DARK), tmp_path / "scan.png"
    Image.fromarray(pixels).save(path)
    region = json.loads(run_twinfer("reference", model, path, "--json").stdout)["heat_map_regions"]["bright"]
    assert region == {"top": -1.5 / 64, "left": -1.5 / 64, "height": 1, "width": 1}
    (picture,) = draw_overlays(cluster, "padded", [path], tmp_path)
    assert_tints_cover_spots(picture, pixels, (5, 250))  # The zero padding gives "dark" the higher score.


def test_tint_follows_the_orientation_and_the_polarity(run_twinfer, cluster, tmp_path):
    flags = ["--resize", "center-crop", "--heat-maps", "--thresholds", "none,0,0"]
    cluster.publish_model(compile_spot_model(run_twinfer, tmp_path, *flags, name="rotation"))
    pixels = draw_spots(700, 520, BRIGHT, DARK)
    orientations = [[row, column] for axes in [("LR", "HF"), ("HF", "LR")] for row in axes[0] for column in axes[1]]
    window = {"WindowCenter": 128, "WindowWidth": 256}
    datasets = [create_image_dataset(pixels, 8, PatientOrientation=value, **window) for value in orientations]
    datasets.append(create_image_dataset(255 - pixels, 8, PhotometricInterpretation="MONOCHROME1", **window))
    paths = [write_dataset(dataset, tmp_path / f"{index}.dcm") for index, dataset in enumerate(datasets)]
    exif = Image.Exif()
    exif[0x0112] = 6  # A viewer turns the stored pixels clockwise.
    Image.fromarray(np.rot90(pixels)).convert("RGB").save(tmp_path / "exif.png", exif=exif)
    for picture in draw_overlays(cluster, "rotation", [*paths, tmp_path / "exif.png"], tmp_path / "overlays"):
        assert_tints_cover_spots(picture, pixels)
