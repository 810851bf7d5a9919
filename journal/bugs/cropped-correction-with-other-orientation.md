# A cropped correction with new UIDs and another orientation holds nothing

**Found by.** An independent tester of the clients (a model).

**Symptom.** A correction with new UIDs was cropped and mirrored, with the matching Patient Orientation. Both patients got a report.

**Cause.** A cropped picture is distinct. Under one SOP instance UID, another orientation makes two distinct pictures not comparable. The
rule for new UIDs does not compare orientations.

**Open.** The gateway cannot tell such a correction from another scan. Without a common UID, only the acquisition second links the two. At 200,000 scans a day most seconds have
several, so the rule would hold the reports of ordinary scans from devices with different orientations.

**Test.** `test_cropped_correction_with_new_uids_and_another_orientation_holds_the_report`, an expected failure.
`test_distinct_picture_with_another_orientation_in_the_same_second_holds_nothing` has the ordinary scans.
