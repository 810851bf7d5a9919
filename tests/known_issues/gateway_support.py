"""Adds upgrades and rejection notes to hospital_site. TWINFER_PREVIOUS_BINARY is c8690a8's."""

import json
import os
import signal
from pathlib import Path

import hospital_site
from harness.cluster import Cluster
from harness.programs import Program
from hospital_site import (
    PROGRAM,
    create_scan,
    modify_scan,
    poll_condition,
    require_condition,
)
from pydicom import uid
from pydicom.dataset import Dataset, FileMetaDataset

TITLES = {"113037": "Rejected for Patient Safety Reasons", "113038": "Incorrect Modality Worklist Entry"}


def create_item(**attributes):
    return modify_scan(Dataset(), **attributes)


def create_rejection_note(scan, code):
    reference = create_item(ReferencedSOPClassUID=scan.SOPClassUID, ReferencedSOPInstanceUID=scan.SOPInstanceUID)
    series = create_item(SeriesInstanceUID=scan.SeriesInstanceUID, ReferencedSOPSequence=[reference])
    study = create_item(StudyInstanceUID=scan.StudyInstanceUID, ReferencedSeriesSequence=[series])
    note = create_item(
        SOPClassUID=uid.KeyObjectSelectionDocumentStorage,
        SOPInstanceUID=uid.generate_uid(),
        SeriesInstanceUID=uid.generate_uid(),
        Modality="KO",
        ValueType="CONTAINER",
        ContinuityOfContent="SEPARATE",
        ConceptNameCodeSequence=[create_item(CodeValue=code, CodingSchemeDesignator="DCM", CodeMeaning=TITLES[code])],
        CurrentRequestedProcedureEvidenceSequence=[study],
        ContentTemplateSequence=[create_item(MappingResource="DCMR", TemplateIdentifier="2010")],
        ContentSequence=[
            create_item(RelationshipType="CONTAINS", ValueType="IMAGE", ReferencedSOPSequence=[reference])
        ],
        **{keyword: scan.get(keyword) for keyword in ("StudyInstanceUID", "PatientID", "PatientName", "StudyDate")},
    )
    note.file_meta = FileMetaDataset()
    note.file_meta.TransferSyntaxUID = uid.ExplicitVRLittleEndian
    return note


def select_previous_release():
    """Later models and clusters use TWINFER_PREVIOUS_BINARY."""
    hospital_site.PROGRAM = Program(Path(os.environ["TWINFER_PREVIOUS_BINARY"]))


def wait_until_ready(gateway):
    is_ready = poll_condition(lambda: gateway.send_request("/v2/models/chest/ready")[0] == 200, 30)
    require_condition(is_ready, "the model is ready")


def upgrade_gateway(gateway):
    gateway.cluster.stop_nodes([gateway.name], signal.SIGTERM)
    Cluster(PROGRAM, gateway.cluster.directory).restart_node(gateway.name)
    wait_until_ready(gateway)


def run_patient_command(gateway, action, **selector):
    headers = {"Content-Type": "application/json"}
    return gateway.send_request(f"/v1/requests/{action}", json.dumps(selector), headers)


def store_and_wait(gateway, scan):
    request_id = gateway.store_and_get_request_id(scan)
    result = gateway.send_request(f"/v1/requests/{request_id}?wait_s=30")[1]
    require_condition(result["status"] == "succeeded", "the request succeeds")
    return request_id


def deliver_reports(gateway, pacs):
    """Starts the PACS, and returns the patient IDs of its reports once none is due."""
    pacs.start_server()
    gateway.store_accepted_instance(last_scan := create_scan(seed=99, PatientID="OTHER"))
    require_condition(pacs.wait_for_instances(last_scan, "OT", 40), "an unrelated scan gets its overlay")
    poll_condition(lambda: not gateway.list_reports(), 20)
    return sorted(item.PatientID for item in pacs.stored_instances if item.Modality == "SR")
