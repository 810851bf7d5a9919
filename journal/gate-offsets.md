# Offsets through gates

## Problem

On a machine whose whole network carries 1.2 Gbit/s, the dealer's bytes limit throughput. The compiled ResNet-18 took
74.69 MB per scan, 25.2 MB of them in the stem's truncation and max pool. Flights and openings had to stay as they were.

## What was built

A gate's output is a sum of dealt words with public coefficients. One of them has the coefficient 1:
`bit * secret = mask * secret + opened * (1 - 2 * mask) * secret`. If the consumer is another gate, that word can stay
with the dealer as an offset, like a convolution's `C`.

The wrong guess was that this only moves the cost, because a rectify gate with an input offset needed a third word. It
needs two if it also leaves an offset, and the chain ends for free in the clamp's mask.

| Gate | Dealer bits saved | Elements | MB |
|---|---|---|---|
| Truncate: `r_high`, and the top bit of the borrow's word | 16 | 803,000 | 1.61 |
| Rectify | 0 | 803,000 | 0 |
| Three-way: 10 words instead of 11 | 15 | 201,000 | 0.38 |
| Requantize: the constant term of `is_positive` joins another word | 1 | 1,706,000 | 0.21 |

The rows are bit counts. `twinfer model inspect` gives their sum: 72.49 MB, 2.9% less, with the same 18.96 MB each way.
CPU time did not change measurably (dealer 33.3 against 32.7 ms and 53.3 against 53.7 ms, side by side).

## Ideas that fail

None was built. Together with those in [the gate's entry](requantize-gate.md), they leave no known saving of online
bytes at 81 flights.

| Idea | Result on paper |
|---|---|
| Define `r` by pseudorandom XOR shares, which shortens each table by its digit's width | The parties then need arithmetic shares of `r - C`, which cost as many bits. Each gate gets one free word, and `C` uses it |
| Use a bit of `r` as the borrow's mask, which merges two words | `c` is opened under the same bit, so the output's lowest bit leaks |
| Open the three cases (outside the range, inside, inside with a borrow) modulo 3 | Five words again |
| Open the low bits of the next `E` while a narrow output is extended | The high bits remain on the critical path, so the extension still costs its flight |
| Compare in the pool before the borrow is known, and carry it as a bit | About 2 MB more, for gates with several inputs and outputs of two kinds |
| Send `E` in one direction only | No one can compute `B_1 * E` |
| Narrower rings | The compiler's margin is what held-out scans need ([Quantization](quantization.md)) |
