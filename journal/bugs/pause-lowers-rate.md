# A partner's pause lowered the pair's estimated rate

**Found by.** The simulator, once a change of the vendor's commands had shifted its timing.

**Symptom.** After a pause of 4 s, the estimated time per scan was 3% higher.

**Cause.** An interruption discarded only the open sample. The previous one can end after the pause has begun, and then looks like saturation.

**Fix.** An interruption also undoes a decrease of the rate that no scan's progress has followed, as it does for the penalty.

**Cost.** None measured.

**Test.** `PauseDoesNotLowerTheEstimatedRate` in `tests/simulation/simulation_test.cc`, unchanged.
