# Usage reports and audits after a year

## Problem

The design study generated a year of data (Zen 5). `usage --archive` held all counters in memory: 752 MiB for 4 pairs and 1,422 MiB for 8,
so 11 GiB for 64. An operator's merge and the audit read all history: 17, 36 and 66 s of CPU for 1, 2 and 4 pair-years.
`status` ran all handshakes, of 5 ms each, on one thread. The figures below are from a loaded Intel family 6, one run each.

## Usage

| Cursor | Why it lost |
|---|---|
| The last archived day | A restored backup can hold older days that the archive never saw |
| A change number in each row | A restored file reuses the numbers |
| Compacting closed days (the design study) | The copies of a counter on several servers could no longer be told apart |
| **The last row before which all days are closed, with that row's checksum** | Another file has another row there, and is read whole. The checksum is mixed with what the monitor may see, so new rights also restart it |

Pages go straight into the archive, or into a temporary file, and the totals stream from a sort. For 8 pairs, 40 hospitals and 5 models,
the peak is 123 MiB, which the measuring process may dominate, since `--from` yesterday has the same. The first run takes 26 s of CPU, and a repeated one 5.6 s.
That rest still grows with the archive: every row's checksum is checked, because the damage may be in the day. The text of the output is also held in memory.

A counter now names its version. The default output still has one row per day, hospital and model, so programs that read it keep working.
`status` uses up to 8 threads; it has not been run on 256 pairs.

## Audit

| Design | Why it lost |
|---|---|
| Exporting closed sessions once (the design study) | A session can last for months |
| A cursor file that each export updates | A lost export would lose its records for good |
| A cursor from the auditor | It needs a channel back to every server |
| **The previous export as the cursor** | Each export repeats every session's last record and the last seed. So it is a complete cursor, and shows its party also on a day without a new seed |

The auditor's index keeps every use with the parties that have shown it, and triggers keep the totals. A test requires its report to equal a full audit's.
An incremental export has a format version of its own, since an earlier release would pass it as a complete history.

CPU seconds for one pair with 3,125 scans a day, on three or four days each:

| After | A server's export | The audit | Index |
|---|---|---|---|
| A week | 0.06 to 0.11 | 0.11 to 0.18 | 5 MB |
| A year | 0.06 to 0.09 | 0.25 to 0.35 | 189 MB |

So the goal of equal times is missed by a factor of 2 to 3: random ids touch one page each in a large index. Adding the year at once took 24 s.
The first export after a complete one reads that file, which took 3 s.
