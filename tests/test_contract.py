"""What a vendor declares at `model compile`, against Pillow and OpenCV, and how it binds tensors at a gateway."""

import json

import cv2
import numpy as np
import onnx
import pytest
from compiler_fixtures import GraphBuilder
from gateway_client import Gateway
from image_fixtures import IdentityModel, create_samples, save_identity_model
from PIL import Image, ImageOps
from small_models import generate_image, write_scans

HEIGHT, WIDTH = 16, 24
# Height and width of the source images: reductions, enlargements, and one of each.
SOURCE_SIZES = [(16, 24), (32, 48), (131, 97), (97, 403), (640, 480), (7, 9), (9, 100)]
PILLOW_FILTERS = {
    "bilinear": Image.BILINEAR,
    "bicubic": Image.BICUBIC,
    "lanczos": Image.LANCZOS,
    "nearest": Image.NEAREST,
}
OPENCV_FILTERS = {
    "linear": cv2.INTER_LINEAR,
    "cubic": cv2.INTER_CUBIC,
    "area": cv2.INTER_AREA,
    "nearest": cv2.INTER_NEAREST,
}


def resize_with_pillow(pixels, height=HEIGHT, width=WIDTH, resample=Image.BILINEAR):
    """One pass per call, since Pillow's order of the passes depends on its version."""
    return np.asarray(Image.fromarray(pixels).resize((width, len(pixels)), resample).resize((width, height), resample))


def crop_center(pixels):
    """torchvision's CenterCrop."""
    top, left = round((pixels.shape[0] - HEIGHT) / 2), round((pixels.shape[1] - WIDTH) / 2)
    return pixels[top : top + HEIGHT, left : left + WIDTH]


def pad_to_size(pixels, height, width, level):
    rows, columns = height - pixels.shape[0], width - pixels.shape[1]
    return np.pad(
        pixels, [(rows // 2, rows - rows // 2), (columns // 2, columns - columns // 2)], constant_values=level
    )


@pytest.fixture
def assert_pipeline(run_twinfer, tmp_path):
    """Checks that a model with `flags` gets `transform(pixels)` for images of every source size."""

    def compare_inputs(flags, transform, max_error=0, mode="L", sizes=SOURCE_SIZES):
        model = IdentityModel(
            run_twinfer, tmp_path, "--colour", *flags, height=HEIGHT, width=WIDTH, channel_count=len(mode)
        )
        for height, width in sizes:
            image = generate_image(width, height, mode)
            image.save(tmp_path / "scan.png")
            errors = np.abs(model.read_gray_levels(tmp_path / "scan.png") - transform(np.asarray(image)))
            assert errors.max() <= max_error, (height, width)

    return compare_inputs


@pytest.mark.parametrize("mode", ["L", "RGB"])
@pytest.mark.parametrize("name", PILLOW_FILTERS)
def test_pillow_filters(assert_pipeline, name, mode):
    flags = ["--resize-filter", f"pillow-{name}"]
    assert_pipeline(flags, lambda pixels: resize_with_pillow(pixels, resample=PILLOW_FILTERS[name]), mode=mode)


def test_ipp_cubic_filter(assert_pipeline):
    """IPP rounds the floating-point result, with ties to even. The weights for these sizes are exact in float32."""
    assert_pipeline(
        ["--resize-filter", "opencv-cubic-ipp"],
        lambda pixels: np.rint(
            cv2.resize(pixels.astype(np.float32), (WIDTH, HEIGHT), interpolation=cv2.INTER_CUBIC)
        ).clip(0, 255),
        sizes=[(16, 48), (32, 48), (20, 30), (130, 99), (8, 12)],
    )


@pytest.mark.parametrize("mode", ["L", "RGB"])
@pytest.mark.parametrize("name", OPENCV_FILTERS)
def test_opencv_filters(assert_pipeline, name, mode):
    """OpenCV's own rounding depends on its build and on the CPU."""
    assert_pipeline(
        ["--resize-filter", f"opencv-{name}"],
        lambda pixels: cv2.resize(pixels, (WIDTH, HEIGHT), interpolation=OPENCV_FILTERS[name]),
        max_error=0 if name == "nearest" else 1,
        mode=mode,
    )


@pytest.mark.parametrize(
    ("fraction", "height", "width"), [(1, 16, 24), (0.8889, 18, 27), (0.875, 18, 27), (0.5, 32, 48)]
)
def test_resize_that_keeps_the_aspect_ratio_before_a_crop(assert_pipeline, fraction, height, width):
    def transform(pixels):
        rows, columns = pixels.shape
        size = max((height, height * columns // rows), (width * rows // columns, width), key=np.prod)
        return crop_center(resize_with_pillow(pixels, *size))

    assert_pipeline(["--crop-fraction", fraction], transform)


def test_stretch_before_a_crop(assert_pipeline):
    flags = ["--resize", "stretch", "--crop-fraction", 0.8]
    assert_pipeline(flags, lambda pixels: crop_center(resize_with_pillow(pixels, 20, 30)))


def test_letterbox(assert_pipeline):
    def transform(pixels):
        scale = min(HEIGHT / pixels.shape[0], WIDTH / pixels.shape[1])
        return pad_to_size(
            resize_with_pillow(pixels, *(round(scale * side) for side in pixels.shape)), HEIGHT, WIDTH, 114
        )

    assert_pipeline(["--resize", "letterbox", "--pad-level", 114], transform)


def test_padding_before_the_resize(assert_pipeline):
    def transform(pixels):
        rows, columns = pixels.shape
        size = max(rows, round(columns * HEIGHT / WIDTH)), max(columns, round(rows * WIDTH / HEIGHT))
        return resize_with_pillow(pad_to_size(pixels, *size, 0))

    assert_pipeline(["--resize", "pad"], transform)


@pytest.mark.parametrize("is_after_resize", [False, True])
@pytest.mark.parametrize(
    ("flags", "equalize"),
    [
        (["opencv"], cv2.equalizeHist),
        (["pillow"], lambda pixels: np.asarray(ImageOps.equalize(Image.fromarray(pixels)))),
        (["clahe", "--clahe-clip-limit", 2], cv2.createCLAHE(2).apply),
        (["clahe", "--clahe-clip-limit", 40], cv2.createCLAHE(40).apply),
    ],
)
def test_equalization(assert_pipeline, flags, equalize, is_after_resize):
    assert_pipeline(
        ["--equalize", *flags, *(["--equalize-after-resize"] if is_after_resize else [])],
        lambda pixels: (
            equalize(resize_with_pillow(pixels)) if is_after_resize else resize_with_pillow(equalize(pixels))
        ),
        max_error=1 if flags[0] == "clahe" else 0,
    )


def test_min_max_normalization(assert_pipeline):
    def transform(pixels):
        resized = resize_with_pillow(pixels).astype(float)
        return (resized - resized.min()) / np.ptp(resized) * 255

    assert_pipeline(["--normalize", "min-max"], transform, max_error=0.7)


@pytest.mark.parametrize("channel_count", [1, 3])
def test_standardization(run_twinfer, tmp_path, channel_count):
    model = IdentityModel(
        run_twinfer, tmp_path, "--normalize", "standardize", channel_count=channel_count, tolerance=0.02
    )
    for pixels in [create_samples(8), create_samples(5) + 200]:
        Image.fromarray(pixels.astype(np.uint8)).save(tmp_path / "scan.png")
        values = model.read_values(tmp_path / "scan.png").reshape(16, 16, channel_count)
        assert np.abs(values - ((pixels - pixels.mean()) / pixels.std())[..., None]).max() <= 0.02
    pixels = create_samples(3)
    pixels[5, 5] = 255
    Image.fromarray(pixels.astype(np.uint8)).save(tmp_path / "scan.png")
    assert "more than 8 standard deviations" in model.read_error(tmp_path / "scan.png")


@pytest.fixture
def run_compiler(run_twinfer, tmp_path):
    """Passes no contract flags of its own. Returns stdout, or stderr if the compiler fails."""
    options = ["--name", "m", "--calibration", write_scans(tmp_path / "scans", 8), "--output", tmp_path / "m.twm"]

    def compile_model(path, *flags):
        result = run_twinfer("model", "compile", path, *options, "--tolerance", 1, *flags, check=False)
        return " ".join((result.stderr if result.returncode else result.stdout).split())

    return compile_model


def test_range_and_activation_are_never_guessed(run_compiler, tmp_path):
    path = save_identity_model(tmp_path / "m.onnx", 2, 2)
    assert "--input-range is required" in run_compiler(path, "--output-activation", "none")
    assert "--output-activation is required" in run_compiler(path, "--input-range", "0,1")
    assert not (tmp_path / "m.twm").exists()
    report = run_compiler(path, "--input-range=-1,1", "--output-activation", "sigmoid")
    assert "--input-range -1,1 --mean 0 (default) --deviation 1 (default)" in report
    assert "--output-activation sigmoid --labels class_0" in report


def test_metadata_declares_the_contract_and_flags_override_it(run_twinfer, run_compiler, tmp_path):
    contract = {"input_range": "0, 255", "output_activation": "sigmoid", "labels": "a,b c,d,e", "mean": "128"}
    contract |= {"resize_filter": "opencv-area", "equalize": "opencv", "equalize_after_resize": "true", "views": "pa"}
    metadata = {f"twinfer.{key}": value for key, value in contract.items()} | {"author": "vendor"}
    report = run_compiler(save_identity_model(tmp_path / "m.onnx", 2, 2, metadata=metadata), "--mean", 100)
    assert "--input-range 0,255 (ONNX metadata) --mean 100 --deviation" in report
    description = json.loads(run_twinfer("model", "inspect", tmp_path / "m.twm", "--json").stdout)
    assert description["labels"] == ["a", "b c", "d", "e"]
    assert description["manifest"]["input"]["black_value"] == -100
    for key in ["output_activation", "resize_filter", "equalize", "equalize_after_resize", "views"]:
        assert description["contract"][key].lower() == contract[key]


def test_onnx_standard_pixel_range(run_compiler, tmp_path):
    path = save_identity_model(tmp_path / "m.onnx", 2, 2, metadata={"Image.NominalPixelRange": "Normalized_1_1"})
    assert "--input-range -1,1 (ONNX metadata)" in run_compiler(path, "--output-activation", "none")


@pytest.mark.parametrize(
    ("key", "value", "problem"),
    [
        ("input_rnage", "0,1", "is unknown"),
        ("output", "other.twm", "is unknown"),
        ("help", "true", "is unknown"),
        ("input_range", "255", "is invalid"),
        ("input_range", "0,1,2", "is invalid"),
        ("input_range", "black,white", "is invalid"),
        ("resize", "crop", "is invalid"),
        ("mean", " ", "has no value"),
    ],
)
def test_bad_metadata_is_refused(run_compiler, tmp_path, key, value, problem):
    path = save_identity_model(tmp_path / "m.onnx", 2, 2, metadata={f"twinfer.{key}": value})
    assert f"'twinfer.{key}' {problem}" in run_compiler(path, "--output-activation", "none")


@pytest.mark.parametrize(
    ("flags", "problem"),
    [
        (["--crop-fraction", 0], "--crop-fraction is 0"),
        (["--crop-fraction", 224], "crop fraction is 224"),
        (["--crop-fraction", "nan"], "crop fraction is nan"),
        (["--crop-fraction", 0.9, "--resize", "pad"], "crop fraction is 0.9"),
        (["--pad-level", 3], "pad level is 3"),
        (["--equalize", "clahe"], "CLAHE clip limit is 0"),
        (["--equalize-after-resize"], "needs an equalization method"),
        (["--normalize", "standardize", "--mean", 0.5], "omit --mean"),
        (["--views", "AP;PA"], "eligible views must be"),
        (["--input-size", "3,2"], "differs from --input-size"),
    ],
)
def test_contradictory_flags_are_refused(run_compiler, tmp_path, flags, problem):
    path = save_identity_model(tmp_path / "m.onnx", 2, 2)
    assert problem in run_compiler(path, "--input-range", "0,1", "--output-activation", "none", *flags)


def test_value_that_is_no_score_gets_no_activation(run_twinfer, run_compiler, tmp_path):
    builder = GraphBuilder()
    features = builder.add_node("Flatten", builder.add_node("GlobalAveragePool", "image"))
    logits = builder.add_node("MatMul", features, builder.add_constant([[1, 2]]))
    age = builder.add_node("MatMul", features, builder.add_constant([[90]]))
    path = builder.save_model(tmp_path / "m.onnx", logits, age)
    for activation, problem in [
        ("softmax", "one value for each of the 2 outputs"),
        ("sigmoid", "one value for each of the 2 outputs"),
        ("softmax,softmax", "softmax is always 1"),
        ("none,none,none", "has 3 values"),
    ]:
        assert problem in run_compiler(path, "--input-range", "0,1", "--output-activation", activation)
    run_compiler(path, "--input-range", "0,1", "--output-activation", "softmax,none", "--labels", "a,b,age")
    scan = tmp_path / "scans/000.png"
    scores = json.loads(run_twinfer("reference", tmp_path / "m.twm", scan, "--json").stdout)["scores"]
    assert scores["a"] + scores["b"] == pytest.approx(1)
    assert scores["age"] == pytest.approx(90 * np.mean(Image.open(scan)) / 255, abs=1)


def test_dynamic_input_size(run_twinfer, run_compiler, tmp_path):
    model = onnx.load(save_identity_model(tmp_path / "m.onnx", 2, 3))
    for dimension in model.graph.input[0].type.tensor_type.shape.dim[2:]:
        dimension.dim_param = "side"
    onnx.save(model, tmp_path / "m.onnx")
    flags = [tmp_path / "m.onnx", "--input-range", "0,1", "--output-activation", "none"]
    assert "--input-size" in run_compiler(*flags)
    assert "input of 2x3 pixels" in run_compiler(*flags, "--input-size", "2,3")


@pytest.fixture(scope="module")
def cluster(start_cluster):
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0) as running_cluster:
        yield running_cluster


class TensorClient:
    def __init__(self, cluster, model):
        self.gateway, self.path = Gateway(cluster), f"/v2/models/chest/versions/{cluster.publish_model(model.path)}"
        self.input = self.gateway.send_request(self.path).json["inputs"][0]

    def send_tensor(self, values):
        tensor = {key: self.input[key] for key in ["name", "shape", "datatype"]}
        tensor["data"] = np.broadcast_to(values, self.input["shape"]).ravel().tolist()
        return self.gateway.send_request(f"{self.path}/infer", json.dumps({"inputs": [tensor]}))

    def assert_result(self, values, max_error):
        response = self.send_tensor(values)
        assert response.status == 200, response.body
        assert np.abs(np.reshape(response.json["outputs"][0]["data"], self.input["shape"]) - values).max() <= max_error

    def assert_refusal(self, values, problem):
        response = self.send_tensor(values)
        assert (response.status, problem in response.json.get("error", "")) == (400, True), response.body


PIXELS = create_samples(8) / 255


@pytest.mark.parametrize("flags", [[], ["--colour"]])
def test_metadata_gives_each_channel_its_own_range(run_twinfer, cluster, tmp_path, flags):
    means, deviations = np.array([[0.485, 0.456, 0.406], [0.229, 0.224, 0.225]])[..., None, None]
    flags = [*flags, "--mean", "0.485,0.456,0.406", "--deviation", "0.229,0.224,0.225", "--crop-fraction", 0.875]
    client = TensorClient(cluster, IdentityModel(run_twinfer, tmp_path, *flags, channel_count=3, tolerance=0.01))
    parameters = client.input["parameters"]
    black, white = (
        np.array(parameters[key].split(","), float)[:, None, None] for key in ["black_value", "white_value"]
    )
    assert black + PIXELS * (white - black) == pytest.approx((PIXELS - means) / deviations)
    assert (parameters["resize"], parameters["crop_fraction"]) == ("center-crop", "0.875")
    client.assert_result((PIXELS - means) / deviations, 0.01)
    client.assert_refusal(black.min() + PIXELS * (white.max() - black.min()), "but the model expects")


@pytest.mark.parametrize(
    ("black", "white", "unscaled_ranges"),
    [(-1024, 1024, [(0, 1), (0, 255), (-1, 1)]), (0, 255, [(0, 1), (0.1, 0.9)]), (-1, 1, [(0, 1), (0, 0.8)])],
)
def test_tensor_for_another_range_is_refused(run_twinfer, cluster, tmp_path, black, white, unscaled_ranges):
    tolerance = (white - black) / 500
    model = IdentityModel(run_twinfer, tmp_path, "--input-range", f"{black},{white}", tolerance=tolerance)
    client = TensorClient(cluster, model)
    assert [client.input["parameters"][key] for key in ["black_value", "white_value"]] == [black, white]
    for pixels in [PIXELS, (create_samples(4) + 100) / 255]:
        client.assert_result(black + pixels * (white - black), tolerance)
    for minimum, maximum in unscaled_ranges:
        client.assert_refusal(minimum + PIXELS * (maximum - minimum), "seems to be scaled to")
    client.assert_refusal(np.float32(white), "ineligible (no_contrast)")


def test_tensor_must_be_standardized_by_its_sender(run_twinfer, cluster, tmp_path):
    client = TensorClient(cluster, IdentityModel(run_twinfer, tmp_path, "--normalize", "standardize", tolerance=0.02))
    client.assert_result((PIXELS - PIXELS.mean()) / PIXELS.std(), 0.02)
    client.assert_refusal((PIXELS - 0.3) / 0.3, "a mean of 0 and a standard deviation of 1")
