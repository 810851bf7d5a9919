# One hospital's slow uploads excluded all others

**Found by** two independent testers (models), with `slow_uploads_exclude_other_hospitals` and `slow_upload_blocks_other_hospitals`.

**Symptom.** Beside 8 uploads of 12 MiB, all 47 small scans of another hospital were refused.

**Cause.** Each hospital was guaranteed 4 shares of any size, which could be the whole budget.

**Fix.** A hospital holds at most [half of the bytes that the others leave](../large-shares.md#a-servers-memory).

**Test.** `NoNumberOfLargeSharesExcludesASmallOne`, `WaitingHospitalsTakeTurns`, and the script. `SlowHospitalLeavesHalfOfTheMemoryToOthers` has the new rule's counts: 10, 5, 2, 1 and 1 instead of 10, 4, 4 and 2.
