# Three hospitals' backlogs get other hospitals' scans refused

**Found by** an independent tester of the fixes (a model). It is a regression of [the hold for expiring backlogs](new-scans-outrun-backlog.md).

**Symptom.** Three hospitals had a backlog near its deadline. Of eight other hospitals' 1.5 scans/s with a deadline of 10 s, 10 got no result. With the
same backlog in two hospitals, all did.

**Cause.** The hold also applies to requests with a deadline of at most 15 s. They never become expiring, so they get only a part of every fourth
offer. `twinfer load` has such a deadline by default. `infer` has 60 s, and a gateway submits a request again.

**Fix.** The router does not hold such requests.

**Cost.** Their scans take capacity from the expiring backlogs.

**Tests.** `test_three_expiring_backlogs_refuse_no_other_hospitals_scan`, which was an expected failure, and
`WidespreadExpiryHoldsNoRequestThatCanNeverBeExpiring`.
