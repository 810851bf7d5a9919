# What the fixes of 0.2.1 cost

`bench/pair/run.py` ran ResNet-18 on one pair with 4 cores per server, over a link of 30 ms and 1 Gbit/s, on a 32-core AMD EPYC machine.
The rows were `headline/two_party/shaper@0.4` and `headline/dealers/shaper@2`, for 40 s each. The two commits alternated three times. A cell
has the median and the range.

| | 0.2.0 (c8690a8) | 0.2.1 (bbb2176) |
|---|---|---|
| One scan without dealers, s | 1.50 (1.50 to 1.51) | 1.54 (1.52 to 1.55) |
| One scan with dealers, s | 1.41 (1.41 to 1.41) | 1.42 (1.42 to 1.43) |
| The pair's CPU time per scan without dealers, s | 7.15 (7.01 to 7.52) | 7.30 (7.07 to 7.74) |
| The pair's CPU time per scan with dealers, s | 0.446 (0.429 to 0.454) | 0.499 (0.483 to 0.501) |
| Formats: spool, ledger export, usage | 3, 2, 1 | 4, 3, 2 |
| Protocols: client, dealer, evaluation | 7, 1, 3 | 9, 2, 4 |

The client's [upload window](bugs/slow-uplink-stops-results.md) is newer than this measurement.

The lists below give the cost in availability. Each bug's entry has the details.

## Patients and reports

Only those with a figure were timed.

- Each DICOM instance costs one more transaction, and each overlay and each equal resend one more commit. A DICOM request keeps
  about 420 more bytes.
- With one UID for all images, each image is compared with every undelivered report of that UID.
- An image gets two reports if it goes to two separate spools, or is sent again after its result has expired.
- For 5 s after a gateway's pause or an outage of its database, a second version of an image gets 503 or `A700`.
- With client certificates, each connection needs a full TLS handshake.
- Each DICOM image costs a further transaction. One without an acquisition time is decoded twice and compared with every
  undelivered report. One file that is replayed under several patients with new UIDs gets held reports.
- Another patient's mostly saturated image with the same acquisition second holds an undelivered report.
- Each decoding costs a fork and a further copy of the file.
- Each overlay blends as many layers as its model can have, up to 5. PNG overlays are uncompressed: one of 0.18 MB now has 1.2 MB.
- The access log has one more line for each attempt to send a report.
- A slow upload gets 503 or `A700` once if its patient had an erasure, a cancellation, a drop or a rejection note meanwhile, or if more
  than 32 such changes have passed.
- While the PACS is down, the acceptance of images without an acquisition time is quadratic in the backlog.
- `spool move` holds the reports of distinct scans that the two spools have with the same acquisition second and different versions.
- An upload's CPU time rose 1.5 to 2.3 times, and for large images 2.8 to 4.3 times while an undelivered report lacks an acquisition time (two
  runs on a loaded machine).
- A model that crops, pads or has a filter other than Pillow's bilinear one costs a second decoding of each DICOM image. So does a finally refused
  image with an eligible modality or the SOP class of a CR or DX image, and a mostly saturated one. Each DICOM image with a report costs one more query.
- A search reads the whole spool for a request or an excluded image without an acquisition time, and otherwise all requests that lack one.
- A resend with another acquisition time gets a new report. Only an administrator releases the report of an image that a rejection note lists.
- An anonymised copy with retained UIDs holds an undelivered report of an earlier release.
- The first start after an upgrade decodes each stored preview.
- Any erasure refuses a slow DICOM upload once, unless the acquisition times differ.

## The spool

- PostgreSQL: one more pipelined statement per transaction; with an ambiguous `synchronous_standby_names`, a round trip to the
  standby. Not measured.
- SQLite: one unsynced write of the watermark per commit, and a free-space query per acceptance. Not measured. Up to 128 MiB of
  the volume stay unused.
- Heat maps count against `spool_limit_mib` for the whole retention.
- An interrupted move keeps its gateway down until it is repeated. A move holds the right report of a corrected image too.
- A V2 request with an `Idempotency-Key` reads the spool once more.
- After a restore, the resend of an already reported image gets a second report. `pg_upgrade` holds the undelivered reports.
- On PostgreSQL, a gateway retries its own request without a result 1 s later.
- PostgreSQL: a second pipelined statement per transaction. A gateway must reach the standby after each reconnection, and for each commit
  while another replication client is connected. Not measured.
- Each start of a gateway connects to every pair, and delays reports until they answer, for at most 5 s. One witness of 89 bytes per
  second and server.
- A move leaves 18 bytes per request in the database. With `access_log_file`, each entry passes through a second thread.
- A move first reads every record of its target. An equal resend of an image has one more update.
- After a restore with lost commits, new reports wait for the operator's release, after a move on all gateways of the database.
  An outage alone holds no new report.
- PostgreSQL: a third pipelined statement per transaction. After a reconnection, a gateway waits for the standby's replay. Not measured.
- A move waits up to 5 s for the servers, and the conversion of a PostgreSQL spool for 2 s. The move of an old copy needs one more step.

## Scores and images

- Models of 0.1.0 take more flights for their exact input bound. Other models' plans are unchanged.
- Sparse heat maps take more bits. A Sigmoid map adds up to 30% to the bytes of a small graph, and can double the compile time.
- A true 16-bit image below half of white needs `sBIT`.
- A `study` run that meets a scored SOP Instance UID with other contents can read every scan once more.
- An upright AP image in a series described as `PA AND DECUB` is skipped.

## Models

- After its upgrade or a change of all leaders' addresses, a gateway refuses a model whose stored record no reachable server has,
  until a majority of its servers have answered.
- A retired version takes memory, disk space and one of 32 slots until `retire --force`. The promise of its deletion after 5 s is
  withdrawn. A request for a share that 0.2.0 has deleted fails only at its timeout.
- The canary verdict `mismatch` stops its pairs at that gateway until a person readmits them, even if no other pair remains. After a
  restore of its spool, a gateway's first scan on each pair waits for one canary, and without a stored result for a second pair or a person's readmission.
  The first also applies after a downtime above `max_spool_downtime_s`.
- Checks for flipped bits, in CPU time per scan of ResNet-18 on a running pair: 6 ms at each server for the weights, which also adds to the
  latency; 4.5 of 127 ms at a dealer; 13 of 245 ms at the server that gets its corrections; 61 to 66 ms of 3 s at each server without dealers.
  A weight mask costs each server 57 ms (the functions alone).
- A vendor's change exits with 1 while more than half of the servers are down. A restricted model is out of service after a
  transfer until it is restricted again.
- `model retire`, except with `--force` for the active version, and `renew-records` send nothing without a majority. An unconfirmed change yields to a confirmed one that its servers had
  missed. An activation or a restriction takes one more round trip, and an activation takes 30 s and needs `--force` while no pair serves any version.
- The checksums of tensors, messages and unfinished bundles add 8 bytes per frame and two passes over that data. With `chest_small` and a dealer,
  a server's arithmetic takes about 20% longer. Without dealers the difference was within the noise. ResNet-18 was not measured.
- A server's start takes up to 1 s longer if another server of its operator is silent. An upload needs twice its size in free
  disk space.
- While two pairs are unreachable, an unknown version gets 503 after 6 s instead of 404.
- The checksums of shares, dealers' chunks and the generator's arrays add 9 bytes per share and chunk, and up to three passes over each array.
- While a model's activation is revoked or has no CA, its pinned gateways and accepted requests wait too.
- `model retire` fails while half of the servers or more accept its connection and then stall for over 30 s.

## Servers

- While a backlog nears its deadline, its hospitals' new live scans wait. After a simulated cut of 20 s at 90% load, 1.2 to 2 of
  4.5 results per second are timely.
- Models that do not fit together pay a drain and a new weight mask per switch. Backfill is slower beside live scans. Kernels
  wider than 7x7 may be slower. These three were not measured.
- In an overload, new scans yield to a backlog from half of its deadline. With two of three simulated pairs down, 5.3 results per second
  are timely instead of 6.1, and none of 590 requests expires instead of 7.
- A pair that stays slow gets a scan every 20 s instead of every 30 s. A stalled dealer makes a model unready up to 5 s later.
- While three hospitals' requests are expiring, all live scans wait. With two of three pairs of the fleet model down for 45 s, the median
  is 18 s instead of 5, and no request expires instead of 751 in 20 seeds.
- A reload also drops good bundles whose dealer connection has closed.
- A request that has been late for 15 s delays up to one new scan of its client per 3 s.
- With 224x224 inputs, an idle client starts three live scans or one bulk scan per pair, and about twice as many after each round trip.
  With the first form of that limit, batches took 27 to 38% longer at 300 ms between the servers, and no longer at 80 ms (single runs on busy cores).
  At 600 ms from the servers, 16 simultaneous scans took a median of 1.3 s instead of 0.6 s (one run).
- A version that every dealer refuses leaves each server connected to all dealers.

## Operations

- A pair starts a new session when the certificate of an open connection expires.
- `status` fails while a publication is on its way. A server can have 1,024 more sockets than its limit.
- Usage format 2 and export format 3. A vendor does not see its counts of the day on which it got a transferred name.
- An audit fails by default if a session began between the two exports.
- A planned fleet without dealers has about twice the pairs.
- A server's start reads its whole usage file, and fails if a page is damaged.
