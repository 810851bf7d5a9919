# A corrected margin kept the old overlay

**Found by.** An independent tester of the clients (a model).

**Symptom.** The overlay showed a burned-in label that the resend had removed.

**Cause.** Only the input was compared, and the model crops the margin.

**Fix.** A request keeps a digest of the overlay's pixels, which is compared under that request's version. The first fix
compared it only while that version was active, as another tester (a model) showed. For an undelivered report of 0.2.0, the stored
pixels give the digest.

**Cost.** After a model update, the resend of a known image is decoded once more.

**Test.** `test_gateway_corrections.py`: `test_other_pixels_outside_the_input_are_a_correction_of_the_overlay`.
