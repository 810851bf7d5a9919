# An HL7 result stayed in its former order

**Found by.** An independent tester of the HL7 fixes (a model), for an ineligible correction. An independent tester of the connectors (a model), with `former_order_keeps_result`,
for other order numbers.

**Symptom.** The former order kept its finding, without a retraction or an alert, after a correction that the gateway skipped, after a change in the PACS alone, and after a change
of only the placer number or the accession number's issuer.

**Cause.** Only a successor's message compared orders, and only their accession numbers.

**Fix.** Each recheck compares the sent order with the PACS's, in the study of the last correction if the image has left its own. With a correction it retracts, and otherwise it
raises `copy_orphaned`. A successor compares every order number that both sides have. If the accession number is equal, a receiver may file both messages together, so the
successor's worker sends the retraction first. If the receiver refuses that, it is omitted with an alert.

**Rejected.** Retracting on the PACS's word alone: a RIS that merges two orders moves their results itself, and no new message would replace the retracted one.

**Cost.** A message with such a retraction waits for that one attempt. An accession number outside ASCII is not compared with the PACS's. A placer number is compared only for an
accepted correction, since C-FIND does not return it.

**Test.** `test_result_is_retracted_after_an_ineligible_correction_into_another_order`, `test_order_that_only_the_pacs_changes_raises_an_alert`, and the two tests
`*_a_correction_that_keeps_the_accession_number`.

**Corrected after a test.** An independent tester of these fixes (a model) found three gaps. A correction whose message was dropped unsent retracted nothing
(`unsent_correction_keeps_former_order`), so every recheck of a superseded request now compares the orders. An acknowledgement hid a later cause
(`acknowledged_order_hides_wrong_patient`), so it now covers only a digest of the causes that it has met. A move to another study of one placer order sent a retraction after the
right result (`retraction_follows_result_in_placer_order`), so an equal placer number now means one order. `tests/test_hl7_priority.py` has a test for each.

That last change made a recheck assume the sent placer number, so an ineligible correction into another placer order retracted nothing (`ineligible_correction_keeps_placer_order`, by a further
tester, a model). The correction's own order now decides.
