# `load` reported a running scan as unanswered

**Found by** an independent tester (a model), with `load_abandons_slow_scan`.

**Symptom.** A scan that takes 150 s counted as unanswered, and `load` exited with 1.

**Cause.** `load` stopped 132 s after the deadline, without the client's extension for slow models.

**Fix.** It asks its clients for that extension, which includes the time of slow transfers. The wait stays bounded, so a lost request is still reported.

**Test.** The script, whose scan now succeeds after 164 s.
