# Where one pair's time goes

ResNet-18 without dealers on one small pair: 4 cores per server, 1 Gbit/s, 30 ms, default settings, and so the 8 MiB LPN table. The commit is `3a56853d`,
after [the link's idle time](link-idle-time.md) was removed, and that entry has the table before. The machine is a Zen 5 (family 26) whose other 22 cores
were busy. Their load moved a scan's CPU time between 1.0 and 1.6 core-s. The full size, three such pairs or one of 14 cores, did not fit beside them.
Each column is one run, and every result equalled the reference.

```
scripts/bench pair/trace_pair.py --model chest.twm --scans test/ --rate 2.2 --duration-s 180 --seed 32 --output-directory steady
scripts/bench pair/trace_pair.py --model chest.twm --scans test/ --rate 3.8 --duration-s 26 --seed 31 --empty-pool --output-directory saturated
scripts/bench fleet/tabulate_phases.py steady/history.jsonl --outputs steady
```

## Against the hardware's limit

| | Limit | Counted as | Measured |
|---|---|---|---|
| Scans/s, by the link | 2.69 | 125 MB/s over 46.4 MB: 35.6 online, 6.3 for OTs and 4.5 for triples | 2.63 to 2.73 in three runs, and 2.39 in the traced one |
| Scans/s, by the cores | 2.8; 2.56 | 4 cores over the 1.42 core-s of those three runs; over the traced run's 1.56 | The same |
| An idle scan, s | 1.43 | 91 flights of 15 ms, and two round trips for admission and result | 1.63, as the median of nine |
| p50 and p99 at 2.04 scans/s, s | 1.75; 2.88 | The idle scan, plus the wait of the run's own arrivals at a FIFO link that carries only their online bytes | 1.90; 3.25 |

The seed offered 2.04 scans/s instead of 2.2. One pair alone **misses a p99 of 3 s at that rate**. At 2.2, the same limit is 3.0 s by the M/D/1 formula.
So that rate per pair needs several pairs that share their arrivals.

## A request's phases

At the leader, in seconds. *Typical* is the mean of the middle tenth. The saturated run refused 23 of 98 requests, which have no phases.

| Phase | Steady: typical | Slowest 1% (4 of 367) | Saturated: typical |
|---|---|---|---|
| Held in the client, and refused attempts | 0.000 | 1.000 | 0.869 |
| Matching the shares, and both ledgers' commits | 0.055 | 0.053 | 0.054 |
| Computing | 0.077 | 0.072 | 0.108 |
| Waiting for a worker or the event loop | 0.060 | 0.056 | 0.108 |
| A message waits for the link | 0.309 | 0.669 | 0.335 |
| Waiting for the partner, of which 1.37 is the flights' delay | 1.382 | 1.524 | 1.534 |
| Upload and reply | 0.010 | 0.007 | 0.016 |
| Latency | 1.895 | 3.382 | 3.023 |
| Other requests at the pair, count | 4.2 | 6.7 | 10.0 |

**The slowest were slowest because they arrived in bursts.** Each of the nine late requests was the last of 10 to 13 arrivals within 3 s, where the mean is 6.
Their computing and their waits for a core were typical. They waited for the link behind older scans, and admission kept the rest of that queue in the client.
No pool was empty and nothing failed. Two of the nine started 0.4 and 0.95 s later than the FIFO link would have let them, one after a refusal at a backlog of only 0.7 s.

## The machines

Percent of a 10 s trace, for the leader and the follower. Only 1.7 scans/s ran during the steady trace.

| | Steady | Saturated |
|---|---|---|
| **Cores:** generating OTs | 24.6; 24.6 | 54.9; 51.8 |
| Generating triples | 5.4; 5.0 | 11.9; 10.7 |
| Scans | 3.9; 4.0 | 9.4; 8.7 |
| TLS, kernel, event loop and the tracing itself | 11.9; 11.0 | 18.5; 19.4 |
| Idle | 54.1; 55.4 | 5.2; 9.4 |
| **Link:** sending scans | 47.4; 47.4 | 67.3; 67.3 |
| Sending OTs and triples | 14.4; 14.5 | 20.0; 22.9 |
| Idle, with a scan's frame ready | 0.8; 0.9 | 3.4; 1.5 |
| Idle, with only generation's frames ready, which are paced while the pool is over half full | 12.5; 13.9 | 1.7; 1.6 |
| Idle, waiting for arrivals or, if saturated, for the cores | 24.9; 23.3 | 7.6; 6.7 |
| **Disk:** the ledger's commits | 0.3; 0.2 | 0.7; 0.7 |

## What stands in the way

A saturated small pair now keeps both its link and its cores 87 to 98% busy, so scheduling has about a tenth left at most. A larger table trades one for the other,
and [loses](lpn-set-choice.md). More needs both fewer bytes, of which 77% are the gates' and openings' online messages, and fewer OTs.

A profile of the saturated leader gives the OTs 48%, the triples 12%, gates and pad storage 8%, ring kernels and checksums 6%, the kernel 9%, OpenSSL 6%, libc 6%,
and the engine with the transport 3%. Outside the OTs no function has more than 3.5%. Over half of the OTs' time is in the LPN code's gathers.

| Tried | Result |
|---|---|
| 1 to 4 taps prefetched in the hash instead of 6, since Zen 5 hashes much faster than Zen 3 | 0 to 6% of `ot_benchmark`, by medians of eight shuffled rounds, and in no order of the count. Within the noise, so not kept |
| Prefetching two steps ahead; into L2 only | No gain; 10% slower, by medians of three |
| Keeping the two directions' segments apart, so that one table is in the cache | They already run in bursts of 16 to 21 segments of one direction |
