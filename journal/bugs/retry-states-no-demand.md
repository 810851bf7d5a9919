# A flood starved another model's retries

**Found by** a developer (a model), with [other seeds](../seed-independence.md) of a simulator test.

**Symptom.** With `max_running_scan_count = 1`, another hospital's scan of a second model got no result in 30 s, on 6 of 16 seeds.

**Cause.** A refused late request stated no demand during its backoff. At its end the client sent it at once, since a report without any waiting client offers its capacity to all. It lost that race against the flood,
and backed off again. So the leader never learned that the model was blocked, and never made the flood yield.

**Fix.** A request states its demand from one report interval before its retry, which is when the answering report arrives.

**What failed.** Making the flood yield its tokens to a blocked model did not suffice, since the model never counted as blocked.

**Cost.** An offer can wait for up to 0.1 s for a retry. The load tests keep their limits.

**Test.** `ModelIsServedBesideAFloodWithOneRunningScan` with seed 1, which was an expected failure. It passes on 16 seeds.
