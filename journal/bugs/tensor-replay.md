# A V2 resend missed its result, or got a malformed one

**Found by.** Two independent testers (models).

**Symptom.** After its version's retirement, a resend got 404. After the activation of a version with thresholds, it got an
output without a name.

**Cause.** The body was parsed under the version that the path resolves to now.

**Fix.** If the key has a request that has not failed, that request's version is used.

**Cost.** One more read of the spool per V2 request with a key.

**Test.** `tests/test_tensor_replay.py`.
