# One flipped bit in the weights made every later result of a pair wrong

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** With one bit of `F` flipped, `infer` returned wrong scores without an error, and a gateway delivered up to 37
before a canary's verdict.

**Cause.** Nothing verified the weights after the share was loaded.

**Fix.** [Three checks](../../docs/internals/sessions.md#corrupt-weights) precede each output share. The checksum of the prepared weights
is summed from the values as they are written, so it also covers the time of a paced opening. The check follows the batch,
since one before it would miss a flip during the scan. A server checks its share before it sends the digest of `F`, which
could otherwise reveal the flipped bit.

**Rejected.** Equal digests alone miss a corrupt share, which gives both servers the same wrong `F`, and any later flip. A
periodic check would let results through between two passes.

**Left.** [Bundles and masks](flipped-bundle-bit.md) got their checks later.

**Cost.** For the 11.2 million weights of ResNet-18, each server spends 9 ms of one core per batch, which adds to the scan's
latency. A weight mask costs the same pass over the share, and 48 ms for the SHA-256 of `F`. These are the medians of 21 runs of
each function alone on an array of that size, on a busy machine. On a running pair, `perf record` attributed 5.5 to 6.7 ms of CPU
time per scan and server to these checksums. A server's whole scan took 167 to 245 ms with a dealer (20 scans, one at a time), and about 3 s without (6 scans).

**Test.** `test_a_pair_with_a_flipped_bit_in_its_masked_weights_returns_no_result` in `tests/faults/test_canaries.py`, and
`AFlippedBitInMaskedWeightsOrInALoadedShare…` in `tests/simulation/wrong_result_test.cc`, both with and without dealers. The
canaries' tests used this fault. They now flip a bit of each scan's messages, which no server can notice, and keep their
assertions.

In one trial per mode, a bit of a running follower's loaded share was flipped through `/proc`. The server logged it, and `infer`
returned 40 of 40 right results. Four more flips per mode, during `infer` runs on one pair, failed no scan. With the file damaged too, scans
failed explicitly until the next publication. None of the 768 results was wrong.

A reviewer (a model) found the canaries' new fault too easy to see, so the tap now flips one bit of each scan's first exchange. In the
simulator, one bit of that exchange gave seed 2 no verdict because it changed no result: the message of the tiny model's input gate
is mostly padding, and a flip in 9 of its first 12 bytes left 20 of 20 results exact. The test therefore flips one bit per scan of the
first convolution's `E`, at the original's byte offsets and seeds. That bit reaches one window of the image, where the original's bit of
`F` reached all of them. It passes without a change of the canaries.
