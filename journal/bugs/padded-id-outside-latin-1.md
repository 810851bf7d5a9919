# The report of a padded Patient ID outside Latin-1 waited for ever

**Found by.** A tester (a model) that archived a scan of the patient `" Ж4711"` in Orthanc.

**Cause.** Orthanc's answer omits the letter, so the gateway lets it compare the whole ID as a key. That key lacked the leading space, which Orthanc compares.

**Fix.** The gateway tries the key with each number of leading spaces up to the answer's, and the report takes the number that matched. A first
version asked for `" *Ж 4716"` to learn whether any padding matches. Orthanc finds nothing for that, since its index also omits the letter and then trims the space.

**Test.** `test_padded_patient_id_that_the_pacs_cannot_return_gets_its_report`.
