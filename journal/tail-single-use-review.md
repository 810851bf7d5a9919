# Review of single use with resumed sessions and pads in parts

An independent reviewer (a model), who wrote none of the code, read two changes against the [security page](../docs/internals/security.md) and
[Sessions](../docs/internals/sessions.md), and then ran faults on real processes:

1. [A session continues on new connections](session-resumption.md): 03da336e, f3afdccf, 931706d8, and the fixes in c82232c0.
2. A bundle's pads come from several OT extension runs: 640bb076, 365b7257, 98cdefa1 and 539cb9e4.

**Neither change reuses a mask, triple, bundle, OT or nonce, or gave a wrong result.** The first had two bugs, which are fixed.

## Verdicts

Each follows from one server's own state. Those on a deviating partner, failed checks and wiping are by reading only.

| Property | Resumption | Pads in parts |
|---|---|---|
| Single use | Holds. The pool, the records and the OT bases never go back. A retransmission is an immutable buffer that was already sent, under new TLS keys | Holds. Each part reserves the next iteration numbers of the server's own base, and draws its own seed. Its batches start at the server's own count, and the draft aborts if a block is stored twice or is missing |
| Secrecy against a deviating partner | Holds. False counts get a copy, or end the session. An expired attempt runs on a zero share, which is an input like any other under its mask, and that server sends no output share | Holds. A leader chooses only the order and the sizes of parts. The follower refuses a size of 0 or beyond the remainder. No secret depends on a job's id, and a collision with a running job ends the session |
| Three failed OT checks | Holds. A failure is recorded and deletes the tokens, also while the link is suspended | Holds. There are more checks, but each waits for the previous one, and the first failure stops the engine. A session still gives one failed guess. No pad is read before all parts have passed |
| Ledger and audit | Unchanged | Unchanged |
| Revocation and reload | Holds. Each new connection has a full handshake | Not affected |
| Retirement and restriction | **Was broken**, see below | Not affected |
| Wiping | **Weaker**, and documented: 5 minutes instead of 5 s, also for scans and for the loaded weights of a deleted version | Holds. The consumed base is now wiped after each part |
| Memory limit | **Weaker**, and documented: up to 1/32 of the limit more, outside the account | Holds with an honest leader. A deviating one can keep 80 orders open instead of 48 |

## Bugs

| Bug | Runs |
|---|---|
| [An attempt from before the cut got its result after the resumption](bugs/resumption-answers-old-attempt.md). 19 s after a confirmed `model retire --force` or `model restrict`, three requests got results | With a deadline beyond the cut, both of 2 runs. With a shorter one, the servers evaluated 3 scans that the client had reported as refused, in both of 2 runs. Not with 6846efb1 (1 run), nor after the fix (2 runs) |
| [An overflow during a resumption skipped messages](bugs/retransmission-skips-messages.md), found by reading. The counts then differ, so the next resumption repeats a frame | With a limit of 80 or 96 MiB and two data connections that open 1 s late, 1 of 41 cuts ended the session with `repeated frame`. None of 15 did with 1,000 MiB, and none of 15 after the fix, which is too few to confirm it |

## Runs

One pair served small models through a TCP proxy, which held one or both directions for 1.5 to 11 s, and once for 70 s. Afterwards the former connections
recovered at once, recovered late, stayed silent or were reset. During the cuts a server was paused, killed, drained or reloaded, or a version was activated and
retired. Further cuts and late data connections hit the resumptions.

| Runs | Faults | Results | Outcome |
|---|---|---|---|
| 7, of which 2 with dealers, and 4 with a second model whose target was 20 s | 72, with 68 resumptions | 1,540 | Each equals the plaintext evaluation. The wire checker and the audit found nothing, and `usage` counted 1,562 attempts. In two runs, 990 pad jobs served 684 bundles |
| 2 with a leader or a follower of 3829d192, and both models | 12 | 294 | Exact, and the audit passed. Silence ended the session, as before |
| 4 in which either server revoked its suspended partner, with open or reset connections | 4 | | No resumption. A new session followed the readmission |

While the load lasted, a pair served again within 9.7 s of the end of each fault, on 32 cores with a load average of about 110.

## Changed tests and checkers

| Change | Verdict |
|---|---|
| `RetransmissionFilter` in both wire checkers | As strict for secrets. It exempts only a sender's identical bytes, whose header names the session and the flow, once per resumption. It does not notice the retransmission of a processed frame, but the engine does, and a test shows that |
| `checker.py` takes the first acceptance of a record | As strict. The follower has synced the record by then |
| Watermarks per server, and no check of a hello without a nonce | As strict. The product refuses such a hello as a handshake |
| `LongPause...`, `LongOneWayPartition...` | **Weaker with the product.** After 6 s only accepted attempts must have their answer, and memory is checked after 5 minutes. Together with the wire checker, they missed the first bug. `LongCutAtAnyTimeEndsEachAttemptAndKeepsTheSession` now covers it |
| Stalled connections in random scenarios | An addition. Short cuts omit limits below 16 MiB, so they seldom meet an overflow |
| e3e9e0db | As strict for its subject: each dealer must have a bundle, and exactly the revoked one's are dropped. It no longer asserts that two dealers get equal halves |
| The tests of 640bb076 and 98cdefa1 | Nothing was removed. The test of a failed check also covers parts, and a disabled test is enabled |

## Objections and leads

- A follower whose connections are already closed keeps its session for the 5 minutes after it has revoked its partner, and so does one that its partner has revoked. Nothing can use the session, but a revocation could wipe it at once.
- An attempt that was not yet accepted waits for the end of the cut. A client with no other pair learned of a retirement after 25 s instead of 7 s.
- The wire checkers tie only a bundle's last part to its guard bits, since only that job has the bundle's id. The order of the checks implies the others.
- The follower does not limit the open parts. A deviating leader can start one per iteration of each order, outside the follower's memory check.
- A draining follower drops a request for a resumption, after the leader has given up connections that might have recovered. So a drain beside a cut of over 1.25 s may fail accepted attempts. This was not isolated.
- Two memory snapshots from one cut can resume, so the exclusion of snapshots matters for longer than before.
- Not run: a cut beyond 5 minutes, lost packets in place of held bytes, parity, a dealer's revocation or a certificate's expiry during a cut, gateways, several pairs, and large models.
