"""The PACS has another version of an image than the gateway's last one, or a report that the spool has lost."""

import signal

import pytest
from conftest import get_release_binary, wait_until
from harness import pacs_index
from harness.cluster import Cluster
from harness.programs import Program
from hl7_receiver import Hl7Receiver, get_field, is_retraction
from mock_pacs import create_scan, start_reporting_gateway
from small_models import compile_linear_model
from spool_operations import end_restore, run_spool_command, set_database_url, store_scan
from test_gateway_corrections import create_note
from test_gateway_resends import change_scan
from test_report_rechecks import (
    create_patient_scan,
    find_request,
    list_alerts,
    list_notes,
    submit_scan,
    wait_for_further_rechecks,
)
from test_spool_restore import back_up_spool, restore_spool


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return compile_linear_model(run_twinfer, tmp_path_factory.mktemp("model"), "chest")


@pytest.fixture
def receiver():
    return Hl7Receiver()


@pytest.fixture
def unconnected_gateway(run_twinfer, start_cluster, model, receiver):
    """`receiver` does not listen yet."""
    settings = [f"hl7.address=127.0.0.1:{receiver.port}", "dicom.reports.recheck_interval_s=0.5"]
    with start_reporting_gateway(run_twinfer, start_cluster, model.parent, settings, model=model) as gateway:
        yield gateway


@pytest.fixture
def gateway(unconnected_gateway, receiver):
    with receiver.run_server():
        yield unconnected_gateway


def is_delivered(gateway, scan):
    request = find_request(gateway, scan)
    return all(
        state["status"] == "delivered" for state in [request["report"], *request.get("destinations", {}).values()]
    )


def wait_for_delivery(gateway, scan):
    """At every destination."""
    wait_until(lambda: is_delivered(gateway, scan), 120)


def deliver_scan(gateway, **attributes):
    submit_scan(gateway, scan := create_patient_scan(**attributes))
    wait_for_delivery(gateway, scan)
    return scan


def wait_for_cause_or_delivery(gateway, scan, cause):
    """The cause must defer both the report and the message."""

    def count_deferrals():
        reports = gateway.send_request("/v1/reports").json["reports"]
        return sum(cause in (report["last_error"] or "") for report in reports)

    wait_until(lambda: count_deferrals() == 2 or is_delivered(gateway, scan), 120)


def list_results(receiver, scan, *field):
    return [get_field(message, *field) for message in receiver.find_messages(scan) if not is_retraction(message)]


def acknowledge_alert(gateway):
    """A recheck during a change of the patient may first raise another one than `copy_orphaned`."""
    (alert,) = wait_until(
        lambda: [item for item in list_alerts(gateway) if item["recheck"]["alert"] == "copy_orphaned"], 120
    )
    assert gateway.send_request(f"/v1/reports/{alert['request_id']}/acknowledge", b"").status == 200


@pytest.mark.parametrize(
    ("keyword", "field", "values"),
    [("AccessionNumber", ("OBR", 18), ["ACC1", "ACC2"]), ("PatientName", ("PID", 5), ["Alder^Ann", "Elm^Ann"])],
    ids=["accession_number", "name"],
)
def test_correction_that_precedes_the_pacs_takes_no_former_value(gateway, receiver, keyword, field, values):
    scan = deliver_scan(gateway, **{keyword: values[0]})
    gateway.pacs.index.receives_sent_images = False
    submit_scan(gateway, correction := change_scan(scan, **{keyword: values[1]}))
    wait_for_cause_or_delivery(gateway, correction, "former name")
    gateway.pacs.index.replace_instance(scan, correction)
    wait_for_delivery(gateway, correction)
    assert list_results(receiver, scan, *field) == values


def test_value_that_the_pacs_keeps_after_a_correction_is_taken_later(gateway, receiver):
    scan = deliver_scan(gateway, PatientName="Alder^Ann")
    gateway.pacs.index.receives_sent_images = False
    submit_scan(gateway, correction := change_scan(scan, PatientName="Elm^Ann"))
    wait_for_delivery(gateway, correction)
    assert list_results(receiver, scan, "PID", 5) == ["Alder^Ann"] * 2


def test_repeated_original_does_not_return_the_result_to_its_former_placer_order(gateway, receiver):
    gateway.pacs.allow_retrieval()
    scan = deliver_scan(gateway, PlacerOrderNumberImagingServiceRequest="ORDER1")
    submit_scan(gateway, correction := change_scan(scan, PlacerOrderNumberImagingServiceRequest="ORDER2"))
    wait_for_delivery(gateway, correction)
    gateway.pacs.index.receives_sent_images = False
    submit_scan(gateway, scan)
    wait_for_cause_or_delivery(gateway, scan, "another order number")
    assert list_results(receiver, scan, "OBR", 2) == ["ORDER1", "ORDER2"]
    assert "ORDER2" not in [get_field(message, "OBR", 2) for message in receiver.find_retractions(scan)]


class FormerOrderError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=FormerOrderError, reason="only its predecessor's order defers a correction")
def test_two_repeated_versions_do_not_return_the_result_to_a_former_placer_order(gateway, receiver):
    gateway.pacs.allow_retrieval()
    scan, orders = create_patient_scan(), ["ORDER1", "ORDER2", "ORDER3"]
    versions = [change_scan(scan, PlacerOrderNumberImagingServiceRequest=order) for order in orders]
    for version in versions:
        submit_scan(gateway, version)
        wait_for_delivery(gateway, version)
    gateway.pacs.index.receives_sent_images = False
    for version in versions[:2]:
        submit_scan(gateway, version)
        wait_for_cause_or_delivery(gateway, version, "another order number")
    sent_orders = list_results(receiver, scan, "OBR", 2)
    if sent_orders == [*orders, "ORDER2"]:
        raise FormerOrderError
    assert sent_orders == orders


@pytest.mark.xfail(strict=True, raises=FormerOrderError, reason="an added number changes the order's digest")
def test_repeated_original_does_not_return_the_result_if_the_pacs_adds_an_order_number(gateway, receiver):
    gateway.pacs.allow_retrieval()
    original = deliver_scan(gateway, PlacerOrderNumberImagingServiceRequest="ORDER1")
    submit_scan(gateway, correction := change_scan(original, PlacerOrderNumberImagingServiceRequest="ORDER2"))
    wait_for_delivery(gateway, correction)
    gateway.pacs.index.receives_sent_images = False
    gateway.pacs.index.add_instances(change_scan(correction, FillerOrderNumberImagingServiceRequest="FILLER"))
    submit_scan(gateway, original)
    wait_for_cause_or_delivery(gateway, original, "another order number")
    sent_orders = list_results(receiver, original, "OBR", 2)
    if sent_orders == ["ORDER1", "ORDER2", "ORDER1"]:
        raise FormerOrderError
    assert sent_orders == ["ORDER1", "ORDER2"]


def test_order_number_that_the_pacs_assigns_withholds_no_correction(gateway, receiver):
    gateway.pacs.allow_retrieval()
    scan = deliver_scan(gateway, PlacerOrderNumberImagingServiceRequest="ORDER1")
    gateway.pacs.index.receives_sent_images = False
    gateway.pacs.index.replace_instance(scan, change_scan(scan, PlacerOrderNumberImagingServiceRequest="ASSIGNED"))
    submit_scan(gateway, correction := change_scan(scan, PlacerOrderNumberImagingServiceRequest="ORDER2"))
    wait_for_cause_or_delivery(gateway, correction, "another order number")
    assert list_results(receiver, scan, "OBR", 2) == ["ORDER1", "ORDER2"]


@pytest.mark.parametrize("patient_id", ["", "OTHER"])
def test_late_note_under_another_patient_is_alerted_and_retracts_nothing(gateway, receiver, patient_id):
    scan = deliver_scan(gateway)
    store_scan(gateway, change_scan(create_note(scan, "113037", [scan.SOPInstanceUID]), PatientID=patient_id))
    acknowledge_alert(gateway)
    wait_for_further_rechecks(gateway, scan)
    assert (list_alerts(gateway), receiver.find_retractions(scan), list_notes(gateway, scan)) == ([], [], [])


def test_acknowledged_merge_hides_no_further_change_of_the_patient(gateway):
    scan = deliver_scan(gateway)
    gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientID="MERGED")
    acknowledge_alert(gateway)
    wait_for_further_rechecks(gateway, scan)
    assert list_alerts(gateway) == []
    gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientID="OTHER")
    acknowledge_alert(gateway)


@pytest.mark.parametrize(
    "changes", [{}, {"PatientID": "OTHER"}, {"AccessionNumber": "ACC2"}], ids=["resend", "patient", "order"]
)
def test_acknowledged_merge_hides_no_correction_after_the_expiry(gateway, receiver, changes):
    def has_requests():
        return gateway.send_request("/v1/status").json["recent_requests"]

    scan = deliver_scan(gateway, AccessionNumber="ACC1")
    gateway.pacs.index.move_study(scan.StudyInstanceUID, PatientID="MERGED")
    acknowledge_alert(gateway)
    gateway.cluster.kill_node("gateway0")
    gateway.config_file.write_text(f"result_retention_hours = 0.0001\n{gateway.config_file.read_text()}")
    gateway.cluster.restart_node("gateway0")
    wait_until(lambda: not has_requests(), 120)
    gateway.pacs.index.move_study(scan.StudyInstanceUID, **changes)
    submit_scan(gateway, change_scan(scan, **{"PatientID": "MERGED"} | changes))
    wait_until(lambda: list_alerts(gateway) or not has_requests(), 120)
    assert [alert["recheck"]["alert"] for alert in list_alerts(gateway)] == ["duplicate_exposure"] * len(changes)


def test_report_of_a_lost_request_is_alerted_with_its_wrong_repetition(gateway):
    gateway.pacs.index.obeys_rejection_notes = True
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    scan = deliver_scan(gateway)
    lost_report = gateway.pacs.wait_for_report(scan)
    restore_spool(gateway, backup_directory)
    submit_scan(gateway, scan)
    end_restore(gateway, replay_count=1)
    wait_for_delivery(gateway, scan)
    wait_for_further_rechecks(gateway, scan)
    assert list_alerts(gateway) == []
    gateway.pacs.index.remove_instances(scan)
    wait_until(lambda: lost_report.SOPInstanceUID in str(list_alerts(gateway)), 120)


class UncheckedReportError(Exception):
    """Distinguishes an expected failure from a failure of its set-up."""


@pytest.mark.xfail(strict=True, raises=UncheckedReportError, reason="no request of the spool is wrong")
def test_report_of_a_lost_request_is_alerted_if_only_its_correction_is_sent_again(gateway):
    backup_directory = back_up_spool(gateway)
    gateway.cluster.restart_node("gateway0")
    scan = deliver_scan(gateway)
    restore_spool(gateway, backup_directory)
    submit_scan(gateway, correction := change_scan(scan, PixelData=create_scan().PixelData))
    end_restore(gateway, replay_count=1)
    wait_for_delivery(gateway, correction)
    wait_for_further_rechecks(gateway, correction)
    if not list_alerts(gateway) and not list_notes(gateway, scan):
        raise UncheckedReportError


def test_moved_backup_retracts_a_message_whose_transmission_it_has_lost(
    unconnected_gateway, receiver, replicated_postgres
):
    gateway = unconnected_gateway
    submit_scan(gateway, scan := create_patient_scan(AccessionNumber="ACC1"))
    wait_until(lambda: find_request(gateway, scan)["destinations"]["pacs"]["status"] == "delivered", 120)
    backup_directory = back_up_spool(gateway)
    with receiver.run_server():
        gateway.cluster.restart_node("gateway0")
        wait_for_delivery(gateway, scan)
        restore_spool(gateway, backup_directory)
        gateway.cluster.kill_node("gateway0")
        set_database_url(gateway, replicated_postgres.create_database())
        run_spool_command(gateway, "move")
        gateway.cluster.restart_node("gateway0")
        store_scan(gateway, create_note(scan, "113037", [scan.SOPInstanceUID]))
        end_restore(gateway)
        wait_until(lambda: receiver.find_retractions(scan), 120)


@pytest.fixture
def earlier_gateway(tmp_path):
    """Runs release 0.3.0."""

    def start_release(gateway_set, **_):
        flags = [f"--gateway-set={setting}" for setting in gateway_set]
        return Cluster(release, tmp_path / "cluster").run_nodes("--dealers", 2, "--gateways", 1, *flags)

    release = Program(get_release_binary("0.3.0"))
    settings = ["dicom.reports.recheck_interval_s=0.5"]
    with start_reporting_gateway(release.run_process, start_release, tmp_path, settings) as gateway:
        gateway.pacs.allow_retrieval()
        yield gateway


def upgrade_gateway(gateway, twinfer_binary):
    gateway.cluster.stop_nodes(["gateway0"], signal.SIGTERM)
    gateway.cluster = Cluster(Program(twinfer_binary), gateway.cluster.directory)
    gateway.cluster.restart_node("gateway0")


def test_result_of_an_earlier_release_is_retracted_after_an_ineligible_correction(
    earlier_gateway, twinfer_binary, monkeypatch
):
    gateway = earlier_gateway
    monkeypatch.setattr(pacs_index, "IMAGE_KEYWORDS", [*pacs_index.IMAGE_KEYWORDS, "BodyPartExamined"])
    phantom, knee, unchanged = (deliver_scan(gateway) for _ in range(3))
    upgrade_gateway(gateway, twinfer_binary)
    store_scan(gateway, change_scan(phantom, QualityControlImage="YES"))
    gateway.pacs.index.replace_instance(knee, change_scan(knee, BodyPartExamined="KNEE"))
    wait_until(lambda: list_notes(gateway, phantom) and list_notes(gateway, knee), 120)
    wait_for_further_rechecks(gateway, unchanged)
    assert list_notes(gateway, unchanged) == []


@pytest.mark.parametrize("names", [["Elm^Ann"], ["Alder^Ann", "Elm^Ann"]], ids=["original", "correction"])
def test_lossy_copy_of_an_earlier_release_gets_its_report(earlier_gateway, twinfer_binary, names):
    gateway, scan = earlier_gateway, create_patient_scan(PatientName=names[-1])
    gateway.pacs.index.receives_sent_images = False
    lossy_copy = change_scan(scan, PixelData=create_scan().PixelData, LossyImageCompression="01")
    for name in names:
        submit_scan(gateway, change_scan(lossy_copy, PatientName=name))
    upgrade_gateway(gateway, twinfer_binary)
    gateway.pacs.index.add_instances(scan)
    gateway.pacs.wait_for_report(scan, 120)


def test_undelivered_report_of_an_earlier_release_follows_another_placer_order(earlier_gateway, twinfer_binary):
    gateway, scan = earlier_gateway, create_patient_scan(PlacerOrderNumberImagingServiceRequest="ORDER1")
    gateway.pacs.index.receives_sent_images = False
    submit_scan(gateway, scan)
    first_id = find_request(gateway, scan)["request_id"]
    upgrade_gateway(gateway, twinfer_binary)
    submit_scan(gateway, scan)
    assert find_request(gateway, scan)["request_id"] == first_id
    submit_scan(gateway, change_scan(scan, PlacerOrderNumberImagingServiceRequest="ORDER2"))
    assert find_request(gateway, scan)["request_id"] != first_id
