# After an outage, a flood keeps other hospitals late for good

**Found by** an independent tester of the core (a model). It was a regression of [the fix for late requests](late-requests-expire.md).

**Symptom.** During one hospital's flood, a server was down for 20 s. All 300 later scans of three gateways were late or pending.

**Cause.** A client with a request older than 15 s held its new scans while any client had an expiring request, which a flood always
has. It then used no token, so its held scans renewed its backlog.

**Fix.** A client yields only if its own backlog is past half of its deadline, and for at most two deadlines. After that its
requests are not expiring until its backlog is gone. A flood thus stops being expiring, and keeps its own new scans timely.

**Failed attempts.** With the first rule alone, clients with a deadline of 30 s stayed at a latency of 28 s. Giving their oldest requests
the tokens lost requests in an overload, and left the latency at 15 s. Ending the yield after several expiries depends on expiries,
which the promotion at 93% mostly prevents.

**Cost.** Beside a flood, a client with a short deadline is late for up to two deadlines after an outage, and part of its backlog
expires. A gateway's backlog gets a part of every fourth offer.

**Test.** `OtherHospitalsAreTimelyAgainAfterAnOutageDuringAFlood` and `BacklogThatIsFarFromItsDeadlineHoldsNoNewScan`.
`OnlyAClientWithABacklogYields...` keeps its assertions, and its old request now has a deadline of 100 s instead of 24 hours.

## A gateway's backlog

The same tester found that all 80 new scans of a gateway were late after an outage of 200 s, without any flood. A gateway submits a
request for 30 s at a time, and the router took that for the request's end. The first fix therefore left 167 of the 300 scans above late.
A request now also carries its final deadline, and only that makes it expiring (`BacklogThatIsFarFromItsTimeoutHoldsNoNewScan`).

## Tokens above a limited supply

While the backlog lasted, 17 of 450 simulated new scans were still late, and 2 of 300 on real processes. Tokens returned at a quarter of the pair's rate
in bytes, which exceeded a quarter of the dealer's supply, so the flood's tokens took the reserve of bundles. For 2 s after a refusal for lack of bundles, tokens now
return with each admission instead. None of those scans is late (`FloodOfALimitedSupplyMakesNoOtherScanLate`, which also replaces the
limit of 10% on the same run). A first form used the admissions' mean rate over 5 s. That starts at zero after an outage, and left 2 scans late.

**Still open.** A flood that saturates a server's network interface was seen once, on virtual machines. The fleet model shows the same
effect on links that fall to 250 Mbit/s: the other hospitals' p99 is 4.1 s with a flood, and 2.3 s without. Whether the cause is the same is not known.
The model's case has since been [fixed](../failures-at-the-peak.md#known-issues), and the virtual machines' was not repeated.
