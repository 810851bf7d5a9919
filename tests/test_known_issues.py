"""The README's known issues that a script of known_issues/ shows, and the scripts of fixed ones.

A script exits with 1 if the promise is broken, with 0 if it holds, and with 2 if its set-up has failed. With --control,
it leaves the trigger out.
"""

import os
import subprocess
import sys

import pytest
from conftest import REPOSITORY

FIXED = ()

SCRIPTS = {
    # Models
    "stale_pair_denies_published_version": FIXED,
    # Patients and reports
    "correction_with_new_uids_recreates_wrong_patient": FIXED,
    # The spool
    "resend_after_restore_delivers_withdrawn_report": FIXED,
    "restore_steps_undo_erasure": FIXED,
}


@pytest.mark.parametrize("name", [pytest.param(name, marks=marks) for name, marks in SCRIPTS.items()])
def test_promise_holds(name):
    path = REPOSITORY / f"tests/known_issues/{name}.py"
    result = subprocess.run([sys.executable, path], cwd=REPOSITORY, capture_output=True, text=True, timeout=900)
    if "BROKEN" not in result.stdout and result.returncode != 0:
        raise RuntimeError(result.stdout + result.stderr)
    assert result.returncode == 0, result.stdout


class BrokenPromiseError(Exception):
    pass


SLOW_SCRIPTS = sorted(
    path for path in REPOSITORY.glob("tests/known_issues/*/*.py") if not path.stem.endswith(("_support", "_site"))
)
FIXED_SLOW_SCRIPTS = {
    "backfill_correction_delays_failure",
    "client_misses_surviving_pairs",
    "dealer_plan_cache_thrashes",
    "download_counts_as_silence",
    "gateway_exceeds_memory_limit",
    "infer_abandons_batch_on_ready_pair",
    "large_input_is_never_accepted",
    "large_masks_get_no_result",
    "largest_shares_cross_slow_link",
    "load_abandons_slow_scan",
    "mask_area_counts_padding",
    "one_sender_fills_the_spool",
    "parallel_publications_fail",
    "planning_delays_restart",
    "publication_stops_dealers",
    "publication_to_many_pairs_makes_no_progress",
    "republication_omits_active_version",
    "result_changes_server_timing",
    "silent_clients_exclude_other_hospitals",
    "slow_client_never_gets_masks",
    "slow_uploads_exclude_other_hospitals",
    "unloading_blocks_event_loop",
}
OPEN = pytest.mark.xfail(strict=True, raises=BrokenPromiseError)


@pytest.mark.slow_known_issue
@pytest.mark.parametrize(
    "path",
    [
        pytest.param(path, id=path.stem, marks=FIXED if path.stem in FIXED_SLOW_SCRIPTS else OPEN)
        for path in SLOW_SCRIPTS
    ],
)
def test_open_bug_is_fixed(path, shared_data):
    directories = os.pathsep.join(str(REPOSITORY / name) for name in ["tests", "bench/gateway"])
    result = subprocess.run(
        [sys.executable, "-B", path],
        cwd=REPOSITORY,
        env=os.environ | {"PYTHONPATH": directories},
        capture_output=True,
        text=True,
        timeout=900,
    )
    verdict = result.stdout.rstrip().rpartition("\n")[2]
    if result.returncode == 1 and verdict.startswith(("BROKEN", "FAULT")):
        raise BrokenPromiseError(verdict)
    assert result.returncode == 0, result.stdout + result.stderr
