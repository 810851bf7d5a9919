# The access log omitted refused commands, deferred changes and repeated overlays

**Found by** independent testers of the spool and of the promises (models), with `access_log_omits_commands_and_overlay`, `deferred_change_has_no_log_entry` and
`deferred_scan_has_no_log_entry`.

**Symptom.** A command that was refused had no entry, nor did an overlay that a later attempt sent alone. A change or a scan whose commit failed could take effect later,
and no entry named it.

**Cause.** Entries followed a success.

**Fix.** Every change of `/v1/reports` logs first, as an erasure does. A command that ends before it touches the spool has the outcome `refused`, which the import of
tombstones ignores. Each attempt logs its first transmission. After a failed commit, an `unconfirmed` entry has the ids of the scan's requests.

**Rejected.** `failed` for a refusal: the import takes that for the failure of the previous command with the same ids.

**Still open.** A scan's entry follows its commit, so a crash between them loses it. journald can drop entries.

**Cost.** A failed change has two entries.

**Test.** `test_refused_commands_have_entries` and `test_changes_whose_commits_fail_have_entries` in `tests/test_access_log.py`, and the end of
`test_pixels_survive_a_crash_and_leave_with_the_delivery`.
