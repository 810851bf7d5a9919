# A wrong HL7 result was never retracted

**Found by.** A review of the documented limits (a model).

**Symptom.** After an image was moved to another order or found wrong, the former order kept its finding until a person acted on `copy_orphaned`.

**Cause.** A recheck cannot tell a wrong patient from a merge of two IDs, so [nothing was retracted](../destinations.md#corrections-after-delivery), even with better evidence.

**Fix.** A message with OBX-11 `W` follows if a recheck knows that the result is wrong, or if a successor has another accession number, or without one another study. A delivery stores the identifiers
that it has sent, and no name. The retraction takes the study's lease, has no score, and is omitted once a successor's message has started for the same patient and order.

**Rejected.** A row in `reports`: a retraction must ignore holds, corrections and the PACS's confirmation, which all apply to those rows. Sending from the recheck: a receiver that is down would stop the rechecks.

**Cost.** One indexed read per second and gateway, and one more connection while retractions are due. The alert stays, since a receiver may ignore `W`, and only a person lowers the priority.

**Test.** `test_result_is_retracted_once_its_image_has_another_order`, `test_merge_of_patient_ids_retracts_nothing`, and the retractions of `Hl7CorrectionTest`.
