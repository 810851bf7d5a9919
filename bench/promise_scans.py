"""The scans of a promise check. The recorder and the checker derive the same file from each `scan_index`."""

import io
import sys
from pathlib import Path

import numpy as np
from PIL import Image

REPOSITORY = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(REPOSITORY / "tests"))

from dicom_files import create_image_dataset, write_dataset  # type: ignore[import-not-found]  # noqa: E402

INTERFACES = ("synchronous", "asynchronous", "dicom")
# Every patient identifier, UID and idempotency key starts with one of these, so that the checker can search for them.
TEXT_PREFIX = "PROMISECHECK"
UID_PREFIX = "2.25.918273645"


def get_interface(scan_index: int) -> str:
    return INTERFACES[scan_index % len(INTERFACES)]


def get_instance_uid(scan_index: int) -> str:
    return f"{UID_PREFIX}1{scan_index:08}"


def get_study_attributes(scan_index: int) -> dict[str, str]:
    """Returns the attributes that the scan's report must copy."""
    return {
        "StudyInstanceUID": f"{UID_PREFIX}2{scan_index:08}",
        "PatientID": f"{TEXT_PREFIX}{scan_index}",
        "PatientName": f"{TEXT_PREFIX}^{scan_index}",
    }


class ScanSource:
    def __init__(self, image_directory: Path) -> None:
        self.images = [np.array(Image.open(path).convert("L")) for path in sorted(image_directory.rglob("*.png"))]
        if not self.images:
            raise SystemExit(f"{image_directory} contains no PNG file")

    def encode_scan(self, scan_index: int) -> bytes:
        """Returns a DICOM or PNG file. Noise that is seeded by `scan_index` gives each scan a distinct result."""
        image = self.images[scan_index % len(self.images)]
        noise = np.random.default_rng(scan_index).integers(-3, 4, image.shape)
        pixels = np.clip(image + noise, 0, 255).astype(np.uint8)
        file = io.BytesIO()
        if get_interface(scan_index) == "dicom":
            attributes = get_study_attributes(scan_index) | {"SOPInstanceUID": get_instance_uid(scan_index)}
            attributes["SeriesInstanceUID"] = f"{UID_PREFIX}3{scan_index:08}"
            write_dataset(create_image_dataset(pixels, 8, **attributes), file)
        else:
            Image.fromarray(pixels).save(file, "PNG", compress_level=1)
        return file.getvalue()
