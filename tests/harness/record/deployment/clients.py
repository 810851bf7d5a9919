"""Clients of a gateway's interfaces. A response has `status`, which is None if the gateway gave no answer."""

import http.client
import json
from typing import Any

from harness.json_lines import Json
from harness.record.deployment.scan_files import encode_instance

RETRY_STATUSES = (None, 503, 507, "A700")


def send_http(
    port: int, path: str, body: bytes | str | None = None, headers: dict[str, str] | None = None, timeout_s: float = 15
) -> Json:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_s)
    try:
        connection.request("GET" if body is None else "POST", path, body, headers or {})
        response = connection.getresponse()
        contents = response.read()
    except (OSError, http.client.HTTPException) as error:
        return {"status": None, "error": type(error).__name__, "body": {}}
    finally:
        connection.close()
    try:
        parsed = json.loads(contents)
    except ValueError:
        parsed = {"text": contents.decode(errors="replace")}
    return {
        "status": response.status,
        "body": parsed,
        "is_replayed": response.getheader("Idempotent-Replayed") == "true",
    }


def send_selector(port: int, action: str, timeout_s: float = 15, **selector: Any) -> Json:
    return send_http(
        port, f"/v1/requests/{action}", json.dumps(selector), {"Content-Type": "application/json"}, timeout_s
    )


def send_stow(port: int, image: Json, priority: str = "live", timeout_s: float = 15) -> Json:
    body = b"--part\r\nContent-Type: application/dicom\r\n\r\n" + encode_instance(image) + b"\r\n--part--\r\n"
    headers = {
        "Content-Type": 'multipart/related; type="application/dicom"; boundary=part',
        "Accept": "application/dicom+json",
    }
    response = send_http(port, f"/dicomweb/studies?priority={priority}", body, headers, timeout_s)
    for tag in ("00081199", "00081198", "0008119A"):
        for item in response["body"].get(tag, {}).get("Value", []):
            if "00091001" in item:
                return {"status": "0000", "request_id": item["00091001"]["Value"][0].rsplit("/", 1)[1], "body": {}}
            return {
                "status": f"{(item.get('00081196') or item['00081197'])['Value'][0]:04X}",
                "error": item["00091002"]["Value"][0],
                "body": {},
            }
    return response
