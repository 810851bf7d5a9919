# A note held the correction of an erased request

**Found by.** A reviewer of the tests (a model). It was an expected failure.

**Symptom.** The wrong patient was erased, and the note followed. The right patient's report then needed a release.

**Cause.** Only a stored request showed that the note names the former patient.

**Fix.** The erased image's tombstone shows it too.

**Open.** If no gateway has seen the original, or the note has the corrected patient, the same messages arise when the later image is the wrong
one. That hold still needs a person.

**Cost.** None.

**Test.** `test_note_does_not_hold_the_correction_of_an_erased_request`.
