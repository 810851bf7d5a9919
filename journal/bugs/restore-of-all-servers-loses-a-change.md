# A restore of all servers silently lost a confirmed activation, retirement or restriction

**Found by.** A review of the documents' stated limits (by a model).

**Symptom.** After every server with a change was restored from an earlier backup or lost its disk, the former version or an excluded hospital was served. No command said so.

**Cause.** Gateways store activations and retirements, and give them to servers that lack them. A restriction names hospitals, so only the servers stored it.

**Fix.** `restrict` also signs the name's claim again, which then announces the restriction's sequence. It names no hospital, so clients receive, store and forward it like an activation. A server
with that claim and without such a restriction serves the model to nobody, until it has copied the restriction or the vendor has repeated it. `model list` and `TwinferModelNotServed` say so, and
`renew-records` fails, since it would give the former list a new sequence. Nothing is signed again and no record takes effect again, which is what broke the first attempt.

That number is in the claim's unused version id. A new kind or field would make servers of 0.3.0 refuse each restriction during an upgrade.

**Regression.** An independent tester (a model) showed with `renewal_stops_surviving_pair` that a pair that had missed only a renewal refused every hospital. A renewal, or a list that only adds hospitals,
now keeps the announced sequence. `AClaimSuspendsOnlyAServerWhoseRestrictionAdmitsAnExcludedHospital` shows it.

**Cost.** Hospitals and other vendors see when a model was last restricted. A server that has missed an exclusion refuses the model until it has copied it, where it served the former list. That includes a pair that survives alone.
The answers to polls of a restricted name have one more record.

**What no fix can cover.** The time until a gateway that has used the name reaches a restored server, and a name that no gateway uses. The restored servers and the hospital then have the same bytes as in a history without
the change. They could only refuse after every start of all servers until the vendor answers, and a vendor runs no service. A restriction of 0.3.0 has no such claim until it is repeated or renewed.

**The first attempt, 8b8e1dff, was undone.** A vendor's command stores each record that it has had confirmed in `CLUSTER_FILE.records/ORGANISATION/`. Every later command, also `model list`, compares those with a majority's listing,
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

**Tests.** `test_a_gateway_shows_restored_servers_that_they_lack_a_restriction` and `AHospitalsCopyOfTheClaimSuspendsAModelWhoseRestrictionAllServersHaveLost`.
`DISABLED_AConfirmedRestrictionSurvivesARestoreOfAllServers` shows the limit. `tests/test_model_listing_changes.py` fails with 8b8e1dff.
