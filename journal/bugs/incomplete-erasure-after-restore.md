# A restore does not repeat the part of an erasure that preceded its error

**Found by.** A tester of the spool (a model) as a lead, and reproduced by a developer (a model).

**Symptom.** An erasure deletes a request and then fails. Its repetition succeeds. After a restore, that request is back, with a held report.

**Cause.** The entry `incomplete` cancels the first entry, and the repetition no longer finds the request, so its entry does not name it.

**Still open.** No fix was built. Step 6 of the restore erases the request.

| Option | Why not |
|---|---|
| Repeat an incomplete entry too | A start after a long outage also repeats the log. It would then erase a request whose erasure had no effect, and was given up |
| Log only the remaining requests as `incomplete` | The usual error is an outage of the database, in which the gateway can read neither them nor the fate of its last commit |

**Test.** `test_restored_spool_repeats_an_erasure_that_needed_two_commands`, an expected failure.
