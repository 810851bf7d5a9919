"""A client that uploads one scan."""

import json
from typing import Any

from harness.json_lines import Json
from harness.record.deployment.clients import send_http
from harness.record.deployment.models import MODEL_NAMES
from harness.record.deployment.scan_files import encode_png, generate_pixels
from harness.record.driver.story import EXCHANGE_TIMEOUT_S, Story
from harness.record.options import SYNCHRONOUS_TIMEOUT_S


class UploadStory(Story):
    """One scan by HTTP or KServe V2, with its resends, cancellation, erasure and key conflict."""

    def find_requests(self, operation: str = "find") -> list[Json]:
        return list(self.send_action("find", operation, patient_id=f"PATID{self.number}A")["body"].get("requests", []))

    def send_scan(self, gateway: str, scan: Json) -> Json:
        port, query = self.deployment.get_port(gateway), f"?priority={scan['priority']}"
        headers = {"Idempotency-Key": f"IDEMKEY{self.number}", "Patient-ID": f"PATID{self.number}A"}
        timeout_s = EXCHANGE_TIMEOUT_S + (0 if scan["interface"] == "polled" else SYNCHRONOUS_TIMEOUT_S + 2)
        if scan["interface"] == "tensor":
            tensor = (generate_pixels(scan["pixel_seed"]) / 255).astype("<f4")
            description = {
                "name": "image",
                "datatype": "FP32",
                "shape": [1, 1, *tensor.shape],
                "parameters": {"binary_data_size": tensor.nbytes},
            }
            header = json.dumps({"inputs": [description], "outputs": [{"name": "scores"}]}).encode()
            path = (
                f"/v2/models/{scan['model']}"
                + (f"/versions/{scan['version']}" if "version" in scan else "")
                + "/infer"
                + query
            )
            return send_http(
                port,
                path,
                header + tensor.tobytes(),
                headers | {"Inference-Header-Content-Length": str(len(header))},
                timeout_s,
            )
        path = f"/v1/models/{scan['model']}/{'infer' if scan['interface'] == 'synchronous' else 'requests'}{query}"
        return send_http(
            port,
            path + (f"&version={scan['version']}" if "version" in scan else ""),
            encode_png(scan["pixel_seed"]),
            headers,
            timeout_s,
        )

    def submit_scan(self, operation: str = "upload", **changes: Any) -> Json:
        scan = self.scan | changes
        return self.repeat_exchange(operation, lambda gateway: self.send_scan(gateway, scan), scan=scan)

    def wait_for_outcome(self) -> Json:
        requests = self.find_requests()
        return self.poll_request(requests[-1]["request_id"]) if requests else {}

    def run_story(self) -> None:
        self.scan: Json = {
            "interface": self.random.choices(["synchronous", "polled", "tensor"], [2, 3, 2])[0],
            "pixel_seed": self.number * 100,
            "priority": self.random.choices(["urgent", "live", "backfill"], [1, 5, 2])[0],
            "model": self.random.choice(MODEL_NAMES),
        }
        if self.random.random() < 0.2:
            self.scan["version"] = self.random.choice(self.recorder.versions[self.scan["model"]])
        self.submit_scan()
        for _ in range(self.random.choice([0, 0, 1, 2, 3])):
            self.wait_for_race()
            action = self.random.choices(["resend", "cancel", "erase", "conflict", "poll"], [4, 1, 1, 1, 1])[0]
            if action in ("cancel", "erase"):
                self.find_requests()
                self.send_action(action, patient_id=f"PATID{self.number}A")
            elif action == "resend":
                self.submit_scan(priority=self.random.choice([self.scan["priority"], "urgent"]))
            elif self.wait_for_outcome().get("status") == "succeeded" and action == "conflict":
                self.submit_scan("conflict", pixel_seed=self.scan["pixel_seed"] + 5)
        if self.wait_for_outcome().get("status") == "failed" and self.random.random() < 0.7:
            self.submit_scan()
            self.wait_for_outcome()
