"""Classifies DICOM files with `twinfer reference`. Run from the project's root. TWINFER_BINARY selects the program."""

import sys
import tempfile
import traceback
from pathlib import Path

from harness.dicom_files import create_image_dataset, write_dataset
from image_fixtures import IdentityModel, create_samples
from pair_cluster import run_twinfer


def check_eligibility(cases, control_cases, is_score_expected):
    """Exits with 1 if the outcome for any set of attributes differs from `is_score_expected`."""
    mismatch_count = 0
    try:
        with tempfile.TemporaryDirectory() as directory:
            model = IdentityModel(run_twinfer, Path(directory))
            for attributes in control_cases if "--control" in sys.argv else cases:
                dataset = create_image_dataset(create_samples(12), 12, SpecificCharacterSet="ISO_IR 192", **attributes)
                result = model.classify_scan(write_dataset(dataset, Path(directory) / "scan.dcm"))
                print(attributes, result.get("error", "scored").split("scan.dcm: ")[-1])
                mismatch_count += (result["status"] == "succeeded") != is_score_expected
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if mismatch_count else 0)
