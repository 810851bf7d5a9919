# Delivering reports

**Problem.** Release 0.1.0 sent reports in order over one association. Three on which the PACS hung raised the median delay
from 0.7 to 27.5 s. Live reports waited behind backfill, and refused ones were retried without end and without an alert
(fault 27). The [spool](shared-spool.md) now keeps each report's lease, priority and retry delay. This entry is about the
sender, and about what the gateway adds under a backlog.

## How many associations

Only the last option was built.

| Option | Consequence |
|---|---|
| A fixed pool in which each worker claims a report and then associates | `storescp` serves one association at a time. Under steady load the first never ends, so a second worker would hold its report through a 30 s negotiation timeout |
| Associations with fixed roles (urgent, live, backfill, retries) | A PACS that allows one association would get one kind of report |
| **One association, and another whenever all have been busy for 40 ms** | A worker releases its report before it negotiates a further association, so the one that exists can still take it. Each unanswered report costs the others 40 ms and one negotiation |

The limits are 16 associations, of which 14 for live reports, 4 for backfill and 4 for retries. They keep a backlog from
taking all of the PACS's own associations. A claim counts as the worst kind that its filter could return, so concurrent
claims cannot exceed a limit.

More than 14 unanswered live reports at once still delay other live ones, by up to 10 s for each 14. That is why a first attempt
has a shorter timeout than a retry. A copy that the PACS stores late is harmless, since it has the same UID.

## Contents

- **UIDs.** They were derived from the instance's key and the logits, so a corrected name gave the same UID, and a PACS would have
  discarded the correction (fault 23). They now cover every copied attribute, and the request id if the request supersedes
  another: a study moved from A to B and back needs a third UID. A context stored by 0.1.0 keeps the old derivation, since its
  report may already be in the PACS.
- **Japanese names.** Debian's DCMTK uses the C library's iconv, and then converts no ISO 2022 IR 87, so labels became `??????`.
  We split such values at their escape sequences and give the pieces to iconv.
- **Invalid character sets.** Guessing Latin-1 could change a name, and escaping the labels makes them unreadable everywhere. The
  name keeps its bytes, and only the labels' items declare UTF-8. The SR definition does not provide for that attribute in an item.
- **Time zone.** The offset covers every time in an instance. Writing the gateway's own would move the study's time, so the
  report's time is converted to the image's offset.
- **Long UIDs.** DCMTK fails to parse the command, and then returns no presentation context either. Our first fix answered on
  context 0, which aborted the association as before. The context now comes from the data set.

## Latency under a backlog

`bench/gateway/backlog.py`, on an otherwise idle 32-vCPU AMD EPYC virtual machine with one disk. The p99 of three runs, in ms:

| Spool, commit | C-STORE alone | Upload alone | C-STORE, backlog | Upload, backlog |
|---|---|---|---|---|
| SQLite, f49ae96 | 90, 91, 92 | 102, 93, 98 | 129, 104, 111 | 105, 110, 115 |
| PostgreSQL, f49ae96 | 141, 129, 138 | 102, 115, 103 | 147, 198, 205 | 264, 293, 298 |
| PostgreSQL, a7c7a05 | | | 154, 166, 163 | 235, 239, 296 |

The last row has four changes, which were not timed apart: fewer round trips in the spool, `start_delivery` inside the claim,
generic plans, and `backend_flush_after`.

**The miss.** The uploads run last, and at that time PostgreSQL's first checkpoint ends. In a run on a loaded machine, its sync
took 0.63 s and one commit 262 ms. With `backend_flush_after`, one such run gave 0.30 s and 140 ms. That helps, but the row still
misses 0.2 s. Not tried: the two rows in the other order, which would separate the checkpoint from the interface, and the
write-ahead log on a disk of its own.

Creating a 16 MB segment of the write-ahead log coincided with commits of 40 to 80 ms, on the loaded machine. Segments are
recycled after the first checkpoints, so the benchmark's fresh database has more of these than an old one.

**The backlog's rate.** Without a limit, the pair ended 230 to 520 of these one-layer scans a second, and the archive could not
keep 10,000 waiting. On the loaded machine, with SQLite, live p99 was then 180 to 390 ms. The benchmark limits the pair's supply to 100
scans/s, five times the whole fleet's peak load. A live scan's wait for a bundle is part of the figures.

## Tests

| Fault | Tests in `tests/test_report_delivery.py` |
|---|---|
| 27, one report delays the others | `test_unanswered_reports_delay_no_other`, `test_unanswered_live_reports_leave_an_association_for_an_urgent_one` |
| 27, live reports behind backfill | `test_slow_pacs_with_one_association_gets_each_report_once_and_live_ones_first` |
| 27, endless retries without an alert | `test_refused_reports_raise_the_alert_and_can_be_listed_retried_and_dropped` |
| 23, a correction's UID | `test_each_correction_has_a_new_uid_and_names_its_predecessor` |

## The gateway's latency with a backlog

`scripts/bench gateway/backlog.py --spool sqlite|postgresql` sends 20 live scans/s of 2500x2500 16-bit pixels (12.5 MB) to a gateway
on 8 cores, and checks every result. The model is one linear layer and the link is unshaped. The times include the pair, so
they bound what the gateway adds.

In the backlog, 1,000 reports are being refused and over 10,000 backfill scans wait. Another 80 backfill scans arrive, end and
are reported each second. The figures are the ranges of three runs of 15 to 20 s per row, on an otherwise idle 32-vCPU AMD EPYC
virtual machine. PostgreSQL's primary and its synchronous standby shared that machine's disk. The scans had no overlays, and
the measured build had neither the access log nor the patient search.

| Spool | Load | C-STORE to report, median ms | p99 ms | Upload to result, median ms | p99 ms |
|---|---|---|---|---|---|
| SQLite | Live scans alone | 49 to 55 | 90 to 92 | 57 to 73 | 93 to 102 |
| SQLite | With the backlog | 63 to 67 | 104 to 129 | 71 to 80 | 105 to 115 |
| PostgreSQL | Live scans alone | 62 to 77 | 129 to 141 | 65 to 76 | 102 to 115 |
| PostgreSQL | With the backlog | 90 to 111 | 154 to 166 | 98 to 125 | **235 to 296** |

The target is 200 ms at p99. The last figure misses it. The likely cause is a PostgreSQL checkpoint that ends during that
row, and stalls the commits of every interface for up to 0.3 s. `scripts/bench gateway/http_interfaces.py` compares the HTTP interfaces.
