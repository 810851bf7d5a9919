"""Which images a model scores: the attributes, the pixels, and the same answer on every interface."""

import json
import re

import numpy as np
import pytest
from conftest import fetch_text, wait_until
from harness.dicom_files import convert_with_dcmtk, create_image_dataset, write_dataset
from image_fixtures import IdentityModel, create_samples
from mock_pacs import OUT_OF_RESOURCES, SUCCESS, start_reporting_gateway
from PIL import Image
from pydicom import Dataset, uid
from small_models import ACCEPT_EVERY_IMAGE, compile_linear_model

FILTERED = 0xB006
SAMPLES = create_samples(12)
FULL_WINDOW = {"WindowCenter": 2048, "WindowWidth": 4096}
DICOM_TYPE = {"Content-Type": "application/dicom"}
NO_VIEW, NO_BODY_PART = {"ViewPosition": ""}, {"BodyPartExamined": ""}

pytestmark = pytest.mark.filterwarnings("ignore:Invalid value for VR")


def create_codes(value, meaning):
    item = Dataset()
    item.CodeValue, item.CodingSchemeDesignator, item.CodeMeaning = value, "SCT", meaning
    return [item]


def write_scan(directory, samples=SAMPLES, **attributes):
    return write_dataset(create_image_dataset(samples, 12, **attributes), directory / "scan.dcm")


def parse_cause(message):
    return re.search(r"ineligible \((\w+)\)", message)[1]


def find_cause(model, path):
    """Returns None for a scored image."""
    result = model.classify_scan(path)
    return None if result["status"] == "succeeded" else parse_cause(result["error"])


@pytest.fixture(scope="module")
def chest_model(run_twinfer, tmp_path_factory):
    return IdentityModel(run_twinfer, tmp_path_factory.mktemp("chest"))


ATTRIBUTE_CASES = [
    (None, {}),
    (None, {"Modality": "DX"}),
    ("view", NO_VIEW),
    (
        None,
        {"SOPClassUID": uid.SecondaryCaptureImageStorage, "ImageType": "DERIVED\\SECONDARY", "ConversionType": "WSD"},
    ),
    *[(None, {"BodyPartExamined": value}) for value in ["PORT CHEST", "CHESTABDOMEN", "CHEST_PA", "Thorax", "CHEST\0"]],
    (None, {**NO_BODY_PART, "AnatomicRegionSequence": create_codes("51185008", "Brustkorb")}),
    (None, {**NO_BODY_PART, "AnatomicRegionSequence": create_codes("X1", "Chest")}),
    (None, {"AnatomicRegionSequence": create_codes("X1", "Brustkorb")}),
    (None, {"ViewPosition": "AP SUPINE"}),
    (None, {"SeriesDescription": "Chest PA and lateral"}),
    (None, {"SeriesDescription": "Bilateral lungs, latest, low dose"}),
    (None, {**NO_VIEW, "ViewCodeSequence": create_codes("R-40888", "p-a")}),
    (None, {"QualityControlImage": "NO", "PresentationIntentType": "FOR PRESENTATION"}),
    ("modality", {"Modality": "CT"}),
    ("modality", {"Modality": ""}),
    *[
        ("body_part", {"BodyPartExamined": value})
        for value in ["KNEE", "ABDOMEN", "TSPINE", "THORAX SPINE", "CHESTNUT"]
    ],
    ("body_part", {"AnatomicRegionSequence": create_codes("72696002", "Knee")}),
    ("body_part", {"BodyPartExamined": "HAND", "AnatomicRegionSequence": create_codes("51185008", "Chest")}),
    ("no_body_part", {**NO_BODY_PART, "StudyDescription": "Chest"}),
    *[("view", {"ViewPosition": value}) for value in ["LL", "RL", "LATERAL", "LLD", "AP OBLIQUE", "XYZ"]],
    ("view", {**NO_VIEW, "ViewCodeSequence": create_codes("399173006", "links")}),
    ("view", {**NO_VIEW, "ViewCodeSequence": create_codes("261665006", "Unknown")}),
    (None, {**NO_VIEW, "ViewCodeSequence": create_codes("261665006", "Unknown"), "ProtocolName": "Chest PA"}),
    ("view", {**NO_VIEW, "ViewCodeSequence": create_codes("261665006", "Unknown"), "ProtocolName": "Chest lateral"}),
    *[("view", {**NO_VIEW, "SeriesDescription": value}) for value in ["CHESTLL", "CHESTRAO", "CHEST DECUBS"]],
    *[("not_anatomy", {"SeriesDescription": value}) for value in ["Screen Shot", "Screen Capture"]],
    ("quality_control", {"SeriesDescription": "ChestPhantom"}),
    ("view", {**NO_VIEW, "ViewCodeSequence": create_codes("X1", "right lateral")}),
    ("view", {**NO_VIEW, "ViewCodeSequence": create_codes("399061009", "axial")}),
    ("view", {"ViewCodeSequence": create_codes("399312000", "antero-posterior oblique")}),
    *[("view", {**NO_VIEW, "PatientOrientation": value}) for value in ["A\\F", "P\\F", "H\\AL", "L\\P"]],
    ("view", {"PatientOrientation": "A\\F"}),
    *[
        ("view", {**NO_VIEW, "SeriesDescription": value})
        for value in ["Chest LAT", "W033 Chest Lat.", "CHEST_LATERAL2", "Thorax seitlich", "Chest PA and lateral"]
    ],
    *[("view", {**NO_VIEW, "SeriesDescription": value}) for value in ["ChestLat", "THORAXLEFTLATERAL", "CHESTPALAT"]],
    *[(None, {"BodyPartExamined": value}) for value in ["PORTABLECHEST", "CHESTPA", "CHESTABD"]],
    *[("body_part", {"BodyPartExamined": value}) for value in ["THORAXSPINE", "ROCHESTER"]],
    ("view", {**NO_VIEW, "ProtocolName": "Chest lateral"}),
    ("view", {**NO_VIEW, "AcquisitionDeviceProcessingDescription": "CHEST,LAT"}),
    ("for_processing", {"PresentationIntentType": "FOR PROCESSING"}),
    ("for_processing", {"SOPClassUID": uid.DigitalXRayImageStorageForProcessing}),
    ("quality_control", {"QualityControlImage": "YES"}),
    ("quality_control", {"QualityControlSubject": "YES"}),
    ("quality_control", {"SeriesDescription": "Daily QC phantom"}),
    ("not_anatomy", {"ImageType": "DERIVED\\SECONDARY\\DOSE_INFO"}),
    ("not_anatomy", {"ImageType": "DERIVED\\SECONDARY\\SCREEN SAVE"}),
    ("not_anatomy", {"SeriesDescription": "Dose Report"}),
    ("not_anatomy", {"ConversionType": "SD"}),
    *[("not_anatomy", {"SeriesDescription": value}) for value in ["Radiation dose", "Chest PA dose summary"]],
    ("not_anatomy", {"SeriesDescription": "Chest dose", "SOPClassUID": uid.SecondaryCaptureImageStorage}),
    *[(None, {"SeriesDescription": value}) for value in ["Chest PA half dose", "Thorax reduzierte Dosis"]],
    *[(None, {"ViewPosition": value, "ProtocolName": "Chest AP"}) for value in ["UNKNOWN", "SUPINE", "SEMI ERECT"]],
    ("view", {"ViewPosition": "SUPINE", "ProtocolName": "Chest lateral"}),
    *[
        (cause, {**NO_VIEW, "PatientOrientation": "L\\F", "ProtocolName": value})
        for cause, value in [
            ("view", "Chest decubitus"),
            ("view", "Chest RAO"),
            (None, "Chest AP"),
            ("view", "Chest lateral"),
        ]
    ],
    *[("view", {**NO_VIEW, "BodyPartExamined": value}) for value in ["CHESTLAT", "CHEST DECUB"]],
    *[("body_part", {"AnatomicRegionSequence": create_codes(code, "Knie")}) for code in ["72696002", "T-D9200"]],
]
JAPANESE, UNICODE = ["", "ISO 2022 IR 87"], "ISO_IR 192"
# The character set, and descriptions of a frontal view, of another view, and of an examination with both.
DESCRIPTION_CASES = [
    (JAPANESE, "胸部正面", "胸部側面", "胸部正面・側面"),
    (["ISO 2022 IR 13", "ISO 2022 IR 87"], "胸部立位正面 P→A", "胸部側臥位正面", "胸部正側"),
    (UNICODE, "胸部正面", "胸部側面", "胸部\uff30\uff21+\uff2c\uff21\uff34"),
    ("GB18030", "胸部正位", "胸部侧位", "胸部正侧位"),
    (["", "ISO 2022 IR 149"], "흉부 정면", "흉부 측면", "흉부 정면 측면"),
    ("ISO_IR 144", "ОГК прямая", "ОГК боковая", "ОГК в прямой и боковой проекции"),
    ("ISO_IR 101", "Mellkas álló", "Mellkas oldalirányú", "Hrudník PA a boční"),
    ("ISO_IR 100", "Thorax décubitus dorsal", "Thorax latéral", "THORAX FACE + PROFIL"),
    ("ISO_IR 100", "Thorax p. a.", "Thorax l.seitlich", "TORAX FRENTE Y PERFIL"),
    ("ISO_IR 100", "Chest P.A.Erect", "Chest L.Lateral", "CHEST P/A AND LATERAL"),
    ("ISO_IR 100", "Torace a.p.", "Torace l.l.", "Thorax p-a/lat"),
    ("ISO_IR 100", "Chest AP", "Chest AP left and R.Decubitus", "CHEST PA AND LAT"),
]


@pytest.mark.parametrize(("expected_cause", "attributes"), ATTRIBUTE_CASES)
def test_default_is_a_frontal_chest_radiograph(chest_model, tmp_path, expected_cause, attributes):
    assert find_cause(chest_model, write_scan(tmp_path, **attributes)) == expected_cause


@pytest.mark.parametrize(("character_set", "frontal", "other", "both"), DESCRIPTION_CASES)
def test_view_in_a_description(chest_model, tmp_path, character_set, frontal, other, both):
    for description, view_position, expected_cause in [
        (frontal, "AP", None),
        (other, "", "view"),
        (other, "AP", "view"),
        (both, "PA", None),
        (both, "", "view"),
    ]:
        attributes = {"SeriesDescription": description, "ViewPosition": view_position}
        path = write_scan(tmp_path, SpecificCharacterSet=character_set, **attributes)
        assert find_cause(chest_model, path) == expected_cause, attributes


def add_marker(samples, value):
    marked = samples.copy()
    marked[:4, :4] = value
    return marked


NOISE = np.random.default_rng(0).integers(0, 6, (100, 100), dtype=np.uint16)


@pytest.mark.parametrize(
    ("samples", "attributes"),
    [
        (0 * NOISE, {}),
        (0 * NOISE + 4095, FULL_WINDOW),
        (NOISE + 2000, FULL_WINDOW),
        (NOISE + 2000, {}),
        (add_marker(NOISE, 4095), FULL_WINDOW),
        (0 * NOISE, {"PixelPaddingValue": 0}),
    ],
)
def test_blank_dicom_image_is_ineligible(chest_model, tmp_path, samples, attributes):
    assert find_cause(chest_model, write_scan(tmp_path, samples, **attributes)) == "no_contrast"


@pytest.mark.parametrize("extension", ["png", "jpg", "tif"])
def test_image_file_needs_only_contrast(run_twinfer, tmp_path, extension):
    """Neither the padding nor the equalisation gives a blank image contrast."""
    model = IdentityModel(run_twinfer, tmp_path, "--resize", "letterbox", "--equalize", "opencv")
    path = tmp_path / f"scan.{extension}"
    for pixels, expected_cause in [(NOISE[:50] // 3 + 200, "no_contrast"), (create_samples(4, 50, 100), None)]:
        Image.fromarray(pixels.astype(np.uint8)).save(path)
        assert find_cause(model, path) == expected_cause


def test_colour_overlay_in_dicom_is_ineligible(chest_model, tmp_path):
    pixels = np.dstack([create_samples(8)] * 3)
    pixels[4:8, 4:8] = [255, 0, 0]
    assert find_cause(chest_model, write_dataset(create_image_dataset(pixels, 8), tmp_path / "scan")) == "colour"


def test_vendor_declares_other_lists(run_twinfer, tmp_path):
    flags = ["--modalities", "dx, MG", "--body-parts", "knee,BREAST", "--views", "LL,MLO"]
    model = IdentityModel(run_twinfer, tmp_path, *flags)
    knee = {"Modality": "DX", "BodyPartExamined": "KNEE", "ViewPosition": "LL"}
    for expected_cause, attributes in [
        (None, {}),
        (None, {"SeriesDescription": "Knee lateral", "PatientOrientation": "A\\F"}),
        ("view", {"ViewPosition": "", "SeriesDescription": "Knee lateral", "PatientOrientation": "A\\F"}),
        (None, {"Modality": "MG", "BodyPartExamined": "BREAST", "ViewPosition": "MLO", "PatientOrientation": "A\\FR"}),
        ("modality", {"Modality": "CR"}),
        ("body_part", {"BodyPartExamined": "CHEST"}),
        ("view", {"ViewPosition": "RL"}),
        ("view", {"ViewPosition": "AP"}),
    ]:
        assert find_cause(model, write_scan(tmp_path, **knee | attributes)) == expected_cause, attributes


def test_asterisks_accept_every_decodable_image(run_twinfer, tmp_path):
    model = IdentityModel(run_twinfer, tmp_path, *ACCEPT_EVERY_IMAGE)
    for _, attributes in ATTRIBUTE_CASES:
        assert find_cause(model, write_scan(tmp_path, **attributes)) is None, attributes
    assert find_cause(model, write_scan(tmp_path, 0 * SAMPLES)) is None


@pytest.mark.parametrize(
    ("orientation", "store_image"),
    [
        ("L\\F", lambda upright: upright),
        ("R\\F", np.fliplr),
        ("L\\H", np.flipud),
        ("R\\H", lambda upright: np.rot90(upright, 2)),
        ("F\\R", np.rot90),
        ("HP\\LA", lambda upright: np.rot90(upright, -1)),
        ("F\\L", np.transpose),
        ("H\\R", lambda upright: np.rot90(upright, 2).T),
        ("L\\L", lambda upright: upright),
    ],
)
def test_chest_is_turned_upright(chest_model, tmp_path, orientation, store_image):
    upright = create_samples(12, 40, 24)
    expected = chest_model.read_gray_levels(write_scan(tmp_path, upright))
    path = write_scan(tmp_path, store_image(upright), PatientOrientation=orientation)
    assert np.array_equal(chest_model.read_gray_levels(path), expected)


class ScoredPictureError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=ScoredPictureError, reason="only attributes name a body part and a view")
def test_other_picture_without_contradicting_attributes_is_refused(chest_model, tmp_path):
    Image.fromarray((SAMPLES >> 4).astype(np.uint8)).save(png_path := tmp_path / "no_radiograph.png")
    lateral_path = write_scan(tmp_path, ViewPosition="AP", SeriesDescription="Kifua upande")
    statuses = {chest_model.classify_scan(path)["status"] for path in (png_path, lateral_path)}
    if "succeeded" in statuses:
        raise ScoredPictureError
    assert statuses == {"failed"}


def test_declared_term_is_turned_upright_or_refused(run_twinfer, tmp_path):
    flags = ["--modalities", "CR,DR,ZZ", "--body-parts", "CHEST,RIB,HEART,KIFUA,THUMB"]
    model = IdentityModel(run_twinfer, tmp_path, *flags)
    expected = model.read_gray_levels(write_scan(tmp_path))
    for attributes in [{"Modality": "DR"}, {"BodyPartExamined": "RIB"}, {"BodyPartExamined": "HEART"}]:
        path = write_scan(tmp_path, np.rot90(SAMPLES, 2), PatientOrientation="R\\H", **attributes)
        assert np.array_equal(model.read_gray_levels(path), expected), attributes
    for attributes in [{"Modality": "ZZ"}, {"BodyPartExamined": "KIFUA"}]:
        assert find_cause(model, write_scan(tmp_path, PatientOrientation="L\\F", **attributes)) is None
        assert find_cause(model, write_scan(tmp_path, PatientOrientation="R\\H", **attributes)) == "view"
    path = write_scan(tmp_path, BodyPartExamined="THUMB", PatientOrientation="R\\H")
    assert np.array_equal(model.read_gray_levels(path), expected)


def test_lateral_view_is_never_mirrored_and_a_limb_stays_as_stored(run_twinfer, tmp_path):
    model = IdentityModel(run_twinfer, tmp_path, *ACCEPT_EVERY_IMAGE)
    expected = model.read_gray_levels(write_scan(tmp_path))
    for turn_count, orientation in enumerate(["P\\F", "F\\A", "A\\H", "H\\P"]):
        path = write_scan(tmp_path, np.rot90(SAMPLES, turn_count), PatientOrientation=orientation)
        assert np.array_equal(model.read_gray_levels(path), expected), orientation
    path = write_scan(tmp_path, BodyPartExamined="HAND", PatientOrientation="R\\H")
    assert np.array_equal(model.read_gray_levels(path), expected)


@pytest.mark.parametrize("shift", [-2, 0, 2, 70_000])
def test_attributes_beyond_the_first_128_kib_count(chest_model, tmp_path, shift):
    """With a shift of 0, the first 128 KiB end between two elements, so they parse without an error."""
    attributes = {**NO_VIEW, "ViewCodeSequence": create_codes("399067008", "lateral")}
    dataset = create_image_dataset(SAMPLES, 12, ICCProfile=b"", **attributes)
    offset = write_dataset(dataset, tmp_path / "scan.dcm").read_bytes().index(b"\x54\x00\x20\x02SQ")
    dataset.ICCProfile = bytes(2**17 - offset + shift)
    assert find_cause(chest_model, write_dataset(dataset, tmp_path / "scan.dcm")) == "view"
    dataset.ICCProfile = np.random.default_rng(0).bytes(2**17 + shift)
    assert find_cause(chest_model, convert_with_dcmtk(dataset, tmp_path, "dcmconv", "+td")) == "view"


def test_real_chest_scans_are_scored_and_other_samples_are_not(chest_model, shared_data):
    for entry in json.loads((shared_data / "dicom/index.json").read_text()):
        if entry["expected"] == "accept":
            cause = find_cause(chest_model, shared_data / "dicom" / entry["file"])
            assert (cause is None) == entry["is_chest_radiograph"], entry["file"]


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, tmp_path_factory):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path_factory.mktemp("gateway")) as running_gateway:
        yield running_gateway


def store_scan(gateway, dataset):
    with gateway.open_association(sop_class=dataset.SOPClassUID) as association:
        return association.send_c_store(dataset)


def upload_file(gateway, path, model="chest"):
    return gateway.send_request(f"/v1/models/{model}/infer", path.read_bytes())


@pytest.mark.parametrize(
    ("cause", "samples", "attributes"),
    [
        ("modality", SAMPLES, {"Modality": "CT"}),
        ("body_part", SAMPLES, {"BodyPartExamined": "LEG"}),
        ("view", SAMPLES, {**NO_VIEW, "SeriesDescription": "Chest LAT"}),
        ("no_contrast", 0 * SAMPLES, {}),
    ],
)
def test_every_interface_refuses_and_the_gateway_counts(run_twinfer, gateway, tmp_path, cause, samples, attributes):
    dataset = create_image_dataset(samples, 12, **attributes)
    (tmp_path / "scans").mkdir()
    path = write_dataset(dataset, tmp_path / "scans/scan.dcm")
    counts = gateway.send_request("/v1/status").json["skipped_instances"]

    status = store_scan(gateway, dataset)
    assert (status.Status, parse_cause(status.ErrorComment)) == (FILTERED, cause)
    assert gateway.send_request("/dicomweb/studies", path.read_bytes(), DICOM_TYPE).status == 202
    response = upload_file(gateway, path)
    assert (response.status, parse_cause(response.json["error"])) == (400, cause)
    counts[cause] += 3
    assert gateway.send_request("/v1/status").json["skipped_instances"] == counts
    metrics = fetch_text(gateway.cluster.get_node("gateway0")["metrics_url"])
    assert f'twinfer_gateway_skipped_instances_total{{cause="{cause}"}} {counts[cause]}\n' in metrics

    cluster_flags = ["--cluster", gateway.cluster.file, "--model", "chest"]
    result = json.loads(run_twinfer("infer", path, *cluster_flags, "--json", check=False).stdout)
    assert (result["status"], parse_cause(result["error"])) == ("failed", cause)
    load_flags = ["--scans", path.parent, "--rate", 100, "--duration-s", 1]
    load_flags += ["--verify", compile_linear_model(run_twinfer, tmp_path, "chest")]
    assert parse_cause(run_twinfer("load", *cluster_flags, *load_flags, check=False).stderr) == cause
    assert not gateway.pacs.find_reports(dataset)


def test_chest_scans_with_other_terms_get_reports(gateway):
    region = {**NO_BODY_PART, "AnatomicRegionSequence": create_codes("816094009", "Chest")}
    for attributes in [{"BodyPartExamined": "PORT CHEST"}, {"BodyPartExamined": "CHESTABDOMEN"}, region]:
        dataset = create_image_dataset(SAMPLES, 12, **attributes)
        assert store_scan(gateway, dataset).Status == SUCCESS
        assert "finding_0" in str(gateway.pacs.wait_for_report(dataset))


def test_site_filter_narrows_its_own_model_and_may_allow_an_absent_body_part(run_twinfer, start_cluster, tmp_path):
    settings = ['dicom.modalities=["CR", "CT"]', 'dicom.body_parts=["CHEST", "KNEE", ""]', 'dicom.views=["PA"]']
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path, settings) as gateway:
        gateway.cluster.publish_model(compile_linear_model(run_twinfer, tmp_path, "other"))
        for attributes, is_eligible, is_eligible_without_filter in [
            ({}, True, True),
            (NO_BODY_PART, True, False),
            ({"Modality": "DX"}, False, True),
            ({"ViewPosition": "AP"}, False, True),
            (NO_VIEW, False, False),
            ({**NO_VIEW, "SeriesDescription": "CHEST AP"}, False, True),
            ({"Modality": "CT"}, False, False),
            ({"BodyPartExamined": "KNEE"}, False, False),
        ]:
            dataset = create_image_dataset(SAMPLES, 12, **attributes)
            path = write_dataset(dataset, tmp_path / "scan.dcm")
            assert store_scan(gateway, dataset).Status == (SUCCESS if is_eligible else FILTERED), attributes
            assert upload_file(gateway, path).status == (200 if is_eligible else 400), attributes
            assert upload_file(gateway, path, "other").status == (200 if is_eligible_without_filter else 400), (
                attributes
            )


def test_model_without_labels_gets_no_dicom_scan_until_it_has_them(run_twinfer, start_cluster, tmp_path):
    dataset = create_image_dataset(SAMPLES, 12)
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path) as gateway:
        (labelled,) = tmp_path.glob("*.twm")
        version = gateway.cluster.publish_model(IdentityModel(run_twinfer, tmp_path).path)
        wait_for_version(gateway, version)
        status = store_scan(gateway, dataset)
        assert (status.Status, "--labels" in status.ErrorComment) == (OUT_OF_RESOURCES, True)
        assert "class_0" in upload_file(gateway, write_scan(tmp_path)).json["scores"]
        wait_for_version(gateway, gateway.cluster.publish_model(labelled))
        assert store_scan(gateway, dataset).Status == SUCCESS
        gateway.pacs.wait_for_report(dataset)
        assert ["class_0" in str(report) for report in gateway.pacs.offered_reports] == [False]


def wait_for_version(gateway, version):
    wait_until(lambda: gateway.send_request("/v2/models/chest").json.get("versions") == [version])


def test_lateral_view_in_an_unlisted_language_is_ineligible(chest_model, tmp_path):
    path = write_scan(tmp_path, **NO_VIEW, SpecificCharacterSet=UNICODE, SeriesDescription="Kifua kwa ubavu")
    assert find_cause(chest_model, path) == "view"
