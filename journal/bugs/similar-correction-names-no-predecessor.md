# A correction with another window named no predecessor

**Found by.** An independent tester of the clients (a model).

**Symptom.** The corrected report did not name the wrong patient's delivered one.

**Cause.** Only superseded requests supplied references.

**Fix.** So does a request of the same instance with a nearly equal picture, unless it has a successor already.

**Test.** `test_correction_with_another_window_names_the_delivered_report`.
