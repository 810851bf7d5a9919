"""Compares a compiled model's scores with ONNX Runtime, on ordinary scans and on perturbed copies of them.

Example: scripts/bench scan/accuracy.py model.onnx model.twm --scans SCANS/test --work-directory WORK
The scans are 8-bit images of the model's input size, and the ONNX model is channels-first and ends in logits. One set
of copies has only perturbations that the compiler's calibration does not use, and a smaller one has drawn devices.
Exits with 1 if an ordinary scan misses the tolerance, if more than one copy in 1,000 does, or if one misses it by
more than half.
"""

import argparse
import io
import json
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
from harness.programs import DEFAULT_BINARY, Program
from numpy.random import Generator
from numpy.typing import NDArray
from PIL import Image, ImageDraw, ImageFilter, ImageOps

Array = NDArray[np.float64]
Perturbations = dict[str, Callable[[Image.Image, Generator], Image.Image]]
SOFTMAX, SIGMOID = 1, 2  # model::OutputActivation
MAX_MISS_RATE = 0.001
NEAREST = Image.Resampling.NEAREST


def convert_to_image(levels: Array) -> Image.Image:
    return Image.fromarray(np.rint(levels.clip(0, 255)).astype(np.uint8))


def draw_implants(image: Image.Image, generator: Generator) -> Image.Image:
    """A pacemaker with a lead, and sternal wires."""
    canvas, size = ImageDraw.Draw(image), image.width
    x, y, radius = generator.uniform([0.55, 0.15, 0.04], [0.8, 0.4, 0.09]) * size
    level = int(generator.integers(215, 256))
    canvas.rounded_rectangle((x - radius, y - radius, x + radius, y + radius), radius / 2, level)
    canvas.line((np.cumsum(generator.normal([-0.03, 0.04], 0.03, (10, 2)), 0) * size + [x, y]).ravel().tolist(), level)
    for row in np.linspace(0.25, 0.65, generator.integers(4, 8)) * size:
        canvas.line((generator.normal([size / 2, row], 0.015 * size, (6, 2))).ravel().tolist(), level)
    return image


def draw_tubes(image: Image.Image, generator: Generator) -> Image.Image:
    for _ in range(generator.integers(2, 7)):
        directions = generator.uniform(0, 6.3) + np.cumsum(generator.normal(0, 0.3, 30))
        steps = np.column_stack([np.cos(directions), np.sin(directions)]) / 30
        points = (generator.uniform(0.2, 0.8, 2) + np.cumsum(steps, 0)) * image.size
        ImageDraw.Draw(image).line(points.ravel().tolist(), 255, int(generator.integers(1, 4)))
    return image


def draw_electrodes(image: Image.Image, generator: Generator) -> Image.Image:
    for _ in range(generator.integers(3, 7)):
        center, radius = generator.uniform(0.1, 0.9, 2) * image.size, generator.uniform(0.02, 0.05) * image.width
        for fraction, level in ((1, generator.integers(150, 220)), (0.4, 255)):
            ImageDraw.Draw(image).circle(center.tolist(), fraction * radius, int(level))
    return image


def draw_beads(image: Image.Image, generator: Generator) -> Image.Image:
    """A necklace."""
    depth, radius = generator.uniform([0.1, 0.005], [0.5, 0.015])
    for angle in np.linspace(0, np.pi, generator.integers(15, 50)):
        center = (0.5 + 0.25 * np.cos(angle)) * image.width, depth * np.sin(angle) * image.height
        ImageDraw.Draw(image).circle(center, radius * image.width, 245)
    return image


def draw_ruler(image: Image.Image, generator: Generator) -> Image.Image:
    left = int(generator.integers(image.width))
    for index, row in enumerate(range(0, image.height, generator.integers(3, 9))):
        ImageDraw.Draw(image).line((left, row, left + (12 if index % 5 == 0 else 5), row), 255)
    return image


def warp_image(image: Image.Image, generator: Generator) -> Image.Image:
    corners = (np.array([[0, 0], [0, 1], [1, 1], [1, 0]]) + generator.normal(0, 0.12, (4, 2))) * image.size
    return image.transform(image.size, Image.Transform.QUAD, corners.ravel().tolist())


def raise_local_contrast(image: Image.Image, generator: Generator) -> Image.Image:
    means = np.asarray(image.filter(ImageFilter.BoxBlur(int(generator.integers(8, 30)))), float)
    return convert_to_image(128 + (np.asarray(image) - means) * generator.uniform(1, 4))


def collimate_image(image: Image.Image, generator: Generator) -> Image.Image:
    corners = np.array([[0.15, 0.15], [0.85, 0.15], [0.85, 0.85], [0.15, 0.85]]) + generator.normal(0, 0.08, (4, 2))
    mask = Image.new("1", image.size)
    ImageDraw.Draw(mask).polygon((corners * image.size).ravel().tolist(), 1)
    return Image.composite(image, Image.new("L", image.size, int(generator.choice([0, 255]))), mask)


def compress_image(image: Image.Image, generator: Generator) -> Image.Image:
    file = io.BytesIO()
    image.save(file, "JPEG", quality=int(generator.integers(5, 30)))
    return Image.open(file).copy()


def zoom_image(image: Image.Image, generator: Generator) -> Image.Image:
    left, top, right, bottom = generator.uniform(0, 0.25, 4) * (image.size * 2)
    return image.resize(image.size, box=(left, top, image.width - right, image.height - bottom))


def add_grid_lines(image: Image.Image, generator: Generator) -> Image.Image:
    stripes = generator.uniform(3, 15) * np.sin(np.arange(image.width) * generator.uniform(0.5, 3))
    return convert_to_image(np.asarray(image) + stripes)


def add_dead_pixels(image: Image.Image, generator: Generator) -> Image.Image:
    is_dead = generator.random(image.size[::-1]) < generator.uniform(0.001, 0.02)
    return convert_to_image(np.where(is_dead, 255.0 * generator.integers(2, size=is_dead.shape), np.asarray(image)))


def narrow_levels(image: Image.Image, generator: Generator) -> Image.Image:
    width = generator.uniform(0.08, 0.4)
    return convert_to_image(np.asarray(image) * width + generator.uniform(0, 1 - width) * 255)


def shade_image(image: Image.Image, generator: Generator) -> Image.Image:
    return convert_to_image(
        np.asarray(image) * np.linspace(generator.uniform(0.3, 1.8), generator.uniform(0.3, 1.8), image.width)
    )


UNUSED_PERTURBATIONS: Perturbations = {
    "electrodes": draw_electrodes,
    "beads": draw_beads,
    "ruler": draw_ruler,
    "warp": warp_image,
    "local_contrast": raise_local_contrast,
    "pixelation": lambda image, generator: image.reduce(int(generator.integers(2, 6))).resize(image.size, NEAREST),
    "collimation": collimate_image,
    "jpeg": compress_image,
    "zoom": zoom_image,
    "grid": add_grid_lines,
    "dead_pixels": add_dead_pixels,
    "narrow_levels": narrow_levels,
    "shading": shade_image,
    "inversion": lambda image, _: ImageOps.invert(image),
    "equalization": lambda image, _: ImageOps.equalize(image),
    "posterization": lambda image, generator: ImageOps.posterize(image, int(generator.integers(3, 6))),
    "sharpening": lambda image, generator: image.filter(ImageFilter.UnsharpMask(2, int(generator.integers(100, 400)))),
    "orientation": lambda image, generator: image.transpose(Image.Transpose(int(generator.integers(7)))).resize(
        image.size
    ),
}


# Calibration draws curves and boxes, which resemble these.
DEVICES: Perturbations = {"implants": draw_implants, "tubes": draw_tubes}


def write_perturbed_scans(
    scans: list[Path], kinds: Perturbations, count: int, seed: int, directory: Path
) -> list[Path]:
    """Each copy has one of `kinds`, and every second one a further perturbation. The file's name lists them."""
    directory.mkdir(parents=True, exist_ok=True)
    generator = np.random.default_rng(seed)
    paths = []
    for index in range(count):
        image = Image.open(scans[generator.integers(len(scans))]).convert("L")
        names = [generator.choice(list(kinds)), *generator.choice(list(UNUSED_PERTURBATIONS), index % 2)]
        for name in names:
            image = (kinds | UNUSED_PERTURBATIONS)[name](image, generator)
        paths.append(directory / f"{index}-{'-'.join(names)}.png")
        image.save(paths[-1])
    return paths


def compute_float_scores(model: Path, manifest: dict[str, Any], scans: list[Path], thread_count: int) -> Array:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = thread_count
    options.add_session_config_entry("session.intra_op.allow_spinning", "0")
    session = onnxruntime.InferenceSession(model, options)
    image, description = session.get_inputs()[0], manifest["input"]
    black, white = (
        np.resize(description[f"channel_{end}_values"] or description[f"{end}_value"], (1, image.shape[1], 1, 1))
        for end in ("black", "white")
    )
    rows = []
    for scan in scans:
        tensor = black + np.asarray(Image.open(scan).convert("L")) / 255 * (white - black)
        scores = []
        for output, values in zip(
            manifest["outputs"], session.run(None, {image.name: tensor.astype(np.float32)}), strict=True
        ):
            logits = values.ravel().astype(float)
            exponentials = np.exp(logits - logits.max())
            activations = {SOFTMAX: exponentials / exponentials.sum(), SIGMOID: (1 + np.tanh(logits / 2)) / 2}
            scores.append(activations.get(output["activation"], logits))
        rows.append(np.concatenate(scores))
    return np.array(rows)


def measure_errors(arguments: argparse.Namespace, manifest: dict[str, Any], name: str, scans: list[Path]) -> Array:
    """Prints one line of JSON, and returns the largest score error of each scan that is in range."""
    output = Program(arguments.binary).run_command("reference", arguments.compiled_model, *scans, "--json")
    results = [json.loads(line) for line in output.splitlines()]
    scores = {scan: result["scores"] for scan, result in zip(scans, results, strict=True) if "scores" in result}
    scored_scans = list(scores)
    if not scored_scans:
        sys.exit(f"all {len(scans)} scans of the set '{name}' are out of range")
    expected = compute_float_scores(arguments.onnx_model, manifest, scored_scans, arguments.thread_count)
    errors: Array = abs(np.array([list(row.values()) for row in scores.values()]) - expected).max(1)
    summary = {
        "scans": name,
        "scan_count": len(scans),
        "miss_count": int((errors > arguments.tolerance).sum()),
        "out_of_range_count": sum(result["is_out_of_range"] for result in results),
        "rms_error": round(float(np.sqrt(np.mean(errors**2))), 5),
        "largest_errors": {scored_scans[index].name: round(errors[index], 5) for index in np.argsort(-errors)[:3]},
    }
    print(json.dumps(summary), flush=True)
    return errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("onnx_model", type=Path)
    parser.add_argument("compiled_model", type=Path)
    parser.add_argument("--scans", type=Path, required=True, help="directory of PNG files that calibration did not use")
    parser.add_argument("--work-directory", type=Path, required=True, help="for the perturbed scans")
    parser.add_argument("--perturbed-count", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=0, help="of the perturbations")
    parser.add_argument("--tolerance", type=float, default=0.01)
    parser.add_argument("--thread-count", type=int, default=2, help="of ONNX Runtime")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()

    report = Program(arguments.binary).run_json_command("model", "inspect", arguments.compiled_model)
    print(json.dumps({key: report[key] for key in ("flight_count", "peer_bytes_per_scan", "dealer_bytes_per_scan")}))
    scans = sorted(arguments.scans.rglob("*.png"))
    is_accurate = measure_errors(arguments, report["manifest"], "ordinary", scans).max() <= arguments.tolerance
    for name, kinds, divisor in (("unused perturbations", UNUSED_PERTURBATIONS, 1), ("devices", DEVICES, 2)):
        count = arguments.perturbed_count // divisor
        copies = write_perturbed_scans(scans, kinds, count, arguments.seed, arguments.work_directory)
        errors = measure_errors(arguments, report["manifest"], name, copies) / arguments.tolerance
        is_accurate &= np.mean(errors > 1) <= MAX_MISS_RATE and errors.max() <= 1.5
    if not is_accurate:
        sys.exit(f"{arguments.compiled_model} misses the tolerance {arguments.tolerance}")


if __name__ == "__main__":
    main()
