#!/usr/bin/env python3
"""Writes seeded synthetic images that resemble chest X-rays. They show no patient and have no diagnosis.

Example: tools/generate_scans.py --output scans --count 64 --seed 1
"""

import argparse
import math
import random
import struct
import zlib
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Ellipse:
    """In image coordinates from -1 to 1."""

    center_x: float
    center_y: float
    radius_x: float
    radius_y: float
    edge_sharpness: float

    def compute_coverage(self, x: float, y: float) -> float:
        """Returns 1 inside and 0 outside, with a smooth edge."""
        distance = math.hypot((x - self.center_x) / self.radius_x, (y - self.center_y) / self.radius_y)
        return 0.5 + 0.5 * math.tanh((1 - distance) * self.edge_sharpness)


def render_scan(generator: random.Random, size: int) -> list[bytes]:
    """Returns the rows of an 8-bit grayscale image."""

    def perturb_value(value: float) -> float:
        return value * generator.uniform(0.88, 1.12)

    torso = Ellipse(0, 0.3, perturb_value(0.88), 1.7, 14)
    lungs = [Ellipse(side * perturb_value(0.37), -0.05, perturb_value(0.3), perturb_value(0.62), 7) for side in (-1, 1)]
    heart = Ellipse(perturb_value(0.12), perturb_value(0.28), perturb_value(0.3), perturb_value(0.3), 8)
    opacities = [
        Ellipse(
            generator.uniform(-0.55, 0.55), generator.uniform(-0.4, 0.4), perturb_value(0.2), perturb_value(0.22), 2
        )
        for _ in range(generator.randrange(4))
    ]
    tissue_level, lung_contrast, rib_frequency, gamma = (
        perturb_value(0.68),
        perturb_value(0.46),
        perturb_value(34),
        perturb_value(1),
    )

    def render_pixel(x: float, y: float) -> int:
        air = sum(lung.compute_coverage(x, y) for lung in lungs) * (1 - heart.compute_coverage(x, y))
        air *= math.prod(1 - 0.7 * opacity.compute_coverage(x, y) for opacity in opacities)
        rib = max(0.0, math.sin(rib_frequency * (y - 0.6 * x * x))) * (0.03 + 0.12 * air)
        spine = math.exp(-((x / 0.08) ** 2)) * (0.1 + 0.03 * math.sin(1.5 * rib_frequency * y))
        level = 0.05 + torso.compute_coverage(x, y) * (tissue_level - lung_contrast * air + rib + spine + 0.06 * y)
        return round(255 * math.pow(min(1.0, max(0.0, level + generator.gauss(0, 0.012))), gamma))

    coordinates = [(2 * index + 1) / size - 1 for index in range(size)]
    return [bytes(render_pixel(x, y) for x in coordinates) for y in coordinates]


def encode_png(rows: list[bytes]) -> bytes:
    def encode_chunk(kind: bytes, payload: bytes) -> bytes:
        return struct.pack(">I", len(payload)) + kind + payload + struct.pack(">I", zlib.crc32(kind + payload))

    return (
        b"\x89PNG\r\n\x1a\n"
        + encode_chunk(b"IHDR", struct.pack(">IIBBBBB", len(rows[0]), len(rows), 8, 0, 0, 0, 0))
        + encode_chunk(b"IDAT", zlib.compress(b"".join(b"\0" + row for row in rows)))
        + encode_chunk(b"IEND", b"")
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--output", type=Path, required=True, help="directory for the PNG files")
    parser.add_argument("--count", type=int, default=64, help="number of images (default: 64)")
    parser.add_argument("--seed", type=int, default=0, help="different seeds give different images (default: 0)")
    parser.add_argument("--size", type=int, default=128, help="height and width in pixels (default: 128)")
    arguments = parser.parse_args()
    if arguments.count < 1 or arguments.size < 1:
        parser.error("--count and --size must be positive")

    arguments.output.mkdir(parents=True, exist_ok=True)
    for index in range(arguments.count):
        rows = render_scan(random.Random(f"{arguments.seed}/{index}"), arguments.size)
        (arguments.output / f"scan_{index + 1:04}.png").write_bytes(encode_png(rows))


if __name__ == "__main__":
    main()
