# `spool move` forgot the consequences of a restore, and the order of two images

**Found by** an independent tester of the operator's tools (a model), with `move_after_restore_omits_retraction` and `move_reverses_exposure_order`, and by a reviewer (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A message that had left after the backup got no retraction, if the restored spool was then moved | Only the source's event numbers said that a transmission may be unrecorded | The record says so, in the new optional field `may_lack_transmissions` |
| After a snapshot of the spool and the tombstone file, the move copied an erased patient, whom the other gateways served until the moving one started | The command did not read the file's copy, whose path only the service's environment has | A gateway stores that path in its SQLite spool, and the move reads the copy |
| A moved original counted as later than its corrected copy in the database, so the wrong patient got the report | The move gives its requests new event numbers | With a moved request, the times of acceptance order an exposure's images |

The move does not write the copy, since the spool may be the duplicate of a running gateway's.

**Cost.** That order is only as exact as the two machines' clocks.

**Tests.** `test_moved_backup_retracts_a_message_whose_transmission_it_has_lost`, `test_moved_original_stays_earlier_than_its_corrected_copy` and `test_move_applies_the_copy_of_the_tombstone_file`.
