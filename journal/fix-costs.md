# What the fixes of 0.2.1 cost

Latency and CPU time per scan have not been compared with 0.2.0. Each bug's entry has the details.

## Patients and reports

None of these was timed.

- Each DICOM instance costs one more transaction, and each overlay and each equal resend one more commit. A DICOM request keeps
  about 420 more bytes.
- With one UID for all images, each image is compared with every undelivered report of that UID.
- An image gets two reports if it goes to two separate spools, or is sent again after its result has expired.
- For 5 s after a gateway's pause or an outage of its database, a second version of an image gets 503 or `A700`.
- With client certificates, each connection needs a full TLS handshake.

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

## Scores and images

- Models of 0.1.0 take more flights for their exact input bound. Other models' plans are unchanged.
- Sparse heat maps take more bits.
- A true 16-bit image below half of white needs `sBIT`.

## Models

- After its upgrade, a gateway applies the records that 0.2.0 stored only once a server sends them too. If it first reaches only
  a stale pair, it uses that pair's version.
- A retired version takes memory, disk space and one of 32 slots for 24 hours. The promise of its deletion after 5 s is
  withdrawn; `--force` deletes at once.
- Weight checks, for ResNet-18 (measured on the functions alone): 9 ms of one core and of latency per batch, and 57 ms of one
  core per weight mask, at each server.
- A vendor's change exits with 1 while more than half of the servers are down. A restricted model is out of service after a
  transfer until it is restricted again.
- A server's start takes up to 1 s longer if another server of its operator is silent. An upload needs twice its size in free
  disk space.

## Servers

- While a backlog nears its deadline, its hospitals' new live scans wait. After a simulated cut of 20 s at 90% load, about 2 of
  4.5 results per second are timely.
- Models that do not fit together pay a drain and a new weight mask per switch. Backfill is slower beside live scans. Kernels
  wider than 7x7 may be slower. These three were not measured.

## Operations

- A pair starts a new session when the certificate of an open connection expires.
- `status` fails while a publication is on its way. A server can have 1,024 more sockets than its limit.
