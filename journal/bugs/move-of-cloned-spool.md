# `spool move` refused the second of two cloned gateways

**Found by.** An independent tester of the spool (a model).

**Symptom.** Two gateways came from one machine image. After the first had moved, the second got "another copy of this spool".
This was a regression of [an earlier fix](repeated-move.md).

**Cause.** The target's cursor was keyed by the spool's id, which clones share, and any other move id counted as an abandoned
move.

**Fix.** Each batch commits a cursor under its move id, with its request ids. A move skips the ids that any other move has
copied, so it revives nothing that the target has erased. Only a spool that has itself abandoned a move into that database is
refused.

**Rejected.** A new spool id at each recognised copy: a disk image keeps the inodes. Refusing only if requests overlap: an image
often holds a test scan.

**Cost.** The database keeps 18 encrypted bytes per moved request for good.

**Tests.** `test_clones_of_a_spool_move_into_one_database_and_revive_no_erased_request`.
