# Finding, explaining and erasing a patient's requests

After 900 requests a gateway's log had 8 lines, so nobody could say who had read a result. The spool forgot a request's patient
when its report was delivered, and an excluded image left only a counter.

## Finding a patient

| Option | Outcome |
|---|---|
| Decrypt every record | Up to about 4 million records in 2 GiB (formula), behind the one lock of all gateways |
| Three more indexed columns of `requests` | PostgreSQL would add entries to each index at each of a row's updates, and recovery identifies rows by their column count |
| **A table of keyed digests** | Three rows per image, written once. Exclusions share it, and format 3 only adds tables |

The record now keeps five identifiers, encrypted, until it expires. An unkeyed digest of a patient ID would hide nothing from a holder
of the key, and a person must see whom an erasure concerns. A search follows `supersedes`, since a corrected image's first result
is stored under the wrong patient. An erasure refuses two issuers of one ID.

## Erasure: `secure_delete` is not enough

We assumed that SQLite's `secure_delete` and a truncated log remove a row. A test with one patient agreed. With 300 of 600 patients
erased, three runs found 0, 4 and 1 of their ciphertexts or digests in the file. Our reading is that a rebalancing leaves the old copy
of a moved cell in its page's unallocated space; after zeroing that space, 15 runs found none.

| Option | Outcome |
|---|---|
| `VACUUM` | Not tried: it blocks every scan while it rewrites up to 2 GiB, and leases last 6 s |
| A VFS that zeroes the space at each write | Not tried: it would be on the path of every commit |
| **One pass after an erasure** | 4 MiB per step, with other transactions between the steps. SQLite never reads these bytes, so a torn write is harmless |

`SqliteErasureTest.NoFileKeepsARecordOrAnIdentifierDigest` shows the fault. For PostgreSQL,
`test_erased_values_leave_the_database_files` checks `VACUUM FULL`. It locks the tables, so the hospital chooses its time.

An erasure keeps no tombstone, which would itself identify the patient. So a later submission is a new request.

## Explanations

The history of attempts is in the request's record, and is written with the outcome, so a successful request needs no further
statement for it. An attempt's summary ends before its output shares are added, and a search reads only the spool. So an
explanation causes no traffic to a server, and its attempts carry no bit of a result. A report's outcome costs one more update of the
record, in the same round trip.

An unreachable PACS refuses no single report, so its error is stored once, in the spool's state. Exclusions are grouped by study and
cause, since a misrouted CT study has thousands of images.

## The access log

A table in the spool would be shared and replicated. But each read would become a synced write, a restore would roll the log back,
and a failing database would log no refusal. So entries are appended to a file or to the process's log. The status page polls 25 results, so
only results that a client's previous poll lacked are logged.

Not measured: the cost of the index and of the log in the gateway's latency, and the duration of an erasure on a full spool.
