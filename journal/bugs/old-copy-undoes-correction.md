# An old copy undid a correction

**Found by.** Independent testers of the DICOM connector and of the promises, and for the pause a review (all models).

**Symptom.** The wrong patient's report superseded the right one. The old copy was the last part of a long STOW-RS request, or
had waited at a paused gateway: with an open connection, or during two corrections.

**Cause.** The receipt was taken when a part's turn came, and was tested only against live predecessors.

**Fix.** A message has one receipt, from its head. Its parts share an id, so that they do not refuse each other. For 5 s after a
pause, a receipt has the position from before it. The test covers every later request of the instance that has a related
version, and an equal resend counts as one.

**Rejected.** Refusing after any later request of the UID would stall concurrent batches of a device that reuses one.

**Cost.** An equal resend is a synced write. Just after a pause, a second version of an image gets 503 or `A700` for up to 5 s.

**Test.** `ResendRuleTest.OldCopy*`, `PartsOfADelayedMessageApplyInTheirOrder`, `ReceiptClockTest` and
`test_delayed_messages.py`. In `test_submission_that_waited_in_a_paused_gateway_does_not_undo_a_correction`, the revert after
the pause may now get one 503.
