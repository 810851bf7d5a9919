# A packet-level link for the benchmarks

**Problem.** The shaper is a TCP proxy, so it hides loss, short queues and congestion control. The figures on
[real packets](real-network.md) came from a prototype emulator outside the repository, which ran one pair, and no command here
repeated them.

| Option | Outcome |
|---|---|
| The kernel's netem | The development machine's kernel lacks it (`CONFIG_NET_SCH_NETEM` is not set) |
| A namespace per region, joined by TUN devices, as in the prototype | Not built. `cluster up` has only loopback addresses, so this needs a second way to lay out a cluster, and a router for clients and metrics |
| **One namespace per cluster, and a link that leaves it and returns** | Chosen. The leader's address override points at the link, and `cluster up`, metrics and any number of pairs work unchanged. The namespace has no name, so it ends with its last process |

`tests/packet_link` reads two veth pairs with packet sockets. An offloaded frame of up to 64 KiB is accounted as its 1,500-byte
packets, each with its own queue check and loss. Survivors within 0.1 ms are delivered as one frame. The queue model takes the
kernel's timestamp of each frame, so a forwarder that wakes late does not turn its own backlog into a burst. The link has no
jitter, burst loss or policer, carries only TCP, and does not apply to hospitals or dealers.

## Against the prototype

Four CUBIC connections for 8 s at 30 ms and 1 Gbit/s, alternately, with seeds 1 to 3, on a loaded machine. Both links had a
least round trip of 30.0 to 30.4 ms, and lost the stated fraction of the packets within a fifth.

| Loss, queue | This link, Mbit/s | The prototype | This link without real-time priority |
|---|---|---|---|
| None, 30 ms | 939, 941, 941 | 940, 941, 942 | 940, 943, 941 |
| 0.01%, 2 ms | 170, 213, 180 | 256, 236, 285 | 149, 151, 181 |
| 0.1%, 2 ms | 79, 83, 79 | 87, 78, 75 | 72, 75, 66 |
| Packets over 1 ms late | At most 0.25% | At most 0.32% | 0.4 to 9.2% |

On the middle row this link is a quarter slower, and we did not find the cause. Two guesses were wrong. Over six more seeds the
means were 201 Mbit/s for this link and 257 for the prototype. Taking each frame's time at its read, in place of the kernel's
timestamp, gave 200. Coalescing 16 packets as the prototype does, in place of 9, gave 175.

The product paces its traffic. Its build with BBR, without dealers, ran ResNet-18 at 0.5 scans/s for 60 s on shared cores:

| Link | p50, s | p99, s | Packets dropped at the queue |
|---|---|---|---|
| The prototype, with 0.25 ms of jitter | 2.45 | 3.43 | 0.007% |
| This link, without the priority, with 63% of the cores idle | 2.46 | 3.23 | None |
| This link, with the priority, with 4% of the cores idle | 3.04 | 5.75 | None |

The last row measures the machine. It shows that a low `late_percent` (0.24) does not prove that the servers had their cores.

## Failures

- No connection opened at first. The forwarder swaps a frame's Ethernet addresses, so both ends need the same one.
- A reset ended the forwarder. The kernel computes a reset's checksum itself, so the frame had no checksum offsets, and
  `send()` refused it once we marked it as offloaded. Nine earlier transfers had ended before their resets were due.
  `test_a_reset_crosses_the_link` shows it.

`link_model_test.cc` checks delay, rate, queue and loss exactly, on a virtual clock. `test_packet_link.py` compares the link's
counts with the sender's `TCP_INFO`.
