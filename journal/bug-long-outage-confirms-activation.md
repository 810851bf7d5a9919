# An outage of 30 s confirms a version that no pair can serve

**Found by.** An independent tester of the core (a model).

**Symptom.** The dealer's memory limit was too low for a version. While the link between the regions was cut, `model activate` exited with 0
and no warning. After the cut, scans failed. It is the rest of [an earlier bug](bug-unservable-version-is-activated.md).

**Cause.** The command refuses only if some leader has answered that it lacks the bundles, and an unready leader never does.

**Fix.** None yet. Without any pair's answer, the command could require `--force`, or warn.

**Test.** `test_outage_during_the_whole_preparation_confirms_no_activation`, an expected failure.
