# The name of a processing profile was read as a lateral view

**Found by.** An independent tester of the eligibility fixes (a model). Release 0.2.0 did not have it.

**Symptom.** `Chest Default Profile` was skipped despite View Position `PA`.

**Cause.** The longer word lists had words with a second meaning: `profile` in four languages, `sida` (AIDS), `sivu` (page) and
`Yan` (a name).

**Fix.** In Series Description such a word decides only if no other attribute of the image names a view, like a protocol's name.
After a word such as `default` or `processing`, `profile` names no view anywhere.

**Rejected options and cost.** Deleting the words would score `Thorax profile` and `Lungor sida` again. `Chest Profile 2` without
any other view attribute has two readings, and is still refused.

**Test.** `test_further_words_keep_the_eligibility` has the former expected failure's case among its frontal images, and the lateral ones.
