"""Descriptions whose further words must not change an image's eligibility."""

import pytest
from harness.dicom_files import create_image_dataset, write_dataset
from image_fixtures import IdentityModel, create_samples
from pydicom import Dataset

DOSE_SCREENS = [
    {"ViewPosition": "", "ImageType": ["DERIVED", "SECONDARY"], "SeriesDescription": text}
    for text in ("Chest Radiation Dose", "Thorax Dosis", "Chest Dose Protocol", "Dose Overview Profile")
]
OTHER_VIEWS = [
    {"ViewPosition": "AP", "SeriesDescription": "Chest decubitus AP + grid"},
    {"ViewPosition": "AP", "SeriesDescription": "Chest oblique AP + grid"},
    {"ViewPosition": "PA", "SeriesDescription": "Chest RAO PA & ribs"},
    {"ViewPosition": "", "ProtocolName": "Chest decubitus AP + grid"},
    {"ViewPosition": "", "ProtocolName": "Chest upright and lateral"},
    {"ViewPosition": "", "ProtocolName": "Lungor i profil"},
    {"ViewPosition": "AP", "SeriesDescription": "Lungor i profil"},
    {"ViewPosition": "AP", "SeriesDescription": "Chest Room E LAT"},
    {"ViewPosition": "", "ProtocolName": "Chest lateral arms in front"},
    *[
        {"ViewPosition": "AP", "SeriesDescription": text}
        for text in (
            "CHEST,AP,DECUBITUS",
            "CHEST,AP,LATERAL DECUBITUS",
            "CHEST,AP,LAT,DECUB",
            "Chest AP, left lateral, decubitus",
            "Chest and lateral ribs",
            "Chest lateral + grid",
            "CHEST,AP,LAT,DECUB + GRID",
            "Chest AP left lateral with horizontal beam decubitus",
            "CHEST AP LAT W GRID DECUB",
        )
    ],
    *[{"ViewPosition": "", "SeriesDescription": text} for text in ("CHEST LTLAT", "CXRLAT", "CHEST LLATERAL")],
    *[{"ViewPosition": "", "SeriesDescription": text} for text in ("Torace față și profil", "CHEST PA/LAT/OBL")],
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
        "Torace postero-anteriore e laterale",
        "Thorax postéro-antérieur et profil",
        "Torace față și profil",
        "Θώρακος κατά μέτωπο και πλάγια",
        "Thorax etu ja sivu",
        "Thorax d.v./seitl.",
        "ОГК фронтальная и боковая",
        "흉부 정측면",
        "CHEST PA/LAT/OBL",
        "CHEST PA, LATERAL, OBLIQUE",
        "CHEST PA/LAT/DECUB",
        "CHEST PA WITH DECUBITUS",
        "CHEST PA, LATERAL AND OBLIQUE",
        "Chest PA/Lat with decubitus",
        "CHEST PA/LAT + OBL",
        "CHEST FRONTAL AND LATERAL WITH OBLIQUE",
    )
]
AMBIGUOUS_WORDS_OF_FRONTAL_IMAGES = [
    *[
        {"ViewPosition": "PA", "SeriesDescription": text}
        for text in ("Chest Default Profile", "Chest Profile 2", "Torace profilo adulto", "Tórax SIDA", "Chest Dr Yan")
    ],
    {"ViewPosition": "", "SeriesDescription": "Chest Profile 2", "PatientOrientation": "L\\F"},
    {"ViewPosition": "", "SeriesDescription": "Chest Default Profile"},
    {"ViewPosition": "", "SeriesDescription": "Chest PA Profile 2"},
    {"ViewPosition": "", "SeriesDescription": "Chest PA processing profile"},
    {"ViewPosition": "", "AcquisitionDeviceProcessingDescription": "Adult profile"},
]
AMBIGUOUS_WORDS_OF_LATERAL_IMAGES = [
    *[
        {"ViewPosition": "", "SeriesDescription": text}
        for text in ("Thorax profile", "Torace di profilo", "Lungor sida", "Thorax face + profile")
    ],
    {"ViewPosition": "", "SeriesDescription": "Thorax profile", "ProtocolName": "Thorax PA"},
    {"ViewPosition": "PROFILE"},
    *[
        {"ViewPosition": "", "SeriesDescription": text}
        for text in ("Chest Profile 2", "Thorax PA profile", "Thorax PA/profile 2", "Thorax PA profile 2 views")
    ],
    {"ViewPosition": "", "SeriesDescription": "Chest PA Profile 2", "PatientOrientation": "A\\F"},
]
JOINED_WORDS_OF_LATERAL_IMAGES = [
    {"ViewPosition": "", "SeriesDescription": text}
    for text in (
        "TORAXLAT",
        "ChestLtLat",
        "ChestLateralErect",
        "ChestLatL",
        "ChestLatLeft",
        "ChestLatLt",
        "ChestAPLatLeftDecub",
        "CHEST_PA_LAT_AND_OBL",
    )
]
JOINED_WORDS_OF_FRONTAL_IMAGES = [
    *[{"ViewPosition": "", "SeriesDescription": text} for text in ("TORAXPA", "ChestAPSupine", "ChestBilateralErect")],
    {"ViewPosition": "AP", "BodyPartExamined": "TORAXABDOMEN"},
    {"ViewPosition": "PA", "SeriesDescription": "CHEST_PA_LAT_AND_OBL"},
    {"ViewPosition": "PA", "SeriesDescription": "ChestErect and lateral"},
]
SIDED_AND_CAMEL_CASE_OTHER_VIEWS = [
    *[
        {"ViewPosition": "", attribute: text}
        for attribute in ("SeriesDescription", "ProtocolName")
        for text in ("CHEST XTABLE", "Chest X-table", "Chest cross-table", "ChestLatR", "CHESTLATR", "RoutineLatGrid")
    ],
    *[
        {"ViewPosition": "", "SeriesDescription": text}
        for text in ("THORAXSEITLICH", "RoutinePAwLat", "AdultLATLeft", "Chest LAteral", "TóraxPerfil")
    ],
    *[
        {"ViewPosition": "AP", "SeriesDescription": text}
        for text in ("ChestDecubL", "CHESTRDECUBITUS", "Chest AP LeftSideDecub", "Tórax AP decúbito lateral")
    ],
]
SIDED_AND_CAMEL_CASE_FRONTAL_IMAGES = [
    *[
        {"ViewPosition": "", "SeriesDescription": text}
        for text in ("ChestBiLateral", "Chest 14x17 table", "THORAX TABLE", "ChestLate", "ChestRLung", "AdultProfile")
    ],
    *[
        {"ViewPosition": "PA", "SeriesDescription": text}
        for text in ("RoutinePAwLat", "ChestPAandOblique", "AdultPALatR", "CHEST PA AND XTABLE", "ChestProfile2")
    ],
    {"ViewPosition": "AP", "SeriesDescription": "Tórax AP decúbito supino"},
]
# The lateral view, and both views.
TRANSLATED_DESCRIPTIONS = {
    "Rindkere külgvaade": "Rindkere otse- ja külgvaade",
    "Krūtinės ląstos šoninė": "Krūtinės ląstos tiesinė ir šoninė",
    "Prsni koš stransko": "Prsni koš PA in stransko",
    "صدر جانبي": "صدر أمامي و جانبي",
    "חזה צדדי": "חזה קדמי + צדדי",
    "胸部ラテラル": "胸部正面・ラテラル",
}
FRONTAL_IMAGES_BEFORE_A_SLASH = [
    {"ViewPosition": "PA", "SeriesDescription": text}
    for text in ("CHEST PA/DECUB", "CHEST PA/OBL", "Chest PA / lateral decubitus")
]
DECUBITUS_IMAGES_OF_TWO_VIEWS = [
    {"ViewPosition": "PA", "SeriesDescription": "CHEST/PA/DECUB"},
    {"ViewPosition": "PA", "SeriesDescription": "Thorax PA Linksseitenlage"},
    {"ViewPosition": "PA", "SeriesDescription": "CHEST DECUB PA/GRID"},
    {"ViewPosition": "", "SeriesDescription": "CHEST PA/DECUB"},
    {"ViewPosition": "AP LANDSCAPE", "SeriesDescription": "CHEST PA AND DECUB"},
    {"ViewPosition": "AP", "SeriesDescription": "TORAX PA Y DECUBITO LATERAL"},
    *[
        {"ViewPosition": "AP", "SeriesDescription": f"CHEST {text}"}
        for text in ("PA/DECUB", "AP/DECUB", "PA AND DECUB")
    ],
]
SECOND_IMAGES_AFTER_A_SLASH = [
    *[{"ViewPosition": view, "SeriesDescription": "CHEST PA/DECUB"} for view in ("AP LANDSCAPE", "FRONTAL")],
    *[{"ViewPosition": "AP", "SeriesDescription": text} for text in ("CHEST PA/OBL", "CHEST PA/LPO")],
    {"ViewPosition": "", "ProtocolName": "CHEST PA/DECUB"},
]
FRONTAL_IMAGES_OF_DECUBITUS_SERIES = [
    {"ViewPosition": "PA", "SeriesDescription": "TORAX PA Y DECUBITO LATERAL"},
    {"ViewPosition": "PA", "SeriesDescription": "TORAX PA PERFIL E DECUBITO LATERAL"},
    {"ViewPosition": "PA", "SeriesDescription": "Thorax PA und Linksseitenlage"},
    {"ViewPosition": "PA", "SeriesDescription": "CHEST 2V WITH DECUBS"},
    {"ViewPosition": "PA", "SeriesDescription": "CHEST PA OR AP WITH DECUB"},
    {"ViewPosition": "PA", "SeriesDescription": "CHESTPAANDDECUBITUS"},
    {"ViewPosition": "PA", "SeriesDescription": "CHEST 2V WITH BILATERAL DECUBS"},
    {"ViewPosition": "PA", "SeriesDescription": "CHEST PA W DECUBS"},
    {"ViewPosition": "PA", "SeriesDescription": "Thorax stehend und in Linksseitenlage"},
    {"ViewPosition": "AP", "SeriesDescription": "CHEST AP/PA AND DECUB"},
    {"ViewPosition": "AP", "SeriesDescription": "ThoraxDecubitusDorsalAP"},
]
REPORT_PICTURES = [
    {"SeriesDescription": "Chest PA report"},
    {"SeriesDescription": "Chest PA addendum to report"},
    {"SeriesDescription": "Chest PA report", "ImageType": ["DERIVED", "SECONDARY"]},
    {"SeriesDescription": "Chest PA for report", "ImageType": ["ORIGINAL", "PRIMARY", "REPORT"]},
    *[{"SeriesDescription": text, "ImageType": ["ORIGINAL", "PRIMARY"]} for text in ("Report", "Chest PA dose report")],
    {"SeriesDescription": "Chest Exposure Report", "ImageType": ["ORIGINAL", "PRIMARY"]},
]
RADIOGRAPHS_TO_REPORT = [
    {"SeriesDescription": "Chest PA for report", "ImageType": ["ORIGINAL", "PRIMARY"]},
    {"SeriesDescription": "CXR - do not report"},
]


@pytest.mark.parametrize(
    ("cases", "is_eligible"),
    [
        (DOSE_SCREENS, False),
        (OTHER_VIEWS, False),
        (FRONTAL_IMAGES, True),
        (AMBIGUOUS_WORDS_OF_FRONTAL_IMAGES, True),
        (AMBIGUOUS_WORDS_OF_LATERAL_IMAGES, False),
        (JOINED_WORDS_OF_LATERAL_IMAGES, False),
        (JOINED_WORDS_OF_FRONTAL_IMAGES, True),
        (SIDED_AND_CAMEL_CASE_OTHER_VIEWS, False),
        (SIDED_AND_CAMEL_CASE_FRONTAL_IMAGES, True),
        ([{"ViewPosition": "", "SeriesDescription": text} for text in TRANSLATED_DESCRIPTIONS], False),
        ([{"ViewPosition": "PA", "SeriesDescription": text} for text in TRANSLATED_DESCRIPTIONS.values()], True),
        (FRONTAL_IMAGES_BEFORE_A_SLASH, True),
        (DECUBITUS_IMAGES_OF_TWO_VIEWS, False),
        (SECOND_IMAGES_AFTER_A_SLASH, False),
        (FRONTAL_IMAGES_OF_DECUBITUS_SERIES, True),
        ([{"ViewPosition": "PA", "SeriesDescription": text} for text in ("ChestRLLpneumonia", "ThoraxRXTable")], True),
        (REPORT_PICTURES, False),
        (RADIOGRAPHS_TO_REPORT, True),
    ],
)
def test_further_words_keep_the_eligibility(run_twinfer, tmp_path, cases, is_eligible):
    model = IdentityModel(run_twinfer, tmp_path)
    for attributes in cases:
        dataset = create_image_dataset(create_samples(12), 12, SpecificCharacterSet="ISO_IR 192", **attributes)
        result = model.classify_scan(write_dataset(dataset, tmp_path / "scan.dcm"))
        assert (result["status"] == "succeeded") == is_eligible, attributes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the words may describe one lateral decubitus image")
def test_frontal_image_of_three_views_with_commas_is_eligible(run_twinfer, tmp_path):
    description = "CHEST PA, LATERAL, DECUBITUS"
    dataset = create_image_dataset(create_samples(12), 12, ViewPosition="PA", SeriesDescription=description)
    result = IdentityModel(run_twinfer, tmp_path).classify_scan(write_dataset(dataset, tmp_path / "scan.dcm"))
    assert result["status"] == "succeeded"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the frontal image may have the same attributes")
@pytest.mark.parametrize("text", ["CHEST 2V WITH DECUBS", "CHEST AP AND DECUB", "CHEST PA AND OBL"])
def test_further_view_with_a_frontal_view_position_is_ineligible(run_twinfer, tmp_path, text):
    dataset = create_image_dataset(create_samples(12), 12, ViewPosition="AP", SeriesDescription=text)
    result = IdentityModel(run_twinfer, tmp_path).classify_scan(write_dataset(dataset, tmp_path / "scan.dcm"))
    assert result["status"] != "succeeded"


def test_radiograph_described_with_the_word_report_is_eligible(run_twinfer, tmp_path):
    dataset = create_image_dataset(create_samples(12), 12, ViewPosition="AP", SeriesDescription="Chest AP for report")
    result = IdentityModel(run_twinfer, tmp_path).classify_scan(write_dataset(dataset, tmp_path / "scan.dcm"))
    assert result["status"] == "succeeded"


def test_anatomic_region_in_latin1_is_eligible_and_turned_upright(run_twinfer, tmp_path):
    model, region = IdentityModel(run_twinfer, tmp_path), Dataset()
    region.CodeValue, region.CodingSchemeDesignator, region.CodeMeaning = "1", "99LOCAL", "Tórax"
    attributes = {"BodyPartExamined": "", "AnatomicRegionSequence": [region], "SpecificCharacterSet": "ISO_IR 100"}
    datasets = [
        create_image_dataset(create_samples(12), 12),
        create_image_dataset(create_samples(12)[::-1], 12, PatientOrientation=["L", "H"], **attributes),
    ]
    expected, actual = (model.read_gray_levels(write_dataset(dataset, tmp_path / "scan.dcm")) for dataset in datasets)
    assert (actual == expected).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a report's picture may have the same attributes")
@pytest.mark.parametrize("text", ["Urgent report", "Chest PA urgent report"])
def test_radiograph_described_like_a_report_is_eligible(run_twinfer, tmp_path, text):
    dataset = create_image_dataset(create_samples(12), 12, SeriesDescription=text, ImageType=["ORIGINAL", "PRIMARY"])
    result = IdentityModel(run_twinfer, tmp_path).classify_scan(write_dataset(dataset, tmp_path / "scan.dcm"))
    assert result["status"] == "succeeded"
