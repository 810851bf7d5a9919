# Reads and searches of large masks exceeded a gateway's memory limit

**Found by** a review of the known issues (by a model), and by the first run of `bench/gateway/spool_limits.py`.

**Symptom.** Formatting a result of 2^22 cells took 0.8 GB on each of up to 56 threads. A search of 40 such results took 1,582 MiB, and grew with their number.

**Cause.** Nothing bounded concurrent formatting, and a JSON object copied its masks whenever it grew. A match kept the capacity of its cleared logits, and batches counted rows.

**Fix.** Formatting reserves an estimate from a quarter of `memory_limit_mib`, in the order of arrival. The estimate depends on the model alone, small results reserve nothing, and a waiting
poll keeps no logits. `RowRange` loads 32 MiB of rows at a time for searches, rechecks and tombstones.

**Measured.** One run each, on 16 shared cores at a load average of about 85, with a limit of 3,072 MiB. Each cell has the seconds and the gateway's peak in MiB.

| Spool | Start | Reads | Search | Restore | Delivery | Expiry |
|---|---|---|---|---|---|---|
| SQLite, 40 results of 16 MiB, 32 readers, before the search's fix | 1.6; 54 | 30; 2,006 | 2.6; 1,582 | 0.9; 48 | | 27; 94 |
| SQLite, 80 results, 64 readers | 1.0; 51 | 62; 2,218 | 5.5; 99 | 2.7; 53 | | 56; 100 |
| PostgreSQL, 20 results, 8 readers | 0.7; 51 | 9.2; 922 | 2.2; 113 | 3.0; 110 | | 13; 130 |
| SQLite, 20,000 reports and 200,000 tombstones | 2.8; 363 | | 0.1; 363 | 10; 363 | 117; 363 | 52; 363 |

The first start with those tombstones took 6.2 s and 456 MiB. The benchmark's defaults, 1,000 results and 500,000 reports, have not run, for lack of disk space and CPU time.

**Left.** A response stays outside the limit until its client has read it. A rejection note loads all requests of its study at once. Each change of the tombstones still rewrites their file.

**Cost.** At the default limit, one of the largest results is formatted at a time. A loop over more than two rows has one more round trip.

**Test.** `tests/test_spool_limits.py`, a small form of the benchmark.
