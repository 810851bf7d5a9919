# Some character sets were not converted

**Found by.** Independent testers of the spool and of the DICOM connector (models).

**Symptom.** An erasure missed a Patient ID, and an overlay garbled the name.

**Cause.** DCMTK lacks Latin-9, and code extensions with one term. Headers were not converted. For the overlay, one invalid
value failed all.

**Fix.** The gateway's own ISO 2022 decoder has every set of the standard. An identifier that is not UTF-8 after that is read as
Latin-1. The overlay converts each value alone. Stored identifiers keep their bytes: a search for guessed encodings could select
another patient.

**Test.** `test_patient_identity.py`: `test_patient_id_is_found_in_every_character_set`, and
`ReportTest.ConvertsNamesWithCodeExtensions`.
