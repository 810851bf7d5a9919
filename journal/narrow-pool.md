# The narrow pool

After [reordering](max-pooling.md), ResNet-18's stem still ended with a clamp: three flights, on 200,000 elements. A first
layer's proved bounds are only a few times its calibrated range, so a ring that holds them all is no wider than the one in
which the pool already compared. Then only the ReLU is left, and it can run beside the first comparisons.

## Gain

Each model was compiled before and after, and both files ran on the build with [guard bits in the gates](guard-bits-in-gates.md).
Figures are from `twinfer model inspect`, in MB each way per scan.

| | Chest ResNet-18, before | After | Fine-tuned, before | After |
|---|---|---|---|---|
| Without dealers: flights | 86 | 83 | 86 | 83 |
| MB online; for generation | 38.47; 15.50 | 36.69; 15.27 | 46.88; 18.12 | 45.03; 17.96 |
| OTs | 121.5M | 116.7M | 145.7M | 140.8M |
| With dealers: flights | 82 | 80 | 82 | 80 |
| MB online; from the dealer | 18.19; 68.5 | 17.67; 64.1 | 21.23; 91.8 | 20.65; 85.9 |
| RMS score error on 310 test scans | 0.00077 | 0.00078 | 0.00077 | 0.00068 |
| The same on 2,000 perturbed copies | 0.00093 | 0.00105 | 0.00092 | 0.00092 |
| Largest error: test scans; perturbed copies; 1,000 with devices | 0.0034; 0.0047; 0.0034 | 0.0032; 0.0063; 0.0038 | 0.0038; 0.0064; 0.0050 | 0.0030; 0.0097; 0.0084 |
| Predicted miss rate | 3e-6 | 3.5e-6 | 9e-6 | 9.4e-6 |

The errors are from `bench/scan/accuracy.py --seed 8`. No scan missed the tolerance of 0.01 or was clamped. Errors on the test scans
are equal or lower, but the largest errors on the copies are higher in all four sets, and so is the chest model's RMS error
there. The fine-tuned model's worst copy is the same image both times. One compilation per side cannot tell a loss from another
draw of the weights' rounding, and no second one was made.
The allocator aims at the same miss rate either way.

The online CPU time did not change measurably: the fastest scans of `measure_scan` took 49 and 51 ms for the two roles in one
run on a loaded Zen 5, against 48 and 45.

The prototype gained 2.7 MB, with a proof for the declared pixel range. The proof here is for the enforced range, which is
three times as wide, and the gain is 2.0 MB. The chest model's tournament has 15 bits instead of 16, and the next layer's
ring 27 instead of 26.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How the stem stops clamping | Widen its calibrated range, as the prototype does; keep scales and shift, and raise only `activation_bits` | The second. The allocator is untouched, and the bit count comes from the exact integer bounds |
| What the manifest says | A new operation; a flag on `Requantize` | A flag, with field number 100. The program's meaning is the same, so a file without it, the adder conversion and the evaluator need nothing |
| Which elements are rectified | Indexes 1 modulo 4, which needs padding 1 and a size that is not 1 modulo 4; a greedy hitting set per axis | The hitting set. It gives the same indexes for ResNet, and leaves no geometry to validate |
| With dealers | Keep the clamp; the same lowering with an extend gate | The same lowering, which gains in flights and in both kinds of bytes |
| Which layers | Any pooled ReLU; only those with no activation before them | Only those. Later layers have several bits of headroom, which would all move into the next ring. This was not measured |
| Models that 32-bit rings limit | Always use it; compare two allocations | The compiler first allocates with the narrow pool, and discards that if it needs weight residuals or misses the target rate |

`NarrowPoolEqualsThePlaintextEvaluation` runs 200 geometries and widths in both modes, with the smallest valid
`activation_bits`. `NarrowInputIsProvedForTheEnforcedRangeInThePredictedRing` covers the compiler.

The deeper models were not compiled again, so their gain is unmeasured.

## The lowering

A first layer's values have tight bounds, so its ReLU needs no upper clamp. With `has_narrow_input`, a `Requantize` declares
that in each channel its `minimum` and all truncated values differ by less than `2^activation_bits`. The compiler proves that for
the [enforced input range](../docs/internals/protocol.md#the-input-bound), and publishing checks it for the declared one. The flag changes no
result, only the lowering of a 3x3 pool that is the layer's only consumer:

1. Truncate, into a ring of `activation_bits + 1` bits.
2. Along the columns, compare two elements of each window. In the same flights, rectify one element of each 3x3 window. With
   stride 2, those are a sixteenth of the tensor.
3. Compare the result with the third column, which has the rectified elements, and then along the rows.
4. Widen the result: in the last comparison without a dealer, and with an extend gate with one.

That takes three flights less than the clamp without a dealer, and two less with one. The next layers' rings must hold the
unclamped values, so the compiler sets the flag only for a first ReLU with a strided pool, and only if 32-bit rings then
limit no layer's precision.
