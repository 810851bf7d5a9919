# A change without a majority ties with a renewal, or with another such change

**Found by.** An independent tester of the core (a model).

**Symptom.** A restriction that had reached one of three pairs superseded a later, confirmed `renew-records`. After the revocation of the previous certificate,
no hospital was served. Likewise, an activation on one pair superseded the later rollback on another pair, which is a regression.

**Cause.** Since [the fix for stale minorities](bug-stale-minority-undoes-change.md), all those records take the sequence directly after the one that they
replace. The greater version id or list of hospitals then wins.

**Fix.** None yet. Repeat each unconfirmed command until it exits with 0.

**Test.** `test_restriction_without_a_majority_yields_to_a_confirmed_renewal` and `test_later_of_two_activations_without_a_majority_stays`, both expected failures.
