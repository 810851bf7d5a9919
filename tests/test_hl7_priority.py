"""An HL7 message can only raise a priority, follows its study's earlier ones, and is retracted if it is wrong."""

import threading

import pytest
from conftest import edit_file, wait_until
from hl7_receiver import Hl7Receiver, get_control_id, get_field, get_priority, list_observations, validate_message
from mock_pacs import SUCCESS, create_scan, start_reporting_gateway
from pydicom import uid
from spool_operations import end_restore, refuse_all_reports
from test_gateway_corrections import run_command
from test_gateway_resends import change_scan
from test_hl7 import LABEL, list_settings, model, wait_for_status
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


def check_retraction(site, original):
    """Returns the retraction of the message `original`."""
    request_id = list_observations(original)["request"][0]
    retraction = wait_until(
        lambda: [item for item in site.receiver.messages[:] if get_control_id(item) == f"W{request_id[:19]}"], 120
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
    for _ in range(2):  # The second retraction is in a later round than any that was queued before the first.
        moved = site.send_first_image(StudyInstanceUID=uid.generate_uid())
        site.send_image(change_scan(moved, StudyInstanceUID=uid.generate_uid()))
        wait_until(lambda moved=moved: site.receiver.find_retractions(moved), 120)
    assert site.receiver.find_retractions(merged) == site.receiver.find_retractions(copied) == []
