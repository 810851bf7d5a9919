"""The README's known issues that a script of known_issues/ shows.

A script exits with 1 if the promise is broken, with 0 if it holds, and with 2 if its set-up has failed. With --control,
it leaves the trigger out.
"""

import os
import re
import subprocess
import sys

import pytest
from conftest import REPOSITORY

DETERMINISTIC_SCRIPTS = [
    "corrected_margin_after_new_version_is_ignored",
    "move_ignores_correction_to_former_study_url",
    "move_ignores_rejection_note",
    "move_refuses_cloned_gateway",
    "refused_start_deletes_write_ahead_log",
    "upgrade_breaks_latin_patient_id",
    "upgrade_during_outage_refuses_scans",
    "upgrade_refuses_cancel_of_one_study",
    "correction_with_new_uids_recreates_wrong_patient",
    "flipped_usage_count_is_archived",
    "restore_discards_pair_update",
    "restore_replaces_access_log",
    "restore_steps_undo_erasure",
    "transfer_reveals_former_usage",
    "unloaded_model_counts_as_served",
    "upgrade_turns_scores_into_failure",
]
TIMING_DEPENDENT_SCRIPTS = [
    "usage_omits_unsigned_pair",
    "expired_ca_keeps_connection",
    "abandoned_copy_restores_erased_identifiers",
    "new_leader_addresses_undo_rollback",
    "new_scan_blocks_release_after_outage",
    "second_replica_counts_as_standby",
    "slow_copy_undoes_cancellation",
    "slow_copy_undoes_rejection_note",
    "upgraded_gateway_forgets_rollback",
    "watermark_misses_rejection_note",
    "backfill_starves_other_model",
    "export_blocks_server_start",
    "resend_after_restore_delivers_withdrawn_report",
    "restore_readmits_dropped_pair",
]


@pytest.mark.parametrize(
    "name",
    [pytest.param(name, marks=pytest.mark.xfail(strict=False)) for name in TIMING_DEPENDENT_SCRIPTS]
    + [
        pytest.param(name, marks=pytest.mark.xfail(strict=True, raises=AssertionError))
        for name in DETERMINISTIC_SCRIPTS
    ],
)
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
