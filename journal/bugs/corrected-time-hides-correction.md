# A corrected acquisition time hid a correction of the patient

**Found by.** An independent tester of the clients (a model).

**Symptom.** An image was resent with another acquisition time, and then moved to another patient with new UIDs. Both patients got a report.

**Cause.** The resend counted as equal, so the request kept the former time.

**Fix.** A resend that states another time is a correction. Changing the stored time was rejected, since other gateways cache it.

**Cost.** Such a resend gets a new report.

**Test.** `test_correction_with_new_uids_of_any_version_holds_the_report`.
