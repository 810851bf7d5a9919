# The gateway's own report confirmed the former patient

**Found by.** Independent testers of the connectors and of the specifications (models), with Orthanc 1.10.1:
`own_report_confirms_former_issuer`, `corrected_issuer_is_not_seen` and `former_report_reverts_correction`.

**Symptom.** An image was overwritten with the same Patient ID of another issuer, and its queued STAT message left under the former patient, without an
alert. After a correction of the name and the accession number, the correction's own message had the former ones.

**Cause.** The patient came only from a STUDY query. Orthanc answers that from one instance of the study, and after a delivery that can be the report.

**Fix.** A second IMAGE query asks for the image's own patient and accession number. Another ID or issuer there is a conflict, and raises
`several_patients` if the study has a report. The report takes no update that this answer contradicts. If the image has an update that its study lacks, the
value comes from the retrieved file, and without C-GET the report waits. An issuer that the answer may have lost is also sent as a key of that level.

**Rejected.** Adding the keys to the first IMAGE query: `dcmqrscp --check-find` refuses them. Sending the richer query first, and the plain one only after a
refusal, would save one query, but doubles those for an absent image and reports the wrong query's error.

**Cost.** One query per attempt and recheck, and one more for an image with an issuer unless the answer is in UTF-8.

**Test.** `test_own_report_confirms_no_former_patient`, `test_own_report_reverts_no_correction` and
`test_report_takes_the_update_of_its_image_although_the_study_has_the_former_value`.
