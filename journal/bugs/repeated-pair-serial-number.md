# A rolled-back cluster file repeated a serial number

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** The operators added a pair, returned to their previous file, and later replaced the only pair. The gateway
showed the new number with the abandoned list, and was left without a pair.

**Cause.** `sign-pairs` counted on from the file, and receivers compare only numbers.

**Fix.** A new number is at least the Unix time. Comparing digests would only have shown the conflict. Two lists that start
from the same file still collide if they are signed in the same second, or while that file's number is ahead of the clock.

**Cost.** The numbers have ten digits. The runbook's tests read them from the file instead of expecting 1, 2 and 3.

**Test.** `test_an_earlier_copy_of_the_cluster_file_repeats_no_serial_number` in `tests/test_runbook.py`, which fails on
0.2.0.
