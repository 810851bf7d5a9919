# Hospitals without a backlog keep the others' requests at their deadline

**Found by** an independent reviewer (a model), who ran `BacklogAboveTheSpareCapacityDelaysNewRequestsInsteadOfExpiring` with seed 3.

**Symptom.** After a cut of 20 s at 90% load, one of 267 requests expired. Unrelated changes moved that loss between seeds, since for 25 s
most results of the backlog took 28 to 32 s, with a deadline of 30 s for their start. The three-pair fault test had as little margin.

**Cause.** Only clients with a backlog of their own held their new scans. The others kept their tokens, and took about 2 of the pair's 5.9
scans/s. The backlog had arrived at 4.5 scans/s and got less, so its oldest request kept ageing.

**Fix.** While three or more hospitals have expiring requests, the leader [tells all clients to hold their new live
scans](../../docs/internals/scheduling.md#what-happens-to-a-scan), in client protocol 9. One or two floods cannot cause that. An independent reviewer (a model) agreed that the flag reveals only load.
The fleet model now also passes the
leader's flags to its clients, which it had omitted. These are its results:

| Option | Expired: cut of 20 s, one pair at 5 scans/s, 40 seeds | Expired: two of three pairs down for 45 s, 20 seeds | New scans' p99 after a cut with ample capacity, s | Median in a lasting overload, s |
|---|---|---|---|---|
| Before | 166 | 751 | 2.42 | 2.45 |
| Expiring from half of the time that the outage left, and first for second offers | 166 | 751 | 15.8 | 2.45 |
| All hold from 4 hospitals, without a time limit | 27 | 0 | 2.42 | 21.3 |
| From 4, with the limit | 27 | 0 | 2.42 | 2.45 |
| The same, and every fourth offer only for expiring requests | 28 | 0 | 2.42 | 2.45 |
| **From 3** | 17 | 0 | 2.45 | 2.45 |
| From 2, which two floods reach | 14 | 0 | 2.50 | 2.48 |

The last two rows also gave expiring requests the second offers, which changed no figure with 4 hospitals and is not in the product.

**Cost.** Meanwhile all hospitals' live scans are late: the second case's median rises from 5 to 18 s. Urgent scans do not wait.

**Still open.** The first column is about 0.1% of its requests. An outage's backlog is expiring only from 85% of its deadline, and the
remaining 4.5 s do not absorb every burst of studies. Serving the oldest first from the end of the cut lost 8 instead of 17, and raised
the third column to 17 s, which `NoRequestExpiresAfterACutOfTwoThirdsOfItsDeadline` forbids. Tokens from 97% or never lost 14 and 24.
`NoRequestExpiresAvoidablyAfterACutNearTheCapacity` is the expected failure.

**Test.** `NoRequestExpiresWhileTwoOfThreePairsAreDownForOneAndAHalfDeadlines`, `LastingOverloadOfAllHospitalsKeepsMostResultsTimely`,
`simulated_backlog_near_capacity` (seed 3), and one test each of the router and the offers.
