# A recent snapshot passes for a restart, and a long outage for a snapshot

**Found by.** A reader of the code and the journal (a model).

**Symptom.** Without `spool mark-restored`, a restored snapshot of the whole volume that is younger than `max_spool_downtime_s`
sends withdrawn reports. After a longer outage, every undelivered report waits for a person. Both are open.

**Cause.** A snapshot that is restored after a time has the same bytes, inodes and clock as a crash followed by an outage of
that length. So no rule over the gateway's own state can treat them differently: closing one bug widens the other.

**Attempts.** Holding the reports at every start closes the first, and makes each crash or reboot need a person, who would then
release them unread. A small `max_spool_downtime_s` already gives that. A witness on the servers must advance with each
correction before it is confirmed, which tells the operators its time and makes acceptance depend on a pair. One that advances
on a timer tells them nothing, but misses the corrections of a period without a pair, so it could only narrow both bugs. It
needs a protocol change and a review against `docs/security.md`, and is not built. With PostgreSQL, each gateway's watermark
already is such a witness.

**Tests.** The two expected failures in `tests/test_spool_disk.py`.
