# Timing in the tests of real processes

## Problem

Two CI runs in a row each failed in one of about 3,300 tests, at a commit that had passed before. The first is in
[load-in-tests.md](load-in-tests.md). In the second, a request with `live_timeout_s = 5` had to succeed across two restarts, and one restart took 3.5 s.

## Method

A reading of the tests listed short configured timeouts, sleeps before assertions, reads of asynchronous state, and bounds on wall time.

Then the tests that need no idle cores ran with 16 to 26 workers on 8 cores (Intel family 6), beside compilers, at a load average of 50 to 145 on
32 cores. A supervisor stopped the whole process tree with SIGSTOP at random times, which exposes small margins much sooner than load does.
Each `wait_until` that used over a quarter of its timeout was logged.

| Run | Stops | Passed | Failed | Causes |
|---|---|---|---|---|
| Before any fix, ended early | 1.5 to 2.5 s | 1,198 | 24 | 21 refusals of delayed messages or their sequels in a shared gateway, and 3 others |
| After the first fixes | 1.5 to 2.5 s | 3,194 | 5 | PostgreSQL's timeouts (3), the metrics port, a delayed resend |
| Only the files with clusters | 0.5 to 1.4 s | 2,452 | 5 | A mistake in a fix (3), a second C-FIND response, an interrupted TLS read |
| The same | 0.8 to 1.7 s | 2,448 | 3 | PostgreSQL's timeouts (2), the response timeout of a report |
| The same, at a load average of up to 250, ended early | 0.6 to 1.5 s | 1,394 | 2 | The bound on a takeover, a probe of `config reload` |

The C++ tests outside the simulator passed every run with such stops.

## Classes

| Class | Found by | Fix |
|---|---|---|
| A gateway that has stalled for 2 s refuses a delayed message, and the test's sender did not repeat it | Stops | `harness/resending.py` repeats exactly those refusals, for 7 s, as the manual requires of a sender. One test with a raw sender allows none if it ends within 2 s |
| A step had to succeed under a short configured timeout (6 tests) | Reading | The timeout applies only to the step that tests it |
| A backlog's evaluation had to fit into the 10 s response timeout of its first report (2 tests) | Stops | The PACS rejects associations until the backlog is evaluated |
| An attempt's query passed, the test corrected the image and accepted reports, and that attempt was stored | Load | An attempt keeps the mock PACS's behaviour from its query. The HL7 test waits for a failed attempt |
| A sleep stood for a condition, or a periodic metric was read once (5 tests, and each SIGSTOP) | Reading | The test waits for the stored record, the metric, or the stop of every thread |
| An activation had to end within a load of a fixed length, or a poll had to see a running scan (3 tests) | Reading | The load lasts until the condition holds |
| A gateway's start fails if a connection to PostgreSQL takes 1 to 2 s, since libpq counts whole seconds | Stops | The tests' URLs have `connect_timeout=30`, except with a silent primary |
| The C++ suites abort if PostgreSQL ends a transaction that has idled for 2 s. One ran for 250 s | Stops | With `fsync` off it took 131 s, under another load. No test cuts the power |
| pynetdicom sends a further response after a warning, which fails the next query | Stops | The test waits for its cause, and for the association's end |
| A takeover's bound of 20 s includes the evaluation of a backlog | Load | The test keeps its bound, and runs on idle cores |
| The metrics port closed a connection without a request after 1 s | Stops | The product waits 5 s |

## Wrong guesses and lost options

- The slow restart looked like a stalled disk, and a tmpfs like its cure. But a probe's `fsync` never took over 0.4 s in 80 minutes of these runs, while a
  gateway's start took 0.7 s at the median. The cause is a lack of CPU time, so the tests stay on a real disk.
- A setting for the age of a delayed message would cover every sender, but would let an operator switch off a safety rule.
- The first version of the SIGTERM test's fix held its scans by cutting the pair's link. A gateway with a shared spool then rightly returns them and exits.

## What remains

A stop of 2 s or more still fails some tests, since the product then rightly refuses: PostgreSQL ends an idle transaction, and an equal resend
releases no hold. One of 31 runs of `test_scans_behind_running_scans_are_submitted_again` failed with stops of up to 2.5 s, for an unknown cause.
`config reload` fails if its first probe of the node takes 1.5 s. Two failures come from SIGSTOP itself: the gateway kills a stopped decoder, and a blocking TLS read with a timeout returns `EINTR`.

## What was restored

- A sender repeats a delayed message only if it has taken over 1 s, or if a gateway has logged over 1 s without a transaction. One of the two precedes every right refusal. A watchdog in the
  test's process would be independent of the product, but sees neither a stall of the database nor one of a single process.
- PostgreSQL syncs its files again, and the URLs have no `connect_timeout`. The product retries at its start, and its default is now 3, which libpq rounds down to at least 2 s. A silent host
  costs a failover 1 s more. The poll without a standby waits 5 s again. The takeover's test still needs idle cores, since it bounds a time.
- `test_move_keeps_the_mark_of_a_restore` has `live_timeout_s = 5` again, and writes nothing into the restored or moved spool. Only the history that the restore discards gets a later deadline, so
  that its success needs no fast restart.
