# A RIS kept an outdated result

**Found by.** An independent tester of patients and reports (a model), with Orthanc, before the first release with HL7.

| Symptom | Cause | Fix |
|---|---|---|
| After two corrections during an outage of the RIS, no message superseded the delivered one | A request named only its direct predecessor | It inherits the ids of sent predecessors, until every destination has received a successor |
| A patient's correction raised no `copy_orphaned` after an earlier, temporary absence | The acknowledgement lasted for the request's life | It ends when a recheck finds the image |
| Nor did it after a restore | The alert needed the record of a transmission, which a restore can lose | Every destination of a restored request may have its result |
| After a restore, a negative image's message lowered a study from STAT | The priority needed that record too | Every restored result counts |
| A dropped destination's message left after a restore | That drop wrote no tombstone | `DROPPED_DELIVERY` |
| A retake's message was STAT for the score of a rejected or corrected image | A note or a refusal changed only undelivered reports | It also sets `is_image_outdated`, which the priority respects, as it does `is_orphaned` |

**Rejected.** Looking up the study's notes for each message. That would also omit a result that an administrator has released in spite of
a note, and the next negative message would lower a true STAT.

**Cost.** After a restore, `copy_orphaned` can name a destination that never got the result.

**Limits**, which [a later design](../study-priority.md) has removed. A view that is corrected only in the PACS still counts, and a result that a restore has lost does not. See `docs/hl7.md`.

**Test.** `Hl7CorrectionTest` in `destination_queue_test.cc`.
