# What the audit can see

The audit of 0.1.0 compared the random ids of bundles and masks. A dealer or a random source that repeats its seeds does so
under fresh ids, so the audit passed. It also passed when one operator's export had a tenth of the other's records (fault 19).

## A repeated seed

| Option | Verdict |
|---|---|
| A hash of a bundle's first masks or pads | A leak. The partner has `x_i - A_i` and its own share, and gets the other operator's export. With a hash of `A_i` it can confirm a guess of those pixels, such as a black border. This was the first design for pairs without dealers |
| A hash under an operator's key | Cannot compare the two operators' seeds, and the key would have to outlive a disk |
| Further random bits, drawn beside the seed | Sees a repeating random source, but not a dealer that derives a constant seed |
| **16 bytes of a SHA-256 of each seed** | Chosen |

A seed has 128 random bits, so its hash confirms nothing that can be guessed. With N hashes, finding some seed takes 2^128 / N
trials, as it already does for a partner that knows a block of the PRG's output, such as masked padding.

A server records its mask seeds, each seed from a dealer, and everything that generation draws, through one wrapper of the
session's random source. The rows join the next commit, which precedes the seed's use in a scan, so they cost no sync. They have
no index and are not copied to the partner, so a lost disk loses those that were not exported. A repetition inside a job, after
its draw, is for the simulator's wire checker.

## An incomplete export

Each record is in both ledgers of its pair, so the audit counts those that only one source holds. Two exports of a serving
fleet always differ by the records between them. Excusing records that are newer than the older export would pass a stale export,
which is the fault. So the limit is a fraction, 1% by default. Data directories alone are not compared, since a stopped server
may lag. A second copy of one operator's export still passes as the other's.

## Tests

`test_mixed_builds.py` has a dealer with constant seeds, and a server without dealers whose random source repeats after a
restart. `test_the_audit_fails_if_an_export_lacks_the_other_operators_records` fails on 0.1.0. `test_status_shows_the_mode_…` checks
that the open pages name no hospital; the CA expiry metric had named all of them.

## Details as of 0.4.0

A ledger's tables `sessions`, `records`, `consumed_bundles` and `refused_reuses` hold ids, and `seed_uses` holds 16
bytes of each seed's SHA-256. An export has them as `bundle_uses`, `mask_uses`, `refusals` and `seed_uses`, with their
sizes in `row_counts`. From format 5, `summary` has the times of its oldest and newest source, and a SHA-256 chain over its version, those
and its sorted rows. An incremental export has them from the previous export's last record of each session, and its
last seed, on. The partner does not copy `seed_uses`. An audit index adds the parties that have shown each row, and the lost records.
