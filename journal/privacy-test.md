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
| No XOR masks | Deal a bundle from two equal seeds and run it | Flight 1 of every gate |
| No XOR masks in one flight | XOR one stream of both seeds into the recorded messages of the repeated scan | Every flight, for exactly one of 32 streams |
| Reused bundle | Deal two bundles from the same seeds and run them | Every flight, and as repeated payloads |

**The last flight.** The first version missed the removed masks of 4 of 9 last flights. We guessed that those bits were
nearly unbiased. They are, but they would still leak: an unmasked sign is opened as `sign ^ r_top`, and
flight 0 reveals `r_top`, because `c_top` nearly always equals it. Three changes were needed:

| Change | Last flights still missed |
|---|---|
| Test each flight together with flight 0 of its gate, and remove the mask from both copies of the repeated scan | 3 |
| Put the two flights' planes in the same element order | 1 |
| Unpack the three-way gate's flight 0 as two words, not as one wide word | 0 |

**Any dependence.** XORs of two planes cannot find a dependence of higher degree. `gate_transcript_test.cc` therefore
counts collisions among all the opened bits of 262,144 elements with one input. A bit that is any function of the others
doubles the count. That needs at most 26 opened bits, so the requantize and three-way gates run at reduced widths.

**Limits.** In a whole scan, the dealer's uniform offset would hide a missing mask of a gate's flight 0. The gates' own
tests run without an offset for that reason, but that fault is not injected. The tests
find missing and reused masks; they do not replace the argument in docs/security.md.
