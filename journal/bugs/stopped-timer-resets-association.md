# A stopped timer closed a valid association

**Found by.** An independent checker of the promises (a model).

**Symptom.** Without any fault, the gateway closed 12 to 18 of 60,000 associations without an answer.

**Cause.** `wait_for` also returns false if the stop request arrives just after its predicate has run, and the timer took that for a timeout.

**Fix.** The timer reads its stop token after the wait. That costs nothing.

**Test.** None in the project. The tester's script, which needs thousands of associations, was run again.
