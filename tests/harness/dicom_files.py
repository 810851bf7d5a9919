"""Generated DICOM images for tests and benchmarks."""

import datetime
import io
import subprocess
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import pydicom
from pydicom.dataelem import DataElement
from pydicom.dataset import Dataset, FileMetaDataset
from pydicom.encaps import generate_frames
from pydicom.filebase import DicomBytesIO
from pydicom.filewriter import write_data_element
from pydicom.uid import ComputedRadiographyImageStorage, ExplicitVRLittleEndian, generate_uid

Destination = TypeVar("Destination", Path, io.BytesIO)


def create_image_dataset(samples: np.ndarray, bits_stored: int, **attributes: Any) -> Dataset:
    """A frontal chest radiograph with new UIDs, and with its own acquisition time unless `attributes` has a time.

    `samples` is gray or RGB, and signed if its type is.
    """
    dataset = Dataset()
    dataset.file_meta = FileMetaDataset()
    dataset.file_meta.TransferSyntaxUID = ExplicitVRLittleEndian
    is_signed = np.issubdtype(samples.dtype, np.signedinteger)
    byte_count = 1 if bits_stored <= 8 else 2
    defaults = {
        "SOPClassUID": ComputedRadiographyImageStorage,
        "SOPInstanceUID": generate_uid(),
        "SeriesInstanceUID": generate_uid(),
        "StudyInstanceUID": generate_uid(),
        "PatientName": "Testpatient^Generated",
        "PatientID": "TESTID4711",
        "Modality": "CR",
        "BodyPartExamined": "CHEST",
        "ViewPosition": "PA",
        "Rows": samples.shape[0],
        "Columns": samples.shape[1],
        "SamplesPerPixel": 1,
        "PhotometricInterpretation": "MONOCHROME2",
        "BitsAllocated": 8 * byte_count,
        "BitsStored": bits_stored,
        "HighBit": bits_stored - 1,
        "PixelRepresentation": int(is_signed),
        "PixelData": samples.astype(f"<{'i' if is_signed else 'u'}{byte_count}").tobytes(),
    }
    if samples.ndim == 3:
        defaults |= {"SamplesPerPixel": 3, "PhotometricInterpretation": "RGB", "PlanarConfiguration": 0}
    for keyword, value in (defaults | attributes).items():
        setattr(dataset, keyword, value)
    if not any(keyword.endswith("Time") for keyword in attributes):
        offset = datetime.timedelta(seconds=zlib.crc32(str(dataset.SOPInstanceUID).encode()))
        dataset.AcquisitionDateTime = f"{datetime.datetime(1890, 1, 1, tzinfo=datetime.UTC) + offset:%Y%m%d%H%M%S.%f}"
    return dataset


def write_dataset(dataset: Dataset, path: Destination) -> Destination:
    dataset.save_as(path, enforce_file_format=True)
    return path


def encode_dataset(dataset: Dataset) -> bytes:
    return write_dataset(dataset, io.BytesIO()).getvalue()


def encode_element(element: DataElement, is_implicit: bool) -> bytes:
    output = DicomBytesIO()
    output.is_little_endian, output.is_implicit_VR = True, is_implicit
    write_data_element(output, element)
    return output.getvalue()


def write_with_unknown_representations(dataset: Dataset, path: Path, keywords: Iterable[str]) -> Path:
    """Gives the attributes `keywords` the VR UN, as a node does whose dictionary lacks them."""
    contents = write_dataset(dataset, path).read_bytes()
    for keyword in keywords:
        explicit, implicit = (encode_element(dataset[keyword], is_implicit) for is_implicit in (False, True))
        assert contents.count(explicit) == 1
        contents = contents.replace(explicit, implicit[:4] + b"UN\0\0" + implicit[4:])
    path.write_bytes(contents)
    return path


def convert_with_dcmtk(dataset: Dataset, directory: Path, *command: object) -> Path:
    """Returns the path of `dataset` after a DCMTK converter such as dcmcjpeg."""
    output_path = directory / "dcmtk_output.dcm"
    input_path = write_dataset(dataset, directory / "dcmtk_input.dcm")
    subprocess.run([*map(str, command), input_path, output_path], check=True)
    return output_path


def read_compressed_frame(path: Path) -> bytes:
    return next(generate_frames(pydicom.dcmread(path).PixelData, number_of_frames=1))
