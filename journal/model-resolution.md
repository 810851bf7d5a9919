# Resolving a model name

**Problem.** A starting client took the active version from the first server that answered. A server with an old disk, or a pair
that was down during a rollback, then gave it the replaced version until a later poll. The [promise check](promise-check.md) found
this by reading. Writing the tests showed a second case: six denials failed a name, and one near server with an empty disk could
give all six before a distant one had connected. Six of the seven tests in `model_resolver_test.cc` fail on the old code.

| Option | Outcome |
|---|---|
| A read quorum | Rejected. An activation is confirmed by four servers, so a client would need all but three of the fleet |
| A server answers only once it has a session | Rejected. Both servers of a pair can have missed the activation, and a gateway could accept nothing while one server of the only pair is down |
| A server answers only after a round with its operator's servers | Rejected. That server may be as stale, and with one pair there is none |
| Ask every connected server, and wait longer the fewer have answered | Chosen, and the only one built. No message changes. The rule is in [Hospital commands](../docs/reference/lifecycle.md#the-active-version) |

With all servers up, the cost is the round trip to the farthest one, to which a scan needs a connection anyway: the test resolves
within 0.2 s of the client's start at 30 ms, in simulated time. With fewer than two ready pairs and a server missing, the first
request of each client waits 2 s. That includes every `twinfer infer` on a cluster of two pairs with one server down.

An error answer also carries the server's activation sequence. Ignoring it would return a version that one server already knows
to be replaced, so the client waits for the share to be copied. At the 6 s timeout, a single recent answer gives `kUnavailable`
and not its version: the first server to return from an outage is no more likely to be current than any other.

**Left.** If all servers that answer in time are stale, the client still uses the replaced version. So does a running client that
was cut off during an activation, until a poll reaches a current server.

The sequence number in an answer was later replaced by the vendor's signed records, which a gateway also stores. See
[Owners](model-owners.md).

## Details as of 0.4.0

A gateway stores the records, and carries none to another cluster. It tells clusters apart by `cluster_id`, or else by
the first eight leaders' addresses. If it cannot tell, it refuses the affected scans until one server has the record or
a majority has answered without it.
