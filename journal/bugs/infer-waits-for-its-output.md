# Behind 16 unprinted results, a server could time `infer`'s output

**Found by.** The [privacy review](../growth-privacy-review.md) (by a model). Its first fix left this case.

**Symptom.** With a slow reader or large masks, `infer` started a scan only once an earlier result was printed. An out-of-range result has no mask and is printed at once, and a server sees when a scan starts.

**Cause.** The wait bounded the memory of unprinted results.

**Fix.** No scan waits for the output. While more than 16 results are unprinted, a thread moves each further one of at least 4 KiB to an unlinked file in `TMPDIR`, encrypted under a key that is only in
memory, and checked by a sum when it is read. The event loop does the same work for each result and each length of the backlog.

| Option | Result |
|---|---|
| A backlog in memory without a bound | 0.8 MB for each result of the test model, and up to 32 MB |
| A bound in bytes | The same leak, later |
| One result per fixed period | The reader's speed is unknown, and it may stop |
| **A temporary file** | With an unread pipe, `infer` had 69 MiB after 50 scans, 69 after 200 and 70 after 400. All 400 masks were equal |

**Cost.** A stopped reader no longer stops the run, and the file takes 8 bytes per unprinted cell. If it cannot be written, results stay in memory. A result that cannot be read back is printed as failed.

**Left.** A hospital's own program can wait for a mask's JSON before its next scan. Padding the gateway's response and its time would not close that: Python parsed a 1.5 MB result with masks in 32 ms, and an
out-of-range result padded to that size in 4 ms (medians of 21, AMD Zen 4, beside builds). Whatever the program then does with a mask differs too. The printer and the file's thread also share the cores with the scans.

**Test.** `test_no_scan_waits_behind_a_backlog_of_unprinted_masks`, formerly an expected failure, now also compares all 20 results with the reference. `ResultBacklogTest` covers the encryption, a missing directory and a corrupt file.
