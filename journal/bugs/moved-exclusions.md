# Moved exclusions held too much and too little, and revived an erased patient

**Found by.** An independent tester of the spool's fixes (a model).

**Symptom.** After [exclusions began to move](move-ignores-notices.md): an `A700` and a failover of the identical file held
its report, a second clone brought an erased exclusion back, and a note in the spool that moved second held nothing.

**Cause.** Every refusal counted as a correction, the cursors listed only requests, and only moved requests were compared.

**Fix.** An exclusion records whether its cause is temporary. Such a one counts only with another patient or study, as does a
moved one of format 3. The cursors list the exclusions too. Moved exclusions are compared with the target's reports by the same
rule.

**Cost.** A correction of only the name, with a temporary refusal, holds nothing until its sender repeats it.

**Tests.** `test_temporary_refusal_of_an_unchanged_image_holds_no_moved_report`,
`test_moved_notes_and_final_refusals_hold_the_reports_of_the_database` and `test_clones_of_a_spool_move_*`.
