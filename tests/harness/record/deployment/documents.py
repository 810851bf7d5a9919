"""Describes the DICOM documents and the HL7 messages that a gateway's peers receive."""

import io
from typing import Any

import pydicom

from harness.json_lines import Json


def collect_content(container: Any, items: Json) -> Json:
    for item in container.get("ContentSequence", []):
        name = item.ConceptNameCodeSequence[0].CodeMeaning if "ConceptNameCodeSequence" in item else ""
        if name == "Tracking Identifier":
            items["label"] = item.TextValue
        elif name == "Score":
            items.setdefault("scores", {})[items["label"]] = float(item.MeasuredValueSequence[0].FloatingPointValue)
        elif name == "Result":
            items.setdefault("findings", {})[items["label"]] = item.ConceptCodeSequence[0].CodeMeaning == "Positive"
        elif name in ("Request ID", "Algorithm Version", "Algorithm Name", "Comment"):
            items[
                {"Request ID": "request_id", "Algorithm Version": "version", "Algorithm Name": "model"}.get(
                    name, "comment"
                )
            ] = item.TextValue
        elif name == "Summary of Analyses":
            items["summary"] = item.ConceptCodeSequence[0].CodeMeaning
        collect_content(item, items)
    return items


def list_referenced_uids(sequence: Any) -> list[str]:
    return [
        item.ReferencedSOPInstanceUID
        for study in sequence
        for series in study.ReferencedSeriesSequence
        for item in series.ReferencedSOPSequence
    ]


def describe_instance(contents: bytes) -> Json:
    dataset = pydicom.filereader.read_dataset(
        io.BytesIO(contents), False, True, stop_when=lambda tag, *_: tag == 0x7FE00010
    )
    entry = {
        "uid": dataset.SOPInstanceUID,
        "series": dataset.SeriesInstanceUID,
        "study": dataset.StudyInstanceUID,
        "modality": dataset.Modality,
        "patient": dataset.PatientID,
        "name": str(dataset.PatientName),
        "accession": dataset.get("AccessionNumber", ""),
    }
    if dataset.Modality == "KO":
        return entry | {
            "type": "note",
            "listed_uids": list_referenced_uids(dataset.CurrentRequestedProcedureEvidenceSequence),
        }
    if dataset.Modality == "SR":
        entry |= collect_content(dataset, {"version": None}) | {
            "type": "report",
            "predecessor_uids": list_referenced_uids(dataset.get("PredecessorDocumentsSequence", [])),
        }
        return entry | {"source_uid": list_referenced_uids(dataset.CurrentRequestedProcedureEvidenceSequence)[0]}
    return entry | {
        "type": "overlay",
        "source_uid": dataset.SourceImageSequence[0].ReferencedSOPInstanceUID,
        "comments": dataset.get("ImageComments", ""),
    }


def describe_message(text: str) -> Json:
    entry: Json = {
        "type": "message",
        "version": None,
        "scores": {},
        "findings": {},
        "supersedes": [],
        "min_priority": None,
        "timing_priority": None,
        "retracted_labels": [],
    }
    names = {
        "113014": "study",
        "121112": "source_uid",
        "111003": "version",
        "request": "request_id",
        "min-priority": "min_priority",
        "121106": "comment",
    }
    for segment in text.split("\r"):
        fields = segment.split("|") + [""] * 30
        if fields[0] == "MSH":
            entry["control_id"] = fields[9]
        elif fields[0] == "PID":
            entry |= {"patient": fields[3].split("^")[0], "name": fields[5]}
        elif fields[0] == "OBR":
            entry |= {
                "accession": fields[18],
                "model": fields[4].split("^")[0],
                "priority": fields[5],
                "quantity_priority": fields[27].split("^")[-1],
            }
        elif fields[0] == "TQ1":
            entry["timing_priority"] = fields[9].split("^")[0]
        elif fields[0] == "OBX":
            code = fields[3].split("^")[0]
            if fields[11] == "W":
                entry["type"] = "retraction"
            if code in names:
                entry[names[code]] = fields[5]
            elif code == "supersedes":
                entry["supersedes"].append(fields[5])
            elif fields[2] == "NM" and fields[11] == "W" and not fields[5]:
                entry["retracted_labels"].append(code)
            elif fields[2] == "NM":
                entry["scores"][code] = float(fields[5])
                if fields[8]:
                    entry["findings"][code] = fields[8] == "POS"
    return entry
