"""A hospital finds its skipped descriptions, approves one, and gets scores on every interface."""

import csv
import json

from conftest import edit_file, wait_until
from harness.dicom_files import create_image_dataset, write_dataset
from image_fixtures import create_samples
from mock_pacs import SUCCESS, start_reporting_gateway
from selenium.webdriver.common.by import By
from small_models import compile_linear_model

FILTERED = 0xB006
DESCRIPTION = "Kifua <b>mbele</b> é"
ENTRY = f'{{ view_position = "", series_description = "{DESCRIPTION}", protocol_name = "" }}'


def test_approved_description_is_scored_on_every_interface(run_twinfer, start_cluster, browser, tmp_path):
    dataset = create_image_dataset(
        create_samples(12), 12, SpecificCharacterSet="ISO_IR 100", ViewPosition="", SeriesDescription=DESCRIPTION
    )
    path = write_dataset(dataset, tmp_path / "scan.dcm")
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        gateway.cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "other"))

        def store_scan():
            with gateway.open_association(sop_class=dataset.SOPClassUID) as association:
                return association.send_c_store(dataset).Status

        def run_study():
            output = tmp_path / "study.csv"
            run_twinfer("study", path, "--model", "chest", "--output", output, "--gateway-url", gateway.url)
            with output.open(encoding="utf-8-sig", newline="") as file:
                (row,) = csv.DictReader(file)
            return row

        def run_infer():
            flags = ["--cluster", gateway.cluster.file, "--model", "chest", "--json"]
            flags += ["--approved-descriptions", gateway.config_file] if "approved" in read_config() else []
            return json.loads(run_twinfer("infer", path, *flags, check=False).stdout)

        def read_config():
            return gateway.config_file.read_text()

        def restart_gateway():
            gateway.cluster.kill_node("gateway0")
            gateway.cluster.restart_node("gateway0")
            wait_until(lambda: gateway.send_request("/v1/status").json["ready"])

        assert store_scan() == FILTERED
        assert run_study()["error"].endswith(ENTRY)
        assert run_infer()["error"].endswith(ENTRY)
        assert gateway.send_request("/v1/status").json["unapproved_descriptions"] == {ENTRY: 2}
        browser.get(gateway.url)
        wait_until(lambda: browser.find_element(By.ID, "unapproved").text == f"2 {ENTRY}")
        log = (gateway.config_file.parent / "log").read_text()
        assert ("skipped a DICOM instance: ineligible (view)" in log, "Kifua" in log) == (True, False)

        edit_file(gateway.config_file, r"\[dicom\]\n", f"[dicom]\napproved_descriptions = [{ENTRY}]\n")
        edit_file(gateway.config_file, r"administrators = .*", "administrators = []")
        restart_gateway()
        assert "unapproved_descriptions" not in gateway.send_request("/v1/status").json
        assert store_scan() == SUCCESS
        assert "finding_0" in str(gateway.pacs.wait_for_report(dataset))
        assert run_study()["status"] == "succeeded"
        assert run_infer()["status"] == "succeeded"
        assert gateway.send_request("/v1/models/other/infer", path.read_bytes()).status == 200
