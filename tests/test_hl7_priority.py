"""An HL7 message can only raise a priority, follows its study's earlier ones, and is retracted if it is wrong."""

import json
import threading
import time

import pytest
from conftest import edit_file, wait_until
from gateway_client import Gateway
from harness.dicom_files import encode_dataset
from harness.dicom_peers import Orthanc
from hl7_receiver import (
    Hl7Receiver,
    format_acknowledgement,
    get_control_id,
    get_field,
    get_priority,
    is_retraction,
    list_observations,
    validate_message,
)
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, create_scan, start_reporting_gateway
from pydicom import Dataset, uid
from small_models import compile_linear_model
from spool_operations import SKIPPED, end_restore, refuse_all_reports, send_scan
from test_gateway_corrections import create_note, run_command, send_note
from test_gateway_resends import change_scan
from test_hl7 import LABEL, list_settings, model, wait_for_status
from test_orthanc_corrections import Site as OrthancSite
from test_spool_disk import stop_gateway
from test_spool_restore import back_up_spool, restore_spool

__all__ = ["model"]


class Site:
    """A gateway with its PACS and its receiver. All images have one study, unless they name another."""

    def __init__(self, gateway, receiver, model):
        self.gateway, self.receiver, self.index = gateway, receiver, gateway.pacs.index
        self.seeds = {"positive": model[2], "negative": model[3]}
        self.study_uid = uid.generate_uid()

    def create_image(self, finding, **attributes):
        return create_scan(self.seeds[finding], **{"StudyInstanceUID": self.study_uid} | attributes)

    def find_request(self, scan):
        requests = run_command(self.gateway, "find", study_instance_uid=scan.StudyInstanceUID)
        return [request for request in requests if request["sop_instance_uid"] == scan.SOPInstanceUID][-1]

    def read_message(self, scan):
        """Returns that of the image's last request, once it is delivered."""
        wait_until(lambda: self.find_request(scan)["destinations"]["hl7"]["status"] == "delivered", 120)
        control_id = self.find_request(scan)["request_id"][:20]
        message = [item for item in self.receiver.find_messages(scan) if get_control_id(item) == control_id][-1]
        validate_message(message)
        return message

    def send_image(self, scan):
        """Returns the priority of its message."""
        self.gateway.store_scans([scan])
        return get_priority(self.read_message(scan))

    def send_retake(self, **attributes):
        return self.send_image(self.create_image("negative", **attributes))

    def send_first_image(self, **attributes):
        scan = self.create_image("positive", **attributes)
        assert self.send_image(scan) == "S"
        return scan

    def restart_gateway(self, pattern, replacement):
        stop_gateway(self.gateway)
        edit_file(self.gateway.config_file, pattern, replacement)
        self.gateway.cluster.restart_node("gateway0")

    def queue_image(self, scan):
        """Its message waits until the PACS has the image."""
        self.index.receives_sent_images = False
        self.gateway.store_scans([scan])
        self.index.receives_sent_images = True

    def release_image(self, scan):
        self.index.add_instances(scan)
        self.gateway.send_request("/v1/reports/retry", method="POST")
        return self.read_message(scan)


def run_site(run_twinfer, start_cluster, directory, model):
    receiver = Hl7Receiver()
    settings = [*list_settings(receiver, model[1]), "hl7.max_connection_count=4", "dicom.reports.recheck_interval_s=1"]
    with (
        receiver.run_server(),
        start_reporting_gateway(run_twinfer, start_cluster, directory, settings, model=model[0]) as gateway,
    ):
        yield gateway, receiver


@pytest.fixture(scope="module")
def shared_peers(run_twinfer, start_cluster, tmp_path_factory, model):
    yield from run_site(run_twinfer, start_cluster, tmp_path_factory.mktemp("site"), model)


@pytest.fixture
def site(shared_peers, model):
    """Its spool is never restored."""
    site = Site(*shared_peers, model)
    yield site
    site.index.select_query_status = site.gateway.pacs.select_status = lambda _: SUCCESS
    site.receiver.create_response = site.receiver.accept_message


@pytest.fixture
def private_site(run_twinfer, start_cluster, tmp_path, model):
    for peers in run_site(run_twinfer, start_cluster, tmp_path, model):
        yield Site(*peers, model)


def test_stat_is_repeated_only_for_its_patient_and_order(site):
    site.send_first_image(AccessionNumber="A1")
    assert site.send_retake(AccessionNumber="A1") == "S"
    site.index.move_study(site.study_uid, AccessionNumber="A2")
    assert site.send_retake(AccessionNumber="A2") == ">=R"
    site.index.move_study(site.study_uid, PatientID="MERGED", AccessionNumber="A1")
    assert site.send_retake(PatientID="MERGED", AccessionNumber="A1") == ">=R"


@pytest.mark.parametrize("change", [{"ViewPosition": "AP"}, {"SeriesInstanceUID": "2.25.3"}], ids=str)
def test_stat_is_repeated_after_a_harmless_change_in_the_pacs(site, change):
    positive = site.send_first_image()
    site.index.replace_instance(positive, change_scan(positive, **change))
    query_count = len(site.index.queries)

    def count_image_queries():  # A recheck has at most 4, so a complete one has followed the change.
        return sum(query.get("SOPInstanceUID") == positive.SOPInstanceUID for query in site.index.queries[query_count:])

    wait_until(lambda: count_image_queries() > 8, 120)
    assert site.send_retake() == "S"


@pytest.mark.parametrize(
    "change", [{"PatientID": "MERGED"}, {"PatientName": "Known", "IssuerOfPatientID": "EAST"}], ids=str
)
def test_result_under_the_former_patient_of_the_study_counts_again_after_its_resend(site, change):
    positive = site.send_first_image()
    site.index.move_study(site.study_uid, **change)
    assert site.send_retake(**change) == ">=R"
    assert site.send_image(change_scan(positive, **change)) == "S"
    assert site.send_retake(**change) == "S"


def test_stat_result_that_is_released_without_the_query_states_and_keeps_its_priority(site):
    site.queue_image(positive := site.create_image("positive"))
    path = f"/v1/reports/{site.find_request(positive)['request_id']}/release?skip_query=true"
    wait_until(lambda: site.gateway.send_request(path, method="POST").status == 200, 120)
    assert get_priority(site.read_message(positive)) == "S"
    wait_until(lambda: site.find_request(positive).get("recheck", {}).get("is_orphaned"), 120)
    assert site.send_retake() == "S"


def test_stat_is_repeated_after_a_recheck_that_preceded_its_image(private_site):
    site = private_site
    site.queue_image(positive := site.create_image("positive"))
    wait_until(lambda: site.find_request(positive).get("recheck", {}).get("is_orphaned"), 120)
    site.gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES  # So no recheck follows the delivery.
    site.restart_gateway(r"recheck_interval_s = .*", "recheck_interval_s = 86400")
    assert get_priority(site.release_image(positive)) == "S"
    assert site.send_retake() == "S"


def test_message_repeats_the_stat_of_another_model(run_twinfer, start_cluster, tmp_path, model):
    receiver = Hl7Receiver()
    settings = [*list_settings(receiver, model[1]), 'dicom.models=["chest", "other"]']
    with (
        receiver.run_server(),
        start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model[0]) as gateway,
    ):
        gateway.cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "other"))
        site = Site(gateway, receiver, model)
        for finding in ("positive", "negative"):
            gateway.store_scans([scan := site.create_image(finding)])
            receiver.wait_for_message(scan, count=2)
    assert {(item["OBR.F4"], get_priority(item)) for item in receiver.find_messages(scan)} == {
        ("chest", "S"),
        ("other", "S"),
    }


def test_correction_states_no_lower_priority(site):
    positive = site.send_first_image()
    assert site.send_image(change_scan(positive, PixelData=site.create_image("negative").PixelData)) == ">=R"
    assert site.send_retake() == ">=R"


def test_erased_result_lets_no_message_state_a_lower_priority(site):
    run_command(site.gateway, "erase", request_id=site.find_request(site.send_first_image())["request_id"])
    assert site.send_retake() == ">=R"


def test_lost_result_lets_no_message_state_a_lower_priority(private_site):
    site = private_site
    assert site.send_retake() == ">=R"
    backup_directory = back_up_spool(site.gateway)
    site.gateway.cluster.restart_node("gateway0")
    positive = site.send_first_image()
    restore_spool(site.gateway, backup_directory)
    end_restore(site.gateway)
    assert [site.send_retake(), site.send_image(positive), site.send_retake()] == [">=R", "S", "S"]


def test_cancellation_of_another_destinations_report_keeps_the_sent_priority(site):
    refuse_all_reports(site.gateway)
    site.gateway.store_scans([positive := site.create_image("positive")])
    wait_for_status(site.gateway, positive, "hl7", "delivered")
    run_command(site.gateway, "cancel", study_instance_uid=site.study_uid)
    site.gateway.pacs.select_status = lambda _: SUCCESS
    assert site.send_retake() == "S"


def test_failed_query_for_another_image_withholds_no_message(site):
    site.send_image(negative := site.create_image("negative"))
    failing_uid = negative.SOPInstanceUID
    site.index.select_query_status = lambda query: 0xC000 if query.get("SOPInstanceUID") == failing_uid else SUCCESS
    site.send_first_image()


def test_message_has_the_higher_priority_of_its_acceptance_and_its_sender(private_site, run_twinfer):
    site = private_site
    site.send_first_image()
    site.queue_image(accepted_as_stat := site.create_image("positive", StudyInstanceUID="2.25.1"))
    edit_file(site.gateway.config_file, "36118008", "4711")
    site.restart_gateway("priority = .stat.", "priority = 'asap'")
    message = site.release_image(accepted_as_stat)
    assert (get_priority(message), list_observations(message)["36118008"][1]) == ("S", "POS")
    assert site.send_retake() == "S"
    assert site.send_image(site.create_image("positive", StudyInstanceUID="2.25.2")) == ">=A"
    assert site.send_retake(StudyInstanceUID="2.25.2") == ">=A"
    check = run_twinfer("config", "check", "gateway", site.gateway.config_file)
    assert f"findings.chest.{LABEL}" in check.stdout

    site.queue_image(accepted_as_asap := site.create_image("positive", StudyInstanceUID="2.25.3"))
    site.restart_gateway("priority = .asap.", "priority = 'stat'")
    assert get_priority(site.release_image(accepted_as_asap)) == "S"


def test_correction_does_not_overtake_a_message_that_the_receiver_still_processes(site):
    is_released, events = threading.Event(), []

    def process_message(message):
        if list_observations(message)["113014"][0] == site.study_uid:
            if (flag := list_observations(message)["36118008"][1]) == "NEG":
                is_released.wait(120)
            events.append(flag)
        return site.receiver.accept_message(message)

    site.receiver.create_response = process_message
    try:
        site.gateway.store_scans([negative := site.create_image("negative")])
        site.receiver.wait_for_message(negative)
        site.gateway.store_scans(
            [correction := change_scan(negative, PixelData=site.create_image("positive").PixelData)]
        )
        wait_for_status(site.gateway, correction, "pacs", "delivered")
        site.send_first_image(StudyInstanceUID=uid.generate_uid())  # It is queued after the correction.
    finally:
        is_released.set()
    assert get_priority(site.read_message(correction)) == "S"
    assert wait_until(lambda: len(events) >= 2 and events, 120) == ["NEG", "POS"]


def check_retraction(site, original, prefix="W"):
    """Returns the retraction of the message `original`."""
    request_id = list_observations(original)["request"][0]
    retraction = wait_until(
        lambda: [item for item in site.receiver.messages[:] if get_control_id(item) == prefix + request_id[:19]], 120
    )[0]
    validate_message(retraction)
    for segment_name, position in [("PID", 3), ("OBR", 2), ("OBR", 3), ("OBR", 4), ("OBR", 18), ("OBR", 19)]:
        assert get_field(retraction, segment_name, position) == get_field(original, segment_name, position)
    for code in ("113014", "121112", "request"):
        assert list_observations(retraction)[code] == list_observations(original)[code]

    def list_numbers(message):
        return {(str(item[3]), str(item[5]), str(item[11])) for item in message.segments("OBX") if str(item[2]) == "NM"}

    assert list_numbers(retraction) == {(code, "", "W") for code, _, _ in list_numbers(original)}
    return retraction


def wait_for_queued_retractions(site):
    for _ in range(2):  # The second retraction is in a later round than any that was queued before the first.
        moved = site.send_first_image(StudyInstanceUID=uid.generate_uid())
        site.send_image(change_scan(moved, StudyInstanceUID=uid.generate_uid()))
        wait_until(lambda moved=moved: site.receiver.find_retractions(moved), 120)


def acknowledge_alert(site, scan, expected_detail):
    def get_recheck():
        return site.find_request(scan).get("recheck", {})

    wait_until(lambda: expected_detail in get_recheck().get("alert_detail", ""), 120)
    path = f"/v1/reports/{site.find_request(scan)['request_id']}/acknowledge"
    assert site.gateway.send_request(path, method="POST").status == 200
    wait_for_queued_retractions(site)
    assert get_recheck()["alert"] is None


@pytest.mark.parametrize("changes_study", [False, True])
def test_result_is_retracted_after_an_ineligible_correction_into_another_order(site, changes_study):
    original = site.read_message(positive := site.send_first_image(AccessionNumber="A1"))
    order = {"AccessionNumber": "A2", "StudyInstanceUID": uid.generate_uid() if changes_study else site.study_uid}
    site.index.move_study(site.study_uid, **order)
    assert send_scan(site.gateway, change_scan(positive, BodyPartExamined="KNEE", **order)) == SKIPPED
    check_retraction(site, original)


def test_result_is_retracted_after_an_ineligible_correction_into_another_placer_order(site):
    original = site.read_message(positive := site.send_first_image(PlacerOrderNumberImagingServiceRequest="PL1"))
    site.index.move_study(site.study_uid, StudyInstanceUID=(study_uid := uid.generate_uid()))
    changes = {"StudyInstanceUID": study_uid, "PlacerOrderNumberImagingServiceRequest": "PL2"}
    assert send_scan(site.gateway, change_scan(positive, BodyPartExamined="KNEE", **changes)) == SKIPPED
    check_retraction(site, original)


@pytest.mark.parametrize("accession_number", ["", "A1"])
def test_result_is_retracted_after_an_ineligible_correction_into_another_study_of_its_order(site, accession_number):
    order = {"AccessionNumber": accession_number, "PlacerOrderNumberImagingServiceRequest": "PL1"}
    original = site.read_message(positive := site.send_first_image(**order))
    site.index.move_study(site.study_uid, StudyInstanceUID=(study_uid := uid.generate_uid()))
    assert (
        send_scan(site.gateway, change_scan(positive, BodyPartExamined="KNEE", StudyInstanceUID=study_uid)) == SKIPPED
    )
    check_retraction(site, original)


@pytest.mark.parametrize(
    ("allows_retrieval", "order"),
    [
        (True, {"AccessionNumber": "A1"}),
        (False, {"AccessionNumber": "A1"}),
        (True, {"PlacerOrderNumberImagingServiceRequest": "PL1"}),
    ],
)
def test_correction_into_another_study_that_only_the_filter_excludes_retracts_nothing(
    private_site, allows_retrieval, order
):
    site, metric_name = private_site, 'dicom_rechecks_total{outcome="misfiled"}'
    if allows_retrieval:
        site.gateway.pacs.allow_retrieval()
    positive = site.send_first_image(**order, ViewPosition="PA")
    wait_for_status(site.gateway, positive, "pacs", "delivered")
    site.restart_gateway(r"\[dicom\]", "[dicom]\nviews = ['PA']")
    correction = change_scan(positive, StudyInstanceUID=uid.generate_uid(), ViewPosition="AP")
    with site.index.lock:
        site.index.move_study(site.study_uid, StudyInstanceUID=correction.StudyInstanceUID)
        site.index.add_instances(correction)
    assert send_scan(site.gateway, correction) == SKIPPED
    recheck_count = site.gateway.get_metric(metric_name)
    wait_until(lambda: site.gateway.get_metric(metric_name) >= recheck_count + 3, 120)
    wait_for_queued_retractions(site)
    assert not site.receiver.find_retractions(positive)


def get_alert_detail(site, request_id):
    return run_command(site.gateway, "find", request_id=request_id)[0].get("recheck", {}).get("alert_detail", "")


@pytest.mark.parametrize("allows_retrieval", [False, True])
def test_result_is_retracted_or_alerted_if_its_correction_of_the_placer_order_has_no_message(
    private_site, allows_retrieval
):
    site = private_site
    if allows_retrieval:
        site.gateway.pacs.allow_retrieval()
    original = site.read_message(positive := site.send_first_image(PlacerOrderNumberImagingServiceRequest="PL1"))
    request_id = site.find_request(positive)["request_id"]
    site.index.select_query_status = lambda _: 0xC000  # No message can start before the cancellation.
    site.queue_image(correction := change_scan(positive, PlacerOrderNumberImagingServiceRequest="PL2"))
    run_command(site.gateway, "cancel", request_id=site.find_request(positive)["request_id"])
    site.index.replace_instance(positive, correction)
    site.index.select_query_status = lambda _: SUCCESS
    if allows_retrieval:
        check_retraction(site, original)
    else:
        wait_until(lambda: "another order" in get_alert_detail(site, request_id), 120)


def test_order_of_an_earlier_attempt_raises_an_alert(site):
    lose_first_acknowledgement(site)
    acknowledge_alert(site, site.send_first_image(AccessionNumber="EARLIER"), "another order")


def test_retraction_follows_no_message_of_a_copy_with_another_uid(site):
    positive = site.send_first_image(AcquisitionDate="20260102", AcquisitionTime="030500")
    wait_for_status(site.gateway, positive, "pacs", "delivered")
    site.send_image(copy := change_scan(positive, SOPInstanceUID=uid.generate_uid()))
    original = site.read_message(copy)
    site.index.remove_instances(positive)
    wait_until(lambda: site.find_request(positive).get("recheck", {}).get("rejected_instance_uids"), 120)
    wait_for_queued_retractions(site)
    assert not site.receiver.find_retractions(positive)
    site.index.remove_instances(copy)
    check_retraction(site, original)


def test_copy_with_another_placer_order_replaces_no_result(site):
    attributes = {"AcquisitionDate": "20260102", "AcquisitionTime": "030600"}
    positive = site.send_first_image(PlacerOrderNumberImagingServiceRequest="PL1", **attributes)
    original = site.read_message(positive)
    site.send_image(
        change_scan(positive, SOPInstanceUID=uid.generate_uid(), PlacerOrderNumberImagingServiceRequest="PL2")
    )
    site.index.remove_instances(positive)
    check_retraction(site, original)


class LateRetractionError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=LateRetractionError, reason="the former placer order needs that retraction")
def test_retraction_follows_no_copy_of_its_accession_number(site):
    attributes = {"AcquisitionDate": "20260102", "AcquisitionTime": "030700", "AccessionNumber": "A7"}
    positive = site.send_first_image(PlacerOrderNumberImagingServiceRequest="PL1", **attributes)
    wait_for_status(site.gateway, positive, "pacs", "delivered")
    copy = change_scan(positive, SOPInstanceUID=uid.generate_uid(), PlacerOrderNumberImagingServiceRequest="PL2")
    site.send_image(copy)
    site.index.remove_instances(positive)
    wait_until(lambda: site.find_request(positive).get("recheck", {}).get("rejected_instance_uids"), 120)
    wait_for_queued_retractions(site)
    if site.receiver.find_retractions(positive) and len(site.receiver.find_messages(copy)) == 1:
        raise LateRetractionError


def test_message_that_has_left_after_the_backup_is_retracted_with_its_order_numbers(private_site):
    site = private_site
    site.queue_image(positive := site.create_image("positive", PlacerOrderNumberImagingServiceRequest="PL1"))
    site.gateway.wait_for_outcomes()
    backup_directory = back_up_spool(site.gateway)
    site.gateway.cluster.restart_node("gateway0")
    original = site.release_image(positive)
    restore_spool(site.gateway, backup_directory)
    site.gateway.store_scans([change_scan(positive, PlacerOrderNumberImagingServiceRequest="PL2")])
    end_restore(site.gateway, replay_count=1)
    check_retraction(site, original)


def test_replayed_correction_of_a_lost_request_raises_an_alert(private_site):
    site = private_site
    backup_directory = back_up_spool(site.gateway)
    site.gateway.cluster.restart_node("gateway0")
    positive = site.send_first_image(AccessionNumber="A1")
    restore_spool(site.gateway, backup_directory)
    site.gateway.store_scans([positive])
    request_id = site.find_request(positive)["request_id"]
    site.index.move_study(site.study_uid, AccessionNumber="A2")
    site.gateway.store_scans([change_scan(positive, AccessionNumber="A2")])
    end_restore(site.gateway, replay_count=1)
    wait_until(lambda: "the restore has lost" in get_alert_detail(site, request_id), 120)


def test_order_that_only_the_pacs_changes_raises_an_alert(site):
    positive = site.send_first_image(AccessionNumber="A1")
    site.index.move_study(site.study_uid, AccessionNumber="A2")
    acknowledge_alert(site, positive, "another order")
    site.index.move_study(site.study_uid, AccessionNumber="A3")
    acknowledge_alert(site, positive, "another order")
    site.index.move_study(site.study_uid, PatientID="MERGED")
    acknowledge_alert(site, positive, "under its patient")
    assert not site.receiver.find_retractions(positive)


def test_result_is_retracted_although_its_correction_into_another_order_has_no_message(site):
    original = site.read_message(positive := site.send_first_image(AccessionNumber="A1"))
    site.queue_image(change_scan(positive, AccessionNumber="A2", PatientID="NOT-IN-THE-PACS"))
    run_command(site.gateway, "cancel", request_id=site.find_request(positive)["request_id"])
    site.index.move_study(site.study_uid, AccessionNumber="A2")
    check_retraction(site, original)


def test_move_to_another_study_of_one_placer_order_retracts_nothing(site):
    positive = site.send_first_image(PlacerOrderNumberImagingServiceRequest="PL1")
    wait_for_status(site.gateway, positive, "pacs", "delivered")
    site.index.move_study(site.study_uid, StudyInstanceUID=(study_uid := uid.generate_uid()))
    site.send_image(change_scan(positive, StudyInstanceUID=study_uid))
    wait_for_queued_retractions(site)
    assert not site.receiver.find_retractions(positive)


def test_result_is_retracted_after_a_late_refusal_of_its_correction(private_site):
    site = private_site
    original = site.read_message(positive := site.send_first_image())
    wait_for_status(site.gateway, positive, "pacs", "delivered")
    site.gateway.store_scans([correction := change_scan(positive, PixelData=site.create_image("negative").PixelData)])
    control_id = get_control_id(site.read_message(correction))
    site.gateway.pacs.allow_retrieval()  # Only now can a recheck find the other pixels.
    site.index.add_instances(correction)
    wait_until(lambda: site.index.stored_notes, 120)
    wait_for_queued_retractions(site)
    assert not site.receiver.find_retractions(positive)
    site.receiver.create_response = lambda message: (
        format_acknowledgement(control_id, "AE") + site.receiver.accept_message(message)
    )
    site.send_retake()
    check_retraction(site, original)


def test_ineligible_correction_that_the_pacs_cannot_show_raises_an_alert(site):
    positive = site.send_first_image()
    assert send_scan(site.gateway, change_scan(positive, BodyPartExamined="KNEE")) == SKIPPED
    acknowledge_alert(site, positive, "the model excludes a correction")


def test_study_answer_from_another_image_changes_no_order(site):
    site.send_retake(AccessionNumber="A1")
    site.queue_image(positive := site.create_image("positive", AccessionNumber="A2"))
    with site.index.lock:  # The last image gives the STUDY answer.
        site.index.add_instances(positive, site.create_image("negative", AccessionNumber="A1"))
    assert get_field(site.read_message(positive), "OBR", 18) == "A2"
    wait_for_queued_retractions(site)
    assert site.find_request(positive).get("recheck", {}).get("alert") is None


def describe_accession_issuer(name):
    return {"IssuerOfAccessionNumberSequence": [change_scan(Dataset(), LocalNamespaceEntityID=name)]}


@pytest.mark.parametrize(
    ("former_order", "order"),
    [
        [{"PlacerOrderNumberImagingServiceRequest": number} for number in ("PL1", "PL2")],
        [describe_accession_issuer(name) | {"AccessionNumber": "A1"} for name in ("NORTH", "SOUTH")],
    ],
    ids=["placer", "issuer"],
)
def test_retraction_precedes_a_correction_that_keeps_the_accession_number(site, former_order, order):
    original = site.read_message(positive := site.send_first_image(**former_order))
    site.send_image(change_scan(positive, **order))
    assert list(map(is_retraction, site.receiver.find_messages(positive))) == [False, True, False]
    check_retraction(site, original)


def test_refused_retraction_does_not_follow_a_correction_that_keeps_the_accession_number(site):
    positive = site.send_first_image(PlacerOrderNumberImagingServiceRequest="PL1")
    request_id = site.find_request(positive)["request_id"]
    refuse_retractions(site)
    site.send_image(change_scan(positive, PlacerOrderNumberImagingServiceRequest="PL2"))

    def get_alert():
        return run_command(site.gateway, "find", request_id=request_id)[0].get("recheck", {}).get("alert")

    wait_until(lambda: get_alert() == "copy_orphaned", 120)
    assert not is_retraction(site.receiver.find_messages(positive)[-1])


def refuse_retractions(site):
    site.receiver.create_response = lambda message: format_acknowledgement(
        get_control_id(message), "AE" if is_retraction(message) else "AA"
    )


@pytest.mark.parametrize("correction_count", [1, 2])
def test_result_is_retracted_once_its_refused_correction_is_dropped(private_site, correction_count):
    site = private_site
    site.gateway.pacs.allow_retrieval()
    original = site.read_message(positive := site.send_first_image())
    site.receiver.create_response = lambda message: format_acknowledgement(get_control_id(message), "AE")
    for seed in range(correction_count):
        site.gateway.store_scans([change_scan(positive, PixelData=create_scan(1000 + seed).PixelData)])
        wait_until(lambda: site.find_request(positive)["destinations"]["hl7"]["refusal_count"] >= 3, 120)
    site.receiver.messages.clear()
    path = f"/v1/reports/{site.find_request(positive)['request_id']}/drop"
    assert site.gateway.send_request(path, method="POST").status == 200
    check_retraction(site, original)


@pytest.mark.parametrize("end", ["hold", "exclusion"])
def test_result_gets_an_alert_once_its_correction_will_not_replace_it(private_site, end):
    site = private_site
    site.gateway.pacs.allow_retrieval()
    site.index.obeys_rejection_notes = True
    request_id = site.find_request(positive := site.send_first_image())["request_id"]
    wait_for_status(site.gateway, positive, "pacs", "delivered")
    site.receiver.create_response = lambda message: format_acknowledgement(get_control_id(message), "AE")
    for seed in range(2):
        site.gateway.store_scans([correction := change_scan(positive, PixelData=create_scan(1000 + seed).PixelData)])

    def get_recheck():
        return run_command(site.gateway, "find", request_id=request_id)[0].get("recheck", {})

    wait_until(lambda: get_recheck().get("rejected_instance_uids") and get_recheck()["alert"] is None, 120)
    if end == "hold":
        send_note(site.gateway, positive, "113037", [uid.generate_uid()])
    else:
        assert send_scan(site.gateway, change_scan(correction, BodyPartExamined="KNEE")) == SKIPPED
    wait_until(lambda: get_recheck()["alert"] == "copy_orphaned", 120)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_expiry_of_a_correction_changes_no_alert_of_its_predecessor(private_site, is_replaced):
    site = private_site
    site.gateway.pacs.allow_retrieval()
    request_id = site.find_request(positive := site.send_first_image())["request_id"]
    wait_for_status(site.gateway, positive, "pacs", "delivered")
    correction = change_scan(positive, PixelData=site.create_image("negative").PixelData)
    if is_replaced:
        site.send_image(correction)
    else:
        site.queue_image(correction)
        site.index.select_query_status = lambda _: 0xC000  # No recheck sees the correction's report undelivered.
        run_command(site.gateway, "cancel", request_id=site.find_request(positive)["request_id"])
        site.index.replace_instance(positive, correction)
        site.index.select_query_status = lambda _: SUCCESS

    def get_recheck():
        return run_command(site.gateway, "find", request_id=request_id)[0].get("recheck", {})

    wait_until(lambda: "still returns" in get_recheck().get("alert_detail", ""), 120)
    # A batch has the request at most twice, and a second recheck that fails in the drain stores the former state.
    wait_until(lambda: site.gateway.get_metric('dicom_rechecks_total{outcome="misfiled"}') >= 3, 120)
    site.restart_gateway(r"\A", "result_retention_hours = 0.001\n")
    wait_until(lambda: len(run_command(site.gateway, "find", study_instance_uid=site.study_uid)) == 1, 120)
    site.index.obeys_rejection_notes = True

    def list_alerts():
        return [item["recheck"]["alert"] for item in site.gateway.send_request("/v1/reports/misfiled").json["reports"]]

    wait_until(lambda: list_alerts() != ["image_absent"], 120)
    assert list_alerts() == ([] if is_replaced else ["copy_orphaned"])


def test_erasure_keeps_a_request_until_its_retraction_is_acknowledged(site):
    original = site.read_message(positive := site.send_first_image(AccessionNumber="A1"))
    refuse_retractions(site)
    site.index.move_study(site.study_uid, AccessionNumber="A2")
    site.send_image(change_scan(positive, AccessionNumber="A2"))
    selector = json.dumps({"study_instance_uid": site.study_uid})
    response = site.gateway.send_request("/v1/requests/erase", selector)
    assert (response.status, b"retraction" in response.body) == (503, True)
    assert len(run_command(site.gateway, "find", study_instance_uid=site.study_uid)) == 2
    site.receiver.create_response = site.receiver.accept_message
    wait_until(lambda: site.gateway.send_request("/v1/requests/erase", selector).status == 200, 120)
    check_retraction(site, original)


def test_erasure_first_retracts_a_result_whose_correction_has_no_message_yet(site):
    original = site.read_message(positive := site.send_first_image(PatientID="WRONG-ERASED", AccessionNumber="A1"))
    order = {"AccessionNumber": "A2", "StudyInstanceUID": uid.generate_uid()}
    site.queue_image(change_scan(positive, PatientID="NOT-IN-THE-PACS", **order))
    site.index.move_study(site.study_uid, PatientID="RIGHT", **order)
    selector = json.dumps({"patient_id": "WRONG-ERASED"})
    wait_until(lambda: site.gateway.send_request("/v1/requests/erase", selector).status == 200, 120)
    assert site.receiver.find_retractions(positive)
    check_retraction(site, original)


def test_result_is_retracted_after_a_note_with_a_long_list(site):
    unlisted = site.send_first_image()
    original = site.read_message(positive := site.send_first_image())
    listed_uids = [*(uid.generate_uid() for _ in range(2000)), positive.SOPInstanceUID]
    note = encode_dataset(create_note(positive, "113037", listed_uids))
    site.gateway.send_request("/dicomweb/studies", note, {"Content-Type": "application/dicom"})
    check_retraction(site, original)
    wait_for_queued_retractions(site)
    assert not site.receiver.find_retractions(unlisted)


def test_restore_retracts_neither_a_replaced_nor_an_unsent_result(private_site):
    site = private_site
    site.gateway.pacs.allow_retrieval()
    site.queue_image(unsent := site.create_image("positive"))
    assert send_scan(site.gateway, change_scan(unsent, ViewPosition="LL")) == SKIPPED
    site.send_image(negative := site.create_image("negative"))
    wait_for_status(site.gateway, negative, "pacs", "delivered")
    site.queue_image(correction := change_scan(negative, PixelData=site.create_image("positive").PixelData))
    site.gateway.wait_for_outcomes()
    backup_directory = back_up_spool(site.gateway)
    site.gateway.cluster.restart_node("gateway0")
    site.release_image(correction)
    earlier_count = len(site.receiver.find_messages(negative))
    restore_spool(site.gateway, backup_directory)

    def count_retracted_requests():
        requests = run_command(site.gateway, "find", study_instance_uid=site.study_uid)
        return sum(bool(request.get("recheck", {}).get("rejected_instance_uids")) for request in requests)

    wait_until(count_retracted_requests, 120)
    time.sleep(3)  # Several rounds of the retractions.
    end_restore(site.gateway)
    site.gateway.send_request("/v1/reports/release", method="POST")
    site.read_message(correction)
    wait_for_queued_retractions(site)
    assert not any(map(is_retraction, site.receiver.find_messages(negative)[earlier_count:]))
    assert site.receiver.find_messages(unsent) == []


def test_resubmission_keeps_the_destinations_of_its_sender(private_site):
    site = private_site
    site.gateway.pacs.allow_retrieval()
    edit_file(site.gateway.config_file, r"backfill_ae_titles = \[", "backfill_ae_titles = ['PACS', ")
    site.restart_gateway(r"\[hl7\]", "[hl7]\ncalling_ae_titles = ['PACS']")
    site.gateway.store_scans([scan := site.create_image("positive")])
    site.index.remove_instances(site.gateway.pacs.wait_for_report(scan))
    wait_until(lambda: site.find_request(scan)["report"]["status"] == "delivered", 120)
    former_id = site.find_request(scan)["request_id"]
    site.gateway.store_scans([scan])
    wait_until(lambda: site.find_request(scan)["request_id"] != former_id, 120)
    assert "hl7" not in site.find_request(scan).get("destinations", {})


def test_result_is_retracted_once_its_image_has_another_order(site):
    attributes = {"PatientID": "WRONG", "AccessionNumber": "A1", "PlacerOrderNumberImagingServiceRequest": "PL1"}
    positive = site.send_first_image(**attributes)
    original = site.read_message(positive)
    site.index.remove_instances(positive)
    correction = change_scan(positive, PatientID="RIGHT", AccessionNumber="A2", StudyInstanceUID=uid.generate_uid())
    assert site.send_image(correction) == "S"
    assert get_priority(check_retraction(site, original)) == ">=R"


def test_result_is_retracted_once_a_recheck_finds_it_wrong(site):
    site.send_retake()  # Keeps the study in the PACS.
    original = site.read_message(positive := site.send_first_image())
    site.index.replace_instance(positive, change_scan(positive, ViewPosition="LL"))
    assert get_priority(check_retraction(site, original)) == ">=R"


def test_neither_a_merge_of_patient_ids_nor_an_outdated_copy_retracts_a_result(site):
    merged = site.send_first_image(AccessionNumber="A1")
    site.index.move_study(site.study_uid, PatientID="MERGED")
    assert site.send_image(change_scan(merged, PatientID="MERGED")) == "S"
    copied = site.send_first_image(StudyInstanceUID=uid.generate_uid())
    site.queue_image(change_scan(copied, StudyInstanceUID=uid.generate_uid()))
    wait_for_queued_retractions(site)
    assert site.receiver.find_retractions(merged) == site.receiver.find_retractions(copied) == []


def test_result_is_retracted_after_two_corrections_with_one_message(site):
    original = site.read_message(positive := site.send_first_image(AccessionNumber="A1"))
    site.index.remove_instances(positive)
    site.queue_image(correction := change_scan(positive, PixelData=site.create_image("negative").PixelData))
    site.index.move_study(site.study_uid, AccessionNumber="A2")
    site.send_image(change_scan(correction, AccessionNumber="A2"))
    check_retraction(site, original)


def lose_first_acknowledgement(site):
    """The PACS then moves the study from the order EARLIER to A2."""

    def lose_acknowledgement(message):
        if get_field(message, "OBR", 18) != "EARLIER":
            return site.receiver.accept_message(message)
        site.index.move_study(site.study_uid, AccessionNumber="A2")
        site.receiver.create_response = site.receiver.accept_message
        return b"\x0b\x1c\r"

    site.receiver.create_response = lose_acknowledgement


def test_result_is_retracted_in_the_order_of_an_earlier_attempt(site):
    lose_first_acknowledgement(site)
    positive = site.send_first_image(AccessionNumber="EARLIER")
    site.send_image(change_scan(positive, AccessionNumber="A2"))
    check_retraction(site, site.receiver.find_messages(positive)[0], prefix="X")


def test_refused_retraction_is_listed_and_repeated_until_it_is_dropped(private_site):
    def commit_and_refuse(message):
        if not is_retraction(message):
            return site.receiver.accept_message(message)
        codes = ["CA", "AE"] if len(site.receiver.find_retractions(positive)) == 1 else ["AE"]
        return b"".join(format_acknowledgement(get_control_id(message), code) for code in codes)

    def list_request_ids():
        return [report["request_id"] for report in site.gateway.send_request("/v1/reports").json["reports"]]

    site = private_site
    edit_file(site.gateway.config_file, r"code = .36118008.\n", "")
    site.restart_gateway(r"coding_scheme = .SCT.\n", "")
    original = site.read_message(positive := site.send_first_image(AccessionNumber="A1"))
    site.restart_gateway("priority = .stat.", "priority = 'stat'\ncode = '4711'\ncoding_scheme = 'SCT'")
    site.receiver.create_response = commit_and_refuse
    site.index.move_study(site.study_uid, AccessionNumber="A2")
    site.send_image(change_scan(positive, AccessionNumber="A2"))
    wait_until(lambda: len(site.receiver.find_retractions(positive)) >= 2, 120)
    check_retraction(site, original)
    request_id = list_observations(original)["request"][0]
    assert request_id in list_request_ids()
    assert site.gateway.send_request(f"/v1/reports/{request_id}/drop", method="POST").status == 200
    assert request_id not in list_request_ids()


def test_view_that_only_orthanc_corrects_loses_its_priority_and_its_report(run_twinfer, start_cluster, tmp_path, model):
    orthanc, receiver = Orthanc(tmp_path), Hl7Receiver()
    keys = [f"address=127.0.0.1:{orthanc.dicom_port}", "ae_title=ORTHANC", "recheck_interval_s=1"]
    settings = [*(f"dicom.reports.{key}" for key in keys), *list_settings(receiver, model[1])]
    with (
        start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0, gateway_set=settings) as cluster,
        orthanc.run_process(cluster.get_node("gateway0")["dicom_port"], OverwriteInstances=True),
        receiver.run_server(),
    ):
        cluster.publish_model(model[0])
        site, positive = OrthancSite(Gateway(cluster), orthanc), create_scan(model[2])

        def send_image(scan):
            site.archive_instance(scan)
            site.send_to_gateway(scan)
            return get_priority(receiver.wait_for_message(scan))

        assert send_image(positive) == "S"
        orthanc.wait_for_report(positive)
        assert send_image(create_scan(model[3], StudyInstanceUID=positive.StudyInstanceUID)) == "S"
        site.archive_instance(change_scan(positive, ViewPosition="LL"))
        wait_until(lambda: "KO" in site.list_modalities(positive.PatientID), 120)
        (alert,) = site.gateway.send_request("/v1/reports/misfiled").json["reports"]
        assert (alert["sop_instance_uid"], alert["recheck"]["alert"]) == (positive.SOPInstanceUID, "image_absent")
        wait_until(lambda: receiver.find_retractions(positive), 120)
        assert send_image(create_scan(model[3], StudyInstanceUID=positive.StudyInstanceUID)) == ">=R"
