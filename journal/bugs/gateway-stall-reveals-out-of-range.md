# A server read the out-of-range bit from a gateway's silence

**Found by.** An independent tester of secrecy and guards (a model), with `gateway_stall_reveals_out_of_range`.

**Symptom.** While an HTTP client waited for two masks of 512 x 512, the gateway sent no other sender's scan for about 200 ms after a result in
range, and did not pause after one out of range. A relay separated the two with an area under the ROC curve of 1.00.

**Cause.** The event loop, which submits all scans, built the waiting client's JSON and wrote its access log entry. It also copied the logits three
times, and an out-of-range result has none.

**Fix.** The loop only moves a result: from the client to the spool, and as a shared pointer to an HTTP thread, which formats it. `infer` shares its
results likewise. Reading a stored result takes the same work in and out of range. Once an outcome is passed on, neither the wait's timeout nor a
shutdown replaces it by the pending response.

**Rejected.** Reading the result again on the HTTP thread costs a transaction, and fails while the spool is unreadable. Formatting at idle priority
would starve responses on a busy gateway.

**What failed.** The first test counted `exp()` calls on the main thread, as `infer`'s test does. It passed without the fix, since a gateway's loop
runs on its I/O threads.

**Test.** `test_no_scan_waits_for_the_response_with_another_scans_mask` stalls the formatting, and requires that the next scan reaches the servers.

**Every interface.** `tests/known_issues/privacy/result_changes_server_timing.py` compares the times and the number of a server's reads for two results within range and one out of range.
It is statistical, so it is among the slow scripts. The highest area under the ROC curve of any feature, on 4 shared cores at a load average of about 85, which lowers its power:

| Build | Trials per result | HTTP | V2 | DICOM and HL7 | `study` | `infer` |
|---|---|---|---|---|---|---|
| 0.3.0 | 20 | 0.95 | | | | |
| With the fix | 20 | 0.65 | 0.59 | 0.73 | 0.75 | 0.71 |
| With the fix, to check the three highest | 60 | | | 0.62 | 0.57 | 0.62 |
