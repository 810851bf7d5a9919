# A serial HL7 receiver's late refusal was not heard

**Found by.** The author of the [half-close](half-close-loses-hl7-refusal.md) (a model).

**Symptom.** A receiver that serves one connection at a time, and discards its answers at the end of its input, left a refused message `delivered`.

**Cause.** The gateway half-closed every idle connection to a serial receiver, since that might never answer, and would then block the others for 10 s.

**Fix.** Once an `AA` has followed a `CA` on a connection that was not half-closed, the process knows that the receiver answers each message, and half-closes no more. The wait then
ends with the answer.

**Rejected.** Half-closing only while the spool has another due message: a gateway with another spool would wait 10 s. One full wait to learn the receiver's kind: the same, after
each start.

**Cost.** Such a receiver's next connection waits for its application's answer. Other receivers remain a [limit](limits-of-reports.md).

**Test.** `AwaitsTheRefusalOfASerialReceiverThatAnswersEachCommit`.
