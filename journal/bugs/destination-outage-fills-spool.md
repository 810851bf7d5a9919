# A destination's outage made the gateway refuse every scan

**Found by.** A review of the documented limits (a model).

**Symptom.** While a viewer was down, its overlays' previews filled the spool, and the PACS and the RIS got no further result.

**Cause.** Reports never expire, and all destinations share `spool_limit_mib`.

**Attempt, undone.** A finite spool must either refuse or drop. Commit b88650e9 dropped a further destination's oldest reports, backfill first, if all of this held:

- the spool is 90% full, so backfill is already refused, and live scans soon would be;
- the destination accepts no connection, and has over a tenth of the limit;
- another destination has confirmed the result.

An independent tester of that change (a model) showed, with `quota_drop_loses_retraction`, that it dropped a correction, so that the result in the wrong order was never
retracted. That is worse than a refusal, which loses nothing. The bug is open. A next attempt could drop only previews, which take almost all of the space.

**Rejected.** A fixed quota, or dropping for a destination that is only slow: a backfill would lose reports where it should wait. Omitting the destination from new requests: the newest results matter most once it returns.

**Test.** `test_destination_that_is_down_makes_the_gateway_refuse_no_scan`, an expected failure.
