# A restore of all servers silently lost a confirmed activation, retirement or restriction

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** After every server with a change was restored from an earlier backup or lost its disk, the former version or an excluded hospital was served. No command said so.

**Cause.** Only the servers stored the record.

**The bug is open. The attempt below, 8b8e1dff, was undone.**

**Attempt.** A vendor's command stores each record that it has had confirmed in `CLUSTER_FILE.records/ORGANISATION/`. Every later command, also `model list`, compares those with a majority's listing,
and proposes the lost ones through the name's [register](../lifecycle-register.md) before its own work, with a warning. Servers and messages are unchanged.

| Case | Decision | Why |
|---|---|---|
| Which records are stored | Only those that this machine signed | They are signed again, so a listed record of a thief would get the new certificate |
| Their certificate is revoked, or its CA removed | Not restored | That would undo the revocation |
| A change was made elsewhere after the restore | It wins, since a restored record keeps its sequence | A new sequence would undo it |
| The retired version was activated again after the restore, or the activated one retired | A warning, and no change | Either would take the model out of service |
| The activated version's share is lost too | The activation is restored, and the warning asks for a publication | A refused scan is better than a score of a replaced version |
| The command then changes the same record | The restored record joins its baseline, and is dated a day back | Otherwise it would count as a later command's change |
| A concurrent command's new record | The directory is read before the listing | It would look lost |

**Why it was undone.** An independent tester (a model) showed that a plain `model list` then served an excluded hospital with a replaced version, although no server had lost anything.
It needs only a later change that is no longer in force: its CA was removed, or the name went to another vendor and back. The listing then lacks a later record, so the earlier one looked lost and was signed again.
That is worse than the bug, which needs a restore of all servers. The tester also found that a listing without a majority skipped the restoration silently, and that concurrent commands reported a false failure.

**Left to try.** Restore nothing for a key of which a server holds any later record, also an invalid one. That still fails if the later record was lost too. Or only detect the loss, and refuse the command until the vendor
repeats or discards the change.

**Tests.** `DISABLED_AConfirmedRestrictionSurvivesARestoreOfAllServers` shows the bug. `tests/test_model_listing_changes.py` fails with 8b8e1dff.
