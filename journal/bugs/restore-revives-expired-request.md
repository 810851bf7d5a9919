# A restore brought back an expired request of an erased image

**Found by.** A tester (a model) that let a request of a backup expire, sent the image again, erased the patient and restored the backup.

**Symptom.** The first request returned with its scores and its undelivered report, while a resend was refused as erased.

**Cause.** Tombstones erased rows only by request id, and the erasure could not know the id of an expired request.

**Fix.** The image's tombstone has its study's index digest. A spool that lacks the tombstone erases the image's requests in that study, except those
accepted after a lift. Erasing every row of a refused image was rejected: an erasure by id may keep a correction, which a restore would then lose. So
the digest is omitted in that case. A digest of the Patient ID would also cover the patient's other expired scans, but would let the key's holder test
any guessed ID for ever. Those scans remain a known issue.

**Tests.** `RestoreOmitsAnExpiredRequestOfAnErasedImageAlsoAfterALift`, `RestoreKeepsTheCorrectionOfARequestThatWasErasedById`.
