"""Each result reaches an HL7 receiver as one ORU^R01, under the rules of a report."""

import contextlib
import json
import signal
import ssl
import threading
import time

import pytest
from conftest import wait_until
from gateway_client import Gateway, create_certificate
from harness.dicom_files import encode_dataset
from harness.dicom_peers import Orthanc, parse_content, parse_report
from hl7_receiver import (
    Hl7Receiver,
    format_acknowledgement,
    get_control_id,
    get_field,
    get_priority,
    list_observations,
    validate_message,
)
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan, start_reporting_gateway
from pydicom import Dataset, uid
from small_models import compile_linear_model
from test_gateway_corrections import run_command

LABEL = "finding_0"


def create_item(**attributes):
    item = Dataset()
    item.update(attributes)
    return item


def get_states(gateway, scan):
    """Returns the state of each destination's report, for the newest request of the image's study."""
    return run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)[-1]["destinations"]


def wait_for_status(gateway, scan, destination, status):
    wait_until(lambda: get_states(gateway, scan)[destination]["status"] == status, 120)


def read_log(gateway):
    return (gateway.config_file.parent / "log").read_text()


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    """Returns its path, a threshold for LABEL, and the seeds of a positive and of a negative scan."""
    directory = tmp_path_factory.mktemp("model")
    path = compile_linear_model(run_twinfer, directory, "chest")
    lines = run_twinfer("reference", path, *sorted((directory / "calibration-chest-0").iterdir()), "--json").stdout
    scores = [json.loads(line)["scores"][LABEL] for line in lines.splitlines()]
    return path, (min(scores) + max(scores)) / 2, scores.index(max(scores)), scores.index(min(scores))


def list_settings(receiver, threshold):
    keys = ["priority=stat", f"threshold={threshold}", 'code="36118008"', "coding_scheme=SCT"]
    settings = [f"hl7.address=127.0.0.1:{receiver.port}", "hl7.receiving_application=RIS"]
    return [*settings, *(f"findings.chest.{LABEL}.{key}" for key in keys)]


@pytest.fixture(scope="module", params=["sqlite", "postgres"])
def site(request, run_twinfer, start_cluster, tmp_path_factory, model):
    receiver = Hl7Receiver()
    settings = [*list_settings(receiver, model[1]), "hl7.max_connection_count=4", "dicom.reports.recheck_interval_s=1"]
    if request.param == "postgres":
        settings.append(f"database_url={request.getfixturevalue('replicated_postgres').create_database()}")
    directory = tmp_path_factory.mktemp("site")
    with start_reporting_gateway(run_twinfer, start_cluster, directory, settings, model=model[0]) as gateway:
        yield gateway, receiver


@pytest.fixture
def gateway(site):
    site[0].pacs.select_status = lambda _: SUCCESS
    return site[0]


@pytest.fixture
def stopped_receiver(site):
    receiver = site[1]
    receiver.create_response, receiver.closes_connections = receiver.accept_message, False
    return receiver


@pytest.fixture
def receiver(stopped_receiver):
    with stopped_receiver.run_server():
        yield stopped_receiver


def test_scan_from_orthanc_gives_a_report_there_and_a_valid_message(run_twinfer, start_cluster, tmp_path, model):
    path, threshold, positive_seed, _ = model
    orthanc, receiver = Orthanc(tmp_path), Hl7Receiver()
    settings = [f"dicom.reports.address=127.0.0.1:{orthanc.dicom_port}", "dicom.reports.ae_title=ORTHANC"]
    scan = create_scan(
        positive_seed,
        SpecificCharacterSet="ISO_IR 100",
        PatientName="Müller^Zoë^Q^Dr^Jr",
        IssuerOfPatientID="EAST",
        PatientBirthDate="19600229",
        PatientSex="F",
        AccessionNumber="A4711",
        IssuerOfAccessionNumberSequence=[create_item(LocalNamespaceEntityID="NORTH")],
        RequestAttributesSequence=[create_item(RequestedProcedureID="RP7")],
        PlacerOrderNumberImagingServiceRequest="PL9",
    )
    settings += list_settings(receiver, threshold)
    with (
        start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster,
        orthanc.run_process(cluster.get_node("gateway0")["dicom_port"]),
        receiver.run_server(),
    ):
        cluster.publish_model(path)
        instance_id = json.loads(orthanc.send_request("/instances", encode_dataset(scan)))["ID"]
        orthanc.send_request("/modalities/twinfer/store", instance_id)
        message = receiver.wait_for_message(scan)
        report, items = parse_report(orthanc.wait_for_report(scan))
        result = Gateway(cluster).wait_for_result(items["Request ID"])

    validate_message(message)
    header, patient, order = (str(message.segment(name)).split("|") for name in ("MSH", "PID", "OBR"))
    assert [header[index - 1] for index in (3, 5, 9, 10, 12, 18)] == [
        *("TWINFER", "RIS", "ORU^R01^ORU_R01", items["Request ID"][:20], "2.5.1", "UNICODE UTF-8")
    ]
    assert [patient[index] for index in (3, 5, 7, 8)] == ["TESTID4711^^^EAST", "Müller^Zoë^Q^Jr^Dr", "19600229", "F"]
    assert [order[index] for index in (2, 3, 5, 18, 19, 25)] == ["PL9", "A4711^NORTH", "S", "A4711", "RP7", "P"]
    observations = list_observations(message)
    assert observations["113014"][0] == scan.StudyInstanceUID
    assert observations["36118008"] == (f"{items['scores'][LABEL]:.6f}", "POS")
    assert observations["finding_1"] == (f"{items['scores']['finding_1']:.6f}", "")
    # The vendor has set no threshold, and the hospital's applies to every output.
    assert items["Impression"] == f"Positive findings: {LABEL}"
    assert result["findings"] == {LABEL: True}
    assert report.ReferencedRequestSequence[0].RequestedProcedureID == "RP7"


def test_priority_is_the_highest_one_of_the_study_so_far(gateway, receiver, model):
    _, _, positive_seed, negative_seed = model
    study_uid = uid.generate_uid()
    scans = [create_scan(seed, StudyInstanceUID=study_uid) for seed in (negative_seed, positive_seed, negative_seed)]
    rows = []
    for scan in [*scans, create_scan(negative_seed)]:
        gateway.store_scans([scan])
        message = receiver.wait_for_message(scan)
        rows.append((get_priority(message), list_observations(message)["36118008"][1]))
    assert rows == [(">=R", "NEG"), ("S", "POS"), ("S", "NEG"), (">=R", "NEG")]


def test_image_that_the_pacs_lacks_gets_no_message_and_raises_no_priority(gateway, receiver, model):
    positive = create_scan(model[2])
    negative = create_scan(model[3], StudyInstanceUID=positive.StudyInstanceUID)
    gateway.pacs.index.receives_sent_images = False
    try:
        gateway.store_scans([positive])
    finally:
        gateway.pacs.index.receives_sent_images = True
    wait_until(lambda: "does not have the image" in get_states(gateway, positive)["hl7"]["cause"], 120)
    gateway.store_scans([negative])
    assert get_priority(receiver.wait_for_message(negative)) == ">=R"
    assert receiver.find_messages(positive) == []
    gateway.pacs.index.add_instances(positive)
    gateway.send_request("/v1/reports/retry", b"")
    assert receiver.wait_for_message(positive)["OBR.F5"] == "S"


def test_patient_text_stays_text(gateway, receiver):
    patient_id, accession_number = 'A|B^C~D&E"', '""'
    scan = create_scan(PatientID=patient_id, AccessionNumber=accession_number, PatientName="X\rMSA|AA\x1c\r\x0b^Y")
    gateway.store_scans([scan])
    message = receiver.wait_for_message(scan)
    validate_message(message)
    assert {str(segment[0]) for segment in message} == {"MSH", "PID", "OBR", "TQ1", "OBX"}
    assert [message[key] for key in ("PID.F3", "OBR.F18", "PID.F5.R1.C2")] == [patient_id, accession_number, "Y"]
    assert '|""' not in str(message)


def test_message_has_the_name_that_the_pacs_has_now(gateway, stopped_receiver):
    scan = create_scan(PatientName="Unknown^Trauma")
    gateway.store_scans([scan])
    # An attempt on a connection of an earlier test queries the PACS before it finds that connection closed.
    wait_until(lambda: "refused" in get_states(gateway, scan)["hl7"]["cause"], 120)
    gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientName="Doe^Jane")
    with stopped_receiver.run_server():
        assert stopped_receiver.wait_for_message(scan)["PID.F5"] == "Doe"


WRONG_RESPONSES = {
    "answered with AE and the error code 207": lambda control_id: format_acknowledgement(
        control_id, "AE", "ERR|||207^Testpatient is unknown|E"
    ),
    # HL7 2.3 and 2.4 have the code in ERR-1 or MSA-6.
    "answered with AE and the error code 204": lambda control_id: format_acknowledgement(
        control_id, "AE", "ERR|OBR^1^3^204&Testpatient is unknown&HL70357"
    ),
    "answered with AR and the error code 206": lambda control_id: format_acknowledgement(
        f"{control_id}|Testpatient is locked|||206^Locked^HL70357", "AR"
    ),
    "answered with CR": lambda control_id: format_acknowledgement(control_id, "CR"),
    "another message's control ID": lambda control_id: format_acknowledgement(control_id[:-1]),
    "a valid acknowledgement code": lambda control_id: format_acknowledgement(control_id, "OK"),
    "is no HL7 message": lambda _: b"\x0b\x06\x1c\r",
    "exceeds 65536 bytes": lambda _: bytes(100_000),
    "ended without an acknowledgement": lambda _: b"",
}


@pytest.mark.parametrize("cause", WRONG_RESPONSES)
def test_wrong_response_confirms_nothing(gateway, receiver, cause):
    scan = create_scan()
    receiver.create_response = lambda message: WRONG_RESPONSES[cause](get_control_id(message))
    receiver.closes_connections = cause.startswith("ended")
    gateway.store_scans([scan])
    wait_until(lambda: cause in get_states(gateway, scan)["hl7"]["cause"], 120)
    wait_until(
        lambda: f"{cause}" in read_log(gateway) and f"receiver at 127.0.0.1:{receiver.port}" in read_log(gateway)
    )
    wait_for_status(gateway, scan, "pacs", "delivered")
    receiver.create_response = lambda message: format_acknowledgement(get_control_id(message), "CA")
    gateway.send_request("/v1/reports/retry", b"")
    wait_for_status(gateway, scan, "hl7", "delivered")
    messages = receiver.find_messages(scan)
    assert len(messages) >= 2 and len(set(map(str, messages))) == 1
    assert "Testpatient" not in read_log(gateway)


@pytest.mark.parametrize("habit", ["closes", "acknowledges_twice"])
def test_backlog_reaches_a_receiver_with_an_unusual_habit(gateway, stopped_receiver, habit):
    scans = [create_scan(seed) for seed in range(6)]
    gateway.store_scans(scans)
    for scan in scans:
        wait_for_status(gateway, scan, "pacs", "delivered")
    stopped_receiver.closes_connections = habit == "closes"
    codes = ["AA"] if habit == "closes" else ["CA", "AA"]
    stopped_receiver.create_response = lambda message: b"".join(
        format_acknowledgement(get_control_id(message), code) for code in codes
    )
    with stopped_receiver.run_server():
        for scan in scans:
            wait_for_status(gateway, scan, "hl7", "delivered")
    assert not [cause for scan in scans if "control ID" in (cause := get_states(gateway, scan)["hl7"]["cause"])]


@pytest.mark.parametrize("occasion", ["at once", "while idle", "with the next message"])
def test_refusal_after_the_commit_is_listed_and_a_resend_gets_another_message(gateway, receiver, occasion):
    scan, refusals, is_delivered = create_scan(), [], threading.Event()

    def commit_and_refuse(message):
        refusals.append(format_acknowledgement(get_control_id(message), "AE", "ERR|||204^Testpatient is unknown|E"))
        commit = format_acknowledgement(get_control_id(message), "CA")
        if occasion == "while idle":
            receiver.write_to_last_connection(commit)
            is_delivered.wait(120)
            time.sleep(1)  # Above the time after which the gateway ends an idle connection.
            return refusals[0]
        return commit + (refusals[0] if occasion == "at once" else b"")

    # An earlier test may have stopped the receiver before an acknowledgement, and that message would be refused too.
    wait_until(lambda: not gateway.send_request("/v1/reports").json["reports"], 120)
    refusal_count = gateway.get_metric("hl7_late_refusals_total")
    receiver.create_response = commit_and_refuse
    gateway.store_scans([scan])
    if occasion != "at once":
        wait_for_status(gateway, scan, "hl7", "delivered")
        is_delivered.set()
    if occasion == "with the next message":
        receiver.create_response = lambda message: refusals[0] + receiver.accept_message(message)
        gateway.store_scans([create_scan()])
    wait_for_status(gateway, scan, "hl7", "dropped")
    assert "AE and the error code 204" in get_states(gateway, scan)["hl7"]["cause"]
    assert gateway.get_metric("hl7_late_refusals_total") == refusal_count + 1
    assert "Testpatient" not in read_log(gateway)
    receiver.create_response = receiver.accept_message
    gateway.store_scans([scan])
    assert len({get_control_id(receiver.wait_for_message(scan, count)) for count in (1, 2)}) == 2


def test_refusing_pacs_delays_no_message(gateway, receiver):
    scan = create_scan()
    gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES
    gateway.store_scans([scan])
    wait_for_status(gateway, scan, "hl7", "delivered")
    assert gateway.pacs.find_reports(scan) == []
    gateway.pacs.select_status = lambda _: SUCCESS
    gateway.send_request("/v1/reports/retry", b"")
    gateway.pacs.wait_for_report(scan)


def test_each_result_has_one_control_id_after_kills_of_both_sides(gateway, stopped_receiver):
    receiver, is_released = stopped_receiver, threading.Event()
    scans = [create_scan(seed) for seed in range(8)]
    receiver.create_response = lambda _: is_released.wait() and b""
    with receiver.run_server(), contextlib.ExitStack() as stack:
        stack.callback(is_released.set)
        gateway.store_scans(scans)
        wait_until(lambda: any(map(receiver.find_messages, scans)), 120)
        for scan in scans:  # A receiver that never answers delays no report.
            gateway.pacs.wait_for_report(scan, 120)
        gateway.cluster.kill_node(gateway.name)
        message_count = len(receiver.messages)
        gateway.cluster.restart_node(gateway.name)
        wait_until(lambda: len(receiver.messages) > message_count, 120)
    receiver.create_response = receiver.accept_message
    with receiver.run_server():
        for scan in scans:
            wait_for_status(gateway, scan, "hl7", "delivered")
    for scan in scans:
        request_id = parse_content(gateway.pacs.find_reports(scan)[0])["Request ID"]
        assert set(map(get_control_id, receiver.find_messages(scan))) == {request_id[:20]}


def test_queued_message_is_corrected_cancelled_and_erased_with_its_request(gateway, stopped_receiver):
    scans = {name: create_scan(seed, PatientID=name) for seed, name in enumerate(["WRONG", "CANCELLED", "ERASED"])}
    gateway.store_scans(scans.values())
    for scan in scans.values():
        wait_for_status(gateway, scan, "pacs", "delivered")
    former_id = run_command(gateway, "find", patient_id="WRONG")[0]["request_id"]
    run_command(gateway, "cancel", patient_id="CANCELLED")
    run_command(gateway, "erase", patient_id="ERASED")
    scans["WRONG"].PatientID = "RIGHT"
    gateway.store_scans([scans["WRONG"]])
    with stopped_receiver.run_server():
        stopped_receiver.wait_for_message(scans["WRONG"])
        wait_until(lambda: not gateway.send_request("/v1/reports").json["reports"], 120)
    (message,) = [message for scan in scans.values() for message in stopped_receiver.find_messages(scan)]
    assert (message["PID.F3"], list_observations(message)["supersedes"][0]) == ("RIGHT", former_id)
    states = get_states(gateway, scans["CANCELLED"])
    assert (states["pacs"]["status"], states["hl7"]["status"]) == ("delivered", "cancelled")


def test_correction_after_the_message_raises_an_alert_until_it_is_acknowledged(gateway, receiver):
    scan = create_scan(PatientID="FORMER")
    gateway.store_scans([scan])
    for destination in ("hl7", "pacs"):
        wait_for_status(gateway, scan, destination, "delivered")
    (request,) = run_command(gateway, "find", study_instance_uid=scan.StudyInstanceUID)
    path = f"/v1/reports/{request['request_id']}/acknowledge"
    assert gateway.send_request(path, b"").status == 404

    def list_alerts():
        reports = gateway.send_request("/v1/reports/misfiled").json["reports"]
        return [report["recheck"] for report in reports if report["request_id"] == request["request_id"]]

    gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientID="OTHER")
    (alert,) = wait_until(list_alerts, 120)
    assert alert["alert"] == "copy_orphaned" and "sent to hl7" in alert["alert_detail"]
    assert gateway.send_request(path, b"").status == 200
    assert list_alerts() == []


@pytest.mark.parametrize("command", ["recover", "move"])
def test_rebuilt_spool_sends_only_what_was_undelivered(request, run_twinfer, start_cluster, tmp_path, model, command):
    receiver, scan = Hl7Receiver(), create_scan(model[2])
    settings = list_settings(receiver, model[1])
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model[0]) as gateway:
        gateway.store_scans([scan])
        wait_for_status(gateway, scan, "pacs", "delivered")
        instance_count = len(gateway.pacs.offered_reports)
        gateway.cluster.stop_nodes([gateway.name], signal.SIGTERM)
        if command == "move":
            url = request.getfixturevalue("replicated_postgres").create_database()
            (tmp_path / "shared.key").write_bytes((gateway.data_directory / "spool.key").read_bytes())
            (tmp_path / "shared.key").chmod(0o600)
            keys = f'database_url = "{url}"\nspool_key_file = "{tmp_path}/shared.key"\n'
            gateway.config_file.write_text(keys + gateway.config_file.read_text())
        run_twinfer("spool", command, "--config", gateway.config_file)
        gateway.cluster.restart_node(gateway.name)
        gateway.send_request("/v1/reports/release", b"")
        with receiver.run_server():
            assert receiver.wait_for_message(scan)["OBR.F5"] == "S"
            wait_for_status(gateway, scan, "hl7", "delivered")
        assert get_states(gateway, scan)["pacs"]["status"] == "delivered"
        assert len(gateway.pacs.offered_reports) == instance_count


def test_connection_check_fails_if_a_receiver_with_tls_1_3_refuses_the_certificate(
    run_twinfer, start_cluster, tmp_path
):
    authority = create_certificate(tmp_path, "authority")
    key, certificate = create_certificate(tmp_path, "receiver", "127.0.0.1", authority)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=authority[1])
    context.load_cert_chain(certificate, key)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    receiver = Hl7Receiver(context)
    settings = [f"hl7.address=127.0.0.1:{receiver.port}", f"hl7.ca_certificate={authority[1]}"]
    with receiver.run_server(), start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings) as gateway:
        command = ["config", "check", "gateway", gateway.config_file, "--connect"]
        assert run_twinfer(*command, check=False).returncode == 0
        context.verify_mode = ssl.CERT_REQUIRED
        assert "the connection test fails for hl7" in run_twinfer(*command, check=False).stderr


def test_tls_verifies_the_receiver_and_a_failure_gets_a_message(run_twinfer, start_cluster, tmp_path, model):
    authority = create_certificate(tmp_path, "authority")
    client_key, client_certificate = create_certificate(tmp_path, "gateway", issuer=authority)

    def create_context(name, address):
        key, certificate = create_certificate(tmp_path, name, address, authority)
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=authority[1])
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(certificate, key)
        return context

    receiver, scan = Hl7Receiver(create_context("impostor", "127.0.0.2")), create_scan()
    keys = [f"address=127.0.0.1:{receiver.port}", f"ca_certificate={authority[1]}"]
    keys += [f"certificate={client_certificate}", f"private_key={client_key}"]
    settings = [*(f"hl7.{key}" for key in keys), "live_timeout_s=2"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model[0]) as gateway:
        wait_until(lambda: gateway.send_request("/v2/models/chest").status == 200, 120)
        gateway.cluster.kill_node("pair0-party1")
        with receiver.run_server():
            gateway.store_scans([scan])
            wait_until(lambda: "certificate is refused" in get_states(gateway, scan)["hl7"]["cause"], 120)
        assert receiver.messages == []
        receiver.tls_context = create_context("receiver", "127.0.0.1")
        with receiver.run_server():
            message = receiver.wait_for_message(scan)
    validate_message(message)
    assert list_observations(message)["121106"][0].startswith("The image was not scored")
    assert (get_priority(message), message["OBR.F25"]) == (">=R", "P")
    assert LABEL not in list_observations(message)


@pytest.mark.parametrize(
    ("attributes", "expected"),
    [
        ({"AcquisitionDateTime": "20260102030405.5-0500"}, "20260102030405-0500"),
        ({"AcquisitionDateTime": "20260102030405+0900", "TimezoneOffsetFromUTC": "-0500"}, "20260102030405+0900"),
        ({"AcquisitionDateTime": "20260102030405", "TimezoneOffsetFromUTC": "-0500"}, "20260102030405-0500"),
    ],
)
def test_observation_time_has_the_offset_of_the_acquisition(gateway, receiver, attributes, expected):
    scan = create_scan(**attributes)
    gateway.store_scans([scan])
    assert receiver.wait_for_message(scan)["OBR.F7"] == expected


@pytest.mark.parametrize(
    ("name", "uid_type", "expected_patient", "expected_order"),
    [
        ("", "ISO", "4711^^^&2.25.1&ISO", "A1^^2.25.2^ISO"),
        ("E&W", "X500", "4711^^^E\\T\\W&2.25.1&x500", "A1^E\\T\\W^2.25.2^x500"),
    ],
)
def test_issuers_have_their_universal_ids(gateway, receiver, name, uid_type, expected_patient, expected_order):
    scan = create_scan(
        PatientID="4711",
        IssuerOfPatientID=name,
        IssuerOfPatientIDQualifiersSequence=[create_item(UniversalEntityID="2.25.1", UniversalEntityIDType=uid_type)],
        AccessionNumber="A1",
        IssuerOfAccessionNumberSequence=[
            create_item(LocalNamespaceEntityID=name, UniversalEntityID="2.25.2", UniversalEntityIDType=uid_type)
        ],
    )
    gateway.store_scans([scan])
    validate_message(message := receiver.wait_for_message(scan))
    assert (get_field(message, "PID", 3), get_field(message, "OBR", 3)) == (expected_patient, expected_order)


def test_header_has_designators_and_gives_a_local_time_no_offset(
    run_twinfer, start_cluster, tmp_path, model, monkeypatch
):
    monkeypatch.setenv("TZ", "EST5")
    receiver, scan = Hl7Receiver(), create_scan(AcquisitionDateTime="20250715100000")
    facility = "NORTH^2.25.4711.4711.4711.4711^ISO"
    settings = [*list_settings(receiver, model[1]), f'hl7.sending_facility="{facility}"']
    with (
        receiver.run_server(),
        start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model[0]) as gateway,
    ):
        gateway.store_scans([scan])
        validate_message(message := receiver.wait_for_message(scan))
    assert get_field(message, "MSH", 4) == facility
    assert (message["OBR.F7"], message["OBR.F22"]) == ("20250715100000", message["MSH.F7"] + "-0500")


@pytest.mark.parametrize(("numbers", "expected"), [(["A2", "", "A1"], "2"), (["A2", ""], "1"), (["A2"], None)])
def test_order_numbers_belong_to_the_accession_number(gateway, receiver, numbers, expected):
    items = [
        create_item(
            AccessionNumber=number,
            RequestedProcedureID=f"RP{index}",
            PlacerOrderNumberImagingServiceRequest=f"PL{index}",
        )
        for index, number in enumerate(numbers)
    ]
    gateway.store_scans([scan := create_scan(AccessionNumber="A1", RequestAttributesSequence=items)])
    fields = [get_field(receiver.wait_for_message(scan), "OBR", position) for position in (2, 3, 19)]
    assert fields == ([f"PL{expected}", "A1", f"RP{expected}"] if expected else ["", "A1", ""])
