# Gateway and database failover on separate machines

Release 422826b lost 3 confirmed scans with a gateway's machine (fault 25). The shared spool's own tests run on one machine.
This is an independent check, by a model that wrote none of the gateway before it, of what clients and the PACS see when
machines fail.

## The promises

| Promise | Source | Check in `bench/faults/promise_check.py` or `tests/harness/promises/failover.py` |
|---|---|---|
| Every confirmed scan gets its exact result, without a resend | Requirement | `answered`, `exact` |
| Every confirmed DICOM scan gets its report, in its own study and patient | Requirement | `answered`, `report_study` |
| No outcome changes, on either gateway. Every copy of a report is equal and has one UID | Requirement, dicom.md | `stable_outcome` |
| Another gateway takes over within 10 s | Requirement | `takeover` |
| Nothing is confirmed, shown or reported while the standby cannot have it | spool.md | `replicated_first` |
| Gateways then refuse within seconds, and find the primary again by themselves | spool.md | `prompt_refusal` (15 s), `database_recovery` (10 s), `node_recovery` |
| Any gateway answers for any request. A valid scan gets no permanent refusal | spool.md | `statuses` |
| An equal resend is the same request, with no second report. Other contents under a key get 409 | gateway.md | `idempotency`, `statuses` |
| A correction supersedes its original and stays current. Its report has a new UID and names the predecessor | gateway.md, dicom.md | `corrections` |
| A request keeps its priority, and a resend raises a pending one's | gateway.md | `priorities` |
| A request keeps its version | gateway.md | `one_version`, `request_options`, `active_version` |
| No log or database dump holds an identifier, and no input remains | spool.md | `private_logs`, `private_storage` |
| A request that is evaluated again reuses no bundle | reliability.md | `single_use`, `durable_ledgers` |

`takeover` is stricter than the lease: every scan that was confirmed before the fault must have its result at a client, or its
report at the PACS, 10 s after it. `tests/test_promise_check.py` plants 44 violations in real local records, 12 of them new for
corrections, priorities and failover, and the checker finds each.

## Method

Nine AMD EPYC virtual machines: 2 gateways and 2 PostgreSQL 15 servers with 2 cores each, 2 pairs without dealers with 8 cores a
server and 10 ms added to each server's packets, and one machine for the clients and the PACS. The model is `chest_small`; a scan
takes 0.5 to 0.8 s. HTTPS and the database's connections use TLS. The machines have no systemd, so `pg_ctlcluster` stood in for it.

```sh
bench/faults/promise_record.py --record record load --shared-spool --rate 8 --duration-s 215 --timeout-s 90 --seed 2 \
    --pacs-delay-s 0.3 --lost-gateway 1 ...
bench/faults/promise_check.py --record record --pairs 2 --gateway-fault TIME --database-outage START END ...
```

Scans arrive by C-STORE, STOW-RS, both kinds of upload and V2, each with its own noise and so its own result. A fifth are urgent,
a twelfth are backfill, and half of those are raised. A seventh are resent to the other gateway. Two sevenths of the DICOM scans are
corrected within 3 s, in the patient ID or the pixels. A client retries on the other gateway, and polls both. After the load, every
scan is polled and sent again. A power loss drops unsynced writes. A destroyed machine answers nothing.

## Runs

| | Run 1 | Run 3 | Run 4 |
|---|---|---|---|
| Commit | 73c2bc0 | 0bc8d28 with fixes 1 and 2 | 5819683 with fix 3 |
| Load, and seed | 235 s, 1 | 215 s, 2 | 215 s, 2 |
| Scans, of which corrections | 2,083, 183 | 1,878, 164 | 1,878, 164 |
| Exact results seen; wrong or changed | 2,022; 0 | 1,878; 0 | 1,878; 0 |
| Reports; withdrawn; further copies | 734; 82; 4 | 661; 74; 3 | 667; 68; 7 |
| **Gateway faults:** last pending scan done after (scans pending, and those that took over 4 s) | | | |
| Paused for 24 s | 6.36 s (4, 3) | 6.15 s (5, 1) | 2.61 s (6, 0) |
| Power loss | 7.34 s (59, 25) | 7.86 s (42, 22) | 6.51 s (29, 16) |
| Destroyed | 6.41 s (4, 3) | 6.43 s (3, 1) | 6.55 s (3, 1) |
| **Database faults:** both gateways confirm again after; refused submissions; the slowest of them | | | |
| Cut from the standby, for 20 s in run 1 and then 30 s; from its end | 7.10 s; 362; 10.74 s | 1.15 s; 463; **none within 15 s** | 0.98 s; 1,443; 6.93 s |
| Power loss of the primary; from its start command | 3.18 s; 172; 3.61 s | 2.14 s; 185; 0.11 s | 0.92 s; 188; 0.09 s |
| Primary destroyed; from the promotion command | 2.41 s; 144; 5.65 s | 2.11 s; 106; 5.79 s | 2.12 s; 189; 5.80 s |
| Violations | **`replicated_first` 4**, `answered` 61, `coverage` 2,031 | **`prompt_refusal` 1** | None |

Run 1's `answered` and `coverage` were the recorder's fault. Its final pass kept polling the destroyed gateway and ran out of
time. All 61 scans were corrected C-STORE originals with a withdrawn report, whose outcome only that pass reads, and all their
corrections had reports. `--lost-gateway` fixed that. Run 2 was stopped after 80 s and not checked: its fault schedule had started 43 s
late, so the last fault would have missed the load. A 20 s trial without faults preceded run 1. In run 4 no
confirmed scan waited for the paused gateway's lease, so runs 1 and 3 are the evidence for that takeover. Fix 3 is b083e06.

## What was wrong

1. **A paused gateway filed a report under the wrong patient.** A sender times out, sends the image to the other gateway, and then
   corrects its patient. The first gateway resumes, reads the old copy from its socket, and takes it for a move back from B to A.
   Run 1 did not hit this, since a copy must be in flight at the pause. Writing the `corrections` check suggested it, and
   `test_submission_that_waited_in_a_paused_gateway_does_not_undo_a_correction` reproduced it by STOW-RS and by C-STORE.

   | Option | Verdict |
   |---|---|
   | Compare the receipt's time with the stored version's | Misses a copy in the socket's buffer, which is read after the pause. After a clock step it refuses for days |
   | Refuse whenever the stored version is newer than the gateway's last commit | Refuses a correct correction that follows its original within the 250 ms poll interval |
   | A submission supersedes nothing once its sender has closed the connection | Chosen. The kernel takes the FIN while the process is paused |
   | Nor if it is over 2 s old by the spool's clock, and the stored version has a later event number | Chosen too, for a FIN that does not arrive. `DelayedOrAbandonedSubmissionDoesNotUndoACorrection` |

   One case remains: a copy that the gateway reads only after it has reached the database again, on a connection that is still open,
   as after a frozen virtual machine or behind a proxy. DICOM has no revision number that could order it.
2. **A waiting poll showed the state from its start** (run 1): `pending`, 9.5 s into the cut. The standby had that state, so nothing
   could be lost, but the manual promises 503. A poll now reads the spool again at its timeout. A synchronous upload keeps its 202,
   since its sender needs the id. Test: `test_poll_that_times_out_without_the_standby_shows_no_earlier_state`.
3. **Refusals queued** (run 3). Each operation waited for up to two commits that could only time out, and held a handler thread. A
   backfill upload got no answer in 15 s. After two failures in a row, one operation now tries the database, and the others fail at once.
   One failure is not enough, since a mere reconnection would then refuse scans. Test:
   `test_submissions_do_not_queue_behind_commits_that_wait_for_the_standby`, whose 200 refusals took 48 s before.
4. **The runbook.** It copied the standby before it set `synchronous_standby_names` and `wal_keep_size`, so the promoted server had
   neither, and committed alone before the command that was said to allow that. After run 1's cut, commits stayed blocked for 7 s,
   probably until TCP's next retransmission. The settings now go on both servers, with 5 s replication timeouts: 1.15 s after a longer
   cut. It also assumed `ssl = on` and Debian's certificate, which the machines' preinstalled package lacked. Run 4's standby was set up
   by the page's own text, with its own certificate.
5. **The tools.** The checker read STOW-RS request ids from Retrieve URL, which is now empty, so it had stopped comparing them.
   `tools/create_fleet.py` demanded dealers.

## Not checked

The order in which priorities are served, since the pairs were never saturated. Two faults at once, a former primary that returns, a
gateway that is cut off from the database alone, a frozen virtual machine, a rollout during a fault, a real PACS, and failed requests
with their retries. A synchronous client still notices a lost gateway only by its own timeout, 55 s here.
