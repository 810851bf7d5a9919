"""No other message, destination or gateway withholds an HL7 message. bench/gateway/hl7_delay.py measures the times."""

import collections
import signal
import threading
import time

import numpy as np
import pytest
from conftest import edit_file, wait_until
from harness.dicom_files import create_image_dataset
from harness.dicom_peers import reserve_port
from hl7_receiver import Hl7Receiver, list_observations
from mock_pacs import SUCCESS, MockPacs, create_scan, start_reporting_gateway
from test_destinations import describe_peer, format_destinations
from test_gateway_corrections import reject_associations
from test_hl7 import get_states, list_settings, model, wait_for_status

__all__ = ["model"]

VIEWER_OUTAGE_METRIC = 'destination_attempts_total{destination="viewer",outcome="no_association"}'


@pytest.fixture
def receiver():
    with Hl7Receiver().run_server() as receiver:
        yield receiver


def test_unanswered_retry_withholds_no_other_message(run_twinfer, start_cluster, tmp_path, model, receiver):
    unanswered, is_released = create_scan(), threading.Event()

    def create_response(message):
        if list_observations(message)["121112"][0] == unanswered.SOPInstanceUID:
            if len(receiver.find_messages(unanswered)) == 1:
                return b"\x0b\x1c\r"
            is_released.wait(120)
        return receiver.accept_message(message)

    receiver.create_response = create_response
    settings = list_settings(receiver, model[1])
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model[0]) as gateway:
        try:
            gateway.store_scans([unanswered])
            receiver.wait_for_message(unanswered, count=2)
            gateway.store_scans([scan := create_scan()])
            receiver.wait_for_message(scan)
            assert get_states(gateway, unanswered)["hl7"]["refusal_count"] == 1  # The retry has not timed out.
        finally:
            is_released.set()


def test_backlog_occupies_no_connection_for_long(run_twinfer, start_cluster, tmp_path, model):
    """A receiver that serves one connection at a time would otherwise read an aborted message after newer ones."""

    def create_response(message):
        message_counts[receiver.last_connection] += 1
        time.sleep(0.5)
        return receiver.accept_message(message)

    receiver, message_counts = Hl7Receiver(), collections.Counter()
    receiver.create_response = create_response
    settings = [*list_settings(receiver, model[1]), "hl7.max_connection_count=1"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model[0]) as gateway:
        gateway.store_scans(scans := [create_scan(seed) for seed in range(8)])
        gateway.wait_for_outcomes()
        with receiver.run_server():
            for scan in scans:
                wait_for_status(gateway, scan, "hl7", "delivered")
    assert max(message_counts.values()) <= 4


def test_stalled_destination_occupies_no_association_of_the_pacs(run_twinfer, start_cluster, tmp_path, request):
    viewer = MockPacs(4)
    request.addfinalizer(viewer.server.shutdown)
    settings = [
        "dicom.reports.outputs=[]",
        format_destinations(describe_peer("viewer", viewer.server.server_address[1])),
    ]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings) as gateway:
        is_released = threading.Event()
        viewer.select_status = lambda _: is_released.wait(120) and SUCCESS
        try:
            gateway.store_scans([scan := create_scan()])
            wait_until(lambda: viewer.offered_reports, 120)
            wait_until(lambda: not gateway.pacs.server.active_associations, 120)
            assert gateway.get_metric('destination_attempts_total{destination="viewer",outcome="failed"}') == 0
        finally:
            is_released.set()
        viewer.wait_for_report(scan)


def test_gateway_without_the_pacs_adds_no_delay_to_a_message(run_twinfer, start_cluster, tmp_path, model, receiver):
    settings = [*list_settings(receiver, model[1]), "dicom.reports.outputs=[]"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model[0]) as gateway:

        def restart_with_port(former_port, port):
            gateway.cluster.stop_nodes([gateway.name], signal.SIGTERM)
            edit_file(gateway.config_file, f"127.0.0.1:{former_port}", f"127.0.0.1:{port}")
            gateway.cluster.restart_node(gateway.name)

        ports = [gateway.pacs.server.server_address[1], reserve_port()]
        restart_with_port(*ports)
        gateway.store_scans([scan := create_scan()])
        metric_name = 'destination_attempts_total{destination="hl7",outcome="query_failed"}'
        wait_until(lambda: gateway.get_metric(metric_name) >= 4, 120)
        (report,) = gateway.send_request("/v1/reports").json["reports"]
        assert (report["retry_delay_s"], "no association" in report["last_error"]) == (0, True)
        restart_with_port(*reversed(ports))
        wait_for_status(gateway, scan, "hl7", "delivered")


@pytest.mark.parametrize("allows_retrieval", [True, False], ids=["get", "no_get"])
def test_destination_that_is_down_makes_the_gateway_refuse_no_scan(
    run_twinfer, start_cluster, tmp_path, request, allows_retrieval
):
    viewer = MockPacs(64)
    viewer.select_status = lambda _: time.sleep(0.3) or SUCCESS  # A slow store frees the association for queries.
    request.addfinalizer(viewer.server.shutdown)
    peer = describe_peer("viewer", viewer.server.server_address[1], outputs=["report", "overlay"])
    settings = ["spool_limit_mib=1", format_destinations(peer)]
    scans = [create_image_dataset(np.random.default_rng(seed).integers(0, 256, (200, 200)), 8) for seed in range(32)]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings) as gateway:
        if allows_retrieval:
            gateway.pacs.allow_retrieval()
            gateway.pacs.retrieval_status = 0xA701
        with reject_associations(viewer):
            for scan in scans:
                gateway.store_scans([scan])
                wait_for_status(gateway, scan, "pacs", "delivered")
                wait_until(lambda: gateway.get_metric(VIEWER_OUTAGE_METRIC) > 0, 120)
        if allows_retrieval:  # A temporary failure of the first ones leaves no overlay reduced.
            wait_until(lambda: len(gateway.pacs.retrievals) > 4, 120)
            gateway.pacs.retrieval_status = SUCCESS
        overlays = [wait_until(lambda scan=scan: viewer.find_reports(scan)[1:], 120)[0] for scan in scans]
    contrasts = [overlay.pixel_array[:200, :200].std() for overlay in overlays]
    # A reduction averages the noise.
    assert (min(contrasts) > 0.8 * max(contrasts)) == allows_retrieval
