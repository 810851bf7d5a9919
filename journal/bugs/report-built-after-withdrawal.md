# A large report left long after its withdrawal

**Found by.** A model that followed a tester's lead: with 32,768 labels, no report arrived within 25 s.

**Symptom.** That report does arrive, with 33 MB after 53 s, and one of 4,096 labels after 1.3 s. But it also left if it was cancelled
or corrected in that time.

**Cause.** The check for a withdrawal preceded the building.

**Fix.** It is repeated if the building took over 10 ms. The building's speed is unchanged.

**Test.** `test_dicom_peers.py`: `test_report_does_not_start_after_a_cancellation_while_it_is_built`.
