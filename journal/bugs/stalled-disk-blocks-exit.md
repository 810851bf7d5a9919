# A stalled disk blocks a node's exit

**Found by** an independent tester of the core (a model). Another found that a paused partner delayed the exit after a second
signal by 2 s.

**Symptom.** A server with a stalled ledger sync still ran 15 s after each of two SIGTERMs.

**Cause.** The shutdown joined its threads after the event loop and the delivery of signals had stopped.

**Fix.** The signal thread outlives the joins. It ends the process with status 1 at 4 s after `drain_timeout_s`, or 0.5 s after a
second signal. That equals a crash, which loses nothing that was confirmed. No process can end a system call that the kernel does
not interrupt.

**Test.** `test_a_server_with_a_stalled_disk_exits`.
