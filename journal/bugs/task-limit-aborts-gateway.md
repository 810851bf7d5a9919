# A task limit aborted the gateway

**Found by** a reviewer (a model), by reading.

**Symptom.** With a library that refuses new threads, the gateway aborted at its next DICOM operation.

**Cause.** Each C-FIND, C-STORE and association started a thread for its timeout, and three other places started one on demand. Nothing caught the exception.

**Fix.** All timeouts share one thread. A recheck's rival association and the wait for a late HL7 acknowledgement run on their caller's thread if they get none. An incoming association without a
thread is closed, and its sender repeats it.

**Rejected.** Failing an operation that gets no timer: a C-GET that fails twice counts as a refusal, and the report would leave without that evidence.

**Cost.** None. A delivery starts no thread now.

**Test.** `test_gateway_delivers_while_no_thread_can_be_created`.
