# The pair's link on real packets

The shaper sits above TCP, so it hides losses and congestion windows. On 1,500-byte packets with 0.01% loss, a 2 ms queue and
CUBIC, a pair with dealers refused 60% of 3 scans/s. [Network](../docs/network.md) describes the mechanisms that we kept.

## Options

These are a prototype's figures on release 0.1.0: p50 / p99 in seconds at 2 scans/s with dealers, one run per cell.

| 0.01% loss | 30 ms queue | 2 ms queue | Decision |
|---|---|---|---|
| Kernel defaults | 32% refused | | |
| No slow start after idle, 32 MiB buffers | 28% refused | | Rejected: the loss limits the window |
| 16 connections | 1.94 / 2.21 | 7% refused | Only where BBR is refused |
| 64 connections | 1.96 / 3.20 | 30% refused | Rejected |
| BBR | 1.78 / 2.14 | 3.96 / 7.33 | Kept, but its bursts overflow a short queue |
| BBR, with the kernel's pacing | | 1.96 / 2.65 | Kept |
| BBR, with one pacer in the server | 1.81 / 2.29 | 2.00 / 2.57 | Rejected: more code for the same result |

| 0.1% loss | One scan, p50 | 2 scans/s | Decision |
|---|---|---|---|
| BBR and pacing | 3.30 | | |
| With restarts of BBR | 1.93 | 2.39 / 2.65 | Kept |
| With restarts, and small frames sent twice | 1.81 | | Rejected: 13% more bytes |
| UDP at a fixed rate, unencrypted | 1.75 | 1.80 / 2.16 | Rejected: a transport of our own |
| The same, with one parity packet per 32 | 1.42 | 1.53 / 1.94 | The remedy if a real path loses 0.1% |

QUIC took the prototype 8 core-seconds per GB, where TLS takes about 2, and it also waits a round trip for a lost packet.
A fifth connection for background traffic gave 3.39 / 4.52 against 2.24 / 2.75, because the pacing rates then exceed the link's.

## Measured

An idle 32-core AMD EPYC ran `1730fa7` and the same commit with the link's changes alternately, with seeds 1, 2 and 3. The
changes are those of `d2d11dd`, less the overdue weight mask's share of a busy link. The path is a packet-level emulator at
30 ms and 1 Gbit/s with a 2 ms queue, or the shaper. Each run lasted 55 to 65 s, so a p99 is about the slowest scan. No
result differed from the reference.

| Path | Dealers | Scans/s | Before: p99, s | After: p99, s |
|---|---|---|---|---|
| 0.01% loss | Yes | 3 | 60% refused in each run | 2.40, 2.39, 2.74 |
| 0.01% loss | No | 0.5 | | 2.65, 2.60, 2.70 |
| 0.1% loss | No | 0.31 | | **4.16, 3.80, 3.62** |
| 0.01% loss, without BBR | No | 0.31 | | **6.58, 3.95, 6.37** |
| Shaper | Yes | 4.3 | 2.25, 2.16, 2.65 | 2.34, 2.37, 2.75 |
| Shaper | No | 0.8 | | 2.92, 2.06, 1.95 |

Pacing costs an idle scan with dealers about 0.02 s through the shaper, and the p99 at 4.3 scans/s 0.1 to 0.2 s.

### A regression that was the host

After the gates changed, `3faac5a` had p99s of 5.97 and 3.23 s with dealers, and 3.44 and 2.30 s without (seeds 1 and 2). Its
vCPUs had waited 83 and 13 s for the host in those runs, and there was no control. So the build above and `509962e`, which has
the code of `3faac5a`, ran alternately at 0.01% loss, with waits below 0.4 s. They do not differ beyond the seeds' spread.

| | The build above: p99, s | `509962e`: p99, s |
|---|---|---|
| Dealers, 3 scans/s | 2.36, 2.42, 2.82 | 2.44, 2.38, 2.70 |
| No dealers, 0.5 scans/s | 2.74, 2.72, 2.44 | 2.58, 2.30, 2.49 |

## Misses and open questions

- **0.1% loss without dealers** misses 3 s, with a p50 of 3.1 to 3.2 s. A scan's 38 MB are about 26,000 packets each way, so about
  50 are lost, and each can stall a flight for a round trip. That estimate fits the 1.3 s over the shaper; we have no profile.
- **Without BBR** the design load misses 3 s. The emulator delivered 6 to 14% of the packets late in those three runs and
  in no other, so the figures are in doubt.
- At 0.01% loss the p50 without dealers is 0.3 s above the shaper's. The target for one scan is 0.2 s.
- We did not measure each mechanism's own gain in the product, a run of 30 minutes, 10 Gbit/s, or Debian 12's own kernel.
