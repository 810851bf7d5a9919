"""A closed loop of new patients' images, by C-STORE or STOW-RS, and the check of their reports."""

import contextlib
import dataclasses
import datetime
import http.client
import io
import itertools
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pydicom
from dicom_sockets import PLACEHOLDER_UID, Pacs, derive_study_uid, load_scan, open_association
from dicom_syntaxes import save_dataset
from harness.dicom_peers import parse_content
from harness.json_lines import Json
from harness.polling import wait_until
from harness.programs import Program
from local_gateway import encode_dicom
from PIL import Image

PLACEHOLDER_NUMBER = 999_999_999
IMAGE_NUMBERS = itertools.count(1)
FILE_HEADER_BYTE_COUNT = 1000
CHECKED_REPORT_COUNT = 200


def format_patient_id(number: int) -> str:
    return f"P{number:09}"


def list_identifiers(number: int) -> dict[str, str]:
    """Each value has the same length for every number. Release 0.2.1 holds similar images with one acquisition time."""
    time_of_acquisition = datetime.datetime(1980, 1, 1) + datetime.timedelta(seconds=number)
    return {
        "PatientID": format_patient_id(number),
        "StudyInstanceUID": derive_study_uid(format_patient_id(number)),
        "AcquisitionDateTime": f"{time_of_acquisition:%Y%m%d%H%M%S}",
    }


def replace_identifiers(header: bytes, number: int) -> bytes:
    for placeholder, value in zip(*(list_identifiers(n).values() for n in (PLACEHOLDER_NUMBER, number)), strict=True):
        header = header.replace(placeholder.encode(), value.encode())
    return header


class ImageTemplate:
    """A smooth image with 14 of 16 bits, and noise of 0.4% of its range. `seed` selects it."""

    def __init__(self, program: Program, directory: Path, syntax: str, shape: Sequence[int], seed: int) -> None:
        generator = np.random.default_rng(seed)
        smooth = Image.fromarray(generator.uniform(2000, 14000, (24, 24)).astype(np.float32)).resize(
            (shape[1], shape[0])
        )
        pixels = np.clip(np.asarray(smooth) + 64 * generator.standard_normal(shape, np.float32), 0, 16383)
        dataset = pydicom.dcmread(io.BytesIO(encode_dicom(pixels)), force=True)
        dataset.file_meta.TransferSyntaxUID = pydicom.uid.ExplicitVRLittleEndian
        dataset.SOPInstanceUID, dataset.SeriesInstanceUID, dataset.ViewPosition = PLACEHOLDER_UID, "2.25.2", "PA"
        dataset.BitsStored, dataset.HighBit = 14, 13
        for keyword, value in list_identifiers(PLACEHOLDER_NUMBER).items():
            setattr(dataset, keyword, value)
        path = directory / f"template{seed}.dcm"
        save_dataset(dataset, path, syntax)
        self.scan, self.contents = load_scan(path), path.read_bytes()
        self.expected_scores = [
            program.run_json_command("reference", model, path)["scores"] for model in directory.glob("*.twm")
        ]
        path.unlink()


SendFunction = Callable[[ImageTemplate, int], None]


@contextlib.contextmanager
def open_store_sender(gateway: Json, transfer_syntax: str) -> Iterator[SendFunction]:
    with open_association(gateway["dicom_port"], transfer_syntax) as store_scan:

        def send_image(template: ImageTemplate, number: int) -> None:
            first_fragment = replace_identifiers(template.scan.first_fragment, number)
            store_scan(dataclasses.replace(template.scan, first_fragment=first_fragment), f"2.25.1{number:018}")

        yield send_image


@contextlib.contextmanager
def open_stow_sender(gateway: Json, _transfer_syntax: str) -> Iterator[SendFunction]:
    connection = http.client.HTTPConnection(gateway["http_url"].removeprefix("http://"), timeout=120)

    def send_image(template: ImageTemplate, number: int) -> None:
        header = replace_identifiers(template.contents[:FILE_HEADER_BYTE_COUNT], number)
        header = header.replace(PLACEHOLDER_UID.encode(), b"2.25.1%018d" % number)
        parts: list[bytes | memoryview] = [b"--boundary7f3a\r\nContent-Type: application/dicom\r\n\r\n" + header]
        parts += [memoryview(template.contents)[FILE_HEADER_BYTE_COUNT:], b"\r\n--boundary7f3a--\r\n"]
        headers = {"Content-Type": 'multipart/related; type="application/dicom"; boundary=boundary7f3a'}
        connection.request("POST", "/dicomweb/studies", parts, headers | {"Content-Length": str(sum(map(len, parts)))})
        response = connection.getresponse()
        if (body := response.read()) and response.status != 200:
            raise RuntimeError(f"STOW-RS returned {response.status}: {body[:200]!r}")

    with contextlib.closing(connection):
        yield send_image


SENDERS = {"c-store": open_store_sender, "stow-rs": open_stow_sender}


@dataclasses.dataclass
class ImageLoad:
    gateways: Sequence[Json]
    templates: Sequence[ImageTemplate]
    interface: str = "c-store"

    def get_template(self, number: int) -> ImageTemplate:
        return self.templates[number % len(self.templates)]

    def send_images(self, sender_count: int, is_sending: Callable[[], bool]) -> dict[int, float]:
        """Calls `is_sending` before each image. Returns the seconds to each acceptance, by the image's number."""
        durations_s = {}

        def run_sender(index: int) -> None:
            gateway = self.gateways[index % len(self.gateways)]
            with SENDERS[self.interface](gateway, self.templates[0].scan.transfer_syntax) as send_image:
                while is_sending():
                    number, start_time_s = next(IMAGE_NUMBERS), time.monotonic()
                    send_image(self.get_template(number), number)
                    durations_s[number] = time.monotonic() - start_time_s

        with ThreadPoolExecutor(sender_count) as pool:
            list(pool.map(run_sender, range(sender_count)))
        return durations_s

    def send_image_count(self, sender_count: int, image_count: int) -> dict[int, float]:
        indexes = itertools.count()
        return self.send_images(sender_count, lambda: next(indexes) < image_count)

    def count_finished_images(self, pacs: Pacs) -> int:
        """Expects a report and an overlay for each image and model."""
        return len(pacs.reports) // (2 * len(self.templates[0].expected_scores))

    def wait_for_results(self, pacs: Pacs, image_count: int) -> float:
        """Returns the last arrival's time."""
        wait_until(lambda: self.count_finished_images(pacs) >= image_count, 300, f"{image_count} images have results")
        return pacs.reports[-1][0]

    def check_reports(self, pacs: Pacs) -> None:
        """Compares an even sample with the reference, and removes all."""
        reports = [contents for _, contents in pacs.reports if contents]
        for contents in reports[:: len(reports) // CHECKED_REPORT_COUNT + 1]:
            dataset = pydicom.dcmread(io.BytesIO(contents), force=True)
            scores = parse_content(dataset)["scores"]
            if scores not in self.get_template(int(dataset.PatientID[1:])).expected_scores:
                raise SystemExit(f"the scores {scores} of {dataset.PatientID} differ from the reference")
        pacs.reports.clear()
