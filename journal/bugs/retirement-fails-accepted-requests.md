# The documented model update failed accepted requests

**Found by.** Independent testers of the promises, the spool, the model lifecycle and the operator's tools (models).

**Symptom.** After `activate` and `retire`, about 105 of 150 scans of a running `infer` failed. So did a gateway's accepted
scans after a cut of 7 s, a server's restart, 15 minutes without the gateway, or the replacement of a pair.

**Cause.** A server kept a retired share only while a gateway reported it, so silence counted as no pending request. `infer`
sent no reports, reports were only in memory, and retained shares were not copied.

**Fix.** Every server keeps the share for 24 hours, by a durable deadline. A server without the share starts the same
deadline when it first gets the retirement, and copies the share only before it, so two servers cannot restore each other's
share forever. Neither a failed write nor a publication evicts a retained share. This reverses a choice in
[Owners](../model-owners.md).

**Rejected.** Durable reports would not cover a gateway that accepts scans while it is cut off. The record's sequence as the
start time would let a vendor's slow clock delete the share at once.

**Cost.** A retired version takes memory, disk space and one of the 32 slots for 24 hours instead of 5 s. A publication
without room fails and names `retire --force`. [A later fix](retention-ends-during-outage.md) removed the deadline.

**Test.** `test_scans_that_were_accepted_during_an_outage_outlive_a_retirement` in `tests/test_model_records.py`;
`ANewServerCopiesARetainedShare…` in `tests/model_lifecycle_test.cc`;
`tests/simulation/simulated_lifecycle_test.cc`. Five tests asserted the prompt deletion, which was the bug. They now assert
it after `--force`, or wait for the retirement's record.
