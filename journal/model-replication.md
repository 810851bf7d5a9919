# Repairing model stores, and serving several models

## Copying shares between an operator's servers

A replaced machine, an old disk or a corrupt file leaves a server without the active version. Only the vendor could
repair that, by publishing again, and the vendor is another organisation that need not be awake.

| Option | Cost per server | Why not, or why |
|---|---|---|
| Fetch when a request names an unknown version | None while healthy | The first requests fail or wait for 45 MB. An old disk never learns of a retirement. A hospital's input would start transfers |
| Ask every server at startup | Grows with the fleet | A server that misses a publish during a partition stays behind until it restarts |
| Ask one random server every 3 s | One handshake and one inventory | Chosen. Covers all of these with one mechanism, and a change spreads in about log(n) rounds |

Only the third was built. The copy goes through the vendor's upload path in the store, which already resumes, verifies
against the version id and syncs, so the source needs no trust: a test corrupts a source's file while it runs, and the
receiver discards the copy and asks another. Reading a share is allowed to the servers of the same organisation and to
nobody else, not even the vendor. The cluster file forbids one organisation to run both parties, so that is the same
party.

## A slow model delayed a fast one

Priorities on the CPU and the link already favoured shallow models, so we expected the test to pass: 24 scans of a
161-flight model at once, then 5 scans of a one-flight model. All the fast scans finished after the first slow ones.
The cause was before the scheduler: one limit on running scans served the whole pair, the slow scans filled it, and a
slot became free only after 2.4 s.

A few reserved slots per version would cap the fast model at that few. A limit per version would let a rollout run two
full limits of the same model at once. The limit is now per model name, and each adapts to its own latency.
