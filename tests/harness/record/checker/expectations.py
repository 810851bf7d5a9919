"""Derives identifiers, findings and priorities as the manual specifies them."""

import hashlib
import uuid

from harness.json_lines import Json
from harness.record.deployment.models import SITE_FINDINGS, VENDOR_THRESHOLD

PRIORITIES, WORKLIST_CODES = (
    ["urgent", "live", "backfill"],
    {"routine": 0, "asap": 1, "stat": 2, "R": 0, "A": 1, "S": 2},
)
LABELS = ["bacterial", "normal", "viral"]


def derive_uid(purpose: str, request_id: str) -> str:
    text = f"{purpose}\\{request_id}".encode()
    digest = bytearray(hashlib.sha256(text).digest()[:16])
    digest[6], digest[8] = digest[6] & 0x0F | 0x80, digest[8] & 0x3F | 0x80
    return f"2.25.{uuid.UUID(bytes=bytes(digest)).int}"


def is_eligible(image: Json) -> bool:
    return (image["view"], image["body_part"]) == ("PA", "CHEST")


def get_image_key(image: Json) -> tuple[str, str, int]:
    return image["patient"], image["accession"], image["pixel_seed"]


def compute_findings(model: str, scores: Json) -> dict[str, bool]:
    thresholds = {
        label: SITE_FINDINGS.get(model, {}).get(label, {}).get("threshold", VENDOR_THRESHOLD)
        for label in ("bacterial", "viral")
    }
    return {label: scores[label] >= threshold for label, threshold in thresholds.items()}


def compute_priority(model: str, findings: Json) -> int:
    return max(
        [WORKLIST_CODES[options["priority"]] for label, options in SITE_FINDINGS[model].items() if findings.get(label)],
        default=0,
    )
