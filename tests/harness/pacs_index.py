"""The database of a mock PACS: its instances, the corrections of an administrator, and a Study Root C-FIND SCP."""

import copy
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

import pynetdicom
from pydicom import Dataset, uid
from pynetdicom.sop_class import StudyRootQueryRetrieveInformationModelFind  # type: ignore[attr-defined]

SUCCESS, PENDING, IDENTIFIER_MISMATCH = 0x0000, 0xFF00, 0xA900
QUERY_CONTEXT = pynetdicom.build_context(StudyRootQueryRetrieveInformationModelFind)
PACS_CONTEXTS = [*pynetdicom.StoragePresentationContexts, QUERY_CONTEXT]

UID_KEYWORDS = ["StudyInstanceUID", "SeriesInstanceUID", "SOPInstanceUID"]
PATIENT_KEYWORDS = ["PatientID", "IssuerOfPatientID", "PatientName", "PatientBirthDate", "PatientSex"]
STUDY_KEYWORDS = [*PATIENT_KEYWORDS, "AccessionNumber", "SpecificCharacterSet"]
LEVELS = ["STUDY", "SERIES", "IMAGE"]
REJECTION_CODES = {"113001", "113037", "113038", "113039"}


def copy_attributes(source: Dataset, keywords: list[str]) -> Dataset:
    selection = Dataset()
    for keyword in keywords:
        if keyword in source:
            selection.add(copy.deepcopy(source[keyword]))
    return selection


def get_patient_key(instance: Dataset) -> tuple[str, ...]:
    keywords = ["PatientID", "IssuerOfPatientID"] if instance.get("PatientID") else ["PatientName", "PatientBirthDate"]
    return tuple(str(instance.get(keyword) or "") for keyword in keywords)


def list_rejected_uids(instance: Dataset) -> list[str]:
    titles = instance.get("ConceptNameCodeSequence", [])
    if instance.get("SOPClassUID") != uid.KeyObjectSelectionDocumentStorage or not any(
        title.CodeValue in REJECTION_CODES for title in titles
    ):
        return []
    return [
        reference.ReferencedSOPInstanceUID
        for study in instance.get("CurrentRequestedProcedureEvidenceSequence", [])
        for series in study.get("ReferencedSeriesSequence", [])
        for reference in series.get("ReferencedSOPSequence", [])
    ]


class PacsIndex:
    """Thread-safe. A study is under each patient that one of its instances names, as in Orthanc.

    It answers only hierarchical queries, and returns the patient only at the STUDY level, like a baseline SCP.
    `select_query_status(query)` gives the final status, after the matches, and may block.
    """

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.instances: dict[str, Dataset] = {}  # By SOP instance UID.
        self.studies: dict[str, dict[str, Dataset]] = defaultdict(dict)  # The same, by study, oldest first.
        self.rejected_uids: set[str] = set()
        self.obeys_rejection_notes = False  # If set, queries omit the instances that a stored note lists.
        self.select_query_status: Callable[[Dataset], int] = lambda _: SUCCESS
        self.queries: list[Dataset] = []

    def add_instances(self, *instances: Dataset) -> None:
        """Each replaces the instance with its SOP instance UID."""
        with self.lock:
            for instance in instances:
                self.remove_instances(instance)
                entry = copy_attributes(instance, [*UID_KEYWORDS, *STUDY_KEYWORDS, "SOPClassUID", "Modality"])
                self.instances[entry.SOPInstanceUID] = entry
                self.studies[entry.StudyInstanceUID][entry.SOPInstanceUID] = entry
                self.rejected_uids.update(list_rejected_uids(instance))

    def remove_instances(self, *instances: Dataset) -> None:
        with self.lock:
            for instance in instances:
                if entry := self.instances.pop(instance.SOPInstanceUID, None):
                    del self.studies[entry.StudyInstanceUID][entry.SOPInstanceUID]

    def replace_instance(self, original: Dataset, correction: Dataset) -> None:
        """Corrects one image. Its reports stay in the original's study."""
        with self.lock:
            self.remove_instances(original)
            self.add_instances(correction)

    def move_study(self, study_instance_uid: str, **attributes: Any) -> None:
        """Sets `attributes`, such as PatientID or StudyInstanceUID, in every instance of the study, also in reports."""
        with self.lock:
            for entry in list(self.studies[study_instance_uid].values()):
                self.remove_instances(entry)
                entry.update(attributes)
                self.add_instances(entry)

    def list_instances(self, study_instance_uid: str) -> list[Dataset]:
        """Returns the indexed attributes of the study's instances that a query finds, oldest first."""
        with self.lock:
            hidden_uids = self.rejected_uids if self.obeys_rejection_notes else set()
            return [entry for key, entry in self.studies[study_instance_uid].items() if key not in hidden_uids]

    def has_instance(self, instance: Dataset) -> bool:
        entries = self.list_instances(instance.StudyInstanceUID)
        return any(entry.SOPInstanceUID == instance.SOPInstanceUID for entry in entries)

    def find_matches(self, query: Dataset) -> list[Dataset]:
        uid_keywords = UID_KEYWORDS[: LEVELS.index(query.QueryRetrieveLevel) + 1]
        is_study_level = query.QueryRetrieveLevel == "STUDY"
        supported_keywords = uid_keywords + (STUDY_KEYWORDS if is_study_level else ["Modality", "SOPClassUID"])
        keywords = [keyword for keyword in supported_keywords if keyword in query or keyword == "SpecificCharacterSet"]
        matches: dict[object, Dataset] = {}
        with self.lock:
            for entry in self.list_instances(query.StudyInstanceUID):
                if all(query.get(keyword) in ("", None, entry.get(keyword)) for keyword in keywords):
                    match = copy_attributes(entry, keywords)
                    match.QueryRetrieveLevel = query.QueryRetrieveLevel
                    key = get_patient_key(entry) if is_study_level else entry.get(uid_keywords[-1])
                    # The latest radiograph has the current attributes of its patient.
                    if key not in matches or entry.get("Modality") not in ("SR", "KO", "OT"):
                        matches[key] = match
        return list(matches.values())

    def handle_find(self, event: pynetdicom.events.Event) -> Iterator[tuple[int, Dataset | None]]:
        self.queries.append(query := event.identifier)
        if not all(query.get(keyword) for keyword in UID_KEYWORDS[: LEVELS.index(query.QueryRetrieveLevel)]):
            yield IDENTIFIER_MISMATCH, None
            return
        for match in self.find_matches(query):
            yield PENDING, match
        yield self.select_query_status(query), None
