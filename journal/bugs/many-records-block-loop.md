# Thousands of retirements block a server at its start and at each reload

**Found by.** A review of an earlier fix (by a model).

**Symptom.** With 4,094 retirements, a server's start took 13.3 s of CPU time, and a reload 12.8 s, which ended its session (one run on a busy machine).

**Cause.** The event loop verifies every record's certificate chain and signature in one task, about 3 ms each.

**Fix.** Most of that time went to the certificate chain, which thousands of records share. A trust store keeps its results for up to 128 chains, and a new
cluster file has a new store. A reload verifies one record per chain, since the signatures of the others are known to match.

**Rejected.** Spreading the work over many tasks would keep the session, but would serve a revoked record meanwhile.

**Cost.** None. With 4,094 retirements, the start took 1.3 s of CPU time instead of 3.6 s, and a reload 0.16 s instead of 1.7 s (one run each, side by side).

**Test.** `AReloadVerifiesNoThousandRecordsInOneTask` in `tests/model_lifecycle_test.cc`, and `ACachedChainAppliesToNoOtherCertificateOrStore` in `src/identity/trust_store_test.cc`.
