# A study's priority from the PACS

## Problem

A tester (a model) left two wrong answers open. Both had the cause that had also ended the [summaries](destinations.md#summaries): a message states something about a whole
study, and took that study from the spool.

| History | Effect |
|---|---|
| A delivered image's view is corrected only in the PACS, or a note rejects it in a list that is too long to store | The report stayed, and a negative retake's message was STAT |
| A restored backup lacks a STAT result, and another image of the study follows | Its message lowered the study to routine |

Writing the tests found two more. An image that had left the study counted until its next recheck, up to a day. And an image that had returned did not count until its next recheck,
so a retake lowered a true STAT.

## Decision

**A result counts only while the PACS confirms its image, and a message states a priority only if no unknown result could be higher.**

The sender takes the study's lock, queries the PACS for each sent image, and computes two values: the highest confirmed priority, and a bound for the results that it cannot know or confirm.
If the bound is higher, OBR-5 and OBR-27 are empty, TQ1 is absent, and an OBX has the minimum. The queries follow the lock, since a result that was sent between the two would be missing
from them. Which queries are sent depends on no result. A study's first image needs none, nor does another model of that image with the same views.

The recheck now asks for View Position, and treats an excluded view as an absent image. That needs the image's own term, since a hospital can approve an unknown one. The
statistics' field would not do: it has `other` for both `FRONTAL` and `SWIMMERS`.

## How to learn of a lost result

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

## What the first version missed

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

## Costs and limits

- A later image of a study takes one IMAGE query per earlier image, and one more transaction.
- A receiver must keep its priority if the fields are empty. HL7 defaults an empty TQ1-9 to routine (recalled, not checked), which is why the segment is absent.
- After a note with a long list, a PACS that ignores notes gives no evidence either way, so the message has only the minimum.
- The first version confirmed the sent results by listing the whole study. A silently truncated listing then lowered the priority, and a refused one, as for a large CT series, withheld the
  message. Now only a study that may have lost results is listed, and a failure only omits the priority. A silent truncation can still hide an image whose result is lost.
- An expired or erased result no longer counts. A snapshot that nothing recognises as a restore can still lower a priority.

## Tests

On the former build, 12 of the first 14 cases of `tests/test_hl7_priority.py` fail, and the other two are its controls. The four retractions of a corrected view fail there too. `PriorityOmitsAnOrphanedRequest` asserted the stale mark. Its
replacements change the image in the PACS, and expect the priority to follow without a recheck, in both directions.
