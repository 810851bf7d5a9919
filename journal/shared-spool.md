# A spool that outlives its machine

**Problem.** In a soak, one gateway's machine failed: 3 scans with DICOM Success never got a report, and 4,294 results were
gone (fault 25). The spool also trusted its disk and its clock (26), and a restored copy changed outcomes (31).

## One logic for two databases

| Option | Why not |
|---|---|
| A `Spool` interface with two implementations | Every rule twice, and the default one would get all the testing |
| Row locks and `SKIP LOCKED` in PostgreSQL | SQLite has neither. A resend touches rows that do not exist yet, so it would need its own lock anyway |
| **Serial transactions in both**, by one advisory lock, with group commit | Chosen. PostgreSQL then behaves as SQLite does, and one set of statements serves both |

The price is one commit at a time for the whole hospital. With 100 scans/s, most of them backfill, one gateway made 75 to 110
commits a second, and the groups grew instead of a queue. Two gateways do not share groups.

A statement's error is sticky: later statements do nothing, and the commit returns it. The first sketch returned a `Result`
from each statement, which could not tell "this row is damaged" (carry on) from "the connection is gone" (stop).

## What the standby has

PostgreSQL hides a commit until the standby acknowledges it, with three exceptions: a cancelled wait (the client gets
**success** and a warning), a terminated backend, and a restart of the primary. After each, a plain `SELECT` shows a row that
a promotion would lose, so a resend would be confirmed as a duplicate of it.

| Option | Why not |
|---|---|
| Read from the standby | Needs to know which server is synchronous |
| Compare `pg_current_wal_lsn()` with `pg_stat_replication` | Needs a monitoring role, and repeats the server's quorum rules |
| **Every transaction writes the spool's state row**, reads too | Chosen. The log is sequential, so its acknowledged commit covers all that it read. Any warning is an error |

So without a standby nothing is shown at all, not even old results. `test_commit_that_the_standby_lacks_is_neither_confirmed_nor_shown`
causes all three exceptions. Its first version never got an unreplicated row: an upload with a key fails at its lookup,
before the insert.

libpq always tries a URL's hosts from the first. A former primary that still accepts connections would keep the gateways for
ever, though it cannot commit. So the gateway connects to one host at a time, and moves on after any error.

| Event under load, six clients, all on loopback (one run each) | Time |
|---|---|
| A gateway is killed, or paused: until every confirmed scan has its result and report | 6.2 s, 6.3 s |
| Promotion after a crash: until 20 more uploads are confirmed | 0.9 s |
| The same after the primary's processes were stopped, or while it still runs | 4.6 s, 4.1 s |

A gateway that stalls inside a transaction holds the lock. The server ends its session after 2 s. That timer does not run in
the middle of a message (by reading the protocol; not reproduced), so each new connection also ends such a session.

## Leases

One heartbeat per gateway would be cheaper than a lease per row. But after a commit with an unknown outcome, a live gateway
would own rows that it does not know. A row's lease is renewed only while a handle exists in memory, so such rows free
themselves. Most scans end before their first renewal.

## The clock

A clock 8 days ahead for 5 s deleted 3,073 results. Using the database's clock only moves that to another machine, and a
lease written during the step would last 8 days. The spool therefore keeps its own clock in the state row. Each transaction
adds the database's elapsed time, limited to between 0 and 10 s. Leases, timeouts, retry delays and retention all use it. This
replaces "timeouts start again at a restart". The cost: results outlive their retention by the gateways' downtime.

## Damage

Encryption was needed for PostgreSQL, and its tag is the checksum that fault 26 asks for, so SQLite gets it too. Everything
that a client sees is in one sealed record. The other columns only find it. Counters are rebuilt, and a request that a damaged
row has removed from its queue fails at the next start. Damaged pages are in [spool-recovery.md](spool-recovery.md).
The record also [confirms its expiry](bugs/retention-column.md).

## A restored copy

Evaluation is exact, so only a *failure* can contradict what the lost spool had reported: the version has been retired since.
Hiding every failure after a restart would break "an explicit failure", so a restore must be detected.

| Evidence | Result |
|---|---|
| A long gap in the clock | Equal to a long outage |
| A marker whose change time must match its contents | Misses a backup that is taken at once and later moved into place |
| **The inode and change time of an untouched file**, or the table's OID | Finds a restored directory or dump |
| **The highest event count seen**, in memory and in a file | Finds a restored database file, and a promoted standby that lagged |

A false alarm, such as after `chown -R`, holds the undelivered reports. Failures [are no longer hidden](bugs/failure-after-restore.md). A restore can also
bring back a withdrawn report, and a snapshot of the whole volume leaves neither kind of evidence: see [held-reports.md](held-reports.md).

## A full disk

Readiness followed the last write, and truncating the log frees enough for a small one. On a full 12 MiB tmpfs, about every
tenth upload still succeeded. Readiness now stayed off throughout, and returned 5.3 s after the space did.

## Round trips

`bench/gateway/backlog.py --spool postgresql --duration-s 10`, with a timer around each transaction. The machine had 32 cores and
a load average of 45 to 55, so commits were slow, and the latencies say little about the target.

| | Round trips per DICOM scan inside transactions (counted) | Median time in statements per transaction |
|---|---|---|
| One query at a time, writes pipelined | About 19 | 5.9 to 7.2 ms |
| Queries of one step sent together, and one probe for resends | At most 9, fewer in a batch | 2.8 to 3.4 ms |

The commits took 2.3 to 3.8 ms in the first run and 6.9 to 8.0 ms in the second, so the connection stayed 95% busy. A live DICOM
scan then waited for five of them: acceptance, claim, outcome, the report's lease, and the check before sending. The last two
have since been joined. Not tried: claiming inside the acceptance.

Converting 100,000 results from format 1 and moving them to PostgreSQL took 43 s on that machine.

## Tests

| Fault | Test |
|---|---|
| 25, a lost machine | `tests/test_shared_spool.py`. `test_gateway_faults.py`, `test_gateway_resends.py` and `SpoolTest` run on both databases |
| 26, a flipped bit or damaged row | `SpoolTest.FlippedBitAffectsOnlyItsRequestAndChangesNoResult`, `DamagedStateIsRebuilt` |
| 26, a clock step | `SqliteSpoolTest.ClockStepsDeleteNoResultFailNoRequestAndDelayNoReport` |
| 31, a restored spool | `SqliteSpoolTest.Restored*` |
| 31, unkeyed digests | `SqliteSpoolTest.FilesHoldNoPlaintextOrUnkeyedDigest*`, `test_database_holds_no_identifier_or_unkeyed_digest` |
| 31, readiness with a full disk | `test_full_disk_keeps_the_gateway_unready` |
| 31, an empty version, Latin-1 names | The last two tests of `test_reference.py` |
| Format 1 | `test_spool_upgrade.py`, on a spool that 422826b wrote |

The Python tests of fault 31 and of resends were run against 422826b, and fail there. The C++ tests use the new interface, and
the PostgreSQL tests a key that 422826b refuses.
