# Where a deep scan's and a restart's time goes

## Problem

On an idle pair ResNet-50 took 3.2 s against a target of 3, and DenseNet-121 6.4 s against 6. ResNet-18's first result after a restart took 4.5 s against 4.
Those were single runs with zero weights, and nobody had split them into phases.

## Method

`bench/pair/timeline.py` traces both servers. For a scan it walks back from the last task, and assumes that each task has waited for the last event before its start. That
finds the plan's number of flights, and for ResNet-50 2 to 4 more. For a restart it lists the first job of each kind at the leader.

An idle Zen 3 VM (family 25), 14 cores per server, 5 Gbit/s and 30 ms, without dealers. The pools held 8 bundles of ResNet-18, 2 of ResNet-50 and 3 of DenseNet-121, and no
further triples. ResNet-50 was fine-tuned and DenseNet-121 trained for 45 s. Release 0.2.1 and the new build alternated three times, and each compiled the ONNX files itself.
Every result equalled the reference. The new build was a trial commit with a switch for each change below. It precedes the generation tasks that yield to scans.

## An idle scan

Medians of three traced scans, in seconds. One pair has no tail of machines, and three scans give no percentile, so the last row has the slowest of all six.

| On the critical path | ResNet-18 | ResNet-50 | DenseNet-121 |
|---|---|---|---|
| Flights | 85 | 159 | 374 |
| **The limit: 15 ms for each, and 3 more for admission** | 1.32 | 2.43 | 5.66 |
| Propagation | 1.275 | 2.415 | 5.610 |
| Queueing, TLS, the link's rate and the shaper | 0.097 | 0.280 | 0.445 |
| Gates | 0.042 | 0.090 | 0.181 |
| Convolutions | 0.030 | 0.083 | 0.083 |
| Other tasks | 0.004 | 0.011 | 0.039 |
| From an input's arrival to its task's start | 0.027 | 0.060 | 0.098 |
| **Latency at the client** | 1.54 | 2.98 | 6.50 |
| Without a trace | 1.54, 1.55, 1.52 | 2.99, 3.02, 2.94 | 6.47, 6.50, 6.52 |
| Release 0.2.1 | 1.19, 1.19, 1.23 | 3.15, 3.19, 3.15 | Its publication fails |
| The slowest; the target | 1.55; 1.85 | 3.11; 3 | 6.54; 6, **missed** |

ResNet-18 at 512 pixels took 1.45, 1.53 and 1.49 s, against a target of 2. ResNet-50 is at its target, not safely below it.

All three are within 1.23 times the limit of their plans, and wait for the link in over 89% of the time. **What stands in the way of DenseNet's 6 s is its 374 flights.** They leave 0.34 s, and
transmission alone takes 0.45, since a short gate sends four fifths of its bits in one direction. Without any computation the scan would still take 6.1 s. Only [gates of two
flights](restart-and-bands.md#two-flights-per-layer) remove flights, for 0.4 s and 140 MB more, which would miss the target for bytes.

## A restart

Seconds from the kill of both servers, in the median run, with all three changes of the next table.

| Phase at the leader | ResNet-18 | Core-s | DenseNet-121 | Core-s |
|---|---|---|---|---|
| Start, known answer, plan and handshake | 0 to 0.79 | | 0 to 0.80 | |
| The OTs' bootstrap | 0.79 to 1.18 | 0.1 | 0.80 to 1.02 | 0.2 |
| Digests, after the weights and tile graphs | 0.95 to 1.64 | 4.8 | 1.40 to 2.97 | 10.5 |
| The first pads, which in this run started beside the digests | 1.18 to 1.56 | 1.2 | 1.48 to 2.54 | 6.6 |
| The first triples | 1.65 to 1.94 | 0.4 | 3.00 to 3.70 | 1.4 |
| Guard bits, and the client's next attempt | until 2.07 | | until 3.93 | |
| The scan | until 3.55 | 0.2 | until 10.48 | |
| **The limit:** the scan's, and the larger of the core-s on 14 cores and the mask's bytes | 1.8 | | 7.0 | |
| All three runs; the target | 3.36, 3.58, 3.55; 4 | | 10.2, 10.9, 10.5; 14 | |
| Release 0.2.1 | 4.23, 4.57, 4.52 | | | |

An earlier entry blamed the 1.3 s before the digests on the bootstrap and the load. A profile showed two other causes. The leader ordered nothing until the pair was ready, and that needs 256 data
connections at 5 Gbit/s, which it dials in eight rounds. The share was also read twice, since the session's load waited in the disk's queue behind the scrub's.

### Each change's own gain

ResNet-18's first result. Each row lacks only its change, and the rows alternated within each of the three runs.

| | Seconds | Verdict |
|---|---|---|
| All changes | 3.60, 3.68, 3.44 | |
| Without **filling the pool beside the dials and the bootstrap** | 4.17, 4.65, 4.06 | Kept: 0.6 to 1.0 s |
| Without **loading the active weights at startup** | 3.74, 3.91, 3.60 | Kept: 0.2 s |
| Without ordering the first pads beside the digests | 3.45, 3.92, 3.37 | No gain, so removed (c1236e6a has it). The product has the two others |
| Without all three | 4.47, 4.95, 4.43 | |
| Credit windows of 8 MiB instead of two round trips | 3.54, 3.96, 3.49 | No gain for this mask of 146 MB. DenseNet's was not timed |
| ResNet-50's idle scan without [row bands](restart-and-bands.md#row-bands) | 3.16, 3.15, 3.13 | They gain 0.13 to 0.19 s |

- Readiness is unchanged. Declaring it after the first round of dials was simpler, but a short pause could then have ended a session that reports itself ready.
- A follower that lacks only connections or OTs says so in its heartbeat, since it refuses orders during the ledger's catch-up.
- A server loads at startup only if all active versions fit its memory. The first version asked the placement, which a follower does not know, and so held weights that no session had reserved. A simulator test found that.
- The known answer ran beside the timing of the LPN tables in these runs. That timing has since been removed.
- The pool fills early only with more than 32 connections, which is 264 Mbit/s or more. With fewer, the gain would be only the bootstrap's 0.2 s. A first version did it always, and two simulator tests each had one
  late scan long after the session's start. Both depend on their seed: over 16 seeds, `LiveScansWithAPoolOfTwo...` failed in 3 without any change and in 2 with it, and `FloodOfALimitedSupply...` in 0 and 1.
  The first one's failures are an open weakness of the scheduling. The random scenarios have at most 4 connections, so only `EarlyRefillTest` crashes servers in that phase. Once, 300 scenarios
  ran with 33 to 125 connections, and had no violation. [A tenth of them now have 125](bugs/early-refill-is-not-simulated.md).

The next steps would be the 0.8 s before the session, and DenseNet's 0.6 s for its load and tile graphs.

## ResNet-50's bytes

Two trainings send 0.93 and 0.94 of release 0.2.1's bytes, against a target of 0.92, and two of DenseNet-121 send 0.79 and 0.77, against 0.82 (`model inspect`, default link, 32 MiB table). Short fractions save
ResNet-50 22 MB of generation, and its online bytes have grown by 9 MB with the out-of-range bit. These ideas for the missing 2 to 4.5 MB were derived, and none was built.

| Idea | Result |
|---|---|
| Merging the extension with the opening. With the mask `pad_0 + pad_1`, one correction gives the receiver the masked wrap bit, so the high bits travel twice instead of three times | It would save about 10 MB. But ring-LWE samples define the masks, and sending a chosen one costs the same bits again |
| The out-of-range bit beside the critical path, in any number of flights | About 20 bits instead of 24 to 33, for a second gate per layer |
| One OT for the extension's candidates | The sender could read both openings, whose XOR depends on the value |
| Opposite roles in the upper and lower rows, so that a short gate uses both directions | No bytes. Up to half of the 0.28 s of transmission, for one flight, and roles per row in every stage |
| A lower weight of latency | `--latency-target-s 10` gives 0.84, for 84 more flights. Tuning the default to this target would only move the miss to the latency |
| Hashed masks | About 6 MB, for a second scheme and 400 MB more per mask, which a restart would wait for |

## Bytes on the wire, and accuracy

With 32 and 8 MiB tables, `model inspect` gives ResNet-18 42.02 and 46.43 MB each way. Over four scans and their refills on a local pair, each server wrote 42.27 and 46.69 MB, with TLS.

`bench/scan/accuracy.py --seed 4407`, a seed that nothing was tuned to, on models that 8d5ae15f compiled. No scan missed the tolerance of 0.01 or lost its score.

| | Test scans; perturbed copies; copies with devices | RMS score errors | Largest |
|---|---|---|---|
| ResNet-18 | 310; 2,000; 1,000 | 0.0007; 0.0010; 0.0009 | 0.0063 |
| ResNet-50 | 310; 600; 300 | 0.0012; 0.0012; 0.0014 | 0.0037 |
| DenseNet-121 | 310; 600; 300 | 0.0007; 0.0008; 0.0007 | 0.0035 |

## Mutants for the new gates

A gate sends only through `OtGateBuilder`, which aborts on a reused mask. So a leak cannot be planted in a gate's description, and the mutants of the carry networks, the chained gates and the threshold
gates each remove one mask in the builder. Three more remove the builder's own checks. Others cover a `Threshold`'s width and domain, four ways of hiding the out-of-range bit, and the checksums of guard chunks and guard states, which two new
tests damage. The 14 mutants run in about 2 s together. No test reaches the line of `TwoPartySource` that reports a damaged draft.

## Details as of 0.4.0

With more than 32 data connections, the leader fills the pool once the records are copied, while it still dials. A
starting server loads its active versions at once, if all of them fit its memory.
