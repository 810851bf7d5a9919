# A suspended or disconnected `model retire` blocked a rollback for 5 minutes

**Found by.** A review of [an earlier fix](crossing-commands.md) (by a model).

**Symptom.** `model activate` failed with "another command is retiring", also with `--force`.

**Cause.** An announcement lasts as long as its connection, whose idle timeout is made for uploads.

**Fix.** A connection that has announced a retirement has an idle timeout of 30 s. The record takes no other connection, so the command then changes nothing.
On real processes, the rollback succeeded after 28 s. Without the fix, it still failed after 77 s.

**Cost.** A retirement fails, and must be repeated, while half of the servers or more accept its connection and then stall for over 30 s.

**Test.** `ADisconnectedRetirementBlocksARollbackForAtMostThirtySeconds` in `tests/model_lifecycle_test.cc`.
