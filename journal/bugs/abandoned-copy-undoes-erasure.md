# An abandoned copy undid an erasure

**Found by.** An independent tester of the promises (a model).

**Symptom.** A resumed gateway accepted the copy, and the PACS got the erased patient's report.

**Cause.** The erasure had deleted the requests against which the copy was tested.

**Fix.** The spool keeps the event number of its last erasure or cancellation. A scan from before it is refused if its sender
has closed the connection. Refusing every such scan would exclude clients that close their sending side.

**Test.** `ResendRuleTest.AbandonedCopyDoesNotUndoAnErasure`, and
`test_resumed_gateway_undoes_no_correction_erasure_or_later_scan`.
