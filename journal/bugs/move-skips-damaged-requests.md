# One flipped bit made `spool move` omit requests, with exit code 0

**Found by** an independent tester of the operator's tools (a model), with `move_skips_damaged_requests`.

**Symptom.** A bit flipped in the column `id` or `number` of one row. The gateway still answered all 200 requests, but the move lost that one, or 72 of them, and told the
operator to delete the old spool.

**Cause.** The export lists ids through one index, loads them through another, and takes its cursor from the row. Nothing authenticates those columns, and the opening
`quick_check` compares no index with its table.

**Fix.** Before it changes anything, the move runs SQLite's `integrity_check`, and checks that every request has its own event number. Otherwise it refers to
`spool recover`, which finds rows by their authenticated values and lists what is lost. The check covers the keys of reports and documents too.

**Rejected.** A comparison of counts after the export alone: by then the move has begun, and the database has a part of the spool.

**Cost.** One more pass over the file and its indexes.

**Test.** `test_move_refuses_a_row_that_differs_from_its_indexes_until_the_spool_is_recovered` in `tests/test_spool_move.py`.
