# A damaged page in the spool

**Problem** (fault 26, by reading). A damaged row affects one request, but a damaged SQLite page fails every transaction that
reads it, with all the operations of its group. The gateway took that for a disk error and became ready again after 5 s. It then
confirmed further scans into the damaged file, and nothing could get the other requests out.

**Failing.** After the first such error, a SQLite spool refuses every write until it is recovered. Reads continue, since results
are authenticated. `PRAGMA quick_check` at start keeps a restart from hiding the damage, and costs one read of the file.
PostgreSQL's damage only raises the alert, because a promoted standby ends it.

| Recovery | Why not |
|---|---|
| `SELECT` around the errors | A damaged root or interior page hides all rows below it, and a damaged first page hides everything |
| The shell's `.recover` | Debian 12's library does not export it. It returns orphaned rows without their table, which must be told apart anyway |
| Recover automatically at start | A failing disk needs a person, and so does the list of lost scans |
| **Parse the leaf cells, and let the key decide** | Chosen. An encrypted value authenticates its table and its row, so no schema is needed and no damaged value passes |

A page that is not a valid table leaf is searched at every offset, so a damaged page header loses no row. That search could find
an outdated copy of a row. The copy with the most progress wins, a superseded request gets no report, and all reports are
[held](held-reports.md).

Format 1, a valid page with fewer cells, and the ids of lost records are in [a later fix](bugs/recovery-loses-requests.md).

## Tests

`SpoolRecoveryTest.EveryRequestOutsideADamagedPageIsRecovered` overwrites each page of a spool of 48 requests in turn. Every
request outside that page keeps its exact result and its report, no withdrawn or delivered report returns, and every lost report
is listed. The suite's other tests cover page headers, the write-ahead log, and damage under a running spool.
`tests/test_gateway_resends.py` runs the command, and damages a PostgreSQL page.
