# A backlog of an overload starts too late to meet its deadline

**Found by** the project's fault test with three pairs and 3 scans per weight mask, which had been marked as an expected failure.

**Symptom.** With two of three pairs down, new scans took 1 to 2 s while older requests waited for 28 to 30 s, and some expired. On a
busy machine the healthy pair served 2.8 of 5 scans/s. In simulation, 4 to 7 of about 590 requests expired on each of three seeds.

**Cause.** A request became expiring at 85% of its deadline. That suits an outage's backlog, which the spare capacity drains. An
overload has no spare capacity, and 4.5 s of the pair's time did not serve the requests that expired together.

**Fix.** A request that has waited although a pair was ready is expiring from half of its deadline. Expiring requests also get the
offers before those that have just become late.

| Option | Expired, seeds 0 to 2 | The tests that protect new scans |
|---|---|---|
| 85% | 7, 4, 5 | Pass |
| 66%, or **50%** | 0, 0, 0 | Pass |
| 50%, and tokens from 66% or 50% | 2 or 4 with seed 0 | Not run |

**Cost.** In that simulation, 4.9 to 5.3 results per second are timely instead of 5.7 to 6.1. In the fleet model's cut of 20 s, new scans
keep a p99 of 2.25 s, but their p99.9 rises from 3.4 to 5.5 s, and the slowest takes 19 s instead of 4.4.

On real processes the fault test then passed ten times in a row, on 8 shared cores at a load average of 75 to 195. Its slowest request took
21 to 26 s in nine runs, and 30.3 s in the run with the longest faults. Its marker is removed.

**Test.** `NoRequestExpiresWhileTwoOfThreePairsAreDown`, and `test_every_kind_of_fault_keeps_the_promises[3-0-5-3-0]`.

After a cut of 20 s at 90% load, one of 267 requests still expired with seed 3. [That had another cause](new-scans-outrun-backlog.md).
