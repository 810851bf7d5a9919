"""The base of the gateways' clients, which records each exchange."""

import abc
import random
import threading
import time
from collections.abc import Callable
from typing import Any

from harness.json_lines import Json
from harness.record.deployment.clients import RETRY_STATUSES, send_http, send_selector
from harness.record.deployment.nodes import GATEWAY_COUNT
from harness.record.driver.recorder import Recorder

# Shorter than the long pauses, so that a paused gateway holds copies which their senders have abandoned.
EXCHANGE_TIMEOUT_S = 11


class Story(abc.ABC):
    """One client's sequence of operations. It repeats each operation until it gets a final answer."""

    def __init__(self, recorder: Recorder, number: int) -> None:
        self.recorder, self.deployment, self.number = recorder, recorder.deployment, number
        self.random = random.Random(f"{recorder.options.seed} {number}")
        # The number of retries and polls varies between runs, and must not change the story's actions.
        self.retry_random = random.Random(f"retries {recorder.options.seed} {number}")
        self.gateway_index = self.random.randrange(GATEWAY_COUNT)
        self.known_ids: set[str] = set()
        self.operation_count = 0
        self.lock = threading.Lock()  # Orders a replay and the story's own actions.
        self.stored_instances: dict[str, tuple[float, Json]] = {}

    @abc.abstractmethod
    def run_story(self) -> None: ...

    @abc.abstractmethod
    def find_requests(self, operation: str = "find") -> list[Json]: ...

    def switch_gateway(self) -> None:
        if self.deployment.spool == "postgresql":
            self.gateway_index = self.retry_random.randrange(GATEWAY_COUNT)

    def repeat_exchange(self, operation: str, send_request: Callable[[str], Json], **fields: Any) -> Json:
        """`send_request` takes a gateway's name. Returns the first response that asks for no retry."""
        self.operation_count += 1
        fields |= {"story": self.number, "operation": operation, "operation_number": self.operation_count}
        while True:
            gateway, start_s = f"gateway{self.gateway_index}", time.time()
            response = send_request(gateway)
            body = response["body"]
            for key in ("heat_maps", "heat_map_regions", "logits"):
                body.pop(key, None)
            self.known_ids |= {
                item["request_id"]
                for item in [response, body, body.get("parameters", {}), *body.get("requests", [])]
                if "request_id" in item
            }
            self.recorder.record_event("exchange", gateway=gateway, start_s=start_s, **fields, **response)
            if response["status"] not in RETRY_STATUSES:
                return response
            if self.recorder.has_given_up.is_set():
                raise TimeoutError(f"story {self.number} has no final answer to {operation}")
            self.switch_gateway()
            time.sleep(self.retry_random.uniform(0.2, 1.5))

    def send_action(self, action: str, operation: str | None = None, **selector: Any) -> Json:
        return self.repeat_exchange(
            operation or action,
            lambda gateway: send_selector(
                self.deployment.get_port(gateway), action, EXCHANGE_TIMEOUT_S + 10 * (action == "erase"), **selector
            ),
            selector=selector,
        )

    def poll_request(self, request_id: str, wait_s: float = 5, operation: str = "poll") -> Json:
        def send_request(gateway: str) -> Json:
            return send_http(
                self.deployment.get_port(gateway),
                f"/v1/requests/{request_id}?wait_s={wait_s}",
                timeout_s=wait_s + EXCHANGE_TIMEOUT_S,
            )

        while True:
            body: Json = self.repeat_exchange(operation, send_request, polled_id=request_id, wait_s=wait_s)["body"]
            if body.get("status") != "pending" or wait_s == 0 or self.recorder.has_given_up.is_set():
                return body
            self.switch_gateway()

    def wait_for_race(self) -> None:
        """The next step then finds its request waiting, running, in delivery or delivered."""
        time.sleep(self.random.choice([0, 0.1, 0.3, 0.5, 0.7, 1, 2, 5]) * self.random.uniform(0.5, 1.5))
        self.switch_gateway()

    def read_final_state(self) -> None:
        self.find_requests("final_find")
        for request_id in sorted(self.known_ids):
            self.switch_gateway()
            self.poll_request(request_id, 0, "final_poll")
