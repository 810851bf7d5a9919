# A message that the receiver's application refused counted as delivered

**Found by.** An independent tester of the specifications (a model), with `application_error_after_commit_is_ignored`, and a reported case.

**Symptom.** After `CA` and then `AE`, the message stayed `delivered`, without a log line.

**Cause.** The client discarded the previous message's second acknowledgement, and closed an idle connection after 250 ms. It also read an error's code only from ERR-3, which HL7 has had since 2.5.

**Fix.** One read is always outstanding, and after `CA` [the connection](half-close-loses-hl7-refusal.md) is read for up to 10 s. A negative acknowledgement of any earlier message, on any connection, finds its request by the control ID.
The message then counts as dropped with that cause, is logged, and raises `TwinferMessageRefused`. A resend of the image gets a new message. The code is also read from ERR-1 and MSA-6.

**Rejected.** Waiting for the application's answer: a receiver that sends only `CA` would time out. Retrying: the delivery has erased the patient's attributes, and a receiver discards a control ID that it has committed.

**Cost.** A well-formed but wrong control ID now fails at the timeout instead of at once. An answer that comes after the connection has closed, and on no later one, is still not seen.

**Test.** `test_refusal_after_the_commit_is_listed_and_a_resend_gets_another_message`, and `test_wrong_response_confirms_nothing`.
