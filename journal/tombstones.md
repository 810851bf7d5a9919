# Tombstones

## The problem

A restored spool lacks the erasures, cancellations and drops since its backup. Release 0.2.1
[repeated them from the access log](bugs/restore-revives-erased-reports.md), and left the rest to a manual step. Two expected failures
showed that this cannot be completed:

- The log is optional and rotated, and each gateway has its own. An entry that ended with `incomplete` did not say which part had
  taken effect.
- The restore's own step 5 replays images, which brought the erased identifiers back.

The repetition also ran only after a *recognised* restore. With a young snapshot and no witness, 0.2.1 delivered the erased, the cancelled
and the dropped report (`test_unrecognised_restore_sends_no_cancelled_or_dropped_report`). Under a running gateway it served an erased request
until its next periodic check.

## The design

**No gateway serves a request that its tombstone file has erased, or sends a report that it has cancelled or dropped.**

Tombstones form a set that only grows, with the highest counter per kind and id, so copies merge in any order. A command applies and stores
each batch of 32 requests in one transaction, and [then syncs the file](notes-as-tombstones.md). One function applies a tombstone, for the command and after a restore.

Every transaction starts by comparing one random mark in the spool's state with the last that this gateway saw. Equal marks cost no query. Otherwise it reads
the new batches, or all of them if its last batch is gone, and applies and stores what the spool lacks, before any operation runs. A tombstone
counts as stored only once a later transaction has read it, so a rollback needs no handling. A start applies all tombstones, since a recovery, a move or a
conversion adds rows behind them.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| When to merge | In each transaction, by the mark | The design study had each start, each connection and a timer. A restore within one connection, as by `psql`, is then served until the timer |
| Writing the file | Replace it atomically, with one SHA-256 | Appending, as in the study. A torn last record cannot be told from a damaged or truncated confirmed one, so a gateway would either lose an erasure silently or refuse to start after a power loss |
| A damaged file | Refuse to start | Rebuilding it from the spool is right only if the spool is no backup, which nothing proves |
| A request's id | In the clear. It is random, and the logs and the database have it | A keyed digest, as in the study. `spool move` changes the key, a restored spool of format 1 gets a new one, and applying a digest needs a scan of all requests |
| An image's id | A keyed digest. A move gives each spool the other's digest key | An unkeyed digest confirms a guessed patient to whoever reads the file |
| The image's patient | The Patient ID | With the issuer, which a PACS may add, a replay would pass. Without the patient, erasing a misfiled copy would refuse its correction |
| An exclusion | Erased up to its last time | Its id alone would also erase the exclusion of a later image, or a later rejection note, at each start |
| The default path | A second `StateDirectory` for the package, and otherwise beside `data_directory` | The package's unit cannot write beside its data directory. `$CACHE_DIRECTORY` is unset for `spool move`, and a cache may be deleted |

A cancellation's tombstone says whether the request was pending, so that a restore [changes no outcome](bugs/repeated-cancellation-fails-result.md). If the request ends
between the search and the commit, a second tombstone overrides the first.

## Costs

A gateway keeps the set in memory, rewrites the file for each change, and looks each tombstone up at its start. An erased image has two
tombstones. Measured with the incremental build on 4 cores of Intel family 6 model 207, at a load average of 110 to 135 on 32 cores. A start
is `cluster restart`, and each range has three runs.

| Tombstones | File | Spool | First start, which stores them | Later starts | One erasure |
|---|---|---|---|---|---|
| 0 | 48 B | SQLite | 0.58 s | 0.39 to 0.43 s | 11 to 35 ms |
| | | PostgreSQL | 0.49 s | 0.44 to 0.49 s | 48 to 133 ms |
| 1,000 | 27 kB | SQLite | 0.38 s | 0.41 to 0.49 s | 23 to 35 ms |
| | | PostgreSQL | 0.57 s | 0.43 to 0.68 s | 58 to 88 ms |
| 100,000 | 2.7 MB | SQLite | 1.87 s | 1.14 to 1.29 s | 78 to 136 ms |
| | | PostgreSQL | 6.28 s | 4.82 to 4.94 s | 148 to 205 ms |

## What it gives up

- An erased image is refused until an administrator lifts that, one image at a time.
- [Until format 2](bugs/late-tombstone-undoes-resend.md), a tombstone was final. If only a stopped gateway has it during a restore, a resend can be confirmed as the restored request's duplicate, which that
  gateway's start then erases or cancels. Release 0.2.1 [skipped such an entry](bugs/logged-change-undoes-resend.md), and so undid the erasure. An erased image that was accepted as a new request
  in that time stays. So the runbook starts every gateway first.
- The access log names no image. So a command of release 0.2.1 covers its image only once a spool has had the row, and an imported erasure then also refuses another patient's earlier version.
- Erasing a patient does not refuse the image under a former patient. A replayed history brings that version back, and the erased version then holds its report for a person.
- While a tombstone cannot be applied, as with a damaged page of PostgreSQL, every transaction of that gateway fails.
- The import skips a stored request whose command had failed. Nothing shows that the administrator still means it.

## Faults of the first version

Independent tests found the first five. The sixth was a regression from 0.2.1, which I had documented and removed from its test.

| Fault | Cause | Fix | Rejected |
|---|---|---|---|
| A replay undid an imported erasure | Only a command created an image's tombstone | An imported tombstone derives it from the row that it meets, with counter 1, so every lift overrides it | Deriving it for every tombstone, which repeats the third fault after a restore |
| An erased copy under a wrong patient deleted the right patient's confirmed report | A refused image withdraws a report with its pixels | An erased image only holds it | No effect: the same messages arise when the erased patient is the right one |
| Erasing a wrong patient refused the image under the right one | Every erased request refused its image, also another patient's predecessor | Only those that the selector matches do | Refusing both. "Right, wrong, erase, right again" equals "wrong, right, erase, replay of wrong", and only the PACS can tell them apart, which it does before each report |
| A database from before a move accepted erased images | The source's digest key was only in the database, so the file did not suffice | The key is a tombstone, sealed under the other spool's key, in both directions | A clear key in the file, which would confirm guessed patients |
| A symbolic link to another volume was replaced | The atomic rename | The write resolves it, and fails for a dangling one | Creating the target, which may be on an unmounted volume |
| A replay gave a cancelled or dropped image a report | Those tombstones named only the request | They also name the image. A release of all holds turns its report into `cancelled_image`. A resend outside a restore is never held, so it is unaffected | Holding at the arrival, which misses a late tombstone or witness, and which a second replay would release. Cancelling again, which loses a deliberate resend that the restore had lost |

The last fix costs one tombstone per cancelled image, and a release by id if a deliberate resend's report is undelivered during a long outage.

## Wrong guess

I expected `incomplete` to need no successor. But the access log's entry precedes the tombstone, so a file that cannot be written needs an entry `failed`. Otherwise a
later import would erase what the command never did.

**Tests.** `tests/test_tombstones.py`, `tests/test_spool_restore.py`, `src/gateway/spool/tombstone_store_test.cc`.
