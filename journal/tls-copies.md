# Copies in the TLS path

## Problem

Once the wake-ups were gone, `memmove` was 5% of a server's profile and 9% of a dealer's, and OpenSSL's handling of records
another 4 to 5% of each. `SSL_write` copies a record's plaintext before encrypting it, and our output buffer copied it
again. On receiving, the read-ahead of OpenSSL 3.0 moves the rest of its 128 KiB buffer to the front after each record.

## Decision

**Receiving** stays in OpenSSL, with a buffer BIO instead of the read-ahead. That replaces up to seven copies by one. The
gain is within the noise of `transport_benchmark`; those copies were inside the CPU cache.

**Sending** uses `TlsRecordWriter`, which encrypts from the message into the output buffer. An earlier entry rejected a
record layer of our own as a second TLS implementation. The sending half alone parses nothing, takes its key derivation
and cipher from OpenSSL, and has every record checked by OpenSSL at the other end. Kernel TLS would do the same, but these
kernels lack it.

The hazard is a repeated nonce, since OpenSSL still holds the same key at sequence number 0. Its output is therefore
discarded after the handshake, and `SendsNoAlertUnderANonceThatAMessageHasUsed` checks that. A peer that sends an invalid
record sees a close instead of an alert.

This change alone (4c3a900 against 2cc4dd2), `target/one_pair` for 20 s, alternately on an idle VM:

| | Dealer CPU per scan, s | Leader CPU per scan, s |
|---|---|---|
| `SSL_write` | 0.158, 0.155, 0.160 | 0.198, 0.192, 0.195 |
| `TlsRecordWriter` | 0.137, 0.136, 0.135 | 0.188, 0.190, 0.183 |

## The copy was mostly a cache miss

Without the copy, encryption rose from 5% to 15% of a dealer's profile, nearly all at its loads. A chunk of 1 MiB has left
the core's cache when it is sent. The cipher runs at 14 GB/s from the cache, and at 3 to 7 GB/s from memory.

| Change | From memory, GB/s | Share of a dealer's profile | Kept |
|---|---|---|---|
| None | 3.7 | 15% | |
| Prefetch the next record at once | 3.7 | | No |
| Huge pages | 4.0 | | No |
| Prefetch 8 KiB ahead, every 2,304 bytes | 5.9 | 11% | Yes |
| Chunks of 256 KiB | | 10% | No: 2.5 times the wake-ups, and no less CPU time |

These ran on a busy machine. A later run on an idle one shows no gain from the prefetch (0.140 s, but on another
VM). Replacing glibc's `rep movsb` by vector copies changed nothing.

A dealer still needs 0.135 to 0.14 s per bundle, against a target of 0.12 s. Half is arithmetic, 27 to 31% is the kernel's TCP
and wake-ups, 11% encryption and 5% wiping. On loopback the sender also pays for the receiver's half of TCP, about 7%.
CUBIC instead of this machine's BBR saved 6% earlier. It is not forced, because that choice belongs to the host's operator.

## Replaced by `SSL_write_ex`

The record writer and the AES-GCM provider over intel-ipsec-mb are gone; `e0e9441` is the last commit that has them. OpenSSL and
the writer held one key, and three guards prevented a repeated nonce. The writer also ignored a requested key update
(`UpdatesTheSendingKeyAtThePeersRequest`) and `max_fragment_length`.

OpenSSL now writes its records to a BIO pair, from which the stream writes them to the socket. A buffer BIO over the socket was
rejected without a trial: OpenSSL flushes a key update before it reads again, so two full directions would deadlock.

Core-seconds per GB over both ends, from `transport_benchmark`, alternately on 8 otherwise idle Zen 5 cores:

| Message | Own writer and provider | `SSL_write_ex` |
|---|---|---|
| 16 KiB | 1.48, 1.53, 1.47 | 2.37, 2.21, 2.48 |
| 256 KiB | 0.92, 0.88, 0.81 | 1.74, 1.60, 1.67 |
| 4 MiB | 0.87, 0.86, 0.89 | 1.86, 1.68, 1.74 |

So the library costs about 0.85 core-seconds more per GB. For a scan of 52 MB each way, that is 0.04 core-seconds per server.
