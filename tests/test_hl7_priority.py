"""A message's priority counts only results that the PACS confirms, and is absent if an unknown one may be higher."""

import datetime

import pytest
from conftest import edit_file, wait_until
from gateway_client import Gateway
from harness.dicom_peers import Orthanc
from hl7_receiver import Hl7Receiver, list_observations, validate_message
from mock_pacs import SUCCESS, create_scan, start_reporting_gateway
from pydicom import uid
from spool_operations import SKIPPED, end_restore, refuse_all_reports, run_spool_command, send_scan, set_database_url
from test_gateway_corrections import create_note, run_command, send_note
from test_gateway_resends import change_scan
from test_hl7 import list_settings, model, wait_for_status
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

    def read_priority(self, scan):
        """Returns the priority of the image's last request, with >= before a minimum, once it is delivered."""
        wait_until(
            lambda: {state["status"] for state in self.find_request(scan)["destinations"].values()} == {"delivered"},
            120,
        )
        validate_message(message := self.receiver.find_messages(scan)[-1])
        segments = {str(segment[0]): str(segment).split("|") + [""] * 27 for segment in message}
        if minimum := list_observations(message).get("min-priority"):
            assert (segments["OBR"][5], segments["OBR"][27], "TQ1" in segments) == ("", "", False)
            return f">={minimum[0]}"
        assert segments["OBR"][5] == segments["OBR"][27][-1] == segments["TQ1"][9][0]
        return segments["OBR"][5]

    def send_image(self, scan):
        self.gateway.store_scans([scan])
        return self.read_priority(scan)

    def send_retake(self, **attributes):
        return self.send_image(self.create_image("negative", **attributes))

    def send_first_image(self):
        """Returns a positive one, once the recheck after its delivery has found it. The next is due in 10 minutes."""

        def count_study_queries():  # The report, the message and the recheck each end with one.
            queries = [query for query in self.index.queries[:] if query.StudyInstanceUID == self.study_uid]
            return sum("PatientName" in query and "AccessionNumber" in query for query in queries)

        scan = self.create_image("positive")
        assert self.send_image(scan) == "S"
        wait_until(lambda: count_study_queries() >= 3, 120)
        return scan

    def lose_result(self, scan):
        """Restores a backup that precedes the STAT message of `scan`."""
        backup_directory = back_up_spool(self.gateway)
        self.gateway.cluster.restart_node("gateway0")
        assert self.send_image(scan) == "S"
        restore_spool(self.gateway, backup_directory)
        end_restore(self.gateway)


def run_site(run_twinfer, start_cluster, directory, model):
    receiver = Hl7Receiver()
    settings = [*list_settings(receiver, model[1]), "dicom.reports.overlays=true"]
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
    site.index.obeys_rejection_notes, site.index.receives_sent_images = False, True
    site.index.select_query_status = site.gateway.pacs.select_status = lambda _: SUCCESS


@pytest.fixture
def private_site(run_twinfer, start_cluster, tmp_path, model):
    for peers in run_site(run_twinfer, start_cluster, tmp_path, model):
        yield Site(*peers, model)


@pytest.mark.parametrize(
    ("change", "expected_priority"),
    [
        ({"ViewPosition": "LL"}, "R"),
        ({"ViewPosition": "SWIMMERS"}, "R"),
        ({"StudyInstanceUID": "2.25.1"}, "R"),
        ({"SOPInstanceUID": "2.25.2"}, "R"),
        ({"ViewPosition": "AP"}, "S"),
        ({"SeriesInstanceUID": "2.25.3"}, "S"),
    ],
    ids=str,
)
def test_priority_follows_a_change_that_only_the_pacs_has(site, change, expected_priority):
    positive = site.send_first_image()
    site.index.replace_instance(positive, change_scan(positive, **change))
    assert site.send_retake() == expected_priority


@pytest.mark.parametrize("change", [{"PatientID": "MISTAKE"}, {"ViewPosition": "LL"}], ids=str)
def test_result_counts_again_as_soon_as_the_pacs_confirms_it(site, change):
    def change_image_during_store(instance):
        if instance.Modality == "OT":
            site.index.add_instances(change_scan(positive, **change))
        return SUCCESS

    refuse_all_reports(site.gateway)
    site.gateway.store_scans([positive := site.create_image("positive")])
    wait_for_status(site.gateway, positive, "hl7", "delivered")
    site.gateway.pacs.select_status = change_image_during_store
    site.gateway.send_request("/v1/reports/retry", method="POST")
    assert site.read_priority(positive) == "S"
    site.gateway.pacs.select_status = lambda _: SUCCESS
    wait_until(lambda: site.find_request(positive).get("recheck", {}).get("is_orphaned"), 120)
    site.index.add_instances(positive)
    assert site.send_retake() == "S"


@pytest.mark.parametrize(("obeys_notes", "expected_priority"), [(True, "R"), (False, ">=R")])
def test_note_with_a_long_list_leaves_no_priority_of_a_rejected_image(site, obeys_notes, expected_priority):
    site.index.obeys_rejection_notes = obeys_notes
    positive = site.send_first_image()
    listed_uids = [*(uid.generate_uid() for _ in range(40)), positive.SOPInstanceUID]
    site.index.add_instances(change_scan(create_note(positive, "113037", listed_uids), SeriesInstanceUID="2.25.4"))
    send_note(site.gateway, positive, "113037", listed_uids)
    site.gateway.store_scans([retake := site.create_image("negative")])
    path = f"/v1/reports/{site.find_request(retake)['request_id']}/release"
    wait_until(lambda: site.gateway.send_request(path, method="POST").status == 200, 120)
    assert site.read_priority(retake) == expected_priority


@pytest.mark.parametrize(
    "change", [{"PatientID": "MERGED"}, {"PatientName": "Known", "IssuerOfPatientID": "EAST"}], ids=str
)
def test_result_under_the_former_patient_of_the_study_is_not_lowered(site, change):
    positive = site.send_first_image()
    site.index.move_study(site.study_uid, **change)
    assert site.send_retake(**change) == ">=R"
    assert site.send_image(change_scan(positive, **change)) == "S"
    assert site.send_retake(**change) == "S"


def test_cancellation_of_another_destinations_report_keeps_the_sent_priority(site):
    refuse_all_reports(site.gateway)
    site.gateway.store_scans([positive := site.create_image("positive")])
    wait_for_status(site.gateway, positive, "hl7", "delivered")
    run_command(site.gateway, "cancel", study_instance_uid=site.study_uid)
    site.gateway.pacs.select_status = lambda _: SUCCESS
    assert site.send_retake() == "S"


def test_superseded_result_is_not_lowered_before_the_message_of_its_successor(site):
    positive = site.send_first_image()
    correction = change_scan(positive, PixelData=site.create_image("negative").PixelData)
    site.index.receives_sent_images = False
    site.index.remove_instances(positive)
    site.gateway.store_scans([correction])
    run_command(site.gateway, "cancel", request_id=site.find_request(correction)["request_id"])
    site.index.add_instances(correction)
    site.index.receives_sent_images = True
    assert site.send_retake() == ">=R"
    assert site.send_image(correction) == "R"
    assert site.send_retake() == "R"


def test_change_of_the_configuration_lowers_no_sent_priority(private_site):
    private_site.send_first_image()
    stop_gateway(private_site.gateway)
    edit_file(private_site.gateway.config_file, "priority = .stat.", "priority = 'routine'")
    private_site.gateway.cluster.restart_node("gateway0")
    assert private_site.send_retake() == "S"
    assert private_site.send_image(private_site.create_image("positive", StudyInstanceUID=uid.generate_uid())) == "R"


def test_silently_truncated_answer_lowers_no_priority(site, monkeypatch):
    site.send_first_image()
    find_matches = site.index.find_matches
    monkeypatch.setattr(site.index, "find_matches", lambda query: find_matches(query)[-1:])
    assert site.send_retake() == "S"


def test_failed_query_for_a_sent_result_sends_no_message(site):
    positive_uid = site.send_first_image().SOPInstanceUID
    site.index.select_query_status = lambda query: 0xC000 if query.get("SOPInstanceUID") == positive_uid else SUCCESS
    site.gateway.store_scans([retake := site.create_image("negative")])
    wait_until(lambda: "C000" in site.find_request(retake)["destinations"]["hl7"]["cause"], 120)
    assert site.receiver.find_messages(retake) == []
    site.index.select_query_status = lambda _: SUCCESS
    site.gateway.send_request("/v1/reports/retry", method="POST")
    assert site.read_priority(retake) == "S"


def test_release_without_the_query_confirms_no_other_result_but_its_own(site):
    def release_image(scan):
        site.index.receives_sent_images = False
        site.gateway.store_scans([scan])
        site.index.receives_sent_images = True
        path = f"/v1/reports/{site.find_request(scan)['request_id']}/release?skip_query=true"
        wait_until(lambda: site.gateway.send_request(path, method="POST").status == 200, 120)
        return site.read_priority(scan)

    site.index.remove_instances(site.send_first_image())
    assert release_image(site.create_image("negative")) == ">=R"
    assert release_image(site.create_image("positive")) == "S"
    assert site.send_retake() == "S"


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
            return receiver.wait_for_message(scan)["OBR.F5"]

        assert send_image(positive) == "S"
        orthanc.wait_for_report(positive)
        assert send_image(create_scan(model[3], StudyInstanceUID=positive.StudyInstanceUID)) == "S"
        site.archive_instance(change_scan(positive, ViewPosition="LL"))
        assert send_image(create_scan(model[3], StudyInstanceUID=positive.StudyInstanceUID)) == "R"
        wait_until(lambda: "KO" in site.list_modalities(positive.PatientID), 120)
        (alert,) = site.gateway.send_request("/v1/reports/misfiled").json["reports"]
        assert (alert["sop_instance_uid"], alert["recheck"]["alert"]) == (positive.SOPInstanceUID, "image_absent")


def test_lost_result_lets_no_message_lower_the_priority(private_site):
    site = private_site
    assert site.send_image(restored := site.create_image("negative", StudyInstanceUID="2.25.5")) == "R"
    site.lose_result(positive := site.create_image("positive"))
    assert site.send_retake() == ">=R"
    assert site.send_image(positive) == "S"
    assert site.send_retake() == "S"
    # The lost part of the spool may have had a correction of a restored request.
    assert site.send_retake(StudyInstanceUID=restored.StudyInstanceUID) == ">=R"


def test_resend_of_a_restored_request_bounds_its_lost_results(private_site):
    site = private_site
    refuse_all_reports(site.gateway)
    site.gateway.store_scans([restored := site.create_image("negative")])
    wait_for_status(site.gateway, restored, "hl7", "delivered")
    backup_directory = back_up_spool(site.gateway)
    site.gateway.cluster.restart_node("gateway0")
    restore_spool(site.gateway, backup_directory)
    end_restore(site.gateway)
    site.gateway.pacs.select_status = lambda _: SUCCESS
    site.send_image(restored)
    assert len(run_command(site.gateway, "find", study_instance_uid=site.study_uid)) == 1
    assert site.send_retake() == "R"


def test_priority_after_a_restore_is_stated_if_no_result_can_be_lost(private_site):
    site = private_site
    site.lose_result(positive := site.create_image("positive"))
    assert send_scan(site.gateway, change_scan(positive, ViewPosition="LL")) == SKIPPED
    assert [site.send_retake(), site.send_retake()] == ["R", "R"]
    site.index.select_query_status = lambda query: 0xC000 if query.QueryRetrieveLevel == "SERIES" else SUCCESS
    assert site.send_retake() == ">=R"
    site.index.select_query_status = lambda _: SUCCESS

    today = datetime.datetime.now(datetime.UTC)
    for day_count, expected_priority in [(-1, ">=R"), (2, "R")]:
        study_date = f"{today + datetime.timedelta(day_count):%Y%m%d}"
        attributes = {"StudyInstanceUID": uid.generate_uid(), "StudyDate": study_date}
        site.index.add_instances(site.create_image("positive", **attributes))
        assert site.send_retake(**attributes) == expected_priority


def test_lost_result_lowers_no_priority_after_a_move(private_site, replicated_postgres):
    site = private_site
    site.lose_result(site.create_image("positive"))
    stop_gateway(site.gateway)
    set_database_url(site.gateway, replicated_postgres.create_database())
    run_spool_command(site.gateway, "move")
    site.gateway.cluster.restart_node("gateway0")
    assert site.send_retake() == ">=R"
