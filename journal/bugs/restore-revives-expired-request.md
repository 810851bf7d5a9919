# A restore brought back an expired request of an erased image

**Found by.** A tester (a model) that let a request of a backup expire, sent the image again, erased the patient and restored the backup.

**Symptom.** The first request returned with its scores and its undelivered report, while a resend was refused as erased.

**Cause.** Tombstones erased rows only by request id, and the erasure could not know the id of an expired request.

**Fix.** The image's tombstone has its study's index digest. A spool that lacks the tombstone erases the image's requests in that study, except those
accepted after a lift. Erasing every row of a refused image was rejected: an erasure by id may keep a correction, which a restore would then lose. So
the digest is omitted in that case.

That left the patient's other expired scans, since a digest of the Patient ID lets the key's holder test any guessed ID for ever. But a returned
scan discloses more than that, so each erasure now also stores its selector's digest and the time of its search. Every earlier match was either erased or
had expired, so a spool that lacks the tombstone erases them all and loses nothing that was retained. It is not applied again at each start:
after a backward step of the clock, that would erase a later scan. The other option needed no digest: a horizon below which every request had expired.
Held and deferred reports never expire, so it would need a list of exceptions, and it would delete other patients' results from a backup.

**Tests.** `RestoreOmitsAnExpiredRequestOfAnErasedImageAlsoAfterALift`, `RestoreKeepsTheCorrectionOfARequestThatWasErasedById`,
`RestoreOmitsAnExpiredRequestOfAnErasedPatientsOtherImage`, `RestoreOmitsExactlyTheExpiredMatchesOfAnErasureThatFoundNothing`.
