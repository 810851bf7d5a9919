# Thousands of retirements block a server at its start and at each reload

**Found by.** A review of an earlier fix (by a model).

**Symptom.** With 4,094 retirements, a server's start took 13.3 s of CPU time, and a reload 12.8 s, which ended its session (one run on a busy machine).

**Cause.** The event loop verifies every record's certificate chain and signature in one task, about 3 ms each.

**Still open.** It needs speed work: verifying each distinct chain once. Spreading the work over many tasks would keep the session, but would serve a revoked record meanwhile.

**Test.** `DISABLED_AReloadVerifiesNoThousandRecordsInOneTask` in `tests/model_lifecycle_test.cc`.
