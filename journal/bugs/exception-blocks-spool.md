# One failed allocation blocked the spool for ever

**Found by** an independent tester of the limits (a model), with `failed_allocation_blocks_spool`.

**Symptom.** After one `std::bad_alloc` in a transaction, every upload hung, and the gateway said that it was healthy.

**Cause.** The exception left the group commit marked as running, and the HTTP server caught it.

**Fix.** Both connections treat an exception from a transaction's body like a failed statement: the transaction is rolled back, and its operations get 503. An exception in
the small remainder of an operation ends the process.

**Rejected.** Ending the process for each: one oversized request would stop the others.

**Cost.** The other operations of the same group commit fail too.

**Test.** `SpoolLimitsTest.ExceptionRollsBackItsTransactionAndBlocksNoLaterOne`, on both databases.
