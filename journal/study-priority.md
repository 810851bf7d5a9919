# A message can only raise a priority

## Problem

Three testers in a row (models) lowered a STAT study to routine, and the next ones found [eight more ways](bugs/message-lowers-stat.md). Each fix had added a rule about which sent results count.
But a stated `R` or `A` is right only if the gateway knows every result of the study, and its messages arrive in order. It also overwrote the STAT that a physician had ordered.

## Decision

**OBR-5, OBR-27 and TQ1 state only `S`.** Any other priority is a lower bound in `min-priority`. The manual already obliged a receiver to keep its priority then, or to raise it to the bound.
For such a receiver messages commute, so no delay, copy, restore, expiry or second spool can lower anything. That removed the queries for a study's earlier images, and its listing after a restore.

| Option | Verdict |
|---|---|
| A further rule for each history | Three rounds did not converge. An expired result, an undeclared snapshot and the order's own priority leave no evidence |
| Never state routine | ASAP would still lower STAT |
| No priority field at all | Most receivers read only OBR-5, OBR-27 or TQ1 |
| **State only STAT** | Chosen |

Some receivers reset an empty field. For them a message repeats an acknowledged `S` of its study, patient and accession number, unless that request is corrected or orphaned. This needs no
query, and the invariant does not depend on it. A receiver that both resets the field and ignores the manual can still lower a study whose STAT result the spool has lost. An alert for each message
without a priority was rejected, since that is now nearly every message.

Scores do not commute, so they [keep their order](bugs/older-message-arrives-last.md), and a wrong one is [retracted](bugs/wrong-hl7-result-is-never-retracted.md).

## Cost

- A correction no longer lowers a study, and ASAP is only in `min-priority`. `config check` names each `asap` finding.
- A message still loads the rows of its study, so a study's cost is quadratic in its images, though without a query.

## Tests

`tests/test_hl7_histories.py` runs seeded histories on real processes: corrections, a change of `[findings]`, two gateways or a restore, and a receiver that delays, refuses and loses
acknowledgements. All four fail on release 0.3.0. The former `tests/test_hl7_priority.py` and `StudyPriorityTest` expected a stated `R`, which is now the fault. Their replacements fail on any
stated priority but `S`, and keep each case in which `S` must be stated without the PACS's help.

## The former design: a priority from the PACS

### Problem

A tester (a model) left two wrong answers open. Both had the cause that had also ended the [summaries](destinations.md#summaries): a message states something about a whole
study, and took that study from the spool.

| History | Effect |
|---|---|
| A delivered image's view is corrected only in the PACS, or a note rejects it in a list that is too long to store | The report stayed, and a negative retake's message was STAT |
| A restored backup lacks a STAT result, and another image of the study follows | Its message lowered the study to routine |

Writing the tests found two more. An image that had left the study counted until its next recheck, up to a day. And an image that had returned did not count until its next recheck,
so a retake lowered a true STAT.

### Decision

**A result counts only while the PACS confirms its image, and a message states a priority only if no unknown result could be higher.**

The sender takes the study's lock, queries the PACS for each sent image, and computes two values: the highest confirmed priority, and a bound for the results that it cannot know or confirm.
If the bound is higher, OBR-5 and OBR-27 are empty, TQ1 is absent, and an OBX has the minimum. The queries follow the lock, since a result that was sent between the two would be missing
from them. Which queries are sent depends on no result. A study's first image needs none, nor does another model of that image with the same views.

The recheck now asks for View Position, and treats an excluded view as an absent image. That needs the image's own term, since a hospital can approve an unknown one. The
statistics' field would not do: it has `other` for both `FRONTAL` and `SWIMMERS`.

### How to learn of a lost result

| Option | Verdict |
|---|---|
| The gateway's own reports in the PACS | A message can leave before its report, and a model may have no report there |
| The access log | It names no study, and is optional |
| A tombstone per message | Exact, but a synced write per message to a file that never shrinks. One for urgent messages only would make the file depend on results |
| Never state routine | ASAP would still lower STAT, and no correction could lower a study |
| State the bound | A false STAT is a wrong answer too |
| Wait until every image has been sent again | An ASAP finding would wait for a lateral image that nobody forwards |
| No priority below the highest, for a day after a restore | No query, but a copied spool also counts as restored, and each ASAP of that day would be lost |
| **The PACS's images, each of which needs a result or an ineligibility from after the restore** | Chosen. It applies only to studies whose date starts before the restore. A restored request proves nothing, since the lost part may have corrected it |

### What the first version missed

A second tester (a model) lowered a true STAT in three ways within 20 minutes, and the same question gave a fourth. Each time, a filter of the former design had dropped a sent result without
evidence against it.

| History | Dropped by | Now |
|---|---|---|
| The PACS merges the study's Patient ID into another | The comparison of the patients | A bound. It is not confirmed, since a device may reuse UIDs |
| `requests cancel`, while another destination is down | `is_withdrawn`, which also means that a resend needs a report | Counts |
| The image returns after a recheck's rejection note | The same | Counts |
| A correction supersedes the result, and another image's message precedes its own | `superseding_id` | A bound, until a successor's message starts |

A third tester (a model) found two more:

| History | Cause | Now |
|---|---|---|
| A correction of the name fails, since no pair answers | Its message replaced the result, and a failure counts as routine | Only a successor with scores replaces a result. Until then it is a bound |
| `[hl7] models` or `[findings]` changes between two images | Each sent priority was computed again from the configuration | A delivery stores its result's priority, in a field of fixed size |

Passing all models' findings would have fixed only the change of `models`.

### Costs and limits

- A later image of a study takes one IMAGE query per earlier image, and one more transaction.
- A receiver must keep its priority if the fields are empty. HL7 defaults an empty TQ1-9 to routine (recalled, not checked), which is why the segment is absent.
- After a note with a long list, a PACS that ignores notes gives no evidence either way, so the message has only the minimum.
- The first version confirmed the sent results by listing the whole study. A silently truncated listing then lowered the priority, and a refused one, as for a large CT series, withheld the
  message. Now only a study that may have lost results is listed, and a failure only omits the priority. A silent truncation can still hide an image whose result is lost.
- An expired or erased result no longer counts. A snapshot that nothing recognises as a restore can still lower a priority.

### Tests

On the former build, 12 of the first 14 cases of `tests/test_hl7_priority.py` fail, and the other two are its controls. The four retractions of a corrected view fail there too. `PriorityOmitsAnOrphanedRequest` asserted the stale mark. Its
replacements change the image in the PACS, and expect the priority to follow without a recheck, in both directions.
