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
    # Patients and reports
    "abandoned_copy_restores_erased_identifiers": TIMING_DEPENDENT,
    "corrected_margin_after_new_version_is_ignored": DETERMINISTIC,
    "correction_with_new_uids_recreates_wrong_patient": DETERMINISTIC,
    "new_scan_blocks_release_after_outage": TIMING_DEPENDENT,
    "slow_copy_undoes_cancellation": TIMING_DEPENDENT,
    "slow_copy_undoes_rejection_note": TIMING_DEPENDENT,
    "upgrade_breaks_latin_patient_id": DETERMINISTIC,
    "upgrade_refuses_cancel_of_one_study": DETERMINISTIC,
    "upgrade_turns_scores_into_failure": DETERMINISTIC,
    # The spool
    "move_ignores_correction_to_former_study_url": DETERMINISTIC,
    "move_ignores_rejection_note": DETERMINISTIC,
    "move_refuses_cloned_gateway": DETERMINISTIC,
    "refused_start_deletes_write_ahead_log": DETERMINISTIC,
    "resend_after_restore_delivers_withdrawn_report": TIMING_DEPENDENT,
    "restore_discards_pair_update": DETERMINISTIC,
    "restore_replaces_access_log": DETERMINISTIC,
    "restore_steps_undo_erasure": DETERMINISTIC,
    "second_replica_counts_as_standby": TIMING_DEPENDENT,
    "watermark_misses_rejection_note": TIMING_DEPENDENT,
    # Models
    "new_leader_addresses_undo_rollback": TIMING_DEPENDENT,
    "restore_readmits_dropped_pair": TIMING_DEPENDENT,
    "upgrade_during_outage_refuses_scans": DETERMINISTIC,
    "upgraded_gateway_forgets_rollback": TIMING_DEPENDENT,
    # Servers
    # Operations
    "expired_ca_keeps_connection": TIMING_DEPENDENT,
    "export_blocks_server_start": TIMING_DEPENDENT,
    "flipped_usage_count_is_archived": DETERMINISTIC,
    "transfer_reveals_former_usage": DETERMINISTIC,
    "usage_omits_unsigned_pair": TIMING_DEPENDENT,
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
