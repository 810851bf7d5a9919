# A restore retracted results that had never left

**Found by.** The record checker ("Unsent W", in most seeds with restores).

**Symptom.** After a restore, the RIS got retractions of results that it had never got.

**Cause.** There are two. A request counted as possibly sent to every destination if any of its reports had started, also where its delivery had ended unsent before the backup. And a report that is
undelivered in the backup counts as possibly sent, also if a note holds it.

**Fix of the first.** A delivery that ends without a transmission, and without a restore that may have lost one, stores that. It then gets no retraction, note or alert. An end that a tombstone
repeats stores nothing, since the restore may not be declared yet.

**The second has no fix with what survives a restore.** Take a backup in which a note holds a report, and these two histories before its restore:

| History | The RIS has | Right action once a recheck finds the result wrong |
|---|---|---|
| Nothing happens | Nothing | None |
| An administrator releases the report by its id, and it is sent | The result | A retraction |

| Evidence | Why it is equal |
|---|---|
| The spool | It is the backup |
| The tombstone files | Neither a release nor a transmission leaves a tombstone |
| The request log | It has only acceptances and outcomes, which precede the backup |
| The PACS | The destinations are independent, so the message can leave without the report |
| The receiver | It answers no query |
| The access log | It is optional and rotated, so a missing entry proves nothing |

The gateway sends the retraction, which has no score and names a request that the receiver does not know. Omitting it would leave a wrong finding. A crash between a start's commit and its write has the same effect.

**Not built.** A synced record of each release outside the spool would separate the two. It needs a new kind of tombstone, and its absence proves nothing while any gateway of an earlier release has run,
or before every gateway's file has been merged. An error there would lose a needed retraction, in order to save a harmless one.

**Cost.** Spool format 7 has one more optional field.

**Test.** `RestoreRetractsOnlyAMessageThatHadNotEndedInTheBackup`. `DISABLED_RestoreRetractsNoMessageThatANoteHasHeldSinceTheBackup` shows the limit.
