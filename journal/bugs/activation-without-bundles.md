# An activation ignored the outcome and the deadline of its preparation

**Found by.** An independent tester of the model lifecycle (a model).

**Symptom.** A version for which the dealer had no memory replaced a working one, with exit code 0. With one of eight leaders
paused, the command took 66 s.

**Cause.** The preparation's result was discarded, and its deadline was checked only when a leader answered.

**Fix.** A timer ends the wait, and the paused leader's case takes 11 s. The command fails if every leader that answers
serves other versions and has no bundle of the new one.

**Failed attempt.** Refusing whenever no pair had a bundle also refused every update during an outage of the dealers, when
the active version works no better.

**Cost.** A version whose first bundle takes over 30 s needs a second command, or `--force`.

**Test.** `AVersionWithoutAnyBundle…` and `ASilentLeader…` in `tests/model_lifecycle_test.cc`.
