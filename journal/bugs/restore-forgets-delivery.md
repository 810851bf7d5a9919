# A restored or converted spool took a delivered report for unsent

**Found by.** Two independent testers (models).

**Symptom.** A correction's report named no predecessor, and `erase` gave `may_be_in_pacs: false`, for a report that had left
after the backup, or under release 0.1.0.

**Cause.** Both read only the reference that a delivery stores.

**Fix.** A report that was undelivered at a possible restore counts as sent, and its reference is derived when it is needed.
That of a report of 0.1.0 follows from its result and the correction's UIDs.

**Cost.** A report may name a predecessor that never left. For a request that release 0.2.0 accepted and that is still pending,
the derived UID is that of its failure report.

**Tests.** `test_restored_spool_allows_for_the_deliveries_and_corrections_after_its_backup` and
`test_correction_and_erasure_name_a_report_that_format_1_has_delivered`.
