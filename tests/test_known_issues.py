"""The README's known issues that a script of known_issues/ shows, and the scripts of fixed ones.

A script exits with 1 if the promise is broken, with 0 if it holds, and with 2 if its set-up has failed. With --control,
it leaves the trigger out.
"""

import os
import re
import subprocess
import sys

import pytest
from conftest import REPOSITORY

DETERMINISTIC = pytest.mark.xfail(strict=True, raises=AssertionError)
TIMING_DEPENDENT = pytest.mark.xfail(strict=False)
FIXED = ()

SCRIPTS = {
    # Models
    "stale_pair_denies_published_version": FIXED,
    # Patients and reports
    "correction_with_new_uids_recreates_wrong_patient": FIXED,
    "upgrade_breaks_latin_patient_id": FIXED,
    "upgrade_refuses_cancel_of_one_study": FIXED,
    "upgrade_turns_scores_into_failure": FIXED,
    "upgraded_cropping_model_delivers_wrong_report": FIXED,
    # The spool
    "resend_after_restore_delivers_withdrawn_report": FIXED,
    "restore_steps_undo_erasure": FIXED,
}


@pytest.mark.parametrize("name", [pytest.param(name, marks=marks) for name, marks in SCRIPTS.items()])
def test_promise_holds(name):
    path = REPOSITORY / f"tests/known_issues/{name}.py"
    if "get_released_program" in path.read_text() and "TWINFER_RELEASED_BINARY" not in os.environ:
        pytest.skip("TWINFER_RELEASED_BINARY does not name a binary of release 0.1.0")
    if re.search("PREVIOUS_BINARY|previous_release", path.read_text()) and "TWINFER_PREVIOUS_BINARY" not in os.environ:
        pytest.skip("TWINFER_PREVIOUS_BINARY does not name a binary of release 0.2.0")
    result = subprocess.run([sys.executable, path], cwd=REPOSITORY, capture_output=True, text=True, timeout=900)
    if "BROKEN" not in result.stdout and result.returncode != 0:
        raise RuntimeError(result.stdout + result.stderr)
    assert result.returncode == 0, result.stdout
