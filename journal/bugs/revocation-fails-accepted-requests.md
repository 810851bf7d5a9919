# A revoked restriction failed accepted requests

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** During the steps for a theft, 169 to 185 of 200 accepted requests of an allowed hospital failed for good.

**Cause.** The temporary denial had the error code of a real one.

**Fix.** It is `kUnavailable`, so requests wait. Servers log the suspension, and count it in `twinfer_unserved_model_count`.
The outage itself remains, since no server can tell the vendor's signature from a thief's.

**Cost.** `infer` reports the cause after 6 s instead of at once.

**Test.** `test_accepted_scans_wait_while_their_restriction_is_revoked` in `tests/test_model_records.py`.
