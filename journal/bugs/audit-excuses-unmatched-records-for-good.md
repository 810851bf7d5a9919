# The daily audit excused unmatched records for good

**Found by.** An independent reviewer of the manual and the code (a model).

**Symptom.** With `--max-unmatched-fraction 0.001`, an operator could omit the end of each session, up to a thousandth of an index that only grows.

**Cause.** The fraction is meant for the records between two exports' times, but nothing required a later export to have them.

**Fix.** The index keeps the time of its newest export. A record that was unmatched before an audit is due if all of the lacking party's
exports are newer than that time. If it stays unmatched, that audit fails, and later ones list it as lost until an export has it.

**Rejected.** Counting audits instead of times: a repeated audit, or the late addition of an omitted export, would have declared records lost.
Comparing the two exports' times without an index: the operators' clocks may differ by more than the exports do.

**What failed.** The first version dated a merged export by its newest source. An independent tester of this fix (a model) added one server's late export, and
another pair's record was declared lost (`late_export_declares_records_lost`, `ALateExportOfAnotherServerMakesNoRecordLost`).

The second version was then defeated by one repeated export, such as the kept one of a lost disk (`kept_export_excuses_lost_records`, by an independent tester of the operator's tools, a model).
A merge of old and new exports now also counts as the party's next if all of the other party's are newer, or if its newest is 12 hours newer than the previous audit's (`TheKeptExportOfALostDiskExcusesNoRecord`).

**Cost.** Audit index format 2. A single audit with a fraction still cannot verify the records that it excuses.

**Tests.** `ARecordThatANewerExportStillLacksIsLost`, and `test_the_daily_audit_fails_once_for_a_record_that_newer_exports_still_lack`.
