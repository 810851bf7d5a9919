# A version's live backlog blocks the rollback to it

**Found by.** An independent tester of the core (a model).

**Symptom.** With a supply of one bundle in 12 s, `model activate` fails with "no pair got its bundles" while the pair serves that version.

**Cause.** Waiting scans take each bundle between two of the command's polls.

**Still open.** No fix was attempted. The leader could count the bundles that it has consumed since the preparation began.

**Test.** `tests/known_issues/own_backlog_blocks_rollback.py`.
