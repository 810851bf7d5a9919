# The pair's link on real packets

The shaper sits above TCP, so it hides losses and congestion windows. On 1,500-byte packets with 0.01% loss, a 2 ms queue and
CUBIC, a pair with dealers refused 60% of 3 scans/s. [The manual](../docs/internals/pipeline.md#the-link) describes the mechanisms that we kept.
The first design used BBR on four connections, and `e0e9441` has it. [The second](#the-second-design-many-reno-connections) replaced it.

## Options for the first design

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

## The second design: many Reno connections

The first design missed 3 s without dealers at 0.1% loss, and wherever BBR was refused. It also needed a kernel module, and a
restart of BBR each second.

| Option | Decision |
|---|---|
| Keep BBR in its startup phase by never leaving bytes unsent | Not built. As we understand BBR, a retransmission still gives a low sample, so the restart would stay |
| UDP with parity | Not built. It needs our own record protection and retransmission, new firewall rules and a second shaper |
| Resend a stalled frame on another connection | Not built. The sender learns of a loss after a round trip, when TCP resends it anyway |
| Duplicate each flight's tail | Not built. Most flights are shorter than a round trip, so the tail is the whole flight |
| Many connections, each given only its open window, with one pacer | Kept. A loss halves one window of 125, and any process may select Reno |
| Parity across those connections, only on a lossy path | Kept. At 0.01% it could save only about 0.1 s, for 12% more online bytes |

### Each mechanism's own gain

Each row switches one mechanism off in a temporary build. Cells are p50 / slowest in seconds, from one run each, on 8 Zen 5 cores of
a busy host, with a prototype's packet emulator. "Single" is 10 scans without dealers, 3.3 s apart. Every result was exact.

| Mechanism | Load and loss | Without | With |
|---|---|---|---|
| The whole design, against BBR | 0.8 scans/s without dealers, 0.01% | 2.09 / 2.99 | 1.89 / 2.66 |
| The same | 12 and 7 single scans, 0.1% | 2.91 / 3.39 | 1.96 / 2.09 |
| The same | 3 scans/s with dealers, 0.01% | 1.83 / 2.20 | 1.74 / 2.26 |
| Parity | Single, 0.1% | 2.34 / 2.56 | 1.84 / 2.17 |
| Loss probes | Single, 0.01% | 1.67 / 2.00 | 1.68 / 1.82 |
| Loss probes | Single, 0.1%, no parity | 2.99 / 3.81 | 2.34 / 2.56 |
| Keep-alives on recently used connections | Single, 0.01% | 1.80 / 1.97 | 1.68 / 1.82 |
| The same, on an idle machine | 3 scans/s with dealers, 0.01% | 1.77 / 2.39 | 1.78 / 2.40 |
| Lowering the rate after losses | 0.5 scans/s with dealers, 300 Mbit/s configured as 1,000 | 9.24 / 11.0; BBR 5.71 / 6.69 | 2.02 / 2.71 |

Parity added 48 MB to ten scans, or 10% of their traffic with generation. Groups of 8 frames of 32 KiB cost nearly twice as much as
12 of 16 KiB, and were no faster (1.87 s against 1.77 s).

A second trigger lowered the rate when delivery fell behind without losses. Behind a 200 ms queue at 300 Mbit/s its p50s were 1.79,
2.41 and 5.59 s under three loads, against 1.78, 2.42 and 5.24 s without it. It was removed; `7e5141d` has it.

### Wrong guesses

- **Idle windows need no keep-alive**, since 125 initial windows carry half of the link. They do, but Linux sizes an offloaded packet
  by the connection's window. A capture showed 82% of the data packets with two segments, and up to 78,000 packets a second, which
  overloaded the emulator. With keep-alives it was 35%.
- **A mean loss rate can start parity.** One overflow of 300 packets started it, which added packets and overflows: p99 3.95 s at 3
  scans/s. Now each block of 2,000 segments counts once.
- **One burst of losses shows a slow path.** It halved the rate up to five times in a run. A reduction now needs four lossy samples, and
  goes to the highest delivery rate of the last 2 s of traffic.
- **The emulator causes every overflow.** On overloaded cores it was punctual, and still dropped 1,835 and 1,111 packets. A preempted
  writer's frames reached the socket together with the next ones. Pacing from the time of the write gave 0 and 0
  (`CountsTheMessagesOfALateWriterFromTheTimeOfTheWrite`), and p50s of 8.8 and 5.2 s against 6.7 and 4.9 s on those cores.
- **The simulator's load tests failed for a 2% lower rate.** The pacer took a message in transmission for an unsent one, and used 78%
  of the simulated link.

### Final figures

The same 8 cores and emulator, with a 2 ms queue and CUBIC as the default. Up to three light runs shared the cores. Runs lasted
25 to 60 s, so a p99 is about the slowest scan. Cells list seeds 1, 2 and 3. Every result was exact.

| Loss | Dealers | Scans/s | p99, s |
|---|---|---|---|
| 0.01% | Yes | 3 | 2.09, 2.02, 2.53 |
| 0.01% | No | 0.5 | 2.35, 2.07, 1.96 |
| 0.1% | No | 0.31 | 2.16, 2.19, 2.53 |

At 0.1% with dealers, the only run was on overloaded cores, and gave 2.67 s. The run without dealers beside it gave 8.68 s.

| One scan, median of five | 0.01% loss, s | After a minute of idleness, s | Shaper, s |
|---|---|---|---|
| With dealers | 1.58, 1.49, 1.47 | 1.46, 1.52, 1.42 | 1.47, 1.41, 1.43 |
| Without (seeds 1 and 3) | **1.94**, 1.70 | 1.72, 1.71 | 1.57 (one run) |

| Shaper, with dealers, one run | Release 0.1.0: p50 / p99, s | Now | Core-seconds per server and scan |
|---|---|---|---|
| 1 Gbit/s, 5 scans/s for 25 s | 1.70 / 2.72 | 1.56 / 2.07 | 0.12, now 0.15 |
| 10 Gbit/s, 12 scans/s for 10 s | 1.45 / 1.62 | 1.49 / 1.92 | 0.11, now 0.12 |

Two runs of 30 minutes at 0.01% shared the 8 cores, before the late writer's fix. **Both missed 3 s, and were slower at the end.**
The host's other cores were overloaded, and the queue overflowed 15 and 8 times as often as it lost a packet at random. The p50 was
flat for 20 minutes. We did not separate the host from the link.

| p50 / p99, s | All | First 5 minutes | Last 5 minutes | Late or unsuccessful |
|---|---|---|---|---|
| Dealers, 3 scans/s | 2.12 / 5.61 | 2.02 / 5.21 | 2.33 / 4.67 | 913 of 5,369, 9 of them unsuccessful |
| No dealers, 0.5 scans/s | 2.05 / 3.02 | 1.97 / 2.87 | 2.21 / 3.85 | 9 of 895 |

We repeated both with that fix (84c3366) and 7 cores each. Builds and tests still loaded the other cores, and for about six early minutes
these too. Both held 3 s, every result was exact, and neither slowed down. The queue still overflowed five times as often as it lost a packet.

| p50 / p99, s | All | First 5 minutes | Last 5 minutes | Late |
|---|---|---|---|---|
| Dealers, 3 scans/s | 1.58 / 2.82 | 1.61 / 3.44 | 1.55 / 2.51 | 34 of 5,369 |
| No dealers, 0.5 scans/s | 1.77 / 2.41 | 1.80 / 2.86 | 1.75 / 2.56 | 0 of 895 |

That build with dealers at 0.1% loss and 0.31 scans/s had a p99 of 1.75, 1.84 and 1.79 s, in 90 s with seeds 1, 2 and 3.

### Capacity through the shaper

The higher CPU time per scan suggested that a pair with dealers had lost more than the allowed 5% of its capacity. At 1 Gbit/s it
gained 1 to 5%. **At 10 Gbit/s we have only a lower bound**, because both builds answered all of the intended overload of 27 scans/s.

A 32-core Zen 3 machine without AVX-512 ran release 0.1.0 (`422826b`) and `82d1350` alternately, with a round trip of 30 ms. Each build
compiled its own ResNet-18. At 10 Gbit/s, each server had 8 cores and there were four dealers; at 1 Gbit/s, 4 cores and two dealers.
Each dealer had 2 cores, and the two loads at 1 Gbit/s ran side by side on disjoint cores.

`twinfer load --verify` kept its deadline of 10 s, and every result was exact. Results/s counts the completions in `--history` from the
tenth second to the end of the arrivals. Cells list seeds 1, 2 and 3.

| Link and load | Figure | Release 0.1.0 | `82d1350` |
|---|---|---|---|
| 1 Gbit/s, 7.5 scans/s for 45 s | Results/s | 6.49, 6.54, 6.54 | 6.80, 6.63, (4.20) |
| 1 Gbit/s, 4.3 scans/s for 45 s | p50, s | 1.71, 1.65, 1.72 | 1.57, 1.57, (3.41) |
| | p99, s | 2.44, 2.24, 2.89 | 2.02, 2.25, (13% refused) |
| 1 Gbit/s, one scan on an idle pair | Latency, s | 1.42, 1.45, 1.41 | 1.42, 1.40, (1.43) |
| 10 Gbit/s, 27 scans/s for 30 s | Results/s | 26.1, 27.9, 26.4 | 26.3, 27.9, (11.4) |
| | p50, s | 1.52, 1.55, 1.53 | 1.55, 1.52, (8.51) |
| | p99, s | 2.72, 2.19, 4.04 | 1.81, 1.72, (47% refused) |
| 10 Gbit/s, 16 scans/s for 20 s | p50, s | 1.49, 1.49, 1.48 | 1.52, 1.52, (1.55) |
| | p99, s | 1.66, 1.60, 1.56 | 1.70, 1.61, (2.15) |

The figures in parentheses come from one run, whose vCPUs waited 716 s for the host. We attribute its misses to that wait, but did not
repeat it. The wait was 1.2 and 0.5 s in that build's other runs, and 0.7, 7.7 and 9.7 s in the release's.

### Costs and open questions

- On real packets a server took 0.60 cores at 3 scans/s with dealers, against 0.44 with BBR (one sample each, the first during a capture).
- The shaper polled every connection at each wake-up, and now keeps the idle ones in an epoll set. It still takes half a core at 75 MB/s.
- With a weight mask per scan, a pair sent 89 MB/s through the shaper, two thirds of it masks. Without dealers, our 8 cores for a whole
  cluster were 89% busy at 1.45 scans/s, so we did not see generation fill the link. Sending 3 to 4 ms ahead gave 1.56, in one run.
- A burst of losses, a path that reorders packets and real packets at 10 Gbit/s were not measured.

## Details as of 0.4.0

`transport/striped_sender.h` counters that without any kernel setting, and the
[journal](real-network.md) has each mechanism's gain.

| Mechanism | Reason |
|---|---|
| Many Reno connections, each given only what its window sends at once | A loss shrinks one window of many, and no frame waits in the kernel |
| One pacer, with frames of 0.5 ms, which slows down after repeated losses of 3% or behind a long queue, and recovers within 20 s | A burst would overflow a short queue, and an urgent message can overtake a large one |
| An empty message after each burst, and keep-alives for 3 s | TCP is slow to notice a lost last packet, and Linux shrinks an idle window |
| From about 0.05% loss, a parity frame per 12 frames and per flight | The receiver restores a lost frame without a round trip |
