# An outage of 30 s confirms a version that no pair can serve

**Found by.** An independent tester of the core (a model).

**Symptom.** The dealer's memory limit was too low for a version. While the link between the regions was cut, `model activate` exited with 0
and no warning. After the cut, scans failed. It is the rest of [an earlier bug](unservable-version-is-activated.md).

**Cause.** The command refuses only if some leader has answered that it lacks the bundles, and an unready leader never does.

**Fix.** The command refuses unless some leader has reported a bundle of the version. An outage hides whether the dealers accept it, so only the vendor can decide, with `--force`.

**Cost.** While no pair serves anything, a rollback needs `--force`.

**Test.** `test_outage_during_the_whole_preparation_confirms_no_activation`. `APairThatServesNothingDoesNotCountAsPrepared` had required this bug's confirmation, and now requires the refusal and
the forced activation.
Two tests of retirements now force their update during a dealer outage. An independent reviewer (a model) agreed to these changes.
