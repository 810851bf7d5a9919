# The requantize gate

ReLU, clamp and truncation are one gate, because each separate step would cost its own flights. Randomised truncation is
cheaper, but its result depends on the masks, and results must be bit-identical. The gate runs on 2.3 million elements
per ResNet-18 scan, so one bit per element is 0.29 MB.

## Dealer bits

A Python prototype took 28 + 10 + 3 online bits and 315 dealer bits for a 28-bit input and output, shift 12 and 10
activation bits. The first C++ version took 28 + 12 + 3 and 266, from three changes that were not measured apart:

- The high field's table covers all but its top bit, which halves it. The dealer folds the top bit of `r` into the mask
  of `is_positive`. The price is one more activation range of slack at the ring's lower end.
- The low field has 3-bit digits. That is where the 2 extra online bits came from.
- The dealer shares the distinct derivatives of a polynomial instead of every product of masks, and keeps the constant
  term as an offset of the next mask.

A wide headroom would need a table of `2^headroom` bits. It splits into digits that overlap by one bit, because `H` is 0
or 1 exactly if each overlapping digit's difference is; without the overlap each digit would need the borrow from below.

## Later savings

Per ResNet-18 scan, from 20.70 MB each way and 74.82 MB from the dealer. The first four were measured together (19.81
and 74.22 MB) and are split here by their bit counts.

| Change | Online MB | Dealer MB |
|---|---|---|
| The top bit of `c` is used only in an XOR, so it stays shared | -0.29 | 0 |
| The borrow's cross term has a factor 2, so two dealt words lose their top bit | 0 | -0.58 |
| Extend opens the XOR of the shares' top bits instead of the value: 1 bit instead of 13 | -0.30 | -0.33 |
| Rectify skips the lowest bit, which here turned four digits into three | -0.30 | +0.30 |
| Truncate before the max pool, clamp after it ([max-pooling.md](max-pooling.md)) | -0.84 | -1.50 |
| Online bit weight 6 instead of 4 ([digit-sizes.md](digit-sizes.md)) | -0.21 | +1.03 |
| **Result, still in 81 flights** | **18.76** | **73.75** |

The first version also decremented the opened high field to compute `[H >= 1]`. A strict comparison of the opened digits
gives the same bit and shares its look-ups with `is_in_range`.

## Ideas that fail

Five words in the output ring, and the upper part of a sixth, are more than half of the dealer bits. None of these was
built.

| Idea | Why it fails |
|---|---|
| Leave the term `r_middle` with the dealer as an offset | The next convolution needs `F * offset`, and the dealer must not know `F` |
| Open `E` in a narrow ring and widen it in public | The effective mask `A` then depends on an opened bit, so `B * A` cannot be prepared |
| Merge flight 3 with the opening of `E` | A party could evaluate the one message for both values of its own bit, and the difference is the activation |
| Compute `is_in_range & borrow` in flight 2, which saves one word | The dealer needs every pair of derivatives of the two polynomials, far more bits than the word |
| Open a value to one party only | The other party could not look up its share of the table |

## The construction

The dealer's gates, as of `8d5ae15f`.

| Gate | Function | Widths | Online bits per flight, each way | Dealer bits |
|---|---|---|---|---|
| Requantize | `clamp(floor(x / 2^shift), 0, 2^activation_bits)` | 28 to 28, shift 12, 10 activation bits | 27, 10, 3 | 273 |
| | With the out-of-range bit of a ReLU | The same | 27, 11, 4 | 286 |
| Truncate | `floor(x / 2^shift)` | 26 to 15, shift 11 | 11, 4, 1 | 54 |
| | | 32 to 27, shift 8 | 8, 2, 2 | 83 |
| | | 32 to 32, shift 5, by a table of words | 32 | 997 |
| Reduce | `x` modulo 256, in a wider ring | 8 to 24, by one table | 8, 1 | 287 |
| Rectify | `max(x, 0)` | 15 to 15 | 15, 6, 1 | 76 |
| | | 12 to 28 | 12, 4, 2 | 127 |
| Three-way | `max(x_0, x_1, 0)` | 15 to 15 | 30, 18, 3 | 288 |
| Extend | `x` in a wider ring | 12 to 28 | 1 | 17 |

A test holds these costs against the gates, and the gates' costs against the bytes that they write.

### The three flights

**1. Open.** The parties open `c = x + r`. The dealer knows `r`, and folds the preceding convolution's
[offset](../docs/internals/protocol.md#convolution) into it. What remains is to compare the public `c` with the secret `r`.

**2. Compare.** `r` is split into digits of up to 8 bits. For a digit of `w` bits the dealer shares the `2^w - 1` bits
`[r_digit < v]`. A local look-up at `c_digit` and `c_digit + 1` gives XOR shares of the digit's order `g` and equality
`e`. For three digits, `[c > r] = g_2 ^ e_2 & (g_1 ^ e_1 & g_0)`. One flight evaluates such a polynomial `f` of any
degree: each variable of a non-linear term is opened as `v = opened ^ mask`, and

```
f(v) = XOR over the sets S of variables of (AND of opened[S]) & D_S(mask)
```

where `D_S` is the derivative of `f` by the variables in `S`. The dealer shares each distinct non-linear `D_S`.

**3. Select.** Each resulting bit is opened as `b = opened ^ mask`. The dealer shares, in the output ring, the masks and
their products with `r`, so the conversion to the ring and the multiplication by `c - r` are local. Truncation and
the gates of a max pool leave the terms that depend on no opened value with the dealer, as their output's offset.

### Requantize

`c` and `r` have a low field (`shift` bits), a middle field (`activation_bits`) and a high field (headroom and sign).
With the signed difference `H = c_high - r_high`:

```
borrow      = [c_low < r_low]
is_in_range = [H = 1] ^ ([H in {0, 1}] & [c_middle > r_middle])
is_positive = [H >= 1]
y           = is_in_range * (c_middle - r_middle - borrow) + 2^activation_bits * is_positive
```

`is_in_range` holds if the value before the borrow is in `[1, 2^activation_bits]`, so the borrow never leaves the range.
The top bit of `c` enters only `is_positive`, by XOR, so it is neither sent nor part of a table. That needs the slack at
both ends of the ring that `model::Requantize` states and the compiler proves. A wide high field is split into digits
that overlap by one bit: `H` is then 0 or 1 exactly if every digit's difference is.

### The other gates

| Gate | Formula | What it leaves out |
|---|---|---|
| Truncate | `c_high - r_high - [c_low < r_low]` | `c_high` stays shared |
| Reduce | `c_low - r_low + 2^input_bits * [c_low < r_low]` | |
| Rectify | `[x >= 0] * (c - r)` | The lowest bit is not compared, because either sign is right for `x = 0` |
| Three-way | `[x_0 >= x_1] ? [x_0 >= 0] * x_0 : [x_1 >= 0] * x_1` | `x_0 - x_1` needs no opening of its own |
| Extend | `rest_0 + rest_1 - 2^(input_bits - 1) * (top_0 ^ top_1)`, from each share's top bit and rest | Flights 1 and 2 |

If one table covers the compared bits, truncate, reduce and rectify skip flight 2. For a small shift, truncate can look the
borrow up in a table of ring elements, and skip flight 3 too. Truncate also serves a `Requantize` with `is_unclamped`, which
declares that no input reaches a limit. The compiler proves that for weight residuals.
