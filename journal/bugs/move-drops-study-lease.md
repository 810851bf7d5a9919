# A move let two messages of a study overlap

**Found by.** An independent tester of the operator's tools (a model), with `move_drops_study_lease`.

**Symptom.** After a kill and a prompt `spool move`, a study's next message left while the receiver still processed the interrupted one.

**Cause.** The move copies no leases.

**Fix.** The target leases the study of each message whose last transmission has no stored outcome.

**Cost.** That study's messages wait for a minute after the move.

**Test.** `InterruptedMessageKeepsItsStudyAfterAMove`.
