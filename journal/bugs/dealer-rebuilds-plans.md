# A dealer rebuilt a plan for most orders

**Found by.** A tester (a model), with seven plans of 25 MiB and a dealer of 512 MiB.

**How it showed.** A small model's scans took up to 10 s, and a fifth of all requests expired. The dealer used half of its limit, and logged nothing.

**Cause.** All cached plans together had the limit of one, an eighth of the memory, while the weight masks' half was nearly empty.

**Fix.** Plans also use what the masks leave, and a new mask evicts them down to the eighth. The dealer warns when it evicts the plan of a version in use.
The script then had 239 results for 239 requests, in at most 2 s, with a peak of 204 MiB.

**Test.** `DealerTest.PlansUseTheMemoryThatWeightMasksLeave`, and the script `dealer_plan_cache_thrashes`.
