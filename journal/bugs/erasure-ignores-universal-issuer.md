# An erasure deleted two people with one Patient ID

**Found by.** An independent tester of the connectors (a model).

**Symptom.** Two hospitals named their issuers only by a Universal Entity ID. `requests erase --patient-id` erased both patients, and exited with 0.

**Cause.** The count of patients compared only the ID and the local issuer.

**Fix.** Every two matches must also be the same patient for `compare_patients()`. It reads the entity ID, and without issuers it doubts two images
that differ in both the name and the birth date. That also covers the requests from before the upgrade.

**Cost.** Such patients are selected by study, since `--issuer` names only a local one.

**Test.** `test_erasure_refuses_two_people_with_one_id_and_no_local_issuer`.
