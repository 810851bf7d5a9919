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
