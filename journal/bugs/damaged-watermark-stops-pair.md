# A flipped bit in a ledger's watermark kept its pair out of service

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** The server started, and every handshake failed with "the ledger lacks record 0 of session ...".

**Cause.** The table of sessions named a session without records, which the server then had to send to its partner.

**Fix.** A start compares each watermark with its session's last record, and rebuilds the table if one differs or is
missing. The first attempt overlooked a missing one, which another tester showed. If the records
themselves have a gap, it refuses the file and names the remedy, which the runbook now has. Checking every page at each start
was rejected, since its time grows with the ledger. A flipped id inside a record still shows only in the audit, as a reuse or a gap.

**Cost.** A few index lookups per past session at a start.

**Test.** `SqliteLedgerTest.RebuildsDamagedWatermarksAndRefusesDamagedRecords`.
