# A revocation before `renew-records` stops the vendor's models

**Found by** a review of the known limits (by a model).

**Symptom.** Each name whose activation has the revoked certificate is out of service until the vendor activates it again. Accepted requests wait.

**No fix exists.** Take two histories: the vendor signs an activation and its key is stolen afterwards, or the thief signs the same one. The servers have the same bytes and the same commit times in both, and in the second
they [must not serve it](revoked-activation-scores-scans.md). Only the vendor can tell them apart, and `renew-records --include-revoked` is its statement.

**Rejected.** A revocation with an effective time asks the same question of the cluster file's editor, who rarely knows the time of a theft. Each server would also need a trusted time for records that it copied later.

**Test.** `DISABLED_AModelStaysInServiceAfterARevocation`.
