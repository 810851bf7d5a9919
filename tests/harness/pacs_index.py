"""The database of a mock PACS: its instances, the corrections of an administrator, and a Study Root C-FIND SCP."""

import contextlib
import copy
import email
import io
import re
import socket
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

import pydicom
import pynetdicom
from pydicom import Dataset, uid
from pydicom.multival import MultiValue
from pynetdicom.sop_class import StudyRootQueryRetrieveInformationModelFind  # type: ignore[attr-defined]

SUCCESS, PENDING, IDENTIFIER_MISMATCH = 0x0000, 0xFF00, 0xA900
QUERY_CONTEXT = pynetdicom.build_context(StudyRootQueryRetrieveInformationModelFind)
PACS_CONTEXTS = [*pynetdicom.StoragePresentationContexts, QUERY_CONTEXT]

UID_KEYWORDS = ["StudyInstanceUID", "SeriesInstanceUID", "SOPInstanceUID"]
PATIENT_KEYWORDS = ["PatientID", "IssuerOfPatientID", "PatientName", "PatientBirthDate", "PatientSex"]
STUDY_KEYWORDS = [*PATIENT_KEYWORDS, "AccessionNumber", "SpecificCharacterSet"]
IMAGE_KEYWORDS = ["Modality", "SOPClassUID", "ViewPosition"]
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


def is_match(key: object, value: object) -> bool:
    """Universal, single value and wildcard matching (PS3.4 C.2.2.2), on decoded text."""
    pattern = re.escape(str(key or "*")).replace(r"\*", ".*").replace(r"\?", ".")
    text = "\\".join(map(str, value)) if isinstance(value, MultiValue) else str(value or "")
    return key == value or re.fullmatch(pattern, text, re.DOTALL) is not None


def is_document(instance: Dataset) -> bool:
    """Whether it is a report, an overlay or a rejection note."""
    return instance.get("Modality") in ("SR", "KO") or instance.get("Manufacturer") == "twinfer"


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


def disable_nagle_algorithm(event: Any) -> None:
    event.assoc.dul.socket.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


class PacsIndex:
    """Thread-safe. A study is under each patient that one of its instances names.

    It answers only hierarchical queries, and returns the patient only at the STUDY level, like a baseline SCP.
    `select_query_status(query)` gives the final status, after the matches, and may block.
    """

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.instances: dict[str, Dataset] = {}  # By SOP instance UID.
        self.studies: dict[str, dict[str, Dataset]] = defaultdict(dict)  # The same, by study, oldest first.
        self.rejected_uids: set[str] = set()
        self.obeys_rejection_notes = False  # If set, queries omit the instances that a stored note lists.
        self.receives_sent_images = True  # See receive_image().
        # If set, a study's documents count under the patient of its images. Orthanc behaves as if it were not.
        self.coerces_documents = True
        self.select_query_status: Callable[[Dataset], int] = lambda _: SUCCESS
        self.queries: list[Dataset] = []
        self.select_note_status: Callable[[Dataset], int] = lambda _: SUCCESS  # May block.
        self.stored_notes: list[Dataset] = []

    def add_instances(self, *instances: Dataset) -> None:
        """Each replaces the instance with its SOP instance UID."""
        with self.lock:
            for instance in instances:
                self.remove_instances(instance)
                entry = copy_attributes(instance, [*UID_KEYWORDS, *STUDY_KEYWORDS, *IMAGE_KEYWORDS, "Manufacturer"])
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
                for keyword, value in attributes.items():
                    setattr(entry, keyword, value)
                self.add_instances(entry)

    def receive_image(self, image: Dataset) -> None:
        """Archives an image that a test sends to a gateway, like a PACS that forwards its images and corrections.

        A known SOP instance UID is a correction. Ignores documents, and images without UIDs.
        """
        if self.receives_sent_images and all(image.get(key) for key in UID_KEYWORDS) and not is_document(image):
            self.add_instances(image)

    def receive_stow_body(self, body: bytes, content_type: str) -> None:
        """Calls receive_image() for each readable file of a STOW-RS request."""
        message = email.message_from_bytes(f"Content-Type: {content_type}\r\n\r\n".encode() + body)
        files = [part.get_payload(decode=True) for part in message.walk()] if message.is_multipart() else [body]
        for contents in files:
            if isinstance(contents, bytes):
                with contextlib.suppress(pydicom.errors.InvalidDicomError):
                    self.receive_image(pydicom.dcmread(io.BytesIO(contents), stop_before_pixels=True))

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
        supported_keywords = uid_keywords + (STUDY_KEYWORDS if is_study_level else IMAGE_KEYWORDS)
        keywords = [keyword for keyword in supported_keywords if keyword in query or keyword == "SpecificCharacterSet"]
        matching_keywords = [keyword for keyword in keywords if keyword != "SpecificCharacterSet"]
        matches: dict[object, Dataset] = {}
        with self.lock:
            entries = self.list_instances(query.StudyInstanceUID)
            if is_study_level and self.coerces_documents:
                entries = [entry for entry in entries if not is_document(entry)] or entries
            for entry in entries:
                if all(is_match(query.get(keyword), entry.get(keyword)) for keyword in matching_keywords):
                    match = copy_attributes(entry, keywords)
                    match.QueryRetrieveLevel = query.QueryRetrieveLevel
                    key = get_patient_key(entry) if is_study_level else entry.get(uid_keywords[-1])
                    # The latest radiograph has the current attributes of its patient.
                    if key not in matches or not is_document(entry):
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

    def handle_note(self, event: pynetdicom.events.Event) -> int:
        note = event.dataset
        note.file_meta = event.file_meta
        status = self.select_note_status(note)
        if status == SUCCESS:
            self.add_instances(note)
            self.stored_notes.append(note)
        return status

    def start_server(
        self,
        address: tuple[str, int],
        handle_store: Callable[[Any], int],
        max_association_count: int = 64,
        **options: Any,
    ) -> pynetdicom.transport.ThreadedAssociationServer:
        """`handle_store` gets each instance except for rejection notes. `options` are those of AE.start_server()."""

        def dispatch_store(event: Any) -> int:
            is_note = event.request.AffectedSOPClassUID == uid.KeyObjectSelectionDocumentStorage
            return self.handle_note(event) if is_note else handle_store(event)

        entity = pynetdicom.AE("PACS")
        entity.maximum_associations = max_association_count
        entity.supported_contexts = PACS_CONTEXTS
        handlers: list[Any] = [
            (pynetdicom.evt.EVT_C_STORE, dispatch_store),
            (pynetdicom.evt.EVT_C_FIND, self.handle_find),
        ]
        # Otherwise, each PDU of a response would wait for the acknowledgement of the previous one.
        handlers.append((pynetdicom.evt.EVT_CONN_OPEN, disable_nagle_algorithm))
        server = entity.start_server(address, block=False, evt_handlers=handlers, **options)
        assert server is not None
        return server
