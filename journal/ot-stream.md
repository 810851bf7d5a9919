# One OT stream for a session

## Problem

A session ran one pad job at a time, and a job ended with a chain of flights: a query and an answer for each iteration in
turn, an acknowledgement, and the next job's ready frame. For ResNet-18 that is over three round trips per bundle. The design
study scaled a pair to 30 cores with a tiny LPN table, and got 8.2 bundles/s with the cores 34% busy. Eight open orders alone
gave 8.1. A bundle also had 740 frames of 3.8 kB each way, a third of a scan's frames.

## Options

| Option | Outcome |
|---|---|
| Several independent streams, as in the design study's patch | 23.5 bundles/s with four, in its scaled run. Each stream has its own `delta`, 154 MB, a bootstrap of 38 MB, a further guess for a deviating partner, and two more tables in the L3 cache. Not taken |
| A job for a bundle's segments, and another for its check | No change to the engine. But the next segments would wait for the last segment's flight and for a ready frame: 30 ms beside about 35 ms of work on 14 cores (formula). Not built |
| One job for the whole session | A job is a fixed list of tasks with one due time, and bundles differ by model. Not built |
| **A task may wait for a milestone of the previous job of its kind** | Chosen. It took 40 lines in `JobTable`. A pad job has three milestones: all segments written, all read, and its verification |
| Iterations that continue across bundles | It would save the refill of a shortened iteration: 2.6% of the rows with `ferret_b12`, 1% with `ferret_b11`, and less with the others (formula). Each job would need its own description. Not built |

On the simulated clock, eight bundles now take five flights together (`NoFlightSeparatesConsecutiveBundles`).

## One check per bundle

A query used to wait for the previous iteration's check, because that iteration makes its masks. With `ferret_b9` a direction
has 16 iterations, which would be half a second. The wait protected nothing:

- A query is a sum of choice bits with public coefficients, under masks that are choice bits too. No correction changes a
  choice bit, in that iteration or a later one, and a test compares them over three iterations of random corrections. So an
  unchecked mask hides as well as a checked one.
- What a deviating sender learns is whether a check has passed. The receiver verifies the jobs in their order, and stops at
  the first failure. So the sender still gets one test, which passes with probability 2^-n for `n` guessed bits. That test now
  spans the noise of several iterations, as in emp-ot's `SilentFerret`. Neither has a published proof.
- A bundle's base comes from the previous job, so the order of the verifications also keeps a corrupted base from yielding
  accepted pads. `verify_answer()` aborts if it is called out of order.

## Frames

| Option | Outcome |
|---|---|
| **Segments four times as large** | Chosen: 185 frames and tasks instead of 740, and a quarter of the masks, which makes the base 3% smaller. A task takes about as long as a triple's |
| Tasks that fill a buffer, and a further task that sends 16 segments | 46 frames with `ferret_b12`, but no fewer tasks. The other sets' frames are 28 to 92 kB already. Not built |

Those frames exceed the 16 KiB from which the workers prefer a task, to keep the link busy. A later job's segments would then
have starved an earlier job's verification and the triples. So a pad job declares that it is bound by the cores.

## Measured

`supply_benchmark` runs both servers' pad jobs on one Zen 3 VM (family 25), for 99.6M OTs and a 30 ms round trip. It also allocates
and wipes both drafts on one thread. Medians (and ranges) of three alternating runs:

| Pad jobs | Workers per server | Bundles/s | Busy ns per OT |
|---|---|---|---|
| One at a time, the first kernels, `ferret_b12` | 14 | 2.0 (2.0 to 2.4) | 51 (43 to 55) |
| Four open, syndromes, `ferret_b12` | 14 | 2.6 (2.3 to 3.0) | 49 (42 to 55) |
| `ferret_b11` | 14 | 4.6 (4.4 to 4.9) | 25 (24 to 26) |
| `ferret_b10` | 14 | 5.8 (5.7 to 5.9) | 19 (18 to 19) |
| `ferret_b9` | 14 | 6.0 (5.8 to 6.1) | 17 (16 to 17) |
| One at a time, the first kernels, `ferret_b12` | 4 | 0.96 (0.95 to 1.17) | 34 (27 to 34) |
| Four open, syndromes, `ferret_b10` | 4 | 2.6 (2.6 to 2.7) | 14 (13 to 14) |

The first two rows have equal busy times, because both wait for memory. So their ratio is about the stream's own gain, 1.3, though
the ranges touch. The smaller tables give the rest. A server of the previous release took `ferret_b11` on this processor, which
its benchmark cannot run, so the first row is not that release's default. These cores never reach the former limit of 8.2 bundles/s.
