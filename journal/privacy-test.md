# Testing what one server receives

**Problem.** A missing mask changes no result, so no exactness test finds it. A switch that removes masks must not
exist in the product.

**Checks** (`src/pipeline/privacy_test.cc`). One session runs a black scan, a white scan and one scan twice. For each
gate and flight, and each layer of F, the test counts set bits in every bit plane of the opened values, in the XOR of
every two planes, in the XOR of adjacent bits and in the XOR with each other scan. The limit is 6.5 standard deviations.
No aligned 16 bytes may repeat across frames, correction chunks, seeds and input shares.

**Faults that must be detected**, all made in test code:

| fault | method | detected |
|---|---|---|
| No mask on F or E | Add each party's mask to its recorded message | Every layer |
| No XOR masks | Deal a bundle from two equal seeds and run it | Flight 1: 9 of 9 gates. Flight 2: 5 of 9 |
| Reused bundle | Deal two bundles from the same seeds and run them | Every flight, and as repeated payloads |

**Limits.** The four undetected flights open 1 to 3 bits per element that pass the checks without a mask, probably
because they are nearly unbiased. The removal of a gate's flight 0 mask is not injected.
After a convolution that value still holds the dealer's uniform offset, so these checks would not detect it. The test
finds missing and reused masks; it does not replace the argument in docs/security.md.
