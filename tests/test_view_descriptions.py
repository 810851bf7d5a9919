"""An image is scored only on positive evidence of its view, or after the hospital has approved its description."""

import json

import pytest
from conftest import parse_json_lines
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
        "Thorax etu ja sivu",
        "Thorax d.v./seitl.",
        "ОГК фронтальная и боковая",
        "흉부 정측면",
    )
]
FRONTAL_IMAGES_OF_SEVERAL_VIEWS = [
    {"ViewPosition": "PA", "SeriesDescription": text}
    for text in (
        "Torace față și profil",
        "Θώρακος κατά μέτωπο και πλάγια",
        "CHEST_PA_LAT_AND_OBL",
        "ChestErect and lateral",
        "ChestPAandOblique",
        "CHEST PA, LATERAL, DECUBITUS",
        "CHEST PA AND LAT W DECUB",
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
    {"ViewPosition": "PA", "SeriesDescription": text}
    for text in ("Chest Default Profile", "Chest Profile 2", "Torace profilo adulto", "Tórax SIDA", "Chest Dr Yan")
]
LISTED_WORDS_WITHOUT_A_CODED_VIEW = [
    *[
        {"ViewPosition": "", attribute: text}
        for attribute in ("SeriesDescription", "ProtocolName")
        for text in ("CHEST PA", "Thorax p.a.", "Tórax AP", "CXR frontal view", "XR_CHEST AP, semi-erect (portable)")
    ],
    {"ViewPosition": "SUPINE", "SeriesDescription": "Chest", "ProtocolName": "AP bedside"},
]
UNLISTED_WORDS_WITHOUT_A_CODED_VIEW = [
    *[
        {"ViewPosition": "", "SeriesDescription": text}
        for text in (
            *("", "CHEST", "Chest Default Profile", "Chest PA Profile 2", "Chest PA processing profile", "TORAXPA"),
            *("ChestAPSupine", "ChestBilateralErect", "ChestBiLateral", "Chest 14x17 table", "THORAX TABLE"),
            *("ChestLate", "ChestRLung", "AdultProfile", "Bilateral lungs, latest, low dose", "Thorax p. a."),
            *("Kifua kwa ubavu", "Kifua PA", "CHEST PA 2 VIEW", "CHEST PA ↔", 'PA "quoted" \x7f <b>'),
        )
    ],
    *[{"ViewPosition": text} for text in ("UNKNOWN", "SUPINE", "SEMI ERECT", "XYZ")],
    {"ViewPosition": "", "SeriesDescription": "CHEST PA", "ProtocolName": "Kifua kwa ubavu"},
    {"ViewPosition": "", "SeriesDescription": "Thorax p.a.", "ProtocolName": "Thorax lat."},
    {"ViewPosition": "", "ProtocolName": "Chest PA+LAT", "StudyDescription": "Chest lateral"},
    {"ViewPosition": "", "AcquisitionDeviceProcessingDescription": "Adult profile"},
    *[
        {"ViewPosition": "", "PatientOrientation": "L\\F", attribute: text}
        for attribute, text in [
            ("SeriesDescription", "Chest Profile 2"),
            ("SeriesDescription", "Chest PA and lateral"),
            ("ProtocolName", "Chest lateral"),
        ]
    ],
]
FURTHER_VIEWS_WITH_A_FRONTAL_VIEW_POSITION = [
    {"ViewPosition": "AP", attribute: text}
    for attribute in ("SeriesDescription", "ProtocolName")
    for text in ("CHEST 2V WITH DECUBS", "CHEST AP AND DECUB", "CHEST PA AND OBL", "Chest decubitus", "Chest lateral")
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
    {"ViewPosition": "AP", "BodyPartExamined": "TORAXABDOMEN"},
    *[
        {"ViewPosition": "AP", "SeriesDescription": text}
        for text in ("TORAXPA", "ChestAPSupine", "ChestBilateralErect", "ThoraxDecubitusDorsalAP")
    ],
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
        {"ViewPosition": "PA", "SeriesDescription": text}
        for text in ("ChestBiLateral", "Chest 14x17 table", "THORAX TABLE", "ChestLate", "ChestRLung", "AdultProfile")
    ],
    *[
        {"ViewPosition": "PA", "SeriesDescription": text}
        for text in ("RoutinePAwLat", "AdultPALatR", "CHEST PA AND XTABLE", "ChestProfile2")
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
RADIOGRAPHS_DESCRIBED_LIKE_REPORTS = [
    {"SeriesDescription": text, "ImageType": ["ORIGINAL", "PRIMARY"]}
    for text in ("Urgent report", "Chest PA urgent report")
]
APPROVAL_HINT = "add to dicom.approved_descriptions: "


@pytest.fixture(scope="module")
def model(run_twinfer, tmp_path_factory):
    return IdentityModel(run_twinfer, tmp_path_factory.mktemp("model"))


def classify_cases(model, directory, cases, approved_entries=None):
    """Returns the result of `twinfer reference` for an image with each of the attribute sets `cases`."""
    paths = [
        write_dataset(
            create_image_dataset(create_samples(12), 12, **{"SpecificCharacterSet": "ISO_IR 192"} | attributes),
            directory / f"{index:03}.dcm",
        )
        for index, attributes in enumerate(cases)
    ]
    flags = []
    if approved_entries is not None:
        flags = ["--approved-descriptions", write_approvals(directory, approved_entries)]
    results = parse_json_lines(model.run_twinfer("reference", model.path, *paths, "--json", *flags, check=False).stdout)
    assert len(results) == len(cases)
    return results


def write_approvals(directory, entries):
    path = directory / "approved.toml"
    path.write_text(f'name = "ignored"\n[dicom]\napproved_descriptions = [{", ".join(entries)}]\n')
    return path


def get_suggested_entry(result):
    """Returns None if the error suggests no approval."""
    return result["error"].partition(APPROVAL_HINT)[2] or None


def format_entry(view_position="", series_description="", protocol_name="", **further_keys):
    keys = {"view_position": view_position, "series_description": series_description, "protocol_name": protocol_name}
    return f"{{ {', '.join(f'{key} = {json.dumps(value)}' for key, value in (keys | further_keys).items())} }}"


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
        (LISTED_WORDS_WITHOUT_A_CODED_VIEW, True),
        (FURTHER_VIEWS_WITH_A_FRONTAL_VIEW_POSITION, False),
        (DECUBITUS_IMAGES_OF_TWO_VIEWS, False),
        (SECOND_IMAGES_AFTER_A_SLASH, False),
        ([{"ViewPosition": "PA", "SeriesDescription": text} for text in ("ChestRLLpneumonia", "ThoraxRXTable")], True),
        (REPORT_PICTURES, False),
        (RADIOGRAPHS_TO_REPORT, True),
    ],
)
def test_further_words_keep_the_eligibility(model, tmp_path, cases, is_eligible):
    for attributes, result in zip(cases, classify_cases(model, tmp_path, cases), strict=True):
        assert (result["status"] == "succeeded") == is_eligible, attributes
        assert is_eligible or "ineligible (" in result["error"], attributes


@pytest.mark.parametrize(
    "cases",
    [
        UNLISTED_WORDS_WITHOUT_A_CODED_VIEW,
        FRONTAL_IMAGES_OF_SEVERAL_VIEWS,
        FRONTAL_IMAGES_BEFORE_A_SLASH,
        FRONTAL_IMAGES_OF_DECUBITUS_SERIES,
        RADIOGRAPHS_DESCRIBED_LIKE_REPORTS,
        [{"ViewPosition": "", "SpecificCharacterSet": "", "SeriesDescription": b"CHEST PA \xe1\xee\xea"}],
    ],
)
def test_image_without_positive_evidence_is_scored_only_after_its_approval(model, tmp_path, cases):
    results = classify_cases(model, tmp_path, cases)
    assert [case for case, result in zip(cases, results, strict=True) if result["status"] != "failed"] == []
    results = classify_cases(model, tmp_path, cases, [get_suggested_entry(result) for result in results])
    assert [result.get("error") for result in results] == [None] * len(cases)


def test_approval_covers_only_its_exact_description(model, tmp_path):
    approved = {"ViewPosition": "", "SeriesDescription": "Kifua", "ProtocolName": "Mbele"}
    changes = [{}, {"ViewPosition": "XYZ"}, {"SeriesDescription": "KIFUA"}, {"ProtocolName": "Ubavu"}]
    results = classify_cases(
        model, tmp_path, [approved | change for change in changes], [format_entry("", "Kifua", "Mbele")]
    )
    assert [result["status"] for result in results] == ["succeeded", "failed", "failed", "failed"]


@pytest.mark.parametrize("encoding", ["gbk", "shift_jis"])
def test_approval_distinguishes_undecodable_descriptions(model, tmp_path, encoding):
    cases = [
        {"ViewPosition": "", "SpecificCharacterSet": "", "SeriesDescription": text.encode(encoding)}
        for text in ("胸部正位", "胸部側位")
    ]
    entries = [get_suggested_entry(result) for result in classify_cases(model, tmp_path, cases)]
    assert [result["status"] for result in classify_cases(model, tmp_path, cases, entries[:1])] == [
        "succeeded",
        "failed",
    ]


def test_coded_decubitus_contradicts_a_frontal_view_position(model, tmp_path):
    def code_posture(value):
        posture, orientation = Dataset(), Dataset()
        posture.CodeValue, posture.CodingSchemeDesignator, posture.CodeMeaning = value, "SCT", "x"
        orientation.PatientOrientationModifierCodeSequence = [posture]
        return {"PatientOrientationCodeSequence": [orientation]}

    cases = [
        {"PatientPosition": "HFDL"},
        code_posture("102536004"),
        {"PatientPosition": "HFS"},
        code_posture("40199007"),
    ]
    statuses = [result["status"] for result in classify_cases(model, tmp_path, cases)]
    assert statuses == ["failed", "failed", "succeeded", "succeeded"]


def test_approval_overrides_no_other_attribute(model, tmp_path):
    lateral_code = Dataset()
    lateral_code.CodeValue, lateral_code.CodingSchemeDesignator, lateral_code.CodeMeaning = "399067008", "SCT", "x"
    cases = [
        {"ViewPosition": "", **attributes}
        for attributes in [
            {"ViewPosition": "LL"},
            {"ViewCodeSequence": [lateral_code]},
            {"PatientOrientation": "A\\F"},
            {"AcquisitionDeviceProcessingDescription": "CHEST,LAT"},
            {"BodyPartExamined": "CHESTLAT"},
            {"BodyPartExamined": "KNEE"},
            {"ImageType": ["DERIVED", "SECONDARY", "REPORT"]},
        ]
    ]
    for entries in ([], [format_entry(), format_entry("LL")]):
        results = classify_cases(model, tmp_path, cases, entries)
        assert [(result["status"], get_suggested_entry(result)) for result in results] == [("failed", None)] * 7


@pytest.mark.parametrize("view", ["PA", "LL"])
def test_model_for_one_view_needs_evidence_of_that_view(run_twinfer, tmp_path, view):
    model = IdentityModel(run_twinfer, tmp_path, "--views", view)
    cases = [{"ViewPosition": "", "SeriesDescription": text} for text in ("CHEST FRONTAL", "Kifua")]
    entries = [get_suggested_entry(result) for result in classify_cases(model, tmp_path, cases)]
    assert entries == [format_entry("", case["SeriesDescription"], view=view) for case in cases]
    frontal_entries = [format_entry("", case["SeriesDescription"]) for case in cases]
    for approved_entries, status in [(frontal_entries, "failed"), (entries, "succeeded")]:
        assert {result["status"] for result in classify_cases(model, tmp_path, cases, approved_entries)} == {status}


@pytest.mark.parametrize(
    ("entries", "cause"),
    [
        (['{ series_description = "Kifua" }'], "view_position': is required"),
        ([format_entry(veiw="PA")], "veiw': is unknown"),
        ([format_entry(view="*")], "expected one view"),
        ([format_entry(view="PA"), format_entry(view="LL")], "another view"),
        (['"Kifua"'], "tables"),
    ],
)
def test_invalid_approval_is_refused(model, tmp_path, entries, cause):
    flags = ["--approved-descriptions", write_approvals(tmp_path, entries)]
    process = model.run_twinfer("reference", model.path, tmp_path, *flags, check=False)
    assert (process.returncode, "approved.toml:3" in process.stderr, cause in process.stderr) == (1, True, True)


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
