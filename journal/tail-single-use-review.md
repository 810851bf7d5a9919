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

## Second review: later commits

A second independent reviewer (a model), who wrote none of the code, read these commits at b9043fa6. Nothing was built or run. **No bug of the product was found.**

| Change | Verdict |
|---|---|
| 35872b28, refusals at the timeout | Holds. The bundle is recorded and consumed once, as for any scan. The share, as an array or a seed, is wiped and replaced by the expansion of the zero seed. A deviating partner then chooses the whole input, but sees only masked values. An answered attempt sends no acceptance and no output share, so that server counts nothing. The client ends the attempt at the first refusal, so it cannot reconstruct a wrong result. The queue quota is released once |
| Its exemptions in the wire checkers | **Weaker**, as documented. Only `ScanOfARefusedAttemptDoesNotDependOnItsShares` would notice a share that is not overwritten. The checks of single use are unchanged |
| 628a7015 and d7cf758d, `BackgroundWiper` | Holds. A block has one owner, is unreachable once it is queued, and enters the buffer cache only after its wipe. A discarded task or a destroyed wiper also wipes it. The tasks have priority 0, so a leader's priorities cannot starve them |
| d75aee59, `SnapshotDetector` | Holds within its stated limits. After the handshake, each TLS record passes the check between its encryption and its write. The field offsets and the flag were not compared with a real device |
| 3cdecbfd, the temporary file | Holds. The key is fresh, no offset of the key stream is used twice, also after a failed write, and only ciphertext is written |
| b9043fa6, `no_early_dial` | Hides no bug. The mutant dials too late, so the session times out. A cut of 2.5 s does not set `may_fail_attempts`, so the exemption does not apply, and the resumed scan of the refused attempt violates `answered`. The unmutated test still fails on any violation. The mutant's pattern is **slightly weaker**, since any violation of `answered` now satisfies it |

### Objections

- **The simulator's checker finds a needless timeout only indirectly**, if an attempt was accepted or a refused one's scan runs. `check_attempt_update()` should report `kIsolation` for a refusal that starts with
  "the session is suspended" while `may_fail_attempts` is false. The mutant could then expect only `isolation` again.
- **`checker.py` exempts by the message alone**, also in a run whose faults allow no timeout. It should have the simulator's condition.
- **A refused attempt can count in `attempts`.** If only one server times out, and its suspension message is lost, the other sends and counts an output share after the resumption. No result exists. That fits the column's
  definition, but "Nothing was computed on the attempt" in `client.proto` holds only for the refusing server's share.
- A refused attempt whose scan runs later adds its wait, of up to 5 minutes, to `queue_seconds`. `send_acceptance()` should observe it only if `is_answered_` is false.
- Only the leader waits for its wiper before an order. The follower's pending bytes are in no account, so it can briefly exceed its memory limit. The security page still says "wiped at release".
- `infer` and the other commands read the snapshot generation only at their first handshake, and miss a restore before it. `main()` should call `get_snapshot_detector()`.
- The temporary file's checksum is a sum, so flipping the top bit of two words always goes unnoticed. That needs the user's own access or a faulty disk. A digest would detect it.
- The spill starts at 17 unprinted results, so its CPU and disk load depend on the printing time, and thus on the values. No scan waits for it, but they share cores, as with the printing itself.
