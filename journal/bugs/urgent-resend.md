# An urgent resend stayed backfill

**Found by.** Independent testers of the spool and of the promises (models).

**Symptom.** Under load, a backfill scan that was resent as urgent waited 30 to over 70 s. Without a pair it kept its timeout of
24 hours.

**Cause.** The resend changed only the priority in the rows. The client kept that of the claim, and the age counted from the
first acceptance.

**Fix.** The timeout, and with it the age, starts again at the resend. A counter in the spool's state tells each gateway to
compare its running requests' priorities. It withdraws and releases a raised one, unless a pair is already evaluating it. Such
scans then took 1.8 to 1.9 s, and new urgent ones 1.7 to 1.8 s.

**Rejected.** Ending the lease in the resend's transaction: the scan would run and be counted twice.

**Cost.** One query per running request after each raise.

**Tests.** `DispatcherTest.UrgentResend*` and `RaisedRequestGetsTheTimeoutOfItsResend`.
