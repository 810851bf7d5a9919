# The gateway's HTTP server

**Problem.** Serve 12.5 MB uploads at 20 scans/s with cpp-httplib 0.11.4, on a loopback port that any web page can reach.

This entry describes release 0.1.0. [Boost.Beast](http-library.md) and [quotas](gateway-quotas.md) have replaced that design.

## What the library does not do

- **Bodies of refused requests.** On a kept-alive connection, a body that the handler did not read would be parsed as the
  next request. A web page controls that body, so it could send a request without `Origin`. Each connection now carries
  one request. That also keeps idle clients from holding threads, and costs one handshake per scan. The socket is drained
  before it is closed, so that a client that is still sending sees the refusal.
- **Limits.** It accepted 100 kB of headers, with no bound in sight. `HttpConnection` replaces its stream, and bounds
  bytes and time. The body limit is applied after decompression.
- **Backlog.** It listens with a backlog of 5, so `listen()` is called again.

Boost.Beast has all of these, but would have been a second HTTP library.

## Timing each interface

`bench/gateway/http_interfaces.py`, 20 scans/s, three alternating runs of each build. The machine's load average was about
100 on 32 cores, so wall times scatter by a factor of two, and the gateway's CPU time per scan is the usable figure.

| Case | Before, CPU ms | After | Change |
|---|---|---|---|
| 12.5 MB as a form | 55 to 78 | 28 to 29 | The library searched for the boundary byte by byte, a third of the profile. The body is now read whole and split with `memmem`. Includes the next row's gain |
| 12.5 MB, bare | 36 to 40 | 28 to 30 | Reads of 128 kB, in place of 4 kB after a `select` |
| 12.5 MB with an idempotency key | 46 to 48 | 37 to 39 | The same |
| JSON tensor, 1 MB | 28 to 29 | 11 to 12 | simdjson. nlohmann's lexer and `strtod` filled the profile |
| Binary tensor, small PNG | 6 to 8 | 6 to 8 | None |

The form was the worst gap: its median latency fell from 252 to 761 ms to 113 to 130 ms, level with a bare upload.

**Failed: huge pages.** Page faults on the fresh body buffer were the largest named item left, so the buffer got
`MADV_HUGEPAGE`. CPU time rose from 26 or 27 ms to 33, 50 and 52 ms, and the change was reverted. The cause was not
established. Receiving straight into memory shared with a decoder would save the faults and two copies; it is not built.

An idempotency key costs 9 ms per 12.5 MB, for the SHA-256 that detects a key reused for another scan. Without that check
a client's bug would return another patient's result, so it stays. Hashing the small tensor would be cheaper, but a
repeat would then need a decoder and the first request's model version.

**Repeated on an idle machine** (commit 752157c, one run; [later figures](report-delivery.md#the-gateways-latency-with-a-backlog)). Medians fell
to between a quarter and two thirds. The bare upload was the first 12.5 MB case, and its slowest request took 180 ms.
It used 26 ms of CPU time, against 20 and 14 ms for the later form and polled cases, which do no less work. That suggests
an effect of the order, which was not tested: the benchmark warms up with one request, so with one decoder process.

## The tail of large uploads

Two 12.5 MB cases missed 150 ms at p99. In a `perf` profile of the benchmark, page faults in the gateway were 14% of all samples,
and a third of the gateway's own. The decoder's three passes over the pixels were 22%, and were left alone. The table has three
alternating runs of each build, with every process on the same 4 cores and a load average of 18 to 33 on 32.

| Build | Bare upload, the first case: slowest of 100, ms | With a key | Gateway CPU per bare upload, ms |
|---|---|---|---|
| Before | 216, 223, 179 | 187, 143, 190 | 30, 27, 26 |
| The body comes from the [buffer cache](buffer-cache.md) | 196, 191, 217 | 128, 118, 95 | 20, 22, 16 |
| The decoders also start, and load DCMTK's dictionary, with the gateway | 105, 125, 102 | 109, 104, 101 | 19, 17, 15 |

So there were two causes, and the guess about the order was right: the first burst started the other decoders.
A longer warm-up in the benchmark would have hidden what a restarted gateway really does.

A cached buffer is wiped whole, which makes all of it resident. Allocating by `Content-Length` would thus let a request without
a body cost 128 MiB, so a buffer is at most 2 MiB or eight times the received data. C-STORE uses the same buffer and no longer
asks for huge pages. With both changes, its p99 to the report in runs of 8 s fell from 165, 144 and 180 ms to 94, 107 and
97 ms, and its CPU time from 47, 48 and 46 ms to 40, 44 and 40.

## Priority

Ordering the queue is not enough, since backfill could still hold every thread, decoder, byte of upload memory or slot on
the pairs. Each of these has a separate, lower limit for backfill.
