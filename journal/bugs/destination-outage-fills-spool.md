# A destination's outage made the gateway refuse every scan

**Found by.** A review of the documented limits (a model).

**Symptom.** While a viewer was down, its overlays' previews filled the spool, and the PACS and the RIS got no further result.

**Cause.** Reports never expire, and all destinations share `spool_limit_mib`.

**Fix.** A finite spool must either refuse or drop. It now drops a further destination's oldest reports, backfill first, but only if all of this holds:

- the spool is 90% full, so backfill is already refused, and live scans soon would be;
- the destination accepts no connection, and has over a tenth of the limit;
- another destination has confirmed the result.

The request shows `dropped` with that cause, the log names it, `TwinferReportsUndelivered` is already firing, and a resend of the image gets a new report.

**Rejected.** A fixed quota, or dropping for a destination that is only slow: a backfill would lose reports where it should wait. Omitting the destination from new requests: the newest results matter most once it returns.

**Cost.** Those reports need a resend.

**Limits.** An outage of the PACS still fills the spool, as does a destination that accepts connections and refuses every report. Retention starts at a request's last delivery, so after a long outage
`result_limit_mib` must hold that outage's results too.

**Test.** `test_destination_that_is_down_makes_the_gateway_refuse_no_scan`, and `DestinationQuotaTest`.
