# Query the PACS before each report

## Problem

Release 0.2.1 stored a report under the patient that the image had named on arrival. It learned of a correction only if
somebody sent it the corrected image, and then had to recognise that image by UIDs, times and picture sketches. Seven known issues
were cases that those rules missed, and each fix had produced further ones. The design study then corrected images in Orthanc 1.10.1
without telling the gateway. In 3 of 3 kinds of correction that remove the image, the report recreated the former patient.

The proofs that "no fix exists" all assumed that the gateway asks nobody. The PACS knows whose image an image is.

**Invariant: a report is stored only if the PACS, queried for this attempt, had its image in that study and that study under only that patient.**

## Options

| Option | Result |
|---|---|
| More rules that link a correction to its original | Cannot see a correction that is never sent. About 2,200 lines already |
| One query when the image arrives | Misses every correction during an evaluation, an outage or a restore |
| One IMAGE query that returns the patient | A baseline SCP need not return the patient at that level. With kept UIDs, Orthanc also has one study under two patients, which only the count of STUDY matches shows |
| **An IMAGE and a STUDY query in each attempt** | Chosen. In `ReportSender::deliver_report`, so old spools, restores, moves and releases need no code |
| QIDO-RS | A second protocol with its own authentication, and fewer archives have it. Not built |
| Adopt the PACS's Patient ID | A device that reuses UIDs would put one patient's scores under another |
| A switch for sites without query access | Those sites would need all the old rules for ever. They get results by HTTP |
| Drop a report whose image is absent | A modality that sends to both in parallel would lose reports. So it waits, and raises an alert after an hour |
| Any release by id skips the query | A repeated request, or a script that follows the manual of 0.2.1, would skip it unknowingly. So it needs `skip_query=true`, and a later hold revokes it |

## Details that were not in the design

- **A match must repeat the query's UIDs.** A PACS may ignore a key, and the gateway accepts UIDs with `*`, which is a wildcard.
- **The report's reference is now stored after the query**, and no longer in the transaction of its claim. Otherwise a successor would name a
  predecessor that never left. It costs one more transaction per report, and also catches a withdrawal during the query.
- **An overdue report is marked by a prefix of `last_error`.** A counter in the spool's state would have to be maintained by each hold, erasure, move
  and recovery. The count reads only the lanes of retries, every 2 s.
- **Matches are received into a buffer of 16 KiB**, since DCMTK parses them recursively in the process with the keys.
- A delay is cut short at the alert's time, or the alert would be up to 10 minutes late.

## Answers that have lost characters

Orthanc answers in Latin-1 by default, and omits other characters. The first version compared the answer's Patient ID exactly, and ignored a
name that differed only by omissions. The wrong guess was that a lossy answer could only make a report wait. A tester showed otherwise: an image
corrected from `4711` to `Ж4711` got its report under `4711`. And `Иванов^Иван Петрович` became `^`, since the space was lost as padding.

| Option, tried with Orthanc 1.10.1 | Result |
|---|---|
| Declare `ISO_IR 192` in the query | The answer is still in Latin-1 |
| Require `DefaultEncoding: Utf8` | Leaves the default wrong, and Orthanc then reads the undeclared Latin-1 ID `Ä2` as empty |
| Only a STUDY query with the Patient ID as a key | Hides the study's other patients |
| **Repeat the STUDY query with the identifier as a key** | Chosen. For `Ж4711`, only that key matches: not `4711`, `Я4711` or `ж4711`. The same holds for issuers and names |

- The answer must still be a possible transcoding of the key, since a PACS may ignore case or an optional key. An answer in UTF-8 needs no further query.
- Equal matches are one patient only if the key matches all of them: `4711` and `Ж4711` give equal answers, and so do two locations of one study.
- A key has no escapes. `*` and `\` become `?`, which fixes the length. A literal `?` cannot be confirmed, so its report waits.
- An empty issuer may have lost every character, which the key `?*` shows.
- For an empty Patient ID or name that is not enough, since Orthanc's index has no `Ж` to match `?*`. Nor does it know the standard's `""`. It does
  match the list `\` with exactly the empty value. So an answer in a declared character set other than UTF-8 needs both keys, and a PACS without lists waits.
  Waiting for UTF-8 in every such case would have cost each scan without an ID its automatic report in a default Orthanc.
- Orthanc keeps ` 1012` and `1012` apart, although DICOM calls the space padding. Waiting would stop reports in every PACS that strips it, so the report takes the PACS's spelling.
- An update is confirmed in the same way, or a rename to `Łukasz` would give the report `ukasz`. An empty value, or one in an undeclared encoding, is no update.
- Orthanc reads only the first of two character sets, and so indexes `山田` with its escape sequences as `$B;3ED(B`, or `Иван` as `¸ÒÐÝ`. That passed as a confirmed update. An answer
  that may be such a reading of the image's own bytes is now none. Comparing the ASCII bytes of every value would hide an update of `Müller` to `Möller`.
  Converting the whole value in the first character set missed 5 of 6 further names: that set may lack a byte, or read 0x5C as `¥`. So each byte is read alone.
- A recheck has only a digest of the name. It first lets the PACS confirm that the answer's name is complete. Otherwise a different digest proves nothing, and the
  request counts as unchecked. The first version called it orphaned.

Of the first 22 cases in `tests/test_orthanc_character_sets.py`, 14 failed before this change. It adds one query for the ID, up to two for an issuer, and
one for each updated text. Their time was not measured, and the figures below are for two queries.

## Corrected views

The restore witnesses were deleted on the assumption that the query covers every correction. A review of the tests (a model) showed one that it missed: an
image is corrected to a lateral view, with the same UIDs and patient, and then a snapshot with the tombstone file is restored without `spool mark-restored`.
Release 0.2.1 held that report, and the first query let it pass. A copy of a running spool and a replay of the history gave the same result.

| Option | Result |
|---|---|
| Bring back the witnesses | 305 lines, and they missed the last second, restarted servers and an outage. They never saw a correction that only the PACS has |
| Require the tombstone file on another volume | A machine's snapshot has all volumes |
| Wait unless the PACS returns the image's own View Position | The key is optional, and an AP image that becomes PA keeps its score |
| **Ask for View Position, and apply the model's list to the answer** | Chosen. It is the eligibility rule, on the authority's value, and needs no further query |
| Retrieve the image and compare it | Exact, also for pixels, but it needs C-GET and doubles the PACS's traffic |

A PACS that does not return the key, or ignores rejection notes, still gives no evidence. After the restore of every copy, that history equals a correct one.

## Cost

The design study measured 11 ms for both queries with 1,000 studies in Orthanc, and 100 ms unless Orthanc runs with `TCP_NODELAY=1`.

`gateway/dicom_syntaxes.py --syntaxes uncompressed --duration-s 8 --rate 4 --gateway-cores 2` ran alternately, against its socket PACS, on a
loaded Intel family 6 model 207. The median time to the report exceeded that to the C-STORE's response by 14, 24 and 22 ms on 0.2.1, and
by 34, 34 and 36 ms with the query. The second binary was a development build with other changes, so this only bounds the cost.

A study under two patients gets no report, also not for the right one, until a person has removed the former patient's instances. An anonymised copy
with retained UIDs in the same PACS is such a case. While a PACS keeps the original beside a copy with new UIDs, the original gets its report.
C-STORE has no precondition, so a correction can still fall between the query and the store.

## Tests

The mock PACS archives each image that a test sends, and an equal SOP Instance UID replaces the former version. With that, 45 of 229 existing tests
in the first files still failed or followed a failed one. Most used spools of earlier releases, a second gateway, or one study under two patients.
The tests of the old rules still fail without those rules, because a deferred report stays listed.

`tests/test_orthanc_corrections.py` runs seven kinds of correction in Orthanc, before and after the delivery. With the query removed from
the sender, all 33 selected tests that expect it to stop a report failed.

## Rejection notes with long lists

A list of over 1,024 characters is stored as "the whole study". An equal resend used to release the reports that such a note held, because most
of them were probably not listed. That released listed ones too. The query does not help, since Orthanc ignores notes and still shows the image. Now
only an administrator releases them. Storing the whole list lost: a note may list any number of instances.
