# The out-of-range bit in the gates

## Problem

A `Requantize` clamps at a limit that the float model lacks, and a clamped scan's score can be wrong by any amount
([unusual scans](bugs/unusual-scans.md): 0.026 for 0.252). The client must learn whether that happened, and nothing else. The servers must
learn nothing. The bit has to equal the reference's for every mask, in three gate families, and take no flight.

## The definition

| Option | Result |
|---|---|
| `is_positive & !is_in_range`, from the bits that the gates have | One product. But `is_in_range` ignores the low field, so at a limit the bit depends on the masks. The design study found that for the upper limit, and its review for the lower one |
| Above the limit (`>`), as the reference counted | Not built. The gates compare with a power of two, so this needs a second offset or a wider test |
| **At or above the upper limit, or below a lower one that is not 0** | Chosen. It is the complement of "the quotient fits `activation_bits`", so one formula serves both limits |

A pool that precedes its clamp sees only maxima. They decide the upper limit if each element is in a window, and never the lower one.
Defining the bit on the pool's outputs would have tied the reference to a heuristic of the lowering. Instead, such a layer
is clamped first. The stems of ResNet and DenseNet are ReLUs with padded pools, so their plans stay. A `Requantize` that reaches no output
is never lowered, so the reference does not count it.

## The gates without a dealer

`is_inside = is_in_range ^ (is_at_limit & low_carry)`. Figures are for ResNet-18 on the default link, in MB each way. It has 1.5M checked
elements; the stem's are proved in range. Rows marked *counted* follow from the formulas' costs, and were not built.

| Option | Per element | Online MB | OTs |
|---|---|---|---|
| No bit | | 35.00 | 112.5M |
| The design study's estimate | 20 bits | about 37 | |
| One carry chain through the low and middle fields | Counted: over 20 bits in the second level alone, since the low field's formula is evaluated again with a coefficient. A short gate repeats it for each middle digit | | |
| All products in a formula of the last level | Counted: 3 more OTs and 3 more bits than the chosen form | | |
| `is_at_limit & low_carry` in such a formula, and the parity's product on the selection's OTs | 25 bits, 6 OTs | 37.41 | 121.4M (counted) |
| Both products on the selection's OTs, with the digits of a gate without the bit | About 33 bits, 2 OTs | 38.10 | 115.8M |
| **The same, with the middle digits planned again** | 24 bits, 5 OTs | **37.32** | **120.0M** |

- The selection's OTs already carry a word. One more bit of the same pads carries an XOR product, so `is_in_range & parity` takes 2
  bits and no OT, and `is_at_limit & low_carry` takes 3 bits and one OT.
- The rest is the equality test. The lowest middle digit had no propagate bit, and a wide one is expensive. So the planner now makes
  that digit narrow and adds a halved digit, which costs 3 OTs and saves about 9 bits. An OT weighs 0.8 bits on this link.
- A short gate has its digits' propagate bits as shares already, and multiplies them in its last flight: 33 bits and 5 OTs.
- Wrong guess: that the bit would cost 22 bits and 2 OTs. That left out the lowest digit's width, which is 5 or 6 in this model.

## The gates with a dealer

`is_at_limit` is one more monomial of the second flight, and one more opened bit of the third. The bit is then a polynomial of opened
bits, whose masks' products the dealer shares: 2 online bits and 13 dealer bits for 28 to 28. The adder has the exact bits, for nothing.

The first version was wrong for `shift = 0`, which the exhaustive test found: without a borrow, `is_in_range` covered 1 to
`2^activation_bits`. Comparing with `>=` there gives the same output, and the exact range for no further bit.

## Before and after

| `twinfer model inspect` | Without dealers: flights | MB with generation | OTs | Stored MB | Predicted scans/s | With dealers: MB | Dealer MB |
|---|---|---|---|---|---|---|---|
| ResNet-18, before | 80 | 47.1 | 112M | 105 | 1.43 | 17.0 | 64.6 |
| After | 80 | 49.6 | 120M | 109 | 1.36 | 17.4 | 67.0 |
| Fine-tuned, before | 82 | 57.7 | 134M | 131 | 1.17 | 20.3 | 85.5 |
| After | 83 | 60.5 | 137M | 139 | 1.11 | 20.7 | 88.7 |

No gate has another flight. The fine-tuned model gains one because a short gate now costs more, and the cost model takes one fewer.

`measure_scan` gave these minimum times per scan, in ms, for ResNet-18 with every `Requantize` declared a Clip and without, alternately.
The CPU is Intel family 6 model 207, and was loaded. Generation is not included; it has 7% more OTs. No pair's rate was measured.

| Part | No bit | With the bit |
|---|---|---|
| Gates without a dealer, role 0 | 48.9, 48.2, 49.1 | 51.0, 48.7, 52.0 |
| Role 1 | 49.5, 48.3, 49.0 | 52.5, 50.3, 53.6 |
| Storing the pads | 41.6, 40.9, 41.8 | 43.4, 42.0, 44.2 |
| Gates with a dealer, seed only | 24.0, 23.4, 23.5 | 24.9, 24.3, 25.6 |
| With corrections | 28.9, 29.1, 28.8 | 30.9, 29.4, 31.3 |
| Dealer | 51.9, 51.1, 51.7 | 52.7, 51.2, 52.8 |

## Folding 1.5M bits into one

| Option | Result |
|---|---|
| An OR tree | Several flights |
| Shares of the count, as an output | A conversion per element, and the client learns the count |
| A keyed sum in GF(2^64), with one key per session | The review of the design study showed that the difference of the sums then identifies the clamped activations |
| **Keys per bundle, and a fresh mask on both sums** | Chosen. 8 bytes per result |

- A piece is folded in the task that completes it, so no buffer outlives a task, and the memory bounds stay. XOR makes the order irrelevant.
- The sum is kept twice while the scan runs. Afterwards it is the last two words of the output share, so that share's checksums cover it.
- Carry-less multiplication failed to build: Highway's scalar target has none. Horner's rule over the 64 bits needs only a test and an XOR,
  so it is one code path for every target.

## The formulas

`is_in_range` ignores the low field, so at a limit it depends on the masks. `is_at_limit` says that the low field decides:

```
is_at_limit = [H in {0, 1}] & [c_middle = r_middle]                             with a dealer
            = [H in {-1, 0}] & [middle_0 + middle_1 = 2^activation_bits - 1]    without
is_inside   = is_in_range ^ (is_at_limit & low_carry)                           with a dealer, low_carry is !borrow
```

`is_inside` holds exactly for `0 <= floor(x / 2^shift) < 2^activation_bits`. With both limits, the
[bit](../docs/internals/protocol.md#the-out-of-range-bit) is its complement. With one, it is the sign of `H`, XOR `is_inside` for one parity of `H`.
The bit stays XOR-shared. With a dealer, `is_at_limit` is opened like the other bits, and the products are dealt.
Without one, the products travel in the selection's flights, most on its OTs, and each under a pad bit of its own.
The adder has the exact bits already.

## Details as of 0.4.0

Only the client learns whether a scan is out of range:

1. Each such gate also gives XOR shares of that condition for each element, in no further flight.
2. Each server adds `key_j * block_j` over the 64-bit blocks of its shares, in GF(2^64). The keys derive from the
   bundle's id and a secret of the session.
3. Both add the same fresh mask, and send the sum with their output share.

The two sums are equal if no bit is set. Otherwise their difference is uniform, and 0 with probability 2^-64.
