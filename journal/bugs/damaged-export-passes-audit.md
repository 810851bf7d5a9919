# The audit passed a damaged export, and kept a rejected one in its index

**Found by.** An independent tester of the operator's tools (a model), with `damaged_export_passes_audit` and `damaged_export_stays_in_index`.

**Symptom.** One flipped bit in a seed's fingerprint passed, and hid that seed's reuse. One in a bundle's id failed the audit, and then failed it for
the intact export too.

**Cause.** An export had only row counts, and the index was committed before the verdict.

**Fix.** An export has a digest of its version, time and rows, which every reader verifies before it merges anything. The digest is also verified if
the version says that there is none, since the version may be the damaged part.

**Rejected.** Rolling the index back after any failed audit: an export that follows an omitted one must stay, so that adding the omitted one passes.

**Cost.** Export formats 5 and 6, which earlier releases cannot read. Exports of earlier releases stay unverified.

**Tests.** `NoFlippedBitOfAnExportChangesAnAuditOrEntersTheIndex`. Two tests of `test_operator_commands.py` planted a reuse and a gap by editing an
export, which is now refused as damaged. They plant the same in the ledger and export it, with the same assertions.
