# A restarted gateway returned a name to its former owner

**Found by** an independent tester of the operator's tools (a model), with `restart_returns_name_to_former_owner`.

**Symptom.** After a transfer and the removal of `model_names`, a restarted gateway answered 404 to every scan.

**Cause.** The spool keeps a former owner's retirements. The records were restored in key order, and the first decided the owner.

**Fix.** Activations are restored first, as on a server.

**Rejected.** Deleting the former owner's retirements: a retirement outlasts a transfer.

**Cost.** Each restored record is parsed once more.

**Test.** `test_a_restarted_gateway_keeps_the_new_owner`.
