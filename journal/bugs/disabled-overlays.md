# Disabled overlays were still sent

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** After `overlays = false`, a report stayed undelivered because the PACS refused its overlay.

**Cause.** The key applied only at acceptance.

**Fix.** The sender applies it too.

**Test.** `test_gateway_corrections.py`: `test_disabled_overlays_apply_to_undelivered_reports`.
