# A model that the dealers refuse stops all supply

**Found by** an independent tester of the secure computation (a model).

**Symptom.** While a client waited for a model above the dealers' memory limit, 173 of 189 requests for another model were
refused.

**Cause.** A refusal counted as a failure of the dealer, whose backoff applied to all versions. The refused version then took the
next order again.

**Fix.** A refusal has its own error code, pauses only that version at that dealer, and reaches its clients. Two tests of the
dealer now expect that code instead of `kUnavailable`, with the same messages.
An independent reviewer (a model) agreed.

**Test.** `ModelThatTheDealersRefuseDelaysNoOther`.
