# Rejection notes as tombstones

## The problem

Testers lost a rejection note in [eight ways](bugs/rejection-note-is-forgotten.md), each by a mechanism that is right for the other rows of
`exclusions`. They also showed two faults of the [tombstones'](tombstones.md) order of writes. A correction's tombstone
[followed its commit](bugs/crash-loses-correction-tombstone.md), and a command's [preceded its checks](bugs/stalled-command-undoes-later-scan.md).

## The design

**A tombstone commits with its change, and the file follows. No report of a listed image is leased without a release by its id.**

A note has one tombstone per listed UID, with its first time and keyed digests of its own UID and its patient's fields. The comparison of patients needs only equality, so
it runs on the digests. A second kind records that the note's patient had the image first, which makes another patient's version the correction.

| Question | Chosen | Rejected |
|---|---|---|
| Finding the reports that a restored or moved note concerns | A lookup in memory at each lease. It covers every way in which a row and a note can meet | The study's digest in the tombstone, which another spool's key cannot use. A scan of all undelivered reports at each start |
| What shows a correction | The original, recorded when it and the note first meet | The correction, recorded at its arrival. The original may have expired by then |
| A release by id | Marks that request with the present notes, if its hold's cause showed a possible correction | Removing the note. A restore's hold, released by id, would void a note that the administrator never saw, and a later version would need no decision |
| The note's patient | Keyed digests | A sealed copy, which would outlast the patient's erasure |
| A concurrent transaction's tombstone | A document under a random key, which resends read and the maintenance numbers | An exclusive transaction for each resend. Deciding beforehand which resend needs one, which repeats the decision |
| Later operations of a group commit | They read the last exclusive transaction's tombstones from a map that the next one clears | Merging before the commit. A refused or failed command would still take effect |
| A broken volume | A command first rewrites the file, and changes nothing if that fails | Only writing afterwards, which leaves a change that a restore undoes |

The first start converts each stored note, and a damaged one by its rows in `identifiers`. The file's format is 2, since release 0.3.0 would
ignore the notes and apply each selection to any spool.

## Costs

An image that no note lists costs three keyed digests at its acceptance and at each lease, and no longer a query. A note has about 150 bytes per listed UID in each
file and in memory, for good.

## Not changed

`chmod -R` on `data_directory` still counts as a restore. A counter beside the tombstone file would tell the two apart only while nobody restores both.
A copy over all of a machine's files would then go unnoticed, which the anchor's change time shows today. That trades a hold for an outdated report.
