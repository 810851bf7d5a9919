# OT generation: the kernels

OTs are the largest CPU cost of a scan without a dealer: 127M per server. The design study's prototype took 6.2 ns per OT
plus 1.0 to 1.5 for the check. It indexed memory by secret positions, and its AVX2 and AVX-512 pads agreed on only 12.5%.

All runs are on one core of a Zen 5 whose 32 MiB L3 cache served 20 to 40 other busy processes, so only alternating runs
compare. Times are ns per OT and server.

## Roofline

The LPN code loads five 64-byte lines per OT from an 8 MiB table. At 32 bytes per cycle from L3 that is 10 cycles, or about
3 ns. AES takes 4.75 blocks per OT on average: 1 for the trees, 1.25 for the matrix, 1 for the check and 1.5 for the pads.
At 0.45 ns per block that is 2.1 ns. So the floor is 3 ns with perfect overlap, and 5.1 ns with none.

The first version, by `ot_benchmark`:

| Sender's trees | Receiver's trees | LPN code | Check | One pad hash | Whole extension |
|---|---|---|---|---|---|
| 0.69 | 1.00 | 4.25 | 0.77 | 0.45 | 7.59 |

The receiver's 0.3 ns more are the price of constant time. It cannot correct the punctured node by its index, so the next
pass over the level adds the correction under a mask.

## The LPN code and the check

Medians of 15 alternating runs of both steps. The columns are separate runs. With cold tables, consecutive groups read 12
different tables.

| Variant | AVX-512 | AVX2 | AVX-512, more load | AVX2, second run | AVX-512, cold tables |
|---|---|---|---|---|---|
| Separate passes, prefetching 240 taps ahead | 4.89 | 6.36 | 7.50 | 6.53 | 13.2 |
| No prefetching | 4.37 | 6.00 | 7.93 | 6.65 | 19.4 |
| 80 taps ahead | 4.51 | 6.15 | | | |
| 480 taps ahead | 5.40 | 7.00 | | | |
| Prefetching into L2 only | 5.67 | 7.50 | | | |
| No huge pages | 4.87 | 6.53 | 7.51 | 6.56 | 13.1 |
| The check between the rows, 8 vectors at a time | 4.45 | 5.85 | | | |
| 2 vectors at a time | 4.12 | 5.21 | 7.21 | 5.36 | 14.6 |
| 2 vectors, no prefetching | | | 10.1 | 5.70 | 24.3 |
| **1 vector, 120 taps ahead** | | | 6.93 | 5.21 | 12.9 |

- The first run suggested removing the prefetches. That was wrong: it holds only while the table stays in L3.
- Huge pages were a wrong guess too. The kernel granted them, and they gained nothing, so the advice was removed. Zen 3 has
  half the TLB entries and was not measured.
- The check's coefficients depend only on the corrections, so it can run while the rows wait for loads. The whole extension,
  in five alternating runs, went from 7.24 (7.17 to 7.80) to **6.42** (6.38 to 6.65) with AVX-512, and from 11.16 (10.77 to
  11.45) to **9.68** (9.30 to 10.49) with AVX2.
- Not tried: the pad hash between the rows as well, which could hide up to 0.7 ns.

## Instruction sets and parameters

Highway 1.0.3 uses VAES only with AVX-512, and Zen 3 has it without. The AVX2 target therefore has a second instantiation
with two lanes, which names four instructions in inline assembly. The portable target calls OpenSSL for AES.

The whole extension, in three alternating runs at a rising load:

| Variant | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `ferret_b11` x 2, AVX-512 | 8.2 | 6.5 | 10.1 |
| Segments of 38 groups instead of 10 | 6.6 | 6.5 | 9.5 |
| `ferret_b11` x 4: whole cache lines, a 16 MiB table | 8.6 | 6.1 | 10.0 |
| `ferret_b12` x 4: a 32 MiB table | 10.8 | 11.0 | 13.0 |
| `ferret_b11` x 2, AVX2 with VAES | 10.2 | 10.4 | 15.7 |
| The same without VAES | 16.2 | 15.5 | 21.3 |
| `ferret_b12` x 4, AVX2 with VAES | 13.7 | 14.0 | 17.9 |

Four instances of `ferret_b11` gained 1.3 ns in the kernel alone, but at most 0.4 in the extension, for twice the memory and
bootstrap. `ferret_b12` cost 2.6 to 4.5 ns more, where the prototype had 1.2: its table fills this L3 cache. Measure it on the
target machine before trading that for 2.7 MB.

## In the engine

`supply_benchmark` runs both servers' pad jobs over a 30 ms round trip and stores the pads in real drafts, for 97.6M OTs.
Both servers share the L3 cache here. The time per bundle includes allocating and wiping both drafts on one thread.

| Workers per server | Load average | Seconds per bundle | Busy ns per OT | Mean ms per task |
|---|---|---|---|---|
| 1 | 24 | 1.25 | 10.4 | 0.68 |
| 4 | 24 | 0.40 | 11.1 | 0.73 |
| 1 | 37 | 1.48 to 1.66 | 12.8 to 14.6 | 0.84 to 0.95 |
| 4, on cores that others used too | 37 | 1.03 to 1.13 | 22.9 to 26.4 | 1.50 to 1.73 |

The first two rows precede the interleaved check. An idle machine was not available.

## `ferret_b12` after all

The first [profile of a server](two-party-profile.md) gave the LPN code and its check 1.38 of about 2.4 core-s per scan:
11 ns per OT, against 4 in the benchmark above. Even the 8 MiB table does not stay in a shared L3 cache. So the cost is the
number of cache lines, and two instances use only half of each.

A loop of loads alone then showed that "huge pages gain nothing" holds only up to 8 MiB, which the TLB covers. At 32 MiB it
took 12.0 ns per OT with small pages and 7.9 with huge ones. Rows of 128 and 256 bytes (9.9 and 13.6), prefetching into L2
only (9.6) and non-temporal prefetching (7.7) did not beat whole lines with plain prefetches by more than the noise.

Trees, LPN code, check and hash together, on one core of the shared Zen 5. Medians of 21 alternating runs:

| Each row includes those above it | AVX-512 | AVX2 |
|---|---|---|
| `ferret_b11` x 2 | 9.1 | 13.5 |
| Huge pages | 9.0 | 13.6 |
| Four instances | 7.9 | 11.0 |
| `ferret_b12` | 8.9 | 11.5 |
| The pad hash between the rows, so that no COT is stored | 7.9 | 10.1 |
| **160 taps ahead, and a lag of 8 vectors between a row and its hash** | 6.9 | 9.9 |
| The last row with `ferret_b11` | 6.2 | 9.6 |
| The last row with small pages | 14.5 | 19.1 |

The last line explains the earlier failure of `ferret_b12`. In further runs:

- Units of 8 vectors instead of 4 gained 0.1 ns with AVX-512 and 0.7 to 1.0 with AVX2, since AES has a latency of 4 cycles
  and two pipes. Kept.
- 80, 240 and 320 taps ahead cost 1.7, 0.8 and 1.7 ns more than 160.
- Trees with 4 vectors per step, or reloading the parents to save registers, changed their 0.88 ns (1.86 with AVX2) by -0.07
  to +0.11. The sender now clears bit 0 in the last level instead of in a further pass; that was not timed alone.
- With a table that fits L1, the whole takes 3.5 ns (6.5 with AVX2). That is the floor of this arithmetic.
- A bundle's draft counted its OT blocks in an atomic variable. Each decrement waited for the block's stores, which miss the
  cache. Checking the blocks' flags once instead took those functions from 55 to 17 ms per scan.

Not built, by counting cache lines:

| Option | Why not |
|---|---|
| Sorting the taps of 8,192 rows, whose sums fit L2, and streaming the table | 82,000 taps in 524,288 lines share only 7% of them |
| One instance and 32,768 rows in the same way | An 8 MiB table, but 256 bytes and ten scattered updates per OT, and a sort |
| A code with local taps | No published parameters |

## Zen 3

The same kernels on a 32-core Zen 3 VM that ran nothing else. Four threads share a table, as a server's do. Ranges of
six runs' medians:

| Busy threads | 4 | 8 | 32 |
|---|---|---|---|
| Before: `ferret_b11` x 2, small pages | 16.5 to 17.0 | 16.6 to 23.7 | 39 to 43 |
| `ferret_b11` x 2, huge pages, new kernel | 13.1 to 14.4 | 14.3 to 20.8 | 38 to 45 |
| `ferret_b11` x 4, the same | 11.8 to 13.9 | 13.1 to 21.0 | 50 to 58 |
| `ferret_b12` x 4, the same | 16.5 to 19.2 | 21.2 to 28.1 | 73 to 80 |
| `ferret_b12` x 4, small pages | 21.5 to 23.9 | 23.0 to 31.5 | 73 to 83 |

We had expected fewer lines to win wherever the cache is short. Here the table's size decides instead. With 32 threads,
`ferret_b12` reads 66 GB/s, and the fused hash gains nothing: the memory is the limit. In that case, eight servers on one
VM, both present sets are slower than the former one.

For 119M OTs, `ferret_b12` saves 2.5 MB each way and costs 0.08 core-s more on Zen 5, and 0.5 to 1.1 on Zen 3. At $0.02 per GB
and $0.04 per core-hour, the bytes are worth $0.00005 and 1.1 core-s $0.000012. So the bill prefers it everywhere, but four cores of Zen 3
limit a pair long before its link. As a switch that was off by default, `small_lpn_table` left their OTs a third slower than
they need be. Now a server without AVX-512 asks for `ferret_b11` x 4 in the handshake, and a session takes it if either server
asks. The L3 size cannot decide, since both processors have 32 MiB, and a timing at the start would depend on that moment's
neighbours. Both sets have the same security level, so a partner gains nothing by the choice.

The price on every machine is a bootstrap of 38 MB instead of 10, and 154 MB per session instead of 20 plus 21 per order.
Both bases of a direction stay allocated, so that no bundle faults huge pages in.

## The second kernels

They check [syndromes](ot-syndrome-check.md), and serve [four parameter sets](lpn-set-choice.md). The first version of them,
on an idle Zen 3 (family 25), took `ferret_b12` on one thread from 18.0 ns (17.6 to 21.1) to **14.7** (14.6 to 14.8). Those are
three alternating runs. It has these changes, which were timed only together:

- The check takes 0.02 AES blocks per OT instead of 1, and no product per OT.
- A row's ten taps come from seven 32-bit words instead of ten, in a ring buffer that is no longer copied.
- The receiver adds its last correction in the LPN code, not in a further pass, and compares indices once per eight nodes.

Variants of it, in ns per OT and server, with `ferret_b11` and `ferret_b10`. Medians of three runs on that Zen 3:

| Variant | 4 threads | 6 servers of 4 |
|---|---|---|
| **Prefetching 16 rows ahead** | 12.7; 10.8 | 26.7; 17.2 |
| No prefetching | 18.6; 13.0 | 47.4; 27.4 |
| 8 rows ahead | 12.5; 10.5 | 28.6; 17.6 |
| 32 rows ahead | 12.8; 11.1 | 27.9; 17.5 |
| 32 rows ahead, into L2 only | 12.4; 10.7 | 28.6; 18.0 |
| Non-temporal prefetches | 12.4; 11.1 | 29.0; 16.3 |
| Units of 4 vectors at the receiver | 12.2; 11.3 | 28.7; 17.4 |
| Units of 8 vectors at the sender | 12.7; 10.8 | 29.1; 17.7 |

Runs of one variant differ by 2 to 5 ns, so only the prefetches themselves matter. We had expected the distance and the
interleaving with AES to be worth a nanosecond.

### What the compiler did

- With AVX2, GCC 12 compiled the `std::memcpy()` of each vector of taps into eight instructions that pass through the stack and
  the integer registers. A vector store replaces it. The sender now applies the orthomorphism once for both
  pads, and the hash's last XOR follows the packing.
- The first prefetch of the pads' destination did nothing: GCC deleted the calls of a lambda that only prefetches, and the
  function was one `ret`. We found it only by reading the object file.
- The tables asked for huge pages, but `malloc` did not align them. So up to 2 MiB of each were on small pages, which is half of
  the smallest one.

### What those fixes gained, and the roofline

Nothing that we could measure. A second Zen 3 VM, whose large tables were slower and noisier than the first one's, gave these
medians (and ranges) of three runs, in ns per OT and server:

| Kernels | 1 thread | 6 servers of 4 |
|---|---|---|
| The first kernels, `ferret_b12` | 24.2 (18.9 to 24.6) | |
| `ferret_b12` | 17.4 (17.2 to 32.2) | 64.8 (62.3 to 65.7) |
| `ferret_b11` | 15.3 (13.7 to 21.1) | 40.2 (39.0 to 40.3) |
| `ferret_b10` | 10.4 (10.0 to 24.0) | 18.7 (17.8 to 19.6) |
| `ferret_b9` | 9.7 (9.5 to 12.2) | 14.5 (13.4 to 14.7) |
| `ferret_b10` and `ferret_b9` without the alignment | 10.0 (9.9 to 10.6); 9.3 (9.1 to 9.4) | |
| `ferret_b10` with its taps confined to 256 KiB, which is insecure | 7.2 (7.0 to 7.3) | 10.3 (10.0 to 10.9) |
| The same with 16 KiB | 6.6 (6.5 to 7.4) | 9.6 (8.9 to 9.8) |

- Before the vector store and the shorter hash, `ferret_b9` took 9.8 and 14.6 on the first VM.
- Prefetching the pads' destination, and one checksum per cache line, left the pad jobs of `ferret_b10` at 13.7 (13.1 to 13.9)
  against 13.9 (12.3 to 14.5) on 4 workers, and at 18.8 (18.2 to 18.8) against 18.3 (17.4 to 19.5) on 14. We had expected 4%.
  Both, and the alignment, can be removed unless another processor shows a gain.
- An OT needs 2.94 AES blocks: 1 in the trees, 1.5 in the hash and 0.44 in the matrix. At two rounds of two blocks per cycle,
  that is 7.4 cycles. The AVX2 loops have 54 instructions per OT, or 13.5 cycles at four per cycle, and the AVX-512 loops 28.
  Assuming 3 GHz, the AES floor is 2.5 ns and the instructions' floor 4.5.
- So the smallest table is 3.9 times above the AES floor on one thread, and 1.5 times above this arithmetic with a table in L1.
  That remaining third is the wait for 2.5 lines per OT from L3, and it stays a third on 24 threads. With `ferret_b12` there, it is 85%.
- Not tried: expanding the next group's trees between the rows, which could hide up to the trees' 1.5 to 2 ns. The AVX-512 kernels
  and the kernels without VAES were not timed on an idle machine.

### Paired OTs

Not built. The design study counts a fifth fewer LPN rows for ResNet-18, and estimates 15% less OT time. They need a second
`delta` with its own bootstrap, trees and check, and gates on 1-of-4 OTs. A smaller table gains more, without a new construction.
