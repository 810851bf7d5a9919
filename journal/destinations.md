# One queue per destination, for DICOM and HL7

## Problem

A trial of 0.2.1 in the role of a hospital's integration engineer (the design study) found two things that stop a purchase or a go-live. No finding reached
a worklist, since nothing went to the RIS and only the vendor set thresholds. And a gateway had one PACS with one SOP class: two frontal images and a lateral one,
with three models, added 10 series to their study, all reports had one description, nothing combined two images' results, and a PACS without Enhanced SR got nothing.

A report already had a state machine for holds, corrections, tombstones, restores and moves. A second path for HL7 would have had to repeat all of it.

## Where the deliveries live

| Option | Verdict |
|---|---|
| One row per request, and a worker that serves every destination in turn | A dead receiver delays the PACS, or every claim scans past its backlog |
| `reports` for the PACS, and a second table for the others | Two forms of one state, and each rule twice. "Delivered to the PACS, but not to all" has no value in the first |
| `reports` for the context and the hold, and a table of schedules | Clean, but one more insert and delete per scan for the common site with one PACS |
| **`reports` keyed by request and destination** | Chosen. A site with one destination has the same rows as before, and one more index |

`decide_actions()` still sees one report per request, which is undelivered until its last row has gone. Its only new rule is that an equal resend needs a new request
if it names a further destination. Otherwise an image that a device sends first, and the PACS forwards later, would never reach a destination that is routed by sender.
Likewise a correction inherits the destinations of what it supersedes.

The preview leaves with the last row that needs it. With the request, an outage of the HL7 receiver would keep 0.1 to 0.2 MB per scan instead of its attributes, and
a full spool refuses scans for every destination.

On PostgreSQL a claim skips a locked request. So two destinations that claim one request at once would leave one asleep for the poll interval of 0.5 s. Each
transaction on such a request now wakes the waiters.

## The study's priority

OBR-5 must not fall when a negative image follows a positive one.

- Counting every ended request of the study would let an image that the PACS has not confirmed, and that may be another patient's, raise it. Only requests whose
  transmission has started count.
- That alone still races: a routine message is built, an urgent one overtakes it on another connection, and the routine one arrives last. So the transaction that
  starts a transmission takes a lock for the destination and study, and postpones the message while another of the study is in flight.
- The priority is computed from the stored logits each time. Storing it, or sending urgent findings first, would let a result change a record's size or the time
  at which the spool has room again, and servers can observe the latter.

## Corrections after delivery

An ORU with OBX-11 `W` could retract a result. But the recheck cannot tell a wrong patient from a merge of one patient's two IDs, which a RIS applies by itself, and a
retraction would then remove a true urgent finding from the worklist. So the other destinations get an alert that a person acknowledges. For the same reason a
failure has OBR-25 `P`, and not `X`, which means that the order is cancelled.

## Summaries

A timer per study would be a new kind of row, outside the rules for holds and erasures. Instead each request has an ordinary row for the destination `NAME/summary`, which
ends when a delivered summary covers the request. The first version of the rule was "only the last request sends", which loses the summary if that one is cancelled.

**Summaries are not in the product.** Commit 52e011f4 has them. A tester who wrote none of the code (a model) found six faults within ten minutes, with a real Orthanc:

| History | Effect |
|---|---|
| A rejection note lists a delivered positive image, and a negative retake arrives | A new summary is positive |
| A delivered image is corrected to a lateral view | A later summary has its former score |
| The positive image differs in its issuer, was cancelled at another destination, or came from an earlier release | The summary is negative, and names no omission |
| A summary leaves after a backup, and the series moves after the restore | The summary stays under the former patient |
| One of two images moves | The other gets no new summary |
| An image is absent during the quiet period, and returns | The summary is retried every 100 ms without end |

Each has the same cause. A report needs evidence only about its own image, but a summary states something about the whole study, and took its list of images from the spool. That
is the guess that [the query](pacs-query.md) had replaced. A correct summary must take the study's images from the PACS, and account for each one. We removed the output instead of adding six rules.

## Series

The series UID follows from the patient, the study and the model. An out-of-range result had its own series description, which a shared series cannot have. A series of
its own was rejected, because the spool stores the report's UIDs, whose length would then depend on the result. A failure is no result, and keeps its series.

## Thresholds

A site's threshold is stored with the request, and applied by giving the record a copy of the version's manifest. So no renderer knows of it, and a retry after a change of the
file has the same contents under the same UID. A table whose label the model lacks refuses the scan. Ignoring it would turn every urgent finding into a routine one
after a vendor renames a label.

## Not changed

`chmod -R` on `data_directory` between two starts still counts as a restore, and holds the undelivered reports. It changes the anchor exactly as a copy over
the old files does: see [the failure after a restore](bugs/failure-after-restore.md). Kubernetes avoids it with `fsGroupChangePolicy: OnRootMismatch`.

## The rate

The design study's target is a flat queue at 200 messages/s. **That is not shown.** `bench/gateway/hl7_rate.py` has run only on three cores of a busy machine
(Intel family 6, load average 47 to 114), shared by Orthanc, the gateway, both servers and the dealers. At 200 scans/s offered, the queue grew:

| Connections | Messages/s | Gateway's CPU time per scan |
|---|---|---|
| 1 | 35 | 8.0 ms |
| 4 | 66, and 68 in a second run | 6.5 and 6.6 ms |

Orthanc used as much CPU time as the gateway. It answers two queries for each message and two for its first recheck, so the source PACS may be the limit on an idle machine too.
With one connection, a message's queries, its three transactions and its acknowledgement run in sequence. Querying ahead would overlap them, but would let a confirmation age while the receiver stalls.
