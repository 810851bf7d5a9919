# A STAT finding left as routine after a change of the configuration

**Found by.** An independent tester of the connectors (a model), with `rolling_promotion_sends_stat_as_routine` and `replaced_model_sends_stat_as_routine`.

**Symptom.** During a rolling restart, 4 to 11 of 20 positive findings left as routine. So did a queued result of a model that `hl7.models` no longer listed.

**Cause.** A request stored its thresholds, but the sender took the priorities and codes from its own tables, and dropped those of unlisted models.

**Fix.** A request stores each label's priority and code at its acceptance. The sender takes the higher priority of the two, from tables that are no longer filtered.

**Rejected.** Only the stored tables: a request of an earlier format has none.

**Cost.** A record grows by its model's tables, whatever its result. Lowering a priority in the file does not affect accepted requests.

**Test.** `test_message_has_the_higher_priority_of_its_acceptance_and_its_sender`, and the histories with two gateways.
