# A restore of all servers silently lost a confirmed activation, retirement or restriction

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** After every server with a change was restored from an earlier backup or lost its disk, the former version or an excluded hospital was served. No command said so.

**Cause.** Only the servers stored the record.

**Fix.** A vendor's command stores each record that it has had confirmed in `CLUSTER_FILE.records/ORGANISATION/`. Every later command, also `model list`, compares those with a majority's listing,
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

**Cost.** Each change syncs one small file. `model list` can now change the servers. To accept a restored state instead, delete the directory.

**Left.** The loss lasts until the vendor's next command on that machine: nothing else outside the servers has a restriction. If a later change from another machine is invisible, because it is lost too or its CA
was removed, this machine's earlier record is restored. `DISABLED_AConfirmedRestrictionSurvivesARestoreOfAllServers` shows the first.

**Test.** `tests/test_confirmed_records.py`, on real processes.
