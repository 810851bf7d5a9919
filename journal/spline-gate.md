# The spline gate

EfficientNet, MobileNetV3, ConvNeXt and the transformers need smooth activations, and the servers had only a clamp. A `Spline` is a
public piecewise-linear table, so the problem was an exact look-up with a secret index, on OTs alone. In the design study's count it
is three quarters of EfficientNet-B0's bytes. Bits are per element and for both directions, and are counts, not times.

## Options of the design study

| Option | Result |
|---|---|
| A direct table, as SIGMA's for GELU | These models need about 2^13 entries. The one-hot vector alone takes 53,000 bits (formula) |
| At most 64 segments and a window chosen by its tail | EfficientNet's score error was 0.088, even with 48-bit rings (measured) |
| `slope * fraction`, and then a truncation | Three more flights. Rounding each bit's term instead makes the product linear in the fraction's bits |
| A second family of gates on a dealer's tables | About a third of the online bytes with dealers (estimate), for a second description of each gate. See [wide plans](wide-plans.md) |
| Segments by a one-hot vector, with a level for the product | Chosen |

## What changed against the study's prototype

A SiLU from 35 to 36 bits, with shift 13 and 64 segments of 128 values. The product's figures are from before the tuning below, and include a guard bit and the out-of-range bit.

| Flights | 7 | 6 | 5 | 4 | 3 |
|---|---|---|---|---|---|
| Prototype: bits | 960 | 1,056 | 1,222 | 2,078 | 3,683 |
| Product: bits | 890 | 982 | 1,065 | 1,620 | 2,437 |
| Prototype: OTs | 135 | 129 | 123 | 125 | 87 |
| Product: OTs | 122 | 120 | 113 | 90 | 89 |

The parts were not measured one by one, so each gain below is a formula.

- **One reference per digit.** The gate needs the carry into each of 14 positions, and a formula evaluates its chain again for each.
  With `d = carry ^ reference`, where the reference is the late side's lowest bit of the digit, each position is one product with the same
  `d`, whose shares are computed once. A link then costs 3 bits per evaluation. The balanced join of the other gates costs 4, and suits
  only a single output.
- **A plain carry chain in the one-level form.** A single bit is a link of 2 bits, because its carry bit is known to the late side. The
  prototype joined digits there too. This is most of the gain at 3 and 4 flights.
- **The last swaps act on the table's columns**, where those are fewer than half the vector: 15 bits with 64 segments, 75 with 128.
- **The planner searches the digits** of the low field and of the window separately.

## Tuning on a compiled EfficientNet-B0

The study assumed 32 to 128 segments. The compiler gave most layers 256 segments of 512 values, with 22 columns, at 1,370 bits per element.

| Change | Gain |
|---|---|
| A block multiplies only a basis of its columns, and "is in the window" enables the blocks' vector instead of the long one | SiLU's tail is flat, so its blocks have few independent columns. 19 bits of the SiLU above, and about 100 with 256 segments (formula) |
| The intercept's high bits have their own sum and extension, so the slope's products use a ring of 10 bits instead of 13 | 21 bits of the SiLU above, and about 65 with 256 segments (formula) |
| Two OTs for "is in the window", since one pad has only 128 bits | 256 segments need no level of blocks, so the small splines of squeeze-and-excitation take 3 flights instead of 4 |

| All three, without dealers | Flights | Online MB | Predicted s |
|---|---|---|---|
| EfficientNet-B0 | 560 to 529 | 619.9 to 565.3 | 11.77 to 11.02 |
| ConvNeXt-T | 515 to 501 | 570.1 to 567.2 | 10.85 to 10.63 |
| MobileNetV3 | 342 | 211.8 to 203.4 | 6.33 to 6.29 |

More than seven flights would save about 100 bits in the ten largest layers, and cost as much time as that (formula).

## What lost

| Idea | Why (formula) |
|---|---|
| Rotating the vector by additive shares of the index, without its carries | A rotation needs a correction per entry and stage, and a swap one per pair: 321 bits against 192. The mirror also needs XOR shares |
| Applying "is in the window" to the result instead of the vector | It saves about 35 bits, but a selection cannot share the extension's flight unless its word is known a flight earlier |
| Converting each XOR of a slope's and a fraction's bit | About 450 bits against 270 |
| One level for a whole gate on small tensors, by formulas with ring coefficients | At least 20,000 bits. A block has 512 elements, so that takes as long on 1 Gbit/s as the flight that it saves |
| Splitting wide pads over several OTs | An OT and a bit per 32 pad bits, and a second choice within each wide correction. The hash already has 128 bits |

## Planning

- The costs of the carries, the blocks and the rings add up, so nine descriptions give all 45 forms. They run without recording a circuit.
- **A wrong guess:** each gate chose its form alone, with its share of a flight's price. The parallel splines of one inverse square root then
  took 4, 4, 5, 5 and 5 flights, so the short ones paid for nothing. They now choose one number together. ConvNeXt-T went from 518 to 515
  flights with 0.2 MB less.
- An earlier bound on a gate's memory ignored the bits above the window, and some of 1,500 random splines exceeded it by up to 2.4 times. The tests
  now compare every gate that they build with the bound.

## CPU time

In a profile of a server that generates and evaluates MobileNetV3 (Intel family 6, loaded), the gates' interpreter takes 1.6% of the time,
storing pads 3.5%, and generating OTs 62%. So the gates' own code was not tuned: bytes, flights and OTs decide.

## On a pair

EfficientNet-B0 equalled the reference in each run, at 30 ms and 1 Gbit/s. Both servers, the link's shaper and any dealers shared **four** cores of a
loaded machine (Intel family 6), so these are upper bounds. An idle pair with 14 cores per server was not measured; its prediction is 11.0 s.

| Three scans each | Latency, s | Core-s per server, with the refill | Peak memory, with two pooled bundles |
|---|---|---|---|
| With dealers | 14.3, 13.0, 13.1 | 4.7 to 8.1 | 2.5 GiB |
| Without | 16.6, 16.5, 16.6 | 18.2 to 20.6 | 6.9 GiB |

A trace shows one cost that the model lacks: the two sides of a large spline send different amounts, such as 32.5 and 24.5 MB, and the link waits for
the larger. Swapping the sides for half of a tensor would balance them, for one more flight.

## The construction

As of `8d5ae15f`.

A `Spline` is a public piecewise-linear function of `t = floor(x / 2^shift)`, with up to 256 equal segments. Its gate sends only the
two messages of the other gates, so their privacy argument and tests apply.

1. **Carries**, 1 to 3 levels: XOR shares of the bits of `t` within the table. For a function such as SiLU, which is `max(t, 0)` plus a
   symmetric part, XOR with the sign mirrors them.
2. **Look-up.** The late side starts with the one-hot vector of its share of the segment. Each committed bit of the early side conditionally
   swaps its halves. The bits of the intercept and the slope are then local XORs. An optional level selects among *blocks* of the table, which
   shortens the vector. A block costs two bits per independent column, so flat parts are cheap. The first level also converts the fraction's bits, and finds the [out-of-range bit](../docs/internals/protocol.md#the-out-of-range-bit).
3. **Product.** Each bit of the slope multiplies a sum of the fraction's bits, and one condition multiplies `t`. The definition rounds each
   of these terms, so no truncation follows.
4. **Extension** of the narrow sums. The intercept's high bits may have a sum of their own. Without it, step 3 uses the output's ring.

A test holds these costs of a SiLU from 35 to 36 bits, with shift 13, a guard bit and 64 segments of 128 values:

| Levels of carries | 3 | 3 | 2 | 1 | 2 | 1 |
|---|---|---|---|---|---|---|
| Blocks | 4 | 1 | 1 | 1 | 1 | 1 |
| Extension | Yes | Yes | Yes | Yes | No | No |
| Flights that it adds | 7 | 6 | 5 | 4 | 4 | 3 |
| Bits, both directions | 850 | 961 | 1,044 | 1,599 | 1,882 | 2,437 |
| OTs | 129 | 121 | 114 | 91 | 112 | 89 |
