# A long suspension could exclude a valid file

**Found by.** An independent tester of the clients (a model), by reading the code. We did not reproduce it with a real suspension.

**Symptom.** A file in decoding during a freeze of over 600 s would be refused for crashing the decoder.

**Cause.** The worker's alarm runs on, unlike the pool's timeout, and SIGALRM counted as a crash.

**Fix.** SIGALRM is a retryable failure, as SIGKILL is.

**Cost.** None known.

**Test.** `DecoderPoolTest.KilledChildDoesNotCondemnTheFile`.
