"""Networks that take transposed images, by --transpose or by a Transpose in the graph. Their maps are upright."""

import json

import numpy as np
import onnx
import pytest
from compiler_fixtures import TOLERANCE, GraphBuilder, create_session
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import create_image_dataset
from image_fixtures import IdentityModel, create_samples
from mock_pacs import start_reporting_gateway
from PIL import Image
from small_models import generate_image
from spot_model import CLASS_MAPS, LINEAR_HEAD, compile_spot_model, draw_spots, locate_tints

pytest_plugins = ["compiler_fixtures"]

HEIGHT, WIDTH = 16, 24
BRIGHT, DARK = (0.75, 0.3), (0.2, 0.65)
POSITION_TOLERANCE = 0.02


def add_asymmetric_layers(builder, tensor):
    """Takes WIDTH rows and HEIGHT columns. No window, bias or output is symmetric."""
    tensor = builder.add_convolution(tensor, 4, 1, 3, 5, pads=[1, 2, 0, 1], strides=[2, 1], dilations=[1, 2])
    tensor = builder.add_node("Add", tensor, builder.add_constant(builder.generator.normal(0, 0.2, (1, 4, 12, 11))))
    tensor = builder.add_node("MaxPool", builder.add_node("Relu", tensor), kernel_shape=[1, 3], strides=[1, 2])
    tensor = builder.add_node("AveragePool", tensor, kernel_shape=[3, 2], strides=[4, 2], pads=[1, 0, 0, 1])
    zones = builder.add_node("Flatten", builder.add_convolution(tensor, 2, 4, 1, 2))
    return builder.add_node("Gemm", builder.add_node("Flatten", tensor), builder.add_weights(3, 36), transB=1), zones


def transpose_image(builder, tensor, permutation=(0, 1, 3, 2)):
    return builder.add_node("Transpose", tensor, perm=permutation)


def save_asymmetric_model(path, input_shape, add_prefix):
    builder = GraphBuilder(input_shape=input_shape)
    return builder.save_model(path, *add_asymmetric_layers(builder, add_prefix(builder, "image")))


GRAPHS = {
    "flag": ([1, 1, WIDTH, HEIGHT], lambda _, image: image, True),
    "graph": ([1, 1, HEIGHT, WIDTH], transpose_image, False),
    "both": ([1, 1, HEIGHT, WIDTH], transpose_image, True),
    "channels_last": (
        [1, HEIGHT, WIDTH, 1],
        lambda builder, image: transpose_image(builder, image, (0, 3, 2, 1)),
        False,
    ),
    "after_a_convolution": (
        [1, 1, HEIGHT + 1, WIDTH + 2],
        lambda builder, image: transpose_image(builder, builder.add_convolution(image, 1, 1, 2, 3)),
        False,
    ),
}


@pytest.mark.parametrize("name", GRAPHS)
def test_scores_equal_onnx_runtime(name, compile_model, compute_logits, tmp_path):
    input_shape, add_prefix, has_flag = GRAPHS[name]
    path = save_asymmetric_model(tmp_path / "model.onnx", input_shape, add_prefix)
    compile_model(path, *(["--transpose"] if has_flag else []), activation="none")
    session = create_session(path)
    rows, columns = (side for side in input_shape if side > 1)
    for seed in range(3):
        pixels = np.asarray(generate_image(*((rows, columns) if has_flag else (columns, rows)), seed=seed))
        Image.fromarray(pixels).save(tmp_path / "scan.png")
        tensor = np.reshape((pixels.T if has_flag else pixels) / 255, input_shape).astype(np.float32)
        expected = np.concatenate(session.run(None, {"image": tensor}), axis=1)
        np.testing.assert_allclose(compute_logits([tmp_path / "scan.png"]), expected, rtol=0, atol=TOLERANCE)


def test_sum_of_an_image_and_its_transpose_is_refused(get_refusal, tmp_path):
    builder = GraphBuilder()
    total = builder.add_node("Add", "image", transpose_image(builder, "image"))
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(total, channel_count=1))
    assert "add_1 (Add)" in get_refusal(path)


def test_thousands_of_transpositions_are_refused(get_refusal, tmp_path):
    """Each one takes time in proportion to the graph before it."""
    builder, tensor = GraphBuilder(), "image"
    for _ in range(8000):
        tensor = transpose_image(builder, tensor)
    path = builder.save_model(tmp_path / "model.onnx", builder.add_classifier(tensor, channel_count=1))
    assert "exchanges rows and columns too often" in get_refusal(path)


def test_the_resize_follows_the_transposition(run_twinfer, tmp_path):
    """Pillow rounds after its horizontal pass, so the order shows."""
    model = IdentityModel(run_twinfer, tmp_path, "--transpose", height=HEIGHT, width=WIDTH)
    image = generate_image(131, 97)
    image.save(tmp_path / "scan.png")
    expected = (
        image.transpose(Image.TRANSPOSE).resize((WIDTH, 131), Image.BILINEAR).resize((WIDTH, HEIGHT), Image.BILINEAR)
    )
    np.testing.assert_array_equal(model.read_gray_levels(tmp_path / "scan.png"), expected)


def test_a_gateway_takes_the_tensor_of_the_onnx_input(run_twinfer, start_cluster, tmp_path):
    flags = ["--transpose", "--input-bits", 12, "--colour"]
    model = IdentityModel(run_twinfer, tmp_path, *flags, height=HEIGHT, width=WIDTH, channel_count=3)
    values = create_samples(12, HEIGHT, WIDTH) / 4095 * np.reshape([1, 0.8, 0.6], (3, 1, 1))
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0) as cluster:
        cluster.publish_model(model.path)
        gateway = Gateway(cluster)
        (description,) = gateway.send_request("/v2/models/chest").json["inputs"]
        assert description["shape"] == [1, 3, HEIGHT, WIDTH]
        assert description["parameters"].items() >= {"transpose": "true", "input_bits": "12"}.items()
        tensor = {key: description[key] for key in ("name", "shape", "datatype")} | {"data": values.ravel().tolist()}
        response = gateway.send_request("/v2/models/chest/infer", json.dumps({"inputs": [tensor]}))
    np.testing.assert_allclose(response.json["outputs"][0]["data"], values.ravel(), rtol=0, atol=0.001)


def locate_peak(cells):
    """Returns (x, y) in fractions of the map."""
    rows, columns = np.nonzero(np.array(cells) > (np.max(cells) + np.median(cells)) / 2)
    return (columns.mean() + 0.5) / len(cells[0]), (rows.mean() + 0.5) / len(cells)


def test_map_of_a_graph_that_transposes_is_upright(run_twinfer, compile_model, tmp_path):
    compile_spot_model(
        run_twinfer, tmp_path, "--heat-maps", head=[*LINEAR_HEAD, CLASS_MAPS], outputs=["logits", "maps"]
    )
    model = onnx.load(tmp_path / "chest.onnx")
    model.graph.node[0].input[0] = "transposed"
    model.graph.node.insert(0, onnx.helper.make_node("Transpose", ["image"], ["transposed"], perm=[0, 1, 3, 2]))
    onnx.save(model, tmp_path / "chest.onnx")
    flags = ["--heat-maps", "--labels", "normal,bright,dark"]
    compile_model(tmp_path / "chest.onnx", *flags, calibration=tmp_path / "calibration", activation="sigmoid")
    Image.fromarray(draw_spots(300, 300, BRIGHT, DARK)).save(tmp_path / "scan.png")
    result = json.loads(run_twinfer("reference", tmp_path / "model.twm", tmp_path / "scan.png", "--json").stdout)
    assert locate_peak(result["heat_maps"]["bright"]) == pytest.approx(BRIGHT, abs=POSITION_TOLERANCE)


def test_overlay_of_a_dicom_scan_lies_on_its_findings(run_twinfer, start_cluster, tmp_path):
    flags = ["--transpose", "--resize", "xrv-center-crop", "--resize-filter", "skimage-reflect"]
    model = compile_spot_model(run_twinfer, tmp_path, *flags, "--heat-maps", "--thresholds", "none,0,0")
    width, height = 700, 521
    scan = create_image_dataset(
        draw_spots(width, height, BRIGHT, DARK) * np.uint16(16), 12, WindowCenter=2048, WindowWidth=4096
    )
    settings = ["dicom.reports.overlays=true"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model) as gateway:
        gateway.store_scans([scan])
        (overlay,) = wait_until(lambda: [item for item in gateway.pacs.find_reports(scan) if "PixelData" in item])
    centers = locate_tints(overlay.pixel_array, width, height)[:2]
    assert np.array(sorted(centers)) == pytest.approx(np.array([DARK, BRIGHT]), abs=POSITION_TOLERANCE)
