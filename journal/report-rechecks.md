# Rechecking and retracting reports

**Problem.** The [query before each report](pacs-query.md) says nothing about later corrections. In Orthanc 1.10.1, a series that was
merged into another patient's study after the delivery left its report and overlay under the former patient, who had no image left, and nothing
said so. C-STORE has no precondition, so a correction between the query and the store has the same effect. And `erase` for the right patient
did not name the request under the former one, unless a picture sketch happened to link them.

**Invariant.** A report that its image has left is retracted or alerted by the next recheck, until its result expires.

## How often

The design study explored every interleaving of 3 corrections with delays, duplicates and crashes, and of 2 with a restore.

| Option | Result |
|---|---|
| No query | Stores a stale report |
| The query alone, or one recheck after the store | A misfiled report stays undetected |
| **Repeated rechecks** | Only a report with replaced UIDs, or of a request that a restore has lost, stays undetected |

The ages are 0, 10 minutes and 1 hour after the report has left the queue, and then daily. With 7 days of retention that is 10 rechecks of two queries,
which the study estimates at 1.3 queries/s for a hospital.

## The schedule

| Option | Consequence |
|---|---|
| A table with each request's next time | 10 more writes per request, and a table for the move, the recovery and the upgrade to fill. Not built |
| Cursors over `end_number` | A report can leave hours after its request has ended, so "directly after the store" would either block the cursor or miss it. Not built |
| One cursor per day of age | Up to 366 cursors. Not built |
| **Cursors over `retention_start_us`, and sweeps over the request ids** | That column is the time at which the report left the queue, and has an index. Ids are uniform, so an id's first bytes are its phase in the day, and the load is even without a rate limit |

A report that is still queued can be in the PACS too: its response was lost, its overlay is refused, or a restore has lost the delivery. It has no
`retention_start_us`, so an hourly sweep covers the queued reports that may have been sent. The daily sweep trusts nothing, and derives the UIDs from the request id.

All cursors are one document, which names its spool and timeline. After a restore, a move or an upgrade it starts again with every request due, so no
cursor is compared with another spool's clock. A cursor advances after its batch, so a kill repeats at most 32 rechecks. Rechecks are idempotent, so the
lease between gateways only saves work. The one race is an old "all is well" that overwrites a newer alert. A revision in the state refuses that write,
and lets an alert always win, since an alert is checked again within 5 minutes.

A failed query marks its request `unchecked`, and the cursor passes it. Otherwise one UID that a PACS cannot parse would stop every recheck.

## When to retract

A note hides a report, so it needs positive evidence: the study has the report, **and then** lacks the image in every series. In the other order, an image
that arrives with its report between the two queries would lose that report. Listing the series also serves the requests of older spool formats, which lack the series UID.

| Finding | Action | Reason |
|---|---|---|
| The study is under another single patient, or is gone | Only `orphaned` | The reports have moved with it |
| The study is under several patients | Alert | A note names UIDs, so it would also reject the right patient's copy |
| An administrator had skipped the query | Alert | A note one second after the release would undo a person's decision |
| A release before 0.2.1 made the report | Alert | Its overlay's UID depends on attributes that are erased. A note for the report alone would end the alert and leave the overlay |

The alert is stored before the note is sent, together with the mark that lets a resend of the image get a new report. The note's UIDs depend on the instances
that it lists, so a repetition after a crash adds no instance.

The first version ended the alert when the image returned, which left a right report hidden and nobody told. A note cannot be undone, and the spool has no pixels for a new report, so the alert
`report_rejected` now lasts until a resend supersedes the request. It rests on a mark that precedes the note, because a PACS can store a note whose response is lost.
A new SOP instance UID for the same pixels still retracts a right report: no query can tell that from a replaced image.

A PACS that forwards everything returns the note, and a note 113037 holds every undelivered report of its study. The gateway recognises its own by the Series
Description. A check of the derived UID would be exact, but Orthanc gives each instance new UIDs when it changes a patient.

## Whose note it is

The first version copied the patient from the PACS's answer, on the wrong guess that an answer is lossless. Orthanc answers in Latin-1 and drops other characters: a note
for `Ж4712` was stored under `4712`, which put the study under two patients, and `Łukasz^Żółć` became `ukasz^ó`.

| Option | Consequence |
|---|---|
| The spool's Patient ID and issuer | Adds the former patient to a study that has moved since. The spool has no name by then. Not built |
| The answer, if it is in UTF-8 or ASCII | A lossy answer can be both. Not built |
| An empty name | A PACS may take it as an update, or as another patient. Not built |
| **The answer, if it equals the spool's ID, issuer and 16-bit digest of the name, and a query with that ID and issuer finds the study** | Otherwise only the alert, also after a real update of the name, or with a PACS that adds or omits issuers. One lossy name in 65,536 passes, under the right ID |

Text that the spool cannot confirm stays empty.

## Sharing the PACS with reports

| Option | Consequence |
|---|---|
| Rechecks as the report workers' lowest priority | One slow query delays a report on a PACS with one association, by up to its timeout of 10 s. Not built |
| Rechecks only while no report is queued | A steady load, or one report that waits for its image, starves them. Not built |
| **Their own thread and association, which a report can abort** | If the PACS refuses a report's association, or delays it by 250 ms, the gateway aborts the rechecks' one and tries again |

A gateway cannot abort the association of another gateway on its spool, so their PACS should allow one more association than there are gateways.
The queries, the notes and the stored state depend on no result, and no server takes part.

## Erasure

`erase` deletes first, and then rechecks from the records that it has read, for at most 10 s. In the other order a slow PACS would delay an erasure, and a report could
leave meanwhile. It names every other orphaned request, since any of them may be this patient's. That replaces a link between pictures, which no sketch can make for a Secondary Capture.

That list was up to a day old, and did not say so: directly after a correction in Orthanc, `erase` for the right patient printed only "nothing matches".

| Option | Consequence |
|---|---|
| Recheck every request | About 20 minutes per 100,000 for each erasure. Not built |
| **Ask the PACS for the patient's studies, and recheck their requests** | One more query. Finds a correction that keeps the study's UID |
| **State the list's age** | Covers every other correction, and a failed query. `recheck_interval_s` would understate it after an outage, so the schedule stores the start of its last complete sweep |

## Cost

With Orthanc 1.10.1 (`TCP_NODELAY=1`), 100 retained requests and 30 further scans in sequence, on 4 cores of a heavily loaded Intel family 6 model 207, in alternating runs:

| `recheck_interval_s` | Rechecks/s | Median time from outcome to delivery | Maximum |
|---|---|---|---|
| 86400 | 2.1, 2.1, 2.3 | 60, 55, 52 ms | 93, 84, 86 ms |
| 0.001, so that rechecks run almost without pause | 99, 82, 129 | 64, 50, 46 ms | 85, 83, 78 ms |

So continuous rechecks delayed no report measurably. An earlier series that did not alternate gave 31, 32 and 51 ms against 51, 48 and 50 ms, while the host's load rose.
The first start after an upgrade rechecks every retained request, which at these rates takes about 20 minutes per 100,000.

## TLS

DCMTK 3.6.7 sets OpenSSL's security level to 0 in its context, whatever the profile. With release 0.2.1, 24 of the 27 cases of
`tests/test_dicom_tls_strength.py` fail: it accepts RSA keys of 512 and 1,024 bits and SHA-1 and MD5 certificate signatures, in both directions and in its own chain. Only a SHA-1 signature of the
handshake itself was refused already. One call that sets level 2 fixes all of them. Checking keys and digests in a verification callback would have repeated OpenSSL's rules.
