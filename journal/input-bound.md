# Bounding the input in the protocol

The compiler proved that no *pixel* overflows a ring, but a hospital's shares can add up to any 32-bit value. Such a value
wraps the first accumulator, so the logits are periodic in the weights. In a study of 0.1.0, 4,096 crafted scans of the
bundled model gave 14 of one tap's 16 weight magnitudes (fault 3). The servers cannot refuse such a scan: a range check would
have to open its result, and no error may depend on a share.

## Options

| Option | Flights | Values from arbitrary shares, for 8 bits | Verdict |
|---|---|---|---|
| **Take 9 bits of each share, and extend them** | 1 | -256 to 510 | Chosen |
| The same, with the selection's extension of `x - 1` | 1 | -255 to 511 | The two modes would differ |
| Reduce exactly modulo 256, with a full carry | 3 | 0 to 255 | Two more flights, to save one or two bits of one ring. [Later chosen](cost-model.md) for narrow pools, in one more flight |
| Clamp with a requantize gate | 3 | Unbounded: the gate has a domain too | Wrong |

The extend gate ignores the bits above its input ring, so it needs no new protocol. `model::get_enforced_range()` states
the range, the compiler proves the widths for it, and the lowering takes the gate's width from it. If the input's own ring
has at most 9 bits there is no gate, because each residue is then that of a value in the range.

For the chest ResNet-18, flights go from 81 to 82 with a dealer and from 85 to 86 without. The gate takes 1 online bit per pixel
each way with a dealer, and one OT and about 9 bits without: 0.01 and 0.05 MB.

## The flight is not hidden

- **Merging it with the opening of `E`** fails. After one flight the wrap is `public_bit * secret_bit` per pixel, so the
  triple's `C` would depend on the opened bits. A triple for each pixel and tap is 49 times the stem's output.
- **Running it during admission** would use a bundle before both ledgers hold its record, which is the rule that keeps a
  crash from reusing a mask.
- Without a dealer, a short requantize gate in a small layer would win a flight back for about 0.3 MB
  ([gates without a dealer](ot-gates.md)). That is independent of this change.

## Models of 0.1.0

Their files and shares are unchanged, and valid pixels give the same logits. Their widths are proved only for the declared
range, and servers cannot prove more, since they hold only shares of the weights. For the chest ResNet-18, the proof for
the enforced range fails at the first requantize layer. A client is now limited to three times the pixel range instead of
2^32, but only compiling again rules out a wrap.

`InputBoundTest.ArbitrarySharesGiveExactlyTheEnforcedRange` and
`OutputsForArbitrarySharesAreThoseOfAnInputInTheEnforcedRange` run in both modes.
