"""Images that release 0.2.0 accepted during an outage, for a model that crops, with overlays off.

Run as a program with that release's binary as its argument, this file writes data/pending_inputs.
"""

import contextlib
import json
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import numpy as np
from conftest import REPOSITORY, reserve_address, wait_until
from harness.cluster import Cluster, get_server_names
from harness.dicom_files import create_image_dataset
from harness.programs import Program
from mock_pacs import ReportingGateway, start_reporting_gateway
from spool_operations import deliver_reports
from spot_model import FINDING_FLAGS, compile_spot_model
from test_gateway_corrections import list_reports, run_command

DATA_DIRECTORY = REPOSITORY / "tests/data/pending_inputs"
SCAN_COUNT = 12


def create_textured_scan(index, **attributes):
    samples = np.random.default_rng(index).integers(20, 230, (32, 32), np.uint8).repeat(8, 0).repeat(8, 1)
    defaults = {"PatientID": f"P{index}", "StudyTime": f"08{index:02}17", "WindowCenter": 128, "WindowWidth": 256}
    return create_image_dataset(samples, 8, **defaults | attributes)


@contextlib.contextmanager
def start_gateway_without_pacs(program, directory, model):
    """Yields a gateway that serves `model`. Its report destination refuses connections."""
    cluster = Cluster(program, directory / "cluster")
    with reserve_address() as address:
        settings = [f"address={address}", "ae_title=PACS", "overlays=false"]
        flags = [f"--gateway-set=dicom.reports.{setting}" for setting in settings]
        with cluster.run_nodes("--gateways", 1, "--dealers", 2, "--round-trip-ms", 0, *flags):
            cluster.publish_model(model)
            yield ReportingGateway(cluster, None)


def restart_with_spool(gateway, *spool_files):
    """Replaces the gateway's data directory by `spool_files` and a fixed key."""
    gateway.cluster.kill_node("gateway0")
    shutil.rmtree(gateway.data_directory)
    gateway.data_directory.mkdir()
    (gateway.data_directory / "spool.key").write_text("5a" * 32)
    for path in spool_files:
        shutil.copy(path, gateway.data_directory)
    gateway.cluster.restart_node("gateway0")
    wait_until(lambda: gateway.send_request("/v2/models/chest/ready").status == 200, 60)


def publish_stored_version(cluster, model):
    """Publishes the stored requests' version, with the CA keys that the first publication to `cluster` has recorded."""
    path = Path(f"{model}.publication")
    publication = json.loads((DATA_DIRECTORY / path.name).read_text())
    (sharing,) = json.loads(path.read_text())["sharings"]
    publication["sharings"][0] |= {key: sharing[key] for key in ("ca_keys", "all_ca_keys")}
    path.write_text(json.dumps(publication))
    assert cluster.publish_model(model) == publication["model_version"]


def read_logits(gateway, patient_id):
    (request,) = run_command(gateway, "find", patient_id=patient_id)
    return gateway.wait_for_result(request["request_id"])["logits_fixed_point"]


def test_stored_inputs_are_evaluated_and_only_their_corrections_are_reported(run_twinfer, start_cluster, tmp_path):
    model = Path(shutil.copy(DATA_DIRECTORY / "chest.twm", tmp_path))
    settings = ["dicom.reports.overlays=false"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model) as gateway:
        publish_stored_version(gateway.cluster, model)
        restart_with_spool(gateway, DATA_DIRECTORY / "spool.sqlite")
        scans = [create_textured_scan(index) for index in range(20, 40)] + [
            create_textured_scan(index, PatientID=f"RIGHT{index}", StudyTime=f"18{index:02}17", WindowWidth=260)
            for index in range(SCAN_COUNT)
        ]
        gateway.store_scans(scans)
        assert gateway.send_request("/v1/reports/release", b"").status == 200
        assert deliver_reports(gateway, deferred_count=SCAN_COUNT) == sorted(scan.PatientID for scan in scans)
        reports = list_reports(gateway)
        assert all("does not have the image" in report["last_error"] for report in reports)
        requests = [run_command(gateway, "find", patient_id=f"P{index}")[0] for index in range(SCAN_COUNT)]
        assert {report["request_id"] for report in reports} == {request["request_id"] for request in requests}

        gateway.store_scans(create_textured_scan(index, PatientID=f"COPY{index}") for index in range(SCAN_COUNT))
        stored_logits = [read_logits(gateway, f"P{index}") for index in range(SCAN_COUNT)]
        assert stored_logits == [read_logits(gateway, f"COPY{index}") for index in range(SCAN_COUNT)]
        assert len({str(logits) for logits in stored_logits}) > 1


def write_data(program, directory):
    model = compile_spot_model(program.run_process, directory, *FINDING_FLAGS, "--crop-fraction", "0.875")
    with start_gateway_without_pacs(program, directory, model) as gateway:
        restart_with_spool(gateway)
        gateway.cluster.stop_nodes(get_server_names(0), signal.SIGTERM)
        gateway.store_scans(
            create_textured_scan(index, AcquisitionDateTime=f"2026010209{index:02}00") for index in range(SCAN_COUNT)
        )
        gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
    DATA_DIRECTORY.mkdir()
    for path in (model, f"{model}.publication", gateway.data_directory / "spool.sqlite"):
        shutil.copy(path, DATA_DIRECTORY)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as work_directory:
        write_data(Program(Path(sys.argv[1])), Path(work_directory))
