# A refused correction or a rejection note after the expiry gave no alert

**Found by** a review of the known issues (by a model). Reading the fix's surroundings showed the note, and the correction directly before the expiry.

**Symptom.** After `result_retention_hours`, an image was corrected to a knee or rejected, and the gateway got that instance. Its chest result stayed at every destination, without an alert.
The same held for a correction that no recheck followed before the expiry.

**Cause.** Only a later request searched the [expired digests](correction-after-expiry.md), and only a request could hold an alert.

**Fix.** An alert can be a document of its own, under the expired request's id. It has no patient identifier, so it needs neither a retention nor an erasure, and it stays until it is acknowledged.
It is raised before the instance's confirmation, in these cases:

| Instance | Condition |
|---|---|
| A finally refused version of the image | It has another patient or order, and no model takes it. Or the result's own model excludes it, and its patient, order or descriptive attributes have changed |
| A new rejection note | It lists the image. A second document of digests, under the study, finds that |
| Either one, before the expiry | The request expires while its recheck is due |

The digests now include the model's name and the descriptive attributes. Without them, an unchanged image that another model or a later version excludes would raise an alert.

**Rejected.** A failed request that holds the alert: it would need a report's routes and a version, and would count as a failure. A retraction: the expiry has deleted the fields that it needs.
Asking the PACS first: the sender would wait for that query, or the identifiers would have to be stored.

**Cost.** One more query in the transaction of each refused instance, and a second document per expired result. A delayed former version that is ineligible raises a needless alert.
A note cannot find the document under the exposure time, so a later correction of the rejected image raises a second alert.
`ExpiredReport` has the new optional field `model_digest`.

An independent tester of the change (a model) showed that the former patient's late note asked for the removal of a corrected image's right result (`former_patients_note_alerts_right_result`).
The alert of another patient's note now says that it may reject a former version. It is still raised, since the expiry has deleted which patient had the image first.

**Test.** `tests/test_expired_results.py`, on both databases.
