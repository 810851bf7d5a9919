# A study that retrieves its images

## Problem

`twinfer study` read only files, so each validation began with an export of identified images. In the design study, a C-MOVE of an old study to the gateway ran as
live, wrote 4 instances into that study, and gave no CSV row.

## Who retrieves

| Option | Verdict |
|---|---|
| C-MOVE to a second AE title of the gateway, whose images get no report | Every gateway of a spool needs the title, the command must find the request of each image, and one wrong title writes reports into old studies |
| **The command retrieves, and uploads as it does for files** | An upload cannot get a report. The CSV file stays the only state, and the gateway does not change |

For C-MOVE the command runs the gateway's own listener, behind the interface `InstanceReceiver`. `DcmSCU` was not used for C-GET: it parses each instance in the calling process or writes it to disk, and
this project parses images only in its sandboxed decoders.

The design study retrieves each series. The command retrieves each image instead. A radiograph's series nearly always has one, and then the rate limit is exact, a failed
sub-operation has a name, a resumed study fetches nothing twice, and the PACS never waits for the gateway.

## Truncated answers

A PACS limits its matches, and need not say so. An option with the limit would be one more thing to get wrong. But an answer with fewer matches than the PACS has returned at once is
complete. So a day is split at the median of the Study Times that it has returned, which takes two further queries if nothing was truncated. Halving the clock instead would take 17 levels for a day with one study.
Both parts include the time between them, in the PACS's own spelling. Adjacent ranges would lose `1010` between `100959.999999` and `101000` in a PACS that compares strings.

What this cannot prove: a study without a time matches no range, and studies with one time cannot be divided. The first version failed only where it saw either, and a tester's (a model's) untimed study
was omitted with exit code 0. Now every truncated day fails, after its other rows, unless `--assume-study-times` states what no query can show. A second division, by prefixes of the Patient ID,
would take about 90 queries per level and still miss empty and non-ASCII IDs. The command does not see a silent truncation whose returned studies all have one time, or that cuts off only untimed studies.
