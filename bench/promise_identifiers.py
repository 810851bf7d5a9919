"""The identifiers of a promise check's scans. Each starts with one of two prefixes, so that a search can find any."""

TEXT_PREFIX = "PROMISECHECK"
UID_PREFIX = "2.25.918273645"


def get_idempotency_key(scan_index: int) -> str:
    return f"{TEXT_PREFIX}{scan_index}"


def get_instance_uid(scan_index: int) -> str:
    return f"{UID_PREFIX}1{scan_index:08}"


def get_series_uid(scan_index: int) -> str:
    return f"{UID_PREFIX}3{scan_index:08}"


def get_study_attributes(scan_index: int) -> dict[str, str]:
    """Returns the attributes that the scan's report must copy."""
    return {
        "StudyInstanceUID": f"{UID_PREFIX}2{scan_index:08}",
        "PatientID": f"{TEXT_PREFIX}{scan_index}",
        "PatientName": f"{TEXT_PREFIX}^{scan_index}",
    }


def count_identifiers(contents: bytes) -> int:
    return contents.count(TEXT_PREFIX.encode()) + contents.count(UID_PREFIX.encode())
