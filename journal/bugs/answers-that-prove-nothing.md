# Answers that proved nothing confirmed a patient

**Found by.** An independent tester of the specifications (a model), with `empty_patient_id_matches_any_key`, and a model's reading of the manual.

| Symptom | Cause | Fix |
|---|---|---|
| A report for the ID `ЖБ` was stored in a study without an ID | An empty value matches every key (PS3.4 C.2.2.1.2), and a Latin-1 answer is empty for both | With an empty answer, a key that is one character too long must not match |
| An image moved between two people with one Patient ID, and the report took the other's name | Issuers count only if both sides have one | Without both issuers, another name and another birth date together give `kUnknown`, and the report waits |
| Two authorities that only a Universal Entity ID names were one | The spool had only the local issuer | It stores that ID, and the IMAGE query asks for it |

`compare_patients()` now returns same, different or unknown. The query, the retrieval, the rejection note and the decision table call it. An erasure's
`has_other_patient()` adds its stricter rule for an issuer on one side only.

**Rejected.** Refusing every empty answer: Orthanc gives one for each ID without a Latin-1 character, so those reports would need C-GET or a person.

**Cost.** At a site without issuers, an unidentified patient who gets both a name and a birth date now needs a resend. A delivered result of that patient
counts as orphaned, and raises `copy_orphaned` if another destination has it.

**Test.** `test_empty_patient_id_that_matches_every_key_confirms_no_id`, three cases of `test_correction_that_only_the_pacs_knows_stops_the_report`, and
`ImageIdentifiersTest`.
