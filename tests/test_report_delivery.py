"""Each report is delivered on its own, whatever the PACS does with the others."""

import datetime
import itertools
import time

import pytest
from conftest import wait_until
from mock_pacs import (
    BACKFILL_TITLE,
    CANNOT_UNDERSTAND,
    HIGH_PRIORITY,
    SUCCESS,
    create_scan,
    start_reporting_gateway,
)
from test_gateway_corrections import reject_associations

BACKLOG_COUNT = 100


@pytest.fixture
def gateway(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as running_gateway:
        yield running_gateway


def block_reports(pacs, patient_id):
    def select_status(report):
        if report.PatientID == patient_id:
            pacs.is_released.wait(300)
        return SUCCESS

    pacs.select_status = select_status


def queue_reports(gateway, scans, *arguments):
    """Their evaluation thus takes no part of the 10 s for which the gateway awaits the PACS's first response."""
    with reject_associations(gateway.pacs):
        gateway.store_scans(scans, *arguments)
        wait_until(lambda: len(list_reports(gateway)) == len(scans), 120)


def list_reports(gateway, query=""):
    return gateway.send_request(f"/v1/reports{query}").json["reports"]


@pytest.mark.parametrize(
    ("ae_title", "scan_count"),
    [("STORESCU", 10), pytest.param(BACKFILL_TITLE, BACKLOG_COUNT, marks=pytest.mark.needs_free_cores)],
)
def test_unanswered_reports_delay_no_other(gateway, ae_title, scan_count):
    block_reports(gateway.pacs, "UNANSWERED")
    gateway.store_scans([create_scan(seed, PatientID="UNANSWERED") for seed in range(scan_count)], ae_title)
    gateway.wait_for_outcomes()
    gateway.store_scans([scan := create_scan()])
    gateway.pacs.wait_for_report(scan)
    # It did not need an association that a timeout had freed.
    assert not list_reports(gateway, "?min_refusal_count=1")
    gateway.pacs.is_released.set()
    wait_until(lambda: len(gateway.pacs.stored_reports) == scan_count + 1, 60)


def test_unanswered_live_reports_leave_an_association_for_an_urgent_one(gateway):
    block_reports(gateway.pacs, "UNANSWERED")
    queue_reports(gateway, [create_scan(seed, PatientID="UNANSWERED") for seed in range(30)])
    wait_until(lambda: len(gateway.pacs.offered_reports) >= 14, 60)
    gateway.store_scans([scan := create_scan()], priority=HIGH_PRIORITY)
    gateway.pacs.wait_for_report(scan)
    assert len(gateway.pacs.offered_reports) == 15


def test_slow_pacs_with_one_association_gets_each_report_once_and_live_ones_first(run_twinfer, start_cluster, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, pacs_association_count=1) as gateway:
        pacs = gateway.pacs
        pacs.select_status = lambda _: pacs.is_released.wait(300) and (time.sleep(0.05) or SUCCESS)
        queue_reports(gateway, [create_scan(seed) for seed in range(20)], BACKFILL_TITLE)
        wait_until(lambda: pacs.offered_reports, 60)
        gateway.store_scans([scan := create_scan()])
        gateway.wait_for_outcomes()
        pacs.is_released.set()
        wait_until(lambda: len(pacs.stored_reports) == 21, 60)
        assert pacs.stored_reports.index(pacs.wait_for_report(scan)) <= 2
        assert len(pacs.offered_reports) == 21


def test_retry_command_during_an_attempt_is_not_lost(gateway):
    def select_status(_):
        gateway.send_request("/v1/reports/retry", b"")
        return SUCCESS if len(gateway.pacs.offered_reports) > 12 else CANNOT_UNDERSTAND

    gateway.pacs.select_status = select_status
    gateway.store_scans([scan := create_scan()])
    gateway.pacs.wait_for_report(scan, 120)  # The delays of 12 refusals add up to more than 20 minutes.


def test_refused_reports_raise_the_alert_and_can_be_listed_retried_and_dropped(gateway):
    pacs, scans = gateway.pacs, [create_scan(seed) for seed in range(3)]
    pacs.select_status = lambda _: CANNOT_UNDERSTAND
    gateway.store_scans(scans)
    wait_until(lambda: gateway.get_metric("refused_report_count") == 3, 120)
    dropped, first_retried, _ = reports = list_reports(gateway, "?min_refusal_count=5")
    assert {report["last_error"] for report in reports} == {"the PACS answered with status C000"}
    assert list_reports(gateway, f"?after={dropped['request_id']}")[0]["request_id"] == first_retried["request_id"]
    assert len({report.SOPInstanceUID for report in pacs.offered_reports}) == 3

    def post_action(path):
        return gateway.send_request(f"/v1/reports/{path}", b"")

    assert [post_action(f"{dropped['request_id']}/drop").status for _ in range(2)] == [200, 404]
    assert gateway.wait_for_result(dropped["request_id"])["status"] == "succeeded"
    for _ in range(7):  # The delay then exceeds this test's timeouts.
        offer_count = len(pacs.offered_reports)
        assert post_action("retry").json == {"report_count": 2}
        wait_until(lambda count=offer_count: len(pacs.offered_reports) >= count + 2)
        wait_until(lambda: all(report["retry_delay_s"] > 0 for report in list_reports(gateway)))
    pacs.select_status = lambda _: SUCCESS
    assert post_action(f"{first_retried['request_id']}/retry").json == {"report_count": 1}
    wait_until(lambda: len(list_reports(gateway)) == 1)
    post_action("retry")
    wait_until(lambda: gateway.get_metric("refused_report_count") == 0)
    assert (len(pacs.stored_reports), list_reports(gateway)) == (2, [])


def test_each_correction_has_a_new_uid_and_names_its_predecessor(gateway):
    scan, reports = create_scan(), gateway.pacs.stored_reports
    for index, patient_id in enumerate(["FIRST", "SECOND", "FIRST"]):
        scan.PatientID, scan.StudyInstanceUID = patient_id, f"2.25.{len(patient_id)}"
        gateway.store_scans([scan])
        wait_until(lambda index=index: len(reports) > index)
    assert len({report.SOPInstanceUID for report in reports}) == 3
    assert "PredecessorDocumentsSequence" not in reports[0]
    for previous, report in itertools.pairwise(reports):
        (study,) = report.PredecessorDocumentsSequence
        (series,) = study.ReferencedSeriesSequence
        assert (study.StudyInstanceUID, series.SeriesInstanceUID) == (
            previous.StudyInstanceUID,
            previous.SeriesInstanceUID,
        )
        assert [item.ReferencedSOPInstanceUID for item in series.ReferencedSOPSequence] == [previous.SOPInstanceUID]
    last, middle, _ = gateway.send_request("/v1/status").json["recent_requests"]
    assert (last["supersedes"], middle["superseded_by"]) == ([middle["request_id"]], last["request_id"])


def test_content_time_is_in_the_time_zone_of_the_image(gateway):
    for offset in ["-0500", "+1245", "+0000"]:
        gateway.store_scans([scan := create_scan(TimezoneOffsetFromUTC=offset)])
        report = gateway.pacs.wait_for_report(scan)
        content_time = datetime.datetime.strptime(report.ContentDate + report.ContentTime + offset, "%Y%m%d%H%M%S%z")
        assert (report.TimezoneOffsetFromUTC, abs(content_time.timestamp() - time.time()) < 600) == (offset, True)
    gateway.store_scans([scan := create_scan(TimezoneOffsetFromUTC="EST")])
    assert "TimezoneOffsetFromUTC" not in gateway.pacs.wait_for_report(scan)
