# A refused upgrade left a spool that no release opened

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** With one flipped bit in an index, the gateway refused a spool of 0.1.0, `spool recover` lacked a key, and 0.1.0
found another format version.

**Cause.** The upgrade committed before the pages were checked.

**Fix.** The check precedes every write. `spool recover` also [reads format 1](recovery-loses-requests.md).

**Cost.** None.

**Test.** `test_damaged_spool_of_format_1_is_left_unchanged_and_can_be_recovered`.
