# A client missed the surviving pairs

**Found by** an independent tester (a model), with `client_misses_surviving_pairs`.

**Symptom.** With 62 of 64 pairs silent, 14 of 16 new `infer` runs failed after 6 s, and a running gateway needed 14 to 28 s.

**Cause.** A client tried 4 pairs at a time, and a handshake with a silent one takes 5 s to fail.

**Fix.** A client that has work and reaches no server for 2 s connects to all pairs. None of 8 runs failed, and the gateway needed 3 s (one run). Doubling the pool each second would need
4 s more, which a name's resolution does not have. A client that reaches any server keeps the slower search, so that the outage of one operator does not make every hospital connect to every pair.

**Test.** `NewClientFindsTwoSurvivorsAmongSilentPairs`, and the script.
