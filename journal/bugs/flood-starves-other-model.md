# A flood of one model starves another

**Found by** an independent tester of the core (a model), and one of the model lifecycle.

**Symptom.** With memory for one weight mask, another model's only scan waited out its deadline of 40 or 60 s, also if it was
urgent.

**Cause.** An active version was evicted only while no scan ran and no client waited for it, and nothing stopped its admission.
Reading found two more ways: a version could stay at its reserve while another kept the pair busy, and a fast model's flood could
keep the backlog above a slow model's spare capacity.

**Fix.** A [claim](../../docs/internals/sessions.md#memory) hides its memory from other versions' admission, so they drain and are evicted. A
version without a running scan may start one on its reserve. Other versions' offers pause for one that has been blocked for 1 s.
Models that do not fit together alternate, and each switch costs a drain and a new weight mask.

**Test.** `ModelsAlternateDuringAFloodIfOnlyOneFits` and `FloodOfAFastModelPausesUntilASlowModelHasSpareCapacity`.
