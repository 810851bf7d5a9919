# A server with an empty disk kept its pair out of service for up to 21 s

**Found by** an independent check of the promises (a model). The promise was then narrowed in 680253da, and has its former wording again.

**Symptom.** Without dealers, the first result of ResNet-18 came 13 to 17 s after the start of a follower with an empty disk, and 21 s during a publication.

**Cause.** While a source ran scans, the active share's copy had an eighth of its link, and shared that with each upload.

**Fix.** Transfers of an activated version have half of `link_rate_mbit_s`, and wait for no other version's.

`bench/pair/recovery.py`, with 4 cores per server at a load average of 70 to 90 on 32 cores, so every time is above an idle machine's. The builds did not alternate.

| First result (share stored), s | Own disk | Empty disk | Empty disk, publication |
|---|---|---|---|
| Before | 8.2; 10.6 | 13.3 (7.0); 17.5 (6.9) | 20.8 (13.2); 20.9 (12.4) |
| After | 7.8; 7.4; 8.9 | 8.9 (2.6); 8.8 (2.5); 8.5 (2.4) | 9.0 (2.7); 8.7 (2.5); **10.3** (2.7) |
| After, with 12 stored versions | 8.5 | 8.7 (2.6) | **10.8** (3.1) |

On idle cores, [all 12 recoveries](../fix-costs-second-part.md) took at most 6.9 s, also beside 40 stored versions.

**Rejected.** No limit: the source's scans share its interface, and several servers may copy at once.

**Cost.** For about a second per copy of ResNet-18, the source's scans have half of the interface instead of seven eighths.

**Test.** `TheCopyOfAnActiveVersionIsFasterThanAnUploadAndWaitsForNone`, and the benchmark for the times.
