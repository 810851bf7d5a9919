# A PACS that derives issuers refused a renamed patient's report

**Found by.** An independent tester of the specifications (a model), with a mock of two of dcm4chee's defaults: `supplemented_issuer_refuses_report`.

**Symptom.** Every attempt got `A778`. Such an image's report could also get no rejection note.

**Cause.** The report took the PACS's new name without the issuer that the PACS had derived from the former one. A note required equal issuers.

**Fix.** With an updated name or birth date, a report for the source PACS also takes a confirmed issuer that the image lacks. A note takes it too.

**Rejected.** Always taking it, or giving it to other destinations: a RIS does not know an archive's derived issuer, and with Orthanc it may be a former report's.

**Cost.** One query in that case. No real dcm4chee was run.

**Test.** A case of `test_report_has_the_current_attributes_of_the_same_patient`, and `test_note_has_the_issuer_that_the_pacs_has_supplemented`.
