# A note under another patient had no effect on a delivered result

**Found by** an independent tester of the connectors (a model), with `late_note_without_patient_is_ignored`.

**Symptom.** After the delivery, a rejection note listed the image, with an empty or the corrected Patient ID. No retraction or alert followed, although that note holds an undelivered report.

**Cause.** Such a note may reject a former version of the image, so it retracts nothing, and nothing else happened.

**Fix.** Where it would hold a report, the recheck raises `copy_orphaned`, and a person decides.

**Cost.** That alert is needless if the gateway has seen only the corrected image.

**Test.** `test_late_note_under_another_patient_is_alerted_and_retracts_nothing`.
