# A deleted vendor's model blocked every upgrade

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** `status --min-serving-pairs` counted 0 pairs, although all served the remaining vendors' models.

**Cause.** It counted no server that has a model whose activation is rejected, and nobody was left to retire that model.

**Fix.** A model that no ready server serves does not count for the guard. Plain `status` and the alert still report it, since a
CA may also be removed by mistake. The runbook now says how to retire it. The first attempt took every server that did
not report the model for one that serves it, which a tester broke with an empty disk. A server's status now names its active models.

**Cost.** None.

**Test.** `test_a_deleted_vendors_model_blocks_no_restart_and_can_be_retired`.
