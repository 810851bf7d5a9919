# An unconfirmed activation of a retired version ends the model's service

**Found by.** An independent tester of the core (a model).

**Symptom.** One of three pairs missed the confirmed retirement of an inactive version. A rollback to that version reached only this pair, and exited
with 1. Once all servers were up, no hospital got a result, while `twinfer status` exited with 0 and `unserved_model_count` was 0.

**Cause.** A retirement reserves no sequence of the name's activation. The minority's activation therefore replaces the confirmed one on every server.

**Fix.** None yet. An unforced retirement could also sign the current activation again, with a reserved sequence. Activating another version restores the service.

**Test.** `test_activation_on_a_stale_minority_yields_to_a_confirmed_retirement`, an expected failure.
