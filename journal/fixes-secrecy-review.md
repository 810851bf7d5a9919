# Review of secrecy and single use in the last fixes of 0.4.0

An independent reviewer (a model) read these commits against the [trust model](../docs/internals/security.md), and ran nothing. None reuses a triple or a mask, or shows
a server a scan, a weight or a result.

| Commit | Question | Answer |
|---|---|---|
| 4f79e1b8 | Can an operator get both shares of a restored sharing? | No. Every holder of one share has been in a cluster with every holder of the other, and a restoration keeps that. A cluster that breaks it would leak a fresh sharing too. The argument needs a record that lists all holders, which one of format 1 or from an old backup may not |
| 6201a791 | Does the commitment reveal weights, or mark a canary? | No. A server lacks its partner's key of 128 bits, a key does not give its salt, and every output share carries it. Servers of 0.3.0 refuse such a version, so none answers without its key |
| | Can a vendor or a hospital harm others? | A hospital cannot. A vendor's wrong commitment stops a pair that alone answers, for all models of that spool. The manual says so |
| b2d69502 | Can a ledger's copy cause a reuse, or reach the other operator? | No. A copy only adds records, no bundle outlives its session, and both ends are servers of one operator. See objection 1 |
| 342adbb9 | What does an unlisted certificate get? | Only signed pair updates, from its own operator's servers, and nothing once revoked. The selected protocol gives it a role that no service accepts |
| 6984ff3e | What does the restriction's claim reveal? | No hospital's name. A forwarded claim can only suspend a model that its vendor has restricted. See objection 3 |
| e1e2f285 | Does the time of an output share depend on a result? | No. Every attempt is counted alike, before any share is added. The second copy of each seed and the sum of each key are wiped |
| 427ef0a2 | Can a drain repeat anything? | No. Only the process that holds the session resumes it, and it starts no other |
| 8b5dd18a | What stays after an expiry or an erasure? | Keyed digests for 400 days. See objection 2 |
| 815e27f3 | Does a scan wait for a result, or is a key stream reused? | No. Each offset of the temporary file is written once. See objection 4 |

## Objections

| | Objection | State |
|---|---|---|
| 1 | The holder of a ledger's copy trusts the name in the request. So a deviating server can add records to another pair's ledgers through its own operator's copies, and make that pair's audit fail | Fixed in 0f41cff1, without a test |
| 2 | The digests of an expired report cover the Patient ID, name, birth date and accession number, and confirm a guess with the spool's key. An erasure of that patient leaves them, and the table of data on disk omits them | Fixed in 719cacdf, and in the table. A restore of an earlier backup brings them back |
| 3 | Hospitals and other vendors now see that and when a name is restricted. The trust model omits this | Documented |
| 4 | `infer` decrypts and hashes a result from its temporary file before the overlay, but an out-of-range result has no logits and is never there. So the overlay's work differs with that bit. No scan waits for it | Open |
