# The gateway's rates on idle cores

## Problem

[The CPU time of a large image](gateway-image-cost.md) had no rate from idle cores, and [the concurrent spool](concurrent-spool.md) had never run with four
gateways. The first run of 8d5ae15f, on Zen 3 (family 25) with `scripts/bench gateway/throughput.py --duration-s 8`, alternated three times with release 0.2.1:

| 8 cores, 3000x2500 | Target | 0.2.1 | 8d5ae15f |
|---|---|---|---|
| One model, images/s | 100 | 32.5, 31.0, 32.3 | 68.1, 63.7, 65.4 |
| Its CPU time per image, ms | 80 | 236 to 245 | 111 to 118 |
| Five models, images/s | 40 | 6.8, 6.2, 9.2 | No figure: a limit of 45 s around the script ended all three runs |

## The five-model timeout was no stall

A gateway accepts an image in one commit for all models, and needs four commits for each model's report. So acceptance outran delivery, and the script then waited
for the spool to drain. In a trace on loaded cores, 8 s of sending left 17 s of draining, beside 16 s of set-up, and the pending requests fell in every second.
On idle Zen 3 cores without the limit, the same command took 41 s in all and gave 30.0 images/s. That machine needed a quarter less CPU time per image than the first.

The script now sends only while fewer than `--max-backlog` images lack a result, so it times a steady state. It also prints the busy cores and each stage's time.

## Where an image's time goes

One model, by C-STORE. The totals are medians of three alternations on 8 idle Zen 3 cores. They are divided by the shares of a profile on loaded Zen 5 cores, so each
row is an estimate. The limit assumes 8 GB/s for a core's copy or pass, and one cycle of 3 GHz for a pixel's table access.

| Step | 8d5ae15f, ms | 5b85a384, ms | Limit, ms | How the limit is counted |
|---|---|---|---|---|
| Receiving the file, and wiping it | 6.6 | 5.9 | 3.8 | One copy and one pass of 15 MB |
| Sockets to and from the decoder's worker | 11.6 | 11.3 | 0 | Shared memory |
| Two forks | 3.6 | 4.1 | 1 | One fork |
| Parsing, and copies of the pixels | 5.3 | 0.9 | 0.3 | The header once |
| Checks of the bit count, the sign and the row length | 4.7 | 5.7 | 1.9 | One pass |
| Histogram and table of the window | 6.7 | 6.4 | 2.5 | 7.5 million increments |
| Mapping to 8 bits | 4.2 | 4.9 | 2.5 | 7.5 million lookups |
| Resize | 6.1 | 2.9 | 0.9 | One pass of 7.5 MB |
| The preview's block means | 3.5 | 1.9 | 0.9 | The same |
| The preview's codec and digest | 5.7 | 5.2 | 2 | Zstandard's entropy coder alone |
| Tint | 5.8 | 1.6 | 0.4 | Writing 3.5 MB |
| The rest of the overlay | 2.5 | 2.6 | 0.5 | The text panel |
| The report, two queries and two C-STOREs | 6.4 | 4.1 | 1 | One copy of 3.5 MB, and four round trips |
| Spool | 5.1 | 4.8 | 1 | Writing, checkpointing and zeroing 150 kB |
| Quantisation, shares, TLS and the rest | 7.1 | 5.6 | 1 | |
| **Total** | **84.8** | **67.7** | **20** | |
| **Images/s** | **84.9, 89.8, 93.1** | **108.6, 108.8, 112.2** | **400** | |

The cores computed for 91 to 95% of the time. With 16 senders in a closed loop, an acceptance took 137 ms at the median and 190 to 209 ms at p99, mostly waiting for a core.

| Change | Own gain, ms, from the rows above |
|---|---|
| The tint as a Highway kernel, with `StoreInterleaved3` | 4.2 |
| The horizontal resize transposes strips of 64 rows, and then uses the vertical kernel. It replaces the dot products of 16-bit halves. Alone in `imaging_benchmark`: 2.55 to 0.84 ms | 3.2 |
| The block means in 16 bits, compiled for each instruction set | 1.6 |
| DCMTK defers large values, and the decoder reads 16-bit gray pixels in the file's buffer | 4.4 |

Reading in place had two traps. DCMTK marks a deferred value as complete even in a truncated file, so the decoder compares its length with the file's. And GE's private
transfer syntax has big-endian pixels in a little-endian data set: the first version returned them unswapped, and no test noticed. One does now. On 960 intact,
truncated and bit-flipped files, the old and the new decoder gave equal results, apart from 7 messages for a corrupt length.

### Other syntaxes and HTTP

Single runs of 2 to 5 s with 5b85a384 on the same machine. A compressed file's time is its library's, so only another codec would change it.

| Input | Images/s | CPU time per image, ms | In the decoders |
|---|---|---|---|
| Uncompressed, by STOW-RS | 95.0 | 78 | 38 |
| RLE | 82.4 | 91 | 58 |
| Lossless JPEG | 50.0 | 146 | 118 |
| JPEG-LS | 15.1 | 440 | 410 |
| Lossless JPEG 2000 | 4.8 | 1,290 | 1,254 |

## Five models

5b85a384 gave 31.7, 33.3 and 30.3 images/s against 31.4, 29.8 and 31.5 before, at 131 to 145 ms of CPU time against 151 to 160. Only 4.4 of the 8 cores were busy, so the
CPU time allows about 57/s. After its acceptance in 75 ms, an image waited 160 ms for its results and 1,200 ms for their delivery, with 48 images in the loop.

**The first guess** was SQLite's serial section. It had 14% of the profile, half of that in the log's writes and checkpoints, and it was occupied for 85% of the time.
But a group commit fills whatever time it has. Commit d0332f70 has switches for the following, and times that section. On idle Zen 3 cores:

| Variant | Images/s | The section's CPU time per request, ms | Its wall time |
|---|---|---|---|
| None, three runs | 29.4, 28.7, 30.4 | 3.45 to 3.65 | 5.4 to 5.9 |
| Joining the log's writes into 64 KiB | 30.1 | 3.30 | 5.4 |
| That, and a page cache of 32 MiB | 31.1 | 3.13 | 5.1 |
| Both, and a checkpoint after 32 MiB instead of 4, three runs | 31.4, 29.6, 31.7 | 3.00 to 3.25 | 5.1 to 5.4 |
| 32 associations instead of 16 | 31.2 | 3.57 | 5.6 |
| The spool on a tmpfs | 32.5 | 3.21 | 3.6 |
| PostgreSQL, which has no serial section | 30.9 | | |

No variant moved the rate beyond its range, so the product has none of them. What all runs share is the benchmark's PACS: one Python process, at 1.1 to 1.3 cores, which
read each overlay in about 60 calls that pass the interpreter's lock. It now runs in eight processes. With that, 7dee4fe8 alternated between the two databases on a third Zen 3 machine,
which needed a seventh more CPU time per image than the others:

| Spool | Images/s | CPU time per image, ms | Busy cores of 8 |
|---|---|---|---|
| SQLite | 34.6, 33.1, 35.1 | 158 to 162 | 5.3 to 5.6 |
| PostgreSQL with a synchronous standby, on other cores | 39.6, 42.6, 42.0 | 152 to 162 | 6.4 to 6.6 |

So the PACS had been the first limit, and SQLite is the second: it misses 40/s, and PostgreSQL reaches it in two runs of three. Each model stores its own copy of the preview,
which is most of a request's bytes in the serial section. One copy per image needs a new table. The switches of d0332f70 save an eighth of that section's CPU time,
and were not timed again with this PACS. On the same machine, one model gave 98.4 images/s by C-STORE and 95.9 by STOW-RS, in one run each.

## Four gateways

Each has 4 Zen 3 cores, and the primary with its synchronous standby is 1 ms away. The images have 64x64 pixels. The target is 200/s, and a loss below a fifth under a snapshot.

| Commit | Images/s | Under one open snapshot, by interval of 9 to 11 s |
|---|---|---|
| 8d5ae15f | 282.0 | 272.3 |
| 5b85a384 | 280.5 | 285.7 |
| d0332f70 | 263.1 | 273.5, 269.4, 278.8 |
| 7dee4fe8, with the PACS in eight processes | 327.8 | 262.8, 267.5 |

The gateways used 7 to 9 of their 16 cores. In the first three runs the PACS was one process, which may have hidden the snapshot's cost. The last run lost 19.8% and 18.4%,
but its host also withheld 75 s of CPU time, so it does not separate the two. No snapshot was held for longer than 35 s.

## HL7

With 200 scans/s offered and Orthanc as the PACS, 138, 127 and 148 messages/s arrived over 4, 8 and 16 connections, while the gateway used one core. Each message needs two
queries. With `hl7_rate.py --mock-pacs` and the default of 4 connections, the queue stayed at 11, 12 and 14 in the thirds of 10 s, and the p99 was 0.13 s. With 8 connections it
was 17, 15 and 14. So Orthanc's queries were the limit. Each is one run on idle Zen 3 cores.

## Growth

Times on a loaded machine had suggested that PostgreSQL's search and erasure grow 4.5 times. `pg_stat_statements` counts buffers, which no load changes.
With five models and 15 probes, including the gateway's polling meanwhile:

| Buffers | 1,000 requests | 30,000 | Ratio |
|---|---|---|---|
| Acceptance to delivery | 44,933 | 65,379 | 1.5 |
| Search | 10,484 | 16,932 | 1.6 |
| Erasure | 13,657 | 27,157 | 2.0 |

Each lookup has gained one level of its index, and the larger spool's rechecks ran during the erasures. No statement of the three reads a range that grows.

On idle Zen 3 cores, `spool_growth.py` gave these medians of 15 in one run, with a synchronous standby, while its SQLite run used the other 16 cores:

| PostgreSQL, ms | 1,000 requests | 30,000 | Ratio |
|---|---|---|---|
| Acceptance | 14.0 | 15.3 | 1.1 |
| Search | 5.2 | 6.6 | 1.3 |
| Erasure | 21.6 | 32.3 | 1.5 |

A limit of 150 s ended that SQLite run. Alone on the third machine, SQLite took 12.0, 0.7 and 8.1 ms at 1,000 requests, and 14.0, 1.0 and 13.6 ms at 30,000, in one run.
Its occasional erasure of 50 ms also occurred with 30 requests on a busy disk, so it does not follow the size. An erasure syncs several times.

The buffer counts also showed a real fault while the spool filled: `UPDATE reports` took 89 buffers on average instead of 12. After an `ANALYZE` of a short queue, both indexes
cost the same to the planner, and it chose `reports_by_destination`. Each update then read the destination's whole queue, until the next analysis. The statement now hides
its destination from the planner. In `auto_explain`, with repeated analyses, only the periodic checks of the lanes also changed their index. They run once a second, and stay.

### A week

`gateway_benchmark` runs eight days of 200,000 scans through a SQLite spool with the default options, on an injected clock and a tmpfs. It took 41 minutes on one loaded
Zen 5 core. No scan was refused. In each step of 10 s of the eighth day, a sampled result with an age of seven days less one step was readable, and the one before it was gone.

| Requests | Of `result_limit_mib`, 4,096 | File, MiB | Acceptance, ms | Search | Erasure |
|---|---|---|---|---|---|
| 1,000 | 1 | 2 | 0.61 | 0.13 | 0.83 |
| 200,000 | 335 | 514 | 0.62 | 0.13 | 1.11 |
| 1,400,000 | 2,347 | 3,606 | 0.91 | 0.15 | 4.17 |

That spool opens in 4.3 s. An erasure walks one bit per page, which is its growth. The file is half larger than what the limit counts.

## Size

`wc -l` over the `.cc` and `.h` files of `src/gateway`, without tests and `testing/`, gives 21,600 lines, with comments and blank lines. The files of HL7, destinations
and drift have about 1,800 of them, and their parts in shared files are not separated. So about 19,800 stand against the target of 15,000, and `spool/` alone has 7,500.
A search for functions without a caller found none, and `duplicates` found no repeated logic. Only removing features, such as earlier formats or the recovery of a damaged file, would reach the target.
