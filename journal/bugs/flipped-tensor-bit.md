# A flipped bit in a tensor, a message or an unfinished bundle gave a wrong result

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** One scan got wrong scores, without an error.

**Cause.** [The earlier checks](flipped-bundle-bit.md) covered weights, masks and finished bundles. A scan's tensors, gate states and messages wait in memory for
each round trip, and a pair's bundle for seconds before it is finished.

**Fix.** Each writer adds the words that it has written to its array's checksum, and first subtracts those that it overwrites. The sum does not depend on
tiles or their order, and is compared after the last use. That covers the tensors of servers and dealers, the gates' states, and the chunks of a bundle's draft.
A message's checksum travels in its frame's header, from the task that wrote it to the task that consumes it. A difference ends the session before the output
share leaves, or fails the dealer's bundle, and the client repeats the scan. Only the checksums of messages leave a process, and their receiver could compute them itself.

**Rejected.** One sum for all messages of a scan: a lasting fault at one bit position would often cancel out. Running every task twice would double the time
and the tensors' memory, so a fleet that is sized for its peak would need twice the cores.

**Left.** No checksum of a stored value shows a flip that precedes it, in a register or in a task's temporary values: the result is a valid share of another
scan. That needs the repeated tasks, or authenticated shares. The generator's arrays, a dealer's chunks, and the input and output shares
[got their checksums later](flipped-share-bit.md).

**Cost.** 8 bytes per frame, and two passes over each tensor, message and stored part. With `chest_small`, in three alternating runs on a busy machine, a server's
arithmetic with a dealer's corrections took at least 3.0 to 3.4 ms per scan instead of 2.6 to 2.7 (`measure_scan`, which omits the messages' checksums). Without dealers, a running server
took 708 to 793 ms of CPU time per scan, and 677 to 837 before (30 scans each), so the noise hides the difference. ResNet-18 was not measured.

**Test.** `AFlippedBitInAScansMessagesGivesNoWrongResult`, `AFlippedBitInAScansTensors…` and `AFlippedBitInAnUnfinishedBundle…` in `tests/simulation/wrong_result_test.cc`. The first was an
expected failure. Hooks that edit a frame now correct its checksum, as a deviating sender would, so the tests of canaries, of `F` and of the OT checks keep their faults,
and `DISABLED_ABitThatFlipsDuringATaskGivesNoWrongResult` shows the rest.
`PairPrivacyTest` compared whole headers, and now requires the payload's checksum in that field. An independent reviewer (a model) found these tests as strict, and agreed
that no checksum reveals anything. No test flips a bit of a dealer's tensor.
