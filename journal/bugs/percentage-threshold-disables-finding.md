# A percentage as a site's threshold disabled its finding

**Found by.** An independent tester of the connectors (a model), with `percent_threshold_disables_stat`.

**Symptom.** With `threshold = 40` for a probability, a score of 0.999997 left as negative and without a priority.

**Cause.** Only the compiler checked a threshold against the score's range.

**Fix.** A threshold above 1 for a probability refuses the model's scans, like any other table that could never take effect. `config check` cannot tell, since it has no model.

**Cost.** A site can no longer silence a finding with such a threshold.

**Test.** `test_finding_that_could_never_apply_refuses_scans`.
