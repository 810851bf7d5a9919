"""When a gateway opens, replaces and closes its connections to the HL7 receiver."""

import signal
import time

import pynetdicom
import pytest
from conftest import edit_file, wait_until
from harness.dicom_peers import reserve_port
from hl7_receiver import Hl7Receiver, format_acknowledgement, get_control_id
from mock_pacs import create_scan, start_reporting_gateway
from test_hl7 import get_states, list_settings, model, wait_for_status

__all__ = ["model"]


class ConnectionRecordingReceiver(Hl7Receiver):
    def __init__(self):
        super().__init__()
        self.accept_times_s = {}  # By the writer of each open connection.

    async def serve_connection(self, reader, writer):
        self.accept_times_s[writer] = time.monotonic()
        try:
            await super().serve_connection(reader, writer)
        finally:
            del self.accept_times_s[writer]


@pytest.fixture
def receiver():
    with ConnectionRecordingReceiver().run_server() as receiver:
        yield receiver


@pytest.fixture
def gateway(run_twinfer, start_cluster, tmp_path, model, receiver):
    settings = [*list_settings(receiver, model[1]), "dicom.reports.outputs=[]", "hl7.max_connection_count=1"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model[0]) as gateway:
        yield gateway


def test_message_uses_no_connection_from_before_a_slow_query(gateway, receiver):
    """In a serial receiver's queue, that connection could precede an aborted one with the image's former scores."""
    query_end_times_s, accept_times_s = [], []

    def delay_first_query(event):
        if not query_end_times_s:
            time.sleep(2.5)  # Above MllpClient::kMaxConnectionAge.
            query_end_times_s.append(time.monotonic())
        return gateway.pacs.handle_find(event)

    def record_accept_time(message):
        accept_times_s.append(receiver.accept_times_s[receiver.last_connection[1]])
        return receiver.accept_message(message)

    gateway.pacs.server.bind(pynetdicom.evt.EVT_C_FIND, delay_first_query)
    receiver.create_response = record_accept_time
    gateway.store_scans([scan := create_scan()])
    wait_for_status(gateway, scan, "hl7", "delivered")
    assert accept_times_s[0] > query_end_times_s[0]


def test_gateway_without_the_pacs_keeps_no_connection_open(gateway, receiver):
    gateway.cluster.stop_nodes([gateway.name], signal.SIGTERM)
    edit_file(gateway.config_file, f"127.0.0.1:{gateway.pacs.server.server_address[1]}", f"127.0.0.1:{reserve_port()}")
    gateway.cluster.restart_node(gateway.name)
    gateway.store_scans([create_scan()])
    metric_name = 'destination_attempts_total{destination="hl7",outcome="query_failed"}'
    wait_until(lambda: gateway.get_metric(metric_name) >= 2, 120)
    wait_until(lambda: not receiver.accept_times_s, 20)


def test_late_refusal_arrives_from_a_receiver_that_closes_at_the_end_of_its_input(gateway, receiver):
    def is_late_refusal_recorded():
        gateway.store_scans([scan := create_scan()])
        control_id = get_control_id(receiver.wait_for_message(scan))
        wait_for_status(gateway, scan, "hl7", "delivered")
        time.sleep(2)  # Above the idle timeout and the probe's.
        if receiver.last_connection[1] not in receiver.accept_times_s:
            return False  # A receiver whose thread is stalled during the probe counts as serial.
        receiver.write_to_last_connection(format_acknowledgement(control_id, "AE"))
        wait_for_status(gateway, scan, "hl7", "dropped")
        return True

    receiver.create_response = lambda message: format_acknowledgement(get_control_id(message), "CA")
    gateway.store_scans([accepted_scan := create_scan()])  # Its application answers only errors.
    wait_for_status(gateway, accepted_scan, "hl7", "delivered")
    assert any(is_late_refusal_recorded() for _ in range(5))
    assert get_states(gateway, accepted_scan)["hl7"]["status"] == "delivered"
