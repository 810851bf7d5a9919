# Unequal session timeouts end every session

**Found by** an independent tester of the core (a model).

**Symptom.** With `session_timeout_s` of 5 and 15, a session ended every 10 s.

**Cause.** A server sent keep-alives at its own timeout, and its partner expected them within twice the partner's.

**Fix.** The hello carries the timeout, and keep-alives follow the lower one. Requiring equal values would stop a pair during a
rolling change.

**Test.** `UnequalSessionTimeoutsEndNoSession`.
