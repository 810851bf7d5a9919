# A validation study that resumes

A study must survive any interruption without evaluating a scan twice, and its CSV file will be opened in spreadsheets.

| Option | Outcome |
|---|---|
| `infer` with a journal of finished scans | Repeats every scan in flight: 16 per pair. Bypasses the access log and the site's filter |
| Studies as objects in the spool | Another table, API and export that an erasure must cover |
| **Uploads whose idempotency key is the version and the file's digest** | The spool already makes these exactly-once, and the CSV file is the only other state |

`test_interrupted_study_repeats_no_scan` and `test_interrupted_study_of_the_real_scans` kill the command twice, cut 700 bytes off
the file each time, kill the gateway, and activate another version. The servers count exactly 310 attempts for 310 scans, with both
spools. If the gateway itself crashes during an attempt, it repeats that attempt, as for any request.

## A file that a spreadsheet has saved

Detecting separators and encodings would let such a file resume, with its scores rounded and `00123` turned into `123`. So each row has a
checksum of its values, and a changed file is refused. That costs little: a new file is filled from the gateway's stored results.
Of 67 generated variants of one file, 17 resumed, 2 without rows started again, and 48 were refused with the line's number.

Quoting does not stop a formula, and a spreadsheet that splits at semicolons ignores quotes in the middle of a line. So the apostrophe
also follows semicolons. Escaping control characters makes each row one line, so a cut row is always the last line.
`StudyFileTest.ResumesFromEveryPrefixWithOrWithoutTrailingZeros` tries every cut. We rejected `="00123"`, which keeps the zeros in Excel
but is wrong for every other reader.
