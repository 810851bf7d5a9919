# Past sessions take memory at each handshake, and can end the session

**Found by** [the review of the dealer-free mode](../two-party-review.md) (a model).

**Symptom.** With 4 million past sessions, each server of a real pair peaked at about 510 MiB, and the first session ended because the control
queue exceeded 64 MiB. A session that restarts every second adds that many in 46 days.

**Cause.** Each server read all watermarks at once, queued them all on the control connection, and kept all of its partner's in a map.

**Fix.** The servers merge two sorted streams. Each reads and sends its next page of 32,768 only once the partner's stream has reached the end of
the previous one. The messages are the same. That pair then peaked at 107 MiB, and its first session became ready.

**Cost.** One one-way trip per page. The time of a handshake still grows with the sessions, and a partner with an empty disk costs 32 bytes per
session during its copy.

**Test.** `SessionTest.WatermarksOfPastSessionsAreBounded`. It replaces an expected failure of that name, which counted the rows on the disk. Those
index the records, which the audit and the catch-up of an old disk need. An independent reviewer (a model) agreed, on the condition that the test
fails if the servers send all pages at once, which it does.
