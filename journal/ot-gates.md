# Gates without a dealer

The dealer's gates open `x + r` and look up tables of `r`. Two servers can generate random OTs cheaply, at 0.7 bits of
traffic each, but not those tables. The question was which gates take the fewest bytes, online and offline together, at
about the dealer's number of flights. Figures are for the chest ResNet-18 as 0.1.0 compiles it, in MB each way per scan.

## Options

All rows but the first are from Python prototypes on ideal OTs (*run*), from counting (*formula*) or from the engine on a
virtual clock (*simulated*).

| Option | Numbers | Verdict |
|---|---|---|
| **Carries of the parties' own shares, by formulas over committed bits** | 38.3 MB online, 127.0M OTs, 86 flights (`measure_scan`) | Chosen |
| Generating the dealer's gate correlations | 97 MB without triples, of which 19 online (formula) | Both phases share one link |
| Preprocessed tables on own shares | 58 to 77 MB without triples, in 100 to 82 flights (run) | The same |
| The chosen gates without words before choices and halved digits | +8.5 MB at equal flights (run) | Bytes |
| Symmetric messages | 102 flights instead of 81; 1.70 s instead of 1.48 (simulated) | Directed messages were a small change |
| Wrapping instead of saturating | -2.5 MB (run) | Text on a scan moved a score by 0.97, against 0.004 |
| Truncation that depends on masks | Up to -13 MB (formula) | Not deterministic |
| A fourth level; merging a word with `E` | -1 MB each (formula) | 13 or more flights each |
| Hashing activations online | -5 MB (formula) | No Beaver triples |
| Short requantize gates, with each field as one digit | 393 bits instead of 221 in one level less; four of them save 4 flights for 1.3 MB (run) | [Built, with smaller digits](short-gates.md) |

The C++ gates have the prototype's costs to the bit: 31, 107, 64 and 19 bits and 53 OTs for the documented requantize
gate. The prototype had 85 flights and 38.2 MB; the [input bound](input-bound.md) is the difference.

Halved digits alone, measured by setting `kMaxHalvedDigitBits` to 0 and planning again: 39.96 MB and 115.0M OTs without
them, 38.27 MB and 127.0M with them. The 12M further OTs cost 0.5 MB and about 0.1 core-s, so they gain 1.2 MB net. That is
the least certain gain here: on a pair that its cores limit, it is a loss.

## Implementation

**One description, run once per side.** The builder keeps a logical clock for both sides in each run. A message belongs
to the flight of its sender's clock, and reading it advances the reader's. So no description names a flight, and degenerate
widths (no digits, one digit, shift 0) need no special case. The circuits, their compiler and the interpreter are the
dealer's, with no new opcode.

**One 32-bit word per pad.** The design allowed 128 pad bits. Over all 4,495 valid requantize widths the widest bit OT takes
30, and the widest word is a guard product's 32, so the OT generator hands over one word. The planner discards candidates
above the limit. The largest gate stores 923 bits per element, below the 1,024 at which 16 blocks exceed a chunk.

**Pads are stored in the order of their use,** not by OT, so that a round reads one contiguous range of each block. Storing
an OT then scatters 64-byte planes. It takes 0.34 to 0.39 ns per OT with AVX-512 and 0.49 with AVX2, with cached buffers
and without the hashing. The first version met the budget of 1.5 ns, so no faster transposition was tried.

**Idle rounds are empty stages.** Both roles have the same stages, and a side returns at once from the other side's rounds.
Merging two rounds into one stage would halve the tasks, but a stage would then consume a message of the same stage.
The late side reads its input in round 1, not 0, which keeps 32 planes out of its state.

**`C_i` is added in place,** in a stage after the convolution. The convolution's units are regions and the bundle's are
blocks, so one stage cannot wipe the chunks as it goes.

**Planning** builds every candidate of a field without compiling it. A ResNet-18 plan takes 82 ms with a cold cache of
digits, and 22 to 31 ms afterwards. The prototype took about 1 s. Compiled gates are not cached.

**The compiler's costs.** The compiler precedes the protocol in the module order, so it cannot call the builder. It keeps
two slopes, and `OtGateCostTest.CompilersCostsPerBitAreWithinAQuarterOfTheGates` holds them against the gates: 8.6 bits per
accumulator bit against its 9.5, and 9.6 per compared bit against its 8.

On one Zen 5 core of a loaded machine, a server's arithmetic takes 48 to 59 ms per scan (medians of three runs), of which
the gates take 30 to 38. With a dealer the same runs took 33 to 38 ms.

## A failure

The first whole-scan privacy test found 383 repeated 16-byte pieces. A stored `A_i` ends with its tensor, so the padding of
the last block of `E` went out unmasked. It is a public constant and leaks nothing, but every check of the wire would have
needed an exception. Each party now masks it from a seed of its own.

## Tests of the mistakes that leave results exact

| Rule | Test |
|---|---|
| Each choice bit masks one opening, and each of the four candidates has its own OT | `OtGatePrivacyTest.EachReceivedBitHasItsOwnMask...`, `ViewsOfSmallGatesAreExactlyUniform`; mutants in `DetectsEachReusedChoiceBit` and `DetectsEachZeroedChoiceBit` |
| Each pad bit masks one message | `DetectsEachZeroedAndEachReusedPadBit`; `OtGateBuilderDeathTest` |
| Plaintexts depend on masks without a cycle | The builder checks each gate. `OtGateBuilderTest.Refuses...`, `NoValidRequantizeWidthsFailTheBuildersChecks` |
| No size, order or time depends on a share | `PairPrivacyTest.HeadersSizesAndTimesOfFramesDoNotDependOnReceivedBits`, `GuardBitJobTest.AcceptsArbitraryReceivedBits` |
| A bundle serves one scan | `PairPrivacyTest.DetectsAReusedBundle`, and the checks of the wire |
| A guard bit leaves only under a pad, once | `GuardBitJobTest.MessagesAreUniformForConstantGuardBits`, `GuardBitJobDeathTest` |
| Outputs are masked | `OutputMaskPairTest` |
| A level's inputs precede its first product | `Formula::add_input` aborts otherwise; `RequantizeIsExactInFourFlightsForAllWidths` |
| `E` leaves before the convolution | `EachResidualBlockAddsEightFlightsAndTwoConvolutionsToTheCriticalPath` |

The test of exactness takes three values of `input_bits` for each pair of the other widths. One run over all 4,495 triples
was exact too.

The mutants change the OTs, not the source: copying one OT's choice to another is what a gate that reused it would see.
In the prototype the rank alone missed a reused choice bit, so the mutants are held against the check for own masks.

The cycle check treats received messages as constants. That looks wrong against an adaptive partner, whose replies depend on
what it received. But the argument fixes a whole transcript and solves for the masks, and then they are constants. With
edges through received messages, the selection's parity commitment would be a false cycle.

## The construction

As of `8d5ae15f`.

The only preprocessing is [random OTs](../docs/internals/generation.md#oblivious-transfers). The parties open nothing. They compute the
carries of the sum of their own shares, and send in alternation: the *early* side P has its input one flight before the
*late* side Q. The construction is new and unaudited; each header names its sources.

| Gate | Widths | Bits per flight: P, Q, P, Q | OTs | Stored bits: P, Q |
|---|---|---|---|---|
| Requantize | 28 to 28, shift 12, 10 activation bits | 24, 105, 74, 19 | 46 | 325, 402 |
| | The same with a guard bit | 25, 111, 74, 19 | 47 | 332, 414 |
| | The same with an OT at 7 bits | 21, 123, 83, 19 | 41 | 360, 449 |
| | The same as a short gate | 40, 262, 19 | 36 | 446, 598 |
| | With a guard bit and the out-of-range bit of a ReLU | 26, 124, 85, 20 | 50 | 367, 451 |
| | That as a short gate | 41, 278, 35 | 41 | 491, 642 |
| | That as a chained gate, with an OT at 3 bits | 18, 95, 60, 60, 18 | 41 | 340, 382 |
| | | 18, 78, 28, 45, 38, 18 | 41 | 285, 359 |
| | With an OT at 1 bit | 17, 58, 24, 20, 40, 26, 18 | 49 | 287, 275 |
| Truncate | 25 to 15, shift 10 | 8, 22, 17, 14 | 14 | 72, 83 |
| | 32 to 27, shift 8 | 6, 17, 12, 29 | 12 | 70, 98 |
| Reduce | 8 to 24, short | 8, 40, 15 | 9 | 77, 94 |
| Rectify | 15 to 15 | 10, 50, 38, 1 | 18 | 129, 132 |
| | 12 to 28, with an addend | 8, 34, 31, 17 | 17 | 128, 156 |
| Extend | 9 to 28 | 1, 19 | 1 | 20, 38 |
| Product of two guard bits (offline) | To 28 | 1, 28 | 1 | 29, 56 |

A test holds these costs against the gates. A gate of four flights adds three to a scan: its first travels with P's share
of `E`, or with the previous gate's last flight. The two sides send and store different amounts, so the servers swap roles
between bundles.

### Carry networks

A carry is a tree of formulas. Each continues a lower carry through bits that it commits itself, and then through *digits*: pairs of a carry
bit and a propagate bit from earlier levels. Each input of a formula takes one OT, and its bits grow faster than its number of inputs. So a chain
takes the fewest OTs, and a tree of small digits the fewest bits. Dynamic programming finds the network that costs least.
A test holds these bits and OTs of an 11-bit carry:

| Levels | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| An OT at 0.25 bits | 78; 11 | 51; 17 | 46; 15 | 44; 17 |
| At 2 bits | 78; 11 | 54; 13 | 47; 14 | 47; 14 |
| At 8 bits | 78; 11 | 57; 12 | 57; 12 | 57; 12 |

### Requantize on OTs

A gate of four flights has two levels of carries, and a *short* gate one. The conditions then select a word of `activation_bits + 1` bits. A
correction may precede its choice, so both sides send their words one flight early. P's share then has four candidates. It commits the top bit of
each, and Q, which knows the one that applies, extends the result to the wide ring in the same flight.

With `H` the signed sum of the two high fields, and the middle carry taken without the low carry, Requantize is:

```
is_in_range = [H in {-1, 0}] & [H + middle_carry is even]
y           = is_in_range * (middle_0 + middle_1 - 2^activation_bits + low_carry) + 2^activation_bits * [H >= 0]
```

### Chained gates

In a chained Requantize, the middle field's network continues the low carry and ends in the test of `H`. That gives the
exact condition `is_inside` as the selector, so the out-of-range bit costs two bits. It has two to five levels, and
two flights more. If the low carry is ready two levels earlier, it is added to the word first, and the selection sends three words instead of four.

### Guard bits

A [generated triple](../docs/internals/generation.md#beaver-triples) gives `x = x_0 + x_1 + m_0 m_1`, with one guard bit `m_i` per side.
`m_0 m_1` is the carry of `m_0 + m_1`, so Requantize and Truncate take `m_i` as one more bit of their low field. Rings and
flights stay the same.

That applies to each convolution whose only use is the gate, directly or with multiplier 1 in sums. An output counts as a use.
A gate takes one guard bit, so all its convolutions' triples are generated as one sum. Every other convolution takes the
offline product of the table.

### Wide rings

If any ring of a program has more than 32 bits, the servers hold all its shares in 64-bit words, and use the gates of this section in both
modes. Those take up to 56 bits, and a pair's triples up to 38. Messages and bundles hold only a ring's bits, so the words change no size.

### OTs from a dealer

The servers run the same gates, with the same flights and online bytes. Each expands its choice bits and pads from its seed, and the
dealer sends one correction per pad bit, which contains a pad bit of the other server. An input's [offset](../docs/internals/protocol.md#convolution) is shared first.

## Details as of 0.4.0

In a *level*, one side commits its shares of some bits, and the other replies with corrections, which evaluates a
Boolean formula of any depth. A carry is a tree of such formulas. A chain takes the fewest OTs and a tree of small
digits the fewest bits, so dynamic programming finds the cheapest network. The carries then select the output word. The
two sides send and store different amounts, so the servers swap roles between bundles.

A generated triple leaves one *guard bit* `m_i` per side, with `x = x_0 + x_1 + m_0 m_1`. That product is a carry, so a
gate that is a convolution's only consumer takes `m_i` as one more low bit. Any other output needs one OT.
