# A late image's STAT was not repeated

**Found by.** An independent tester of the operator's tools (a model), with `late_image_omits_acknowledged_stat`.

**Symptom.** The study's next message had no `S`.

**Cause.** A recheck before the image had reached the PACS left the request orphaned until the next one.

**Fix.** A transmission that the PACS has confirmed clears that mark.

**Cost.** None.

**Test.** `test_stat_is_repeated_after_a_recheck_that_preceded_its_image`.
