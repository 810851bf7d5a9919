# The PACS's index reverted a corrected order

**Found by.** An independent tester of the connectors (a model), with `study_answer_reverts_corrected_order` and `indexed_answer_reverts_corrected_order`.

**Symptom.** With `dcmqrscp`, or Orthanc answering from its index, the message of an image that was corrected to another order went to the former one again.

**Cause.** Any other value in the answer counted as an update, also one of another instance or of the image's former version.

**Fix.** Another accession number, and for a correction any other value, makes the gateway retrieve the image, whose file decides. Without an IMAGE answer, a STUDY query for the
image's own value also shows that the study has both, and the image then keeps its own without C-GET.

**Cost.** One C-GET per attempt and recheck with such a difference. A PACS that returns a file without its own update of the accession number gets the file's.

**Test.** `test_study_answer_from_another_image_changes_no_order` and `test_index_of_the_pacs_reverts_no_correction`.

The same tester saw two more cases once. A correction that empties the accession number now also causes a retrieval. So does a recheck that finds the UID in another series, which
may have other pixels (`test_other_pixels_under_the_uid_in_another_series_retract_the_report`).
