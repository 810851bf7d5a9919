# The wrong image of "PA/decubitus" was scored or skipped

**Found by.** An independent tester of the clients (a model). We found the second row while fixing the first.

| Symptom | Cause | Fix |
|---|---|---|
| The PA image of `CHEST PA/DECUB` or `CHEST PA/OBL` was skipped | A slash separated views only in a list with a lateral one | A first slash directly after `PA` separates two views, if View Position or the view code says PA |
| The AP image of `CHEST PA AND DECUB`, which is the decubitus one, was scored | Each attribute only had to name some eligible view | If a description has a decubitus view and lacks the image's AP or PA, the image is that decubitus view |

**Rejected option and cost.** `CHEST AP/DECUB` stays refused: a decubitus image usually has View Position `AP` too, so no attribute tells the two apart. An upright AP image in a
series described as `PA AND DECUB` is now skipped.

**Failed attempts.** An independent tester of the fix (a model) found both. The slash first separated views for every image, so the AP image of `CHEST PA/OBL` was
scored. And only the view directly before `AND` was listed, so the AP image of `CHEST AP/PA AND DECUB` was skipped.

**Open.** A decubitus or oblique AP image of `AP AND DECUB`, `2V WITH DECUBS` or `PA AND OBL` gets a score, since a frontal image may have the same attributes.
`test_further_view_with_a_frontal_view_position_is_ineligible` is an expected failure.

**Test.** `test_further_words_keep_the_eligibility`.
