# A lost acknowledgement omitted a STAT, and the wait for it starved messages

**Found by.** The record checker (seeds 312, 325 and 331). An independent tester of the clients (a model) found the starvation, with `waiting_messages_starve_interrupted_stat`.

**Symptom.** The receiver had acknowledged a STAT message, and the study's later messages had no `S` if its repetition was refused, deferred or cancelled. If the repetition was in a later lane than
the messages that waited for it, no message left at all.

**Cause.** Only a stored acknowledgement counted. A crash or a failed commit lost it, and a hold or a cancellation during the transmission discarded it. The [earlier fix](interrupted-stat-is-not-repeated.md)
requeued the other messages every 0.5 s in their own lane.

**Fix.** The commit that starts a transmission also stores its lease, and only that transmission's outcome removes it, even after the lease has ended. A message repeats the priority of every
uncorrected result with an acknowledgement or such a lease. No message waits any more.

**Why it cannot be exact.** A gateway that is killed after the start's commit, before the write, leaves the same spool as one that is killed after the acknowledgement, before its commit. After a
cancellation no repetition can ask the receiver. So one of the two histories gets the other's priority. Stating `S` is the safe one: the result is STAT, and the PACS has confirmed its image.

**Cost.** After a crash, `S` can precede the message with its finding, or stay without it if that is cancelled. Spool format 7 has two more optional fields.

**Test.** `MessageRepeatsThePriorityOfATransmissionWithoutAStoredOutcome`, which replaces the test of the wait, and `OutcomeOfATransmissionCountsAfterAHoldHasEndedItsLease`.
