# One transport for every link

**Problem.** The starting design had Asio for bulk links and gRPC for clients and control. gRPC has its own threads,
clock and sockets, so a seeded simulator could not run clients, failover or publishing. It would also need a second
copy of the certificate rules.

**Decision.** One message interface (`transport/network.h`), with a TLS and an in-memory implementation and one contract
test for both. The cost: no generated clients for other languages, and no gRPC health protocol (`/healthz` replaces it).

## TLS

`asio::ssl` was rejected without a measurement: it passes each 16 KiB record through a BIO pair and its own buffer,
with one system call per record. Here OpenSSL calls the non-blocking socket itself, with 128 KiB of read-ahead and a
128 KiB output buffer. Two copies remain on sending and one on receiving, all within the cache.

`transport_benchmark`: one loopback connection, 4 Zen 5 cores of a VM shared with compilers, three runs. CPU covers
both ends, the kernel, and allocating and wiping each payload.

| payload | GB/s | CPU seconds per GB |
|---|---|---|
| 16 KiB | 0.65 to 0.75 | 2.6 to 2.9 |
| 256 KiB | 0.62 to 0.78 | 2.2 to 2.3 |
| 4 MiB | 0.68 to 1.17 | 1.5 to 2.2 |

AES-GCM at 2.6 to 4.5 GB/s explains only 0.45 to 0.8 s per GB for both ends, so there is headroom. The buffer size was
not varied. A profile at 256 KiB has 47% in the kernel (wake-ups lead), 39% in libcrypto and 10% in copies and wiping.
A server that takes 1 GB/s needs at least two connections on separate I/O threads.

The cipher, the wake-ups and the socket queues were tuned later: see [link queues and CPU time](link-queues-and-cpu.md),
[shared threads](shared-threads.md) and [TLS copies](tls-copies.md).

## Details that were not obvious

- A TLS 1.3 client finishes before the server checks its certificate. The server therefore sends one byte on
  acceptance, which costs a round trip per connection and turns a later reset into a clear error from `connect_to`.
- One certificate store for all organisations would let CAs with equal subject names shadow each other, and would not
  say whose CA verified a chain. Each CA is tried as the only trust anchor.
- Closing a socket with unread input resets it, which can discard a final refusal. A close sends the queue, shuts down
  the sending side and discards input for up to 2 s.
- Finding a free port by binding and closing races between clusters. The launcher keeps each port bound, without
  listening, and passes the sockets to an idle process, so that the port of a stopped node also stays reserved.

## First runs under the sanitizers

AddressSanitizer stopped every node at once with `operator new` paired with `free`. Asio 1.22 decides whether
`aligned_alloc` exists from a macro that only some standard headers define, so the answer depended on each file's order
of includes. glibc happens to tolerate the mismatch; another allocator would not. The build now disables the detection.
ThreadSanitizer found nothing. The shaper's two rate tests miss their 5% under both sanitizers on two shared cores.

A shutdown sometimes took 2 s longer. Six runs on two cores did not reproduce it (0.07 to 0.10 s each). One cause was
visible in the code: a stop that reached the HTTP server before its thread ran was repeated only after 2 s. The other is
intended: a close waits 2 s for a peer that does not respond.

A peer that stopped inside a message held that message's buffer indefinitely, since TCP keepalives still succeed. One
timer per connection now closes it after 30 to 60 s without a byte. A timer per message would cost an operation on the
hot path.
