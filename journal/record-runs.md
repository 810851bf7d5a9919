# Runs of the record checker

Each run is `bench/faults/run_record.py --seed SEED --duration-s 150` with the further options below. A model ran four or five at once, at a load average
of 85 to 260 on 32 cores. Verdicts are those of the [final rules](record-checker.md#changes-from-the-testers-version). **The aim of eight new seeds without a violation was missed.**
No result differed from the reference, no confirmed request was lost, and no bundle was used twice.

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

## The tester's seeds

Four of the seeds that had shown the tester's finds ran again on 675ed3a4, with the tester's options. They now draw other stories. Merge and the tester's excluded body part did not recur.

| Seed | Spool, dealers, C-GET | Further options | Verdict |
|---|---|---|---|
| 203 | PostgreSQL, yes, yes | 100 s, `--restores` | Held successor (4), unsent W (4), a retraction after its correction's message beside a restore (not traced), slow answer |
| 216 | SQLite, no, yes | `--restores` | Unsent W (18) |
| 225 | PostgreSQL, yes, yes | 120 s, `--dealers 2 --rate 1.5 --restores --vendor-gap-s 2.5`, faults `restore\|promote\|primary\|standby\|kill_gateway\|regions` of 4, 7 or 9 s | Unsent W (3) |
| 254 | SQLite, yes, no | `--pairs 4 --memory-limit-mib 2 --rate 1.5` | Memory (8), attempts, refused order (2) |

## The test in CI

| Commit | Passed | Remark |
|---|---|---|
| f4cc2cbe | 3 of 3 | 120 s each |
| ab7ea5f0 | 5 of 5 in a row | 120 to 151 s |
| 43efbdee | 0 of 2 | A regression of 0829c830: the gateway resubmitted each report's image, also a cancelled one. f68ef081 undid it |
| f68ef081 | 8 of 8 | 123 to 142 s, four at once on 8 busy cores |

## After the fixes of acknowledgements and alerts

Each ran with `--restores`, at a load average of 100 to 220, under the rules of 6d54b1d4. No message omitted or overstated a priority, and no alert was missing.

| Seed | Commit | Further options | Verdict |
|---|---|---|---|
| 312 | 2c3a3c39 | 120 s, faults `gateway$\|restore\|hl7` | Late W after a lost connection (5, of one request), held successor (1) |
| 401 | 6f69f05b | `--rate 1.5` | Late W after a restore had lost the acknowledgement (1) |
| 402 | 6f69f05b | | Unsent W of reports that a note held in the backup (5) |
