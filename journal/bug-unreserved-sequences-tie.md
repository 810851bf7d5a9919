# A change without a majority ties with a renewal, or with another such change

**Found by.** An independent tester of the core (a model).

**Symptom.** A restriction that had reached one of three pairs superseded a later, confirmed `renew-records`. After the revocation of the previous certificate,
no hospital was served. Likewise, an activation on one pair superseded the later rollback on another pair, which is a regression.

**Cause.** Since [the fix for stale minorities](bug-stale-minority-undoes-change.md), all those records take the sequence directly after the one that they
replace. The greater version id or list of hospitals then wins.

**Fix.** Sequences are now nanoseconds, and a majority's activations and restrictions take multiples of 10^8. A renewal takes the next multiple above the name's claim.
A change without a majority stays below that multiple, at an offset that grows with the vendor's clock: the square root of the replaced record's age in microseconds.
Only the vendor's command changed, so servers and gateways of every release agree on the order.

A claim whose sequence no record has belongs to a command that is running or was interrupted. A renewal above it could undo a change that is then confirmed, and one below it
could lose to an unconfirmed one. So the renewal is refused until that command has been repeated.

**Rejected.** A signing time in the record: earlier releases refuse unknown fields. A linear offset: 10^8 numbers cover either seconds or years.

**Left.** Two minorities that share no server have only the vendor's clocks to order their changes, so no fix exists for wrong clocks. The resolution is 11 s if the replaced record is a year old,
and 85 s if there is none. Above a record of 0.2.0, two such changes can still tie until the next confirmed change or renewal. Both commands exit with 1.

**Cost.** That refusal.

**Test.** `TheLaterOfTwoActivations…`, `EachRenewalSupersedes…` and `AReservedSequenceWithoutItsRecord…` in `tests/model_lifecycle_test.cc`, and `tests/test_known_issues_of_models.py`.
The sequences and clock offsets in the other tests were multiplied by 10^6.
An independent reviewer (a model) found them as strict.
