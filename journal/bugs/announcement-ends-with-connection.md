# A reset connection let a retirement cross a rollback

**Found by.** An independent tester of the core (a model).

**Symptom.** The connections of `model retire` were reset while it waited for a paused server. A rollback to that version then succeeded, the retirement too, and the model was out of service.

**Cause.** An [announcement](activation-of-retired-version.md) lasts as long as its connection. The command ignored that connection's end, and sent its record over a new one.

**Fix.** An announced record goes only over the announcing connections. If some have ended and no majority remains, it is not sent at all.

**Left.** [A record that is delayed after that check](delayed-retirement.md).

**Cost.** A server whose connection ends during the command gets the record only from other servers, and the command may have to be repeated.

**Test.** `ARetirementWhoseAnnouncementsEnded…` and `AnAnnouncedRecordIsNotRepeated…` in `tests/model_lifecycle_test.cc`.
