# Accepted requests of a retired version failed after 24 hours, or after lost disks

**Found by.** A review of the documents' stated limits (by a model). Two independent testers, of the core and of the operator's tools
(models), found the second case.

**Symptom.** A gateway that was down for 24 hours after a retirement lost its backlog of that version. So did one whose pairs each had
a server with an empty disk: 31 of 120 requests failed, seconds before every server had the share again.

**Cause.** Servers deleted a share by a deadline, and a client took one refusal from each pair as proof of that deletion.

**Fix.** Only a forced retirement deletes a share, and only that record makes a missing version final for a client. The deadline, its
file and its handling of wrong clocks are gone. A new server therefore no longer writes a second file for each past retirement.

**Rejected.** Deleting an old share when a publication needs its room would still fail requests that no vendor chose to fail.

**Cost.** A retired version takes memory, disk space and one of 32 slots until its vendor runs `retire --force`. A publication without
room fails and names that command. A request for a share that 0.2.0 has deleted fails at its timeout instead of at once.

**Test.** `ARetiredShareOutlastsAnyOutage…` and `ANewServerStoresOneFileForEachPastRetirement` in `tests/model_lifecycle_test.cc`;
`OnlyAForcedRetirementMakesAMissingVersionFinal` in `src/client/client_test.cc`. Three tests asserted the deletion after 24 hours, and
one that refusals are final. They now assert both after a forced retirement. The simulator's lifecycle test passes 200 seeds, and
fails if an unforced retirement deletes the share.
