# Slow releases of associations blocked all reports

**Found by.** An independent tester of the clients (a model).

**Symptom.** With a PACS that answered a release after 25 s, an urgent report arrived after 14 s instead of 0.1 s.

**Cause.** Each idle association was released at once, and its worker counted as free while it waited.

**Fix.** At most a quarter of the associations await a release, and they count as live ones. The others stay open.

**Rejected.** A short timeout and an abort, which some archives take for a failed transfer.

**Test.** `test_dicom_peers.py`: `test_slow_releases_delay_no_report`.
