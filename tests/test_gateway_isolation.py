"""A gateway's isolation of files, associations and results from each other."""

import contextlib
import os
import signal
import subprocess

import pytest
from conftest import wait_until
from harness.dicom_files import encode_dataset
from harness.processes import read_status_integer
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


def list_sandboxed_processes(gateway):
    """Returns the children and grandchildren that have a further seccomp filter. Only they parse files."""

    def count_filters(process_id):
        with contextlib.suppress(OSError):
            return read_status_integer(int(process_id), "Seccomp_filters")
        return 0

    children = list_child_processes(gateway)
    grandchildren = subprocess.run(["pgrep", "--parent", b",".join(children)], capture_output=True).stdout.split()
    inherited_count = count_filters(gateway.cluster.get_node("gateway0")["pid"])
    return {process_id for process_id in children.union(grandchildren) if count_filters(process_id) > inherited_count}


def test_no_decoder_outlives_its_file(gateway):
    def list_all_decoders():
        process_ids = list_sandboxed_processes(gateway)
        return len(process_ids) == len(list_child_processes(gateway)) and process_ids

    decoders = wait_until(list_all_decoders)
    gateway.store_scans([create_scan()])
    wait_until(lambda: not decoders <= wait_until(list_all_decoders))


class SharedProcessError(Exception):
    pass


@pytest.mark.xfail(
    strict=True, raises=SharedProcessError, reason="the process with the keys parses association requests"
)
def test_association_has_its_own_process(gateway):
    decoders = list_child_processes(gateway)
    with gateway.open_association():
        if not list_child_processes(gateway) > decoders:
            raise SharedProcessError


def test_overlay_size_and_notes_do_not_depend_on_the_findings(gateway):
    def describe_overlays(*spots):
        gateway.store_scans([scan := create_scan(PixelData=draw_spots(WIDTH, HEIGHT, *spots).tobytes())])
        request_id = gateway.send_request("/v1/models/chest/infer", encode_dataset(scan)).json["request_id"]
        response = gateway.send_request(f"/v1/requests/{request_id}/overlay", encode_dataset(scan))
        assert response.status == 200
        overlays = wait_until(lambda: [item for item in gateway.pacs.find_reports(scan) if "Rows" in item], 120)
        return len(response.body), len(overlays[0].ImageComments.splitlines())

    assert describe_overlays(SPOT, (0.7, 0.3)) == describe_overlays()


def test_suspended_worker_does_not_condemn_a_file(gateway):
    for process_id in list_sandboxed_processes(gateway):
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(process_id), signal.SIGSTOP)
    assert gateway.send_request("/v1/models/chest/infer", encode_dataset(create_scan())).status in (200, 503)
