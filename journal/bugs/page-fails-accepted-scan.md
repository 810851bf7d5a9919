# The status page showed an accepted scan as failed

**Found by.** An independent tester of the clients (a model).

**Symptom.** After an outage of the database, the page showed `failed` for a request that succeeded.

**Cause.** It repeated a poll only after a network error.

**Fix.** It also repeats it after a status above 500.

**Test.** `test_accepted_upload_outlasts_an_unavailable_spool`.
