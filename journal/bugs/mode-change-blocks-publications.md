# A stored version that the pair cannot generate blocks every publication

**Found by** an independent tester of the whole system (a model).

**Symptom.** After the dealers were removed, a small model was refused with another version's error.

**Cause.** The memory check returned any stored version's error for the new one.

**Fix.** Such a version counts only with its stored bytes.

**Test.** `StoredVersionThatThePairCannotGenerateBlocksNoPublication`.
