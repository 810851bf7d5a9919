# A rejection note blocked the erasure of its study

**Found by.** An independent tester of the fixes (a model).

**Symptom.** After an image, its rejection note and its correction, `cancel` and `erase` by study got 409 for two patients.

**Cause.** A fix of `spool move` stores the note as an exclusion. No correction supersedes an exclusion, so it keeps the former patient, as
does that of a skipped image.

**Fix.** An exclusion in the study of a matching request counts as no further patient. Nor does a note without an issuer, which a second
tester (a model) sent for another study.

**Test.** `RequestSearchTest.ExclusionInTheStudyOfARequestIsNoSecondPatient`.
