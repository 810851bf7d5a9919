# The image is the evidence

## Problem

The [query](pacs-query.md) took a STUDY answer as the truth about an image. Testers (models) showed that Orthanc answers it from the gateway's own former report. And C-FIND shows
no pixels, no rejection note that a PACS ignores, and no link between an original and its corrected copy. Each of those gave a wrong patient or an outdated image a report.

**Invariant: a result leaves, and stays, only while neither the image's own answer nor a retrieved instance contradicts it. An uncorrected scan needs only C-FIND.**

## When to retrieve

| Option | Consequence |
|---|---|
| Never | The former design, with five known issues |
| Before each report | Exact, but doubles the PACS's traffic and the decoding. The rows "after a restart" below have its cost for small images |
| In each recheck | Ten transfers per image on one thread. Not built |
| **Where C-FIND cannot decide** | A request from before the start, a correction, a garbled identifier, a changed descriptive attribute, a Key Object Selection, and another image of the same second |

A request stores 16 bits for each descriptive attribute, so that a recheck sees a change without the values. Only the retrieved file then decides, since a PACS may rewrite a description.

## Details

- **A contradiction defers, and does not hold.** A correction may reach the gateway before the PACS, and a deferral then ends without a person. An equal resend would also release a hold, and a
  delayed copy is such a resend. The request remembers the contradiction, so a later refusal of the C-GET releases nothing.
- **The retrieval replaces the worker's association.** A second one would fail with a PACS that allows one, and four workers would fill Orthanc's four threads. One association cannot serve both,
  since Secondary Capture would need both roles. The ordinary association proposes C-GET only to learn whether the PACS offers it.
- **A refusal delivers as before, and a temporary failure waits.** A timeout and `A700` or `A701` are temporary. An abort before the first instance counts as a refusal only if it repeats on a new
  association, since a crash looks the same. `config check` sees only a PACS that rejects the class.
- **Both files must be lossless.** A router may compress towards the gateway, and an archive later. A transfer syntax that may be lossy counts as lossy.
- **A garbled identifier** needs one STUDY match whose value may be a misreading, and a file with the image's patient. The file alone would not do, since a PACS may return it without a correction
  that only its database has.
- **An exposure's copy** is searched by Study Date and Time, which every SCP indexes. A relational query by acquisition time would make Orthanc read every file. With over 16 studies of that time, or
  a time of zero, the search is omitted.
- An administrator's release by id overrules the notes in the PACS too. Otherwise a correction that keeps listed UIDs would have an alert that nobody can end.

## Cost

60 small images with a Patient ID and a Study Time, and no issuer, were delivered to each PACS. The queries are counted in its log, per attempt or recheck. "After a restart" is a backlog, and
"live" one sender in sequence, which also limits the rate. Release 0.3.0 and this change ran alternately, three times each, with the whole cluster on 4 cores of an Intel family 6 model 106 at a
load average above 100. So the rates are noisy, and no real radiograph's transfer was timed.

| PACS | Case | C-FIND before | C-FIND after | C-GET per report | Images/s before | Images/s after |
|---|---|---|---|---|---|---|
| Orthanc 1.10.1 | Live | 3 | 5 | 0 | 33, 34, 35 | 30, 33, 27 |
| Orthanc 1.10.1 | After a restart | 3 | 5 | 1 | 53, 33, 33 | 22, 40, 22 |
| `dcmqrscp --check-find` | Live | 3.0 | 6.0 to 6.2 | 0 | 36, 29, 34 | 29, 31, 38 |
| `dcmqrscp --check-find` | After a restart | 3.1 to 3.3 | 6.3 to 6.5 | 1.1 | 77, 41, 51 | 32, 47, 31 |

The further queries are the image's own attributes, the search for a copy, and, if the PACS returns no Modalities in Study, the search for notes. Without C-GET only the first is sent. The cause
of the fractions with `dcmqrscp` was not examined. Each attempt also reads the spool twice more. `tests/test_retrieval_access.py` shows that both archives deliver without C-GET, across a restart.
