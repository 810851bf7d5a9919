# A retraction followed the result of a copy with another UID

**Found by.** An independent tester of the clients (a model), with `retraction_follows_replacement_with_new_uid`.

**Symptom.** Orthanc gave a corrected image a new SOP Instance UID, and the original was deleted. The order's last message was the original's retraction, after the copy's STAT result.

**Cause.** Only a successor counted as a replacement, and that needs an equal UID.

**Fix.** An acknowledged message of the same exposure, study, model, patient and order counts too, unless its own result is retracted. So of two wrong copies, at least the later retraction is sent.

**Cost.** The original keeps its result at a receiver that files by image. Its scores are the copy's, and it keeps its alert.

**Test.** `test_retraction_follows_no_message_of_a_copy_with_another_uid`.

**Corrected after a review.** A copy with another placer order number also counted, so the former order kept its result. See `test_copy_with_another_placer_order_replaces_no_result`.
