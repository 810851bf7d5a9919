"""Priorities on every interface, and resources that no sender can exhaust."""

import contextlib
import http.client
import io
import json
import select

import pytest
from conftest import wait_until
from harness.dicom_files import write_dataset
from mock_pacs import (
    BACKFILL_TITLE,
    HIGH_PRIORITY,
    LIVE_TITLE,
    LOW_PRIORITY,
    MEDIUM_PRIORITY,
    URGENT_TITLE,
    create_scan,
    start_reporting_gateway,
)
from pydicom import Dataset
from small_models import IMAGE_SIZE

SETTINGS = [
    f'dicom.urgent_ae_titles=["{URGENT_TITLE}"]',
    "dicom.max_association_count=16",
    "http.max_connection_count=64",
    "http.thread_count=8",
    "http.max_body_mib=1",
    "http.max_buffered_mib=8",
]


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, tmp_path_factory):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path_factory.mktemp("model"), SETTINGS) as running:
        yield running


@pytest.fixture
def outage(gateway):
    """Accepted requests stay pending."""
    gateway.send_request("/v2/models/chest")
    gateway.cluster.kill_node("pair0-party1")
    yield
    gateway.cluster.restart_node("pair0-party1")
    gateway.wait_for_outcomes()


def encode_scan(**attributes):
    return write_dataset(create_scan(**attributes), io.BytesIO()).getvalue()


def encode_tensor(**parameters):
    data = [index / IMAGE_SIZE**2 for index in range(IMAGE_SIZE**2)]
    tensor = {"name": "image", "datatype": "FP32", "shape": [1, 1, IMAGE_SIZE, IMAGE_SIZE], "data": data}
    return json.dumps({"inputs": [tensor], "parameters": parameters})


def get_last_priority(gateway):
    return gateway.send_request("/v1/status").json["recent_requests"][0]["priority"]


def open_connection(stack, gateway):
    return stack.enter_context(contextlib.closing(http.client.HTTPConnection(gateway.address, timeout=60)))


@pytest.mark.parametrize(
    ("ae_title", "dimse_priority", "attributes", "expected"),
    [
        (LIVE_TITLE, HIGH_PRIORITY, {}, "urgent"),
        (LIVE_TITLE, LOW_PRIORITY, {}, "live"),
        (BACKFILL_TITLE, HIGH_PRIORITY, {"RequestedProcedurePriority": "STAT"}, "backfill"),
        (URGENT_TITLE, MEDIUM_PRIORITY, {}, "urgent"),
        (LIVE_TITLE, MEDIUM_PRIORITY, {"RequestedProcedurePriority": "ROUTINE"}, "live"),
        (
            LIVE_TITLE,
            MEDIUM_PRIORITY,
            {"RequestAttributesSequence": [Dataset.from_json({"00401003": {"vr": "SH", "Value": ["STAT"]}})]},
            "urgent",
        ),
    ],
)
def test_c_store_priority(gateway, ae_title, dimse_priority, attributes, expected):
    gateway.store_scans([create_scan(**attributes)], ae_title, dimse_priority)
    assert get_last_priority(gateway) == expected


@pytest.mark.parametrize("priority", ["urgent", "backfill"])
def test_priority_on_every_http_interface(gateway, priority):
    for path, body in [
        (f"/v1/models/chest/infer?priority={priority}", encode_scan()),
        (f"/dicomweb/studies?priority={priority}", encode_scan()),
        (f"/v2/models/chest/infer?priority={priority}", encode_tensor()),
        ("/v2/models/chest/infer", encode_tensor(priority=priority)),
        ("/v2/models/chest/infer", encode_tensor(priority={"urgent": 1, "backfill": 7}[priority])),
    ]:
        assert gateway.send_request(path, body, {"Content-Type": "application/dicom"}).status == 200
        assert get_last_priority(gateway) == priority, path


@pytest.mark.parametrize(("query", "value"), [("", "high"), ("", -1), ("", True), ("?priority=live", "backfill")])
def test_invalid_v2_priority_is_refused(gateway, query, value):
    response = gateway.send_request(f"/v2/models/chest/infer{query}", encode_tensor(priority=value))
    assert (response.status, "priority" in response.json["error"]) == (400, True)


def test_no_sender_takes_every_association(gateway):
    with contextlib.ExitStack() as stack:
        counts = [
            sum(stack.enter_context(gateway.open_association(ae_title)).is_established for _ in range(16))
            for ae_title in [BACKFILL_TITLE, LIVE_TITLE, "ORTHANC", URGENT_TITLE]
        ]
    assert counts == [7, 6, 1, 1]


def test_waiting_clients_hold_no_thread_and_exclude_no_higher_priority(gateway, outage):
    with contextlib.ExitStack() as stack:
        sockets = []
        for priority in ["backfill", "live"]:
            first_count, refusal = len(sockets), None
            while refusal is None:
                connection = open_connection(stack, gateway)
                connection.request("POST", "/v2/models/chest/infer", encode_tensor(priority=priority))
                wait_until(
                    lambda connection=connection: (
                        gateway.get_metric("pending_request_count") > len(sockets)
                        or select.select([connection.sock], [], [], 0)[0]
                    )
                )
                if gateway.get_metric("pending_request_count") > len(sockets):
                    sockets.append(connection.sock)
                else:
                    refusal = connection.getresponse()
            assert (refusal.status, b"http.max_connection_count" in refusal.read()) == (503, True)
            assert len(sockets) > first_count, priority
        assert len(sockets) > 30
        assert gateway.send_request("/v1/models/chest/requests?priority=urgent", encode_scan()).status == 202
        assert gateway.send_request("/v1/status").status == 200
    # The clients have disconnected, while their requests are still pending.
    wait_until(lambda: gateway.send_request("/v1/models/chest/requests?priority=backfill", encode_scan()).status == 202)


def test_stalled_backfill_uploads_leave_memory_for_live_ones(gateway):
    with contextlib.ExitStack() as stack:
        connections = [open_connection(stack, gateway) for _ in range(10)]
        for connection in connections:
            path = "/v1/models/chest/requests?priority=backfill"
            connection.request("POST", path, bytes(1_000_000), {"Content-Length": 1_000_001})
        sockets = [connection.sock for connection in connections]
        wait_until(lambda: len(select.select(sockets, [], [], 0)[0]) >= 6)
        body = encode_scan(StrainAdditionalInformation="x" * 900_000)
        assert gateway.send_request("/v1/models/chest/requests", body).status == 202
