# A backup from before a move revives an erased patient's expired request

**Found by** an independent tester of the operator's tools (a model), with `restore_across_move_revives_erased_patient`.

**Symptom.** A SQLite backup has a request, which then expires. The spool moves, and the patient is erased in the database. A restore of that backup serves the request again, until it expires.

**Cause.** Only the tombstone of the selection covers an expired request, and it [names its own spool](move-erases-other-patient.md).

**Open.** No fix was attempted. One needs a new kind of tombstone with each source's id, and a selection under each source's key. It must not bring back the erasure of another site's
patient with the same ID, whom no check can see once that request has expired. Deleting the SQLite backups after the first dump avoids it.

**Test.** The expected failure `test_erasure_after_a_move_covers_an_expired_request_of_an_earlier_backup`.
