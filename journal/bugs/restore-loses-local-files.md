# A restore lost the access log and the pair update

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After a restore of `data_directory`, the access log lacked every entry since the backup. A gateway that had
followed the replacement of all pairs reached none.

**Cause.** That directory was the only one that the unit could write, and no remaining server can forward an update to a gateway
that knows only the old ones.

**Fix.** The unit also has a logs directory and a cache directory. The gateway keeps a copy of the signed update in the latter,
and verifies it like any other. The entries of an access log that stays in `data_directory` also go to the process's log.

**Rejected.** Refusing such a log in `config check`: the guide of 0.2.0 put it there. Writing beside the cluster file: the unit
must not change its root of trust.

**Cost.** A restore of the whole machine loses both all the same. Without systemd, the copy needs `CACHE_DIRECTORY`.

**Tests.** `test_access_log_that_a_restore_replaces_*` and
`test_a_gateway_keeps_the_replacement_of_every_pair_when_its_spool_is_restored`. The latter replaces a script that started the
gateway without the unit's variable.
