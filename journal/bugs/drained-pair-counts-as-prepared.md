# One drained pair confirmed a version that no pair could serve

**Found by.** An independent tester of the core (a model).

**Symptom.** With one of three pairs drained, `model activate` exited with 0 for a version that the dealer refuses, and every later scan
was refused.

**Cause.** [The check](activation-without-bundles.md) took any leader that did not report a lack of bundles as one that has them.

**Fix.** A leader that is unready or has no bundle of any version says so, and counts for neither side. If no pair serves anything, the
activation proceeds as before. An overloaded pair gives that answer at many instants, as another tester (a model) found, so its last other answer counts.

**Cost.** None measured.

**Test.** `APairThatServesNothingDoesNotCountAsPrepared` in `tests/model_lifecycle_test.cc`.
