# The loss of one of two standbys refused scans

**Found by.** An independent tester of the spool (a model), with `lost_standby_refuses_scans`.

**Symptom.** When the standby that the gateway queries stopped answering, 24 to 40 scans got `A700` over about 9 s.

**Cause.** The verification of a commit failed without asking the other standby, and each of the gateway's connections met its own timeout.

**Fix.** A failed verification continues with the next standby, whose history is verified anew. All connections leave a standby once one has.

**Cost.** Commits still wait for a silent standby's timeout of 4 s, so the script's limit of 3 s holds only with `--shutdown`. If no standby can verify a commit, its refusal takes one timeout per standby.

**Test.** `test_two_standbys_keep_every_confirmed_scan_on_two_machines_through_successive_losses`.
