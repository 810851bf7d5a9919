# A half-close lost the application's refusal

**Found by.** An independent tester of the spool (a model), with `late_refusal_is_not_heard` and `application_acknowledgement_delays_stat`.

**Symptom.** After `CA` and, 1 s later, `AE`, a STAT message stayed `delivered`. With one connection, messages waited up to 7.5 s for the previous one's `AA`.

**Cause.** The [fix for serial receivers](serial-hl7-receiver-is-blocked.md) half-closed each idle connection, and many receivers close at the end of their input. The wait blocked the worker, and so was skipped for a receiver that had
once neither answered nor closed, such as one that answers only errors.

**Fix.** The wait of 10 s has its own thread, and is never skipped. It first opens a connection without data, and half-closes that. If the receiver then closes it within 650 ms, it serves several connections, and the waiting one stays
open. Otherwise the waiting one is half-closed: the receiver is serial, is at its limit, or ignores the end of its input.

**Rejected.** Never half-closing: a serial receiver would make the other gateway time out. A shorter wait for all receivers: it would narrow the promise. An option: its default would be wrong for one kind of receiver.

**Cost.** Only while an application's answer is outstanding: a connection without data, open connections beyond `max_connection_count`, and 0.75 s of a serial receiver per connection.
A receiver that is serial or stalls during the probe, and also discards its answers at the end of its input, is heard only until the half-close.

**Test.** `test_late_refusal_arrives_from_a_receiver_that_closes_at_the_end_of_its_input`, and `HalfClosesForASerialReceiverAndReadsItsRefusal`.
