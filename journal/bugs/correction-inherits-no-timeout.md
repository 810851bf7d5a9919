# A backfill sender's correction of a live scan failed late

**Found by.** An independent tester of the connectors (a model).

**Symptom.** In an outage, the correction was live, and got its failure report only after the backfill's timeout.

**Cause.** It inherited its predecessor's priority, and kept its own sender's timeout.

**Fix.** It inherits both.

**Cost.** None.

**Test.** The script `backfill_correction_delays_failure`.
