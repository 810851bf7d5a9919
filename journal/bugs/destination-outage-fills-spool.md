# A destination's outage made the gateway refuse every scan

**Found by.** A review of the documented limits (a model).

**Symptom.** While a viewer was down, its overlays' previews filled the spool, and the PACS and the RIS got no further result.

**Cause.** Reports never expire, and all destinations share `spool_limit_mib`.

**Attempt, undone.** A finite spool must either refuse or drop. Commit b88650e9 dropped a further destination's oldest reports, backfill first, if all of this held:

- the spool is 90% full, so backfill is already refused, and live scans soon would be;
- the destination accepts no connection, and has over a tenth of the limit;
- another destination has confirmed the result.

An independent tester of that change (a model) showed, with `quota_drop_loses_retraction`, that it dropped a correction, so that the result in the wrong order was never
retracted. That is worse than a refusal, which loses nothing.

**Rejected.** A fixed quota, or dropping for a destination that is only slow: a backfill would lose reports where it should wait. Omitting the destination from new requests: the newest results matter most once it returns.

**Fix.** Previews take almost all of the space, and the PACS has their pixels. Once the spool is half full, each scan shrinks up to four previews to 96 pixels, if only destinations
that are down or refuse them still need them, and another destination has the result. The delivery retrieves the image again, and uses the small preview only if that fails. No
report is dropped.

A tester of the spool (a model) had also shown, with `one_sender_fills_the_spool`, that a sender's share counted only its pending inputs. It now counts its undelivered reports and
its records too. In the last eighth of a limit, the first 32 requests by id give the sender's fraction. Exact counters would have added a write to every change of a request.

**Cost.** Without C-GET, such an overlay shows a blurred image. In that state a confirmation waits for the reductions, which was not timed. A single sender gets seven eighths of
each limit, which `twinfer plan` includes. A long enough outage still fills the spool, with up to about 11 kB per gray overlay instead of 100 to 200 kB.

**Test.** `test_destination_that_is_down_makes_the_gateway_refuse_no_scan`, and the script `one_sender_fills_the_spool`.

A tester of the fix (a model) showed that an overlay stayed blurred behind a slow store of its report, which had released the association for queries (`reduced_overlay_is_not_restored`).
The retrieval now opens it again.

An independent tester of the connectors (a model) showed that one failed C-GET left an overlay reduced (`pacs_restart_keeps_overlay_reduced`). A temporary failure now fails the overlay's
attempt, up to the report's eighth refusal, which takes about two minutes. The test's first retrievals fail.
