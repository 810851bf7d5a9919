# A flipped bit in a weight mask or a pooled bundle gave wrong results

**Found by.** A review of the documents' stated limits (by a model), and an independent tester of the core (a model).

**Symptom.** One flipped bit in a dealer's cached mask made 62 to 70 of the next 120 results wrong, without an error. Without dealers,
3 of 24 random flips in a server's large arrays did the same. One in a pooled bundle made that scan's result wrong.

**Cause.** [The first checks](flipped-weight-bit.md) covered only the servers' weights. Masks and bundles stay in memory as long, and are larger.

**Fix.** Each array of a mask gets a checksum as it is written, and the generation of each bundle ends with a check of them. A dealer then
expands the mask again, and a server ends its session. Each chunk of a bundle gets a checksum at its arrival or completion, and is checked
after its last use, before the output share leaves. No checksum leaves its process, and no message changes.

**Left**, and [partly fixed later](flipped-tensor-bit.md). A flip in an activation, in a message outside TLS, in a seed or during a bundle's generation still gave one wrong result.
Every share and message is uniformly random, so the changed value is a valid one of another scan, and only redundancy can show it.

| Redundancy | Why it was not built |
|---|---|
| The client evaluates twice and compares | Its reaction tells a deviating server a chosen bit of the scan ([canaries](../canaries.md)), which breaks rules 2 and 3 of the security model |
| The servers compare two evaluations | They learn that bit directly |
| Checksums of activations and messages | They miss a flip in a register or between two stages of a task, and a tensor is written and read by many tiles |
| Each server computes every stage twice | It reveals nothing, and doubles the time and memory of a scan, of its generation and of the dealers |
| Authenticated shares | Another protocol for every gate |

The last two would work, so this is no proof that no fix exists. ECC memory corrects these faults.

**Cost.** CPU time per scan of ResNet-18, by `perf record` on a running pair and a busy machine:

| Node | These checks | Whole scan |
|---|---|---|
| Dealer (20 scans) | 4.5 ms | 127 ms |
| The server that gets the dealer's corrections | 13 ms | 245 ms |
| Each server without dealers (6 scans) | 61 to 66 ms | 2.9 to 3.0 s |

**Test.** `AWeightMaskThatChangesInMemory…` in `src/dealer/dealer_test.cc`; `AFlippedBitInAnyArrayOfAMask…` and `EachHalfHasTheChecksums…` in
`src/supply/two_party_source/`; `AFlippedBitInAPooledBundle…` in `tests/simulation/wrong_result_test.cc`, whose expected failure shows the rest.
