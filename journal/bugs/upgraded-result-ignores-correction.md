# A result of 0.3.0 was not retracted after an ineligible correction

**Found by** an independent tester of the operator's tools (a model), with `upgraded_result_ignores_correction`.

**Symptom.** After the upgrade, an image was corrected to a knee or a phantom, in the PACS and at the gateway. Its result got no note, retraction or alert.

**Cause.** A recheck tested the eligibility only if the stored tags showed a changed attribute, and earlier releases stored none.

**Fix.** Without tags, a refused correction or an excluded body part counts as the change.

**Cost.** Such a result is also retracted if its unchanged image is sent again and this release excludes it. Another attribute that only the PACS corrects stays unseen until the result expires.

**Test.** `test_result_of_an_earlier_release_is_retracted_after_an_ineligible_correction`.

The same tester found two more fields that a request of 0.3.0 lacks:

| Symptom | Fix | Cost | Test |
|---|---|---|---|
| A lossy copy counted as lossless, so its right report was withheld or retracted (`upgrade_compares_lossy_pixels`) | Its pixels are compared only if the gateway has got a later version of the image. The first fix also counted an earlier one (`corrected_lossy_copy_loses_stat`, by a further tester, a model) | Pixels that only the PACS replaces stay unseen for those requests, as in 0.3.0 | `test_lossy_copy_of_an_earlier_release_gets_its_report` |
| A resend with another placer order counted as equal, so an undelivered message went to the former order (`upgraded_message_keeps_former_order`) | The order's digest is derived from the delivery context | An equal resend with an attribute that 0.3.0 did not keep gets a new request | `test_undelivered_report_of_an_earlier_release_follows_another_placer_order` |
