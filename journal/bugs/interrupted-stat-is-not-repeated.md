# A STAT whose acknowledgement was not stored was not repeated

**Found by.** A checker of recorded histories (a model), in 2 of 12 seeds: with a failing disk, and with a paused PostgreSQL primary.

**Symptom.** The receiver had acknowledged a STAT message, and the study's next messages had only `min-priority` until its repetition.

**Cause.** The commit of the acknowledgement had failed, and other messages could take the study's lease before the repetition.

**Fix.** A message waits while one of its order with a higher priority has started and has no stored outcome. A refusal or a deferral of the repetition ends the wait, so that one image cannot
withhold the study's others. They then still omit its priority.

**Rejected.** Repeating the priority of every started message: the receiver may never have got that result.

**Cost.** Such a message waits for the repetition. A STAT message never does.

**Replaced.** The wait starved messages, and gave way to a [stored intent](lost-acknowledgement-omits-stat.md).
