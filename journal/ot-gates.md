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
