# A sender's replay after a restore delivered outdated and erased images' reports

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A sender replayed its history into a restored spool. The report of a wrong patient left before its correction arrived
again, and so did that of an erased patient.

**Cause.** A restored spool held only the reports of its backup, and an equal resend released even those.

**Fix.** From a restore until `POST /v1/reports/release`, each new or confirmed report is held as `possible_replay`. Corrections
replace such reports and erasures delete them. `?cause=possible_replay` ends the state without releasing the backup's unchecked reports.

The state starts with evidence of lost commits: the command, the watermark, a witness, or a copy that is older than
`max_spool_downtime_s`. A move and a recovery keep it.

| Option | Why not |
|---|---|
| Also after a long outage, or a mere change of the files' owner | Each power cut would stop the live reports until a person comes, and nobody replays after one |
| Exempt urgent scans | A history has urgent scans too |
| Exempt images that were acquired after the restore | A device's clock and time zone are unknown |
| Pause the queue, without a cause | Neither the list of held reports nor a release by id would work |

**Cost.** No report leaves between such a restore and the release, except by its id. `TwinferReportsHeld` fires after a minute. A move
extends that to every gateway of its target.

**Still open, and why no fix exists.** The identifiers of an erased patient are back, with a held report, until the erasure is repeated.
If no access log has the erasure, the gateway's files equal those of a history without it. If the image is sent again, the bytes equal those
of a deliberate new request, which is promised a result, so erasing it unasked would lose a confirmed scan. `restore_steps_undo_erasure`
shows the second case: it releases every report without repeating the erasure by patient.

**Tests.** `test_replayed_history_sends_no_corrected_or_erased_report`, and `resend_after_restore_delivers_withdrawn_report`, which now
also releases and requires the right patient's report. `test_copy_that_lacks_no_commit_holds_no_new_report` guards the cost. Tests that expected a
new report directly after a restore now release it first. An independent review (a model) agreed that they are as strict.
