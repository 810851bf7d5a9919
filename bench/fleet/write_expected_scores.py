"""Writes the --expected-scores file without which a fleet on separate machines refuses a model.

The pipeline is Pillow's bilinear resize, a division by 255, ONNX Runtime and a softmax. Its inputs are enlarged copies
of the scans, since a scan of the model's size shows no wrong resize filter.
Example: scripts/bench fleet/write_expected_scores.py chest.onnx --scans test/ --output-directory expected
"""

import argparse
import csv
from pathlib import Path

import numpy as np
import onnxruntime
from PIL import Image

SCAN_COUNT = 32
ENLARGED_SIZE = (700, 600)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model", type=Path)
    parser.add_argument("--scans", type=Path, required=True, help="a directory of PNG files")
    parser.add_argument("--output-directory", type=Path, required=True, help="gets scores.csv and the scans")
    options = parser.parse_args()
    session = onnxruntime.InferenceSession(options.model)
    image_input = session.get_inputs()[0]
    _, channel_count, height, width = image_input.shape
    scans = sorted(options.scans.rglob("*.png"))
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with (options.output_directory / "scores.csv").open("w", newline="") as file:
        for index, scan in enumerate(scans[:: max(len(scans) // SCAN_COUNT, 1)]):
            image = Image.open(scan).convert("L").resize(ENLARGED_SIZE, Image.Resampling.BICUBIC)
            image.save(options.output_directory / f"{index}.png")
            pixels = np.asarray(image.resize((width, height), Image.Resampling.BILINEAR), np.float32) / 255
            logits = session.run(None, {image_input.name: np.tile(pixels, (1, channel_count, 1, 1))})[0][0]
            exponentials = np.exp(logits - logits.max())
            csv.writer(file).writerow([f"{index}.png", *(exponentials / exponentials.sum())])


if __name__ == "__main__":
    main()
