"""The identifiers of a promise check's scans. Each starts with one of two prefixes, so that a search can find any."""

TEXT_PREFIX = "PROMISECHECK"
UID_PREFIX = "2.25.918273645"
# A correction has its original's index plus this offset, which is a multiple of every interval that selects scans.
CORRECTION_OFFSET = 8_400_000
CORRECTION_KINDS = (None, "patient", None, None, None, None, "pixels")


def get_original_index(scan_index: int) -> int:
    return scan_index % CORRECTION_OFFSET


def get_correction_kind(scan_index: int) -> str | None:
    """Returns what the correction of a DICOM scan changes besides the patient's name, or None if it has none."""
    return CORRECTION_KINDS[scan_index % len(CORRECTION_KINDS)]


def get_pixel_index(scan_index: int) -> int:
    return scan_index if get_correction_kind(scan_index) == "pixels" else get_original_index(scan_index)


def get_idempotency_key(scan_index: int) -> str:
    return f"{TEXT_PREFIX}{scan_index}"


def get_instance_uid(scan_index: int) -> str:
    return f"{UID_PREFIX}1{get_original_index(scan_index):08}"


def get_series_uid(scan_index: int) -> str:
    return f"{UID_PREFIX}3{get_original_index(scan_index):08}"


def get_study_attributes(scan_index: int) -> dict[str, str]:
    """Returns the attributes that the scan's report must copy."""
    patient_index = scan_index if get_correction_kind(scan_index) == "patient" else get_original_index(scan_index)
    return {
        "StudyInstanceUID": f"{UID_PREFIX}2{get_original_index(scan_index):08}",
        "PatientID": f"{TEXT_PREFIX}{patient_index}",
        "PatientName": f"{TEXT_PREFIX}^{scan_index}",
    }


def count_identifiers(contents: bytes) -> int:
    """Also counts the hexadecimal form, which a PostgreSQL dump has."""
    prefixes = [TEXT_PREFIX.encode(), UID_PREFIX.encode()]
    return sum(contents.count(prefix) + contents.count(prefix.hex().encode()) for prefix in prefixes)
