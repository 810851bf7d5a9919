# An abandoned upgrade lost a pair's usage

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After both operators had followed "Abandon an upgrade", `usage` showed none of the pair's 10 scans, and exited with 0.

**Cause.** The [procedure](abandoned-upgrade.md) saved the ledger before it replaced the data directory, but not the usage file.
A backup has neither.

**Fix.** It keeps the usage file too, which has an archive's format. A step that queries the servers was rejected, since the upgraded
servers may be the ones that do not start.

**Cost.** Only the new release reads those counts. The tester's script has its own copy of the former steps. With the new step and
`--archive`, it finds all 10 scans.

**Test.** `test_an_abandoned_upgrade_leaves_no_converted_file_and_loses_no_record`, which runs the runbook's own block. It replaces the
script. An independent reviewer (a model) agreed, on the condition, now met, that it compares both totals and the exit code.
