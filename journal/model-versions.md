# Model versions and the plaintext evaluator

These are decisions by argument. No option here was built twice and timed.

## Resuming a publish

A resumed upload must continue the same sharing, or the two operators hold halves that do not add up.

| Option | Result |
|---|---|
| Keep both share files on the vendor's disk | Works, at twice the model's size per version |
| Derive the shares from a hash of the model | Stateless, but an operator could confirm a guess of the weights from its share. Rejected |
| Put a random seed in the `.twm` file | Two compilations of one model would differ, and a retired version could never be published again |
| **Put the seed in `MODEL.twm.publication`** | Chosen. `load --verify` needs a record beside the model anyway |

The PRG key is a hash of the seed and the model's checksum. With the seed alone, a record reused for retrained weights
would give party 1 the difference of the two models.

Party 0's share could be the 16-byte key, which halves the upload. It is not, so that both parties run one code path.

## Retirement is permanent

With "the highest record wins" for retirement too, a version could come back after its shares were deleted on some
servers. Permanent retirement makes the state a maximum per name plus a growing set, so records can arrive in any
order from anyone. The sequence number is the larger of the wall clock in milliseconds and the highest one seen plus
1: two servers per operator are no majority, so the reachable servers may not hold the latest record.

## Checking widths in 32-bit arithmetic

The evaluator uses the protocol's `uint32` convolution, since `load --verify` evaluates thousands of scans. A range
check on a value modulo 2^32 cannot see an overflow by a multiple of 2^32. So creating an evaluator first proves a
weaker bound, that no reachable value outside a declared range is congruent to one inside it, and the check on each
scan is then exact. Sharing the convolution with the protocol means that a bug in it would cancel out in a comparison
of the two, which is why the numpy evaluation on `int64` exists.

## Bounds

Bounds are per channel. Zero joins an input's interval only for window taps that can read padding. A max pool's public
range is its producer's declared range, or a power of two: the exact interval would reveal a sum of weights.
