"""Isolation that a gateway does not have yet."""

import subprocess
import timeit

import pytest
from harness.dicom_files import encode_dataset
from mock_pacs import start_reporting_gateway
from spot_model import FINDING_FLAGS, compile_spot_model, draw_spots
from test_gateway_corrections import HEIGHT, SPOT, WIDTH, create_scan


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, tmp_path_factory):
    model = compile_spot_model(run_twinfer, tmp_path_factory.mktemp("model"), *FINDING_FLAGS)
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, model=model) as running_gateway:
        yield running_gateway


def list_child_processes(gateway):
    command = ["pgrep", "--parent", str(gateway.cluster.get_node("gateway0")["pid"])]
    return set(subprocess.check_output(command).split())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a decoder serves many files, and wipes none")
def test_no_decoder_outlives_its_file(gateway):
    decoders = list_child_processes(gateway)
    gateway.store_scans([create_scan()])
    assert not decoders <= list_child_processes(gateway)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the process with the keys parses association requests")
def test_association_has_its_own_process(gateway):
    decoders = list_child_processes(gateway)
    with gateway.open_association():
        assert list_child_processes(gateway) > decoders


@pytest.mark.xfail(raises=AssertionError, reason="each positive finding adds a tint")
def test_drawing_time_does_not_depend_on_the_findings(gateway):
    def measure_drawing_s(*spots):
        contents = encode_dataset(create_scan(PixelData=draw_spots(WIDTH, HEIGHT, *spots).tobytes()))
        request_id = gateway.send_request("/v1/models/chest/infer", contents).json["request_id"]
        path = f"/v1/requests/{request_id}/overlay"
        return min(timeit.repeat(lambda: gateway.send_request(path, contents), number=1, repeat=15))

    assert measure_drawing_s(SPOT, (0.7, 0.3)) == pytest.approx(measure_drawing_s(), rel=0.02)
