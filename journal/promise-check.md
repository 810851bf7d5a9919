# Checking the promises through gateways

The earlier fault runs used `twinfer load`, so no record covered the spool, idempotency or DICOM reports while a fleet
failed under load, and the gateway had met only a simulated power loss. A model that wrote none of the product listed the
promises from the documents, and wrote `bench/faults/promise_record.py` and `bench/faults/promise_check.py`.

## The promises

| Promise | Source | Check |
|---|---|---|
| Every result equals the plaintext evaluation | README | `exact`: every response and report against `twinfer reference` |
| No request gets another's result | Reliability | `exact`; `coverage` confirms that no two scans have equal logits |
| An acknowledged scan survives a crash or power loss, and waits while no pair serves | Gateway, DICOM | `answered`: a result precedes the final repetition. `statuses`: no poll gets 404 |
| A refusal that is worth retrying is 503, 507 or `A700` | Gateway, DICOM | `statuses` |
| An outcome is synced before anyone sees it, and never changes | Gateway | `stable_outcome` |
| A repeated key or instance gets the first request; other contents get 409 | Gateway, DICOM | `idempotency`, `statuses` |
| A report reaches the scan's study; all copies have one UID | DICOM | `report_study`, `stable_outcome` |
| A request keeps the version that was active at its acceptance | Gateway, Reliability | `one_version`, `active_version` (5 s to propagate) |
| A confirmed publish or activation is durable, and a replaced version does not return | Formats | `active_version` and `coverage`, with a power loss of every server and gateway after the confirmation |
| No bundle or weight mask serves twice | Security | `single_use`: the joined audit, and at least one bundle per result |
| Ledger records are durable, and an empty disk catches up | Reliability | `durable_ledgers`: a pair's exports end equal, and contain the exports from before the faults |
| Without a partner, requests wait or are refused | Reliability | `fail_closed` |
| Service returns within 10 s | Reliability | `recovery`: the fleet's first result. `node_recovery`: each node's readiness |
| No log or metric holds a patient identifier, a UID or a key | Gateway, DICOM | `private_logs` |
| The spool drops inputs and patient attributes; servers never get them; secret files have one reader | Gateway, DICOM, Security | `private_storage`: a search of every data directory after the run |
| A tensor's outputs are the reference's, rounded to FP32; it gets 504 only after 50 s | Gateway | `exact`, `statuses` |
| `version` and `priority` are obeyed | Gateway | `request_options` |
| A report survives a PACS outage, and a repeated instance gets no second one | DICOM | `answered`, `idempotency` |
| An unreadable file gets 400, a wrong token 401, and a filtered instance `B006` and no report | Gateway, DICOM | `statuses`, `report_study` |
| A node needs at most a third more than `memory_limit_mib` | Sessions | `bounded_memory` |
| No fault or TCP health probe ends another node, and SIGTERM drains | Reliability, Operations | `no_crash` |

The last six rows, STOW-RS, `node_recovery` and `private_storage` come from a second reading of the documents, after the
run at `18d0401`. Until then a crashed node could go unnoticed, since the next fault's restart replaced it.

Since 0.3.0, `exact` also compares `is_out_of_range` in every response and report. `queried_first` requires an answered IMAGE query
for each stored copy of a report or an overlay. It counts queries by image, so a recheck's query can hide a missing one for a later copy.

A client's record cannot show masks that repeat under different ids, or shares that are not random. `tests/faults` taps
the wire for those. Nor does it cover retirement, a full spool, expiry, revocation or scores in logs, which have only
their own tests and reviews.

## Design

| Question | Options | Choice |
|---|---|---|
| Distinct results | 32 marked pixels on one image, as in `tests/faults`; seeded noise of 3 gray levels on 310 real scans | Noise. There is no tap that needs equal inputs, and the checker regenerates each file from its index |
| DICOM peers | The raw sender of `bench/gateway/dicom_syntaxes.py`; Orthanc; DCMTK's `storescu` and `storescp` | DCMTK. The raw sender cannot report a refusal, and Orthanc merges copies of a report, which hides a changed one |
| Showing a lost scan | Retry until a result arrives; poll by id | Poll. A retry under the same key recreates a lost request and so hides the loss. Every scan is repeated only after all outcomes are in |
| The outages' times | Copy them from the fault injector; derive them from the nodes | Derive. They were once omitted, and an injector's step can take seconds. `bench/faults/promise_node.py` samples each node twice a second, and probes its partner. An outage is a time in which every pair has a gap, and a run without one fails `coverage` |
| The recorder's timeout | One for each exchange; one deadline for the run | One deadline. The timeouts added up, so an overloaded fleet had no bound on the run's length |

`tests/test_promise_check.py` records a local run with two crashes and a rollout, and plants 32 violations in it.

## Method

ResNet-18 at 20 scans/s until the last fault has ended: a quarter each by synchronous HTTPS, asynchronous HTTPS and C-STORE,
and a twelfth each as backfill, by STOW-RS and as a tensor. 12 pairs, 12 dealers and 3 gateways ran on 2-core AMD EPYC virtual
machines in two sites 30 ms apart. The machines' speeds can differ by a factor of 2, and their network tunnels use their
cores. The gateways had 55, 28 and 17% of the load. A power loss kills a machine's processes, closes no connection, and drops
its unsynced writes. The faults, in order:

1. Power loss of a server, of a whole pair, of the busiest gateway twice in 6 s, of another gateway, and of a dealer.
2. Pauses of a server and a dealer for 15 s, and of a gateway for 4 s. SIGKILL of a server, a dealer and a gateway.
   A pause of the PACS for 20 s. SIGTERM of a server and a gateway.
3. A publish and activation, and within 2 s of its confirmation a power loss of all servers and all gateways.
4. A partition between the sites for 18 s (12 s were planned; the injector ended it late), and during it a power loss of
   the busiest gateway.
5. A rollback while one pair is without power. That pair returns together with a restarted gateway.
6. A server's machine is destroyed and replaced by an empty one.
7. A last power loss of all gateways.

The runs before `67c4116` lasted 260 s, with 16 pairs and 14 dealers on 4 cores each, only the first three interfaces, a
partition of 12 s, and neither the PACS pause nor SIGTERM.

## Runs

| Commit | Scans | Correct results | Violations | Bundles; reused | p50, p99, s | First result after faults 3 and 4, s |
|---|---|---|---|---|---|---|
| `3f711b0` | 5,126 | 5,098 | **28 valid scans got 404** | 5,278; 0 | 1.77, 55.6 | 5.0, 3.2 |
| `d1e2d71`, half size | 1,050 | 1,050 | None | 1,108; 0 | 2.06, 56.1 | 4.6, 3.5 |
| `18d0401` | 5,126 | 5,126 | One missing export, see below | 5,394; 0 | 2.04, 56.0 | Not checked |
| **`67c4116`** | 5,574 | 5,574 | None | 5,858; 0 | 3.08, 55.8 | 5.1, 3.9 |

The run at `67c4116` is the only one of that commit, and the first with every check:

| Question | Evidence |
|---|---|
| Was the load as planned? | 19.8 scans/s for 282 s, and 178 to 228 scans in every full 10 s. No submission was more than 0.08 s late |
| Did every fault happen under it? | Every step succeeded, the last fault 15 s before the last arrival. The logs have exactly the expected 56 starts of servers, 16 of gateways and 14 of dealers. Each of the 12 crashed gateway processes left 5 to 82 pending requests to resume |
| Were the outages found? | The derived ones, of 4.8 and 17.5 s, are within 0.5 s of the injector's times. With those times too, none of the 459 scans that arrived in an outage succeeded in it |
| Did each node recover? | The longest time without readiness after a fault was 1.5 s |
| Did the replacement serve? | It had copied both versions 5 s after its start, computed 21 results, and ended with its partner's ledger |
| Did a node crash? | The only exits were the two after SIGTERM, with code 0. None of the 827 log lines is an error. The highest resident peak was 1,593 MiB |
| Could the search find an identifier? | It found 865 in the searches during the load, and none after it |
| Was bad input refused? | 598 truncated files, 598 wrong tokens, 532 conflicting keys and 199 filtered instances, each with its status |

That run had no tensor timeout and no second copy of a report, so those two rules were not exercised. `recovery` bounds the
fleet's first result, not each pair's. The replaced server was a leader. All faults ran with the default `scans_per_weight_mask`.

In the run at `18d0401` the machine of fault 6 was destroyed, but its replacement never started. The checker therefore
reports that pair's exports as missing; the other 15 pairs' ledgers end equal. Every other fault ran. The checker was not
given the outages' times, so `fail_closed` and `recovery` were not checked. The model that wrote the product
ran the unchanged checker on this record. The run precedes the fix of a client crash ([fleet runs](fleet-runs.md)).

The half-size run had 8 pairs, 8 dealers and 10 scans/s for 110 s, with faults 3 and 4, an empty disk and a part of the rest.

**Control.** To show that the power loss and the checker can expose a loss, one pair served 45 scans through gateways whose
`fsync` a preloaded library had disabled. After one power loss, the checker reported 11 scans without a result, 23 violations
of idempotency, 19 wrong statuses and 10 changed outcomes, and one wrong result where a lost key accepted other contents.

### A slow pair, and one mask per scan

After the check at `67c4116`, `twinfer load` ran twice on the same fleet, without gateways or crashes. First pair 0's leader
delayed everything that it sent by 35 ms. Then the servers restarted with `scans_per_weight_mask = 1`, without that delay.
No request was refused or retried. The nodes' logs and ledgers were not collected again.

| Run | Correct results | p50, p99, slowest, s | Above 3 s |
|---|---|---|---|
| Slow pair, 16 scans/s for 70 s | 1,080 of 1,080 | 1.78, 2.75, 3.63 | 4 |
| K = 1, 3.75 scans/s for 120 s | 442 of 442 | 1.55, 2.99, 3.36 | 4 |

| Pair | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Slow pair: scans | 4 | 106 | 74 | 93 | 81 | 128 | 68 | 79 | 129 | 112 | 127 | 79 |
| Median, s | 3.56 | 1.60 | 1.93 | 1.90 | 1.87 | 1.57 | 2.04 | 1.92 | 1.63 | 1.76 | 1.65 | 1.99 |
| Above 3 s | 4 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| K = 1: scans | 25 | 59 | 42 | 29 | 19 | 51 | 24 | 22 | 40 | 26 | 77 | 28 |
| Median, s | 1.71 | 1.47 | 1.58 | 1.71 | 1.68 | 1.40 | 1.77 | 1.78 | 1.50 | 1.56 | 1.47 | 1.66 |
| Above 3 s | 0 | 0 | 2 | 0 | 0 | 0 | 0 | 0 | 0 | 2 | 0 | 0 |

The slow pair got its four scans before the first of them had finished, and none afterwards. The run ended before the pair
was measured again, so it does not show a recovered pair's return. With K = 1, one more slow scan would have put the p99 above 3 s.

## Findings

**A restarting server denied the model.** It listens while it still reads and verifies its shares, and answered
`kNotFound` meanwhile. Six such answers, which take well under a second, made a restarted gateway refuse valid scans with
404, which no client retries. DICOM senders got `A700` and lost nothing. The same code counts towards the ten permanent
errors that fail an accepted request. The first trial, with one pair and 45 scans, already showed it. No local test had,
since the demo model loads in milliseconds and `cluster restart` waits for the node.

| Option | Verdict |
|---|---|
| Listen only after loading | Hides the server from its partner and from `status`, and does not cover a share that is still being copied |
| Let clients retry every denial for 6 s | A mistyped model name would take 6 s |
| **Answer `kUnavailable` while loading, or while an activated share is missing** | Chosen. Clients keep asking until their timeout, and the gateway then answers 503 |

**A synchronous request outlives its gateway's power loss.** The client has nothing to send, so it gets no reset, and waits
for its own timeout, 55 s here. That sets the p99 above; the result was ready much earlier. Polls with `wait_s=10` and a
15 s timeout recover sooner. At `67c4116` this explains 98 of the 107 scans above 55 s.

**After an outage the oldest scans finish last.** In the first run, scans from a 12 s partition took up to 29 s, while new
ones were back at 1.8 s within 10 s of its end. That followed from the servers' newest-first rule, and broke no promise. The
rule has since been replaced.

**With little spare capacity, an outage's backlog delays new scans for about a minute** (`67c4116`, open). After the 18 s
partition the fleet finished 28 scans/s against 20 arriving, so its 375 waiting scans needed 45 s. The live ones whose
connection had no timeout took 30 s in the median and up to 57 s. New live scans should go before the backlog, yet their
median per 5 s rose from 6 s to 14.5 s, and was back at 1.9 s only 60 s after the partition. One pair was without power
for 14 s of that time (fault 5). The busiest gateway answered 44 backfill scans with 503, 330 times in all, because backfill's
half of `http.thread_count` was in use; it refused no live scan. No checked promise bounds this latency.

The probable cause comes from reading the code, since the record holds no attempts. A gateway submits with a deadline of
30 s (`kMaxSubmissionDeadline`), although its request can wait for `live_timeout_s`. A leader puts a request first in the
last quarter or half of its waiting time, which most of this backlog reached. A request that expires is then submitted
again as a new one, without `is_backlog` or its age.

**A starting gateway trusts the first server that names a version** (from reading `ModelResolver`; no run showed it). If
that server missed an activation and has not yet reached its partner or its operator's other servers, scans get the
replaced version until a later poll finds a newer one. Each result still names its version. An activation is confirmed
by two servers of each operator, so only asking nearly every server could exclude this. A client now
[asks all that it reaches](model-resolution.md).

## Release 0.2.0, without dealers

Pairs now generate their own bundles, and admission, retries and the pair's link were rewritten. A model that wrote none of
that code repeated the check. It used the promises above, and `takeover`, `corrections` and `priorities` from the
[failover check](gateway-failover.md#the-promises). `fail_closed` and `recovery` now include the generation of a weight mask and a
bundle.

Four pairs of 4-core AMD EPYC virtual machines ran in two sites, 30 ms apart, with 1 Gbit/s for each machine, BBR, an MTU of
60,000 bytes and the default settings. Two gateways shared a PostgreSQL primary and its synchronous standby. The machines'
speeds vary, and their network tunnels use their cores. The two versions were the chest ResNet-18 with `--input-range 0,1` and `0,0.9`.

```sh
bench/faults/promise_record.py --record record load --shared-spool --lost-gateway 0 --rate 1.2 --duration-s 450 --seed 1 --pacs-delay-s 0.3 ...
bench/faults/promise_check.py --record record --pairs 4 --gateway-fault TIME ...
```

| Time, s | Faults, in order |
|---|---|
| 33 to 99 | SIGKILL of a follower; pauses of a leader for 3 s and of a follower for 15 s; power loss of a leader, and of the busier gateway |
| 112 to 180 | 1% packet loss between the sites for 25 s; 35 ms more delay at one leader for 30 s |
| 186 to 210 | A publication and activation, then within 3 s a power loss of all servers and gateways, for 15 s |
| 251 to 271 | A partition between the sites for 18 s |
| 306 to 390 | A follower returns with its disk of 33 s, which lacks the second version; a rollback while one pair has no power; a leader returns with an empty disk; SIGTERM of a leader |
| 399 to 425 | A pause of one gateway for 12 s; the other is cut off, loses power and never restarts |

Each commit ran once, with the same seed and schedule. The second run followed because `a2b3750` changed the gateway's leases.

| | `7a62628` | **`39876a2`** |
|---|---|---|
| Scans, with 55 corrections; exact results | 617; 617 | 617; 617 |
| Violations | None | None |
| Reports; withdrawn by a correction; second copies | 204; 38; 0 | 213; 29; 0 |
| Bundles; weight masks; reused bundles, masks or seeds | 734; 34; 0 | 731; 34; 0 |
| First result after the total power loss; after the partition, s | 7.55; 7.84 | 6.85; 7.75 |
| Last scan that was pending at a gateway's power loss; pause; loss, s | 6.67; 0.68; 7.08 | 0.33; 2.18; 7.33 |
| Longest time without readiness after a fault, s | 1.70 | 1.95 |
| Highest resident peak, MiB, with `memory_limit_mib = 3072` | 2,738 | 2,737 |
| **Latency by arrival:** scans; p50; slowest, s | | |
| Before the first fault | 37; 1.97; 2.54 | 38; 1.94; 2.74 |
| Faults of one server or pair, and the rollback | 215; 2.01; 3.04 | 218; 1.98; 3.91 |
| Packet loss | 29; 2.97; 3.89 | 30; 2.84; 3.45 |
| Slow pair | 31; 2.17; 2.83 | 32; 1.95; 2.83 |
| Total power loss | 30; 25.1; 55.9 | 24; 24.2; 56.0 |
| Partition | 27; 23.1; 31.7 | 23; 20.0; 28.0 |
| After the gateway's loss | 40; 17.8; 72.9 | 40; 17.6; 73.1 |
| Whole run: p50; p99; scans above 3 s | 2.12; 56.0; 118 of 589 | 2.09; 56.2; 121 of 593 |

In both runs every fault happened under load, all 197 invalid requests got their status, no log line was an error, and the only
exit was the one after SIGTERM, with code 0. At `39876a2` the servers with the old and the empty disk had both versions 1 s after
their start, and then computed 80 and 27 results.

- **Recovery has 2 s of slack.** A new session needs a weight mask and a bundle first, so the first result takes 7 to 8 s. With
  dealers it took 4 to 5 s. A larger model or slower servers would probably miss the 10 s.
- **The partition's backlog** ended 18 s after it in both runs.
- **The clients' timeouts set the p99.** The recorder keeps sending two thirds of the scans to the lost gateway first, and waits 15 or
  55 s for it. At `39876a2`, scans that went to the other gateway first took at most 3.2 s. A load balancer's health check was not tested.
- **The checker first printed a p99 of 421 s.** A C-STORE whose report a correction has withdrawn gets its first result from the final
  poll. The latencies now omit those 28 and 24 scans; every check still includes them.
- **A rehearsal was not checked.** Its models had no labels, so the gateways refused every DICOM scan, and their logs named that cause.

Not checked: each pair's own time to its first result, since `recovery` bounds the fleet's; overload; `scans_per_weight_mask = 1`;
the SQLite spool; database faults; an MTU of 1,500 bytes, at which 1% loss is many more losses per scan; and secrets on the wire.
Only one or two scans were pending at each gateway fault. The spool is encrypted, so the search for identifiers found none during the load either.

## Overlays, erasure and a flood

A model that wrote none of the product repeated the check, and wrote this section and the fix below. Since the last check, the
product gained findings, heat maps, overlays, erasure, an access log, usage counts, prepared activations, a striped link and seeded shares.
The earlier checks cover the last three only by their results. These checks are new:

| Promise | Source | Check |
|---|---|---|
| Findings and heat maps equal the reference's | Findings | `exact`: in JSON and tensors, and the findings in TID 1500 reports |
| A report comes with one overlay, of its scan and its result | DICOM | `overlays`: the UID, study, source, text and pixels |
| An erased request gets 404 | Patients | `erasure`: a copy of every twelfth scan is erased after 0 to 3 s. Each gateway is polled then, and after all faults |
| Each submission, read, delivery and erasure is logged | Patients | `access_log` |
| Each answered request counts, and retries add nothing | Usage | `usage`: exact for the flood. For gateways only a lower bound, since canaries and crashes add counts |
| A flood's scan gets its result or a refusal | Scheduling | `flood` |

The first pixel check demanded that the PACS's overlay equal the one that the gateway draws from the client's file. All 43 differed,
because the spool stores the scan within 2 gray levels. The check now compares the means of 32x32 blocks, with that tolerance.

Two fleets of four pairs and two gateways ran side by side on separate virtual machines, with the same faults. The sites were
30 ms apart, with 1 Gbit/s per machine and an MTU of 60,000 bytes. The machines' speeds vary, and their network tunnels use their cores.
The fleet without dealers had 4-core servers and one PostgreSQL server. The other had 2-core servers, two 4-core dealers and SQLite
spools. The recorder sent 1.3 scans/s for 415 s with seed 1. Corrections and erased copies raised that to 0.4 scans/s per pair.

| Time, s | Faults, in order |
|---|---|
| 33 to 80 | SIGKILL of a follower; pauses of a leader for 3 s and of a follower for 15 s; power loss of a leader |
| 86 to 97 | Power loss of the busier gateway, and of a dealer |
| 102 to 150 | 1% packet loss between the sites for 20 s; 35 ms more delay at one leader for 22 s |
| 153 to 183 | A third hospital floods with `twinfer load`: 18 scans/s without dealers and 40 with them, with a deadline of 6 s |
| 195 to T | A publication and activation. T was 229 in the first run, and 208 in the second |
| T to T + 65 | Power loss of all servers, dealers and gateways for 12 s; a partition between the sites for 18 s |
| T + 92 to T + 153 | A follower returns with its disk of 33 s; a rollback while one pair has no power; a leader returns with an empty disk; SIGTERM of a leader |
| T + 158 to T + 191 | A pause of one gateway for 12 s. The other loses power: for good with PostgreSQL, and for 10 s with SQLite |

**The second run got faster machines, so it does not show what the changes in between gained.**

| | `bdd5417`, Zen 3, no dealers | With dealers | **`d29fb08`**, Zen 5, no dealers | With dealers |
|---|---|---|---|---|
| Scans, with 55 corrections; exact results | 615; 615 | 615; 615 | 615; 615 | 615; 615 |
| Violations | **6 of `takeover`** | None | None | None |
| Reports; overlays; erased requests | 205; 205; 47 | 204; 204; 47 | 200; 200; 47 | 204; 204; 47 |
| Bundles; weight masks; reused | 863; 35; 0 | 1,046; 34; 0 | 946; 34; 0 | 1,140; 34; 0 |
| First result after the total power loss; after the partition, s | **10.00; 9.57** | 4.51; 4.96 | 6.93; 6.71 | 5.30; 4.65 |
| Last scan that was pending at a gateway's power loss; pause; loss, s | 7.05; **20.13**; 6.75 | | 7.55; 2.11; 6.36 | |
| The flood's results; refusals | 100; 435 | 232; 1,018 | 163; 372 | 336; 914 |
| Its usage: `requests`; `attempts` | 100; 76 | 232; 217 | 163; 123 | 336; 264 |
| Publication with activation; rollback, s | 33.5; 16.2 | 8.9; 14.4 | 12.8; 10.2 | 5.8; 4.8 |
| Highest resident peak, MiB | 2,747 | 2,292 | 2,771 | 2,413 |
| **Latency by arrival, without backfill:** p50; slowest, s | | | | |
| The first 10 s | 2.61; 12.70 | 1.68; 8.28 | 2.04; 3.03 | 1.62; 1.79 |
| From then to the first fault | 1.95; 2.42 | 1.51; 1.58 | 1.92; 2.53 | 1.56; 3.17 |
| Faults of one server | 1.99; 3.96 | 1.56; 3.92 | 2.03; 3.57 | 1.59; 3.12 |
| Packet loss | 2.79; 3.10 | 2.01; 2.53 | 2.64; 2.99 | 2.02; 2.43 |
| Slow pair | 1.90; 2.68 | 1.56; 2.78 | 2.20; 2.85 | 1.63; 2.31 |
| Flood | 2.13; 4.56 | **3.29; 4.01** | 2.19; 2.94 | 2.52; 2.94 |
| Whole run, all scans: p50; p99 | 2.14; 85.9 | 1.78; 28.6 | 2.17; 57.5 | 1.74; 29.0 |

No log line was an error. The first binary also had uncommitted changes in two files of `src/transport`, and its run had no pixel check.

### Recovery took the whole 10 s

After each outage, clients waited for the active version and for a pinned one. Each pair generated both weight masks and both first
bundles at once, so the first result waited for all of that work.

| Option | Verdict |
|---|---|
| Order the first bundle's pads beside the mask's digests | Not built. The estimated gain is 0.5 s, and the time would still grow with each version |
| **Start the versions one at a time** | Chosen. The later versions get their first result later than before |

`FurtherVersionsDoNotDelayTheFirstGeneratedBundleOfASession` shows the fault in simulated time, with a small model. The first bundle took
0.32 s with one version and 0.40 s with three, and now takes 0.32 s with three. One local ResNet-18 pair gave the times below, from the
session's start. Each is one run on 32 cores with a load average of 80 to 115, so only the trend within a row counts.

| Versions with waiting clients | 1 | 2 | 3 |
|---|---|---|---|
| Before: first result; last version's result, s | 12.7 | 13.7; 17.9 | 17.3; 25.1 |
| After | 10.4 | 12.1; 22.1 | 12.1; 33.3 |

### Open findings

- **`takeover` failed in a backlog.** Four Zen 3 pairs sustain an estimated 2.7 scans/s, against a load of 1.6. After the partition, one
  pair after another was down or cold, and newer scans took the rest. The partition's scans waited for up to 88 s. Six scans that were
  queued when a gateway was paused ended more than 10 s after that. The second run had no backlog by then. Zen 3 was not run again.
- **A flood made 33 of 38 other scans late** with dealers on Zen 3. The followers' two cores were full, but the one server that was
  examined had used only 64 core-seconds in 230 s, so the probable cause is the tunnels. Leaders ran 8 scans and reported a backlog of 0.8 s, at about 2.5 scans/s.
  `LoadTracker` takes a delay that all scans share for a longer round trip, and keeps its rate. Counting the penalty against the spare capacity
  might fix that. It was not tried, since a penalty of 0.3 s is normal without dealers, and it would cost backlog throughput there.
- **`attempts` lost up to a quarter of its count,** although each pair kept one intact disk. It is the higher of the two operators' sums, and each
  operator lost one disk. `requests` was exact. The manual now states this.
- **An activation 8 s after the flood waited its full 30 s** in the first run, which precedes `b8b545a`, where an activation gets memory.

Not checked: `access_log_file` across a power loss, since the entries went to the process's log, which the faults spare; the erasure of a DICOM
scan or of a spool's bytes; database faults; an MTU of 1,500 bytes; `scans_per_weight_mask = 1`; and secrets on the wire. The changes to
the eviction of versions in `45fec16` and `452c1e0` came after the second run.

## After the queries, tombstones and range bit

A model that wrote none of them ran the check at a16096f, with kills, pauses, cut links, old and empty server disks, a total outage after a rollout, and a database promotion.
All 1,371 scans equalled `twinfer reference` under 42 faults. No bundle was reused, and 89 further images that the PACS lacked or had under another patient got no report.

| Model | Dealers | Spool | Scans | First result after the total outage |
|---|---|---|---|---|
| ResNet-18 | Yes | SQLite | 138 | 4.7 s |
| Synthetic, with 83 scans out of range | No | PostgreSQL | 601 | 5.2 s |
| `chest_small` | No | SQLite | 248 | 4.3 s |
| `chest_small` | Yes | PostgreSQL | 384 | 2.2 s |

An earlier run of `test_crashes_and_a_rollout_keep_the_promises` on a saturated machine recovered in 13.87 s, against a limit of 10 s, with right results. One commit of the gateway
took 5.4 s, which suggests a stall of the shared disk. The cause is unproven, and nothing was fixed.

Not checked: ResNet-18 without dealers, power loss, restored spools, dropped packets, floods, and secrets on the wire.

## Review of the fault tests

**"Keep the load running while the faults last" (`5d587e6`)** keeps the first trace, the faults and every assertion, and
checks the later histories too. It is stricter than the probe that it removed. It was weaker than the original test in one
way: there, every recovery had to fit into 55 s of load from one set of clients. A client that never returned to a crashed
pair would now pass, because the second trace's new clients arrive within the 60 s timeout. The test now also bounds each
recovery by the requests' deadline of 30 s. On a shared machine, the crashes ended within the first 21 s, the longest
recovery took 5.4 s, and the faults ended after 31 s and 49 s (K = 1), so no second trace ran.
