# A limit on file sizes killed `infer`

**Found by** an independent tester (a model). An independent reviewer (a model) found the weak checksum.

**Symptom.** Under `ulimit -f`, `infer` died of SIGXFSZ once its unprinted masks went to the [temporary file](infer-waits-for-its-output.md), and the batch's results were lost.
Two flipped sign bits in that file also went unnoticed.

**Cause.** The signal's default action ends the process before the write can fail. The file's checksum was a sum of words.

**Fix.** Every command ignores the signal, so the write fails as on a full disk, and the result stays in memory. Each result in the file has a SHA-256 digest.

**Cost.** Two digests of each result that goes to the file, away from the thread that submits scans.

**Tests.** `test_no_scan_waits_behind_a_backlog_of_unprinted_masks[file_size_limit]` and `ResultBacklogTest.ReturnsNoLogitsWithTwoFlippedSignBits`. Both fail without the fix.
