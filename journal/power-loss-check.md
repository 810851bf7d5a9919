# Power losses of gateways and databases in 0.4.0

## The question

Does a gateway of 0.4.0 keep each confirmed scan, outcome and erasure when its machine, its database's or all of them lose power?

One machine cannot answer this. A killed process leaves its unsynced writes in the page cache, and closes its connections.
The spool has gained tombstone files and a request log since the [last such check](promise-check.md).

The smallest fleet that answers it has seven machines: the clients with the PACS, each party's servers, two gateways, a primary and its standby.

## Method

Two runs of 008915ef on virtual machines with AMD EPYC cores (family 25, model 17), with `bench/faults/promise_record.py`, `promise_node.py` and `promise_check.py`. The [record checker](record-checker.md)
runs on one machine only, so **HL7, restores and rejection notes were not checked**. Two pairs without dealers served `chest_small` at 4 scans/s, through every interface, with corrections and erasures.
A power loss killed a machine's processes without closing their connections, and dropped their unsynced writes. PostgreSQL had `fsync` on. The stolen time was not recorded.

| Spool | Power losses, in order |
|---|---|
| SQLite | Each gateway; both; all servers within a second of an activation, and then both gateways; one gateway twice in 8 s; both |
| PostgreSQL | A gateway; the primary; the standby; both databases with both gateways; all servers; the other gateway; the primary for good, with a promotion |

## Results

**No confirmed scan or erasure was lost, no result was wrong, no outcome changed, and no bundle served twice.**

| | SQLite | PostgreSQL |
|---|---|---|
| Scans; corrections; erasures | 597; 53; 46 | 760; 66; 58 |
| Reports; repeated ones | 227; 1 | 290; 0 |
| Latency p50; p99; slowest, s | 0.19; 18.0; 56.0 | 0.30; 9.0; 10.8 |
| First result after the servers' return, s | 3.0 | 2.3 |
| First confirmation after a database's return, at most, s | | 2.6 |
| Violations | 0 | 77 of `prompt_refusal` |

That rule demands an answer during a database's outage. All 77 submissions fell into the outage in which both gateways had no power either, or were starting, so they got none. The rule is unchanged.
A scan took 0.3 s, so at most one was pending at each fault of the second run, which shows little about takeovers.
