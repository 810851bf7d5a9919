# A session that outlasts its connections

## Problem

A cut of 60 s between the operators ended every session, and with it every pool. The pairs then met their largest demand with no bundle: on 64 pairs the first result took 15.6 s, the
backlog 136 s, and new scans had a p99 of 5.74 s ([Failures at the peak](failures-at-the-peak.md)). Cuts of only 2.5 s also failed accepted attempts, because TCP's backoff prolonged them
beyond `session_timeout_s`.

## Options

Only the last was built. The others were rejected by reading and arithmetic.

| Option | Verdict |
|---|---|
| Keep the connections, with a longer timeout | With a first timeout of 0.23 s, TCP retransmits at 58.6 and 117 s. `TCP_RTO_MAX_MS` needs Linux 6.15, and firewalls forget idle flows |
| Give unused triples and bundles to the next session | Each server must reconcile its pool with the partner's, and with both ledgers. A batch would name a weight mask of another session, which the audit refuses, also that of earlier releases. The OT state cannot move while a job is incomplete |
| Generate faster after the cut | The cores and the link are already the limit then |
| **Keep the session, and continue its message streams on new connections** | To everything above `PeerLink`, a cut is a pause of the partner, which the product always had to survive |

## Mechanism

Each connection of a session is one stream. Both servers count the messages that they have processed on each, acknowledge the counts every 25 ms, and keep each sent message until it is
acknowledged. A *suspended* link sends nothing, and discards what arrives, so its counts are final. The leader dials every 0.5 s, both servers exchange their counts on the new
connection, and each stream continues with the first message that its receiver has not counted.

The leader starts to dial after a quarter of `session_timeout_s` without a control message, and suspends only once a new connection is open while the old one is still silent. So a short
cut fails nothing, and a pause replaces nothing. Accepted attempts still fail after `session_timeout_s`.

## Why nothing is used twice

1. **No secret moves, and no state goes back.** The session, its id, its pool, its engine, its OT state and its sequence of records are the same objects before and after. A resumption changes only
   sockets, and the counts only grow. So every check that enforces single use stays in force unchanged, on each server and from its own state: a bundle leaves the pool when a record names it,
   the record is synced before the first frame, and the engine computes each message once and refuses a repeated frame.
2. **A retransmission is a copy.** It is sent from the bytes of the first transmission, and nothing is computed again. A partner that states too low a count gets bytes that it was already sent, or a refusal.
   A count above what was sent ends the session.
3. **A partner gains only a delay.** Whatever it sends after a resumption, it could have sent on the old connections, since both reach the same handlers. It could already hold a session open with heartbeats alone.

| Case | Outcome |
|---|---|
| Only one server has recorded or accepted a batch | The proposal or the acceptance is a message in transit, and arrives once. Both ledgers still hold prefixes of one sequence. If the session ends instead, the next one's catch-up applies, as before |
| Either process restarts, or a second copy answers | It lacks the session. The request is refused, the survivor wipes its own, and a new handshake follows |
| Someone has a server's key, and reads the session id from a ledger export | Each side must show a token, which is a hash of both nonces and its party. Those never leave the pair's memory and its first connection |
| A checksum or an OT check fails, or a message breaks the protocol | The session ends as before, which deletes the tokens. It takes both servers to resume, so it does not matter whether the partner hears of it. Failed checks are counted as before |
| A request or a data connection of an earlier resumption arrives late | Each has a number, and the follower takes only a higher request and a current data connection |
| The ledger and the audit | They see one session. No format or rule has changed |
| A version is activated or retired during the cut | After each resumption the servers exchange their lifecycle records, as at a start, and admit nothing before. No attempt from before a timeout gets a result |
| A certificate is revoked or expires during the cut | Each new connection has a full TLS handshake. A refusal, like any error but a lost connection, ends the session. Bundles of a revoked dealer are dropped before the next admission |
| The partner is of release 0.3 | Its hello lacks `can_resume_session`. Nothing is kept or acknowledged, and silence ends the session |
| A process is restored from a memory snapshot | It [exits before any write](bugs/memory-snapshot-repeats-secrets.md) if its hypervisor reports that, and is otherwise still excluded. An honest partner's counts expose a snapshot that is older than a message that it has received. Two snapshots from the same cut do resume, and only the ledgers, unless they were restored too, then refuse the second use |

## Measurements

`run_scenario.py region_cut --pairs 1 --failure-s 20 --duration-s 170` with ResNet-18, 4 cores per server, on 32 Zen 4 cores that builds and tests shared at a load average of 60 to 300. The pair then served only
1.0 to 1.5 scans/s, and its median was 2.7 s or more even before the cut. **So these runs compare the builds, and do not decide the goals.** Each row is one run, in this order, and every result was exact. All precede the
deadline order of late requests. The last run's counterpart got no cores.

| Build | Scans/s; seed | Median before the cut, s | Bundles at its end | First result, s | Backlog gone, s | New scans from 15 s on: p50; p99, s |
|---|---|---|---|---|---|---|
| Resumption | 1.4, overloaded; 1 | 3.71 | 27 | 4.0 | Never: 8 of 118 expired | 17.0; 200 |
| 3829d192 | 1.4, overloaded; 1 | 4.66 | 0 | 9.4 | 198 | 144; 189 |
| Resumption | 1.4, overloaded; 1 | 2.75 | 36 | 3.0 | 180 | 10.7; 164 |
| Resumption | 0.78; 1 | 2.72 | 43 | 3.1 | 87 | 3.07; 14.5 |
| 3829d192 | 0.78; 1 | 2.68 | 0 | 8.5 | 110 | 2.77; 15.9 |
| Resumption | 0.78; 2 | 2.82 | 42 | 3.3 | 84 | 3.07; 14.1 |

The first result no longer waits for the OT bootstrap, the weight mask, its digests and a bundle. What remains is about one scan's latency, and by arithmetic up to 0.5 s for the next dial, 0.4 s for four rounds of data
connections, and the client's own reconnection. These were not timed apart. We expected the backlog to empty the pool at once, but the pool fell by only 0.3 to 0.4 bundles/s: with so little slack, spare capacity
limited the drain. Half of the new scans were late, as a third or more were before the cut. The CPU time of keeping and acknowledging messages was not measured.

## Cost

- **Secrets stay longer.** A silent partner's session was wiped after 5 s, and now after 5 minutes. That includes the shares of the scans that were running. They continue after a resumption, since the engine cannot
  cancel a scan on both servers, but their attempts have failed, and no output share is sent or counted. A connection that closes while the partner is heard, as at a crash, still ends the session at once.
- **A refused attempt can still use a bundle**, if its proposal was in transit. A refusal promises that nothing is computed on the attempt, so its share is replaced by public values. The wire checkers
  cannot see that and exempt these refusals, and `ScanOfARefusedAttemptDoesNotDependOnItsShares` covers them. The first version left such attempts unanswered, which [was wrong](bugs/resumption-answers-old-attempt.md).
- **Unacknowledged messages** are outside the memory account, like the socket buffers that they duplicate. Above 1/32 of `memory_limit_mib` they are dropped, which only makes a resumption fail until the partner has them.

The [independent review](tail-single-use-review.md) has further objections.
