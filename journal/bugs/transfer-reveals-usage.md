# A transferred name revealed its former vendor's usage

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After `model_names` gave a name to another vendor, that vendor's monitor saw which hospitals had used the
former vendor's model, and the former vendor saw nothing.

**Cause.** A counter named only its model, and a query applied the present owner.

**Fix.** A server stores the owner with each counter. A client's counter covers a whole day and goes to every pair, so one that
grows on the day of a transfer, or arrives late for an earlier day, may mix both vendors' scans. It belongs to neither.
Subtracting the count at the transfer was rejected: the servers hold different copies at that moment. A tester then showed that a
server with a new file knows of no transfer. So a client also names the owner in its counter, and starts a new counter when the
owner changes. A client of 0.2.0 does not, so such a server can still show its count of that one day to the new owner.

**Cost.** [Usage format 2](flipped-usage-count.md). The new owner gets its counts of the day of the transfer only from an
operator. The rows of 0.2.0 go to the owner at the upgrade.

**Test.** `test_a_transfer_of_a_name_leaves_its_former_usage_with_the_former_vendor`, and
`CounterStoreTest.ACounterNamesAVendorOnlyIfAllOfItsCountsAreFromThatVendorsTime`.

A later review (by a model) noted that a counter with scans from the last second before a transfer is written after it, and so belongs to neither vendor. That is the
[documented rule](../../docs/guides/operations/usage.md) for that day. The hospital and the operators still see the whole count.
