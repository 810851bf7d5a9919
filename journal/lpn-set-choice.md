# Choosing the LPN parameter set

## Problem

An OT reads 160 bytes from random rows of the LPN table. The default table had 32 MiB, as large as the L3 cache of the machines
that we measure on, and a session has two. So an OT got slower as cores were added, and a server chose the only other set by
whether it had AVX-512.

## The published sets

CPU time per OT and server in ns, from `ot_benchmark` on an otherwise idle 32-core Zen 3 VM (family 25). Medians of three runs,
with syndromes and before the kernels' last changes. A server's threads share its tables.

| Set | Table | Bits per OT | 1 thread | 1 server of 4 | 6 servers of 4 | 2 servers of 14 |
|---|---|---|---|---|---|---|
| `ferret_b12` | 32 MiB | 0.39 | 14.7 | 16.4 | 52.8 | 30.8 |
| `ferret_b11` | 16 MiB | 0.72 | 11.8 | 14.9 | 30.5 | 20.3 |
| `ferret_b10` | 8 MiB | 1.32 | 10.2 | 11.0 | 17.0 | 17.0 |
| `ferret_b9` | 4 MiB | 2.42 | 9.8 | 10.6 | 14.6 | 15.4 |

We ran emp-ot's `tools/lpn_security.py` at 4bef52e with each set's `N`, `k` and `t`. It reproduces that project's table. In bits,
over GF(2):

| Set | XFL | WXL | Sparse WXL | Restricted ISD |
|---|---|---|---|---|
| `ferret_b12` | 170.5 | 170.1 | **142.7** | 147.9 |
| `ferret_b11` | 166.6 | 166.6 | **142.7** | 147.0 |
| `ferret_b10` | 177.9 | 164.8 | **141.3** | 149.8 |
| `ferret_b9` | 175.1 | 164.7 | **144.0** | 150.7 |

We later ran the generic estimator, `Code_estimators` at 969ef60 with the overflow fix that emp-ot documents, for the two smallest
sets. Each figure equals emp-ot's. AGB 2.0 did not finish in 35 minutes, so the two further variants of regular ISD did not start:

| Set | Gauss | Statistical decoding | SD-ISD | BJMM | Hybrid | Regular ISD: permutations |
|---|---|---|---|---|---|---|
| `ferret_b10` | 232.7 | 386.8 | 222.0 | 217.9 | 189.8 | 249.1 |
| `ferret_b9` | 227.8 | 381.3 | 215.8 | 211.8 | 186.3 | 243.2 |

## A fixed rule replaced the timing

The timing of the next section was not repeatable. Twelve equal servers with 4 cores, started six at a time on an idle Zen 3 VM, measured
7 to 42 ns with the 4 MiB table. Ten asked for 4 MiB, one for 8 and one for 16. So we measured what a table really costs: `capacity.py
--saturated-s 20 --server-set lpn_table_mib=N` with ResNet-18 at `8d5ae15f`, one run per cell. Scans/s, and core-s per server and scan:

| Pairs | 4 MiB | 8 MiB | 16 MiB | 32 MiB |
|---|---|---|---|---|
| Idle Zen 3 VM (family 25): one of 14 cores and 5 Gbit/s | **7.86**; 1.69 | 7.29; 1.83 | 5.21; 2.54 | 3.64; 3.70 |
| The same VM: three of 4 cores and 1 Gbit/s | **5.71**; 1.80 | 4.89; 2.41 | 3.41; 3.50 | 2.26; 5.20 |
| Zen 5 (family 26) with 22 other cores busy: one of 4 cores and 1 Gbit/s | 2.14; 1.17 | 2.34; 1.21 | **2.40**; 1.31 | 2.21; 1.60 |
| MB per scan on 1 Gbit/s, counted | 51.6 | 46.4 | 43.6 | 42.0 |

On Zen 3 the smallest table wins clearly at both sizes. On Zen 5 the curve is flat, and the link decides.

| Option | Outcome |
|---|---|
| A longer timing, or the minimum of several | Not built. It would still time an idle host, or one on which all servers start at once. A server beside a threshold would still alternate, and the planner could not know the result |
| One rule for all processors | The least regret is 4 MiB at both sizes. That caps a small Zen 5 pair at 2.4 scans/s |
| **Typical times per instruction set, in the same formula** | Chosen. It is repeatable, `twinfer plan` calls the same function, and a server starts without the timing |
| Switching tables between bundles, by which of the cores and the link is idle | Not built. It is right on every machine, but changes the protocol and the bases' sizes. Against the best fixed table it gains at most the step between two tables, 6 to 11% |

The times for AVX2 are the Zen 3 rows' means. Those for AVX-512 are the Zen 5 row, raised for the larger tables, since six servers' tables
share a cache that two had in that row. That margin was a guess, and gives the small Zen 5 pair 8 MiB instead of 16. Once the
[link stayed busy](link-idle-time.md), three alternations on the same busy machine agreed: 2.73, 2.63 and 2.63 scans/s with 8 MiB, and 2.57, 2.42 and 2.51
with 16 MiB, where the cores were 96 to 97% busy. Intel processors and Zen 4 count as Zen 5, and were not measured. `lpn_table_mib` overrides the rule.

## How a session chose until then

| Option | Outcome |
|---|---|
| By instruction set, as before | It gave family 25 with AVX-512 the largest table, and ignored the link |
| By the L3 size | Zen 3 and Zen 5 both report 32 MiB, and a VM cannot see who shares it |
| Timing one table on an idle server | It understates the large tables: the first column above is within 1.5 times, and the third within 3.6. Not built |
| **Timing four tables in turn, on all workers** | Chosen. Four tables stand for the other direction, the bundles and other tenants, and take less memory than the largest bases |
| Switching between bundles, by the measured time of real tasks | It would follow the neighbours. A larger table needs a conversion iteration, each order would name its set, and memory would be reserved for the largest. Not built |

A server predicts each set's time per OT at the busier of its cores and its link, and takes the largest table within 5% of the least.
Beside an OT, a scan sends 3.8 bits each way and computes 0.9 times as long as an OT with the smallest table. Those are ResNet-18's
bytes with [85M OTs](carry-networks.md), and the shares of a saturated leader's profile. The session takes the smaller of both servers'
tables, since the slower server limits the pair. The measurement is in the command and not in `Server`, so the simulator stays
deterministic. It reads the threads' CPU clocks, so that other processes on the same cores change only the cache's state.

On a second Zen 3 VM, that measurement gave 29, 24, 16 and 12 ns for the four sets on 4 workers, and 41, 32, 20 and 13 on 14
(medians of three). Real pad jobs on 14 workers took 49, 25, 19 and 17 ns there. So both a 4-core pair on 1 Gbit/s and a 14-core pair
on 5 Gbit/s take `ferret_b9` on that machine.

The choice maximises scans per second, and not the bill: 13 MB more each way cost more than the saved CPU time at usual prices.
`lpn_table_mib` overrides it.

### Four tables overstate `ferret_b10`

With [the later kernels](ot-roofline.md) on an idle Zen 3 VM, in ns per OT. Medians of three runs:

| | `ferret_b12` | `ferret_b11` | `ferret_b10` | `ferret_b9` |
|---|---|---|---|---|
| Whole extensions, 2 servers of 14 threads | 36 | 18.8 | 13.4 | 12.0 |
| The measurement at the start, 14 threads: **4 tables** | 35 | 30 | 18.2 | 11.0 |
| 2 tables | 28 | 17.2 | 9.7 | 9.2 |
| 1 table | 22 | 13.3 | 9.8 | 8.7 |
| Whole extensions, 6 servers of 4 threads | | 34 | 17.6 | 11.2 |
| The measurement at the start, 4 threads: **4 tables** | 28 | 26 | 18.4 | 8.8 |
| 2 tables | 23 | 16.7 | 8.3 | 6.5 |
| 1 table | 17 | 10.0 | 6.8 | 6.2 |

Both sizes of pair take `ferret_b9` there. For three small pairs on one host, four tables predict the extensions well, and that choice is the
fastest. For the large pair they overstate `ferret_b10`, which by the extensions' times would cost 2 to 6% of the rate and save a tenth
of the bytes (formula). Two tables would find that, but would also give it to the small pairs, where it costs about a fifth (formula). So four stay. No
saturated pair was run with each set. A server cannot see its future neighbours at its start; only switching between bundles would solve that.

## Codes that lost

The design study measured these in its prototype, on a loaded Zen 5, in ns per OT and server.

| Code, with syndromes | Table | Bits per OT | 1 thread | 32 threads | 1 thread, AVX2 | Basis |
|---|---|---|---|---|---|---|
| `ferret_b12` | 32 MiB | 0.39 | 5.7 | 21 | 7.7 | Published |
| `ferret_b11` | 16 MiB | 0.72 | 5.1 | 8.8 | 7.6 | Published |
| `ferret_b9` | 4 MiB | 2.43 | 4.8 | 6.3 to 8.2 | 8.6 | Published |
| Window code | 8 MiB | 0.39 | 3.8 | 4.5 to 5.5 | 6.5 | New, 138 bits by our estimate |
| Window code with the sizes of `ferret_b11` | 4 MiB | 0.72 | 3.4 | 3.8 to 5.1 | 6.1 | New |
| Window code with one instance per lane | 32 MiB | 0.39 | 3.5 | 4.2 to 6.2 | 5.9 | New |
| Its arithmetic alone, with a table in L1 | 4 KiB | | 2.8 | 3.6 to 4.1 | 5.6 | None |

The *window code* reads two new runs of 128 bytes per 8 OTs, and takes twelve further taps from the runs of the last 56 rows, in
a ring buffer. That is 44 bytes per OT instead of 160. No attack that the study tried was much cheaper than on the uniform code.
But it has no reduction to it, and a second search already found a smaller variable set than the first (0.65 `k` against
0.67 `k`). A break would be silent and would expose past scans, for under a fifth of the bill. It stays out of the product.

| Other option of the study | Why it lost |
|---|---|
| Quasi-cyclic lifts | Folding by 8 leaves 116 bits, and by 512 leaves 63 |
| The uniform matrix, sliced, tiled or sorted | Slices that fit L2 need 80 loads per OT, and a 512 KiB tile still reads 91 bytes (formula) |
| Sparse LPN over GF(16) | 4 MiB and 0.86 bits, but the loads of `ferret_b9` and 10 products per row. Not built |
| libOTe's Turbo SPIN | 6.3 ns for the sender without a check, and 32 MiB per thread. Its noise assumes a distance of 0.25, and 0.10 is proved |
| The same with stationary noise | 4.5 ns, on codes that its authors call heuristic |
| Block-accumulate and expand-accumulate codes | 5.8 times slower than SPIN, and libOTe withdrew one such set |
| SoftSpokenOT | 31 bits per OT: 149 MB each way for 77M OTs |
