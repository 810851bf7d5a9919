# The gateway's spool

**Problem.** "Accepted" must survive SIGKILL and power loss, at 20 scans/s of 12.5 MB files, and the pixels must be gone
once a request ends.

This is format 1. [The shared spool](shared-spool.md) added PostgreSQL, encryption and leases, and replaced the timeouts' clock.

## What to store

Median times of a SQLite insert and delete (`synchronous = FULL`, `secure_delete = ON`), in three runs on a busy virtual
machine:

| Stored | Insert | Delete |
|---|---|---|
| The 12.5 MB file | 97 to 115 ms | 86 to 90 ms |
| The 224x224 input as `uint32`, 200 kB | 0.9 to 3.1 ms | 0.8 to 3.8 ms |
| The same in 8 bits, 50 kB | 0.8 to 4.0 ms | 0.7 to 4.0 ms |

Storing files would cap the gateway at about 5 scans/s, and zeroing them costs as much as writing them. So the gateway
decodes first and stores the model's input. That also means that an unreadable file is refused at once, that a file
which crashes a decoder cannot return after a restart, and that most of a DICOM header never reaches the disk.
The cost: the model version must be known at acceptance, so a gateway that starts while every server is down refuses scans. One that has
already resolved the model keeps accepting through an outage.

Packing to 8 bits gained no measurable time. It stays because the same 2 GiB then hold about 40,000 scans, not 10,000.

## Erasing

`secure_delete` alone is not enough: after the delete, a search of the directory still found the input in the
write-ahead log, in all six runs with small rows. Two options remove it:

| Option | Syncs per commit | Erased | Insert, delete |
|---|---|---|---|
| Rollback journal (`journal_mode = TRUNCATE`) | Several | With the commit | 0.7 to 3.0 ms, 0.8 to 4.2 ms |
| Write-ahead log, truncated each second | One | Within about 1 s | As above, and 3 to 6 ms per truncation |

The guess that the rollback journal would be clearly slower was not confirmed: this virtual disk syncs in well under a
millisecond. The log was chosen by the count of syncs, for disks where one takes 10 ms. That was not measured. Neither
option controls blocks that the file system or an SSD has freed. A key per request would not help, since the key would
have the same problem.

## One answer

Evaluation is exact, so running a request twice gives the same logits. The hazard is "failed" followed by "succeeded".
So an outcome is reported only from the spool, after its sync, and the update applies only to a pending row. Reads share
the writer's connection and lock, and so cannot see an unsynced commit. One more case: a process killed between its
write and its sync leaves a commit in the page cache, which the next process would report and a power loss would then
undo. Opening therefore checkpoints first.

Timeouts use the monotonic clock and start again at a restart. With a stored wall-clock deadline, a gateway that was down
for two hours, or a clock step, would fail a whole queue that the pairs could have served.

## Tests

- A real gateway is killed 20 times while six clients submit, poll and resubmit. Every accepted request must equal the
  reference, and every answer that a client saw must equal the final one.
- SIGKILL does not test syncs, since the page cache survives it. `spool_power_loss_test.cc` recovers from only what SQLite
  has synced. It fails with `synchronous = NORMAL`. It does not model
  torn writes or lost directory entries.

## The tables of format 5

| Table | One row per | Encrypted | In the clear | Deleted |
|---|---|---|---|---|
| `spool` | Spool | `SpoolState` of `proto/spool.proto`: the clock, the counters and the last changes | The format version, a check of the key, a revision | Never |
| `requests` | Accepted request | `SpooledRequest`: everything that a client sees | Id, version id, order, keyed digests that find a resend, the image's rotation and mirroring | `result_retention_hours` after it has ended and its report has left |
| `pending` | Pending request | | Priority, version id, a keyed digest of the sender, deadline, lease | With the outcome's commit |
| `inputs` | Pending request | The model's integer input | | Likewise |
| `queues` | Change of a priority's, version's and sender's pending requests | | Their number and size | When they are summed, each second. Rebuilt at each start |
| `counter_changes` | Concurrent transaction on PostgreSQL | | Its changes of the counters | When the state is next stored |
| `reports` | Undelivered report and destination | The DICOM attributes that it needs | The destination's name, priority, lease, retry time, refusal count, last error, cause of a hold | When it is delivered, dropped or withdrawn |
| `previews` | Undelivered overlay | The scan, with at most 1,024 pixels per side | | With the last report that needs it |
| `exclusions` | Study, model and cause of images without a request | `Exclusion`: the cause, the identifiers, the requests that they have withdrawn or held, and the UIDs that a rejection note lists | Order and time | `result_retention_hours` after its last image, or after 100,000 newer rows |
| `identifiers` | Patient ID, study UID or accession number of a request or an exclusion, input checksum of a DICOM request, instance that a rejection note lists, and mark of a recheck | | Its keyed digest | With that row |
| `documents` | Lifecycle record with its cluster, pair update, canary verdict, a pair's readmission count, digest of a canary's result, a pair's check after a restore, a moved spool's restore, the last long downtime, a day's `StatisticsGroup` or device, the `RecheckSchedule`, batch of tombstones (`StoredTombstones`), or `MoveCursor` of a moved batch, with its request ids | Its contents | Kind and key | When it is obsolete |
| `versions` | Model version | | The public version description | Never |

An erased or cancelled image's tombstone has the first 16 bytes of the HMAC-SHA-256 of `SIZE:PATIENT_ID:SOP_INSTANCE_UID`, where `SIZE` counts the ID's bytes.
Its key is the keyed digest of `tombstone digests`. A move adds each spool's key as a tombstone, encrypted for the other with the name `tombstone digest keys`.
An erased image's tombstone also has its study's digest in `identifiers`, unless the erasure kept a request of the image. A spool that lacks the tombstone erases the image's requests in that study.
The study's UID, or `*` without one, in place of `SOP_INSTANCE_UID` refuses all the patient's images in that study.
An erasure's selector has a tombstone with its digest in `identifiers` and the search's time. A spool that lacks it erases the earlier matches.
A gateway replaces its tombstone file atomically.

SQLite commits to a write-ahead log with `synchronous = FULL`. `secure_delete` zeroes deleted rows, and the log is truncated
once a second. Two more files reveal a restored copy: the spool records the inode and change time of the empty
`spool.anchor`, and `spool.watermark` holds the number of submissions, outcomes and erasures that the gateway has seen.

## Details as of 0.4.0

Format 7 has the tables above, and `study_leases`. The database shows ids, times, priorities, versions and sizes. Every
other value is a keyed digest, or an encrypted message of `proto/spool.proto`, an input or a preview.

- An encrypted value is a random 12-byte nonce, the AES-256-GCM ciphertext and its tag, with `TABLE:ROW_KEY` as the
  associated data. A keyed digest is the first 16 bytes of an HMAC-SHA-256. Their keys are the HMACs of
  `twinfer spool encryption` and `twinfer spool digests` under the spool's key.
- An image's tombstone has such a digest of `SIZE:PATIENT_ID:SOP_INSTANCE_UID`, where `SIZE` counts the ID's bytes,
  under the digest of `tombstone digests`. A study's UID or `*` in the last place covers the whole study. For a
  scan other than DICOM, the input's checksum in hexadecimal is the UID. A rejection note's tombstone has such digests
  of a listed UID with its study, and of each field of its patient.
- An input is the SHA-256 of the request id, the version id and the elements, and then those elements, less their
  minimum and packed as in `src/ring/bit_packing.h`.
- A preview is the source's and its own height and width as `uint32`; one byte each for the channel count, the reversal
  of rows and of columns, and the transposition; and a Zstandard frame with one byte `r` per sample. The sample is
  `p + 5 * (r - 51)`, clamped, where `p` is `(left + 2 * above + right + 2) / 4` in the row above, or 0 in the first
  row. Releases up to 0.2.1 stored JPEG-LS.

The files `spool.anchor`, `spool.watermark` and `TOMBSTONE_FILE.clock` reveal a restored copy. The
request log has each confirmed request's id, state and time.
