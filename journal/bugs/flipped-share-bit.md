# A flipped bit in a share, a dealer's chunk or the generator's arrays gave a wrong result

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** One scan got wrong scores, without an error.

**Cause.** [The earlier checks](flipped-tensor-bit.md) omitted these arrays, which also wait in memory between two tasks.

**Fix.**

| Array | Check | After a difference |
|---|---|---|
| A client's scan | Its sum at the submission and when both output shares have arrived | The request fails as unavailable |
| An input share or its seed | The client sends each server the sum of that server's share | The server sends a failure instead of its output share |
| An output share | Its sum while it waits at the server, and then in its message | The attempt fails |
| A dealer's chunk | Its sum, from the dealer's task | The bundle fails |
| The triple generator's secrets, masks, keys, tiles and sums, and the guard gates' states | Sums as for tensors | The session ends |

The receiver of each transmitted sum could compute it from the same message. The client compares each output share alone, so its sender knows the outcome beforehand.
The OT extension needed nothing: its consistency check rejects a flipped bit of the base (`OneFlippedBitOfTheBaseIsRejected`), though it blames the partner.

**Left.** A flip within a task, or in what is not one of these arrays: seeds and keys, plans, pointers and instructions, and a hospital's image before its submission and scores after their
reconstruction. More checksums or repeated tasks would make this rarer, but no program can exclude it. Its last check precedes its last use of a value, and a bit can flip in between;
the check itself is also in that memory. Comparing two evaluations at the client [reveals a bit of the scan](flipped-bundle-bit.md). The remedy is hardware: ECC memory.

**Cost.** 9 bytes per share and chunk, and one to three passes over each array.

**Test.** `AFlippedBitInAnInputShareAnOutputShareOrADealersChunk…` and `AFlippedBitInAnyArrayOfATripleJobFailsIt` in `tests/simulation/wrong_result_test.cc`, and `FailsAScanThatChangesInMemory…`
in `src/client/client_test.cc`. The simulator's hook now corrects an edited output share's sum, as a deviating server would. No test flips a bit of a guard gate's state, of a digest's
sum, or of an output share that waits at its server.
An independent reviewer (a model) agreed to the hook's change, and that no sum reveals anything.
