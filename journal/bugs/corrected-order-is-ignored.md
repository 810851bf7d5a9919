# A resend that corrected only the order counted as equal

**Found by.** An independent tester of the connectors (a model).

**Symptom.** The queued STAT message named the former Placer Order Number and Requested Procedure ID.

**Cause.** A resend was compared by the study's attributes, but reports also copy the order's, and the issuers' entity IDs.

**Fix.** A second digest covers those.

**Rejected.** Extending the first digest, after which no resend of an earlier release's request would be equal.

**Cost.** A PACS's copy that adds the order to a modality's image now supersedes it, as with an added accession number. A request from before the
upgrade has no such digest, so a resend that corrects only its order still counts as equal.

**Test.** `test_resend_that_corrects_only_the_order_or_an_issuer_supersedes_its_request`.
