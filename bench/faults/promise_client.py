"""The client of one scan in a promise check, which records each exchange with a gateway."""

import argparse
import contextlib
import copy
import functools
import http.client
import io
import json
import random
import re
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pydicom
from harness.dicom_peers import run_dcmtk
from harness.faults.evidence import MODEL_NAME
from harness.json_lines import Json, append_line
from harness.promises.evidence import RETRY_STATUSES, find_request_id, is_acknowledgement
from harness.promises.identifiers import (
    CORRECTION_OFFSET,
    get_correction_kind,
    get_idempotency_key,
    get_instance_uid,
    get_study_attributes,
)
from harness.promises.scans import (
    DICOM_INTERFACES,
    INTERFACES,
    ScanSource,
    encode_thumbnail,
    get_interface,
    get_priority,
)
from PIL import Image

MODEL_PATH = f"/v1/models/{MODEL_NAME}"
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S = 1, 4
POLL_WAIT_S = 10
# A gateway that loses power closes no connection. A synchronous request waits up to 52 s.
SYNCHRONOUS_TIMEOUT_S = 55
EXCHANGE_TIMEOUT_S = 15
# One scan in this many is also submitted twice in a row, followed by an invalid request, and later submitted with other
# contents under its idempotency key. The interval is coprime to len(INTERFACES).
DUPLICATE_INTERVAL = 7
ERASURE_INTERVAL = len(INTERFACES)
# A correction or an erasure finds its request pending, in delivery or delivered.
MAX_CORRECTION_DELAY_S = 3


class ScanClient:
    """No exchange is retried after `options.deadline_time_s`.

    With `options.shared_spool`, each retry and each resend goes to the next gateway, and every gateway is polled.
    """

    def __init__(self, options: argparse.Namespace, source: ScanSource, scan_index: int, gateway_index: int) -> None:
        self.options, self.source, self.scan_index = options, source, scan_index
        self.interface = get_interface(scan_index)
        self.priority = get_priority(scan_index)
        self.select_gateway(gateway_index)
        self.acknowledgement: Json | None = None
        self.correction: ScanClient | None = None
        self.erased_request_id: str | None = None
        self.encode_scan = functools.cache(source.encode_scan)

    def select_gateway(self, gateway_index: int) -> None:
        """Selects the first of `options.gateway_indices` from `gateway_index` on, cyclically."""
        indices = self.options.gateway_indices
        self.gateway_index: int = next((index for index in indices if index >= gateway_index), indices[0])
        url, self.dicom_port = self.options.gateway[self.gateway_index]
        self.url = urlsplit(url)

    def switch_gateway(self) -> None:
        if self.options.shared_spool:
            self.select_gateway(self.gateway_index + 1)

    def record_arrival(self, time_s: float) -> None:
        arrival = {"scan_index": self.scan_index, "time_s": time_s, "gateway_index": self.gateway_index}
        append_line(self.options.record / "arrivals.jsonl", arrival)

    def limit_timeout_s(self, timeout_s: int) -> int:
        return max(1, min(timeout_s, int(self.options.deadline_time_s - time.time())))

    def send_http(self, path: str, body: bytes | None = None, headers: dict[str, str] | None = None) -> Json:
        authorization = {"Authorization": f"Bearer {self.options.token}"} if self.options.token else {}
        timeout_s = self.limit_timeout_s(SYNCHRONOUS_TIMEOUT_S if "/infer?" in path else EXCHANGE_TIMEOUT_S)
        connection = (
            http.client.HTTPSConnection(self.url.netloc, timeout=timeout_s, context=self.options.tls_context)
            if self.url.scheme == "https"
            else http.client.HTTPConnection(self.url.netloc, timeout=timeout_s)
        )
        try:
            with contextlib.closing(connection):
                connection.request("POST" if body else "GET", path, body, authorization | (headers or {}))
                response = connection.getresponse()
                is_replayed = response.getheader("Idempotent-Replayed") == "true"
                contents = response.read()
        except (OSError, http.client.HTTPException) as error:
            return {"status": None, "error": repr(error)}
        if response.getheader("Content-Type") == "image/png":
            thumbnail = encode_thumbnail(Image.open(io.BytesIO(contents)))
            return {"status": response.status, "body": {"thumbnail": thumbnail}}
        try:
            return {"status": response.status, "body": json.loads(contents), "is_replayed": is_replayed}
        except ValueError:
            return {"status": f"{response.status} without JSON", "error": repr(contents[:200])}

    def send_c_store(self, contents: bytes) -> Json:
        with tempfile.NamedTemporaryFile() as file:
            Path(file.name).write_bytes(contents)
            command: list[object] = ["storescu", "--debug", "--required", "--call", "TWINFER"]
            for flag in ("--timeout", "--acse-timeout", "--dimse-timeout", "--socket-timeout"):
                command += [flag, self.limit_timeout_s(EXCHANGE_TIMEOUT_S)]
            _, output = run_dcmtk(*command, self.url.hostname, self.dicom_port, file.name)
        if match := re.search(r"DIMSE Status *: 0x(\w{4})", output):
            return {"status": match[1].upper()}
        return {"status": None, "error": " ".join(re.findall(r"^[EF]: (.*)", output, re.MULTILINE))}

    def send_tensor(self, scan_index: int, headers: dict[str, str]) -> Json:
        tensor = (self.source.generate_pixels(scan_index) / 255).astype("<f4")
        path = f"/v2/models/{MODEL_NAME}/versions/{self.options.pinned_version}"
        if (metadata := self.send_http(path))["status"] != 200:
            return metadata
        description = {"name": metadata["body"]["inputs"][0]["name"], "datatype": "FP32"}
        description |= {"shape": [1, 1, *tensor.shape], "parameters": {"binary_data_size": tensor.nbytes}}
        header = json.dumps({"inputs": [description]}).encode()
        headers = headers | {"Inference-Header-Content-Length": str(len(header))}
        return self.send_http(f"{path}/infer?priority={self.priority}", header + tensor.tobytes(), headers)

    def send_scan(self, scan_index: int) -> Json:
        headers = {"Idempotency-Key": get_idempotency_key(self.scan_index)}
        if self.interface == "tensor":
            return self.send_tensor(scan_index, headers)
        contents = self.encode_scan(scan_index)
        if self.interface == "c_store":
            return self.send_c_store(contents)
        query = f"?priority={self.priority}"
        if self.interface == "stow":
            return self.send_http("/dicomweb/studies" + query, contents, {"Content-Type": "application/dicom"})
        if self.interface == "backfill":
            query += f"&version={self.options.pinned_version}"
        endpoint = "infer" if self.interface == "synchronous" else "requests"
        return self.send_http(f"{MODEL_PATH}/{endpoint}{query}", contents, headers)

    def fetch_status(self) -> Json:
        response = self.send_http("/v1/status")
        return response | {"body": {"shown_request_count": len(response.get("body", {}).get("recent_requests", []))}}

    def record_exchange(self, operation: str, send_request: Callable[[], Json]) -> Json:
        exchange = {"scan_index": self.scan_index, "operation": operation, "start_time_s": time.time(), "body": {}}
        exchange |= {"gateway_index": self.gateway_index, "priority": self.priority}
        response: Json = exchange | send_request() | {"end_time_s": time.time()}
        append_line(self.options.record / "exchanges.jsonl", response)
        return response

    def repeat_exchange(self, operation: str, send_request: Callable[[], Json]) -> Json:
        """Records each attempt, and returns the last. A poll is also repeated while its request is pending."""
        retry_delay_s = MIN_RETRY_DELAY_S
        while True:
            response = self.record_exchange(operation, send_request)
            must_retry = response["status"] in RETRY_STATUSES
            must_poll = operation == "poll" and response["body"].get("status") == "pending"
            if not (must_retry or must_poll) or time.time() + retry_delay_s > self.options.deadline_time_s:
                return response
            if must_retry:
                self.switch_gateway()
                time.sleep(retry_delay_s * random.uniform(0.5, 1))
                retry_delay_s = min(2 * retry_delay_s, MAX_RETRY_DELAY_S)

    def submit_scan(self) -> Json:
        return self.repeat_exchange("submit", lambda: self.send_scan(self.scan_index))

    def resend_scan(self) -> None:
        self.switch_gateway()
        self.submit_scan()

    def poll_request(self, request_id: str, operation: str = "poll") -> Json:
        def poll_gateway(gateway_index: int) -> Json:
            client = copy.copy(self)
            client.select_gateway(gateway_index)
            path = f"/v1/requests/{request_id}?wait_s={POLL_WAIT_S}"
            return client.repeat_exchange(operation, lambda: client.send_http(path))

        indices = self.options.gateway_indices if self.options.shared_spool else [self.gateway_index]
        with ThreadPoolExecutor(len(indices)) as executor:
            responses = list(executor.map(poll_gateway, indices))
        return responses[0]

    def send_invalid_requests(self, request_id: str | None) -> None:
        if self.interface == "c_store":
            instance_uid = get_instance_uid(self.scan_index) + ".1"
            contents = self.encode_scan(self.scan_index, BodyPartExamined="KNEE", SOPInstanceUID=instance_uid)
            self.record_exchange("filtered", lambda: self.send_c_store(contents))
            return
        contents = self.encode_scan(self.scan_index)[:100]
        self.record_exchange("truncated", lambda: self.send_http(f"{MODEL_PATH}/requests", contents))
        if self.options.token:
            headers = {"Authorization": f"Bearer {self.options.token[:-1]}"}
            self.record_exchange("wrong_token", lambda: self.send_http(f"/v1/requests/{request_id}", None, headers))

    def erase_copy(self) -> None:
        """Submits the scan for another patient, and erases that patient before, during or after the evaluation."""
        patient_id = f"{get_idempotency_key(self.scan_index)}ERASED"

        def submit_copy() -> Json:
            headers = {"Idempotency-Key": patient_id, "Patient-ID": patient_id}
            response = self.send_http(f"{MODEL_PATH}/requests", self.encode_scan(self.scan_index), headers)
            return response | {"body": {"copy_request_id": response.get("body", {}).get("request_id")}}

        def erase_patient() -> Json:
            body = json.dumps({"patient_id": patient_id}).encode()
            return self.send_http("/v1/requests/erase", body, {"Content-Type": "application/json"})

        if request_id := self.repeat_exchange("submit_copy", submit_copy)["body"]["copy_request_id"]:
            time.sleep(random.uniform(0, MAX_CORRECTION_DELAY_S))
            self.switch_gateway()
            if self.repeat_exchange("erase", erase_patient)["status"] == 200:
                self.erased_request_id = request_id
                self.poll_request(request_id, "poll_erased")

    def send_correction(self) -> None:
        time.sleep(random.uniform(0, MAX_CORRECTION_DELAY_S))
        self.correction = ScanClient(self.options, self.source, self.scan_index + CORRECTION_OFFSET, self.gateway_index)
        self.correction.switch_gateway()
        self.correction.record_arrival(time.time())
        self.correction.run_request()

    def archive_image(self) -> None:
        """Omits the patient's name, which a report would adopt: the checker tells a scan's versions apart by it."""
        image = pydicom.dcmread(io.BytesIO(self.encode_scan(self.scan_index)), stop_before_pixels=True)
        del image.PatientName
        self.options.pacs_index.add_instances(image)

    def run_request(self) -> None:
        if self.interface in DICOM_INTERFACES:
            self.archive_image()
        if self.scan_index % DUPLICATE_INTERVAL == 2:
            self.record_exchange("status", self.fetch_status)
        if not is_acknowledgement(response := self.submit_scan()):
            return
        self.acknowledgement, request_id = response, find_request_id(response)
        with ThreadPoolExecutor(1) as executor:
            is_pending = request_id and response["body"].get("status", "pending") == "pending"
            future = executor.submit(copy.copy(self).poll_request, request_id) if request_id and is_pending else None
            self.send_further_requests(request_id)
        if future:
            future.result()

    def send_further_requests(self, request_id: str | None) -> None:
        if self.interface == "backfill" and self.scan_index // len(INTERFACES) % 2 == 1:
            self.priority = "urgent"
            self.resend_scan()
        if self.scan_index % DUPLICATE_INTERVAL == 0:
            self.resend_scan()
            self.send_invalid_requests(request_id)
        if self.interface == "asynchronous" and self.scan_index % ERASURE_INTERVAL == 1:
            self.erase_copy()
        is_original = self.scan_index < CORRECTION_OFFSET
        if is_original and self.interface in DICOM_INTERFACES and get_correction_kind(self.scan_index):
            self.send_correction()

    def repeat_request(self, reported_request_ids: dict[str, str]) -> None:
        """`reported_request_ids` is by the patient's name. A corrected original is polled, and not sent again."""
        client = self.correction or self
        if client.acknowledgement is None or time.time() > self.options.deadline_time_s:
            return
        if request_id := find_request_id(client.acknowledgement) or reported_request_ids.get(client.get_patient_name()):
            for superseded_id in client.poll_request(request_id)["body"].get("supersedes", []):
                self.poll_request(superseded_id)
            if self.interface in DICOM_INTERFACES:
                # Only a PNG file shows the identifiers, and the checker compares it with the Secondary Capture.
                contents = client.encode_scan(client.scan_index, PatientID="", PatientName="")
                path = f"/v1/requests/{request_id}/overlay"
                client.select_gateway(client.gateway_index)  # Skips a lost gateway.
                client.repeat_exchange("overlay", lambda: client.send_http(path, contents))
        if self.erased_request_id:
            self.poll_request(self.erased_request_id, "poll_erased")
        client.switch_gateway()
        if self.interface not in DICOM_INTERFACES and self.scan_index % DUPLICATE_INTERVAL == 0:
            self.repeat_exchange("conflict", lambda: self.send_scan(self.scan_index + len(INTERFACES)))
        client.resend_scan()

    def get_patient_name(self) -> str:
        return get_study_attributes(self.scan_index)["PatientName"]
