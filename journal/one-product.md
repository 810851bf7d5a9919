# One product per convolution

## Problem

`measure_scan` times the arithmetic of a ResNet-18 scan without a network. The two products of
`z_i = F * A_i + W_i * E` were about 60% of a server's arithmetic, and each read its own 95 MB of prepared weights.
Direct convolution ran at up to 85% of the multiplier's peak, so only fewer products could gain much.
[An earlier entry](plan-and-offsets.md) had concluded that two are needed.

## The identity

`W * y = (F + B_0 + B_1) * (E + A_0 + A_1)` has nine terms. The dealer can supply any multiple of the four `B * A`
terms. Party `i` must supply `F * A_i` and `B_i * E`, and the parties must split `F * E`. The earlier attempts gave
`F * E` to one party, which leaves the other a form of rank two. With the parts `a` and `1 - a`, both forms have rank one:

    (F + B_0 / a) * (a E + A_0) = a F * E + F * A_0 + B_0 * E + B_0 * A_0 / a

Modulo a power of two, `a` and `1 - a` cannot both be invertible.

| Option | Cost | Decision |
|---|---|---|
| `a = 1/2`: compute twice the result with one more bit, and halve it locally | One bit of the 32 | **Chosen** |
| `a` is the matrix `[[0, 1], [-1, 1]]` on pairs of input channels; its inverse is `1 - a` | No bit, but it needs an even number of channels per group, which stems and depthwise layers lack | On paper only |

The halving is exact because both products have the parity of `F * E`. The extra bit is not sent: both parties take the
integer sum of the two messages as `E`. The dealer's remainder also factors, to `(B_0 - B_1) * (A_1 - A_0)`. Its sign
depends on which party is which, so the dealer must know which party gets the corrections.

The messages are those of Beaver's protocol, so a server's view is unchanged. Only the offset differs, and a fresh mask
covers it as before.

## Gains and costs

[Arithmetic per scan](arithmetic-per-scan.md) has the measurements.

- The convolutions of a server take half the time. The dealer still computes one product.
- A model needs no prepared copy of `W_i`: 45 MB instead of 140 MB for ResNet-18.
- An opened input is one buffer instead of two, and a layer has half as many convolution tasks.
- Nothing runs while `E` is in flight, but the critical path still has one product per layer. An idle pair with one core
  per server answered in 1.44 s.
- Winograd's algorithm now needs a ring of at most 29 bits on a server. One layer of ResNet-18 has 30 and runs directly,
  in 2.0 ms instead of 1.3.
- A ring of 32 bits keeps two products. They are arranged to give the same offset, so the dealer has one code path.

## Details as of 0.4.0

- Without a dealer, the bundle holds shares of `C`. With [short fractions](../docs/internals/generation.md#beaver-triples) it holds shares
  `v_i` of `W * A` instead, and a party computes `(F + 2 B_i) * E / 2 + v_i`.
- A dealer keeps `C` as the tensor's *offset*, applies the same linear operations to it as the parties do to their
  shares, and folds it into the next gate's mask. It shares an offset only at an output and before a convolution.
