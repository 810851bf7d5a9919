# The expiry of large results prevented every start

**Found by** an independent tester of the limits (a model), with `expiry_needs_more_than_the_reserve` and `expiry_exceeds_database_timeout`.

**Symptom.** When 500 results of 1 to 3 MiB expired together, every start exited, with a full disk or a closed connection, after taking up to 4.5 GiB.

**Cause.** A batch had 500 requests of any size, and the start failed with its first expiry.

**Fix.** `split_into_batches()` asks for the rows' lengths first, and limits a batch to 32 MiB. The expiry, the move and the holds of a restore use it. One maintenance starts
further batches for 250 ms. The start expires nothing.

**Rejected.** Deleting without loading: only the authenticated record can confirm an expiry.

**Still open.** The gateway now starts and serves, but the second script still prints a peak of about 3,700 MiB. That is the maximum of all its ended child processes, and its source is not analysed.
[A benchmark](concurrent-reads-exceed-memory.md) that reads the gateway's own peak has 100 MiB for the expiry of 80 results of 16 MiB.

**Cost.** One transaction more per second, and one round trip for each batch.

**Test.** `SpoolLimitsTest.ExpiryOfLargeResultsWritesLessThanTheReserveOfTheLog`.
