# A UID that starts with "=" aborted every gateway

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** The scan got `0000`. Every gateway of its spool then aborted when it built the report, at every start.

**Cause.** DCMTK takes such a value for the name of a UID, and the gateway asserted that every write of an attribute succeeds.

**Fix.** The scan gets `C000`. Writing an attribute returns a status, so a stored report of that kind counts as refused, with
its cause, and can be dropped. Its successor omits it as a predecessor. A known name, such as `=CTImageStorage`, would have been
replaced silently, so the test is for the character.

**Test.** `ReportTest.FailsForAUidThatStartsWithAnEqualsSign`, `ReportAndOverlayAreBuiltForEveryValueThatIsAccepted`, and
`test_uid_that_starts_with_an_equals_sign_is_refused`.

The control of the script `uid_with_equals_sign_crashes_gateway` sends nearly one picture for two patients, which now
[holds the first report](correction-with-new-uids.md). It passes with two distinct pictures.
