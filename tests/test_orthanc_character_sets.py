"""Orthanc answers a query in Latin-1 by default, and omits all other characters."""

import io
import json

import pydicom
import pytest
from mock_pacs import create_scan
from pydicom.charset import convert_encodings
from pydicom.valuerep import PersonName
from test_gateway_resends import change_scan
from test_orthanc_corrections import start_site

UTF8 = "ISO_IR 192"


@pytest.fixture(scope="module")
def site(run_twinfer, start_cluster, tmp_path_factory):
    with start_site(run_twinfer, start_cluster, tmp_path_factory.mktemp("orthanc")) as running_site:
        yield running_site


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
        ({"PatientID": "4714*"}, {"PatientID": "4714*Ж"}, "another Patient ID"),
        ({"PatientID": "J1", "IssuerOfPatientID": "A"}, {"IssuerOfPatientID": "AЖ"}, "another Issuer"),
        ({"PatientID": "J2", "IssuerOfPatientID": "ГКБ"}, {"IssuerOfPatientID": "ЦРБ"}, "another Issuer"),
        ({"PatientID": "", "PatientName": "ukasz^Nowak"}, {"PatientName": "Łukasz^Nowak"}, "another name"),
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
    ],
)
def test_name_that_the_pacs_misreads_is_no_update(site, patient_id, character_sets, name):
    scan = create_scan(SpecificCharacterSet=character_sets, PatientID=patient_id, PatientName=name)
    site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"
    query = {"Level": "Instance", "Query": {"StudyInstanceUID": scan.StudyInstanceUID}}
    files = [site.orthanc.send_request(f"/instances/{item}/file") for item in site.post_json("/tools/find", query)]
    names = [str(pydicom.dcmread(io.BytesIO(file)).PatientName) for file in files]
    assert names == [str(PersonName(name, convert_encodings(character_sets)))] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Orthanc indexes the ID as 3, like a corrected one")
def test_patient_id_that_the_pacs_misreads_gets_its_report(site):
    scan = create_scan(SpecificCharacterSet=["ISO 2022 IR 6", "ISO 2022 IR 100"], PatientID="Ä3")
    site.archive_instance(scan)
    site.send_to_gateway(scan)
    assert site.wait_for_attempt(scan) == "delivered"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no key distinguishes an empty Patient ID from this one")
def test_assigned_patient_id_without_latin_characters_stops_the_report(site):
    scan = create_scan(SpecificCharacterSet=UTF8, PatientID="")
    site.archive_instance(change_scan(scan, PatientID="ЖЮ"))
    site.send_to_gateway(scan)
    assert "another Patient ID" in site.wait_for_attempt(scan)
