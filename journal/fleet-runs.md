# Running on separate machines

The figures are in [the manual](../docs/fleet.md). This entry has what we tried on the way, and what went wrong. The
steady run used commit `c1ef346`, the other 64-pair runs `93c44b0`, and the random faults `b615d55`.

## One pair first

An idle scan took 1.87 to 1.93 s between two sites, against 1.5 s through the shaper. We suspected TCP: slow start after
idle, or BBR's pacing of a bursty flow. Four scans each, 0.9 s apart:

| Congestion control | Slow start after idle | Connections | Dealers | Latency, s |
|---|---|---|---|---|
| BBR | on | 4 | stopped | 1.65 to 1.75 |
| BBR | on | 16 | running | 1.80 to 1.91 |
| CUBIC | on | 4 | running | 1.69 to 1.81 |
| CUBIC | off | 4 | running | 1.69 to 1.76 |
| CUBIC | off | 4 | stopped | 1.71 to 1.80 |

The guess was mostly wrong. Slow start changed nothing, probably because ten 60,000-byte segments already hold a tile;
with an MTU of 1,500 it may still matter, and we did not measure that. More connections did not help. CUBIC looked 0.1 s
better when idle, but at 2 scans/s the two were alike (p99 3.69 and 3.86 s, both just after a restart; BBR had given
2.78 s earlier). We left the congestion control to the operating system. Under BBR, stopping the dealers gained 0.15 s:
a scan's admission orders a replacement bundle, whose 74 MB arrive during that scan's largest layers. Pacing the refill
is the next thing to try.

## What did not go as planned

- **The fault run hit no running scan.** At 0.3 scans/s a pair is idle most of the time, and four faults all missed.
  We added a run with more power losses, which hit one, and the random-fault runs, which hit many.
- **One mask per scan missed 3 s** (p99 3.40 s), although each pair ran at a sixth of its computed bound. Late scans were
  spread over 32 of 64 pairs, so it is not routing, and 25 of the 115 had been retried. Each admission also starts 39 MB
  of masked weights each way for a later scan. The engine ranks them below the running scan, but we believe that they
  queue in front of it in the kernel and the tunnel, where it has no say. We did not confirm this.
- **A cut between the sites fails running scans**, instead of delaying them. The session ends after 5 s of silence and no
  other pair is reachable before the 10 s deadline.
- **The silence before the idle scans was not timed**: at least 42 s, where we meant a minute.
- **Two machines disappeared** during the capacity runs. No request failed, and their logs went with them, so we cannot
  exclude that they ran out of memory. Earlier, no server had used more than a tenth of its machine's.
- **Capacity does not grow evenly.** The 4 pairs carried less per pair than the 16, and 64 no more than 4. Choosing among
  more pairs smooths the bursts; at 64, the dealers' networks were near their limit (2 bundles/s are 1.2 Gbit/s).
