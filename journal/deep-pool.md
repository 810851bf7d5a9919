# A deep pool for pairs without dealers

## Problem

A saturated pair filled its link or its cores, but held a p99 of 3 s at only two thirds of that rate. Without dealers, scans and generation share
both resources, and scans go first. In a burst generation stops, so the pool must outlast the burst. It had 16 bundles by default, half of the default
3 GiB held 13, and 3 of those were the reserve for live scans. The design study counted 50 refusals for the pool in one such run, and none for overload.

Three further limits were constants that suited no machine: DenseNet-121 did not fit the 3 GiB on a machine of any size, a container got one worker per core of its
host, and two orders were open whatever the cores.

## Options

The design study simulated an ideal scheduler for one link-bound pair (limit 2.46 scans/s), and measured the rest on a shared Zen 5.

| Option | Result | Decision |
|---|---|---|
| A pool of 10, 13, 32 or unlimited | 66%, 69%, 78% and 82% of the limit | Deep |
| 32 complete bundles and 8 GiB as constants | 4.3 GiB resident. Wrong on a small machine, and small on a large one | Lost |
| Least slack first | p99 3.14 s against 2.94 s for oldest first | Lost |
| Unpaced refills, no deferred orders, small job frames first | 8 late scans against 6 | Lost |
| Admitting every scan | 5 late scans against 7 | Lost, see below |
| Several OT streams | 154 MB and further LPN tables each | Lost to [one stream](ot-stream.md) |
| A pool that grows with the recent demand | Not built. It would have to grow just when no capacity is spare | Lost |
| Pads just ahead of their layer | Not built. It would move the OTs into a scan's latency | Lost |
| **48 bundles and the triples of 96 more, within the memory** | Below | Chosen |

- **Triples.** Each material of a bundle already had chunks of its own, so a draft can allocate its pads later, and nothing is copied. The
  checksums of a draft cover the time in the pool. Ready triples have no reservation: they live in the free memory, and a reservation that needs it drops them before either server
  allocates. So they cause no refusal, and the rules by which versions claim memory did not change.
- **Memory.** A server's limit is two thirds of its machine's or its cgroup's memory. The handshake already carried the follower's limit and workers, and only the leader
  decides, so unequal machines need no agreement.
- **Orders.** One per role, and one more per 3 workers, while the open bundles take under 96 MiB per worker. A model with bundles of 1 GB keeps two. Generation has no
  timeout per order, only the session's check for any progress, so nothing else depends on a bundle's size.
- **Guard bits** are due at once. They had waited 0.4 s behind the next bundle's pads. That also removed the division of a due time among a bundle's jobs.

## Each part in the fleet model

The product's router and admission in `fleet_model`, with 35 MB online and 12 MB of generation per scan, 1.55 s of idle latency and 8 seeds of 900 s (2,400 s for one pair).
The figures are the highest rate with a p99 of 3 s, in percent of the limit, for 1, 3 and 8 pairs. The bisection resolves 0.8. The model has one pool level, and is a fluid.

| Variant | Link-bound | The same, studies of 1 to 3 | Generation-bound, 2 per second | The same, studies |
|---|---|---|---|---|
| Pool of 14 | 73, 90, 96 | 40, 79, 91 | 77, 89, 92 | 42, 79, 89 |
| Pool of 48 | 84, 97, 98 | 42, 90, 95 | 84, 92, 95 | 56, 86, 91 |
| Ties go to the fuller pool | 84, 97, 98 | 42, 90, 95 | 84, 92, 95 | 56, 86, 91 |
| **An empty pool costs 0.1 s**; 0.3 s and 1 s are equal | 84, 97, 99 | 42, 90, 96 | 84, 92, 95 | 56, 87, 92 |
| With 0.3 s: no token needed above the reserve | 86, 97, 99 | 45, 91, 96 | 84, 92, 95 | 59, 86, 92 |
| With 0.3 s: every scan that has a bundle is admitted | 85, 97, 99 | 44, 90, 97 | 84, 93, 96 | 59, 87, 93 |
| With 0.3 s: pool of 144 | 85, 99, 99 | 42, 94, 99 | 86, 96, 99 | 56, 91, 97 |

**Wrong guess: routing by pool level is what takes several pairs to 94%.** It gains at most one point. Clients already skip a pair without a bundle, and the backlog
spreads the scans evenly. The gain came from the depth, and from having several pairs. The cost stays because it is one term.

**No refusal was removed.** Admitting everything is the bound for any change to the tokens, the reserve and the backlog limit. It gains at most one point with several pairs, since a refused scan waits in its
client while the pair is busy anyway, and those rules keep the [other hospitals timely in a flood](scheduling.md#each-parts-gain). The refusals that mattered were those for an empty pool.

## Real pairs

ResNet-18 with `bench/pair/capacity.py`, on a shared AMD family 25 at `32f69eb`. That build had the 32 MiB table, and its OTs waited for memory. One run each.

| One pair, 14 cores per server, 5 Gbit/s, saturated | Scans/s | Cores idle | Core-s per scan |
|---|---|---|---|
| 2 open orders | 3.35 | 18% | 3.42 |
| 10 open orders | 3.55 | 2.5% | 3.85 |

The further orders fill the cores, and each core then gets slower. With 4 cores per server, 2 orders already left only 0.3% idle, and 4 served 0.57 against 0.54 scans/s.

Three such small pairs ran side by side for 200 s with the same 102 arrivals, at 90% of their saturated rate:

| Pool | Median; p99, s | Peak resident, GiB |
|---|---|---|
| 16 bundles in 3 GiB | 2.14; 4.92 | 2.3 |
| 48 bundles | 2.29; 4.32 | 5.7 |
| 48 bundles and 96 triples | 2.31; 3.59 | 6.9 |

All three missed the target, and the deep pools were nearly full, so the differences between the last two rows are probably the host's noise.

DenseNet-121 at `memory_limit_mib = 5200`, about the default of a machine with 8 GiB, publishes and gives exact results. It holds 2 bundles and the triples of 1, with 4.6 GiB resident.

## What stays idle

A saturated pair with 4 or 14 cores left at most 2.5% of them idle (above). For the link, the demo model ran at 50 Mbit/s and 60 ms, where its cores are 80% idle. The machine was an Intel family 6 with a load average of 60 to 90, and each
figure is one run of about 40 s. The link's rate includes packet headers, so some of it never carries payload.

| Saturated pair | Link without payload |
|---|---|
| With dealers, as the control | 10% |
| 2 open orders | 16%, 15% |
| 4 open orders | 9%, 12% |
| 8 open orders | 13%, 16% |

So generation leaves at most 6 points more of the link idle than scans alone do, and more than four orders do not recover them.

Four such pairs then ran at once on the same four cores, with the same 432 arrivals at 1.8 scans/s and a deadline of 10 s. Their links were 27 to 30% idle, against 14% for one pair alone, so they probably lacked CPU time. None met the target, and the run shows only how long each pool absorbs an overload:

| Bundles; triples | 13; 0 | 13; 96 | 48; 0 | 48; 96 |
|---|---|---|---|---|
| Expired scans | 42 | 17 | 14 | 3 |
| Peak resident, GiB | 0.24 | 0.26 | 0.36 | 0.40 |

The triples of 96 bundles did almost what 35 more complete bundles did, in a seventh of the memory. **No real run has yet shown the deep pool's gain in the rate at a p99 of 3 s.**

## Costs

A session fills a deeper pool: 16 core-seconds per server for the demo model on a loaded Intel family 6, against about 6. That is background work, but a session that ends loses it.
The tests' clusters therefore keep 16 bundles, except those of the fault tests and the manual.

## The pool's rules

As of `8d5ae15f`.

The pool holds `pool_bundle_count` bundles, or one second of admissions if that is more, divided among the loaded versions
by their demand over the last 5 s. An inactive version without demand has 2. A bundle counts once both servers have their halves.
A *slot* is the pool's entry for one bundle, from its order to its use.

Without dealers, the pool also holds the triples of `pool_triple_count` further bundles, divided in the same way. They are most of a bundle's
traffic and a small part of its memory. An order takes the oldest ready triples, and adds their pads. New triples are ordered only while
every version has half of its bundles and no client waits.

- The active versions of the [placed](../docs/internals/placement.md) models are loaded ahead of demand. While fewer than 4 versions are loaded, so are those published or requested in the
  last 10 minutes. Any other stored version is loaded after its first attempt.
- Once the running scans hold more bundles than a quarter of the pool, each further bundle of theirs defers one
  order, down to half of the slots. A burst of admissions thus adds little memory.

The next order goes to the version that recently had the least of the supply's time. A version with only backfill goes last, and waits
while live scans need the full supply. Without dealers it also has only one open order while there are live scans. A version with running scans orders at most 4 bundles more than the free memory could run, and one fewer per 10 running scans, down to 1.

### Weight masks

A mask serves at most `scans_per_weight_mask` scans, and the follower enforces that. The leader proposes masks until they
cover the pool's slots, plus up to 64 orders, and `F`, with the digests if there is no dealer, is sent as soon as a mask's
record is committed. So the next mask is open and has bundles before the current one is exhausted. With
`scans_per_weight_mask = 1` every slot has its own mask, whose F travels while the bundle waits in the pool. A scan starts
before its F has arrived only if no other is running. A mask is closed, and its seed wiped, after its last scan. With
short fractions, a mask takes the digests of an open one, which therefore stays open until that record is committed.

### Memory

The leader keeps one account for both servers, and reserves before either allocates: the stored versions' plans, the loaded ones' weights and
tile graphs, each mask, each server's part of each bundle, and each running scan. Without dealers it also reserves the OT state,
the digests and each open order's working memory. Each server is charged for its own stored versions and workers.
Only a faulty leader exceeds the follower's limit, and the follower ends the session at twice that limit.

The pool's bundles take at most half of what the models leave, and its triples a quarter. Ready triples count as free memory, and any
reservation that needs it drops them first. When attempts are refused for lack of memory, surplus bundles and then
idle versions are dropped.

A version that has no running scan, and whose clients wait for memory, *claims* what one scan needs. Until that scan runs, no other
version's orders or scans may use that memory. Once no scan runs, the leader drops other versions' bundles, and then unloads those versions, until the claim fits. The claim ends 3 s after the
version can start a scan, and passes to the next one that has lacked memory since its last scan. So models that do not fit together alternate, and their scans are late.
Backfill claims no memory while another version has live scans.

Freed buffers are cached only below 7/8 of `memory_limit_mib`, and for at most 20 s. The code, up
to 0.4 MiB per connection, the kernel's socket buffers and a share file that is being read are outside the account, so give
a server 50 MiB and a third more than its limit.

## Details as of 0.4.0

The leader orders triples only into memory that has stayed free for a minute. A worker wipes what is dropped.
