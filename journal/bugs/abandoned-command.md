# An abandoned command acted on later scans

**Found by.** An independent tester of the promises (a model). Another found the same in `release` and `drop`.

**Symptom.** A resumed gateway ran an erasure that its client had repeated elsewhere, and deleted a scan that was confirmed
since.

**Cause.** Commands selected their requests when they ran.

**Fix.** A change is refused once its client has closed the connection. A delayed erasure or cancellation is also refused if a
match is newer than its receipt.

**Cost.** An administrator's client must keep its sending side open.

**Test.** `ResendRuleTest.DelayedCommandIsRefusedAfterALaterScan`, and
`test_resumed_gateway_undoes_no_correction_erasure_or_later_scan`.
