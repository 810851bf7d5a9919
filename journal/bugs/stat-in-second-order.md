# A STAT order after a routine one was not urgent

**Found by.** An independent tester of the clients (a model).

**Symptom.** The scan was live.

**Cause.** Only the first item of Request Attributes Sequence was read.

**Fix.** `STAT` in any item counts.

**Test.** `test_gateway_corrections.py`: `test_any_stat_order_makes_a_scan_urgent`.
