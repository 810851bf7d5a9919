# OT generation: the distance to the roofline

## Problem

CPU time limited every pair that we measured ([capacity figures](capacity-figures.md)), and a profile of a saturated leader gave the
OTs 59% of it. Servers therefore chose the smallest LPN table, which sends the most.

## Profile

`perf` on `supply_benchmark` with `ferret_b9`, on a loaded Intel family 6 (Emerald Rapids) with AVX-512, before these changes:

| Stage | Share of the pad jobs | Floor per OT |
|---|---|---|
| LPN gathers, matrix and pad hash, which were one loop | 50%, and 6% for the rows that refill the base | 2.5 cache lines from L3, and 1.94 AES blocks |
| Trees and their syndromes | 17%; 22% of `ot_benchmark` with AVX2 | 1 AES block |
| The check: products, SHA-256 and random roots | 4% | 0.09 AES blocks and 0.3 bytes of SHA-256 |
| Storing pads in the draft, with their checksums | 5% | About 1 byte to memory |
| Zeroing and wiping; page faults | 1.6%; 2% | None in steady state |

So copies, zeroing and checksums are no lever. The gathers are, and then the number of instructions.

## The order of the loops

A prototype, bench/ot/lpn_loops.cc of commit `c1301345`, runs trees, matrix, gathers and hash without the protocol, in ten orders. CPU time in ns per OT on an idle
Zen 3 VM (family 25), as medians of six runs. With 28 threads, each has a busy sibling on its core.

| Order | 4 MiB: 1 thread | 2 servers of 14 | 6 servers of 4 | 8 MiB: 2 of 14 | 16 MiB: 2 of 14 |
|---|---|---|---|---|---|
| A: 4 rows at a time, and the gathers prefetch 16 rows ahead, as before | 8.5 | 12.5 | 12.4 | 14.6 | 19.2 |
| B: 4 rows ahead | 8.7 | 11.9 | 12.1 | 13.6 | 20.1 |
| C: 32 rows ahead, into L2 | 8.5 | 12.0 | 12.4 | 14.3 | 19.8 |
| D: the prefetches between the hash's AES rounds | 7.7 | 11.5 | 10.9 | 13.1 | 18.7 |
| E: the same into L2 | 9.4 | 13.1 | 12.9 | 14.9 | 21.1 |
| F: B and E together | 9.9 | 12.7 | 12.3 | 15.2 | 20.1 |
| G: separate loops over 128 rows, without prefetches | 7.6 | 10.6 | 12.2 | 13.8 | 26.6 |
| H: with prefetches 8 rows ahead | 8.0 | 10.1 | 10.5 | 12.7 | 19.2 |
| I: the hash prefetches the next 128 rows into L2 | 8.0 | 10.7 | 11.4 | 14.4 | 21.1 |
| **J: loops over 16 rows, and the hash prefetches the next 16 into L1** | 7.0 | 10.3 | 10.8 | 12.6 | 19.5 |
| Only the matrix and the gathers of H | 4.1 | 6.5 | 6.2 | 8.8 | 14.3 |
| G with its taps confined to 16 KiB, which is insecure | 5.1 | 6.6 | 6.5 | 6.3 | 6.6 |
| A with the same taps | 6.7 | 9.3 | 9.1 | 8.8 | 9.3 |
| The former kernel, in `ot_benchmark` | 9.7 | 14.5 | | | |

- We had believed that the finest interleaving of gathers and AES hides the most. It is the slowest order even with a table in L1, by
  30 to 40%. So the earlier "floor of this arithmetic" was that loop's cost, and no floor.
- The two rows before the last two are the roofline: memory alone and arithmetic alone each take 6.5 ns on a busy core. Perfect overlap
  would give that, and no order gets below 10.
- A table of 16 MiB is bound by memory in every order. No kernel makes it affordable on this processor.

## Changes

| Change | Own gain, by counting |
|---|---|
| Order J | 18% on 28 threads, timed in the prototype |
| COTs are stored as `s(x)`. The published hash `AES(s(x)) ^ s(x)` then needs no `s` per pad, and a tree node one `s` after AES instead of two values across it | 1.5 AVX2 instructions per OT in the hash, and half of the trees' spills |
| A tree step runs for all four trees of a cache line. With AVX2, each line was written in two passes over the whole tree | Half of the trees' traffic between L1 and L2 |
| Pads are packed within lanes, which transposes each four rows | 2.5 permutations across lanes per 8 OTs |
| A row takes 5 words of the matrix stream with `ferret_b9`, and 6 otherwise, instead of 7 | 0.125 or 0.06 of 2.94 AES blocks per OT |
| Eight groups share one hash of the transcript and one reduction of the check's sums | 7 of 8 calls of OpenSSL, which had taken 46 ms per scan with SHA-256 itself |
| **Root offsets come from one key per segment, and are not sent** | One of 9 to 12 blocks per tree: 2.42 to 2.15 bits per OT with `ferret_b9`, and 0.39 to 0.36 with `ferret_b12` |
| An empty `asm` keeps GCC from turning a row's ten XORs into a tree, whose loads do not fuse | 8 of 49 instructions per row |

The root offsets were public and random already. They exist so that a receiver that has made all base COTs equal cannot repeat pads.
The sender draws the key after the bootstrap, so the receiver still cannot predict them. The change of basis is linear and
invertible, so trees and pads have exactly the former distribution; the reference sender applies the published hash to `x`.

## Measured

`ot_benchmark` on an idle Zen 3 VM (family 25), in ns per OT and server. The former kernels (`c1301345`) and those with all changes above
(`f34a08bc`) alternated three times. Medians and ranges:

| Set | 1 thread: before | After | 2 servers of 14: before | After | 6 servers of 4: before | After |
|---|---|---|---|---|---|---|
| `ferret_b9` | 9.0 (8.8 to 9.1) | 7.6 (7.3 to 7.7) | 14.0 (13.5 to 14.6) | 12.0 (12.0 to 12.1) | 13.2 (12.9 to 13.5) | 11.2 (11.0 to 12.5) |
| `ferret_b10` | 9.5 (9.4 to 9.7) | 8.5 (7.8 to 8.8) | 14.5 (13.6 to 14.6) | 13.4 (13.3 to 13.5) | 17.3 (15.7 to 17.7) | 17.6 (14.4 to 17.8) |
| `ferret_b11` | 12.3 (11.1 to 12.5) | 11.0 (10.0 to 11.8) | 18.5 (18.3 to 19.3) | 18.8 (17.9 to 18.9) | 32 (30 to 41) | 34 (31 to 42) |
| `ferret_b12` | 16.7 (16.1 to 17.5) | 16.1 (15.7 to 20.1) | 35 (33 to 38) | 36 (35 to 42) | | |

So `ferret_b9` gains 14 to 16%, which is less than the prototype promised, and a table that misses L3 gains nothing. The same runs timed
where each row's ten prefetches go. `bench/ot/` of `f34a08bc` has the scripts.

| Taps prefetched in the hash; in the gathers | `ferret_b9`: 1 thread | 2 of 14 | 6 of 4 | `ferret_b10`: 2 of 14 |
|---|---|---|---|---|
| 10; 0, as in the table above | 7.5 | 11.9 | 11.3 | 13.5 |
| **6; 4** | 7.5 | 12.2 | 10.8 | 12.6 (12.5 to 12.9) |
| 0; 10 | 8.1 | 12.8 | 11.6 | 13.3 |
| 7; 0 | 7.5 | 11.9 | 11.6 | 14.2 |
| 4; 0 | 7.7 | 12.0 | 12.3 | 14.4 |
| None | 8.1 | 12.6 | 14.1 | 15.0 |
| 10; 0, non-temporal | 7.6 | 11.8 | 12.0 | 13.0 |
| 10; 0, steps of 32 rows | 7.6 | 12.4 | 11.7 | 13.2 |
| 10; 0, steps of 8 rows | 7.1 | 11.7 | 11.1 | 13.1 |

- Runs of one variant differ by up to 1 ns. The product takes 6 and 4, with which `ferret_b10` on 28 threads is faster than `ferret_b9` was.
  Steps of 8 rows may gain 2 to 5% more with AVX2. They were not timed with that split or with the large tables.
- On the loaded Intel machine, with AVX-512 and one thread, 6 and 4 took 6.5 to 7.2 ns, and the former kernel 6.7 to 8.7: no clear gain.
  There the gathers alone take over 4 ns. With AVX2 it was 7.9 to 8.4 against 8.9 to 11.0. Non-temporal prefetches took 23 ns there.
- **What remains.** On a busy Zen 3 core, 12 ns are 1.85 times the roofline of 6.5, and 1.2 times the prototype's best order, which
  has no check, no corrections at the receiver and no key schedules. The gathers and the arithmetic add up rather than overlap. Only fewer
  rows gain much more: [carry networks](carry-networks.md) remove a quarter. Not tried: the next group's trees between the steps.

### What went wrong

- GCC again deleted a function that only prefetches. The first timing of order J had no prefetches, and on the loaded Intel machine it was no
  slower for that. Only the disassembly showed it.
- With derived roots, the mutant with fixed check coefficients survived. Its test had relied on an ignored bit of the first correction. The
  test now requires that each flipped correction changes the query.

## Not built

| Option | Why not |
|---|---|
| Paired OTs | A fifth fewer rows, of which memory and matrix are about half the time: 11% of the OTs' time, or 6% of a scan's. They need a second `delta`, bootstrap and check, and gates on 1-of-4 OTs. The halved digits that supply most pairs stop paying once an OT has its real price |
| 1-of-4 OTs for every two inputs of a formula | Half of those rows, but 3 corrections instead of 2 for each output. About equal on a small pair |
| One matrix for both directions | The matrix is a tenth of the time. Both tables would be read at once, which costs as much cache as the next set with half the traffic |
| Sorting the taps of a block of rows | 4,096 rows fill half of Zen 3's L2 and share 26% of their lines, and each tap becomes a load and a store in L2 |
| One instance per matrix, with a table of 1 MiB | 10 lines from L2 per OT, instead of 2.5 from L3, and four times the matrix. It does not fit Zen 3's L2 |
| A fixed matrix whose rows are ordered to share taps | It must be streamed from memory, and each row's leaf becomes an eleventh gather |
| Fusing the last tree level with the gathers | The receiver knows its correction only after the whole level |
| The top `m` levels of a tree from `2^m - 1` base COTs, whose choice bits the receiver corrects with one bit each | With `m = 5`, half of `ferret_b9`'s traffic for 5% more rows. But the sender would wait for a message in every iteration, and it is a further unproved composition. The best remaining idea where the link binds |
