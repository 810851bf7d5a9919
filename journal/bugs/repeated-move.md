# A repeated `spool move` revived erased, cancelled and corrected requests

**Found by.** Independent testers of the spool and of the operator's tools (models).

**Symptom.** After an interrupted move, an erasure in the database was undone by the repetition. If the gateway had served from
SQLite meanwhile, the first move's outdated rows won.

**Cause.** The move took a missing id for an uncopied request, and a present one for a current copy. Nothing marked the source.

**Fix.** Once the target is open, the source gets a random move id, and no gateway starts on it. The target commits a cursor
with each batch, under the source's spool id. `spool mark-restored` abandons a move, and a cursor with another move id then
refuses the next one. `spool recover` keeps the ids and the numbers on which the cursor depends.

**Rejected.** Reconciling the two copies: either side may have erased a request, and an erasure leaves no trace.

**Cost.** The gateway is down until its move ends. Of two spools that are copies of one, only one can move into a database.

**Tests.** `test_repeated_move_keeps_*` and `test_partly_moved_spool_*` in `tests/test_spool_move.py`. The second replaces the
script `repeated_spool_move_keeps_stale_rows`, whose set-up starts a gateway on the partly moved spool. The test requires that this start is
refused, and that after `spool mark-restored` the report is held and the second move is refused.
An independent review (a model) agreed with that replacement.
