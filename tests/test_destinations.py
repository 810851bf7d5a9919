"""Several DICOM destinations get what they are configured for and accept."""

import contextlib
import io
import json
import re

import pydicom
import pytest
from conftest import wait_until
from gateway_client import Gateway
from harness.dicom_files import encode_dataset
from harness.dicom_peers import Orthanc, reserve_port, run_server
from mock_pacs import BACKFILL_TITLE, OUT_OF_RESOURCES, SUCCESS, MockPacs, create_scan, start_reporting_gateway
from pydicom import uid
from small_models import compile_linear_model
from test_gateway_corrections import run_command
from test_hl7 import create_item, get_states, read_log, wait_for_status
from test_pacs_overlays import assert_conformance

STORAGE_PROFILE = r"""
[[TransferSyntaxes]]
[Uncompressed]
TransferSyntax1 = LittleEndianExplicit
[[PresentationContexts]]
[Classes]
PresentationContext1 = VerificationSOPClass\Uncompressed
PresentationContext2 = {}\Uncompressed
[[Profiles]]
[Restricted]
PresentationContexts = Classes
"""


def format_destinations(*tables):
    items = (", ".join(f"{key} = {json.dumps(value)}" for key, value in table.items()) for table in tables)
    return "dicom.destinations=[" + ", ".join(f"{{{item}}}" for item in items) + "]"


def describe_peer(name, port, ae_title="PACS", **keys):
    return {"name": name, "address": f"127.0.0.1:{port}", "ae_title": ae_title, **keys}


def run_restricted_archive(directory, port, sop_class):
    directory.mkdir()
    profile = directory.with_suffix(".cfg")
    profile.write_text(STORAGE_PROFILE.format(sop_class))
    command = ["storescp", "--config-file", profile, "Restricted", "--output-directory", directory, port]
    return run_server(command, port, directory.with_suffix(".log"))


def read_results(orthanc):
    files = (orthanc.send_request(f"/instances/{key}/file") for key in json.loads(orthanc.send_request("/instances")))
    instances = [pydicom.dcmread(io.BytesIO(contents)) for contents in files]
    return [instance for instance in instances if instance.get("Manufacturer") == "twinfer"]


def list_series(instances):
    """Returns the description and the sorted instance numbers of each series."""
    series = {}
    for instance in instances:
        series.setdefault((instance.SeriesDescription, instance.SeriesInstanceUID), []).append(instance.InstanceNumber)
    return sorted((description, sorted(numbers)) for (description, _), numbers in series.items())


def wait_for_empty_queue(gateway):
    def is_empty():
        requests = gateway.send_request("/v1/status").json["recent_requests"]
        is_pending = any(request["status"] == "pending" for request in requests)
        return not is_pending and not gateway.send_request("/v1/reports").json["reports"]

    wait_until(is_empty, 180)


def test_real_archives_get_what_they_are_configured_for_and_accept(run_twinfer, start_cluster, tmp_path):
    for name in ("source", "second"):
        (tmp_path / name).mkdir()
    source, second = Orthanc(tmp_path / "source"), Orthanc(tmp_path / "second")
    ports = {"text": reserve_port(), "viewer": reserve_port()}
    settings = [
        'dicom.models=["chest", "other", "shadow"]',
        f"dicom.reports.address=127.0.0.1:{source.dicom_port}",
        "dicom.reports.ae_title=ORTHANC",
        'dicom.reports.models=["chest", "other"]',
        "dicom.reports.overlays=true",
        format_destinations(
            describe_peer("second", second.dicom_port, "ORTHANC", models=["other"], outputs=["report"]),
            *(
                describe_peer(name, port, models=["chest"], outputs=["report", "overlay"])
                for name, port in ports.items()
            ),
        ),
    ]
    order = {
        "StudyInstanceUID": uid.generate_uid(),
        "AccessionNumber": "A1",
        "IssuerOfAccessionNumberSequence": [create_item(LocalNamespaceEntityID="NORTH")],
        "IssuerOfPatientIDQualifiersSequence": [create_item(UniversalEntityID="2.25.7", UniversalEntityIDType="ISO")],
        "RequestAttributesSequence": [create_item(RequestedProcedureID="RP7", RequestedProcedureDescription="Chest")],
    }
    scans = [create_scan(number, SeriesNumber=number, InstanceNumber=1, **order) for number in (1, 2)]
    with contextlib.ExitStack() as stack:
        options = {"gateways": 1, "dealers": 2, "round_trip_ms": 0, "bandwidth_mbit_s": 0, "gateway_set": settings}
        cluster = stack.enter_context(start_cluster(**options))
        gateway = Gateway(cluster)
        for orthanc in (source, second):
            stack.enter_context(orthanc.run_process(cluster.get_node("gateway0")["dicom_port"]))
        stack.enter_context(run_restricted_archive(tmp_path / "text", ports["text"], "Comprehensive3DSRStorage"))
        stack.enter_context(
            run_restricted_archive(tmp_path / "viewer", ports["viewer"], "SecondaryCaptureImageStorage")
        )
        for seed, name in enumerate(["chest", "other", "shadow"]):
            cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, name, seed=seed))
        for scan in scans:
            instance_id = json.loads(source.send_request("/instances", encode_dataset(scan)))["ID"]
            source.send_request("/modalities/twinfer/store", instance_id)
        wait_for_empty_queue(gateway)
        results = {"source": read_results(source), "second": read_results(second)}
        requests = run_command(gateway, "find", study_instance_uid=order["StudyInstanceUID"])
        check = run_twinfer("config", "check", "gateway", gateway.config_file, "--connect", "--json", check=False)
    results |= {name: list(map(pydicom.dcmread, (tmp_path / name).iterdir())) for name in ports}

    numbers = [1001, 2001]
    assert {name: list_series(instances) for name, instances in results.items()} == {
        "source": [(f"Model {kind}: {name}", numbers) for kind in ("overlay", "scores") for name in ("chest", "other")],
        "second": [("Model scores: other", numbers)],
        "text": [("Model scores: chest", numbers)],
        "viewer": [("Model overlay: chest", numbers)],
    }
    assert {instance.SOPClassUID for instance in results["text"]} == {uid.Comprehensive3DSRStorage}
    for instance in (instance for instances in results.values() for instance in instances):
        assert_conformance(instance, tmp_path)
        for keyword in ("IssuerOfAccessionNumberSequence", "IssuerOfPatientIDQualifiersSequence"):
            assert list(instance[keyword]) == order[keyword]
        (request,) = instance.get("ReferencedRequestSequence") or instance.RequestAttributesSequence
        assert request.RequestedProcedureID == "RP7"
    shadow_states = [(item["status"], item["report"]["status"]) for item in requests if item["model"] == "shadow"]
    assert shadow_states == [("succeeded", "not_requested")] * 2

    outcomes = json.loads(check.stdout)
    assert check.returncode == 1 and "dicom.destinations[1], dicom.destinations[2]" in check.stderr
    assert "answers C-ECHO, and accepts EnhancedSRStorage" in outcomes["dicom.reports"]
    assert "accepts Comprehensive3DSRStorage; it gets no overlay" in outcomes["dicom.destinations[1]"]
    assert "accepts SecondaryCaptureImageStorage; it gets no report" in outcomes["dicom.destinations[2]"]


@pytest.fixture(scope="module")
def site(run_twinfer, start_cluster, tmp_path_factory):
    """The PACS gets every report, and `archive` the reports of the backfill sender's images."""
    archive = MockPacs(64)
    settings = [
        'dicom.reports.outputs=["report"]',
        "dicom.reports.recheck_interval_s=1",
        "findings.chest.finding_0.threshold=0",
        format_destinations(
            describe_peer(
                "archive", archive.server.server_address[1], calling_ae_titles=[BACKFILL_TITLE], overlays=False
            )
        ),
    ]
    try:
        with start_reporting_gateway(run_twinfer, start_cluster, tmp_path_factory.mktemp("site"), settings) as gateway:
            yield gateway, archive
    finally:
        archive.server.shutdown()


def test_destination_gets_its_senders_images_and_their_corrections(site):
    gateway, archive = site
    other, routed, resent = (create_scan(seed) for seed in range(3))
    gateway.store_scans([other, resent])
    gateway.store_scans([routed, resent], BACKFILL_TITLE)
    archive.wait_for_report(routed)
    archive.wait_for_report(resent)
    routed.AccessionNumber = "CORRECTED"
    gateway.store_scans([routed])
    wait_for_empty_queue(gateway)
    assert [report.AccessionNumber for report in archive.find_reports(routed)] == ["", "CORRECTED"]
    assert archive.find_reports(other) == []


def test_refusing_destination_delays_no_other_and_is_named(site):
    gateway, archive = site
    archive.select_status = lambda _: OUT_OF_RESOURCES
    try:
        gateway.store_scans([scan := create_scan()], BACKFILL_TITLE)
        for destination, status in {"pacs": "delivered", "archive": "refused"}.items():
            wait_for_status(gateway, scan, destination, status)
        assert [report["destination"] for report in gateway.send_request("/v1/reports").json["reports"]] == ["archive"]
        wait_until(lambda: f"A700 (PACS at 127.0.0.1:{archive.server.server_address[1]})" in read_log(gateway), 60)
        assert gateway.get_metric('destination_attempts_total{destination="archive",outcome="failed"}') >= 1
        assert gateway.send_request("/v1/reports/drop?destination=archive", b"").status == 400
    finally:
        archive.select_status = lambda _: SUCCESS
    gateway.send_request("/v1/reports/retry", b"")
    wait_for_status(gateway, scan, "archive", "delivered")


def test_reports_of_a_removed_destination_stay_until_they_are_dropped(run_twinfer, start_cluster, tmp_path):
    settings = [f"hl7.address=127.0.0.1:{reserve_port()}"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings) as gateway:
        gateway.store_scans([scan := create_scan()])
        wait_for_status(gateway, scan, "pacs", "delivered")
        check = run_twinfer("config", "check", "gateway", gateway.config_file, "--connect", check=False)
        assert check.returncode == 1 and "no connection with the HL7 receiver" in check.stdout
        gateway.cluster.kill_node(gateway.name)
        lines = gateway.config_file.read_text().splitlines()
        index = lines.index("[hl7]")
        gateway.config_file.write_text("\n".join(lines[:index] + lines[index + 2 :]))
        gateway.cluster.restart_node(gateway.name)
        wait_until(lambda: gateway.get_metric('destination_report_count{destination="hl7"}') == 1, 120)
        assert gateway.send_request("/v1/reports/drop?destination=hl7", b"").json == {"report_count": 1}
        assert {name: state["status"] for name, state in get_states(gateway, scan).items()} == {
            "pacs": "delivered",
            "hl7": "dropped",
        }


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ('[hl7]\naddress = "127.0.0.1:1"\nmodels = ["chess"]', "'chess' is not among the models"),
        ('[hl7]\naddress = "127.0.0.1:1"\ncalling_ae_titles = ["CR1"]', "'CR1' is not among the senders"),
        ('[hl7]\naddress = "ris.example:2575"', "hl7.address = ris.example:2575 carries patient data in cleartext"),
        ('[findings.chest.a]\npriority = "urgent"', "expected stat, asap or routine"),
        ('[findings.chest.a]\ncode = "1"', "coding_scheme"),
        ("[findings.chess.a]\nthreshold = 0.5", "expected one of the models"),
    ],
)
def test_misspelt_destination_is_refused(site, run_twinfer, table, message):
    text = site[0].config_file.read_text()
    path = site[0].config_file.with_name("changed.toml")
    path.write_text(f"{text}\n{table}\n")
    result = run_twinfer("config", "check", "gateway", path, "--offline", check=False)
    assert result.returncode == 1 and message in result.stderr


def test_destination_cannot_share_the_queue_of_the_pacs(site, run_twinfer):
    path = site[0].config_file.with_name("renamed.toml")
    path.write_text(re.sub("(name = .)archive", r"\1pacs", site[0].config_file.read_text()))
    assert "distinct names" in run_twinfer("config", "check", "gateway", path, "--offline", check=False).stderr


@pytest.mark.parametrize(
    ("key", "cause"),
    [
        ("finding_9.threshold=0.5", "names no label"),
        ("finding_0.priority=stat", "needs a threshold"),
        ("finding_0.threshold=40", "has the threshold 40"),
    ],
)
def test_finding_that_could_never_apply_refuses_scans(run_twinfer, start_cluster, tmp_path, key, cause):
    with (
        start_reporting_gateway(run_twinfer, start_cluster, tmp_path, [f"findings.chest.{key}"]) as gateway,
        gateway.open_association() as association,
    ):
        assert association.send_c_store(create_scan()).Status == OUT_OF_RESOURCES
        wait_until(lambda: cause in read_log(gateway), 60)
