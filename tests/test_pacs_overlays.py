"""The Secondary Capture and the TID 1500 report: conformance, text, delivery, and what a browser shows."""

import contextlib
import io
import json
import subprocess

import highdicom
import numpy as np
import pydicom
import pytest
from conftest import REPOSITORY, wait_until
from harness.dicom_files import create_image_dataset, encode_dataset, write_dataset
from harness.dicom_peers import Orthanc, parse_content, parse_report
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, start_reporting_gateway
from PIL import Image, ImageOps
from pydicom import uid
from selenium.webdriver.common.by import By
from spot_model import FINDING_FLAGS, compile_spot_model, draw_spots, locate_tints

SPOT = (0.3, 0.6)
WIDTH, HEIGHT = 1200, 1000
VENDOR = "<b>Example</b> &amp; Sons"
INTENDED_USE = "Triage only, <span size='0'>never</span> a diagnosis"
TEXT_FLAGS = ("--vendor", VENDOR, "--intended-use", INTENDED_USE)


def create_spot_scan(**attributes):
    study = {"StudyDate": "20260102", "StudyTime": "030405", "StudyID": "1", "WindowCenter": 128, "WindowWidth": 256}
    return create_image_dataset(draw_spots(WIDTH, HEIGHT, SPOT), 8, **study | attributes)


def wait_for_instances(gateway, scan, count=2):
    """Returns the overlays, and then the reports."""
    wait_until(lambda: len({item.SOPInstanceUID for item in gateway.pacs.find_reports(scan)}) >= count, 120)
    instances = {item.SOPInstanceUID: item for item in gateway.pacs.find_reports(scan)}
    return sorted(instances.values(), key=lambda item: item.SeriesNumber)


def assert_conformance(dataset, directory):
    path = directory / "instance.dcm"
    path.write_bytes(encode_dataset(dataset))
    process = subprocess.run(["dciodvfy", path], capture_output=True, text=True, errors="replace", check=False)
    assert process.returncode == 0, process.stderr
    assert "Error" not in process.stderr


def recognize_panel_text(pixels):
    """By optical character recognition, without white space."""
    panel = ImageOps.invert(Image.fromarray(pixels[:, 1024:].max(axis=2)))
    file = io.BytesIO()
    ImageOps.scale(panel, 3).save(file, "PNG")
    command = ["env", "OMP_THREAD_LIMIT=1", "tesseract", "--psm", "6", "stdin", "stdout"]
    return "".join(
        subprocess.run(command, input=file.getvalue(), capture_output=True, check=True).stdout.decode().split()
    )


def count_tinted_pixels(element):
    pixels = np.asarray(Image.open(io.BytesIO(element.screenshot_as_png)).convert("RGB"), int)
    return np.count_nonzero((pixels[..., 0] > 240) & (pixels[..., 0] - pixels[..., 2] > 60))


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return compile_spot_model(run_twinfer, tmp_path_factory.mktemp("model"), *FINDING_FLAGS, *TEXT_FLAGS)


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, model):
    with start_reporting_gateway(
        run_twinfer, start_cluster, model.parent, ["default_model=chest"], model=model
    ) as running:
        yield running


def test_report_follows_tid_1500_and_starts_with_the_finding(run_twinfer, gateway, model, tmp_path):
    scan = create_spot_scan()
    gateway.store_scans([scan])
    _, report = wait_for_instances(gateway, scan)
    assert_conformance(report, tmp_path)
    expected = json.loads(run_twinfer("reference", model, write_dataset(scan, tmp_path / "scan"), "--json").stdout)
    content = highdicom.sr.srread(io.BytesIO(encode_dataset(report))).content
    assert isinstance(content, highdicom.sr.MeasurementReport)
    assert content.get_observer_contexts()[0].observer_identifying_attributes.manufacturer_name == VENDOR
    groups = content.get_image_measurement_groups()
    scores = expected["scores"]
    assert [group.tracking_identifier for group in groups] == sorted(scores, key=scores.get, reverse=True)
    assert groups[0].tracking_identifier == "bright"
    for group in groups:
        label = group.tracking_identifier
        results = [evaluation.value.meaning for evaluation in group.get_qualitative_evaluations()]
        assert results == {"normal": [], "bright": ["Positive"], "dark": ["Negative"]}[label]
        assert [measurement.value for measurement in group.get_measurements()] == [scores[label], 0.5][
            : 1 + len(results)
        ]
        assert group.source_images[0].referenced_sop_instance_uid == scan.SOPInstanceUID
    items = parse_report(encode_dataset(report))[1]
    assert (items["Impression"], items["Intended Use"]) == ("Positive findings: bright", INTENDED_USE)


def test_overlay_shows_the_finding_and_its_text_stays_text(gateway, tmp_path):
    scan = create_spot_scan(PatientName="<u>Doe</u>^%s&amp;", PatientOrientation=["F", "R"])
    gateway.store_scans([scan])
    overlay, report = wait_for_instances(gateway, scan)
    assert_conformance(overlay, tmp_path)
    assert overlay.SOPClassUID == uid.SecondaryCaptureImageStorage
    assert overlay.PatientName == report.PatientName == scan.PatientName
    assert overlay.PatientOrientation == scan.PatientOrientation
    assert overlay.SourceImageSequence[0].ReferencedSOPInstanceUID == scan.SOPInstanceUID
    assert locate_tints(overlay.pixel_array, WIDTH, HEIGHT)[:2] == (pytest.approx(SPOT, abs=0.012), None)
    assert parse_report(encode_dataset(report))[1]["Algorithm Version"] in overlay.ImageComments
    text = recognize_panel_text(overlay.pixel_array)
    for expected in ["bright positive", "dark negative", VENDOR, "never</span>", "Version:"]:
        assert expected.replace(" ", "") in text
    contents = encode_dataset(scan)
    request_id = gateway.send_request("/v1/models/chest/infer", contents).json["request_id"]
    picture = Image.open(io.BytesIO(gateway.send_request(f"/v1/requests/{request_id}/overlay", contents).body))
    assert "<u>Doe</u>%s&amp;" in recognize_panel_text(np.asarray(picture))


def test_stored_overlay_shows_no_identifier_that_a_correction_could_change(gateway):
    overlays = []
    for index in range(2):
        patient = {"PatientName": f"Name{index}", "PatientID": f"ID{index}", "AccessionNumber": f"A{index}"}
        scan = create_spot_scan(**patient, StudyDate=f"2026020{index + 1}")
        gateway.store_scans([scan])
        overlays.append(wait_for_instances(gateway, scan)[0])
    assert overlays[0].PixelData == overlays[1].PixelData
    assert overlays[0].BurnedInAnnotation == "YES"  # The scan itself may show identifiers.


@pytest.mark.parametrize(
    ("character_set", "name", "equivalent_name"),
    [
        ("ISO_IR 100", "Zoë^Müller".encode("latin-1"), "Zoë^Müller"),
        ("ISO_IR 144", "Иванов".encode("iso8859-5"), "Иванов"),
        ("ISO_IR 127", "قباني".encode("iso8859-6"), "قباني"),
        ("ISO_IR 192", b"Doe\r\nPositive\xff", "Doe  Positive\ufffd"),
    ],
)
@pytest.mark.filterwarnings("ignore:Failed to decode")
def test_picture_shows_a_name_alike_in_each_character_set(gateway, tmp_path, character_set, name, equivalent_name):
    def draw_picture(character_set, name):
        placeholder = "X" * 32
        contents = encode_dataset(create_spot_scan(SpecificCharacterSet=character_set, PatientName=placeholder))
        path = tmp_path / "scan.dcm"
        path.write_bytes(contents.replace(placeholder.encode(), name.ljust(len(placeholder))))
        request_id = gateway.wait_for_result(gateway.submit_scan(path).json["request_id"])["request_id"]
        return Image.open(
            io.BytesIO(gateway.send_request(f"/v1/requests/{request_id}/overlay", path.read_bytes()).body)
        )

    picture = draw_picture(character_set, name)
    assert picture == draw_picture("ISO_IR 192", equivalent_name.encode())
    assert picture != draw_picture("ISO_IR 192", equivalent_name[:-1].encode())


def test_pixels_survive_a_crash_and_leave_with_the_delivery(run_twinfer, start_cluster_on_each_spool, model, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster_on_each_spool, tmp_path, model=model) as gateway:
        gateway.pacs.select_status = lambda instance: SUCCESS if instance.Modality == "SR" else OUT_OF_RESOURCES
        scan = create_spot_scan()
        gateway.store_scans([scan])
        gateway.cluster.kill_node("gateway0")
        gateway.cluster.restart_node("gateway0")
        assert gateway.pacs.wait_for_report(scan).Modality == "SR"
        wait_until(lambda: b"the overlay: the PACS answered" in gateway.send_request("/v1/reports").body)
        wait_until(lambda: gateway.get_metric("spool_used_bytes") > 50_000)
        gateway.pacs.select_status = lambda _: SUCCESS
        overlay, _ = wait_for_instances(gateway, scan)
        assert locate_tints(overlay.pixel_array, WIDTH, HEIGHT)[0] == pytest.approx(SPOT, abs=0.012)
        wait_until(lambda: gateway.get_metric("spool_used_bytes") < 15_000)  # The maps have 3,072 values.
        actions = [entry["action"] for entry in gateway.read_access_entries()]
        overlay_count = sum(instance.Modality != "SR" for instance in gateway.pacs.offered_reports)
        assert actions.count("send_report") >= overlay_count > 1


def test_erasure_removes_the_maps_and_the_pixels(run_twinfer, start_cluster_on_each_spool, model, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster_on_each_spool, tmp_path, model=model) as gateway:
        gateway.pacs.select_status = lambda _: OUT_OF_RESOURCES
        scan = create_spot_scan()
        gateway.store_scans([scan])
        wait_until(lambda: gateway.pacs.offered_reports and gateway.get_metric("spool_used_bytes") > 50_000, 60)
        (request,) = gateway.send_request("/v1/status").json["recent_requests"]
        path = f"/v1/requests/{request['request_id']}/overlay"
        assert gateway.send_request(path, encode_dataset(scan)).status == 200
        gateway.run_requests_command("erase", "--patient-id", scan.PatientID)
        assert gateway.send_request(path, encode_dataset(scan)).status == 404
        wait_until(lambda: gateway.get_metric("spool_used_bytes") == 0)


def test_each_model_scores_the_images_that_it_accepts(run_twinfer, start_cluster, model, tmp_path):
    flags = ["--modalities", "*", "--body-parts", "*", "--views", "*"]
    general = compile_spot_model(run_twinfer, tmp_path, *flags, name="general", labels=["normal", "claire", "foncée"])
    settings = ['dicom.models=["chest", "general"]', "dicom.reports.overlays=true"]
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model) as gateway:
        chest, knee = create_spot_scan(), create_spot_scan(BodyPartExamined="KNEE")
        with gateway.open_association() as association:
            assert association.send_c_store(chest).Status == OUT_OF_RESOURCES  # One model is not published yet.
        gateway.cluster.publish_model(general)
        wait_until(lambda: gateway.send_request("/v2/models/general").status == 200)
        gateway.store_scans([chest, knee])
        instances = [*wait_for_instances(gateway, chest, 4), *wait_for_instances(gateway, knee)]
        names = [instance.ContributingEquipmentSequence[0].ManufacturerModelName for instance in instances]
        assert (sorted(names[:4]), names[4:]) == (["chest", "chest", "general", "general"], ["general", "general"])
        overlay = pydicom.dcmread(io.BytesIO(encode_dataset(instances[4])))
        assert "foncée" in overlay.ImageComments
        for instance in instances[4:]:
            assert_conformance(instance, tmp_path)
        with gateway.open_association(sop_class=uid.SecondaryCaptureImageStorage) as association:
            assert association.send_c_store(overlay).Status == 0xB006  # A PACS may forward every image.
        assert len(gateway.send_request("/v1/status").json["recent_requests"]) == 3


def test_models_with_other_preprocessing_get_their_own_inputs(run_twinfer, start_cluster, model, tmp_path):
    variants = {"cropped": ["--crop-fraction", "0.5"], "stretched": ["--windowing", "min-max"]}
    models = {
        name: compile_spot_model(run_twinfer, tmp_path, *FINDING_FLAGS, *flags, name=name)
        for name, flags in variants.items()
    }
    settings = ['dicom.models=["cropped", "chest", "stretched"]']
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model) as gateway:
        for name, path in models.items():
            gateway.cluster.publish_model(path)
            wait_until(lambda name=name: gateway.send_request(f"/v2/models/{name}").status == 200)
        gateway.store_scans([scan := create_spot_scan(WindowWidth=300)])
        reports = [instance for instance in wait_for_instances(gateway, scan, 6) if instance.Modality == "SR"]
    scores = {
        report.ContributingEquipmentSequence[0].ManufacturerModelName: parse_content(report)["scores"]
        for report in reports
    }
    scan_path = write_dataset(scan, tmp_path / "scan")
    for name, path in (models | {"chest": model}).items():
        assert scores[name] == json.loads(run_twinfer("reference", path, scan_path, "--json").stdout)["scores"]
    assert len({tuple(values.values()) for values in scores.values()}) == 3


@pytest.mark.parametrize("is_disabled", [False, True])
def test_report_arrives_without_an_overlay(run_twinfer, start_cluster, model, tmp_path, is_disabled):
    settings = ["dicom.reports.overlays=false"] if is_disabled else []
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings, model=model) as gateway:
        if not is_disabled:
            contexts = gateway.pacs.server.contexts
            contexts[:] = [
                context for context in contexts if context.abstract_syntax != uid.SecondaryCaptureImageStorage
            ]
        gateway.store_scans([create_spot_scan()])
        wait_until(lambda: gateway.get_metric('dicom_report_attempts_total{outcome="delivered"}') == 1, 60)
        assert [instance.Modality for instance in gateway.pacs.offered_reports] == ["SR"]
        assert gateway.get_metric('dicom_overlay_attempts_total{outcome="unsupported"}') == (0 if is_disabled else 1)


def test_failed_request_gets_a_picture_without_a_tint(run_twinfer, start_cluster, model, tmp_path):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, ["live_timeout_s=1"], model=model) as gateway:
        wait_until(lambda: gateway.send_request("/v2/models/chest").status == 200)
        gateway.cluster.kill_node("pair0-party1")
        scan = create_spot_scan()
        gateway.store_scans([scan])
        overlay, report = wait_for_instances(gateway, scan)
    assert overlay.SeriesDescription == "Model failure: chest"
    assert "Noresult" in recognize_panel_text(overlay.pixel_array)
    assert locate_tints(overlay.pixel_array, WIDTH, HEIGHT)[:2] == (None, None)
    assert_conformance(report, tmp_path)
    assert highdicom.sr.srread(io.BytesIO(encode_dataset(report))).content.get_image_measurement_groups() == []


def test_status_page_shows_the_overlay_only_to_the_uploader(gateway, browser, tmp_path):
    gateway.store_scans([create_spot_scan()])
    browser.get(gateway.url)
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#requests tr"))
    path = write_dataset(create_spot_scan(PatientName="<img src=x>"), tmp_path / "<img src=x>.dcm")
    browser.find_element(By.ID, "file-input").send_keys(str(path))
    (image,) = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "main img"), 60)
    wait_until(lambda: image.get_property("naturalWidth") > 0 and count_tinted_pixels(image) > 1000)
    assert browser.find_element(By.CLASS_NAME, "findings").text == "Positive findings: bright"
    browser.save_screenshot(tmp_path / "page.png")
    browser.switch_to.new_window()
    browser.get(gateway.url)
    wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#requests tr"))
    assert browser.find_elements(By.CSS_SELECTOR, "main img") == []


@contextlib.contextmanager
def open_overlay_in_orthanc(start_cluster, browser, model, scan, directory):
    """Routes `scan` through Orthanc, and yields the viewer's canvas and the overlay."""
    orthanc = Orthanc(directory)
    settings = [f"dicom.reports.address=127.0.0.1:{orthanc.dicom_port}", "dicom.reports.ae_title=ORTHANC"]
    (plugin,) = REPOSITORY.glob("build/services/orthanc-webviewer/usr/share/orthanc/plugins/*.so")
    with (
        start_cluster(gateways=1, round_trip_ms=0, gateway_set=settings) as cluster,
        orthanc.run_process(cluster.get_node("gateway0")["dicom_port"], Plugins=[str(plugin)]),
    ):
        cluster.publish_model(model)
        orthanc.send_request(
            "/modalities/twinfer/store", json.loads(orthanc.send_request("/instances", encode_dataset(scan)))["ID"]
        )
        query = json.dumps({"Level": "Series", "Query": {"Modality": "OT"}, "Expand": True})
        (series,) = wait_until(lambda: json.loads(orthanc.send_request("/tools/find", query)), 300)
        overlay = pydicom.dcmread(io.BytesIO(orthanc.send_request(f"/instances/{series['Instances'][0]}/file")))
        for instance in (overlay, pydicom.dcmread(io.BytesIO(orthanc.wait_for_report(scan)))):
            assert_conformance(instance, directory)
        browser.get(f"http://127.0.0.1:{orthanc.http_port}/web-viewer/app/viewer.html?series={series['ID']}")
        yield wait_until(lambda: browser.find_elements(By.TAG_NAME, "canvas"))[0], overlay
        browser.save_screenshot(directory / "viewer.png")


def wait_until_shown(canvas, overlay):
    """The viewer fits the image into the centre of its canvas."""

    def compute_difference():
        shown = Image.open(io.BytesIO(canvas.screenshot_as_png)).convert("RGB")
        expected = ImageOps.pad(Image.fromarray(overlay.pixel_array), shown.size)
        return np.abs(np.asarray(shown, int) - np.asarray(expected)).mean()

    wait_until(lambda: compute_difference() < 5, 60)


def test_orthanc_viewer_shows_the_overlay(start_cluster, browser, model, tmp_path):
    with open_overlay_in_orthanc(start_cluster, browser, model, create_spot_scan(), tmp_path) as (canvas, overlay):
        wait_until_shown(canvas, overlay)
        assert count_tinted_pixels(canvas) > 5000


def test_orthanc_viewer_shows_a_real_scan(run_twinfer, start_cluster, browser, shared_data, tmp_path):
    arguments = [
        "--name",
        "chest",
        "--calibration",
        shared_data / "scans/calibration",
        "--output",
        tmp_path / "chest.twm",
    ]
    arguments += ["--vendor", "twinfer demo", "--intended-use", "Not a medical device."]
    run_twinfer("model", "compile", REPOSITORY / "models/chest_small.onnx", *arguments, *FINDING_FLAGS)
    bacterial = Image.open(sorted(shared_data.glob("scans/full_size/*"))[3]).convert("L")
    scan = create_image_dataset(np.asarray(bacterial), 8)
    with open_overlay_in_orthanc(start_cluster, browser, tmp_path / "chest.twm", scan, tmp_path) as (canvas, overlay):
        wait_until_shown(canvas, overlay)
        assert "bacterial: positive" in overlay.ImageComments
