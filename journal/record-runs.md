# Runs of the record checker

Each run is `bench/faults/run_record.py --seed SEED --duration-s 150` with the further options below. A model that wrote none of the product ran them, and applied the
[reviewed rules](record-checker.md#independent-review). **The aim of eight new seeds without a violation was missed.** No result differed from the
reference, no confirmed request was lost without a restore, and no bundle was used twice.

| Violation | What happened | State |
|---|---|---|
| Lost result | A restore lost a request, and the replay had only the corrected image. The wrong report or message got no note and no alert | Known issue, and a wrong answer |
| Repeated lost result | The same, although the replay had repeated the lost request | Fixed in 256d4334 and 6f69f05b, except in seed 1504: an ineligible correction withdrew the held repetition, and the PACS kept the lost request's report. The cause was not found |
| Late W | A retraction followed a correction's message, whose answer a connection or a restore had lost | Known issue |
| Withdrawn attempt | With PostgreSQL, a cut of all pairs' links for 2.4 s ended accepted attempts, since a gateway without a ready pair withdraws them after 2 s. They succeeded 0.5 s later | Known issue |
| Attempts | Servers lost their disks, and `usage` lacked two attempts | Fits a stated limit |
| Slow answer | An erasure took over 21 s, beside a promotion and a paused primary | Known issue |
| Unready | Both gateways were unready for one sample, two minutes after the last fault | Probably starved of CPU time: the other run's gateways logged stalls in the same seconds |
| Open restore | An erasure got 503 until the run ended, since its request's retraction waits for the restore's last step. The driver's replay waits for that story, so it never took that step | The driver's deadlock, not fixed. The error says that the receiver has not acknowledged a retraction that has not been sent |
| Logged UID | The pattern of the test's study UIDs matched a report's UID in an alert, which follows from a request id | The checker's mistake, not fixed. Only a restore causes that alert |

Each kind was traced in one to six records. The others were assigned by their rule and their faults.

## Eight new seeds on 5e49fc8c

They were chosen before the first run, and none was repeated or replaced. Two ran at once with the lowest CPU weight, at a load average of 25 to 230 on 32 cores.

| Seed | Spool, dealers, C-GET | Further options | Verdict |
|---|---|---|---|
| 1504 | SQLite, no, yes | `--restores` | Open restore (123, nearly all about its held reports), lost result (7), repeated lost result (2), attempts, logged UID |
| 1505 | PostgreSQL, no, yes | `--rate 1.5` | Unready (2) |
| 1506 | SQLite, yes, yes | | Held |
| 1507 | PostgreSQL, yes, yes | `--restores --rate 1.5` | Lost result (7), late W (3), withdrawn attempt (3) |
| 1508 | SQLite, no, no | | Held |
| 1509 | PostgreSQL, no, no | `--restores --rate 1.5` | Lost result (4) |
| 1510 | SQLite, yes, no | `--restores` | Held |
| 1511 | PostgreSQL, yes, no | `--rate 1.5` | Held |

## Runs during the last fixes

All have `--rate 1.5`. *Studies* is `--story-weights 6 1 1`. Up to three ran at once, at a load average of 75 to 220.

| Seed | Commit | Spool, dealers, C-GET | Further options | Verdict |
|---|---|---|---|---|
| 1400 | 0a0ad5cf | SQLite, no, yes | `--restores`, studies | Lost result (5), repeated lost result (2) |
| 1403 | 0a0ad5cf | PostgreSQL, yes, yes | `--restores` | Attempts |
| 1406 | 0a0ad5cf | SQLite, yes, no | Studies, faults `hl7\|pacs\|viewer\|gateway` | Late W |
| 1408 | d6710335 | SQLite, no, yes | `--restores`, studies, faults as 1406 | Lost result (5) |
| 1411 | d6710335 | PostgreSQL, yes, yes | Studies, faults as 1406 and `promote\|primary` | Slow answer |
| 1413 | d6710335 | PostgreSQL, no, no | `--restores` | Lost result |
| 928 | a57cbbe0 | SQLite, no, yes | A tester's driver with recoveries and moves, `canary_fraction=0.1` | 4 violations, since that driver records no recovery as a restore. The rules accepted a recheck's resubmission |
| 1416 | 0e24614d | SQLite, no, yes | Studies, faults `hl7\|pacs\|gateway` | Held |
| 1419 | 4a807fa4 | PostgreSQL, yes, yes | `--restores`, studies, faults as 1406 and `promote` | 41: lost result, and late W for 3 requests |
| 1426 | 4a807fa4 | SQLite, yes, yes | `--vendor-gap-s 2.5` | Late W |
| 1429 | 3dd5c000 | PostgreSQL, no, no | Studies, faults as 1406 and `promote\|standby` | Held |
| 1434 | 3dd5c000 | SQLite, yes, yes | `--restores` | Held |

## Earlier runs

These ran four or five at once, at a load average of 85 to 260. Their verdicts precede the review, and their states the last fixes.

| Violation | What happened | State |
|---|---|---|
| Merge | A report under a former patient got neither a note nor an alert | Fixed in 719cacdf |
| Late image | A message omitted the STAT or ASAP of an image that reached the PACS late | Fixed in 719cacdf |
| Unbound failure | A request that failed before its binding showed the replaced version | Fixed in f04ac021, and [its failure report](bugs/failure-report-names-former-version.md) later |
| Ledger restore | Restored ledger records ended a healthy session 4.6 s after its start, and failed accepted attempts | Fixed in 0f41cff1 |
| Copy after cancel | A delivered report was sent again after its cancellation and a restore | Fixed in 3caaf54f |
| Unsent W | After a restore, a result that had never left was retracted | Fixed for ended reports. It [remains for held ones](bugs/unsent-result-is-retracted.md) |
| Lost acknowledgement | A disk or database fault lost the acknowledgement of a STAT or ASAP message, and later messages omitted that priority | [Fixed](bugs/lost-acknowledgement-omits-stat.md) |
| Attempts | A pair lost both disks, and `usage` lacked its last second of attempts | A stated limit |
| Late W | A retraction followed the correction's message, which was in flight when the image became ineligible, and was retracted next | [Fixed](bugs/late-retraction.md), except after a crash |
| No alert | A viewer's copy got its note, but no `copy_orphaned`, after two unsent corrections and an exclusion | [Fixed](bugs/held-correction-delays-retraction.md) |
| Slow answer | An erasure took over 21 s, or another request over 11 s | Known issue. Seen under overload, and not examined further |
| Held successor | A wrong HL7 result's retraction waited to the end behind its correction's held report, without an alert. A restore had preceded it | [Alerted, and narrowed](bugs/held-correction-delays-retraction.md) |
| Memory | Servers peaked at 58 MiB with a limit of 2, for which the manual advises 52.7 | Known issue |
| Refused order | A result was retracted and alerted after a correction to another order that was refused as erased | Probably right: the rule expects a successor, and is unchanged |

Each kind was traced in one or two records. The others were assigned by their rule and their faults.

| Seed | Commit | Spool, dealers, C-GET | Further options | Verdict |
|---|---|---|---|---|
| 300 | f4cc2cbe | SQLite, no, no | | Merge, attempts |
| 301 | f4cc2cbe | PostgreSQL, no, no | `--restores` | Copy after cancel (4), late image, unsent W (10). The backlog outlasted the driver's wait |
| 302 | f4cc2cbe | SQLite, yes, no | `--restores` | Unbound failure, ledger restore (3), late image |
| 304 | f4cc2cbe | SQLite, no, yes | 60 s, `--vendor-gap-s 2`, faults `gateway_servers\|kill_operator` of 10 or 14 s | Unbound failure (8) |
| 307 | f4cc2cbe | PostgreSQL, yes, yes | | Slow answer (3) |
| 310 | ab7ea5f0 | SQLite, yes, no | `--restores` | Unsent W (8) |
| 311 | ab7ea5f0 | PostgreSQL, yes, no | `--rate 1.5` | Held |
| 312 | ab7ea5f0 | SQLite, no, yes | | Lost acknowledgement (5) |
| 317 | ab7ea5f0 | PostgreSQL, no, no | `--restores --rate 1.5` | Copy after cancel (2), unsent W (4) |
| 320 | 0f41cff1 | SQLite, no, yes | `--restores` | Unbound failure, unsent W (6) |
| 323 | 0f41cff1 | PostgreSQL, yes, yes | `--restores --rate 1.5` | Unsent W (7), attempts |
| 325 | 0f41cff1 | PostgreSQL, no, no | `--rate 1.5` | Lost acknowledgement (3). A cancellation deleted the STAT's repetition, so the order kept no `S` |
| 326 | 0f41cff1 | SQLite, yes, no | | Held |
| 331 | 675ed3a4 | PostgreSQL, yes, yes | `--restores --rate 1.5` | Lost acknowledgement (5), unsent W (23) |
| 332 | 675ed3a4 | SQLite, no, no | | Held |
| 333 | 675ed3a4 | PostgreSQL, no, no | `--rate 1.5` | Slow answer (2) |
| 334 | 675ed3a4 | SQLite, yes, no | `--restores` | Held |
| 336 | 675ed3a4 | SQLite, no, yes | `--restores` | Unsent W (15), no alert, slow answer |
| 337 | 675ed3a4 | PostgreSQL, no, yes | `--restores --rate 1.5` | Unsent W (13) |
| 338 | 675ed3a4 | SQLite, yes, yes | | Late W |
| 343 | 675ed3a4 | PostgreSQL, yes, no | `--rate 1.5` | Held |

### The tester's seeds

Four of the seeds that had shown the tester's finds ran again on 675ed3a4, with the tester's options. They now draw other stories. Merge and the tester's excluded body part did not recur.

| Seed | Spool, dealers, C-GET | Further options | Verdict |
|---|---|---|---|
| 203 | PostgreSQL, yes, yes | 100 s, `--restores` | Held successor (4), unsent W (4), a retraction after its correction's message beside a restore (not traced), slow answer |
| 216 | SQLite, no, yes | `--restores` | Unsent W (18) |
| 225 | PostgreSQL, yes, yes | 120 s, `--dealers 2 --rate 1.5 --restores --vendor-gap-s 2.5`, faults `restore\|promote\|primary\|standby\|kill_gateway\|regions` of 4, 7 or 9 s | Unsent W (3) |
| 254 | SQLite, yes, no | `--pairs 4 --memory-limit-mib 2 --rate 1.5` | Memory (8), attempts, refused order (2) |

### After the fixes of acknowledgements and alerts

Each ran with `--restores`, at a load average of 100 to 220, under the rules of 6d54b1d4. No message omitted or overstated a priority, and no alert was missing.

| Seed | Commit | Further options | Verdict |
|---|---|---|---|
| 312 | 2c3a3c39 | 120 s, faults `gateway$\|restore\|hl7` | Late W after a lost connection (5, of one request), held successor (1) |
| 401 | 6f69f05b | `--rate 1.5` | Late W after a restore had lost the acknowledgement (1) |
| 402 | 6f69f05b | | Unsent W of reports that a note held in the backup (5) |

## The test in CI

| Commit | Passed | Remark |
|---|---|---|
| f4cc2cbe | 3 of 3 | 120 s each |
| ab7ea5f0 | 5 of 5 in a row | 120 to 151 s |
| 43efbdee | 0 of 2 | A regression of 0829c830: the gateway resubmitted each report's image, also a cancelled one. f68ef081 undid it |
| f68ef081 | 8 of 8 | 123 to 142 s, four at once on 8 busy cores |
| a57cbbe0, 0e24614d | 3 of 3 | With the reviewed rules. 128 to 138 s |
| 5e6d720a | 3 of 3 | 143 to 152 s, three at once with the lowest CPU weight |
