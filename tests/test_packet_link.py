"""The packet-level link under the kernel's TCP. packet_link/link_model_test.cc has its exact times.

Load only delays packets, so the tests compare counts, lower bounds, and the least of many round trips.
"""

import contextlib
import math
import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import parse_logits, wait_until
from harness.cluster import Cluster
from harness.packet_link import WITHOUT_CAPABILITIES, LinkOptions, enter_private_network, link_pairs, start_packet_link
from harness.programs import Program
from small_models import compile_linear_model, write_scans

PACKET_BYTES, SEGMENT_BYTES = 1500, 1448
TCP_INFO_OFFSETS = {"snd_mss": 16, "total_retrans": 100, "segs_out": 136, "min_rtt": 148}


@pytest.fixture
def forwarder(twinfer_binary):
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(enter_private_network())
        except PermissionError as error:
            pytest.skip(str(error))
        yield twinfer_binary.parent / "packet_link"


def read_tcp_info(connection):
    contents = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
    return {name: struct.unpack_from("I", contents, offset)[0] for name, offset in TCP_INFO_OFFSETS.items()}


def transfer_segments(forwarder, options, segment_count):
    """Returns the forward direction's counters, the sender's TCP_INFO and the transfer's duration."""
    data = random.Random(0).randbytes(segment_count * SEGMENT_BYTES)
    with contextlib.ExitStack() as sockets:
        with start_packet_link(forwarder, options) as link, ThreadPoolExecutor() as executor:
            listener = sockets.enter_context(socket.create_server(("127.0.0.1", 0)))
            sender = sockets.enter_context(socket.create_connection((link.host, listener.getsockname()[1]), 120))
            receiver = sockets.enter_context(listener.accept()[0])
            receiver.settimeout(120)
            for connection in (sender, receiver):
                assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 6) == b"cubic\0"
            start_time_s = time.monotonic()
            sending = executor.submit(sender.sendall, data)
            is_intact = sockets.enter_context(receiver.makefile("rb")).read(len(data)) == data
            duration_s = time.monotonic() - start_time_s
            sending.result()
            assert is_intact
        return link.counters[0], read_tcp_info(sender), duration_s


def test_each_packet_of_1500_bytes_is_lost_with_the_given_probability(forwarder):
    options = LinkOptions(round_trip_ms=1, queue_ms=1000, loss_percent=1)
    counters, info, _ = transfer_segments(forwarder, options, 20_000)
    assert info["snd_mss"] == SEGMENT_BYTES
    assert counters["offered_count"] == pytest.approx(info["segs_out"], abs=5)
    assert counters["overflow_count"] == 0
    expected_count = counters["offered_count"] / 100
    assert counters["lost_count"] == pytest.approx(expected_count, abs=4 * math.sqrt(expected_count))
    # The sender repeats what the link counted, and not the other packets of an offloaded frame.
    assert counters["lost_count"] - 5 <= info["total_retrans"] <= 2 * counters["lost_count"]


def test_the_shortest_round_trip_is_the_given_one(forwarder):
    options = LinkOptions(round_trip_ms=200, queue_ms=1000, loss_percent=0)
    counters, info, _ = transfer_segments(forwarder, options, 5000)
    assert 200_000 <= info["min_rtt"] < 250_000
    assert counters["lost_count"] == counters["overflow_count"] == 0


def test_the_rate_bounds_a_transfer_and_a_short_queue_overflows(forwarder):
    options = LinkOptions(round_trip_ms=2, bandwidth_mbit_s=12, queue_ms=4, loss_percent=0)
    counters, info, duration_s = transfer_segments(forwarder, options, 1000)
    assert duration_s >= 1000 * 8 * PACKET_BYTES / 12e6
    assert info["total_retrans"] >= counters["overflow_count"] > 0
    assert counters["lost_count"] == 0


def test_a_reset_crosses_the_link(forwarder):
    with start_packet_link(forwarder, LinkOptions(loss_percent=0)) as link, pytest.raises(ConnectionRefusedError):
        socket.create_connection((link.host, 7000), 60)


def test_a_link_is_refused_outside_a_private_network(twinfer_binary):
    with pytest.raises(RuntimeError, match="requires enter_private_network"), contextlib.ExitStack() as stack:
        stack.enter_context(start_packet_link(twinfer_binary.parent / "packet_link", LinkOptions()))


@pytest.mark.parametrize("dealer_count", [0, 2])
def test_pairs_serve_exact_results_across_lossy_links(forwarder, twinfer_binary, run_twinfer, tmp_path, dealer_count):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 20)
    cluster = Cluster(Program(twinfer_binary, wrapper=WITHOUT_CAPABILITIES), tmp_path / "cluster")
    with (
        cluster.run_nodes("--pairs", 2, "--dealers", dealer_count),
        link_pairs(cluster, forwarder, LinkOptions(round_trip_ms=4, loss_percent=1)) as links,
    ):
        cluster.publish_model(model)
        output = run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear", "--json").stdout
        sent_bytes = [cluster.read_metrics(f"pair{pair}-party0")["peer_sent_bytes_total"] for pair in (0, 1)]
    assert parse_logits(output) == parse_logits(run_twinfer("reference", model, scans, "--json").stdout)
    for link, byte_count in zip(links, sent_bytes, strict=True):
        assert link.counters[0]["offered_count"] >= byte_count / SEGMENT_BYTES > 0


def test_a_lossy_link_gets_parity_and_results_stay_exact(forwarder, twinfer_binary, run_twinfer, tmp_path):
    model, scans = compile_linear_model(run_twinfer, tmp_path, "linear"), write_scans(tmp_path / "scans", 20)
    expected_logits = parse_logits(run_twinfer("reference", model, scans, "--json").stdout)
    cluster = Cluster(Program(twinfer_binary, wrapper=WITHOUT_CAPABILITIES), tmp_path / "cluster")

    def infer_and_read_parity_bytes():
        output = run_twinfer("infer", scans, "--cluster", cluster.file, "--model", "linear", "--json").stdout
        assert parse_logits(output) == expected_logits
        return min(cluster.read_metrics(f"pair0-party{party}")["link_parity_bytes_total"] for party in (0, 1))

    with cluster.run_nodes(), link_pairs(cluster, forwarder, LinkOptions(round_trip_ms=10, loss_percent=1)):
        cluster.publish_model(model)
        wait_until(lambda: infer_and_read_parity_bytes() > 0, 300)
        assert infer_and_read_parity_bytes() < infer_and_read_parity_bytes()
