# A refused reload ignored the file's revocations

**Found by** a review of the documented limits (a model).

**Symptom.** A cluster file revoked a certificate and also changed `[link]`. The servers refused the reload, and the revoked hospital still got results.

**Cause.** A reload applied everything or nothing.

**Fix.** After a refusal, a node adds the revoked serial numbers of the cluster file to its running trust store. It removes none, and still reports the refusal.

**Rejected.** Adopting the file's whole trust store: a refused file would then also add CAs and roles, and transfer names.

**Still open.** A cluster file that does not parse revokes nothing, and the removal of a CA or an organisation needs an accepted reload.

**Cost.** A refused reload reads the files twice.

**Test.** `test_a_refused_reload_applies_the_added_revocations`.
