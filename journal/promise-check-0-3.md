# Checking the promises of 0.3.0

A model that wrote none of the product listed the promises of the requirements and the manual, recorded clients under
load while nodes failed, and checked each record. The binary was a build of the main branch shortly before the release,
near 0c8763a1.

**No result was wrong, no confirmed scan was lost and no bundle served twice. ResNet-18 missed the recovery limit of 10 s.**

## The promises

| Promise | Source | Check |
|---|---|---|
| A result is exact | Brief | Logits, heat maps, masks, findings, the range bit and the reports' scores equal `twinfer reference`. Each scan is unique |
| No bundle serves twice | Brief | `twinfer audit`, the ledgers' rows, and the bundle ids of `twinfer load` |
| An accepted request gets its own result or an explicit failure | Brief | No confirmed id gets 404 or stays pending. Each failure has a documented cause |
| A request has one version | Brief | It never changes, belongs to the named model, and was active or pinned |
| Without a partner, requests wait | Brief | No attempt succeeds within an outage of its pair |
| An old or empty disk catches up | Reliability | A pair's ledgers end equal, and have each bundle of `twinfer load` |
| Recovery in 10 s, progress and isolation | Reliability | Each pair's first result after each fault. No request stalls, and no attempt fails without a fault |
| Memory is bounded, and no process crashes | Reliability | Resident peaks and exit codes |
| An outcome never changes, and a resend is the same request | Gateway, Corrections | All responses and reports of a request agree |
| A shared spool confirms nothing without its standby, and survives a failover | Spool | No confirmation within a database outage. The takeover time |
| A report needs the PACS's confirmation, and names the right patient | Corrections | The PACS's queries and documents. No withdrawn report arrives |
| A cancellation or an erasure holds, also across a restore | Patients, Spool | 404, no later report, and the refusal of a resend |
| A plain retirement fails no request | Lifecycle | Publications, activations, rollbacks and retirements run beside the faults |
| Usage and the access log are complete, and logs name no patient | Usage, Patients | Counts against the clients' records |

## Method

Each combination has 2 or 3 pairs with a round trip of 30 ms, two gateways and a mock PACS, as processes on one machine. For 170 s,
clients send bursts by synchronous and polled HTTP, tensors, C-STORE and STOW-RS at all priorities, and resend, correct, cancel and erase
some. `twinfer load` and `infer` run beside them.

A run must contain a server's kill, pause, old disk and empty disk, a cut link, a kill of all servers, and a gateway's kill, pause and
cut. Dealers add their kill and pause, and PostgreSQL a failover and a gateway's empty disk. Random faults fill the remaining time: kill loops,
drains, full, failing and stalled disks, the loss of both disks of a pair, and a PACS that refuses or aborts.

The recorder extends that of an earlier review, and is not in this repository. `bench/faults/promise_record.py` has only one model name.
The earlier checker did not read the ledgers, test that a pair fails closed, or notice a run that lacked a fault, so those checks are new.
After each run, up to 42 violations are planted in its record, one at a time. The checker found each one that applied to the record.

## Results

Two runs with new seeds, and three for ResNet-18, on 22 Zen 5 cores that other work kept at a load average above 100. The restored gateway ran twice for about
50 s. The last row but one has only kills, drains and resets, with one worker per server and unequal LPN tables, to end sessions at yield points.

| Models | Dealers | Spool | Gateway requests | Direct requests | Faults | Slowest recovery, s | Time limits missed | Other violations |
|---|---|---|---|---|---|---|---|---|
| ResNet-18 on real scans | No | PostgreSQL | 360 | 85 | 33 | **At least 14.2** | **136** | 0 |
| ResNet-18 on real scans | Yes | SQLite | 451 | 139 | 63 | **Over 12** | **1** | 0 |
| Four of `chest_small`, three per pair | No | SQLite | 747 | 159 | 41 | 5.2 | 0 | 0 |
| Four of `chest_small`, three per pair | Yes | PostgreSQL | 985 | 259 | 43 | 2.6 | 0 | 0 |
| A small U-Net with masks and SiLU, and a small transformer | No | PostgreSQL | 661 | 163 | 41 | 4.1 | 0 | 0 |
| The same | Yes | SQLite | 1,634 | 332 | 43 | 4.0 | 0 | 0 |
| A small CNN | No | SQLite | 349 | 145 | 69 | 3.8 | 0 | 0 |
| A small CNN; the gateway returns with a backup, then with an empty disk | No | SQLite | 352 | 0 | 8 | | 0 | 0 |

Of the 137 missed limits, 13 are late recoveries, 123 are requests that waited over 15 s without a fault, and one is a direct request that was
refused at its deadline. The first two runs timed a recovery only up to 12 s. In the record that was
examined, those waited in an outage's backlog, and an evaluation took 2.5 to 4 s instead of 1.6 s, so the pairs probably lacked CPU time. One run was so slow
that it ended without a server's pause. These runs cannot show whether the limits hold on free cores.

### The release, on free cores

The same eight combinations ran once more with new seeds, on `97ae2e21`, which has the release's product code. They ran side by side on 32 otherwise idle Zen 5 cores: 2,840 gateway requests, 603 direct ones
and 179 faults. **The checker found no violation, of a time limit either**, and it found each of its 280 applicable planted violations. The slowest recovery took 9.8 s for ResNet-18 without dealers, 3.5 s with them,
and at most 2.8 s in the other rows. So the missed limits above were mostly a lack of CPU time, but the 10 s have almost no margin without dealers, and the next section's issue stays.
In four combinations, `usage` lacked 6 to 9 of the 16 to 33 requests of `infer` processes that had exited, which the checker [allows](#allowed-by-the-checker). Those runs gave servers empty and old disks
without an archive. That is the likely cause, and was not confirmed.

Under load and by the runbook, that code also upgraded from 0.2.1 on both spools and in both modes, from 0.2.0 on both spools, and from 0.1.0. None of 1,769 uploads and 1,557 DICOM instances was lost, wrong or duplicated.

### A copied share delays the recovery

A server that lacks the active version copies its share first, at an eighth of the link's rate while the source runs scans. For
ResNet-18 that takes 3 s. Without dealers, the session's first weight mask and bundle follow. Each cell has three restarts, on the same busy machine.

| First result after a server's restart, s | With its disk | With an empty disk |
|---|---|---|
| With dealers | 4.2; 3.9; 3.8 | 5.6; 3.5; 4.6 |
| Without dealers | 6.9; 7.0; 7.9 | 9.7; **14.8**; 9.0 |

In three load runs a publication coincided with the copy, which then ended 10 to 14 s after the restart, and 2 to 3 s after the publication.
The two probably share the source's transfer rate. That would explain the late recovery with dealers, but was not tested alone.

The first guess was that inactive versions are copied first. They are not: with three of them, the times with dealers were 4.8 to 5.8 s.

### The latest changes

| Suspect | Trial | Result |
|---|---|---|
| DICOM values that are read in place, and the new resize kernels | 667 whole, truncated and padded files in 4 uncompressed or deflated syntaxes, JPEG and PNG, against 8d5ae15f | 503 equal results, and 164 refusals by both |
| Heat maps of 2^20 cells, and the smaller memory bounds | Both modes and spools with kills and an empty disk; without dealers at the least accepted `memory_limit_mib` | 12 of 12 exact, each with its report and overlay |

### Allowed by the checker

- A gateway accepted a few scans under the replaced version, while it was cut off or within a second of a pause.
- Usage counts were low in some runs, after servers had lost their disks. The check of their lower bound is waived after any server's kill.
- A report that was in flight at a fault had no `deliver_report` entry.

Not checked: secrets and reuse on the wire, which only `tests/faults` sees; power loss; packet loss; separate machines; a real PACS; HL7 and further
destinations; a restored PostgreSQL spool; two different scans under one SOP instance UID; and networks larger than ResNet-18.
