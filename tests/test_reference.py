"""Checks `twinfer reference` against an independent numpy evaluation on int64 (docs/reference/formats.md)."""

import hashlib
import json
import os
import struct

import numpy as np
import pytest
from conftest import parse_json_lines
from PIL import Image
from small_models import compile_linear_model, write_scans

RESULT_KEYS = ("logits_fixed_point", "is_out_of_range", "clamped_activation_count")
MODEL_CASES = [("tiny", 0), ("residual", 0), *(("random", seed) for seed in range(60))]
MODEL_CASES += [("random_operations", seed) for seed in range(20)]


class ParameterReader:
    def __init__(self, path):
        data = path.read_bytes()
        magic, version, header_size = struct.unpack_from("<8sII", data)
        assert (magic, version) == (b"TWINMODL", 3)
        assert hashlib.sha256(data[:-32]).digest() == data[-32:]
        self.values = np.frombuffer(data[16 + header_size : -32], "<i4").astype(np.int64)

    def take_array(self, *shape):
        array, self.values = np.split(self.values, [np.prod(shape)])
        return array.reshape(shape)


def get_shape(node):
    return tuple(node["shape"][key] for key in ("height", "width", "channel_count"))


def gather_windows(tensor, window, shape, padding_value):
    """Returns an array indexed by output row, output column, window row, window column and channel."""
    indices = []
    for axis, input_size, output_size in zip((window["rows"], window["columns"]), tensor.shape, shape, strict=False):
        starts = np.arange(output_size)[:, None] * axis["stride"] - axis["pad_begin"]
        index = starts + np.arange(axis["size"]) * axis["dilation"]
        indices.append(np.where((index >= 0) & (index < input_size), index, input_size))
    padded = np.pad(tensor, ((0, 1), (0, 1), (0, 0)), constant_values=padding_value)
    return padded[indices[0][:, None, :, None], indices[1][None, :, None, :]]


def evaluate_spline(spline, tensor):
    quotient, fraction_bits = tensor // 2 ** spline["shift"], spline["fraction_bits"]
    table_size = len(spline["slopes"]) << fraction_bits
    index = np.where(spline["is_rectifier"] & (quotient < 0), -1 - quotient, quotient)
    segment, fraction = np.divmod(index % table_size, 2**fraction_bits)
    slope = np.take(spline["slopes"], segment)
    table = np.take(spline["intercepts"], segment) + (slope >> fraction_bits) * fraction
    for bit in range(fraction_bits):
        table += (slope >> bit & 1) * np.floor(fraction * 2.0 ** (bit - fraction_bits) + 0.5).astype(np.int64)
    inner = table * ((index >= 0) & (index < table_size)) + spline["is_rectifier"] * np.maximum(quotient, 0)
    is_above = quotient + spline["is_rectifier"] * table_size >= 2 ** spline["range_bits"]
    return np.where(is_above, spline["limit"], inner)


def evaluate_gather(gather, tensor):
    offsets = np.array(np.meshgrid(*(axis["offsets"] for axis in gather["axes"]), indexing="ij"))
    return np.where((offsets < 0).any(0), 0, tensor.ravel()[offsets.clip(0).sum(0)])


def evaluate_product(kind, left, right):
    return left @ right if kind == 2 else (left * right).sum(2, keepdims=True) if kind == 1 else left * right


def evaluate_node(node, inputs, parameters):
    shape = get_shape(node)
    if operation := node.get("convolution"):
        group_count = operation["group_count"]
        windows = gather_windows(inputs[0], operation["window"], shape, 0)
        windows = windows.reshape(*windows.shape[:4], group_count, -1)
        weights = parameters.take_array(*windows.shape[2:4], windows.shape[5], group_count, shape[2] // group_count)
        return np.einsum("yxrcgi,rcigo->yxgo", windows, weights).reshape(shape) + parameters.take_array(shape[2])
    if operation := node.get("weighted_sum"):
        return np.tensordot(operation["multipliers"], inputs, 1) + operation["constant"]
    if operation := node.get("constant"):
        return np.broadcast_to(parameters.take_array(*(shape if operation["is_per_element"] else shape[2:])), shape)
    if operation := node.get("sum_pool"):
        return gather_windows(inputs[0], operation["window"], shape, 0).sum(axis=(2, 3))
    if operation := node.get("max_pool"):
        return gather_windows(inputs[0], operation["window"], shape, -(2**62)).max(axis=(2, 3))
    if operation := node.get("requantize"):
        minimum = operation["minimum"]
        return np.clip(inputs[0] // 2 ** operation["shift"], minimum, minimum + 2 ** operation["activation_bits"])
    if operation := node.get("spline"):
        return evaluate_spline(operation, inputs[0])
    if operation := node.get("gather"):
        return evaluate_gather(operation, inputs[0]).reshape(shape)
    if operation := node.get("product"):
        return evaluate_product(operation["kind"], inputs[0], inputs[-1])
    assert "concatenation" in node
    return np.concatenate(inputs, axis=2)


def count_clamps(node, tensors):
    """Counts the elements that reach a limit which the float model lacks. A lower limit of 0 is a ReLU's."""
    operation = node.get("requantize")
    if not operation or operation["is_clip"]:
        return 0
    minimum = operation["minimum"]
    offsets = tensors[node["inputs"][0]] // 2 ** operation["shift"] - minimum
    return int(np.count_nonzero((offsets >= 2 ** operation["activation_bits"]) | ((offsets < 0) & (minimum != 0))))


def evaluate_model(model_path, manifest, pixels):
    """Returns the expected values of RESULT_KEYS."""
    parameters = ParameterReader(model_path)
    input_range = manifest["nodes"][0]["input"]
    step_count = input_range["maximum"] - input_range["minimum"]
    tensors = [input_range["minimum"] + (2 * pixels.astype(np.int64) * step_count + 255) // 510]
    for node in manifest["nodes"][1:]:
        tensors.append(evaluate_node(node, [tensors[index] for index in node["inputs"]], parameters))
    assert parameters.values.size == 0
    logits = np.concatenate([tensors[output["tensor"]].ravel() for output in manifest["outputs"]]).tolist()
    clamp_count = sum(count_clamps(node, tensors) for node in manifest["nodes"])
    return [None if clamp_count else logits, clamp_count > 0, clamp_count]


@pytest.mark.parametrize(("kind", "seed"), MODEL_CASES)
@pytest.mark.parametrize("flags", [[], ["--without-clips"]], ids=["logits", "out_of_range"])
def test_reference_equals_numpy(run_twinfer, write_model, tmp_path, kind, seed, flags):
    model_path = write_model(kind, seed, *flags)
    manifest = json.loads(run_twinfer("model", "inspect", model_path, "--json").stdout)["manifest"]
    shape = get_shape(manifest["nodes"][0])
    noise = np.random.default_rng(seed).integers(0, 256, shape, np.uint8)
    images = [noise, noise // 128 * 255, np.zeros_like(noise), np.full_like(noise, 255)]
    paths = [tmp_path / f"{index}.png" for index in range(len(images))]
    for image, path in zip(images, paths, strict=True):
        Image.fromarray(image.squeeze()).save(path)

    lines = run_twinfer("reference", model_path, *paths, "--json").stdout.splitlines()

    expected = [evaluate_model(model_path, manifest, image) for image in images]
    assert [[json.loads(line).get(key) for key in RESULT_KEYS] for line in lines] == expected


def test_bad_scan_fails_alone(run_twinfer, write_model, tmp_path):
    Image.new("L", (20, 30)).save(tmp_path / "scan.png")
    paths = [tmp_path / "missing.png", tmp_path / "scan.png"]
    result = run_twinfer("reference", write_model("tiny", 0), *paths, "--json", check=False)
    assert result.returncode == 1
    assert [json.loads(line)["status"] for line in result.stdout.splitlines()] == ["failed", "succeeded"]


def test_paths_that_are_not_utf8_stay_distinct(run_twinfer, tmp_path):
    model = compile_linear_model(run_twinfer, tmp_path, "linear")
    contents = (write_scans(tmp_path / "scans", 1) / "000.png").read_bytes()
    names = {
        b"M\xfcller": r"M\xfcller",
        b"M\xf6ller": r"M\xf6ller",
        rb"M\xfcller": r"M\x5cxfcller",
        "Müller".encode(): "Müller",
    }
    paths = [tmp_path / os.fsdecode(name) for name in names]
    for path in paths:
        path.write_bytes(contents)
    results = parse_json_lines(run_twinfer("reference", model, *paths, "--json").stdout)
    assert sorted(result["scan"] for result in results) == sorted(str(tmp_path / name) for name in names.values())


def test_infer_refuses_an_empty_version(run_twinfer, tmp_path):
    result = run_twinfer(
        "infer", tmp_path, "--cluster", "cluster.toml", "--model", "chest", "--version", "", check=False
    )
    assert (result.returncode, "--version: identifier '' is not" in result.stderr) == (1, True)
