# Packets that the host drops disable the data connections

**Found by** an independent tester of the core (a model).

**Symptom.** After 4 to 6 outages of the server's own route, no scan finished for about 30 s.

**Cause.** The stream offset came from `tcpi_bytes_sent`, which also counts segments that the host drops. The error grew until the
receive window seemed full.

**Fix.** The bytes in flight are at most the unacknowledged segments times the segment size.

**Test.** `TcpPathTest.SegmentsThatTheHostDroppedDoNotCloseTheReceiveWindow`.
