# An overlay started after its correction

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** The wrong patient's overlay left 8 s after the correction was confirmed.

**Cause.** The lease was checked only before the report.

**Fix.** It is checked again once the overlay is drawn. A C-STORE that has passed that check cannot be recalled.

**Cost.** One more commit per overlay.

**Test.** `test_gateway_corrections.py`: `test_overlay_does_not_start_after_its_correction`.
