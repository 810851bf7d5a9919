# A paused erasure or cancellation undid a later scan

**Found by.** An independent tester of the spool (a model).

**Symptom.** A gateway was paused, or its tombstone volume stalled, after it had logged a command. The sender gave up, and the image was
confirmed again. The gateway then erased or cancelled it.

**Cause.** The order and the sender's connection were checked once, at the search. The file was written before the commit, so nothing could
refuse the change afterwards.

**Fix.** Each transaction of the command checks both, and an equal resend counts as a later scan. The file follows the commit. `lift` and a drop
check their sender likewise, and are logged before their change.

**Rejected.** Voiding the file's tombstones after a refusal. Another gateway may have copied them, and the set would no longer only grow.

**Cost.** A command that meets a failing database no longer takes effect by itself later, so it must be repeated. A command writes the file once
more, to refuse a broken volume before any change.

**Test.** `test_stalled_command_undoes_no_later_resend`. Two tests demanded the former order. `test_kill_at_each_sync_of_the_file` now has all
four syncs, and `test_restored_spool_repeats_an_erasure_that_needed_two_commands` demands that the repetition erases the rest.
