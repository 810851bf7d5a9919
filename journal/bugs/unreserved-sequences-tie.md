# A change without a majority ties with a renewal, or with another such change

**Found by.** An independent tester of the core (a model).

**Symptom.** A restriction that had reached one of three pairs superseded a later, confirmed `renew-records`. After the revocation of the previous certificate,
no hospital was served. Likewise, an activation on one pair superseded the later rollback on another pair, which is a regression.

**Cause.** Since [the fix for stale minorities](stale-minority-undoes-change.md), all those records take the sequence directly after the one that they
replace. The greater version id or list of hospitals then wins.

**Failed attempt.** Sequences became nanoseconds, and a majority's changes took multiples of 10^8. A renewal took the next multiple above the name's claim. A change without a
majority stayed below it, at an offset that grew with the vendor's clock. Both tests passed. An independent tester (a model) then undid **confirmed** changes on real processes:

- The command of 0.2.0 counts milliseconds, so it always took the highest sequence plus 1. Its confirmed rollback and restriction lost to an earlier minority's offset, and to a simultaneous renewal.
- With a simultaneous `activate`, `restrict` and renewal, the renewal signed the former activation above the one that was then confirmed.

That is worse than a tie among commands of which one has failed, so the attempt was undone. A signing time in the record is no way out, since earlier releases refuse unknown fields. With wrong clocks,
no fix exists for two minorities that share no server.

**Still open.** Repeat each unconfirmed command until it exits with 0.

**Test.** `test_restriction_without_a_majority_yields_to_a_confirmed_renewal` and `test_later_of_two_activations_without_a_majority_stays`, both expected failures.
