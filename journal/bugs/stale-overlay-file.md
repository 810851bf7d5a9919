# A failed scan kept an earlier overlay

**Found by.** An independent tester of the clients (a model).

**How it showed.** After a second run with an ineligible `IM0001`, `IM0001.overlay.png` still showed the first patient.

**Cause.** `infer` touched the path only after a success.

**Fix.** It deletes the file of a scan that gets no overlay.

**Test.** `test_failed_scan_leaves_no_earlier_overlay`.
