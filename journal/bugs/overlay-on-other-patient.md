# An overlay was drawn on another patient's file

**Found by.** An independent tester of the clients (a model).

**Symptom.** A file with the same input, other UIDs and another patient got 200.

**Cause.** Only the input was compared.

**Fix.** A DICOM file must also have the request's instance UID and patient ID.

**Test.** `test_patient_identity.py`: `test_overlay_is_denied_for_equal_pixels_of_another_patient`.
