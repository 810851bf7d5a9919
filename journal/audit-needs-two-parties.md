# An audit passes only on evidence of two parties

**The problem.** Two copies of one export of 0.1.0 passed, as an expected failure showed. [The earlier fix](bugs/audit-accepts-copied-export.md) finds a
source's party by its seeds, which those files lack, and the two operators' files are byte-identical. We had concluded that no fix exists. That
assumed that the audit may not refuse. Also, by default an export could lack the last 1% of all records.

**The rule.** `audit` prints its counts, and then exits with 1 if an export has records but not the seeds of exactly one party. `--max-unmatched-fraction` defaults to 0.

| Option | Result |
|---|---|
| Refuse the format version 1 | `ledger export` converts such a file to the present format, and the copy then passes |
| Refuse byte-identical files | The honest files are identical too, and a conversion changes the bytes |
| Require the seeds of one party | Chosen. An operator merges its old exports with a current one, and so vouches for them |

**Cost.** Exports of serving pairs need the option. One rule went: without the option, a whole missing session needed a check of its own.

**Tests.** `test_the_audit_fails_for_a_copy_of_an_old_export`, `test_the_audit_fails_if_an_export_lacks_one_record_or_one_short_session`.
