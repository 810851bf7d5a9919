# A correction with new UIDs recreated the wrong patient

**Found by.** An independent tester of the DICOM connector (a model).

**Symptom.** Orthanc's `modify` gave the image new UIDs and deleted the source. The pending report then recreated that patient.

**Cause.** Nothing in the new image names the old one, and the guide did not say so.

**Fix.** The guide has the step `twinfer requests cancel`. Without it, the report still leaves.

**Rejected.** Holding a report for equal pixels under other UIDs. Anonymised copies, phantoms and test traffic have them, and
would need a person.

**Test.** `test_gateway_corrections.py`: `test_cancellation_withdraws_the_report_of_an_image_whose_correction_has_new_uids` runs
that step.
