# The conversion kept a report that a later request of 0.1.0 corrected

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** Release 0.1.0 had accepted an image and its correction. After the upgrade both patients' reports left.

**Cause.** That release knew no corrections, and the conversion compared no rows.

**Fix.** Each converted request holds the earlier reports of its instance.

**Cost.** A device that reuses one UID has all but its last report held. A correction whose own report 0.1.0 has delivered
leaves no instance to compare.

**Test.** `test_conversion_holds_a_report_that_a_later_request_may_correct`.
