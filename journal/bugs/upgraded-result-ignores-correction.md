# A result of 0.3.0 was not retracted after an ineligible correction

**Found by** an independent tester of the operator's tools (a model), with `upgraded_result_ignores_correction`.

**Symptom.** After the upgrade, an image was corrected to a knee or a phantom, in the PACS and at the gateway. Its result got no note, retraction or alert.

**Cause.** A recheck tested the eligibility only if the stored tags showed a changed attribute, and earlier releases stored none.

**Fix.** Without tags, a refused correction or an excluded body part counts as the change.

**Cost.** Such a result is also retracted if its unchanged image is sent again and this release excludes it. Another attribute that only the PACS corrects stays unseen until the result expires.

**Test.** `test_result_of_an_earlier_release_is_retracted_after_an_ineligible_correction`.
