# An overloaded model's claim delays the other models

**Found by** a run with three models in little memory. It was a regression of [the claims](flood-starves-other-model.md).

**Symptom.** With `memory_limit_mib = 64` and a large model at twice its capacity, a small model's median rose from 0.17 s in release 0.2.0
to 0.44 s, and its slowest scan from 0.36 to 2.25 s. A medium model's slowest scan rose from 0.77 to 3.56 s. One run each.

**Cause.** The large model claimed the memory of a further scan while its own scans ran, again and again. The others could use none of it.

**Fix.** A claim is for one scan. A version with a running scan starts none, and its claim hides no memory. The small model then
had 0.17 and 0.29 s, and the medium one 0.45 s.

**Cost.** None was seen. The large model had 64 results, against 58 before the fix and 73 in 0.2.0.

**Test.** `FloodOfALargeModelLeavesASmallOneTheRemainingMemory`.
