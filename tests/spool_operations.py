"""What the tests of a spool's faults and commands share. `gateway` is a ReportingGateway."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess

from conftest import REPOSITORY, wait_until
from harness.cluster import Cluster
from harness.dicom_files import encode_dataset
from harness.programs import DEFAULT_BINARY, Program
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan
from pydicom import Dataset, uid

SKIPPED = 0xB006


def read_guide_block(text):
    """Returns the one shell block of docs/guides/spool.md that contains `text`."""
    blocks = re.findall(r"(?s)```sh\n(.*?)```", (REPOSITORY / "docs/guides/spool.md").read_text())
    (block,) = (block for block in blocks if text in block)
    return block


def run_shell(script, **variables):
    environment = os.environ | {name: str(value) for name, value in variables.items()}
    return subprocess.run(["bash", "-c", script], env=environment, stdout=subprocess.DEVNULL, check=False)


def preload_library(gateway, name):
    return Program(gateway.cluster.program.binary, wrapper=["env", f"LD_PRELOAD={DEFAULT_BINARY.parent}/lib{name}.so"])


def restart_with_library(gateway, name):
    gateway.cluster.kill_node("gateway0")
    Cluster(preload_library(gateway, name), gateway.cluster.directory).restart_node("gateway0")


@contextlib.contextmanager
def inject_fault(gateway, name, value):
    path = gateway.data_directory.parent / name
    path.write_text(str(value))
    try:
        yield
    finally:
        path.unlink()


def run_spool_command(gateway, name, check=True):
    return gateway.cluster.run_twinfer("spool", name, "--config", gateway.config_file, check=check)


def run_until_sync(gateway, name, sync_number):
    """Runs `twinfer spool NAME`. Returns whether it has reached that sync, at which it is killed."""
    with inject_fault(gateway, "fatal_sync_number", sync_number):
        program = preload_library(gateway, "spool_fault_shim")
        result = program.run_process("spool", name, "--config", gateway.config_file, check=False)
    return result.returncode == -signal.SIGKILL


def iterate_interruptions(gateway, name):
    """Each step leaves the present files as `twinfer spool NAME` does if it is killed at its next sync."""
    snapshot = gateway.data_directory.rename(gateway.data_directory.with_name(f"before-{name}"))
    for sync_number in itertools.count(1):
        shutil.copytree(snapshot, gateway.data_directory)
        is_killed = run_until_sync(gateway, name, sync_number)
        yield
        if not is_killed:
            return
        shutil.rmtree(gateway.data_directory)
        gateway.tombstone_file.unlink(missing_ok=True)  # The steps are independent.


def kill_at_each_sync(gateway, name):
    """Repeats the command after each interruption. Returns the exit code and the first line, which must not vary."""
    results = [run_spool_command(gateway, name, check=False) for _ in iterate_interruptions(gateway, name)]
    outcomes = {(result.returncode, result.stdout.partition("\n")[0]) for result in results}
    assert len(results) > len(outcomes) == 1, outcomes
    return outcomes.pop()


def iterate_distinct_interruptions(gateway, name):
    """Omits each step of iterate_interruptions() that leaves the same names and sizes as an earlier one."""
    listings = set()
    for _ in iterate_interruptions(gateway, name):
        paths = (path for path in gateway.data_directory.glob("spool.sqlite*") if "damaged" not in path.name)
        listing = (*sorted((path.name, path.stat().st_size) for path in paths), len(os.listdir(gateway.data_directory)))
        if listing not in listings:
            listings.add(listing)
            yield


def read_start_error(gateway):
    result = gateway.cluster.run_twinfer("gateway", "--config", gateway.config_file, check=False, timeout_s=30)
    assert result.returncode == 1
    return result.stderr


def set_database_url(gateway, database_url):
    """Returns the previous text of the gateway's file."""
    text = gateway.config_file.read_text()
    (gateway.config_file.parent / "shared.key").write_text("5a" * 32)
    gateway.config_file.write_text(f"database_url = {json.dumps(database_url)}\nspool_key_file = 'shared.key'\n{text}")
    return text


def create_rejection_note(scan):
    title = Dataset()
    title.CodeValue, title.CodingSchemeDesignator = "113037", "DCM"
    return create_scan(
        SOPClassUID=uid.KeyObjectSelectionDocumentStorage,
        Modality="KO",
        ConceptNameCodeSequence=[title],
        PatientID=scan.PatientID,
        StudyInstanceUID=scan.StudyInstanceUID,
    )


def store_scan(gateway, scan):
    return gateway.send_request("/dicomweb/studies", encode_dataset(scan), {"Content-Type": "application/dicom"}).status


def send_scan(gateway, scan):
    """Returns the status of its C-STORE."""
    with gateway.open_association() as association:
        return association.send_c_store(scan).Status


def is_ready(gateway):
    return gateway.send_request("/v2/health/ready").status == 200


def list_hold_causes(gateway):
    return sorted(report["cause"] for report in gateway.send_request("/v1/reports/held").json["reports"])


def end_restore(gateway, replay_count=0):
    """The reports from before the restore stay held."""
    response = gateway.send_request("/v1/reports/release?cause=possible_replay", method="POST")
    assert response.json == {"report_count": replay_count}


def refuse_all_reports(gateway):
    gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES


DEFERRAL_CAUSES = "does not have the image|study under|View Position"


def wait_for_deferrals(gateway, count, cause_pattern=DEFERRAL_CAUSES):
    """Returns the request ids, once the only queued reports are `count` whose images the PACS has not confirmed."""

    def list_deferred_reports():
        reports = gateway.send_request("/v1/reports").json["reports"]
        are_deferred = all(re.search(cause_pattern, report["last_error"] or "") for report in reports)
        return len(reports) == count and are_deferred and [reports]

    return [report["request_id"] for report in wait_until(list_deferred_reports, 120)[0]]


def deliver_reports(gateway, deferred_count=0, cause_pattern=DEFERRAL_CAUSES):
    """Returns the Patient IDs in the PACS, once every request has ended and every report is sent, held or deferred."""
    gateway.pacs.select_status = lambda _: SUCCESS
    for request in gateway.send_request("/v1/status").json["recent_requests"]:
        if "an earlier result of this request remains valid" in request.get("error", ""):
            assert gateway.send_request(f"/v1/requests/{request['request_id']}").status in (200, 410)
        else:
            gateway.wait_for_result(request["request_id"])
    gateway.wait_for_outcomes()
    gateway.send_request("/v1/reports/retry", method="POST")
    wait_for_deferrals(gateway, deferred_count, cause_pattern)
    return sorted({report.PatientID for report in gateway.pacs.stored_reports})
