"""A resumed study has no outdated row, and loses none."""

import json
import signal
import types

import pytest
from gateway_client import Gateway
from harness.dicom_files import encode_dataset
from harness.dicom_peers import Orthanc
from mock_pacs import create_scan
from spot_model import compile_spot_model, write_spot_scans
from test_study import list_arguments, read_rows


@pytest.fixture(scope="module")
def site(run_twinfer, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("site")
    orthanc = Orthanc(directory)
    modalities = {"study": ["TWINFER_STUDY", "127.0.0.1", 1]}
    with (
        start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0) as cluster,
        orthanc.run_process(0, DicomModalities=modalities),
    ):
        cluster.publish_model(compile_spot_model(run_twinfer, directory))
        arguments = ["study", "--model", "chest", "--gateway-url", Gateway(cluster).url, "--max-rate", "1000"]
        arguments += ["--pacs", f"ORTHANC@127.0.0.1:{orthanc.dicom_port}"]
        yield types.SimpleNamespace(cluster=cluster, orthanc=orthanc, arguments=arguments)


def archive_scan(site, scan):
    """Returns Orthanc's id."""
    return json.loads(site.orthanc.send_request("/instances", encode_dataset(scan)))["ID"]


def delete_instance(site, instance_id):
    site.orthanc.send_request("/tools/bulk-delete", json.dumps({"Resources": [instance_id]}).encode())


def run_study(site, date, output, check=True):
    return site.cluster.run_twinfer(*site.arguments, "--study-dates", date, "--output", output, check=check)


def test_run_keeps_the_unapproved_rows_of_other_dates_and_replaces_its_own(site, tmp_path):
    for date in ["20240110", "20240210"]:
        archive_scan(site, create_scan(StudyDate=date, ViewPosition="", SeriesDescription="Routine 7"))
    for date in ["20240110", "20240210", "20240210", "20240110"]:
        run_study(site, date, output := tmp_path / "study.csv")
        rows = read_rows(output)
        assert [row["study_date"] for row in rows].count("20240110") == 1
    assert sorted((row["study_date"], row["status"]) for row in rows) == [
        ("20240110", "excluded"),
        ("20240210", "excluded"),
    ]


def test_image_whose_patient_was_corrected_gets_a_new_row(site, tmp_path):
    scan, other_scan = (create_scan(StudyDate="20240310", PatientID=name) for name in ["WRONG", "OTHER"])
    instance_id = archive_scan(site, scan)
    archive_scan(site, other_scan)
    run_study(site, "20240310", output := tmp_path / "study.csv")
    delete_instance(site, instance_id)
    scan.PatientID = "RIGHT"
    archive_scan(site, scan)
    assert "1 already in" in run_study(site, "20240310", output).stdout
    assert [row["patient_id"] for row in read_rows(output)] == ["OTHER", "RIGHT"]


def test_row_of_an_image_that_was_corrected_under_new_uids_is_named(site, tmp_path):
    instance_id = archive_scan(site, scan := create_scan(StudyDate="20240410", PatientID="WRONG"))
    run_study(site, "20240410", output := tmp_path / "study.csv")
    delete_instance(site, instance_id)
    archive_scan(site, create_scan(StudyDate="20240410", PatientID="RIGHT"))
    result = run_study(site, "20240410", output, check=False)
    assert result.returncode == 1 and f"{scan.SOPInstanceUID}: the PACS no longer has" in result.stderr
    assert [row["patient_id"] for row in read_rows(output)] == ["WRONG", "RIGHT"]


def test_row_of_an_image_that_a_correction_has_moved_to_another_date_is_named(site, tmp_path):
    instance_id = archive_scan(site, scan := create_scan(StudyDate="20240510", PatientID="MISDATED"))
    run_study(site, "20240510", output := tmp_path / "study.csv")
    delete_instance(site, instance_id)
    scan.PatientID, scan.StudyDate = "REDATED", "20240610"
    archive_scan(site, scan)
    result = run_study(site, "20240510", output, check=False)
    assert result.returncode == 1 and f"{scan.SOPInstanceUID}: the PACS no longer has" in result.stderr


def test_findings_of_stored_results_follow_the_current_threshold(run_twinfer, start_cluster, tmp_path):
    write_spot_scans(scans := tmp_path / "validation", seed=1)
    with start_cluster(gateways=1, dealers=2, round_trip_ms=0, bandwidth_mbit_s=0) as cluster:
        cluster.publish_model(compile_spot_model(run_twinfer, tmp_path, "--thresholds", "none,0.5,none"))
        gateway = Gateway(cluster)
        run_twinfer(*list_arguments(gateway, scans, first_output := tmp_path / "first.csv"))
        scores = sorted(float(row["score_bright"]) for row in read_rows(first_output))
        threshold = scores[len(scores) // 2]
        assert 0.5 < scores[0] < threshold < 1
        original_text = gateway.config_file.read_text()

        def set_thresholds(**thresholds):
            tables = "".join(f"\n[findings.chest.{label}]\nthreshold = {value}" for label, value in thresholds.items())
            cluster.stop_nodes(["gateway0"], signal.SIGTERM)
            gateway.config_file.write_text(original_text + tables)
            cluster.restart_node("gateway0")

        set_thresholds(bright=threshold)
        result = run_twinfer(*list_arguments(gateway, scans, first_output), check=False)
        assert result.returncode == 1 and "findings of another threshold" in result.stderr
        set_thresholds(bright=threshold, dark=0.25)
        run_twinfer(*list_arguments(gateway, scans, second_output := tmp_path / "second.csv"))
    rows = read_rows(second_output)
    assert {row["request_id"] for row in rows} == {row["request_id"] for row in read_rows(first_output)}
    assert [(row["finding_bright"], row["finding_dark"]) for row in rows] == [
        (str(int(float(row["score_bright"]) >= threshold)), str(int(float(row["score_dark"]) >= 0.25))) for row in rows
    ]
