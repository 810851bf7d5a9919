# Reloading, revocation and remote status

**Problem.** Forty-four organisations share one cluster file, and a restart of a server ends its session, empties its
pool and reopens a 39 MB weight mask. A certificate renewal or one more dealer must not cost that on 128 servers.

## What a reload replaces

SIGHUP builds the whole new state first (cluster file, credentials, TLS context), and only then swaps it in, so a bad
file changes nothing. Watching the file was rejected: a certificate and its key are two files, and a watcher would see
one without the other. Tuning keys are not reloaded, since both servers of a session must agree on several.

## Revocation

| Option | Outcome |
|---|---|
| CRLs or OCSP | Rejected. They add a second distribution channel, and a failure mode when it is down |
| Certificate fingerprints in the cluster file | Rejected. An ECDSA signature (r, s) has the twin (r, -s), so a holder can change the fingerprint without the CA |
| Serial numbers per organisation in the cluster file | Chosen. They are inside the signed part, and the file already reaches every node |

Connections live for months, so checking only handshakes would not revoke anything. Each stream keeps its peer's chain,
and a reload checks it against the new trust store. A handshake that began under the old store repeats the check when
it finishes, which closes the race. This second check ignores validity periods. With them, the first reload after an old
certificate's expiry would end sessions that a renewal had deliberately kept. The price: expiry alone never closes a
connection, and removing an old CA closes those that still rest on it.

A revoked vendor certificate also invalidates the records that it signed, at a server's next start. Honouring records
from before the revocation would need a trusted time, which a thief of the key could forge.

## Replacing a CA

The runbook described this in two sentences that nobody had run. `tests/test_runbook.py` now replaces the CAs of all
five organisations, with two pairs and two dealers, while four threads send scans through a gateway. One run each, with a
linear model and no link delay:

| Procedure | Outcome |
|---|---|
| As first documented, with no step for the vendor's records | Each restarted server ignored the vendor's activation and retirement. The gateway kept its last resolved version, so its requests still succeeded and hid the loss |
| With `model renew-records`, and a restart of each renewed server and dealer | 1,212 of 1,212 results exact, the slowest after 0.08 s |
| The same without restarts | 1,170 of 1,170, the slowest after 0.10 s |

The restarts stay in the runbook. Without them, removing an operator's CA ends every pair's session at its reload, which
costs little here but would repeat every running ResNet-18 scan and reopen every weight mask together. Gateways need no
restart: they reconnect, and their requests are in the spool.

`model activate` could repeat an activation, but it stamps the current time, so a renewal from an outdated listing would
undo a later rollback. `renew-records` adds 1 to the sequence number instead, covers retirements too, and leaves other
vendors' records alone.

The renewal of a node's certificate began with "delete the old key". Until the CA answered, the node could then neither
restart nor apply a revocation. The new key now waits in `ROLE.key.new`.

## Draining

The first idea was for clients to skip pairs marked `draining`. That needs 400 gateways to reload before one pair can
be serviced. Instead the pair's own servers report themselves unready, which clients already handle. One operator can
drain a pair alone, and undo it. A draining dealer only leaves the servers' preference lists, so its orders finish.

A pair's id defaults to its position, so deleting a pair can renumber the others. The dealer matches orders by pair id,
and now drops a connection whose id changed. In `tests/test_reload.py`, at 30 scans/s, adding, draining and removing
dealers and draining a pair fail no request and start no session.

## Remote status

The metrics port is unauthenticated and should not cross organisations. Load reports reach only hospitals, and dealers
send none. A new certificate role, `monitor`, is answered by the node process before any service sees the connection, so
servers and dealers needed no change. The status carries the digest of the cluster file in use: without it, nobody could
tell whether a revocation had reached every node.

## Versions

The handshake offers a range of protocol versions in ALPN and selects the highest common one. That suffices for
messages, but not for the gates: two servers and a dealer must agree on those across three connections. Such a change
raises the minimum, and the upgrade then goes pair by pair. Naming the gate version in the session and in each order
would remove that limit, at the cost of shipping two sets of gates.

## Ledger exports

An export is the audit's own merge tables in a SQLite file. Merging is a set union, so exports of servers merge into one
per operator and again into the audit, with one code path. It holds ids only, so it can go to a third party.
