"""Generates the scans and rejection notes that the clients send and the PACS stores."""

import io
import struct
import time
from typing import Any

import numpy as np
from numpy.typing import NDArray
from PIL import Image
from pydicom.dataset import Dataset, FileMetaDataset
from pydicom.uid import ExplicitVRLittleEndian, KeyObjectSelectionDocumentStorage

from harness.dicom_files import create_image_dataset, encode_dataset
from harness.json_lines import Json

INPUT_SIZE = 48


def generate_pixels(pixel_seed: int) -> NDArray[np.uint8]:
    """The image has both extremes, so its PNG, DICOM and tensor forms give one model input."""
    generator = np.random.default_rng(pixel_seed)
    coarse = Image.fromarray(generator.integers(20, 236, (6, 6), dtype=np.uint8))
    pixels = np.asarray(coarse.resize((INPUT_SIZE, INPUT_SIZE), Image.Resampling.BILINEAR), dtype=int)
    pixels = np.clip(pixels + generator.integers(-8, 9, pixels.shape), 0, 255).astype(np.uint8)
    if pixel_seed % 41 == 0 and pixel_seed < 10**9:  # Unlike the calibration images, so it can be out of range.
        pixels = 255 * generator.integers(0, 2, pixels.shape, dtype=np.uint8)
    pixels[0, 0], pixels[0, 1] = 0, 255
    return np.asarray(pixels, dtype=np.uint8)


def encode_png(pixel_seed: int) -> bytes:
    file = io.BytesIO()
    Image.fromarray(generate_pixels(pixel_seed)).save(file, "PNG", compress_level=1)
    return file.getvalue()


def create_dataset(**attributes: Any) -> Dataset:
    dataset = Dataset()
    for keyword, value in attributes.items():
        setattr(dataset, keyword, value)
    return dataset


def create_image(study_number: int, image_number: int, pixel_seed: int, **changes: Any) -> Json:
    study, patient = f"2.25.7{study_number:07d}", f"PATID{study_number}A"
    image = {
        "study": study,
        "series": f"{study}1{image_number}",
        "uid": f"{study}2{image_number}",
        "pixel_seed": pixel_seed,
        "view": "PA",
        "body_part": "CHEST",
    }
    return image | {"patient": patient, "name": f"Invented^{patient}", "accession": f"ACCN{study_number}"} | changes


def get_story_number(study: str) -> int:
    return int(study.removeprefix("2.25.7"))


def encode_instance(image: Json) -> bytes:
    """An `image` with `listed_uids` is a rejection note."""
    attributes = {
        "StudyInstanceUID": image["study"],
        "SeriesInstanceUID": image["series"],
        "SOPInstanceUID": image["uid"],
        "PatientID": image["patient"],
        "PatientName": image["name"],
        "AccessionNumber": image["accession"],
        "StudyDate": time.strftime("%Y%m%d"),
        "StudyTime": "",
    }
    if "listed_uids" not in image:
        attributes |= {"BodyPartExamined": image["body_part"], "ViewPosition": image["view"]}
        return encode_dataset(create_image_dataset(generate_pixels(image["pixel_seed"]), 8, **attributes))
    references = [create_dataset(ReferencedSOPInstanceUID=uid) for uid in image["listed_uids"]]
    series = create_dataset(ReferencedSOPSequence=references)
    note = create_dataset(
        SOPClassUID=KeyObjectSelectionDocumentStorage,
        Modality="KO",
        ConceptNameCodeSequence=[create_dataset(CodeValue="113037", CodingSchemeDesignator="DCM")],
        CurrentRequestedProcedureEvidenceSequence=[create_dataset(ReferencedSeriesSequence=[series])],
        **attributes,
    )
    note.file_meta = FileMetaDataset()
    note.file_meta.TransferSyntaxUID = ExplicitVRLittleEndian
    return encode_dataset(note)


def encode_store_payload(image: Json) -> bytes:
    """Returns the instance without its file meta information, as C-STORE sends it."""
    contents = encode_instance(image)
    return contents[144 + struct.unpack("<I", contents[140:144])[0] :]
