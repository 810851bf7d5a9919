# The farther share as a seed

A hospital sent each server 200 kB per attempt. One share was already the AES expansion of a seed, so sending that seed changes no assumption. It has 16
bytes, like every other seed: the generator is AES-128, and 32 would add nothing. The farther server gets it, because slow start costs several round trips
and only the later share counts. The client compares the two handshakes' durations, which needs no message. A lost handshake packet can make it choose the
nearer server, which costs no more than before.

One hospital on 50 Mbit/s, 20 and 50 ms from the servers, with 1,500-byte packets; dealers, 1 scan/s for 30 s. The builds alternated, and also differ in other changes.

| Seed | Upload per scan, kB | Packets lost in the uplink's queue | Median, s | p99, s |
|---|---|---|---|---|
| 1 | 418 to 210 | 148 to 4 | 1.71 to 1.55 | 2.30 to 1.84 |
| 2 | Halved | 169 to 5 | 1.97 to **2.17** | 2.82 to 2.79 |
| 3 | Halved | 315 to 5 | 1.91 to **2.12** | 2.39 to **2.64** |

The machine's load average rose from 17 to 56 after the first seed, which moved the latencies by more than the change does. Only the bytes and the losses
are firm. The first seed's gain of 0.16 s is near a prototype's estimate of 0.12 s.
