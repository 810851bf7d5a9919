# A flipped bit raised a usage count for good

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** After one flipped bit in a server's `usage.sqlite`, `usage` reported and archived 16,784 for 400 scans.

**Cause.** The highest copy of a counter wins, and nothing showed that a copy was damaged.

**Fix.** Each row has a checksum. Its first form left out the vendor's name, as a second tester (a model) noticed, so damage there
hid a count from its vendor. A server with a damaged row gives an error, so `usage` exits with 1 and the archive keeps only
intact copies. A query checks the rows of all days, since the day itself may be damaged. A third tester (a model) flipped a page's
cell count, which hid whole rows. So opening the file also checks its pages, and a server with such a file does not start.

**Cost.** Usage format 2, which 0.2.0 cannot open. The conversion trusts the rows that it finds. A query for a few days takes
one round trip per 2,000 stored rows.

**Test.** `CounterStoreTest.ADamagedRowFailsEveryQuery`, `CounterStoreTest.AFileWhosePageHasLostARowIsRefused`,
`test_a_damaged_count_is_reported_and_never_archived`, and
`test_the_usage_files_of_the_previous_release_open_whole`.
