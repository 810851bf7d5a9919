"""The DICOM peers of a gateway under test: Orthanc and DCMTK's tools, all on loopback."""

import contextlib
import http.client
import io
import json
import os
import socket
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

import pydicom

from harness.json_lines import Json
from harness.loopback import parse_port, reserve_address
from harness.polling import wait_until

RESERVATIONS = contextlib.ExitStack()


def reserve_port() -> int:
    """Returns a port that the kernel assigns to no concurrent test until this process exits."""
    return parse_port(RESERVATIONS.enter_context(reserve_address()))


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_server(command: Sequence[object], port: int, log_path: Path) -> Iterator[None]:
    environment = os.environ | {"TCP_NODELAY": "1"}  # For DCMTK, whose answers to a query otherwise take 40 ms.
    with (
        log_path.open("a") as log,
        subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=environment) as process,
    ):
        try:
            wait_until(lambda: process.poll() is not None or is_listening(port), timeout_s=60)
            assert process.poll() is None, log_path.read_text()
            yield
        finally:
            process.terminate()


def run_dcmtk(*command: object) -> tuple[int, str]:
    """Returns the exit code and the output."""
    options: Json = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, "errors": "replace"}
    result = subprocess.run(list(map(str, command)), timeout=300, check=False, **options)
    return result.returncode, result.stdout


class Orthanc:
    """A PACS that keeps its instances when it is started again."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.http_port, self.dicom_port = reserve_port(), reserve_port()

    def run_process(self, gateway_port: int, **settings: object) -> contextlib.AbstractContextManager[None]:
        configuration = {
            "StorageDirectory": str(self.directory / "storage"),
            "HttpPort": self.http_port,
            "DicomPort": self.dicom_port,
            "DicomAet": "ORTHANC",
            "RemoteAccessAllowed": False,
            # Orthanc 1.10 cannot bind one address, so it is told to refuse every other host.
            "DicomAlwaysAllowEcho": False,
            "DicomAlwaysAllowStore": False,
            "DicomCheckModalityHost": True,
            "DicomModalities": {"twinfer": ["TWINFER", "127.0.0.1", gateway_port]},
            **settings,
        }
        path = self.directory / "orthanc.json"
        path.write_text(json.dumps(configuration))
        return run_server(["Orthanc", path], self.http_port, self.directory / "orthanc.log")

    def send_request(self, path: str, body: str | bytes | None = None, method: str | None = None) -> bytes:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.http_port, timeout=120)) as connection:
            connection.request(method or ("GET" if body is None else "POST"), path, body)
            response = connection.getresponse()
            contents = response.read()
        assert response.status == 200, contents
        return contents

    def archive_files(self, *paths: Path) -> None:
        for path in paths:
            self.send_request("/instances", path.read_bytes())

    def find_reports(self, study_instance_uid: str) -> list[bytes]:
        """Returns the files of the study's structured reports."""
        query = {"Level": "Instance", "Query": {"StudyInstanceUID": study_instance_uid, "Modality": "SR"}}
        identifiers = json.loads(self.send_request("/tools/find", json.dumps(query)))
        return [self.send_request(f"/instances/{identifier}/file") for identifier in identifiers]

    def wait_for_report(self, dataset: pydicom.Dataset) -> bytes:
        (contents,) = wait_until(lambda: self.find_reports(dataset.StudyInstanceUID), timeout_s=180)
        return contents


def parse_content(container: pydicom.Dataset) -> Json:
    """Returns the contained items at any depth by concept name, with the scores by label under "scores"."""
    items: Json = {"scores": {}}
    for item in container.ContentSequence:
        name = item.ConceptNameCodeSequence[0].CodeMeaning
        if item.RelationshipType != "CONTAINS":
            continue
        if name == "Measurement Group":
            group = parse_content(item)
            items["scores"][group["Finding"]] = group["Score"]
        elif item.ValueType == "CONTAINER":
            children = parse_content(item)
            items |= children | {"scores": items["scores"] | children["scores"]}
        elif item.ValueType == "IMAGE":
            items[name] = item.ReferencedSOPSequence[0].ReferencedSOPInstanceUID
        elif item.ValueType == "NUM":
            items[name] = item.MeasuredValueSequence[0].FloatingPointValue
        elif item.ValueType == "CODE":
            items[name] = item.ConceptCodeSequence[0].CodeMeaning
        else:
            items[name] = item.TextValue
    return items


def parse_report(contents: bytes) -> tuple[pydicom.Dataset, Json]:
    report = pydicom.dcmread(io.BytesIO(contents))
    return report, parse_content(report)
