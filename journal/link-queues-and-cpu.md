# Link queues, CPU time and admission

## Problem

The baseline carried 5.6 scans/s saturated, but p99 was 3.1 s at 4 scans/s. An M/D/1 queue on the same link gives about
2.5 s there. A server used 0.29 core-seconds per scan and a dealer 0.16, twice the computed bounds.

Latencies from the development machine were useless: with a load average of 60 to 140, one configuration gave a p50 of
2.4 s and then of 4.8 s, also at real-time priority. The latencies below come from an idle 32-core Zen 5 VM, one run
each, with 3 cores per server, three clusters side by side, and 19.9 MB per scan. The wrong guess was that the CPU
figures were noise too. They were the same on the idle machine.

## Queues below the engine

The engine sends the oldest scan's frame first, but only among the frames that it still holds. Each of four connections
held a 230 KB frame, a 128 KiB TLS buffer, 128 KiB of unsent bytes and the shaper's receive buffer: about 20 ms of the
link, added to each of 81 flights while any scan had a backlog. The same arrivals (4.7 scans/s for 40 s):

| Connections | Tile | Unsent limit; shaper's buffer | p50, s | p99, s | Saturated, scans/s | Server CPU, s |
|---|---|---|---|---|---|---|
| 4 | 65536 | 128 KiB; 128 KiB | 1.96 | 3.10 | 6.25 | 0.294 |
| 1 | 65536 | 128 KiB; 128 KiB | 1.79 | 2.79 | | 0.282 |
| **4** | **32768** | **16 KiB; 64 KiB** | 1.83 | 2.86 | | 0.314 |
| 4 | 32768 | 16 KiB; 32 KiB, 9 KB packets | 1.93 | 3.35 | 5.80 | 0.331 |
| 2 | 32768 | 16 KiB; 32 KiB, 9 KB packets | 1.81 | 3.18 | | 0.326 |
| 4 | 16384 | 16 KiB; 32 KiB, 9 KB packets | 2.22 | 5.17 | 5.45 | 0.365 |

The smallest queues lose: the link idles between wake-ups (7% and 15% at saturation), and every frame costs CPU time.
One connection wins through the shaper, which hides TCP's window, but carries only 0.3 to 0.5 Gbit/s over a real 30 ms
link. The bold row keeps four connections and most of the gain, for 7% more CPU time. It changes three things at once,
and they were not separated. Pacing at an estimated rate would empty the queues, but an estimate from delays also reacts
to a busy CPU; it was not built.

## CPU time

A profile of the baseline's server: 41% arithmetic, 32% kernel (half of it wake-ups), 13% OpenSSL, 13% copies, wiping
and allocation. The dealer: 36% arithmetic, 33% kernel, 20% OpenSSL, 10% copies.

| Change | Server, s per scan | Dealer, s per scan | Kept |
|---|---|---|---|
| VAES, 1 MiB of unsent bytes on bulk links, and the smaller tile | 0.248 to 0.235 | 0.146 to 0.108 | Yes |
| Waking a reader only for most of a large message (10 Gbit/s) | 0.304 to 0.303 | 0.223 to 0.218 | Yes; within the noise |
| jemalloc with huge pages (10 Gbit/s) | 0.319 to 0.303 | 0.219 to 0.218 | No |
| jemalloc alone | 0.235 to 0.242 | 0.108 to 0.112 | No |
| CUBIC instead of the machine's BBR, on every socket | 0.235 to 0.223 | 0.108 to 0.101 | Only the shaper stops pacing |

Rows without a link rate ran side by side on the development machine, once each. The allocator was the first suspect and
was wrong: page faults were under 4% of a profile. With huge pages, first touches stalled an I/O thread for seconds on
one VM (80% of a profile in the kernel's page initialisation), and a stalled I/O thread looks like a silent partner.

OpenSSL 3.0 encrypts at 2.8 GB/s here because it has no VAES code. A record layer of our own would also save three
copies, but it would be a second TLS implementation. A provider replaces only the cipher, and its test compares it with
OpenSSL's own. It can go once the distribution's OpenSSL uses VAES.

## Memory per running scan

A scan reserved all its buffers (57 MiB), two credit windows and its bundle (70 MiB on one of the servers) until its
end. 3 GiB then held about 20 scans beside the pool, with 1.3 GiB resident, and 20 scans/s need 30. Buffers are allocated
late and freed early, but nothing bounded how far one tile could run ahead of another. With a limit of 6 flights the
bound is provable, and it falls as the scan advances:

| Flight | 0 | 16 | 26 | 44 | 61 | 77 |
|---|---|---|---|---|---|---|
| Working memory, MiB | 33 | 30 | 28 | 12 | 5 | 0 |
| Corrections, MiB | 70 | 55 | 33 | 15 | 4 | 0 |

`memory_bound_test` compares the bound with the allocations of both parties, also with a slow follower.

## Admission

The limit on running scans learned only from finished scans, so from 12 it needed several latencies to reach the 30 of a
fast link, and under overload it once left the link idle for 27% of the time. It now also grows while the engine is not
congested. The first version grew while the mean latency was below 80% of the target, and
`OverloadKeepsResultsWithinTheDeadline` failed with 33 late results of 260. With the limiter's own target, which
subtracts the margin, it gives 16 of 255.

Under overload a hospital's newest attempt overtakes its overdue ones. Serving all timely attempts first, across
hospitals, would give more results within 3 s, but a busy hospital could then starve a quiet one's overdue attempt. It
was not built.

Without interleaving, one scan left and one was admitted, so batches never grew beyond one scan. Such a pair now admits
a batch only when fewer than two are running, which gives the sequential comparison its best batch size.

## Dealers on a fast link

Two dealers with 4 cores each supplied only 17.9 scans/s over shaped 10 Gbit/s links, and used half of their cores. Each
had one connection to its server, and so one thread for 670 MB/s of TLS. The benchmark therefore uses four dealers with
2 cores each.

## What the final runs showed

See [Performance](../docs/performance.md). The changes lowered p50 by 0.2 to 0.5 s and CPU time by 8 to 17% (seeds 2
and 3), part of it from Winograd convolution and the smaller gates. Four dealers raised the fast link's limit only to 20
scans/s, where the servers' CPU binds. The smaller tile works against that row: 65536 elements used 10% less CPU time
there. Still open:

- With one mask per scan, p50 was 3.8 s at 70% of the link's capacity. One suspect is the limit on running scans, which
  falls when scans wait for F, although fewer scans do not help then. No trace was taken.
- The newest-first rule did not make overload timely: 1.5 of 6.2 results per second were within 3 s.
- The rows `batch/*` and `connections/8` exist and were not run.

## The two rows at 20 scans/s, each alone on the machine

We suspected that other load had caused these misses, and repeated both rows (commit 752157c, `--seed 1`, 180 s). Neither
improved. These runs precede the shaper's recovery of lost link time ([Link shaper](bugs/shaper-loses-link-time.md)).

| | Served; within 3 s, scans/s | Misses | Server; dealer CPU per scan, s | Server cores idle | Pool, early; late | vCPU delay, s |
|---|---|---|---|---|---|---|
| Four pairs, earlier | 15.5 | | | | 3 | |
| Four pairs | 15.7; 2.7 | 760 | 0.35; 0.20 | 33% | 6.3; 2.6 | 250 |
| 10 Gbit/s, earlier | 19.8; 18.6 | 12 | | | | |
| 10 Gbit/s | 18.8; 15.6 | 189 | 0.32; 0.22 | 24% | 16.8; 17.8 | 42 |

With four pairs, the load average reached 49 while the servers' cores were a third idle and the pools drained. That points
to the 5 cores that dealers, shapers and the load generator share. The row uses 21 of 32 cores; giving the dealers cores
of their own is the next experiment. The host had other tenants, so the vCPU delay is a second possible cause. At
10 Gbit/s the pool stayed level, and the offered rate is the pair's saturation rate, so no p99 of 3 s can be expected.
