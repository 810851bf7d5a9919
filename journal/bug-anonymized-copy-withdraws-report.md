# An anonymised copy withdrew the real patient's report

**Found by.** An independent tester of the clients (a model).

**Symptom.** A de-identified copy that retained its UIDs superseded the original, whose undelivered report was lost.

**Cause.** Only the rule for new UIDs read Patient Identity Removed.

**Fix.** An accepted anonymised image neither supersedes nor holds the request of an identified patient.

**Open.** A refused copy still withdraws the report, and so does any copy for a request of 0.2.0, whose record lacks the flag. Neither fix has been
tried: `RefusedImage` needs the flag, and an old report's attributes may supply it.

**Test.** `test_anonymized_copy_with_retained_uids_keeps_the_report`, whose refused case is an expected failure.
