# A report repeated an earlier UID

**Found by.** An independent tester of the DICOM connector (a model). A review (by a model) found the leak.

**Symptom.** After a revert beyond the retention, Orthanc discarded the new report as a duplicate. A UID also let its holder
test a guess of the scores.

**Cause.** UIDs were an unkeyed hash of the attributes and the logits.

**Fix.** They are a hash of the random request id. Stored reports keep theirs.

**Cost.** An image gets two reports if it goes to two separate spools, or is sent again after its result has expired.

**Test.** `ReportTest.UidChangesWithTheRequestButNotWithTheResult`. The former test's assertions now run on a stored context.
