# The wrong image of "PA/decubitus" was scored or skipped

**Found by.** An independent tester of the clients (a model). We found the second row while fixing the first.

| Symptom | Cause | Fix |
|---|---|---|
| The PA image of `CHEST PA/DECUB` or `CHEST PA/OBL` was skipped | A slash separated views only in a list with a lateral one | A first slash directly after `PA` separates two views |
| The AP image of `CHEST PA AND DECUB`, which is the decubitus one, was scored | Each attribute only had to name some eligible view | If a description has a decubitus view and lacks the image's AP or PA, the image is that decubitus view |

**Rejected option and cost.** `CHEST AP/DECUB` stays refused: a decubitus image usually has View Position `AP` too, so no attribute tells the two apart. An upright AP image in a
series described as `PA AND DECUB` is now skipped.

**Test.** `test_further_words_keep_the_eligibility`.
