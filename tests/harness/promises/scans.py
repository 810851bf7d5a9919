"""The scans of a promise check. The recorder and the checker derive the same file from each `scan_index`."""

import io
from pathlib import Path

import numpy as np
import numpy.typing as npt
from PIL import Image

from harness.dicom_files import create_image_dataset, write_dataset
from harness.promises.identifiers import get_instance_uid, get_pixel_index, get_series_uid, get_study_attributes

# Consecutive scans use these in turn. `backfill` is an asynchronous upload, and `tensor` the Open Inference Protocol.
INTERFACES = ("synchronous", "asynchronous", "c_store") * 3 + ("backfill", "stow", "tensor")
DICOM_INTERFACES = ("c_store", "stow")
UPLOAD_INTERFACES = ("synchronous", "asynchronous", "backfill")
# These request the version of the first activation by its id.
PINNED_INTERFACES = ("backfill", "tensor")
URGENT_INTERVAL = 5


def get_interface(scan_index: int) -> str:
    return INTERFACES[scan_index % len(INTERFACES)]


def get_priority(scan_index: int) -> str:
    """Returns the priority of the scan's first submission."""
    if get_interface(scan_index) == "backfill":
        return "backfill"
    return "urgent" if scan_index % URGENT_INTERVAL == URGENT_INTERVAL - 1 else "live"


def encode_thumbnail(picture: Image.Image) -> str:
    """Returns the mean colours of 32x32 blocks, in hexadecimal."""
    return picture.resize((32, 32), Image.Resampling.BOX).tobytes().hex()


def compute_thumbnail_distance(first: str, second: str) -> int:
    return max(abs(left - right) for left, right in zip(bytes.fromhex(first), bytes.fromhex(second), strict=True))


class ScanSource:
    def __init__(self, image_directory: Path) -> None:
        self.images = [np.array(Image.open(path).convert("L")) for path in sorted(image_directory.rglob("*.png"))]
        if not self.images:
            raise SystemExit(f"{image_directory} contains no PNG file")

    def generate_pixels(self, scan_index: int) -> npt.NDArray[np.uint8]:
        """Noise that is seeded by `scan_index` gives each scan a distinct result, except for a corrected patient."""
        pixel_index = get_pixel_index(scan_index)
        image = self.images[pixel_index % len(self.images)]
        noise = np.random.default_rng(pixel_index).integers(-3, 4, image.shape)
        return np.asarray(np.clip(image + noise, 0, 255), np.uint8)

    def encode_scan(self, scan_index: int, **dicom_attributes: str) -> bytes:
        """Returns a DICOM or PNG file."""
        pixels, file = self.generate_pixels(scan_index), io.BytesIO()
        if get_interface(scan_index) in DICOM_INTERFACES:
            attributes = get_study_attributes(scan_index) | {"SOPInstanceUID": get_instance_uid(scan_index)}
            attributes |= {"SeriesInstanceUID": get_series_uid(scan_index)} | dicom_attributes
            if get_priority(scan_index) == "urgent":
                attributes["RequestedProcedurePriority"] = "STAT"
            write_dataset(create_image_dataset(pixels, 8, **attributes), file)
        else:
            Image.fromarray(pixels).save(file, "PNG", compress_level=1)
        return file.getvalue()
