# A wrong HL7 result was never retracted

**Found by.** A review of the documented limits (a model).

**Symptom.** After an image was moved to another order or found wrong, the former order kept its finding until a person acted on `copy_orphaned`.

**Cause.** A recheck cannot tell a wrong patient from a merge of two IDs, so [nothing was retracted](../destinations.md#corrections-after-delivery), even with better evidence.

**Fix.** A message with OBX-11 `W` follows if a recheck knows that the result is wrong, or if the PACS confirms a successor with another accession number, or without one another study. A delivery stores the identifiers
that it has sent, and no name. The retraction takes the study's lease, has no score, and is omitted once a successor's message has started for the same patient and order.

**Rejected.** The first version retracted at the successor's acceptance, so an outdated copy that the PACS never confirms retracted a right result. A row in `reports`: a retraction must ignore holds, corrections and the PACS's confirmation, which all apply to those rows. Sending from the recheck: a receiver that is down would stop the rechecks.

**Cost.** One indexed read per second and gateway, and one more connection while retractions are due. The alert stays, since a receiver may ignore `W`, and only a person lowers the priority.

**Test.** `test_result_is_retracted_once_its_image_has_another_order`, `test_result_is_retracted_once_a_recheck_finds_it_wrong`,
`test_neither_a_merge_of_patient_ids_nor_an_outdated_copy_retracts_a_result`, and the retractions of `Hl7CorrectionTest`.
