# Past sessions take memory at each handshake, and finally stop the pair

**Found by** [the review of the dealer-free mode](two-party-review.md) (a model).

**Symptom.** REPRO

**Cause.** Each server read all watermarks at once, queued them all on the control connection, and kept all of its partner's in a map.

**Fix.** The servers merge two sorted streams. Each reads and sends its next page of 32,768 only once the partner's stream has reached the end of
the previous one. The messages are the same.

**Cost.** One one-way trip per page. The time of a handshake still grows with the sessions, and a partner with an empty disk costs 32 bytes per
session during its copy.

**Test.** `SessionTest.WatermarksOfPastSessionsAreBounded`. It replaces an expected failure of that name, which counted the rows on the disk. Those
index the records, which the audit and the catch-up of an old disk need.
