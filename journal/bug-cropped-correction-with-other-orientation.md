# A cropped correction with new UIDs and another orientation holds nothing

**Found by.** An independent tester of the clients (a model).

**Symptom.** A correction with new UIDs was cropped and mirrored, with the matching Patient Orientation. Both patients got a report.

**Cause.** A cropped picture is distinct. Under one SOP instance UID, another orientation makes two distinct pictures not comparable, and the
document did not say that this needs one UID.

**Decision.** The code stays, and the document now says so. Without a common UID, only the acquisition second links the two. At 200,000 scans a day most seconds have
several, so the rule would hold the reports of ordinary scans from devices with different orientations.

**Test.** `test_distinct_picture_with_another_orientation_in_the_same_second_holds_nothing`.
