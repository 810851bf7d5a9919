"""Descriptions whose further words must not change an image's eligibility."""

import pytest
from harness.dicom_files import create_image_dataset, write_dataset
from image_fixtures import IdentityModel, create_samples

DOSE_SCREENS = [
    {"ViewPosition": "", "ImageType": ["DERIVED", "SECONDARY"], "SeriesDescription": text}
    for text in ("Chest Radiation Dose", "Thorax Dosis", "Chest Dose Protocol")
]
OTHER_VIEWS = [
    {"ViewPosition": "AP", "SeriesDescription": "Chest decubitus AP + grid"},
    {"ViewPosition": "AP", "SeriesDescription": "Chest oblique AP + grid"},
    {"ViewPosition": "PA", "SeriesDescription": "Chest RAO PA & ribs"},
    {"ViewPosition": "", "ProtocolName": "Chest decubitus AP + grid"},
    {"ViewPosition": "", "ProtocolName": "Chest lateral arms in front"},
]
FRONTAL_IMAGES = [
    {"ViewPosition": "PA", "SeriesDescription": text}
    for text in (
        "胸部后前位及侧位",
        "胸部後前位+側位",
        "흉부 후전면 및 측면",
        "Hrudník zadopřední a boční",
        "Klatka piersiowa tylno-przednie i boczne",
        "Thorax achter-voorwaarts en dwars",
        "Akciğer arka-ön ve yan",
        "ОГК передняя и боковая",
    )
]


@pytest.mark.parametrize(
    ("cases", "is_eligible"), [(DOSE_SCREENS, False), (OTHER_VIEWS, False), (FRONTAL_IMAGES, True)]
)
def test_further_words_keep_the_eligibility(run_twinfer, tmp_path, cases, is_eligible):
    model = IdentityModel(run_twinfer, tmp_path)
    for attributes in cases:
        dataset = create_image_dataset(create_samples(12), 12, SpecificCharacterSet="ISO_IR 192", **attributes)
        result = model.classify_scan(write_dataset(dataset, tmp_path / "scan.dcm"))
        assert (result["status"] == "succeeded") == is_eligible, attributes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROFILE is listed as a lateral view")
def test_the_name_of_a_processing_profile_is_no_view(run_twinfer, tmp_path):
    dataset = create_image_dataset(create_samples(12), 12, ViewPosition="PA", SeriesDescription="Chest Default Profile")
    result = IdentityModel(run_twinfer, tmp_path).classify_scan(write_dataset(dataset, tmp_path / "scan.dcm"))
    assert result["status"] == "succeeded"
