# A slow `ledger export` blocked its server's start

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** A server that restarted during an export served nothing until the export had ended.

**Cause.** A start empties the write-ahead log, since [a frame whose sync failed](../library-assumptions.md) would otherwise stay in
the page cache only. SQLite empties a log only when no reader uses it.

**Fix.** Beside a reader, the server writes every byte of the log again in place and syncs it, which makes the same frames
durable. Reading the ledger in short transactions was rejected: a paused export would still block, and an export would no
longer be one snapshot.

**Cost.** Such a start writes the log once, which grows by the commits during the export.

**Test.** `SqliteLedgerTest.OpensBesideAReaderAndWritesEveryFrameOfTheLogAgain`.
