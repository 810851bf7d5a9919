# An older HL7 message arrived after a newer one

**Found by.** Independent testers of the connectors, the record of requests and the specifications (models).

| Symptom | Cause | Fix |
|---|---|---|
| A correction overtook its original, without any fault (`hl7_correction_overtakes_original`) | A study was busy only while its message's row had a lease, which a correction, hold or erasure ends | The table `study_leases`. A lease ends with the acknowledgement, an abort, or its timeout, and a drain leaves it |
| After 8 to 15 s of packet loss, the kernel delivered a message that had timed out (`late_message_lowers_stat`, `hl7_message_arrives_after_timeout`, `timed_out_message_lowers_priority`) | A normal close keeps retransmitting | `SO_LINGER` is 0 from the write to the acknowledgement, which also covers a kill. `TCP_USER_TIMEOUT` covers a pause |
| A resumed gateway wrote its old message (`paused_gateway_lowers_stat`) | Nothing was checked between the commit and the write | A local deadline, taken before the transaction, is checked directly before each write |

The lease lasts 5 s for the write, plus the response's timeout, plus 1 s.

**Rejected.** Renewing the lease as a report's is: it would end 6 s after a crash, while the receiver may still process the message. A document instead of a table: the claim could not skip a leased study,
so each waiting message would query the PACS again and again.

**Cost.** If a gateway stops during a message, its study waits up to 16 s, or 36 s for a retry. Each message writes one more row twice.

**Limits.** MLLP has no fencing token. A pause of over 11 s between the check and the write's system call, or a receiver that finishes a message after its timeout, can still reorder scores.
The later message's `supersedes` names the earlier one, and neither can lower a priority.

**Test.** `test_correction_does_not_overtake_a_message_that_the_receiver_still_processes`, `MllpClientTest`, `StudyStaysLeasedAfterTheRowOfItsMessageHasChanged` and `CancelledMessageKeepsItsStudyUntilTheLeaseEnds`.
