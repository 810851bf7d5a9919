"""What PS3.7 and PS3.18 require of the gateway's responses, and the times in its reports."""

import io
from unittest import mock
from xml.etree import ElementTree

import pydicom
import pynetdicom
import pytest
from harness.dicom_files import write_dataset
from mock_pacs import CANNOT_UNDERSTAND, SUCCESS, create_scan, start_reporting_gateway

JSON_TYPE, XML_TYPE = "application/dicom+json", "application/dicom+xml"


@pytest.fixture(scope="module")
def gateway(run_twinfer, start_cluster, tmp_path_factory):
    with start_reporting_gateway(run_twinfer, start_cluster, tmp_path_factory.mktemp("model")) as running_gateway:
        yield running_gateway


def post_instances(gateway, *instances, headers=None):
    files = [item if isinstance(item, bytes) else write_dataset(item, io.BytesIO()).getvalue() for item in instances]
    body = b"".join(b"--boundary\r\n\r\n" + contents + b"\r\n" for contents in files) + b"--boundary--"
    content_type = {"Content-Type": "multipart/related; boundary=boundary"}
    return gateway.send_request("/dicomweb/studies", body, content_type | (headers or {}))


def get_standard_keywords(dataset):
    return {element.keyword for element in dataset if not element.is_private}


def test_stow_response_has_the_attributes_of_annex_i(gateway):
    scans = [create_scan(), create_scan(BodyPartExamined="KNEE"), create_scan(Rows=9000), b"not DICOM"]
    response = post_instances(gateway, *scans, headers={"X-Forwarded-Prefix": "/ai"})
    dataset = pydicom.Dataset.from_json(response.json)
    (accepted, skipped), (failed,) = dataset.ReferencedSOPSequence, dataset.FailedSOPSequence
    uids = {"ReferencedSOPClassUID", "ReferencedSOPInstanceUID"}
    assert response.status == 202
    assert get_standard_keywords(accepted) == uids | {"RetrieveURL"}
    assert get_standard_keywords(skipped) == uids | {"RetrieveURL", "WarningReason"}
    assert get_standard_keywords(failed) == uids | {"FailureReason"}
    assert [get_standard_keywords(item) for item in dataset.OtherFailuresSequence] == [{"FailureReason"}]
    assert (dataset.RetrieveURL, accepted.RetrieveURL) == ("", "")
    request_path = accepted.private_block(9, "TWINFER")[1].value
    assert request_path.startswith("/ai/") and gateway.send_request(request_path.removeprefix("/ai")).status == 200
    assert "not DICOM" in dataset.OtherFailuresSequence[0].private_block(9, "TWINFER")[2].value


@pytest.mark.parametrize(
    ("accepted_types", "expected_type"),
    [
        ("*/*", JSON_TYPE),
        ("application/json", JSON_TYPE),
        (XML_TYPE, XML_TYPE),
        (f"{JSON_TYPE}; q=0.5, text/html, {XML_TYPE}", XML_TYPE),
        (f"*/*, {JSON_TYPE};q=0", XML_TYPE),
    ],
)
def test_stow_follows_the_accept_header(gateway, accepted_types, expected_type):
    scan = create_scan()
    response = post_instances(gateway, scan, headers={"Accept": accepted_types})
    assert (response.status, response.headers["Content-Type"]) == (200, expected_type)
    if expected_type == XML_TYPE:
        path = "{*}DicomAttribute[@tag='00081199']/{*}Item/{*}DicomAttribute[@tag='00081155']/{*}Value"
        assert ElementTree.fromstring(response.body).findtext(path) == scan.SOPInstanceUID


def test_stow_stores_nothing_without_an_acceptable_type(gateway):
    submission_count = gateway.get_metric("submissions_total")
    assert post_instances(gateway, create_scan(), headers={"Accept": "text/html"}).status == 406
    assert gateway.get_metric("submissions_total") == submission_count


def test_private_storage_class_gets_a_status(gateway):
    scan = create_scan(SOPClassUID="2.25.4711", Modality="OT")
    with gateway.open_association(sop_class=scan.SOPClassUID) as association:
        assert association.send_c_store(scan).Status == 0xB006
    query_class = pynetdicom.sop_class.StudyRootQueryRetrieveInformationModelFind
    with gateway.open_association(sop_class=query_class) as association:
        assert not association.accepted_contexts


@pytest.mark.parametrize("keyword", ["SOPInstanceUID", "StudyInstanceUID"])
def test_long_uid_fails_only_its_instance(gateway, keyword):
    with (
        mock.patch.dict(pynetdicom._config.VALIDATORS, UI=lambda _: (True, "")),
        pydicom.config.disable_value_validation(),
        gateway.open_association() as association,
    ):
        response = association.send_c_store(create_scan(**{keyword: "2.25." + "7" * 100}))
        assert (response.Status, "UID" in response.ErrorComment) == (CANNOT_UNDERSTAND, True)
        assert association.send_c_store(create_scan()).Status == SUCCESS
