# The word "report" skipped a radiograph

**Found by.** An independent tester (a model).

**Symptom.** `Chest AP for report` was skipped as a document.

**Cause.** Any `REPORT` in Series Description counted.

**Fix.** As for the word "dose", the image is a radiograph if it is no Secondary Capture and its description names a view or a body part. It also needs
a phrase such as `for report` or `do not report`.

**Rejected option and cost.** Without that last condition, a picture of a report that has copied its radiograph's attributes would get a score. So
`Urgent report` alone is still skipped, with its cause.

**Failed attempt.** Image Type `ORIGINAL\PRIMARY` also sufficed at first. An independent tester of the fix (a model) then got a score for a dose screen described as
`Chest Exposure Report`. We undid that part, so `Chest PA urgent report` is skipped too.

**Test.** `test_radiograph_described_with_the_word_report_is_eligible` and `test_further_words_keep_the_eligibility`.
`test_radiograph_described_like_a_report_is_eligible` is an expected failure.
