# A retraction hit its replacement after a restore, and was lost with a refused one

**Found by.** An independent tester of the operator's tools (a model), with `restore_retracts_corrected_result` and `restore_retracts_unsent_result`. An independent tester of the
connectors (a model), with `refused_correction_loses_retraction`.

**Symptom.** After a restore, a retraction followed the right result, and results that had never left got one. A correction whose message was refused and dropped had already
deleted its predecessor's retraction.

**Cause.** A successor counted as a replacement exactly if the spool had recorded its start. Every restored request counted as possibly sent.

**Fix.** A retraction waits while a successor in its order may have been sent and has not ended, and for a restored request also until the restore's replay has. It is sent if that
successor is dropped or cancelled. A report that had ended unsent in the backup counts as unsent.

**Cost.** A restored request's retraction waits for the restore's release.

**Test.** `test_restore_retracts_neither_a_replaced_nor_an_unsent_result` and `test_result_is_retracted_once_its_refused_correction_is_dropped`.

**Corrected after a test.** An independent tester of these fixes (a model) lost the retraction with a late `AE` for the correction (`late_refusal_loses_retraction`), and with a
refused correction that a second one superseded (`second_correction_loses_retraction`). Only a delivered message now replaces a result, and its late refusal queues the retraction
again. See `test_result_is_retracted_after_a_late_refusal_of_its_correction`.
