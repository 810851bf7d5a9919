# A client took the download of its result for silence

**Found by** an independent tester (a model), with `download_counts_as_silence`.

**Symptom.** One scan with three masks, 4 idle pairs and 10 Mbit/s failed after 24 evaluations.

**Cause.** Only complete messages counted. After 0.3 s the client started an attempt on each further pair, and after 10 s it closed each connection.

**Fix.** [Every received byte counts](../large-shares.md#what-counts-as-progress), and a download proves that its pair is not stalled.

**Test.** `DownloadStartsNoSecondAttempt`, and the script.
