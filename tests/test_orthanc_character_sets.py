"""Orthanc answers a query in Latin-1 by default, and omits all other characters."""

import io
import json

import pydicom
import pytest
from conftest import wait_until
from mock_pacs import create_scan
from pydicom.charset import convert_encodings
from pydicom.valuerep import PersonName
from test_gateway_corrections import run_command
from test_gateway_resends import change_scan
from test_orthanc_corrections import start_site

UTF8 = "ISO_IR 192"


@pytest.fixture(scope="module")
def site(run_twinfer, start_cluster, tmp_path_factory):
    with start_site(run_twinfer, start_cluster, tmp_path_factory.mktemp("orthanc")) as running_site:
        yield running_site


@pytest.fixture(scope="module")
def utf8_site(run_twinfer, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("orthanc")
    with start_site(run_twinfer, start_cluster, directory, DefaultEncoding="Utf8") as running_site:
        yield running_site


@pytest.fixture(scope="module")
def rechecking_site(run_twinfer, start_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("orthanc")
    with start_site(run_twinfer, start_cluster, directory, "recheck_interval_s=0.2") as running_site:
        yield running_site


def count_rechecks(gateway):
    outcomes = ["confirmed", "orphaned", "failed"]
    names = [f'twinfer_gateway_dicom_rechecks_total{{outcome="{outcome}"}}' for outcome in outcomes]
    return sum(gateway.cluster.get_metric("gateway0", name) for name in names)


def list_result_patients(site, scan):
    """Returns the Patient ID and the name of each report and overlay in the study of `scan`."""
    query = {"Level": "Instance", "Query": {"StudyInstanceUID": scan.StudyInstanceUID}}
    paths = [f"/instances/{identifier}/simplified-tags" for identifier in site.post_json("/tools/find", query)]
    instances = [json.loads(site.orthanc.send_request(path)) for path in paths]
    return [(tags["PatientID"], tags["PatientName"]) for tags in instances if tags["Modality"] != scan.Modality]


@pytest.mark.parametrize(
    "attributes",
    [
        {"PatientID": "N1", "PatientName": "Иванов^Иван Петрович"},
        {"PatientID": "N2", "PatientName": "王 小东"},
        {"PatientID": "N3", "PatientName": "Łukasz^Żółć"},
        {"PatientID": "Ж18", "SpecificCharacterSet": "ISO_IR 144"},
        {"PatientID": "ЖЯ"},
        {"PatientID": "Ж 19*"},
        {"PatientID": "BÄR*"},
        {"PatientID": "Ä20", "SpecificCharacterSet": "ISO_IR 100"},
        {"PatientID": "I1", "IssuerOfPatientID": "ГКБ"},
        {"PatientID": "I2", "IssuerOfPatientID": "ГКБ 1"},
        {"PatientID": "", "PatientName": "Łukasz^Nowak", "SpecificCharacterSet": "ISO_IR 101"},
        {"PatientID": "", "PatientName": ""},
    ],
)
def test_uncorrected_scan_gets_a_report_with_its_patient(site, attributes):
    scan = create_scan(**{"SpecificCharacterSet": UTF8} | attributes)
    site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    assert list_result_patients(site, scan) == [(scan.PatientID, scan.PatientName)] * 2


@pytest.mark.parametrize(
    ("attributes", "correction", "cause"),
    [
        ({"PatientID": "4711"}, {"PatientID": "Ж4711"}, "another Patient ID"),
        ({"PatientID": "Ж4712"}, {"PatientID": "4712"}, "another Patient ID"),
        ({"PatientID": "Ж4713"}, {"PatientID": "Я4713"}, "another Patient ID"),
        ({"PatientID": " Ж4718"}, {"PatientID": " ЯЖ4718"}, "another Patient ID"),
        ({"PatientID": "4714*"}, {"PatientID": "4714*Ж"}, "another Patient ID"),
        ({"PatientID": "J1", "IssuerOfPatientID": "A"}, {"IssuerOfPatientID": "AЖ"}, "another Issuer"),
        ({"PatientID": "J2", "IssuerOfPatientID": "ГКБ"}, {"IssuerOfPatientID": "ЦРБ"}, "another Issuer"),
        ({"PatientID": "", "PatientName": "ukasz^Nowak"}, {"PatientName": "Łukasz^Nowak"}, "another name"),
        ({"PatientID": ""}, {"PatientID": "ЖЮ"}, "another Patient ID"),
        ({"PatientID": "", "PatientName": ""}, {"PatientName": "Петров"}, "another name"),
    ],
)
def test_correction_that_the_answer_omits_stops_the_report(site, attributes, correction, cause):
    scan = create_scan(SpecificCharacterSet=UTF8, **attributes)
    resources = site.archive_instance(change_scan(scan, **correction))
    site.send_to_gateway(scan)
    assert cause in site.wait_for_attempt(scan)
    assert list_result_patients(site, scan) == []
    site.orthanc.send_request(f"/studies/{resources['ParentStudy']}", method="DELETE")


def test_two_patients_with_equal_answers_stop_the_report(site):
    scan = create_scan(SpecificCharacterSet=UTF8, PatientID="4715")
    site.archive_instance(scan)
    site.archive_instance(change_scan(scan, PatientID="Ж4715"))
    site.send_to_gateway(scan)
    assert "under 2 patients" in site.wait_for_attempt(scan)


@pytest.mark.parametrize(
    ("patient_id", "new_name", "expected_name"),
    [("U1", "Müller^Zoë", "Müller^Zoë"), ("U2", "Łukasz^Nowak", "Ash^Ann"), ("U3", "Иванов^Иван", "Ash^Ann")],
)
def test_report_takes_only_a_complete_name_from_the_answer(site, patient_id, new_name, expected_name):
    scan = create_scan(SpecificCharacterSet=UTF8, PatientID=patient_id, PatientName="Ash^Ann")
    site.archive_instance(change_scan(scan, PatientName=new_name))
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    assert list_result_patients(site, scan) == [(patient_id, expected_name)] * 2


@pytest.mark.parametrize(
    ("patient_id", "character_sets", "name"),
    [
        ("E1", ["ISO 2022 IR 6", "ISO 2022 IR 87"], b"Yamada^Tarou=\x1b$B;3ED\x1b(B^\x1b$BB@O:\x1b(B"),
        ("E2", ["ISO 2022 IR 6", "ISO 2022 IR 149"], b"Hong^Gildong=\x1b$)C\xfb\xf3^\x1b$)C\xd1\xce\xd4\xd7"),
        ("E3", ["ISO 2022 IR 100", "ISO 2022 IR 144"], b"M\xfcller^\x1b-L\xb8\xd2\xd0\xdd\x1b-A"),
        ("E4", ["ISO 2022 IR 13", "ISO 2022 IR 87"], b"\xd4\xcf\xd3\xc4=\x1b$B;3K\\\x1b(J"),
        ("E5", ["ISO 2022 IR 13", "ISO 2022 IR 87"], b"\xd1\xd7=\x1b$BB<;~\x1b(J"),
        ("E6", ["ISO 2022 IR 6", "ISO 2022 IR 87"], b"Yamamoto=\x1b$B;3K\\\x1b(B^\x1b$BB@O:\x1b(B"),
        ("E7", ["ISO 2022 IR 126", "ISO 2022 IR 144"], b"\xc1^\x1b-L\xb8\xd2\xd0\xdd\x1b-F"),
        ("E8", ["ISO 2022 IR 138", "ISO 2022 IR 144"], b"Cohen^\x1b-L\xb8\xd2\xd0\xdd\xe0\x1b-H"),
        ("E9", ["ISO 2022 IR 127", "ISO 2022 IR 100"], b"Ali^\x1b-AZo\xeb\xfc\x1b-G"),
    ],
)
@pytest.mark.parametrize("site_fixture", ["site", "utf8_site"])
def test_name_that_the_pacs_misreads_is_no_update(request, site_fixture, patient_id, character_sets, name):
    site = request.getfixturevalue(site_fixture)
    scan = create_scan(SpecificCharacterSet=character_sets, PatientID=patient_id, PatientName=name)
    site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    query = {"Level": "Instance", "Query": {"StudyInstanceUID": scan.StudyInstanceUID}}
    files = [site.orthanc.send_request(f"/instances/{item}/file") for item in site.post_json("/tools/find", query)]
    names = [str(pydicom.dcmread(io.BytesIO(file)).PatientName) for file in files]
    assert names == [str(PersonName(name, convert_encodings(character_sets)))] * 3


def test_update_of_a_name_with_code_extensions_is_adopted(utf8_site):
    character_sets, name = ["ISO 2022 IR 100", "ISO 2022 IR 144"], b"Ash^\x1b-L\xb8\xd2\xd0\xdd\x1b-A"
    scan = create_scan(SpecificCharacterSet=character_sets, PatientID="E10", PatientName=name)
    utf8_site.archive_instance(change_scan(scan, SpecificCharacterSet=UTF8, PatientName="Ash^Пётр"))
    utf8_site.send_to_gateway(scan)
    assert utf8_site.wait_for_attempt(scan) == "delivered"
    assert list_result_patients(utf8_site, scan) == [("E10", "Ash^Пётр")] * 2


@pytest.mark.parametrize(
    ("site_fixture", "character_set", "patient_id"),
    [("site", ["ISO 2022 IR 6", "ISO 2022 IR 100"], "Ä3"), ("site", UTF8, "?4719"), ("utf8_site", "", "Ä5")],
)
def test_patient_id_that_the_pacs_misreads_gets_its_report(request, site_fixture, character_set, patient_id):
    site = request.getfixturevalue(site_fixture)
    scan = create_scan(SpecificCharacterSet=character_set, PatientID=patient_id)
    resources = site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    assert len(json.loads(site.orthanc.send_request(f"/studies/{resources['ParentStudy']}/instances"))) == 3


@pytest.mark.parametrize(
    ("image_id", "pacs_id"), [(" Ж4711", " Ж4711"), ("Ж 4716", "  Ж 4716"), (" ЖЯЯ", " ЖЯЯ"), (" 4717*", " 4717*")]
)
def test_padded_patient_id_that_the_pacs_cannot_return_gets_its_report(site, image_id, pacs_id):
    scan = create_scan(SpecificCharacterSet=UTF8, PatientID=image_id)
    resources = site.archive_instance(change_scan(scan, PatientID=pacs_id))
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    assert len(json.loads(site.orthanc.send_request(f"/studies/{resources['ParentStudy']}/instances"))) == 3


@pytest.mark.parametrize(
    ("image_id", "pacs_id"), [(" 1012", "1012"), ("1013", "  1013"), (" 1014", " 1014"), (" Ж1015", "Ж1015")]
)
def test_report_has_the_leading_spaces_of_the_patient_id_in_the_pacs(site, image_id, pacs_id):
    scan = create_scan(SpecificCharacterSet=UTF8, PatientID=image_id)
    resources = site.archive_instance(change_scan(scan, PatientID=pacs_id))
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    assert len(json.loads(site.orthanc.send_request(f"/studies/{resources['ParentStudy']}/instances"))) == 3


@pytest.mark.parametrize(
    ("name", "new_name", "is_orphaned", "is_unchecked"),
    [
        ("Ash^Ann", "Ash^Ann", False, False),
        ("Ash^Ann", "Birch^Bob", True, False),
        ("ukasz^Nowak", "Łukasz^Nowak", True, False),
        ("Łukasz^Nowak", "Łukasz^Nowak", False, True),
    ],
)
def test_recheck_without_a_patient_id_finds_only_a_proven_correction(
    rechecking_site, name, new_name, is_orphaned, is_unchecked
):
    site = rechecking_site
    scan = create_scan(SpecificCharacterSet=UTF8, PatientID="", PatientName=name)
    resources = site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    if new_name != name:
        site.orthanc.send_request(f"/studies/{resources['ParentStudy']}", method="DELETE")
        site.archive_instance(change_scan(scan, PatientName=new_name))
    # The spool has at most 4 requests, so each of them has had a whole recheck after 12 more.
    initial_count = count_rechecks(site.gateway)
    wait_until(lambda: count_rechecks(site.gateway) >= initial_count + 12, 120)
    (request,) = run_command(site.gateway, "find", study_instance_uid=scan.StudyInstanceUID)
    state = request.get("recheck", {})
    assert (state.get("is_orphaned", False), bool(state.get("error"))) == (is_orphaned, is_unchecked)
